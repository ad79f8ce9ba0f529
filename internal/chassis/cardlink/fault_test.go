package cardlink

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

// faultyConn runs a hook before each write of a card, and filters what it reads.
type faultyConn struct {
	net.Conn
	writeCount  int
	beforeWrite func(writeCount int, connection net.Conn)
	isDeaf      *atomic.Bool
}

func (c *faultyConn) Write(data []byte) (int, error) {
	if c.writeCount++; c.beforeWrite != nil {
		c.beforeWrite(c.writeCount, c.Conn)
	}
	return c.Conn.Write(data)
}

func (c *faultyConn) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || c.isDeaf == nil || !c.isDeaf.Load() {
			return count, err
		}
	}
}

// injectFault applies fault to the card's next connection.
func (c *chassis) injectFault(slot int, fault faultyConn) {
	var isUsed atomic.Bool
	c.endpoints[fabric.CardMember(slot)].Handle(fabric.ServiceCardControl, func(connection net.Conn, from fabric.Member) {
		if !isUsed.Swap(true) {
			fault.Conn = connection
			connection = &fault
		}
		c.cards[slot].Serve(connection, from)
	})
}

// restoreCounter counts the restores that a programmer logs.
type restoreCounter struct{ atomic.Int64 }

func (r *restoreCounter) Write(line []byte) (int, error) {
	r.Add(int64(bytes.Count(line, []byte("restoring the FIB"))))
	return len(line), nil
}

func (c *chassis) countRestores() *restoreCounter {
	counter := new(restoreCounter)
	c.logger = slog.New(slog.NewTextHandler(counter, nil))
	return counter
}

func TestFailedReadBackIsRetriedOnLateCards(t *testing.T) {
	t.Parallel()
	c := newChassis(t)
	first, _ := c.takeOver(t.Context(), time.Hour)
	installRoute(first, 1)
	c.injectFault(0, faultyConn{beforeWrite: func(writeCount int, connection net.Conn) {
		if writeCount == 2 {
			connection.Close()
		}
	}})
	for slot := 1; slot < cardCount; slot++ {
		c.injectFault(slot, faultyConn{beforeWrite: func(writeCount int, _ net.Conn) {
			if writeCount == 1 {
				time.Sleep(1500 * time.Millisecond)
			}
		}})
	}
	c.takeOver(t.Context(), time.Hour)
	c.assertRouteCounts([cardCount]int{1, 1, 1})
}

func TestSlowCardsDoNotDelayTheReadBack(t *testing.T) {
	t.Parallel()
	c := newChassis(t)
	first, _ := c.takeOver(t.Context(), time.Hour)
	installRoute(first, 1)
	var readCount atomic.Int64
	for slot := range cardCount {
		c.injectFault(slot, faultyConn{beforeWrite: func(writeCount int, _ net.Conn) {
			if writeCount == 2 && readCount.Add(1) < cardCount {
				<-t.Context().Done()
			}
		}})
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*slowCardTimeout)
	defer cancel()
	if _, snapshot := c.takeOver(ctx, time.Hour); snapshot.RouteCounts[route.IPv4] != 1 {
		t.Errorf("the snapshot has %v routes, expected 1", snapshot.RouteCounts)
	}
}

func TestHalfOpenStreamIsReplacedAndCatchesUpWithoutARestore(t *testing.T) {
	t.Parallel()
	c := newChassis(t)
	restores := c.countRestores()
	var isDeaf atomic.Bool
	c.injectFault(0, faultyConn{isDeaf: &isDeaf})
	programmer, _ := c.takeOver(t.Context(), time.Hour)
	installRoute(programmer, 1)
	expectedLossCount := programmer.GetCards()[0].LossCount
	isDeaf.Store(true)
	installRoute(programmer, 2)
	c.waitUntilSynchronized(programmer)
	c.assertRouteCounts([cardCount]int{2, 2, 2})
	if card := programmer.GetCards()[0]; restores.Load() != 0 || card.LossCount != expectedLossCount {
		t.Errorf("card 0 is %+v after %d restores, expected none and no loss", card, restores.Load())
	}
}

func TestWaitInstalledWaitsWhileNoCardIsSynchronized(t *testing.T) {
	c := newChassis(t)
	programmer, _ := c.takeOver(t.Context(), time.Hour)
	for slot, card := range c.cards {
		card.SetEpoch(c.epoch, false)
		testutil.WaitUntil(t, "the card is disconnected", func() bool { return !programmer.GetCards()[slot].Synchronized })
	}
	sequence := programmer.Program(listRoutes(1, 1))
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	if programmer.WaitInstalled(ctx, sequence) == nil {
		t.Error("WaitInstalled succeeded although no card has the batch")
	}
}

