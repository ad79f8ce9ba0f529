//go:build blackbox

package router

import (
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// TestLeaksAfterTakeoverSpareTransit restarts the standby and switches over while six leaks
// fill the table to 80%. The leaks then exceed the shared limit, and the transit adds no prefix.
func TestLeaksAfterTakeoverSpareTransit(t *testing.T) { runLeaksAroundTakeover(t, true) }

func TestLeaksAfterTakeoverSpareTransitControl(t *testing.T) { runLeaksAroundTakeover(t, false) }

func runLeaksAroundTakeover(t *testing.T, hasTakeover bool) {
	const tableCount, leakerCount, firstLeakCount, secondLeakCount = 1_000_000, 6, 500_000, 250_000
	r := newSerialRouter(t)
	for index := range 1 + leakerCount {
		r.addSpeaker(uint32(64501+index), speakerOptions{}).neighbor["export"] = "reject"
	}
	transit, leakers, nextIndex := r.speakers[0], r.speakers[1:], 0
	sendNewPrefixes := func(count int, speakers ...*speaker) {
		for _, s := range speakers {
			s.sendGroups(generatePrefixes(nextIndex, count), prefixesPerUpdate, func(int) wire.AttributeSet { return s.buildAttributes(wire.AFIIPv4) })
			nextIndex += count
		}
	}
	r.startRouter()
	sendNewPrefixes(tableCount, transit)
	r.waitForPathCount(time.Minute, nextIndex)
	r.waitUntilIdle()
	sendNewPrefixes(firstLeakCount, leakers...)
	r.waitForPathCount(time.Minute, nextIndex)
	r.waitUntilIdle()
	if hasTakeover {
		r.killProcesses(processorNames[1-r.getRedundancy().Slot])
		time.Sleep(time.Second)
		r.waitUntilReady()
		r.runCommand("switchover", "--wait")
	}
	transit.requireFirstSession()
	sendNewPrefixes(secondLeakCount, leakers...)
	waitUntil(t, time.Minute, "a closed session", func() bool {
		return slices.ContainsFunc(r.speakers, func(s *speaker) bool { return s.countDisconnects() > 0 })
	})
	assertEqual(t, "the transit's last error", r.getSummary().Neighbors[0].LastError, "")
	transit.requireFirstSession()
}
