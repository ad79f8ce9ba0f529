//go:build blackbox

package router

import (
	"strings"
	"testing"

	"nsfr/test/blackbox/wire"
)

// The prefixes need 1,000 multipath sets more than the router has. A quiet switchover must leave each set where it is.
func TestSwitchoverAtMultipathSetLimitChangesNoEntry(t *testing.T) { checkSwitchoverWithSets(t, 9192) }

func TestSwitchoverAtMultipathSetLimitChangesNoEntryControl(t *testing.T) {
	checkSwitchoverWithSets(t, 8000)
}

func checkSwitchoverWithSets(t *testing.T, prefixCount int) {
	const setLimit, clientCount, switchoverCount = 8192, 128, 3
	r := newSerialRouter(t)
	r.config["bgp"].(fields)["maximum_paths"] = 2
	first, second := r.startRouteServers()
	prefixes := generatePrefixes(0, prefixCount)
	announceRange := func(s *speaker, start, end int) {
		s.sendGroups(prefixes[start:end], 1, func(offset int) wire.AttributeSet {
			index := start + offset
			attributes := buildClientAttributes(map[*speaker]int{first: index % clientCount, second: 1000 + index/clientCount}[s])
			attributes[wire.AttributeASPath] = buildClientAttributes(0)[wire.AttributeASPath]
			return attributes
		})
	}
	announceRange(first, 0, prefixCount)
	announceRange(second, prefixCount/2, prefixCount)
	r.waitForPathCount(defaultTimeout, 2*prefixCount-prefixCount/2+2)
	announceRange(second, 0, prefixCount/2)
	r.waitForPathCount(defaultTimeout, 2*prefixCount+2)
	r.waitForFIBEntryCount("have a set", min(prefixCount, setLimit), func(entry fibEntry) bool {
		return strings.HasPrefix(entry.Backup, "multipath:")
	})
	for round := range switchoverCount {
		r.waitUntilIdleAndReady()
		before, changeCount, previous := map[fibEntry]bool{}, r.countFIBChanges(), r.getRedundancy()
		for _, entry := range queryJSON[fibEntry](r, "show", "fib", "--card", "0") {
			before[entry] = true
		}
		r.runCommand("switchover")
		r.waitForTakeover(previous)
		r.waitUntilIdle()
		differingCount := 0
		for _, entry := range queryJSON[fibEntry](r, "show", "fib", "--card", "0") {
			if !before[entry] {
				differingCount++
			}
		}
		if count := r.countFIBChanges() - changeCount; count != 0 || differingCount != 0 {
			t.Errorf("switchover %d has made %d FIB changes, and %d entries differ, expected 0", round+1, count, differingCount)
		}
		if round == 0 {
			r.killProcesses(processorNames[previous.Slot])
		}
	}
}