func TestNoRestoreInstallsAnExpiredRouteAgain(t *testing.T) {
	t.Parallel()
	c := newChassis(t)
	restores := c.countRestores()
	programmer, _ := c.takeOver(t.Context(), time.Hour)
	// The journal does not reach back to an empty table.
	_ = programmer.WaitInstalled(t.Context(), programmer.Program(listRoutes(1, 200_000)))
	installRoute(programmer, 0)
	neighbor := fib.Neighbor{Address: netip.MustParseAddr("192.0.2.1")}
	neighbor.Families[route.IPv4] = fib.NeighborFamily{Up: true, StaleDeadline: fib.Deadline{Time: time.Now().Add(-sweepTimeout)}}
	programmer.UpdateNeighbors(fib.NeighborUpdate{Source: route.FirstNeighborSource, State: neighbor})
	testutil.WaitUntil(t, "the cards enforce the deadline", func() bool { return c.getRouteCounts() == [cardCount]int{} })
	time.Sleep(10 * redialInterval)
	if count := restores.Load(); count != 0 {
		t.Errorf("the processor restored %d tables before its own sweep", count)
	}

	removals := listRoutes(0, 200_001)
	for index := range removals {
		removals[index].Entry = route.Entry{}
	}
	_ = programmer.WaitInstalled(t.Context(), programmer.Program(removals))
	programmer.UpdateNeighbors(fib.NeighborUpdate{Source: route.FirstNeighborSource})
	c.waitUntilSynchronized(programmer)
	c.assertRouteCounts([cardCount]int{})
}

// retainJournal returns a standby's mirror of an empty FIB.
func (c *chassis) retainJournal(programmer *Programmer) Mirror {
	mirror := Mirror{Replica: fib.NewReplica(), Position: programmer.GetStatus().Position}
	for slot := range c.cards {
		programmer.Retain(fabric.CardMember(slot), Retention{KeepsJournal: true, Sequence: mirror.Position.Sequence}, false)
		testutil.WaitUntil(c.t, "the card keeps a journal", func() bool { return programmer.GetCards()[slot].Retained.HasJournal })
	}
	return mirror
}

func TestSuccessorReadsOnlyWhatItsMirrorLacks(t *testing.T) {
	c := newChassis(t)
	restores := c.countRestores()
	first, _ := c.takeOver(t.Context(), time.Hour)
	mirror := c.retainJournal(first)
	installRoute(first, 1)
	first.SetReachability(allButCard0, allMembers)
	testutil.WaitUntil(t, "card 0 is disconnected", func() bool { return !first.GetCards()[0].Synchronized })
	installRoute(first, 2)

	second := c.startEpoch(t.Context())
	tail, err := second.ReadTail(mirror)
	if changes := listTailChanges(tail); err != nil || !slices.Equal(changes, listRoutes(1, 2)) || tail.Snapshot.Position != first.GetStatus().Position {
		t.Fatalf("the tail has %v at %v, with error %v", changes, tail.Snapshot.Position, err)
	}
	c.waitUntilSynchronized(second)
	if c.assertRouteCounts([cardCount]int{2, 2, 2}); restores.Load() != 0 {
		t.Error("card 0 was restored")
	}
}

func TestWrongMirrorIsRefusedAndTheFIBCanStillBeRead(t *testing.T) {
	for name, damage := range map[string]func(*Mirror){
		"older than the journal": func(mirror *Mirror) { mirror.Position.Sequence-- },
		"ahead of the cards":     func(mirror *Mirror) { mirror.Position.Sequence += 9 },
		"of another epoch":       func(mirror *Mirror) { mirror.Position.Epoch.Counter++ },
		"with another route":     func(mirror *Mirror) { _ = mirror.Replica.ApplyRoutes(fib.EncodeChanges(listRoutes(9, 1))) },
	} {
		c := newChassis(t)
		first, _ := c.takeOver(t.Context(), time.Hour)
		mirror := c.retainJournal(first)
		installRoute(first, 1)
		damage(&mirror)
		second := c.startEpoch(t.Context())
		if _, err := second.ReadTail(mirror); err == nil {
			t.Fatalf("a mirror %s was accepted", name)
		}
		if snapshot, err := second.ReadBack(); err != nil || snapshot.RouteCounts[route.IPv4] != 1 {
			t.Errorf("after a mirror %s, the snapshot has %v routes, with error %v", name, snapshot.RouteCounts, err)
		}
	}
}

