//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// checkCrashDuringExport kills the active processor while both evaluate export policies of termCount
// terms for a new table. An unrelated withdrawal must not wait for the rest of that.
func checkCrashDuringExport(t *testing.T, termCount int) {
	r := newUnindexedRouter(t)
	feed, source, observer := r.addSpeaker(64600, speakerOptions{}), r.addSpeaker(64601, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	policies := fields{}
	var terms []fields
	for index := range termCount {
		terms = append(terms, fields{"match": fields{"as_path": fmt.Sprintf("_%d_", 200_001+index)}, "action": "reject"})
	}
	for index := range 12 {
		name := fmt.Sprint("to-peer-", index)
		policies[name] = append([]fields{{"set": fields{"med": 1 + index}}}, append(terms, fields{"action": "accept"})...)
		r.addSpeaker(uint32(64700+index), speakerOptions{}).neighbor["export"] = name
	}
	r.config["policies"] = policies
	probe := generatePrefixes(2*costlyTableSize, 1)[0]
	source.announcePrefixes(probe)
	r.startRouter()
	observer.waitForRoute(probe)
	r.waitUntilReady()

	feed.sendFullFeed(generatePrefixes(0, 2*costlyTableSize))
	waitForValue(t, "the path count", r.countPaths, 2*costlyTableSize+1)
	time.Sleep(500 * time.Millisecond)
	r.killActive()
	startTime := time.Now()
	source.withdrawPrefixes(probe)
	observer.waitForWithdrawal(probe)
	t.Logf("the withdrawal took %v", time.Since(startTime))
	assertEqual(t, "the withdrawal took less than 3 s", time.Since(startTime) < 3*time.Second, true)
	assertEqual(t, "the number of closed sessions", r.countDisconnects(), 0)
}

func TestCrashDuringCostlyExport(t *testing.T)        { checkCrashDuringExport(t, 3000) }
func TestCrashDuringCostlyExportControl(t *testing.T) { checkCrashDuringExport(t, 1) }
