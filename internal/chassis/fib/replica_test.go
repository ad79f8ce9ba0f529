package fib

import (
	"bytes"
	"io"
	"net/netip"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/collector"
	"nsfr/internal/wire/route"
)

var (
	neighborAddress = netip.MustParseAddr("192.0.2.1")
	neighborEntry   = route.Entry{Source: route.FirstNeighborSource, Port: route.FirstPort}
	localEntry      = route.Entry{Source: route.LocalSource, Port: route.DiscardPort}
	resentPrefix    = route.MustParsePrefix("10.1.0.0/16")
	lostPrefix      = route.MustParsePrefix("10.2.0.0/16")
	ipv6Prefix      = route.MustParsePrefix("2001:db8::/32")
	localPrefix     = route.MustParsePrefix("0.0.0.0/0")
)

func newNeighborUpdate(staleDeadline time.Time) Batch {
	state := Neighbor{Address: neighborAddress}
	state.Families[route.IPv4] = NeighborFamily{Up: true, StaleDeadline: Deadline{staleDeadline}, HasStaleMarks: true}
	state.Families[route.IPv6] = NeighborFamily{Up: true}
	return Batch{Neighbors: []NeighborUpdate{{Source: neighborEntry.Source, State: state}}}
}

func newFilledReplica(t *testing.T) (*Replica, map[route.Prefix]route.Entry) {
	replica := NewReplica()
	applyBatch(t, replica, newNeighborUpdate(time.Time{}))
	routes := map[route.Prefix]route.Entry{
		resentPrefix: neighborEntry, lostPrefix: neighborEntry, ipv6Prefix: neighborEntry, localPrefix: localEntry,
	}
	for prefix, entry := range routes {
		applyChanges(t, replica, route.Change{Prefix: prefix, Entry: entry})
	}
	return replica, routes
}

func TestDeadlinesExpireTheirOwnRoutesAndAreNeverExtended(t *testing.T) {
	replica, routes := newFilledReplica(t)
	staleDeadline := time.Now().Add(time.Minute)
	recoveryDeadline := staleDeadline.Add(time.Minute)
	for _, extension := range []time.Duration{0, time.Hour} {
		applyBatch(t, replica, newNeighborUpdate(staleDeadline.Add(extension)))
	}
	routes[lostPrefix] = route.Entry{Source: neighborEntry.Source, Port: neighborEntry.Port, Stale: true}
	applyChanges(t, replica, route.Change{Prefix: lostPrefix, Entry: routes[lostPrefix]})
	replica.StartRecoveryDeadlines(recoveryDeadline)
	replica.StartRecoveryDeadlines(recoveryDeadline.Add(time.Hour))

	for _, step := range []struct {
		deadline time.Time
		expired  []route.Prefix
	}{{staleDeadline, []route.Prefix{lostPrefix}}, {recoveryDeadline, []route.Prefix{resentPrefix, ipv6Prefix}}} {
		if next := replica.GetNextDeadline(); !next.Equal(step.deadline) {
			t.Fatalf("the next deadline is %v, expected %v", next, step.deadline)
		}
		replica.Expire(step.deadline.Add(-time.Nanosecond))
		assertRoutes(t, replica, routes)
		replica.Expire(step.deadline)
		for _, prefix := range step.expired {
			delete(routes, prefix)
		}
		assertRoutes(t, replica, routes)
	}
}

func TestStaleDeadlineWithoutMarksBoundsTheWholeFamily(t *testing.T) {
	replica, routes := newFilledReplica(t)
	deadline := time.Now()
	batch := newNeighborUpdate(deadline)
	batch.Neighbors[0].State.Families[route.IPv4].HasStaleMarks = false
	applyBatch(t, replica, batch)
	replica.Expire(deadline)
	delete(routes, resentPrefix)
	delete(routes, lostPrefix)
	assertRoutes(t, replica, routes)
}

func TestApplyRejectsGapAndOtherEpoch(t *testing.T) {
	for _, position := range []Position{{Sequence: 0}, {Sequence: 2}, {Epoch: fabric.Epoch{Counter: 1}, Sequence: 1}} {
		if err := NewReplica().Apply(position, Batch{}); err == nil {
			t.Errorf("an empty replica accepts position %v", position)
		}
	}
}

