package export

import (
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// withdrawalHold is the state of HoldWithdrawals for one family.
type withdrawalHold struct {
	isActive bool
	// isRequested is the last argument. requestCount counts its changes, so that
	// a new hold cancels a release that is on its way.
	isRequested  bool
	requestCount uint64
	// expired holds the prefixes that lost a route of one of expiredSources, or
	// whose route the cards removed.
	expired, expiredSources bitset.Set
	// exempt holds the prefixes whose current withdrawal is not held.
	exempt bitset.Set
}

func (h *withdrawalHold) observeRoute(published Route) {
	if !h.isActive || published.Flags.Has(RouteIsUnchanged) {
		return
	}
	hasExpiredSource := published.Flags.Has(RouteIsUrgent) && h.expiredSources.Has(uint32(published.PreviousSource))
	if hasExpiredSource || published.Flags.Has(RouteIsExpired) {
		h.expired.Add(published.ID)
	}
	if h.expired.Has(published.ID) || published.Flags.Has(RouteHasNoReplacement) {
		h.exempt.Add(published.ID)
	} else {
		h.exempt.Remove(published.ID)
	}
}

// exemptPrefix applies until the next publication of id.
func (h *withdrawalHold) exemptPrefix(id uint32) {
	if h.isActive {
		h.exempt.Add(id)
	}
}

// HoldWithdrawals delays or releases the withdrawals to every neighbor,
// except those of expired routes, of entries that had no other path, and of queries. A held withdrawal is dropped if its prefix is
// advertised again. A release does not block, and takes effect behind everything
// that was imported or requested before it.
func (t *Table) HoldWithdrawals(isHeld bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hold.isRequested == isHeld {
		return
	}
	t.hold.isRequested, t.hold.isActive = isHeld, true
	t.hold.requestCount++
	if isHeld {
		return
	}
	requestCount := t.hold.requestCount
	t.exporter.host.CallWhenPublished(func() {
		defer t.WakeMembers()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.hold.requestCount == requestCount {
			t.hold = withdrawalHold{requestCount: requestCount}
		}
	})
}

// MarkExpired exempts from the current hold the prefixes that lose a route of source.
func (t *Table) MarkExpired(source route.SourceID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hold.isActive {
		t.hold.expiredSources.Add(uint32(source))
	}
}