// The card that reconnects is the only one at the last batch, so the successor can read no other.
func TestCardThatRejoinsTheStreamRetainsWhatTheMirrorLacks(t *testing.T) {
	// This change leaves the digest as it is.
	newAttributes := listRoutes(2, 1)
	newAttributes[0].Fingerprint++
	expected := slices.Concat(listRoutes(1, 2), newAttributes, listRoutes(3, 1))
	for name, damage := range map[string]func(*fib.Replica){
		"rebase":  func(*fib.Replica) {},
		"restore": func(replica *fib.Replica) { _ = replica.ApplyRoutes(fib.EncodeChanges(listRoutes(9, 1))) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newChassis(t)
			first, _ := c.takeOver(t.Context(), time.Hour)
			mirror := c.retainJournal(first)
			first.Program(expected[:2])
			c.waitUntilSynchronized(first)
			first.SetReachability(0, allMembers)
			for slot, card := range c.cards {
				testutil.WaitUntil(t, "the card is disconnected", func() bool { return !card.IsAttached() && !first.GetCards()[slot].Synchronized })
			}
			damage(c.cards[0].options.Replica)
			first.Program(expected[2:3])
			first.Program(expected[3:])
			first.SetReachability(fabric.MemberSet(0).With(fabric.CardMember(0)), allMembers)
			testutil.WaitUntil(t, "card 0 has rejoined", func() bool {
				return c.cards[0].options.Replica.GetStatus().Position == first.GetStatus().Position
			})

			tail, err := c.startEpoch(t.Context()).ReadTail(mirror)
			if changes := listTailChanges(tail); err != nil || !slices.Equal(changes, expected) {
				t.Errorf("the tail has %v with error %v, expected %v", changes, err, expected)
			}
		})
	}
}

func listTailChanges(tail Tail) (changes []route.Change) {
	for _, batch := range tail.Batches {
		changes, _ = batch.AppendChanges(changes)
	}
	return changes
}

// breakFirstReadOfFurthestCard ends an epoch in which only card 0 got the second of two routes.
func (c *chassis) breakFirstReadOfFurthestCard() Mirror {
	first, _ := c.takeOver(c.t.Context(), time.Hour)
	mirror := c.retainJournal(first)
	first.Program(listRoutes(1, 1))
	c.waitUntilSynchronized(first)
	first.SetReachability(fabric.MemberSet(0).With(fabric.CardMember(0)), allMembers)
	testutil.WaitUntil(c.t, "the other cards are disconnected", func() bool { return !c.cards[1].IsAttached() && !c.cards[2].IsAttached() })
	first.Program(listRoutes(2, 1))
	testutil.WaitUntil(c.t, "card 0 has both routes", func() bool { return c.getRouteCounts() == [cardCount]int{2, 1, 1} })
	first.SetReachability(0, allMembers)
	c.injectFault(0, faultyConn{beforeWrite: func(writeCount int, connection net.Conn) {
		if writeCount == 2 {
			connection.Close()
		}
	}})
	return mirror
}

func TestBrokenReadOfTheFurthestCardIsRepeated(t *testing.T) {
	for name, read := range map[string]func(*Programmer, Mirror) error{
		"snapshot": func(p *Programmer, _ Mirror) error { _, err := p.ReadBack(); return err },
		"tail":     func(p *Programmer, mirror Mirror) error { _, err := p.ReadTail(mirror); return err },
	} {
		t.Run(name, func(t *testing.T) {
			// On a busy machine card 0 may count as slow, so only a fast read must select its FIB.
			const maxAttemptCount = 5
			for range maxAttemptCount {
				c := newChassis(t)
				mirror := c.breakFirstReadOfFurthestCard()
				second, startTime := c.startEpoch(t.Context()), time.Now()
				err := read(second, mirror)
				elapsed := time.Since(startTime)
				if err != nil && (elapsed < slowCardTimeout || !errors.Is(err, errReadFailed)) {
					t.Fatal(err)
				}
				if elapsed < slowCardTimeout*4/5 {
					c.waitUntilSynchronized(second)
					c.assertRouteCounts([cardCount]int{2, 2, 2})
					return
				}
			}
			t.Errorf("each of %d reads took %s or more", maxAttemptCount, slowCardTimeout*4/5)
		})
	}
}

func TestSlowFurthestCardsPrecedeAFastEarlierOne(t *testing.T) {
	t.Parallel()
	c := newChassisWithLaggingCard(t)
	for slot := 1; slot < cardCount; slot++ {
		c.injectFault(slot, faultyConn{beforeWrite: func(writeCount int, _ net.Conn) {
			if writeCount == 2 {
				time.Sleep(2 * slowCardTimeout)
			}
		}})
	}
	c.takeOver(t.Context(), time.Hour)
	c.assertRouteCounts([cardCount]int{2, 2, 2})
}
