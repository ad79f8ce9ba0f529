package rib

import (
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/route"
)

// withdrawalHold is the state of RIB.HoldWithdrawals for one family.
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

func (h *withdrawalHold) observeRoute(published publishedRoute) {
	if !h.isActive || published.flags.has(routeIsUnchanged) {
		return
	}
	hasExpiredSource := published.flags.has(routeIsUrgent) && h.expiredSources.Has(uint32(published.previousSource))
	if hasExpiredSource || published.flags.has(routeIsExpired) {
		h.expired.Add(published.id)
	}
	if h.expired.Has(published.id) || published.flags.has(routeHasNoReplacement) {
		h.exempt.Add(published.id)
	} else {
		h.exempt.Remove(published.id)
	}
}

// exemptPrefix applies until the next publication of id.
func (h *withdrawalHold) exemptPrefix(id uint32) {
	if h.isActive {
		h.exempt.Add(id)
	}
}

// HoldWithdrawals delays or releases the withdrawals of family to every neighbor,
// except those of expired routes, of entries that had no other path, and of queries. A held withdrawal is dropped if its prefix is
// advertised again. A release does not block, and takes effect behind everything
// that was imported or requested before it.
func (r *RIB) HoldWithdrawals(family route.Family, isHeld bool) {
	e := &r.tables[family].export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.hold.isRequested == isHeld {
		return
	}
	e.hold.isRequested, e.hold.isActive = isHeld, true
	e.hold.requestCount++
	if isHeld {
		return
	}
	requestCount := e.hold.requestCount
	r.callWhenPublished(func() {
		defer e.wakeMembers()
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if e.hold.requestCount == requestCount {
			e.hold = withdrawalHold{requestCount: requestCount}
		}
	})
}

// MarkExpired states that the neighbor's next sweep or flush of family follows a
// missed deadline, so that its withdrawals are due within 2 s. Neither
// HoldWithdrawals nor pacing delays them.
func (n *Neighbor) MarkExpired(family route.Family) {
	n.received[family].hasMissedDeadline.Store(true)
	e := &n.rib.tables[family].export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.hold.isActive {
		e.hold.expiredSources.Add(uint32(n.source))
	}
	n.rib.suspendPacing()
}

// SetExpiryDue states whether the withdrawals of expired routes are unsent. Table
// transfers are not imported meanwhile, and so cause no export either.
func (r *RIB) SetExpiryDue(isDue bool) {
	r.importer.scheduler.update(func() { r.importer.scheduler.backlog.isExpiryDue = isDue })
}
