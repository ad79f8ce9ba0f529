package fib

import (
	"bytes"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

const nearID, farID, absentID = route.FirstRecursiveNextHop, route.FirstRecursiveNextHop + 5, route.FirstRecursiveNextHop + 9

var testNextHops = []NextHop{
	{ID: nearID, Prefix: netip.MustParsePrefix("10.255.0.1/32"), Cost: 7, Paths: []route.Path{{Port: 2, Backup: 3}, {Port: 3}}},
	{ID: farID, Prefix: netip.MustParsePrefix("2001:db8::/64"), IsWithdrawn: true},
}

func storeRecords(t *testing.T, replica *Replica, records ...Record) {
	t.Helper()
	if err := replica.Apply(replica.GetStatus().Position.GetNext(), Batch{Records: EncodeRecords(records)}); err != nil {
		t.Fatal(err)
	}
}

func newReplicaWithNextHops(t *testing.T) *Replica {
	replica := NewReplica()
	storeRecords(t, replica, testNextHops[1].Encode(), testNextHops[0].Encode())
	return replica
}

func TestSnapshotCarriesRecordsNextHopsAndWideEntries(t *testing.T) {
	original, deadline := newReplicaWithNextHops(t), time.Now().Add(time.Hour)
	storeRecords(t, original, Record{Key: "a/1", Value: []byte{1}}, Record{Key: "a/2", Value: []byte{2}, Deadline: deadline})
	storeRecords(t, original, Record{Key: "a/1"})
	change := route.Change{Prefix: route.PrefixFromIPv4(10<<24, 8), Entry: route.Entry{Source: 2, Port: nearID, Backup: farID}}
	var buffer bytes.Buffer
	if original.ApplyRoutes(Changes{}.Append(change)) != nil || original.WriteSnapshot(&buffer) != nil {
		t.Fatal("cannot write the snapshot")
	}
	restored := NewReplica()
	storeRecords(t, restored, Record{Key: "a/3", Value: []byte{3}})
	snapshot, err := ReadSnapshot(&buffer)
	if err != nil || restored.Restore(snapshot) != nil {
		t.Fatal("cannot restore the snapshot: ", err)
	}
	records := restored.ListRecords("a/")
	if len(records) != 1 || records[0].Value[0] != 2 || records[0].Deadline.Sub(deadline).Abs() > time.Minute {
		t.Errorf("records %+v, expected a/2 with its deadline", records)
	}
	match, _ := restored.LookupPrefix(change.Prefix.NetIP())
	actual := restored.ListNextHops()
	if !reflect.DeepEqual(actual, testNextHops) || match != change || len(restored.table.GetPaths(nearID)) != 2 {
		t.Errorf("next hops %+v and route %+v, expected %+v and %+v", actual, match, testNextHops, change)
	}
}

func TestRecordsAreSentOnlyToAReplicaThatDiffers(t *testing.T) {
	source, equal, empty := newReplicaWithNextHops(t), newReplicaWithNextHops(t), NewReplica()
	var snapshot Snapshot
	source.AddRecords(&snapshot, equal.GetStatus().RecordDigest)
	if len(snapshot.Records) > 0 || equal.AdoptRecords(snapshot) != nil || len(equal.ListNextHops()) != 2 {
		t.Errorf("an equal replica got %d bytes, and has %+v", len(snapshot.Records), equal.ListNextHops())
	}
	if empty.AdoptRecords(snapshot) == nil {
		t.Error("a replica that differs accepted a snapshot without records")
	}
	source.AddRecords(&snapshot, 0)
	if empty.AdoptRecords(snapshot) != nil || empty.GetStatus().RecordDigest != source.GetStatus().RecordDigest {
		t.Error("a replica that differs did not adopt the records")
	}
	if equal.AdoptRecords(Snapshot{}) != nil || len(equal.table.GetPaths(nearID)) > 0 {
		t.Error("a snapshot of a replica without records did not delete them")
	}
}

func TestMalformedRecordsChangeNothing(t *testing.T) {
	replica := newReplicaWithNextHops(t)
	valid := EncodeRecords([]Record{{Key: "a", Value: []byte{1}}, testNextHops[0].Encode()})
	before := replica.GetStatus()
	for _, records := range []Records{
		valid[:3], valid[:len(valid)-1], EncodeRecords([]Record{{Key: nextHopKeyPrefix + "5"}}),
		EncodeRecords([]Record{{Key: "a", Value: []byte{1}}, {Key: nextHopKeyPrefix + "1024", Value: []byte{0, 0, 0, 0, 0, 9}}}),
	} {
		if replica.Apply(before.Position.GetNext(), Batch{Records: records}) == nil || replica.GetStatus() != before {
			t.Errorf("records %x were applied", records)
		}
	}
}

func TestResolveEntry(t *testing.T) {
	table := newReplicaWithNextHops(t).table
	for _, test := range []struct {
		name            string
		entry, expected route.Path
		flowHash        uint32
	}{
		{"first path with its alternate", route.Path{Port: nearID, Backup: 9}, route.Path{Port: 2, Backup: 3}, 1<<31 - 1},
		{"second path with the entry's backup", route.Path{Port: nearID, Backup: 9}, route.Path{Port: 3, Backup: 9}, 1 << 31},
		{"no recursive backup for a local failure", route.Path{Port: 9, Backup: nearID}, route.Path{Port: 9}, 0},
		{"recursive backup of an unresolved next hop", route.Path{Port: farID, Backup: nearID}, route.Path{Port: 2, Backup: 3}, 0},
		{"port as the backup of an undefined next hop", route.Path{Port: absentID, Backup: 9}, route.Path{Port: 9}, 0},
		{"both unresolved", route.Path{Port: farID, Backup: absentID}, route.Path{}, 0},
	} {
		actual := table.ResolveEntry(route.Entry{Source: 2, Port: test.entry.Port, Backup: test.entry.Backup}, test.flowHash)
		if actual.Port != test.expected.Port || actual.Backup != test.expected.Backup {
			t.Errorf("%s: %+v, expected %+v", test.name, actual, test.expected)
		}
	}
}

func TestPoolReusesTheIndexesOfReplacedEntries(t *testing.T) {
	replica := NewReplica()
	for id := range route.PortID(20000) {
		change := route.Change{Prefix: route.PrefixFromIPv4(uint32(id%4)<<24, 8), Entry: route.Entry{Source: 2, Port: nearID + id}}
		if err := replica.ApplyRoutes(Changes{}.Append(change)); err != nil {
			t.Fatal(err)
		}
	}
	if pool := replica.table.pool; len(pool.indexes) != 4 || len(pool.referenceCounts) > 6 || replica.table.wideCount != 4 {
		t.Errorf("%d values in %d slots, expected 4", len(pool.indexes), len(pool.referenceCounts))
	}
}

func TestRecursiveBackupEndsWithAnyNeighborThatCouldHaveSuppliedIt(t *testing.T) {
	var filter expiryFilter
	filter.addLiveNeighbor(2, 2, route.IPv4)
	filter.addLiveNeighbor(3, route.FirstRecursiveNextHop, route.IPv4)
	filter.addExpiredNeighbor(4, 4, route.IPv4, expiredRoutes{hasUnmarked: true})
	valid := route.Entry{Source: 2, Port: 2, Backup: farID}
	expired := route.Entry{Source: 4, Port: 4, Backup: farID}
	if filter.apply(route.IPv4, valid) != valid || filter.apply(route.IPv4, expired) != (route.Entry{}) {
		t.Error("a recursive backup must stay with a valid entry, and never replace an expired one")
	}
	filter.addExpiredNeighbor(5, route.FirstRecursiveNextHop, route.IPv4, expiredRoutes{hasUnmarked: true})
	filter.isRecent[5][route.IPv4] = true
	recent := route.Entry{Source: 5, Port: nearID}
	if filter.apply(route.IPv4, valid).Backup != route.NoPort || filter.apply(route.IPv4, recent) != recent {
		t.Error("a recursive backup must end with a loopback neighbor, whose own entry waits for a replacement")
	}
}
