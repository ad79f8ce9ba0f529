package bench

import (
	"context"
	"fmt"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

// This file finds the end of a recovery from outside. Each neighbor notes by itself when its
// table becomes right. The cards are asked only once the first of them has, so nearly all of a
// recovery sees no request, and each at first for an eighth of the markers. Since export follows the FIBs, the last neighbor usually gives the time.

const (
	// polledEntryCount is the number of entries in the repeated lookups of a card that is behind.
	polledEntryCount = 8
	// maxOutageEntryCount bounds the withdrawals of the outage that are looked up.
	maxOutageEntryCount = 128
)

// timeBounds encloses the time at which a state was reached. A zero earliest is unknown.
type timeBounds struct {
	earliest, latest time.Time
}

// include returns the bounds of the time at which both states were reached.
func (b timeBounds) include(other timeBounds) timeBounds {
	return timeBounds{getLatest(b.earliest, other.earliest), getLatest(b.latest, other.latest)}
}

// observeRecovery waits until every neighbor and every card reflects the markers.
func (s *switchover) observeRecovery(ctx context.Context) (timeBounds, error) {
	var neighborsAt time.Time
	var cards timeBounds
	var reconnected []int
	group, groupContext := errgroup.WithContext(ctx)
	timeCards := func() (err error) {
		if reconnected, err = s.waitForTables(groupContext); err == nil {
			cards, err = s.waitForCards(groupContext, s.listRequiredChanges(reconnected), s.router.Client.CardCount())
		}
		return err
	}
	group.Go(func() (err error) {
		neighborsAt, err = s.waitForNeighbors(groupContext, sync.OnceFunc(func() { group.Go(timeCards) }))
		return err
	})
	if err := group.Wait(); err != nil {
		return timeBounds{}, err
	}
	// Now that no export waits behind it, each card gets the lookup of all markers.
	nowReconnected := s.listReconnected(getSpeakerStatuses(s.router.Speakers))
	confirmation, err := s.waitForCards(ctx, s.listRequiredChanges(nowReconnected), 1)
	if !confirmation.earliest.IsZero() || !slices.Equal(reconnected, nowReconnected) {
		cards = confirmation
	}
	neighborsAt = getLatest(neighborsAt, s.signalAt)
	return cards.include(timeBounds{neighborsAt, neighborsAt}), err
}

// waitForTables waits until every neighbor has sent its table in its present session, and lists those that have reconnected.
func (s *switchover) waitForTables(ctx context.Context) (reconnected []int, err error) {
	err = s.waitFor(ctx, "the neighbors' tables", func(ctx context.Context) error {
		return wait.Poll(ctx, time.Millisecond, func() error {
			statuses := getSpeakerStatuses(s.router.Speakers)
			if position := slices.IndexFunc(statuses, func(status emulator.Status) bool { return status.TableSentAt.IsZero() }); position >= 0 {
				return fmt.Errorf("%s has not sent its table", s.router.Neighbors[position].Name)
			}
			reconnected = s.listReconnected(statuses)
			return nil
		})
	})
	return reconnected, err
}

// listRequiredChanges returns the changes that the cards of a recovered router reflect. For a neighbor that has
// reconnected they include the last route of its table, and some of the routes that the table lacks.
func (s *switchover) listRequiredChanges(reconnected []int) (changes []workload.Change) {
	for _, required := range s.markers {
		if required.phase != beforeEndOfRIB {
			changes = append(changes, required.getChange(required.isAnnounced))
		} else if slices.Contains(reconnected, required.position) {
			changes = append(changes, required.getChange(true))
		}
	}
	if len(reconnected) == 0 {
		return changes
	}
	limit := len(changes) + maxOutageEntryCount
	for _, change := range s.getOutageChanges() {
		if change.Variant == workload.Withdrawn && slices.Contains(reconnected, int(change.Feed)) && len(changes) < limit {
			changes = append(changes, change)
		}
	}
	return changes
}

// listReconnected returns the positions of the neighbors that have had a new session since the signal.
func (s *switchover) listReconnected(statuses []emulator.Status) (positions []int) {
	for position, status := range statuses {
		if status.SessionCount != s.initial.speakers[position].SessionCount {
			positions = append(positions, position)
		}
	}
	return positions
}

// waitForNeighbors returns the time since which all neighbors have had their
// expected routes. Before that it calls onReached, concurrently, for each one that has them.
func (t *testbed) waitForNeighbors(ctx context.Context, onReached func()) (reachedAt time.Time, err error) {
	err = t.waitFor(ctx, "the markers at the neighbors", func(ctx context.Context) error {
		var group sync.WaitGroup
		for _, speaker := range t.router.Speakers {
			group.Go(func() {
				if _, err := speaker.WaitForExpectedRoutes(ctx); err == nil {
					onReached()
				}
			})
		}
		group.Wait()
		// A pass that finds a later time is repeated, since another neighbor may have regressed during it.
		for isConfirmed := false; !isConfirmed; {
			isConfirmed = true
			for _, speaker := range t.router.Speakers {
				since, err := speaker.WaitForExpectedRoutes(ctx)
				if err != nil {
					return err
				}
				if since.After(reachedAt) {
					reachedAt, isConfirmed = since, false
				}
			}
		}
		return nil
	})
	return reachedAt, err
}

// expectedEntry says whether a neighbor is the source of a prefix's FIB entry.
type expectedEntry struct {
	prefix      netip.Prefix
	source      netip.Addr
	isInstalled bool
	// isObsolete reports that the churn has reversed the change since.
	isObsolete func() bool
}

func (t *testbed) newExpectedEntry(change workload.Change) expectedEntry {
	neighbor, isInstalled := t.Topology.Neighbors[change.Feed], change.Variant != workload.Withdrawn
	return expectedEntry{
		prefix: t.Universe.GetPrefix(change.Index).NetIP(), source: neighbor.IPv4.Address, isInstalled: isInstalled,
		isObsolete: func() bool { return !isInstalled && t.GetSpeaker(neighbor).IsAnnouncing(change.Index) },
	}
}

// isReflectedBy takes the longest match for the prefix.
func (e expectedEntry) isReflectedBy(match api.FIBEntry) bool {
	return (match.Prefix == e.prefix && match.Source == e.source) == e.isInstalled || e.isObsolete()
}

func (e expectedEntry) describeMismatch(slot int, match api.FIBEntry) error {
	kind := "withdrawal"
	if e.isInstalled {
		kind = "announcement"
	}
	return fmt.Errorf("after the %s of %s by %s, card %d has %+v", kind, e.prefix, e.source, slot, match)
}

// waitForCards waits until every card reflects changes, and none of their entries is stale. The changes
// are divided into shareCount shares, and each card is asked for one: a lookup takes the card's only thread 4 µs for each prefix.
func (t *testbed) waitForCards(ctx context.Context, changes []workload.Change, shareCount int) (all timeBounds, err error) {
	watches := make([]cardWatch, t.router.Client.CardCount())
	group, ctx := errgroup.WithContext(ctx)
	for slot := range watches {
		watches[slot] = cardWatch{client: t.router.Client, slot: slot}
		for position := slot % shareCount; position < len(changes); position += shareCount {
			watches[slot].pending = append(watches[slot].pending, t.newExpectedEntry(changes[position]))
		}
		group.Go(func() error { return t.waitFor(ctx, "the markers at the cards", watches[slot].wait) })
	}
	err = group.Wait()
	for _, watch := range watches {
		all = all.include(watch.bounds)
	}
	return all, err
}

// fibReader is the part of api.Client that a cardWatch uses.
type fibReader interface {
	LookupFIBBatch(ctx context.Context, slot int, destinations []netip.Prefix) ([]api.FIBEntry, error)
}

// cardWatch finds the time at which one card has all the pending entries.
type cardWatch struct {
	client  fibReader
	slot    int
	pending []expectedEntry
	// bounds runs from the last request that found a mismatch to the last response.
	bounds timeBounds
}

func (w *cardWatch) wait(ctx context.Context) error {
	return wait.Poll(ctx, fibPollInterval, func() error {
		if !w.bounds.earliest.IsZero() && len(w.pending) > polledEntryCount {
			if err := w.compareEntries(ctx, polledEntryCount); err != nil {
				return err
			}
		}
		return w.compareEntries(ctx, len(w.pending))
	})
}

// compareEntries looks up the first count pending entries, and removes those that match. It returns an error if one remains.
func (w *cardWatch) compareEntries(ctx context.Context, count int) (mismatch error) {
	prefixes := make([]netip.Prefix, count)
	for index := range prefixes {
		prefixes[index] = w.pending[index].prefix
	}
	// A card has done all lookups before it starts its response, whose transfer and decoding need not count.
	var answeredAt atomic.Pointer[time.Time]
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { answeredAt.Store(new(time.Now())) }})
	requestedAt := time.Now()
	matches, err := w.client.LookupFIBBatch(ctx, w.slot, prefixes)
	if err != nil {
		return err
	}
	answeredAt.CompareAndSwap(nil, new(time.Now()))
	w.bounds.latest = *answeredAt.Load()
	remaining := w.pending[:0]
	for index, expected := range w.pending {
		if index < count && expected.isReflectedBy(matches[index]) && !matches[index].Stale {
			continue
		}
		if remaining = append(remaining, expected); index < count && mismatch == nil {
			w.bounds.earliest, mismatch = requestedAt, expected.describeMismatch(w.slot, matches[index])
		}
	}
	w.pending = remaining
	return mismatch
}
