package fib

import (
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/wire/route"
)

// The first two of three neighbors are on one interface, which has an attached host.
const (
	testBasePort = route.FirstPort + iota
	firstMember
	secondMember
	thirdMember
	attachedHost = route.FirstDynamicNextHop + iota
	portSet
	mixedSet
)

var testDynamicNextHops = []route.DynamicNextHop{
	{ID: attachedHost, NextHopKey: route.NextHopKey{Port: testBasePort, Address: netip.MustParseAddr("2001:db8::20")}},
	{ID: portSet, NextHopKey: route.NewMultipathKey([]route.PortID{firstMember, secondMember, thirdMember})},
	{ID: mixedSet, NextHopKey: route.NewMultipathKey([]route.PortID{thirdMember, attachedHost})},
}

func defineNextHops(t *testing.T, replica *Replica, hops ...route.DynamicNextHop) {
	t.Helper()
	var records []Record
	for _, hop := range hops {
		records = append(records, EncodeDynamicNextHop(hop))
	}
	if err := replica.Apply(replica.GetStatus().Position.GetNext(), Batch{Records: EncodeRecords(records)}); err != nil {
		t.Fatal(err)
	}
}

func TestDynamicNextHopsReachASnapshotAndOutlastTheIGP(t *testing.T) {
	replica, restored := NewReplica(), NewReplica()
	defineNextHops(t, replica, testDynamicNextHops...)
	defineNextHops(t, replica, route.DynamicNextHop{ID: mixedSet})
	if err := replica.BorrowSnapshot(restored.Restore); err != nil {
		t.Fatal(err)
	}
	restored.expireIGPRecords()
	if hops := restored.GetDynamicNextHops().List(); !slices.Equal(hops, testDynamicNextHops[:2]) {
		t.Errorf("the restored replica has %v, expected %v", hops, testDynamicNextHops[:2])
	}
	record := EncodeDynamicNextHop(testDynamicNextHops[1])
	for record.Value = record.Value[:len(record.Value)-1]; len(record.Value) > 0; record.Value = record.Value[:len(record.Value)-1] {
		if _, err := decodeNextHopKey(record); err == nil {
			t.Errorf("the truncated value %x is accepted", record.Value)
		}
	}
}

func TestExpiryReducesASetToALiveMember(t *testing.T) {
	replica := NewReplica()
	defineNextHops(t, replica, testDynamicNextHops...)
	replica.SetBasePorts(map[route.PortID]route.PortID{firstMember: testBasePort, secondMember: testBasePort})
	getSource := func(port route.PortID) route.SourceID { return route.SourceID(port) }
	makeEntry := func(port, backup route.PortID) route.Entry {
		return route.Entry{Source: getSource(port), Port: port, Backup: backup}
	}
	for _, test := range []struct {
		expiredPort     route.PortID
		entry, expected route.Entry
	}{
		{100, makeEntry(firstMember, portSet), makeEntry(firstMember, portSet)},
		{thirdMember, makeEntry(firstMember, portSet), makeEntry(firstMember, secondMember)},
		{firstMember, makeEntry(firstMember, portSet), route.Entry{Source: getSource(thirdMember), Port: thirdMember, Stale: true}},
		{100, makeEntry(thirdMember, attachedHost), makeEntry(thirdMember, attachedHost)},
		{secondMember, makeEntry(thirdMember, attachedHost), makeEntry(thirdMember, route.NoPort)},
		{secondMember, makeEntry(thirdMember, mixedSet), makeEntry(thirdMember, route.NoPort)},
		{thirdMember, makeEntry(thirdMember, mixedSet), route.Entry{}},
	} {
		filter := replica.newExpiryFilter()
		filter.addExpiredNeighbor(getSource(test.expiredPort), test.expiredPort, route.IPv4, expiredRoutes{hasUnmarked: true})
		for _, port := range []route.PortID{firstMember, secondMember, thirdMember} {
			if port != test.expiredPort {
				filter.addLiveNeighbor(getSource(port), port, route.IPv4)
			}
		}
		if actual := filter.apply(route.IPv4, test.entry); actual != test.expected {
			t.Errorf("the expiry on port %d turns %+v into %+v, expected %+v", test.expiredPort, test.entry, actual, test.expected)
		}
	}
}
