//go:build blackbox

package router

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"nsfr/test/blackbox/wire"
)

// The prefixes need 1,000 multipath sets more than the router has. A quiet switchover must leave each set where it is.
func TestSwitchoverAtMultipathSetLimitChangesNoEntry(t *testing.T) { checkSwitchoverWithSets(t, 9192) }

// Every set fits.
func TestSwitchoverAtMultipathSetLimitChangesNoEntryControl(t *testing.T) {
	checkSwitchoverWithSets(t, 8000)
}

func checkSwitchoverWithSets(t *testing.T, prefixCount int) {
	const setLimit, clientCount, switchoverCount = 8192, 128, 2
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
	// The sets go to other prefixes than the first ones, with which a new standby starts.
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
		backups, previous := map[netip.Prefix]string{}, r.getRedundancy()
		for _, entry := range queryJSON[fibEntry](r, "show", "fib", "--card", "0") {
			backups[entry.Prefix] = entry.Backup
		}
		r.runCommand("switchover")
		r.waitForTakeover(previous)
		r.waitUntilIdle()
		changed := slices.DeleteFunc(queryJSON[fibEntry](r, "show", "fib", "--card", "0"), func(entry fibEntry) bool {
			return entry.Backup == backups[entry.Prefix]
		})
		if len(changed) > 0 {
			t.Fatalf("switchover %d has changed the backup of %d entries, expected 0. That of %s was %s, and is %s",
				round+1, len(changed), changed[0].Prefix, backups[changed[0].Prefix], changed[0].Backup)
		}
	}
}
