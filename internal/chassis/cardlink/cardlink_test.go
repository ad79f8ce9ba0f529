package cardlink

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

const cardCount = 3

var (
	discardLogger = slog.New(slog.DiscardHandler)
	allMembers    = ^fabric.MemberSet(0)
	allButCard0   = ^fabric.MemberSet(0).With(fabric.CardMember(0))
)

// chassis is a set of cards on real fabric sockets.
type chassis struct {
	t         *testing.T
	endpoints []*fabric.Endpoint
	epoch     fabric.Epoch
	logger    *slog.Logger
	cards     [cardCount]*Server
}

type absentRelay struct{}

func (absentRelay) SetInputDelay(time.Duration)         {}
func (absentRelay) GetSentSequences() fib.SentSequences { return nil }
func (absentRelay) Retain(fabric.Epoch, map[ConnectionID]uint64, ...ConnectionID) []RelayStatus {
	return nil
}

func newChassis(t *testing.T) *chassis {
	c := &chassis{t: t, logger: discardLogger, endpoints: fabrictest.ListenAll(t, cardCount)}
	for slot := range c.cards {
		c.startCard(slot)
	}
	return c
}

func (c *chassis) startCard(slot int) {
	c.cards[slot] = NewServer(ServerOptions{
		Replica: fib.NewReplica(), Logger: discardLogger, Configure: func(Settings) {}, SetSynchronized: func(bool) {},
		Relay: absentRelay{},
	})
	c.cards[slot].SetEpoch(c.epoch, true)
	c.endpoints[fabric.CardMember(slot)].Handle(fabric.ServiceCardControl, c.cards[slot].Serve)
}

// startEpoch grants the next epoch to the other processor.
func (c *chassis) startEpoch(ctx context.Context) *Programmer {
	c.epoch = fabric.Epoch{Counter: c.epoch.Counter + 1, Slot: 1 - c.epoch.Slot}
	for _, card := range c.cards {
		card.SetEpoch(c.epoch, true)
	}
	return NewProgrammer(ctx, c.endpoints[c.epoch.Holder()], c.epoch, c.logger)
}

// takeOver starts an epoch and reads the FIB back.
func (c *chassis) takeOver(ctx context.Context, gracePeriod time.Duration) (*Programmer, fib.Snapshot) {
	programmer := c.startEpoch(ctx)
	snapshot, err := programmer.ReadBack()
	if err != nil {
		c.t.Fatal(err)
	}
	programmer.Configure(Settings{GracePeriod: gracePeriod}.Encode())
	neighbor := fib.Neighbor{Address: netip.MustParseAddr("192.0.2.1")}
	neighbor.Families[route.IPv4].Up = true
	programmer.UpdateNeighbors(fib.NeighborUpdate{Source: route.FirstNeighborSource, State: neighbor})
	c.waitUntilSynchronized(programmer)
	for _, card := range c.cards {
		// The settings follow the rebase that synchronizes a new card.
		testutil.WaitUntil(c.t, "the card has settings", func() bool { return card.getSummary().HasFIB })
	}
	return programmer, snapshot
}

func (c *chassis) waitUntilSynchronized(programmer *Programmer) {
	c.t.Helper()
	for slot, card := range c.cards {
		testutil.WaitUntil(c.t, "the card follows the stream", func() bool {
			actual, expected := card.options.Replica.GetStatus(), programmer.GetStatus()
			return programmer.GetCards()[slot].Synchronized && actual.Position == expected.Position && actual.Digest == expected.Digest
		})
	}
}

func (c *chassis) getRouteCounts() (counts [cardCount]int) {
	for slot, card := range c.cards {
		counts[slot] = card.options.Replica.GetStatus().RouteCounts[route.IPv4]
	}
	return counts
}

func (c *chassis) assertRouteCounts(expected [cardCount]int) {
	c.t.Helper()
	if actual := c.getRouteCounts(); actual != expected {
		c.t.Fatalf("the cards have %v routes, expected %v", actual, expected)
	}
}

func listRoutes(first, count uint32) (changes []route.Change) {
	for index := first; index < first+count; index++ {
		entry := route.Entry{Source: route.FirstNeighborSource, Port: route.FirstPort}
		changes = append(changes, route.Change{Prefix: route.PrefixFromIPv4(index<<8, 24), Entry: entry, Fingerprint: uint64(index)})
	}
	return changes
}

