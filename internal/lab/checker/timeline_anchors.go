package checker

import (
	"cmp"
	"slices"

	"nsfr/internal/lab/record"
)

// mayUseCard reports whether the connection of session may be on a matching card during fault.
// The anchor of a session between loopbacks is known only from the router's statuses.
func (t *timeline) mayUseCard(session *sessionHistory, fault record.Fault, matches func(slot int) bool) bool {
	if session.Kind.HasPort() {
		return matches(session.Card)
	}
	before := session.router.getStatusBefore(fault.Start)
	if matches(before.Anchors[session.Port]) {
		return true
	}
	// The fault of another card may have moved it since.
	sinceStatus := interval{min(before.LastTime, fault.Start), getFaultPeriod(fault).end}
	hasMoved := slices.ContainsFunc(t.record.Faults, func(other record.Fault) bool {
		mayImpairCard := other.Kind == record.Degradation && other.Port == "" && (!other.IsConfined || other.ImpairedCards != 0)
		mayLoseCard := other.Kind == record.CardOutage || other.Kind == record.RouterOutage || mayImpairCard
		return other.Router == fault.Router && other != fault && mayLoseCard &&
			interval{other.Start, other.Start.Add(MaxDetectionTime)}.intersects(sinceStatus)
	})
	for slot := range session.router.cardOutages {
		if hasMoved && matches(slot) {
			return true
		}
	}
	return false
}

// hasOtherCard reports whether the router has a card that is in service when it notices the outage of one.
func (t *timeline) hasOtherCard(router *routerHistory, outage record.Fault) bool {
	isLost := map[int]bool{outage.Card: true}
	for _, other := range t.listConcurrentFaults(outage) {
		isLost[other.Card] = isLost[other.Card] || other.Kind == record.CardOutage && other.Start <= outage.Start.Add(detectionTime)
	}
	for slot := range router.cardOutages {
		if !isLost[slot] {
			return true
		}
	}
	return false
}

// addAnchorOutage adds an outage of the card that owns the connection of a session between loopbacks. The other cards keep
// forwarding, so both ends must retain the routes. If there is another card, the session must return however long the outage lasts.
func (t *timeline) addAnchorOutage(session *sessionHistory, outage record.Fault) {
	canMove, movedAt := t.hasOtherCard(session.router, outage), outage.Start
	if !canMove {
		movedAt = cmp.Or(outage.End, maxTime)
	}
	// Until the router has the table again, the other end may not have noticed.
	importedAt := t.findTableReceipt(session, t.findRestoration(movedAt))
	restoredAt := t.findSynchronization(session, importedAt)
	deadline := outage.Start.Add(t.getGracePeriod())
	if canMove {
		restoredAt = min(restoredAt, deadline.Add(MaxDetectionTime))
	}
	retention := interval{outage.Start, min(restoredAt, deadline.Add(MaxDetectionTime))}
	t.deferrals.add(retention.start, retention.end)
	for _, end := range t.getEnds(session) {
		end.disruptions.add(outage.Start, restoredAt)
		if !canMove {
			end.addPossibleLoss(deadline.Add(-timerTolerance), restoredAt)
		}
		for family := range end.retentions {
			end.retentions[family].add(retention.start, retention.end)
		}
	}
}
