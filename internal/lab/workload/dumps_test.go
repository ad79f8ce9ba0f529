package workload

import (
	"bytes"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"nsfr/internal/testutil"
	"nsfr/internal/wire/mrt"
	"nsfr/internal/wire/route"
)

func writeTestRIB(t *testing.T) string {
	t.Helper()
	small := mrt.Peer{Address: netip.MustParseAddr("192.0.2.1"), RouterID: netip.MustParseAddr("192.0.2.1"), AS: 10}
	large := mrt.Peer{Address: netip.MustParseAddr("192.0.2.2"), RouterID: netip.MustParseAddr("192.0.2.2"), AS: 20}
	var dump bytes.Buffer
	writer, err := mrt.NewWriter(&dump, time.Now(), small.RouterID, []mrt.Peer{small, large})
	if err != nil {
		t.Fatal(err)
	}
	for prefix, peers := range map[string][]mrt.Peer{"11.0.0.0/8": {small, large}, "12.0.0.0/8": {large}, "13.0.0.0/8": {large}, "127.0.0.0/8": {large}} {
		var paths []mrt.Path
		for _, peer := range peers {
			attributes := Attributes{ASPath: []uint32{peer.AS, 30}, ASSet: []uint32{40, 41}, MED: peer.AS, HasMED: true, Communities: []uint32{7}}
			paths = append(paths, mrt.Path{Peer: peer.Address, NextHop: peer.Address, Attributes: new(Table).encodeAttributes(&attributes)})
		}
		if err := writer.WriteRoutes(route.MustParsePrefix(prefix), paths); err != nil {
			t.Fatal(err)
		}
	}
	return writeTestFile(t, dump.String())
}

func TestRIBDumpGivesFeeds(t *testing.T) {
	universe := newTestUniverse(t, Spec{RIBFile: writeTestRIB(t), FeedCount: 2})
	digests := decodeTransfer(t, encodeTransfer(universe.NewFeed(FeedSpec{AS: 65001}), route.IPv4, 1)).digests
	expected := Attributes{ASPath: []uint32{65001, 30}, MED: 20, HasMED: true, Communities: []uint32{7}}
	if len(digests) != 3 || digests[route.MustParsePrefix("12.0.0.0/8")] != expected.Digest() {
		t.Errorf("feed 0 has digests %v, expected three with %d", digests, expected.Digest())
	}
	if second := universe.NewFeed(FeedSpec{ID: 1}); !second.Announces(0, Initial) || second.Announces(1, Initial) {
		t.Error("feed 1 does not announce exactly the routes of the smaller peer")
	}
	if owner, isSingleHomed := universe.GetOwner(2); owner != 0 || !isSingleHomed || universe.GetGroupCount() != 2 {
		t.Errorf("prefix 2 has owner %d among %d groups, expected owner 0 among 2", owner, universe.GetGroupCount())
	}
}

func TestInvalidRoutesCanBeKept(t *testing.T) {
	universe := newTestUniverse(t, Spec{RIBFile: writeTestRIB(t), FeedCount: 2, KeepInvalidRoutes: true})
	digests := decodeTransfer(t, encodeTransfer(universe.NewFeed(FeedSpec{AS: 65001}), route.IPv4, 1)).digests
	expected := Attributes{ASPath: []uint32{65001, 30}, ASSet: []uint32{41, 40}, MED: 20, HasMED: true, Communities: []uint32{7}}
	if digests[route.MustParsePrefix("127.0.0.0/8")] != expected.Digest() {
		t.Errorf("feed 0 has digests %v, expected 127.0.0.0/8 with %d", digests, expected.Digest())
	}
}

func TestUnusedPartsOfDumpAreReported(t *testing.T) {
	path := writeTestRIB(t)
	if notes := newTestUniverse(t, Spec{RIBFile: path, FeedCount: 1}).Notes; !slices.Equal(notes, []string{
		path + ": paths whose AS_SET is removed (5)", "peers of the dumps that no neighbor emulates (1)", "martian ipv4 prefixes of the file omitted (1)",
	}) {
		t.Errorf("notes %q do not name the sets, the unused peer and the martian", notes)
	}
	if _, err := NewUniverse(Spec{UpdateFile: path}); err == nil || !strings.HasSuffix(err.Error(), "no usable update dump: it is a RIB dump with 5 routes, so pass it as --rib-file (rib_file)") {
		t.Errorf("a RIB dump as update_file gave error %v", err)
	}
}

func TestPublicDumpsAreReplayed(t *testing.T) {
	universe := newTestUniverse(t, Spec{UpdateFile: testutil.FindDataset(t, "updates/rrc06-20150401.mrt.gz"), FeedCount: 1, KeepInvalidRoutes: true})
	feed := universe.NewFeed(FeedSpec{AS: universe.recorded[0].peerAS})
	churn, changeCount := NewChurn([]*Feed{feed}, 1), 0
	_, err := mrt.ReadFile(universe.Spec.UpdateFile, func(entry *mrt.Entry) error {
		// The busiest peer is the only one with IPv4 routes.
		if entry.Kind == mrt.StateChange || entry.Prefix.Family == route.IPv6 {
			return nil
		}
		change, _ := churn.Next()
		changeCount++
		var attributes Attributes
		feed.GetAttributes(change.Index, change.Variant, &attributes)
		isAnnouncement := entry.Kind == mrt.Announcement
		if universe.GetPrefix(change.Index) != entry.Prefix || universe.IsStable(change.Index) ||
			feed.Announces(change.Index, change.Variant) != isAnnouncement || isAnnouncement && attributes.Digest() != DigestReceived(entry.Attributes) {
			t.Fatalf("change %d is %+v with %+v, expected %+v", changeCount, change, attributes, entry)
		}
		return nil
	})
	if err != nil || changeCount < 1000 {
		t.Errorf("compared %d changes with error %v, expected at least 1000", changeCount, err)
	}
}

func TestPublicRIBKeepsItsRouteCount(t *testing.T) {
	universe := newTestUniverse(t, Spec{RIBFile: testutil.FindDataset(t, "rib/rrc06-20150401.mrt.gz"), FeedCount: 1})
	decoded := decodeTransfer(t, encodeTransfer(universe.NewFeed(FeedSpec{AS: 65001}), route.IPv4, 1))
	checkNear(t, "route count", float64(len(decoded.digests)), 536_844, 0)
	checkNear(t, "UPDATE count", float64(decoded.updateCount), 85_848, 1000)
}
