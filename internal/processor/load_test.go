package processor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// callbackFIB reports each call of Program, and installs at once.
type callbackFIB func(changes []route.Change)

func (f callbackFIB) Program(changes []route.Change) uint64 {
	f(changes)
	return 0
}

func (callbackFIB) WaitInstalled(context.Context, uint64) error { return nil }

func TestExpiredEntriesAreRemovedBeforeOthersLoad(t *testing.T) {
	const entryCount, expiredSource, otherSource = 2*loadBatchSize + 2, route.FirstNeighborSource, route.FirstNeighborSource + 1
	synctest.Test(t, func(t *testing.T) {
		var a active
		var installedCounts []int
		a.rib = rib.New(rib.Options{Recovering: true, FIB: callbackFIB(func([]route.Change) {
			installedCounts = append(installedCounts, a.rib.GetCounters(route.IPv4).Unresolved)
		})})
		defer a.rib.Close()
		a.rib.SetPorts([]rib.Port{{ID: route.FirstPort, Up: true}})
		a.rib.AddNeighbor(rib.NeighborConfig{Source: otherSource, Import: policy.AcceptAll, Export: policy.AcceptAll})

		var expired fib.Neighbor
		expired.Families[route.IPv4].StaleDeadline.Time = time.Now()
		snapshot := fib.Snapshot{Directory: fib.Directory{Neighbors: map[route.SourceID]fib.Neighbor{expiredSource: expired}}}
		for index := range uint32(entryCount) {
			entry := route.Entry{Source: otherSource, Port: route.FirstPort}
			if index == entryCount-1 {
				entry.Source = expiredSource
			}
			snapshot.Routes = snapshot.Routes.Append(route.Change{Prefix: route.PrefixFromIPv4(index<<8, 24), Entry: entry})
		}
		if err := a.loadSnapshot(snapshot); err != nil {
			t.Fatal(err)
		}
		synctest.Wait()
		if len(installedCounts) != 1 || installedCounts[0] != 1 {
			t.Errorf("the RIB had %v entries at its FIB changes, expected one change with only the expired entry", installedCounts)
		}
		if count := a.rib.GetCounters(route.IPv4).Unresolved; count != entryCount-1 {
			t.Errorf("the RIB has %d unresolved entries, expected %d", count, entryCount-1)
		}
	})
}
