//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkPolicyWithOverlappingKeys commits an import policy with 60 terms for each of 64 prefix lists, which changes no route.
// Each list is within the cost limit. With isOverlapping, every prefix is in all lists, and otherwise in one.
// The router may refuse the policy. If it admits it, the loss of the best feed must be repaired within 5 s.
func checkPolicyWithOverlappingKeys(t *testing.T, isOverlapping bool) {
	const listCount, termsPerList = 64, 60
	r := newSerialRouter(t)
	observer, feeds := r.loadFeeds(0)
	lists, terms := fields{}, []fields{}
	for listIndex := range listCount {
		name, ranges := fmt.Sprint("list-", listIndex), []string{fmt.Sprintf("2001:db8:%x::/48", listIndex)}
		if isOverlapping || listIndex == 0 {
			ranges = append(ranges, "0.0.0.0/0 le 32")
		}
		lists[name] = ranges
		for termIndex := range termsPerList {
			match := fields{"prefix_list": name, "as_path": fmt.Sprint(900_001 + termIndex)}
			terms = append(terms, fields{"match": match, "action": "reject"})
		}
	}
	r.config["prefix_lists"], r.config["policies"] = lists, fields{"from-transit": append(terms, fields{"action": "accept"})}
	if _, err := r.tryCommand("config", "check", r.writeConfig()); err != nil && isOverlapping {
		t.Log(err)
		return
	}
	r.commitConfig()
	startTime := time.Now()
	feeds[0].setOffline(true)
	r.runCommand("clear", "bgp", feeds[0].link.peerIPv4.String(), "hard")
	countLostRoutes := func(state *speakerState) (count int) {
		for _, attributes := range state.Routes {
			if path, _ := wire.ParseASPath(4, attributes[wire.AttributeASPath].Value); path[1] == feeds[0].as {
				count++
			}
		}
		return count
	}
	waitUntil(t, 2*time.Minute, "the replacement of the lost feed", func() bool {
		time.Sleep(100 * time.Millisecond)
		return readState(observer, countLostRoutes) == 0
	})
	if delay := time.Since(startTime); delay > 5*time.Second {
		t.Errorf("the routes of the lost feed were advertised for %v, expected at most 5s", delay)
	}
}

func TestPolicyWithOverlappingKeys(t *testing.T)        { checkPolicyWithOverlappingKeys(t, true) }
func TestPolicyWithOverlappingKeysControl(t *testing.T) { checkPolicyWithOverlappingKeys(t, false) }