func installRoute(programmer *Programmer, index uint32) {
	_ = programmer.WaitInstalled(programmer.ctx, programmer.Program(listRoutes(index, 1)))
}

func TestTakeoverUsesSpareConnectionsAndReplacesFailedOnes(t *testing.T) {
	c := newChassis(t)
	first, _ := c.takeOver(t.Context(), time.Hour)
	installRoute(first, 1)
	closed := make(chan struct{})
	c.endpoints[fabric.CardMember(0)].Handle(fabric.ServiceCardControl, func(connection net.Conn, _ fabric.Member) {
		connection.Close()
		close(closed)
	})
	c.endpoints[fabric.ProcessorMember(0)].DialSpares(t.Context(), fabric.ServiceCardControl)
	<-closed
	c.endpoints[fabric.CardMember(0)].Handle(fabric.ServiceCardControl, c.cards[0].Serve)
	c.endpoints[fabric.CardMember(1)].Handle(fabric.ServiceCardControl, nil)

	second, _ := c.takeOver(t.Context(), time.Hour)
	installRoute(second, 2)
	c.assertRouteCounts([cardCount]int{2, 2, 2})
}

// newChassisWithLaggingCard returns a chassis whose card 0 has missed the last of two routes.
func newChassisWithLaggingCard(t *testing.T) *chassis {
	t.Helper()
	c := newChassis(t)
	first, _ := c.takeOver(t.Context(), time.Hour)
	installRoute(first, 1)
	first.SetReachability(allButCard0, allButCard0)
	testutil.WaitUntil(t, "card 0 has lost the processor", func() bool { return !c.cards[0].options.Replica.GetNextDeadline().IsZero() })
	installRoute(first, 2)
	c.assertRouteCounts([cardCount]int{1, 2, 2})
	return c
}

func TestTakeoverReconcilesCardThatMissedLastBatch(t *testing.T) {
	c := newChassisWithLaggingCard(t)
	second, snapshot := c.takeOver(t.Context(), time.Hour)
	c.assertRouteCounts([cardCount]int{2, 2, 2})
	if snapshot.Directory.Neighbors[route.FirstNeighborSource].Families[route.IPv4].RecoveryDeadline.IsZero() {
		t.Error("the snapshot has no recovery deadline")
	}
	if second.GetCards()[0].LossCount != 0 {
		t.Error("card 0 is reported to have lost its FIB")
	}
}

func TestTakeoverIgnoresCardThatExpiredItsRoutesAlone(t *testing.T) {
	c := newChassis(t)
	first, _ := c.takeOver(t.Context(), time.Hour)
	installRoute(first, 1)
	cutOff := c.cards[0].options.Replica
	cutOff.StartRecoveryDeadlines(time.Now())
	cutOff.Expire(time.Now())
	c.assertRouteCounts([cardCount]int{0, 1, 1})
	c.takeOver(t.Context(), time.Hour)
	c.assertRouteCounts([cardCount]int{1, 1, 1})
}

func TestDeadlineBetweenTwoProcessorsIsLeftToTheSuccessor(t *testing.T) {
	c := newChassis(t)
	c.fenceAtStaleDeadline()
	if _, snapshot := c.takeOver(t.Context(), time.Hour); snapshot.RouteCounts[route.IPv4] != 1 {
		t.Errorf("the snapshot has %v routes, expected the expired one", snapshot.RouteCounts)
	}
}

func TestCardsExpireRoutesIfNoSuccessorConnects(t *testing.T) {
	c := newChassis(t)
	deadline := c.fenceAtStaleDeadline()
	testutil.WaitUntil(t, "all cards are empty", func() bool { return c.getRouteCounts() == [cardCount]int{} })
	if delay := time.Since(deadline); delay > 2*time.Second {
		t.Errorf("the routes expired %s after their deadline, expected at most 2s", delay)
	}
}

func TestLateSuccessorReadsBackExpiredPrefixes(t *testing.T) {
	c := newChassis(t)
	c.fenceAtStaleDeadline()
	testutil.WaitUntil(t, "all cards are empty", func() bool { return c.getRouteCounts() == [cardCount]int{} })
	expected := fib.EncodeChanges([]route.Change{{Prefix: route.PrefixFromIPv4(1<<8, 24)}})
	if _, snapshot := c.takeOver(t.Context(), time.Hour); !bytes.Equal(snapshot.Expired, expected) {
		t.Errorf("Snapshot.Expired is %x, expected %x", snapshot.Expired, expected)
	}
	c.assertRouteCounts([cardCount]int{})
}

