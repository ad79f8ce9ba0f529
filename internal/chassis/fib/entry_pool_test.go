//go:build !race

package fib

import (
	"testing"

	"nsfr/internal/wire/route"
)

// The test has one goroutine, and takes ten times as long with the race detector.
func TestTableHoldsADistinctWideEntryForEachRoute(t *testing.T) {
	const routeCount, nextHopCount = 1<<sourceShift + 1000, 1500
	getChange := func(index uint32) route.Change {
		port := route.FirstDynamicNextHop + route.PortID(index/nextHopCount)
		backup := route.FirstDynamicNextHop + route.PortID(index%nextHopCount)
		entry := route.Entry{Source: route.FirstNeighborSource, Port: port, Backup: backup}
		return route.Change{Prefix: route.PrefixFromIPv4(1<<24+index<<8, 24), Entry: entry}
	}
	var routes Changes
	for index := range uint32(routeCount) {
		routes = routes.Append(getChange(index))
	}
	replica := NewReplica()
	applyBatch(t, replica, Batch{Routes: routes})
	entries := make([]route.Entry, 1)
	for index := uint32(0); index < routeCount; index += 97 {
		expected := getChange(index)
		if replica.table.LookupBatch([]route.Prefix{expected.Prefix}, entries); entries[0] != expected.Entry {
			t.Fatalf("entry of %v is %+v, expected %+v", expected.Prefix, entries[0], expected.Entry)
		}
	}
}
