package replication

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

var (
	testAddress    = netip.MustParseAddr("192.0.2.2")
	testNegotiated = session.Negotiated{Open: bgp.Open{FourByteAS: true}, Families: route.NewFamilySet(route.IPv4)}
)

// testTables is a RIB with one neighbor.
type testTables struct {
	Tables
	table  *rib.RIB
	routes *rib.Neighbor
}

func newTestTables(t *testing.T) *testTables {
	table := rib.New(rib.Options{Standby: true})
	t.Cleanup(table.Close)
	neighbor := rib.NeighborConfig{Source: route.FirstNeighborSource, Import: policy.AcceptAll, Export: policy.AcceptAll}
	return &testTables{table: table, routes: table.AddNeighbor(neighbor)}
}

func (t *testTables) GetRIB() *rib.RIB                    { return t.table }
func (t *testTables) FindRoutes(netip.Addr) *rib.Neighbor { return t.routes }
func (t *testTables) KeepRevisions(uint64)                {}

// describePaths returns the attributes and the stale mark of each path.
func (t *testTables) describePaths() map[route.Prefix]string {
	paths := map[route.Prefix]string{}
	for found := range t.table.Walk(route.IPv4) {
		for _, path := range found.Paths {
			paths[found.Prefix] = fmt.Sprintf("%x stale %t", path.Attributes, path.Stale)
		}
	}
	return paths
}

// testActive is an active processor with one neighbor, and the cards of its router.
type testActive struct {
	*testTables
	feed   *feed
	output bytes.Buffer
	log    *Log
	// confirmation is nil between two connections, and stream unless the connection is established.
	confirmation session.Confirmation
	stream       *rib.Stream
	connectionID cardlink.ConnectionID
	input        session.InputState

	// The cards hold directory at sequence, and all input of each connection.
	directory  fib.PathLog
	sequence   uint64
	cardInputs map[cardlink.ConnectionID][]byte
}

func newTestActive(ctx context.Context, t *testing.T) *testActive {
	a := &testActive{testTables: newTestTables(t), cardInputs: map[cardlink.ConnectionID][]byte{}}
	sender := NewSender(ctx, a.table, nil, slog.New(slog.DiscardHandler))
	t.Cleanup(sender.Close)
	sender.SetLayout(Layout{Sources: map[netip.Addr]route.SourceID{testAddress: route.FirstNeighborSource}}, true)
	sender.connectStandby(request{})
	a.feed = newFeed(sender, discardingConn{})
	a.feed.writer, a.feed.sentLayout = bufio.NewWriter(&a.output), sender.layout
	a.log = sender.AddLog(LogOptions{Neighbor: testAddress, Routes: a.routes, Publish: a.publish})
	a.log.SetRouteState(RoutesRecovered)
	a.publish()
	return a
}

type discardingConn struct{ net.Conn }

func (discardingConn) SetDeadline(time.Time) error { return nil }

func (a *testActive) publish() {
	a.directory = a.log.Describe()
	a.sequence++
	a.log.SetPublished(a.directory, a.sequence)
}

func (a *testActive) apply(kind RecordKind) { a.log.Apply(Record{Kind: kind}, a.publish) }

// connect completes a handshake, whose KEEPALIVE does not reach the log.
func (a *testActive) connect() {
	const openSize = 63
	a.connectionID++
	a.cardInputs[a.connectionID] = bgp.AppendKeepalive(make([]byte, openSize))
	a.confirmation = a.log.Confirm(Connection{
		ID: a.connectionID, Card: fabric.CardMember(0), Negotiated: testNegotiated, Input: session.InputState{Offset: openSize},
	})
	a.confirmation.Establish(openSize)
	a.stream, a.input = OpenStream(a.routes, testNegotiated), session.InputState{Offset: openSize + bgp.HeaderLength}
}

func (a *testActive) disconnect() {
	a.stream.Close()
	a.confirmation.Close(nil)
	a.confirmation, a.stream = nil, nil
}

func (a *testActive) receive(messages []byte) {
	a.cardInputs[a.connectionID] = append(a.cardInputs[a.connectionID], messages...)
	a.input.Replay(messages, a.stream)
	a.log.RecordInput(messages, a.input)
}

