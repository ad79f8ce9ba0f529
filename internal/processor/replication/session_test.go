package replication

import (
	"log/slog"
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// The handshake counts in the offsets, but only its last part may reach RecordInput.
func TestCopyWaitsForTheOffsetOfTheFirstInput(t *testing.T) {
	const openSize = 63
	sender, address := NewSender(t.Context(), nil, nil, slog.New(slog.DiscardHandler)), netip.MustParseAddr("192.0.2.2")
	defer sender.Close()
	sender.SetLayout(Layout{Sources: map[netip.Addr]route.SourceID{address: route.FirstNeighborSource}}, true)
	f := newFeed(sender, nil)
	f.sentLayout = sender.layout
	record := sender.AddSession(Description{ID: 1, Neighbor: address}, nil, getSteadyState)
	record.lastBulkTime = time.Time{}

	for count := range uint64(2) {
		next, err := f.takeBatch()
		if err != nil {
			t.Fatal(err)
		}
		f.beginCopying(next.candidates)
		record.RecordInput(bgp.AppendKeepalive(nil), session.InputState{Offset: openSize + (count+1)*bgp.HeaderLength})
	}
	if size := record.Input.Offset - record.acknowledged.Offset; record.state != stateCopying || size != uint64(len(record.backlog)) {
		t.Errorf("state is %d with a backlog of %d bytes, expected %d with %d", record.state, len(record.backlog), stateCopying, size)
	}
}

func TestTransferThatWaitsForImportIsNotCopied(t *testing.T) {
	sender := NewSender(t.Context(), nil, nil, slog.New(slog.DiscardHandler))
	defer sender.Close()
	record := sender.AddSession(Description{ID: 1, Negotiated: session.Negotiated{Families: route.NewFamilySet(route.IPv4)}}, nil, nil)
	checkAfterPause := func(situation string, expected bool) {
		t.Helper()
		record.lastBulkTime = time.Now().Add(-transferPause)
		if _, isDue := record.choosePhase(getSteadyState()); (isDue && record.isCandidate()) != expected {
			t.Errorf("%s isDue is %t, expected %t", situation, !expected, expected)
		}
	}
	record.RecordInput(nil, session.InputState{Offset: bgp.HeaderLength})
	record.AnnounceInput(bulkInputSize)
	checkAfterPause("during a bulk import", false)
	record.RecordInput(make([]byte, bulkInputSize), session.InputState{Offset: bgp.HeaderLength + bulkInputSize})
	record.AnnounceInput(bulkInputSize - 1)
	checkAfterPause("during a small import", true)
}

func getSteadyState() (RouteState, route.FamilySet) { return RoutesSteady, route.FamilySet{} }

func TestFinishedFamilyIsCopiedAgain(t *testing.T) {
	sender, bothFamilies := NewSender(t.Context(), nil, nil, slog.New(slog.DiscardHandler)), route.NewFamilySet(route.Families[:]...)
	defer sender.Close()
	record := sender.AddSession(Description{ID: 1, Phase: PhaseResending, HasUnmarkedStalePaths: bothFamilies}, nil, nil)
	record.state = stateHeld
	if _, isDue := record.choosePhase(RoutesAdopted, bothFamilies); isDue || record.explainCopy() != "" {
		t.Errorf("before End-of-RIB isDue is %t and the reason is %q, expected neither", isDue, record.explainCopy())
	}
	record.RecordInput(nil, session.InputState{EndOfRIB: route.NewFamilySet(route.IPv4)})
	if _, isDue := record.choosePhase(RoutesAdopted, route.NewFamilySet(route.IPv6)); !isDue || record.explainCopy() == "" {
		t.Errorf("after End-of-RIB isDue is %t and the reason is %q, expected both", isDue, record.explainCopy())
	}
}

func TestBurstWithoutEndOfRIBIsCopied(t *testing.T) {
	sender := NewSender(t.Context(), nil, nil, slog.New(slog.DiscardHandler))
	defer sender.Close()
	record := sender.AddSession(Description{ID: 1, Phase: PhaseSteady, Negotiated: session.Negotiated{Families: route.NewFamilySet(route.IPv4)}}, nil, nil)
	checkDuringBulkImport := func(situation string, expected bool) {
		t.Helper()
		record.AnnounceInput(bulkInputSize)
		if _, isDue := record.choosePhase(getSteadyState()); isDue != expected {
			t.Errorf("%s isDue is %t, expected %t", situation, isDue, expected)
		}
	}
	record.state = stateHeld
	record.forget()
	checkDuringBulkImport("after the loss of a standby", true)
	record.state = stateHeld
	record.drop("overrun")
	checkDuringBulkImport("after an overrun", false)
	record.lastBulkTime = time.Now().Add(-transferPause)
	record.RecordInput(make([]byte, bulkInputSize), session.InputState{Offset: bulkInputSize})
	checkDuringBulkImport("after a bulk read without a new path", true)
}

func TestHiddenPathsAreNotCopied(t *testing.T) {
	sender := NewSender(t.Context(), nil, nil, slog.New(slog.DiscardHandler))
	defer sender.Close()
	record := sender.AddSession(Description{ID: 1}, nil, nil)
	record.RecordInput(nil, session.InputState{Offset: bgp.HeaderLength})
	for _, isHidden := range []bool{true, false} {
		if record.SetPathsHidden(isHidden); record.isCandidate() == isHidden {
			t.Errorf("with isHidden %t isCandidate is %t, expected %t", isHidden, isHidden, !isHidden)
		}
	}
}
