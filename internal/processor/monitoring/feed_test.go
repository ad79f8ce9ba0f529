//go:build !race

package monitoring

import (
	"bufio"
	"bytes"
	"slices"
	"testing"
	"time"

	otherbmp "github.com/osrg/gobgp/v4/pkg/packet/bmp"

	"nsfr/internal/config"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// The test needs the smallest limit of a table, 5,000,000 prefixes, which takes too long with the race detector.
func TestPeerStartsAgainWhenTheTableNeedsItsUnreportedWithdrawals(t *testing.T) {
	const leakedCount, tableCount = 2_000_000, 3_100_000
	r := startRouter(t)
	announceRange := func(start, count uint32) {
		prefixes, attributes := make([]route.Prefix, count), bgp.Attributes{ASPath: bgp.AppendASSequence(nil, testPeer.AS)}
		for index := range count {
			prefixes[index] = route.PrefixFromIPv4(1<<24+(start+index)<<8, 24)
		}
		updates := bgp.AppendAnnouncements(nil, testPeer.Address, attributes.Append(nil, true), prefixes, bgp.MaxMessageLength)
		if err := r.stream.Import(updates); err != nil {
			t.Fatal(err)
		}
	}
	f := newFeed(r, []config.RouteView{config.PrePolicy})
	defer f.close()
	announceRange(0, leakedCount)
	for progress := (feedProgress{pendingCount: 1}); progress.pendingCount > 0; {
		_, progress = f.appendTurn(nil, time.Now())
	}
	r.routes.Flush(route.IPv4)
	announceRange(leakedCount, tableCount)
	testutil.WaitUntil(t, "the release of the withdrawn prefixes", func() bool {
		return r.tables.GetCounters(route.IPv4).Prefixes == tableCount
	})

	messages, progress := f.appendTurn(nil, time.Now())
	if len(messages) > 0 || progress.pendingCount == 0 || !slices.Contains(progress.revokedPeers, testPeer.Address) {
		t.Fatalf("the turn has %d bytes and %+v, expected none and a revoked peer", len(messages), progress)
	}
	messages, progress = f.appendTurn(nil, time.Now())
	station := testStation{messages: bufio.NewScanner(bytes.NewReader(messages))}
	station.messages.Split(otherbmp.SplitBMP)
	station.expectEvents(t, "PeerDownNotification", "PeerUpNotification")
	if progress.pendingCount < tableCount-writeSize {
		t.Errorf("%d routes are pending, expected about %d", progress.pendingCount, tableCount)
	}
}
