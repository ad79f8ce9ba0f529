//go:build blackbox

package router

import (
	"flag"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var (
	feedCount = flag.Int("feeds", 60, "number of full feeds of TestImportPolicyCommit*")
	termCount = flag.Int("terms", 30, "number of as_path terms of TestImportPolicyCommit*")
	listCount = flag.Int("lists", 8, "number of further prefix lists of TestImportPolicyCommit*, of which the last accepts every route")
)

// sendFullFeed announces the prefixes in groups of 5, each group with its own AS path of 5 numbers.
func (s *speaker) sendFullFeed(prefixes []netip.Prefix) {
	var messages []byte
	attributes := encodeAttributes(s.buildAttributes(wire.AFIIPv4, 174, 3356, 1299, 0))
	for index := 0; index < len(prefixes); index += 5 {
		wire.NetworkOrder.PutUint32(attributes[len(attributes)-11:], 300_000+uint32(index/5))
		messages = append(messages, wire.EncodeUpdate(nil, attributes, wire.EncodePrefixes(prefixes[index:index+5]))...)
	}
	s.sendMessage(messages)
}

func (r *router) findLogLines(substring string) (lines []string) {
	for _, name := range processorNames {
		text, _ := os.ReadFile(r.getStatePath(name, "log"))
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, substring) {
				lines = append(lines, name+": "+line[max(0, strings.Index(line, `{"time"`)):])
			}
		}
	}
	return lines
}

// checkImportPolicyCommit loads full feeds under an import policy with prefix lists and as_path terms.
// It then adds one entry, which matches one prefix of each feed, to editedList, while a customer withdraws a route.
// The commit must succeed. If the policy uses editedList, that prefix must be withdrawn within policyTimeout.
func checkImportPolicyCommit(t *testing.T, editedList string) {
	const tableSize, policyTimeout = 1_000_000, 5 * time.Minute
	bogon := netip.MustParsePrefix("172.16.0.0/24")
	r := newUnindexedRouter(t)
	r.setGracePeriod(120 * time.Second)
	r.enforceMemoryLimit(9000)
	terms := []fields{{"match": fields{"prefix_list": "bogons"}, "action": "reject"}}
	for index := range *termCount {
		terms = append(terms, fields{"match": fields{"as_path": fmt.Sprintf("_%d_", 200_001+index)}, "action": "reject"})
	}
	lists := fields{"bogons": []string{"192.168.0.0/16 le 32"}, "unused": []string{"192.168.0.0/16 le 32"}}
	for index := range *listCount {
		name, prefixRange, action := fmt.Sprint("list-", index), fmt.Sprintf("100.%d.0.0/16 le 32", index), "reject"
		if index == *listCount-1 {
			prefixRange, action = "0.0.0.0/0 ge 8 le 28", "accept"
		}
		lists[name], terms = []string{prefixRange}, append(terms, fields{"match": fields{"prefix_list": name}, "action": action})
	}
	r.config["prefix_lists"], r.config["policies"] = lists, fields{"from-transit": append(terms, fields{"action": "accept"})}
	customer, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	customer.neighbor["export"] = "reject"
	for index := range *feedCount {
		feed := r.addSpeaker(uint32(64600+index), speakerOptions{isTableDeferred: true})
		feed.neighbor["import"], feed.neighbor["export"] = "from-transit", "reject"
		feed.announcePrefixes(bogon)
	}
	marker := netip.MustParsePrefix("203.0.113.0/24")
	customer.announcePrefixes(marker)
	r.startRouter()
	startTime, prefixes := time.Now(), generatePrefixes(0, tableSize)
	for feeds := range slices.Chunk(r.speakers[2:], 6) {
		var transfers sync.WaitGroup
		for _, feed := range feeds {
			transfers.Go(func() { feed.sendFullFeed(prefixes); feed.sendTable() })
		}
		transfers.Wait()
	}
	waitUntil(t, 5*time.Minute, "all paths", func() bool {
		time.Sleep(time.Second)
		return r.countPaths() == *feedCount*(tableSize+1)+1 && observer.countRoutes() == tableSize+2 && r.getRedundancy().Ready
	})
	t.Logf("loaded %d feeds in %v", *feedCount, time.Since(startTime).Round(time.Second))
	time.Sleep(3 * time.Second)
	before := r.getRedundancy()

	lists[editedList] = []string{"192.168.0.0/16 le 32", "172.16.0.0/12 le 32"}
	commitTime := time.Now()
	var commit sync.WaitGroup
	defer commit.Wait()
	path := r.writeConfig()
	commit.Go(func() {
		output, err := r.tryCommand("config", "commit", path, "--timeout", policyTimeout.String())
		t.Logf("the commit returned %q and the error %v after %v", output, err, time.Since(commitTime).Round(time.Millisecond))
		if err != nil {
			t.Errorf("the commit failed, expected success: %v", err)
		}
	})
	time.Sleep(1500 * time.Millisecond)
	withdrawalTime := time.Now()
	customer.withdrawPrefixes(marker)
	pollCondition(3*time.Minute, func() bool { return observer.getRoute(marker) == nil })
	if delay := time.Since(withdrawalTime); delay > 2*time.Second {
		t.Errorf("the observer kept the customer's withdrawn route for %v, expected less than 2 s", delay.Round(100*time.Millisecond))
	}
	commit.Wait()
	isBogonRejected, expectedDeletionCount := editedList == "bogons", 1
	if isBogonRejected {
		expectedDeletionCount++
		if !pollCondition(time.Until(commitTime.Add(policyTimeout)), func() bool { return observer.getRoute(bogon) == nil }) {
			t.Errorf("the observer has %v after %v, expected the new policy to reject it", bogon, policyTimeout)
		}
	}
	time.Sleep(10 * time.Second)
	assertEqual(t, "the presence of "+bogon.String()+" at the observer", observer.getRoute(bogon) != nil, !isBogonRejected)
	disconnectCount := 0
	for _, s := range r.speakers {
		disconnectCount += s.countDisconnects()
	}
	assertEqual(t, "the number of closed sessions", disconnectCount, 0)
	assertEqual(t, "the number of routes that the observer lost", observer.countDeletions(), expectedDeletionCount)
	assertEqual(t, "the epoch", r.getRedundancy().Epoch.Counter, before.Epoch.Counter)
	assertEqual(t, "the watchdog's log", strings.Join(r.findLogLines("no progress"), ""), "")
}

func TestImportPolicyCommitKeepsRouting(t *testing.T)        { checkImportPolicyCommit(t, "bogons") }
func TestImportPolicyCommitKeepsRoutingControl(t *testing.T) { checkImportPolicyCommit(t, "unused") }