func encodeRandomUpdate(random *rand.Rand) []byte {
	nlri := []byte{24, 10, 0, byte(random.IntN(16))}
	if random.IntN(4) == 0 {
		return bgp.AppendWithdrawal(nil, route.IPv4, nlri)
	}
	block := bgp.AppendAttribute(nil, bgp.FlagTransitive, bgp.AttributeOrigin, []byte{byte(random.IntN(3))})
	block = bgp.AppendAttribute(block, bgp.FlagTransitive, bgp.AttributeASPath, nil)
	return bgp.AppendAnnouncement(nil, route.IPv4, testAddress.AsSlice(), block, nlri)
}

// changePaths does one of the things that a session does.
func (a *testActive) changePaths(random *rand.Rand) {
	switch choice := random.IntN(12); {
	case choice == 0:
		a.apply([]RecordKind{RecordSweepStale, RecordExpireStale, RecordPublishStaleMarks}[random.IntN(3)])
	case a.stream == nil:
		a.connect()
	case choice == 1:
		a.disconnect()
		a.apply([]RecordKind{RecordMarkStale, RecordMarkStale, RecordMarkStale, RecordFlush}[random.IntN(4)])
	default:
		a.receive(encodeRandomUpdate(random))
	}
}

// takeBatch returns the next batch while the cards have installed the FIB stream up to sequence.
func (a *testActive) takeBatch(t *testing.T, sequence uint64) batch {
	next := batch{through: sequence}
	if err := a.feed.takeLogs(&next); err != nil {
		t.Fatal(err)
	}
	return next
}

// deliver gives the standby the first frameCount entries of next, and reports whether those were all.
func (a *testActive) deliver(t *testing.T, next batch, standby *follower, frameCount int) (isComplete bool) {
	a.output.Reset()
	for _, part := range next.parts {
		for _, sent := range part.entries {
			if err := errors.Join(a.feed.writeEntry(sent), a.feed.writer.Flush()); err != nil {
				t.Fatal(err)
			}
		}
	}
	for ; frameCount > 0 && a.output.Len() > 0; frameCount-- {
		frameType, payload, err := fabric.ReadFrame(&a.output, nil)
		if err = errors.Join(err, standby.applyLogFrame(t.Context(), frameType, payload)); err != nil {
			t.Fatal(err)
		}
	}
	if failures := standby.finishImports(); len(failures) > 0 {
		t.Fatalf("the standby has failed: %v", failures)
	}
	return a.output.Len() == 0
}

// replayFromCards does what a successor does, with only the input that the last Retention has named.
func (a *testActive) replayFromCards(t *testing.T, held *HeldNeighbor) {
	retentions := []cardlink.Retention{{InputOffsets: map[cardlink.ConnectionID]uint64{}}}
	a.log.addRetention(retentions)
	replayInput := func() {
		if start, isRetained := retentions[0].InputOffsets[held.ID]; !isRetained || start > held.Input.Offset {
			t.Fatalf("the card retains %v, expected connection %d from %d", retentions[0].InputOffsets, held.ID, held.Input.Offset)
		}
		held.Input.Replay(a.cardInputs[held.ID][held.Input.Offset:], held.Stream)
	}
	missed, isComplete := held.listMissedRecords(a.directory)
	if !isComplete {
		t.Fatalf("the directory has %+v, expected the records after %d", a.directory, held.RecordCount)
	}
	if held.IsEstablished {
		replayInput()
	}
	for _, record := range missed {
		held.applyRecord(record)
		if record.Kind == recordEstablish {
			replayInput()
		}
	}
}

func TestStandbyPlusCardsEqualsActive(t *testing.T) {
	endpoints := fabrictest.ListenAll(t, 1)
	endpoints[fabric.CardMember(0)].Close() // A standby needs no spare connection.
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, a, tables := rand.New(rand.NewPCG(seed, 0)), newTestActive(t.Context(), t), newTestTables(t)
			standby := &follower{State: newState(tables), standby: &Standby{Endpoint: endpoints[1]}}
			a.deliver(t, a.takeBatch(t, a.sequence), standby, 1)
			a.log.acknowledge()
			for range random.IntN(12) {
				// The cards may lag, the paths change while the batch is in flight, and the stream may break anywhere.
				next := a.takeBatch(t, a.sequence-uint64(random.IntN(2)))
				for range random.IntN(6) {
					a.changePaths(random)
				}
				if a.deliver(t, next, standby, random.IntN(12)) && random.IntN(4) > 0 && a.log.acknowledge() {
					a.publish()
				}
			}
			a.replayFromCards(t, standby.neighbors[testAddress])
			if actual, expected := tables.describePaths(), a.describePaths(); !maps.Equal(actual, expected) {
				t.Errorf("the successor has the paths %v, expected %v", actual, expected)
			}
		})
	}
}

