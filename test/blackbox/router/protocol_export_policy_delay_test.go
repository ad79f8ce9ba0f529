//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkWithdrawalDuringFeed measures unrelated withdrawals while a feed of 600,000 routes arrives. 20 neighbors
// have export policies of their own, with termCount AS-path terms. The observer's policy has one.
func checkWithdrawalDuringFeed(t *testing.T, termCount int) {
	r := newUnindexedRouter(t)
	feed := r.addSpeaker(64502, speakerOptions{})
	source, observer := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	feed.neighbor["export"], source.neighbor["export"] = "reject", "reject"
	observer.neighbor["export"] = "only-source"
	policies := fields{
		"only-source": []fields{{"match": fields{"as_path": "^64503"}, "action": "accept"}},
	}
	for index := range 20 {
		var terms []fields
		for termIndex := range termCount {
			pattern := fmt.Sprintf("_%d[0-9]*_.*_%d$", 1+termIndex%9, 100_000+termIndex)
			terms = append(terms, fields{"match": fields{"as_path": pattern}, "set": fields{"med": index + 1}, "action": "accept"})
		}
		name := fmt.Sprint("to-peer-", index)
		policies[name], r.addSpeaker(uint32(64600+index), speakerOptions{}).neighbor["export"] = terms, name
	}
	r.config["policies"] = policies
	markers, prefixes := generatePrefixes(1_000_000, 60), generatePrefixes(0, 600_000)
	source.announcePrefixes(markers...)
	r.startRouter()
	go feed.sendFullTable(prefixes)
	var maxDelay time.Duration
	for _, marker := range markers {
		time.Sleep(50 * time.Millisecond)
		startTime := time.Now()
		source.withdrawPrefixes(marker)
		pollCondition(time.Minute, func() bool { return observer.getRoute(marker) == nil })
		maxDelay = max(maxDelay, time.Since(startTime))
	}
	if t.Logf("the slowest withdrawal took %v", maxDelay); maxDelay > 3*time.Second {
		t.Errorf("the delay is %v, expected less than 3 s", maxDelay)
	}
}

func TestWithdrawalOvertakesExportPolicies(t *testing.T)        { checkWithdrawalDuringFeed(t, 30) }
func TestWithdrawalOvertakesExportPoliciesControl(t *testing.T) { checkWithdrawalDuringFeed(t, 1) }