// fenceAtStaleDeadline leaves the cards with one unswept route and no processor.
func (c *chassis) fenceAtStaleDeadline() (deadline time.Time) {
	programmer, _ := c.takeOver(c.t.Context(), time.Hour)
	installRoute(programmer, 1)
	deadline = time.Now()
	neighbor := fib.Neighbor{Address: netip.MustParseAddr("192.0.2.1")}
	neighbor.Families[route.IPv4] = fib.NeighborFamily{Up: true, StaleDeadline: fib.Deadline{Time: deadline}}
	programmer.UpdateNeighbors(fib.NeighborUpdate{Source: route.FirstNeighborSource, State: neighbor})
	c.waitUntilSynchronized(programmer)
	for _, card := range c.cards {
		card.SetEpoch(c.epoch, false)
	}
	return deadline
}

func TestBriefCutDoesNotLoseCard(t *testing.T) {
	c := newChassis(t)
	programmer, _ := c.takeOver(t.Context(), time.Hour)
	expectedLossCount := programmer.GetCards()[0].LossCount
	programmer.SetReachability(allButCard0, allMembers)
	testutil.WaitUntil(t, "card 0 is disconnected", func() bool { return !programmer.GetCards()[0].Synchronized })
	installRoute(programmer, 1)
	programmer.SetReachability(allMembers, allMembers)
	c.waitUntilSynchronized(programmer)
	c.assertRouteCounts([cardCount]int{1, 1, 1})
	if lossCount := programmer.GetCards()[0].LossCount; lossCount != expectedLossCount {
		t.Errorf("card 0 has %d losses, expected %d", lossCount, expectedLossCount)
	}
}

func TestFencedProcessorCannotProgram(t *testing.T) {
	c := newChassis(t)
	fenced, _ := c.takeOver(t.Context(), time.Hour)
	c.takeOver(t.Context(), time.Hour)
	fenced.Program(listRoutes(1, 1))
	for slot, card := range c.cards {
		testutil.WaitUntil(t, "the card rejects the old epoch", func() bool { return fenced.GetCards()[slot].Lost && card.GetRejectedCount() > 0 })
	}
	c.assertRouteCounts([cardCount]int{})
}

func TestRestartedCardCountsAsLostAndGetsTheFIB(t *testing.T) {
	c := newChassis(t)
	programmer, _ := c.takeOver(t.Context(), time.Hour)
	installRoute(programmer, 1)
	expectedLossCount := programmer.GetCards()[1].LossCount + 1
	previous := c.cards[1]
	c.startCard(1)
	previous.SetEpoch(c.epoch, false)
	c.waitUntilSynchronized(programmer)
	c.assertRouteCounts([cardCount]int{1, 1, 1})
	if card := programmer.GetCards()[1]; card.LossCount != expectedLossCount {
		t.Errorf("card 1 is %+v, expected %d losses", card, expectedLossCount)
	}
}

func TestPausedCardDoesNotBlockTheOthers(t *testing.T) {
	c := newChassis(t)
	programmer, _ := c.takeOver(t.Context(), time.Hour)
	c.cards[2].mutex.Lock()
	installRoute(programmer, 1)
	installRoute(programmer, 2)
	c.assertRouteCounts([cardCount]int{2, 2, 0})
	c.cards[2].mutex.Unlock()
	c.waitUntilSynchronized(programmer)
	c.assertRouteCounts([cardCount]int{2, 2, 2})
}

func TestCardsFlushAfterGracePeriodWithoutProcessor(t *testing.T) {
	const gracePeriod = 300 * time.Millisecond
	c := newChassis(t)
	ctx, crash := context.WithCancel(t.Context())
	programmer, _ := c.takeOver(ctx, gracePeriod)
	installRoute(programmer, 1)
	crashTime := time.Now()
	crash()
	testutil.WaitUntil(t, "all cards are empty", func() bool { return c.getRouteCounts() == [cardCount]int{} })
	if elapsed := time.Since(crashTime); elapsed < gracePeriod {
		t.Errorf("the cards flushed after %v, expected at least %v", elapsed, gracePeriod)
	}
}