func TestRecordWaitsForTheCards(t *testing.T) {
	a := newTestActive(t.Context(), t)
	a.takeBatch(t, a.sequence)
	a.log.acknowledge()
	a.apply(RecordMarkStale)
	if early, due := a.takeBatch(t, a.sequence-1), a.takeBatch(t, a.sequence); len(early.parts) != 0 || len(due.parts) != 1 {
		t.Errorf("the batches before and after the installation have %d and %d parts, expected 0 and 1", len(early.parts), len(due.parts))
	}
}

func TestOverflowLeavesNoUsableRecords(t *testing.T) {
	a := newTestActive(t.Context(), t)
	held := a.takeBatch(t, a.sequence).parts[0].entries[0].end
	a.log.acknowledge()
	for range maxEntryCount + 1 {
		if _, isComplete := held.listMissedRecords(a.directory); !isComplete {
			t.Fatalf("the directory lacks some of %d records", a.directory.RecordCount)
		}
		a.apply(RecordMarkStale)
	}
	if _, isComplete := held.listMissedRecords(a.directory); isComplete || a.directory.Records != "" {
		t.Errorf("after an overflow the directory has %+v, expected no records", a.directory)
	}
}

func TestSessionsThatCloseWithTheEpochAreNotClosedOnTheStandby(t *testing.T) {
	ctx, endEpoch := context.WithCancel(t.Context())
	a := newTestActive(ctx, t)
	a.connect()
	endEpoch()
	a.disconnect()
	next := batch{through: a.sequence}
	if err := a.feed.takeLogs(&next); !errors.Is(err, context.Canceled) || len(next.parts) > 0 {
		t.Errorf("after the epoch the batch has %d parts and the error %v, expected none and %v", len(next.parts), err, context.Canceled)
	}
}

func TestFeedEndsWithItsStreamBetweenTwoBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := NewSender(t.Context(), nil, nil, slog.New(slog.DiscardHandler))
		defer sender.Close()
		connection, standbySide := net.Pipe()
		f, startTime := newFeed(sender, connection), time.Now()
		go f.readAcknowledgements(t.Context())
		standbySide.Close()
		if err := f.waitForWork(t.Context(), startTime, maxBatchInterval, batch{}); err == nil || time.Since(startTime) > 0 {
			t.Errorf("waitForWork returns %v after %s, expected an error at once", err, time.Since(startTime))
		}
	})
}

func TestImportWaitsForTheStandbyOnlyUntilTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newTestActive(t.Context(), t)
		a.connect()
		a.receive(encodeRandomUpdate(rand.New(rand.NewPCG(1, 1))))
		a.feed.hasMirror = true
		const readSize = 1 << 20
		// importFor returns how long size bytes of input have waited.
		importFor := func(size int) time.Duration {
			startTime := time.Now()
			for range size / readSize {
				a.log.WaitForStandby(readSize, nil, getNoDeadline)
				a.input.Offset += readSize
				a.log.RecordInput(make([]byte, readSize), a.input)
			}
			return time.Since(startTime)
		}
		const batchTime = backpressureTimeout / 10
		time.AfterFunc(batchTime, func() { _ = a.feed.takeLogs(&batch{through: a.sequence}) })
		if waited := importFor(2 * highWaterMark); waited != batchTime {
			t.Errorf("the import has waited %s for a batch, expected %s", waited, batchTime)
		}
		const expectedTimeout = backpressureTimeout + highWaterMark*time.Second/minStandbyRate
		if waited := importFor(10 * maxLogBacklog); waited.Round(time.Millisecond) != expectedTimeout || a.log.state != stateAbsent {
			t.Errorf("a stall has cost %s and left the state %d, expected %s and a drop", waited, a.log.state, expectedTimeout)
		}
		time.Sleep(minRetryDelay)
		a.takeBatch(t, a.sequence) // It has the flush.
		if count := len(a.takeBatch(t, a.sequence).candidates); count != 0 {
			t.Errorf("during the transfer the batch has %d candidates, expected 0", count)
		}
	})
}