func TestSnapshotRoundTrip(t *testing.T) {
	replica, _ := newFilledReplica(t)
	deadline := time.Now().Add(time.Hour)
	applyBatch(t, replica, newNeighborUpdate(deadline))
	var buffer bytes.Buffer
	if _, err := replica.TakeSnapshot().WriteTo(&buffer); err != nil {
		t.Fatal(err)
	}
	snapshot, err := ReadSnapshot(&buffer)
	if err != nil {
		t.Fatal(err)
	}
	restored := NewReplica()
	if err := restored.Restore(snapshot); err != nil {
		t.Fatal(err)
	}
	if actual, expected := restored.GetStatus(), replica.GetStatus(); actual.Digest != expected.Digest || actual.Position != expected.Position {
		t.Errorf("the restored status is %+v, expected %+v", actual, expected)
	}
	if drift := restored.GetNextDeadline().Sub(deadline); drift.Abs() > time.Minute {
		t.Errorf("the restored deadline differs by %v", drift)
	}
}

func TestBackgroundRestoreHasItsStatusAtOnceAndItsRoutesOnUse(t *testing.T) {
	replica, _ := newFilledReplica(t)
	snapshot := replica.TakeSnapshot()
	if err := snapshot.CountRoutes(); err != nil {
		t.Fatal(err)
	}
	for name, use := range map[string]func(*Replica){
		"directory batch": func(r *Replica) { applyBatch(t, r, newNeighborUpdate(time.Time{})) },
		"route batch":     func(r *Replica) { applyChanges(t, r, route.Change{Prefix: lostPrefix}) },
		"expiry": func(r *Replica) {
			r.StartRecoveryDeadlines(time.Now())
			r.Expire(time.Now())
		},
	} {
		restored, expected := NewReplica(), NewReplica()
		restored.RestoreInBackground(snapshot)
		if err := expected.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
		use(restored)
		if use(expected); restored.GetStatus() != expected.GetStatus() {
			t.Errorf("%s: the status is %+v, expected %+v", name, restored.GetStatus(), expected.GetStatus())
		}
		if actual, expected := restored.TakeSnapshot().Routes, expected.TakeSnapshot().Routes; !bytes.Equal(actual, expected) {
			t.Errorf("%s: the routes are %x, expected %x", name, actual, expected)
		}
	}
}

func TestSlowRouteTransferDoesNotPostponeDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, _ := newFilledReplica(t)
		expected := time.Now().Add(time.Hour)
		applyBatch(t, replica, newNeighborUpdate(expected))
		var buffer bytes.Buffer
		if err := replica.WriteSnapshot(&buffer); err != nil {
			t.Fatal(err)
		}
		reader, writer := io.Pipe()
		go func() {
			_, _ = writer.Write(buffer.Next(buffer.Len() - 1))
			time.Sleep(time.Second)
			_, _ = buffer.WriteTo(writer)
		}()
		snapshot, err := ReadSnapshot(reader)
		if actual := snapshot.Directory.Neighbors[neighborEntry.Source].Families[route.IPv4].StaleDeadline; !actual.Equal(expected) {
			t.Errorf("the deadline is %v with error %v, expected %v", actual, err, expected)
		}
	})
}

func FuzzRestore(f *testing.F) {
	f.Add([]byte(EncodeChanges([]route.Change{{Prefix: lostPrefix, Entry: neighborEntry}, {Prefix: ipv6Prefix, Entry: localEntry}})))
	f.Fuzz(func(t *testing.T, routes []byte) {
		first, second := NewReplica(), NewReplica()
		if first.Restore(Snapshot{Routes: routes}) != nil {
			return
		}
		if err := second.Restore(first.TakeSnapshot()); err != nil || first.GetStatus() != second.GetStatus() {
			t.Fatalf("a snapshot of %+v restores to %+v with error %v", first.GetStatus(), second.GetStatus(), err)
		}
	})
}

func getResidentHeapSize() int {
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapSys - statistics.HeapReleased)
}

func TestIdleReplicaReleasesTheMemoryOfRemovedRoutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := NewReplica()
		applyToLeakedRoutes := func(entry route.Entry) {
			var changes Changes
			// The routes must take much more than the 1 MB by which the runtime's own heap varies.
			for index := range uint32(1 << 19) {
				if changes = changes.Append(route.Change{Prefix: route.PrefixFromIPv4(index<<13, 32), Entry: entry}); (index+1)%1024 == 0 {
					applyBatch(t, replica, Batch{Routes: changes})
					changes = changes[:0]
				}
			}
		}
		debug.FreeOSMemory()
		initialSize := getResidentHeapSize()
		applyToLeakedRoutes(neighborEntry)
		peakGrowth := getResidentHeapSize() - initialSize
		applyToLeakedRoutes(route.Entry{})
		time.Sleep(2 * collector.ReleaseDelay)
		if growth := getResidentHeapSize() - initialSize; growth > peakGrowth/2 {
			t.Errorf("the heap keeps %d of the %d bytes that the routes took, expected at most half", growth, peakGrowth)
		}
		runtime.KeepAlive(replica)
	})
}
