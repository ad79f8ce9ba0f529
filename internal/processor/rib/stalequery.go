package rib

import (
	"sync"
	"sync/atomic"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

// A restarting router that has lost a withdrawal implies it only by End-of-RIB, which
// waits for its own unresolved entries. In a cycle of such routers, none would send it.
//
// A router therefore queries the source of its unresolved entries: it withdraws
// those prefixes from that neighbor, to which it does not advertise them anyway. The
// neighbor answers with its route or a withdrawal, once its own entry is resolved.
// Each message is true, and changes nothing in a router that does not answer.

// queryLog holds the withdrawals that a neighbor has sent since AnswerQueries.
type queryLog struct {
	isOpen atomic.Bool
	// mutex is a leaf lock.
	mutex      sync.Mutex
	unanswered bitset.Set
	// sent holds the prefixes of the queries and answers so far, so that an answer gets none.
	// The selection lock guards it.
	sent bitset.Set
}

func (q *queryLog) recordWithdrawals(ids, cells []uint32) {
	if !q.isOpen.Load() {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for position, cell := range cells {
		if cell == 0 && q.isOpen.Load() {
			q.unanswered.Add(ids[position])
		}
	}
}

func (q *queryLog) getUnanswered() *bitset.Set {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	ids := new(bitset.Set)
	ids.AddSet(&q.unanswered)
	return ids
}

func (q *queryLog) removeUnanswered(ids *bitset.Set) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.unanswered.RemoveSet(ids)
}

// QueryUnresolved withdraws from the neighbor the unresolved entries whose source it is, each once.
func (n *Neighbor) QueryUnresolved(family route.Family) {
	n.rib.runBetweenBatches(func() {
		in := n.received[family]
		in.restatePrefixes(&in.table.maybeUnresolved, func(state *prefixState) bool {
			return state.flags.has(flagUnresolved) && state.entry.Source == n.source
		})
	})
}

// AnswerQueries sends the neighbor the route or the withdrawal of each resolved prefix
// that it has withdrawn since the first call. Call it periodically until IgnoreQueries.
func (n *Neighbor) AnswerQueries(family route.Family) {
	in := n.received[family]
	in.queries.isOpen.Store(true)
	if in.queries.getUnanswered().Len() == 0 {
		return
	}
	n.rib.runBetweenBatches(func() {
		if !n.rib.selector.isLoading.Load() {
			isResolved := func(state *prefixState) bool { return !state.flags.has(flagUnresolved | flagInherited) }
			in.releaseQueries(in.restatePrefixes(in.queries.getUnanswered(), isResolved))
		}
	})
}

// IgnoreQueries ends the effect of AnswerQueries.
func (n *Neighbor) IgnoreQueries(family route.Family) {
	if in := n.received[family]; in.queries.isOpen.Swap(false) {
		n.rib.runBetweenBatches(func() {
			in.releaseQueries(in.queries.getUnanswered())
			in.queries.sent = bitset.Set{}
		})
	}
}

func (in *adjRIBIn) releaseQueries(ids *bitset.Set) {
	in.queries.removeUnanswered(ids)
	for id := range ids.All() {
		if in.table.states.At(id).entry.Source == route.NoSource {
			in.table.markDirty(id) // Only a selection finds that an ID is unused.
		}
	}
}

// restatePrefixes makes the neighbor's stream send the published state of the matching ones of
// ids, even if that is a withdrawal of nothing. It returns those that need no further call.
// The caller holds the selection lock.
func (in *adjRIBIn) restatePrefixes(ids *bitset.Set, matches func(*prefixState) bool) *bitset.Set {
	t, finished := in.table, new(bitset.Set)
	in.neighbor.output.Restate(t.family, func(restater export.Restater) {
		for id := range ids.All() {
			state := t.states.At(id)
			if !matches(state) || !restater.IsPublished(id, state.attributeID) {
				continue
			}
			finished.Add(id)
			isQuery, needsAnswer := state.flags.has(flagUnresolved), !restater.IsSentAnyway(id)
			if !in.queries.sent.Has(id) && (isQuery || needsAnswer) {
				in.queries.sent.Add(id)
				restater.Send(id, isQuery || state.entry.Source == route.NoSource)
			}
		}
	})
	return finished
}