// startCopyableActive returns a processor whose standby lacks the paths of an established connection.
func startCopyableActive(t *testing.T) *testActive {
	a := newTestActive(t.Context(), t)
	a.connect()
	a.receive(encodeRandomUpdate(rand.New(rand.NewPCG(1, 1))))
	a.feed.connectStandby(request{})
	return a
}

func TestCopyIsConfirmedOnlyWithoutARecord(t *testing.T) {
	for _, hasRecord := range []bool{true, false} {
		a, standby := startCopyableActive(t), newTestTables(t)
		if err := a.feed.startRound(a.feed.beginCopying(a.takeBatch(t, a.sequence).candidates)); err != nil {
			t.Fatal(err)
		}
		if hasRecord {
			a.apply(RecordSweepStale)
		}
		activeEnd, standbyEnd := net.Pipe()
		go func() {
			defer activeEnd.Close()
			_ = a.feed.round.writePaths(activeEnd, a.log.head.Log) // The standby sees only what is written.
		}()
		loader, reader := standby.table.NewCopyLoader(), bufio.NewReader(standbyEnd)
		err := loader.ReadPaths(OpenStream(standby.routes, testNegotiated), reader)
		if err == nil {
			err = fabric.ReadJSONFrame(reader, frameAcknowledgement, &acknowledgement{})
		}
		if (err != nil) != hasRecord {
			t.Errorf("with hasRecord %t, reading the copy and its confirmation returns %v", hasRecord, err)
		}
		_, _ = io.Copy(io.Discard, reader)
		loader.Close()
		a.feed.closeRound()
	}
}

func TestPostponedCopyFollowsTheNextBatch(t *testing.T) {
	a := startCopyableActive(t)
	defer a.feed.closeRound()
	a.feed.acknowledgements = make(chan acknowledgement, 1)
	a.feed.acknowledgements <- acknowledgement{Postponed: []LogID{a.log.head.Log}}
	if err := a.feed.advanceRound(a.takeBatch(t, a.sequence).candidates); err != nil || a.feed.round == nil {
		t.Fatalf("advanceRound returns %v and leaves the round %v, expected an open one", err, a.feed.round)
	}
	// A commit must not delay the copy, or frequent ones would prevent it.
	a.feed.SetLayout(*a.feed.layout, true)
	logs, _ := a.feed.beginCopying(a.takeBatch(t, a.sequence).candidates)
	if len(logs) != 1 || !a.feed.finishCopy(a.log.head.Log) || a.log.explainCopy() != loadingReason {
		t.Fatalf("the round copies %d logs, and gives the reason %q, expected 1 and %q", len(logs), a.log.explainCopy(), loadingReason)
	}
	a.receive(bgp.AppendKeepalive(nil))
	if parts := a.takeBatch(t, a.sequence).parts; len(parts) != 1 {
		t.Errorf("a batch during the round has %d parts, expected the input of the loaded neighbor", len(parts))
	}
	a.feed.acknowledgements <- acknowledgement{}
	if err := a.feed.finishRound(); err != nil || a.log.explainCopy() != "" {
		t.Errorf("finishRound returns %v and leaves the reason %q, expected neither", err, a.log.explainCopy())
	}
}

func TestCopyWaitsOnlyForHiddenPathsAndForATransferAfterATakeover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := startCopyableActive(t)
		check := func(situation string, expectedCount int) {
			t.Helper()
			a.takeBatch(t, a.sequence) // It has any flush.
			if count := len(a.takeBatch(t, a.sequence).candidates); count != expectedCount {
				t.Errorf("%s the batch has %d candidates, expected %d", situation, count, expectedCount)
			}
		}
		a.log.WaitForStandby(bulkInputSize, nil, getNoDeadline)
		check("during an ordinary transfer", 1)
		a.log.SetRouteState(RoutesAdopted)
		time.Sleep(2 * transferPause)
		check("if a copy would protect the connection", 1)
		a.log.sender.isNonstop = false
		check("while a resent table waits for its import", 0)
		a.receive(bgp.AppendKeepalive(nil))
		time.Sleep(transferPause)
		check("after a pause of that transfer", 1)
		a.log.sender.isNonstop = true
		a.log.SetPathsHidden(true)
		check("with hidden paths", 0)
		a.log.SetPathsHidden(false)
		check("with revealed paths", 1)
	})
}
