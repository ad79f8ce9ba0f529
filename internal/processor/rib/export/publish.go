package export

import "nsfr/internal/wire/route"

// Route is a change of the best path of the prefix ID. AttributeID names its record, and is 0 for a withdrawal.
type Route struct {
	ID, AttributeID uint32
	// PreviousID is the attribute ID that it replaces, if both are of one source.
	PreviousID uint32
	// ConfigVersion is that of the selection, or 0 if the route has none.
	ConfigVersion  uint32
	PreviousSource route.SourceID
	Flags          RouteFlags
}

// RouteFlags tell why a Route has changed.
type RouteFlags uint16

const (
	// RouteIsUrgent selects priorityUrgent.
	RouteIsUrgent RouteFlags = 1 << iota
	// RouteIsDisplaced marks a prefix that lost the route it had at the crash.
	RouteIsDisplaced
	// RouteIsExpired marks a prefix that the cards removed at a deadline.
	RouteIsExpired
	// RouteMatchesMirror marks the first route of a prefix after a promotion, if it
	// has the attributes that the previous processor installed.
	RouteMatchesMirror
	// RouteIsUnchanged marks an outdated prefix whose selection has kept its attribute ID.
	RouteIsUnchanged
	// RouteIsPaced marks a route of a step of the reselector.
	RouteIsPaced
	// RouteIsResolved marks the first route of an entry that was unresolved.
	RouteIsResolved
	// routeIsExpress marks a withdrawal that may preempt other urgent changes.
	routeIsExpress
	// RouteHasNoReplacement marks the removal of an entry from the cards that had no other path.
	RouteHasNoReplacement
	// RouteIsChange marks a route that preempts a re-export.
	RouteIsChange
	// RouteIsReclassified marks one of which a commit has changed only the attributes.
	RouteIsReclassified
	// routeIsCopy marks a route that external neighbors cannot tell from the published one (reflectedcopy.go).
	routeIsCopy
)

// Has reports whether any bit of flag is set.
func (f RouteFlags) Has(flag RouteFlags) bool {
	return f&flag != 0
}

func (p *Route) getPriority() priority {
	if p.Flags.Has(RouteIsUrgent) {
		return priorityUrgent
	}
	return priorityBulk
}

// Selection is the result of one step of selection.
type Selection struct {
	Routes []Route
	// IsBackground is set for a round of a long pass.
	IsBackground bool
}

// Publish makes the routes of selections available to the streams, which Exporter.WakeStreams then starts. The cards
// hold all of them as of sequence, and had none before firstSequence. One goroutine at a time may call it.
func (t *Table) Publish(selections []Selection, firstSequence, sequence uint64) {
	t.publishRoutes(collectRoutes(selections), firstSequence, sequence)
	t.classifyPendingRoutes(selections)
}

// publishRoutes locks once, because each turn can wait behind every encoder.
func (t *Table) publishRoutes(routes []Route, firstSequence, sequence uint64) {
	t.exporter.publishMutex.Lock()
	defer t.exporter.publishMutex.Unlock()
	routes, since := t.removeOutdatedRoutes(routes, firstSequence)
	t.markReflectedCopies(routes)
	comparisons, replaced := t.compareRoutes(routes), t.findReplacedRoutes(routes)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.position = exportPosition{t.position.version + 1, sequence}
	if t.outdated.Len() > 0 {
		t.reexportVersion = t.position.version
	}
	for _, published := range routes {
		t.setRoute(published.ID, published.AttributeID)
		if !published.Flags.Has(RouteMatchesMirror | RouteIsUnchanged) {
			t.inherited.Remove(published.ID)
		}
		if published.ConfigVersion == t.configVersion {
			t.outdated.Remove(published.ID)
		}
		t.recordKnownRoute(&published)
		t.hold.observeRoute(published)
	}
	t.recordReplacedRoutes(replaced)
	t.resolveRepeats(routes)
	for _, group := range t.groups {
		group.addRoutes(routes, comparisons, since)
	}
	t.finishOutdatedRoutes(routes)
	t.releaseOriginatedDefault(routes, since)
	t.outdatedRoutes.finishPublication()
	for _, group := range t.groups {
		group.expediteWithdrawals(comparisons, since)
	}
	t.expediteChanges(func() []uint32 { return listRouteChanges(routes) })
	t.sendExpressWithdrawals(routes)
	t.hasOutdated.Store(t.outdated.Len() > 0)
}

// classifyPendingRoutes lets the changes that have preempted a long pass preempt its export too.
func (t *Table) classifyPendingRoutes(selections []Selection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, item := range selections {
		for _, group := range t.groups {
			for priority := range priorityCount {
				group.pending[priority].classifyRoutes(item.Routes, item.IsBackground)
			}
		}
	}
}
