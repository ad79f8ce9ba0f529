package nonstop

const prefixCount, attributeCount = 2, 2

// The kinds of a record in a connection's input.
const (
	recordUpdate = iota + 1
	recordEndOfRIB
)

// record withdraws prefix if it is an update with attribute 0.
type record struct{ kind, prefix, attribute uint8 }

type path struct {
	attribute uint8
	// isStale marks a path of an earlier connection. With isUnresolved it exists only in the FIB.
	isStale, isUnresolved bool
}

type adjRIBIn [prefixCount]path

func (in *adjRIBIn) applyRecords(records ...record) {
	for _, r := range records {
		if r.kind == recordUpdate {
			in[r.prefix] = path{attribute: r.attribute}
		} else {
			in.sweepStale()
		}
	}
}

func (in *adjRIBIn) sweepStale() {
	for prefix, p := range in {
		if p.isStale {
			in[prefix] = path{}
		}
	}
}

func (in *adjRIBIn) markStale(isUnresolved bool) {
	for prefix, p := range in {
		if p.attribute != 0 {
			in[prefix] = path{p.attribute, true, p.isUnresolved || isUnresolved}
		}
	}
}

func (in *adjRIBIn) getAttributes() [prefixCount]uint8 {
	return [prefixCount]uint8{in[0].attribute, in[1].attribute}
}

// cardState is the card's end of the neighbor's latest connection.
type cardState struct {
	log [8]record
	// The card retains the input from start, and has read it up to end.
	start, end          uint8
	isOpen, isRetaining bool
	// resentCount is the next prefix of the neighbor's transfer. End-of-RIB follows the last.
	resentCount uint8
}

// The active processor's knowledge of the standby's copy.
const (
	copyAbsent = iota
	copyLoading
	copyHeld
)

// How the active processor has ended the connection.
const (
	endGraceful = iota + 1
	endFlush
)

type activeState struct {
	paths                     adjRIBIn
	offset, acknowledged      uint8
	copyState, end            uint8
	isEndInstalled, needsDrop bool
}

func (a *activeState) drop() {
	a.needsDrop, a.copyState, a.acknowledged = a.needsDrop || a.copyState != copyAbsent, copyAbsent, 0
}

type standbyState struct {
	paths               adjRIBIn
	offset, copiedCount uint8
	isLoading, isHeld   bool
}

// inputBudget holds the remaining number of each event.
type inputBudget struct{ changes, takeovers, ends, overruns, breaks uint8 }

type inputState struct {
	announced [prefixCount]uint8
	card      cardState
	active    activeState
	standby   standbyState
	// visible exists only for the invariants. It holds the active processor's paths,
	// but reflects a flush only once the cards have installed it, and stale marks
	// only from the next connection, because a successor may continue this one.
	visible adjRIBIn
	budget  inputBudget
}

func (s *inputState) appendRecord(r record) {
	s.card.log[s.card.end] = r
	if s.card.end++; !s.card.isRetaining {
		s.card.start = s.card.end
	}
}

// inputModel covers one neighbor: its connections, the copy of its paths, the
// input that the active processor passes on, and what the card retains.
type inputModel struct {
	mutations
	budget inputBudget
}

func (m *inputModel) getInitialStates() []inputState {
	paths := adjRIBIn{{attribute: 1}, {attribute: 1}}
	return []inputState{{
		announced: paths.getAttributes(), card: cardState{isOpen: true, resentCount: prefixCount + 1},
		active: activeState{paths: paths}, visible: paths, budget: m.budget,
	}}
}

func (m *inputModel) addTransitions(x *expansion[inputState]) {
	m.addConnectionSteps(x)
	m.addCopySteps(x)
	m.addStreamSteps(x)
	m.addEvents(x)
	if s := &x.current; s.budget.takeovers > 0 {
		m.takeOver(x, x.addEvent("the active processor crashes"), false)
		m.takeOver(x, x.addEvent("the processors swap roles"), true)
	}
	if s := &x.current; !x.hasStep {
		x.addEvent("quiescence")
		x.checkInvariant(s.active.paths.getAttributes() == s.announced && s.standby.paths == s.active.paths, "paths differ from the announcements")
		x.checkInvariant(isReportedAsProtected(s), "the session never becomes protected")
	}
}

func (m *inputModel) addConnectionSteps(x *expansion[inputState]) {
	s := &x.current
	if prefix := s.card.resentCount; s.card.isOpen && prefix <= prefixCount {
		next := x.addStep("the neighbor sends part %d of its table", int(prefix))
		if next.card.resentCount++; prefix == prefixCount {
			next.appendRecord(record{kind: recordEndOfRIB})
		} else if s.announced[prefix] != 0 {
			next.appendRecord(record{recordUpdate, prefix, s.announced[prefix]})
		}
	}
	if s.active.end == 0 {
		if s.active.offset < s.card.end {
			next := x.addStep("the active processor imports record %d", int(s.active.offset))
			next.active.paths.applyRecords(s.card.log[s.active.offset])
			next.active.offset, next.visible = s.active.offset+1, next.active.paths
		}
		return
	}
	if !s.active.isEndInstalled {
		next := x.addStep("the cards install the end of the session")
		if next.active.isEndInstalled = true; s.active.end == endFlush {
			next.visible = adjRIBIn{}
		}
	}
	if s.card.isOpen {
		x.addStep("the card closes the connection").card = cardState{}
	} else if s.active.isEndInstalled {
		next := x.addStep("the neighbor reconnects")
		next.card, next.active = cardState{isOpen: true}, activeState{paths: s.active.paths, needsDrop: s.active.needsDrop}
		next.visible = s.active.paths
	}
}

func (m *inputModel) isSteady(a *activeState) bool {
	for _, p := range a.paths {
		if p.isUnresolved && !m.mutations["protectOwedEndOfRIB"] || p.isStale && !p.isUnresolved && !m.mutations["protectStaleRoutes"] {
			return false
		}
	}
	return a.end == 0
}

func (m *inputModel) addCopySteps(x *expansion[inputState]) {
	switch s := &x.current; {
	case s.standby.isLoading && s.standby.copiedCount < prefixCount:
		prefix := s.standby.copiedCount
		next := x.addStep("the standby copies prefix %d", int(prefix))
		if next.standby.copiedCount++; !s.active.paths[prefix].isUnresolved {
			next.standby.paths[prefix].attribute = s.active.paths[prefix].attribute
		}
	case s.standby.isLoading:
		next := x.addStep("the copy ends")
		next.standby.isLoading, next.standby.isHeld, next.standby.copiedCount = false, true, 0
		if s.active.copyState == copyLoading {
			if next.active.copyState = copyHeld; m.mutations["offsetAfterCopy"] {
				next.active.acknowledged, next.standby.offset = s.active.offset, s.active.offset
			}
		} else if !m.mutations["noConfirmation"] {
			next.standby = standbyState{}
		}
	case s.active.needsDrop:
		next := x.addStep("the standby drops the session")
		next.active.needsDrop, next.standby = false, standbyState{}
	case s.active.copyState == copyAbsent && m.isSteady(&s.active):
		next := x.addStep("a copy begins at offset %d", int(s.active.offset))
		next.active.copyState, next.active.acknowledged = copyLoading, s.active.offset
		next.standby = standbyState{offset: s.active.offset, isLoading: true}
	}
}

func (m *inputModel) addStreamSteps(x *expansion[inputState]) {
	s := &x.current
	if s.active.copyState == copyHeld && s.standby.offset < s.active.offset {
		next := x.addStep("the standby replays record %d", int(s.standby.offset))
		next.standby.paths.applyRecords(s.card.log[s.standby.offset])
		next.standby.offset++
	}
	if s.active.copyState == copyHeld && s.active.acknowledged < s.standby.offset {
		x.addStep("the standby acknowledges offset %d", int(s.standby.offset)).active.acknowledged = s.standby.offset
	}
	card := s.card
	switch card.isRetaining = s.active.copyState != copyAbsent; {
	case !card.isRetaining:
		card.start = card.end
	case m.mutations["trimAtActiveOffset"]:
		card.start = max(card.start, s.active.offset)
	default:
		card.start = max(card.start, s.active.acknowledged)
	}
	if card != s.card {
		next := x.addStep("the card learns what to retain")
		next.card = card
		x.checkInvariant(isReportedAsProtected(next) || !isReportedAsProtected(s), "protection ends without a fault")
	}
}

func (m *inputModel) addEvents(x *expansion[inputState]) {
	s := &x.current
	for prefix := range uint8(prefixCount) {
		for attribute := range uint8(attributeCount + 1) {
			if s.budget.changes > 0 && attribute != s.announced[prefix] {
				next := x.addEvent("the neighbor sets prefix %d to attribute %d", int(prefix), int(attribute))
				if next.budget.changes, next.announced[prefix] = s.budget.changes-1, attribute; prefix < s.card.resentCount {
					next.appendRecord(record{recordUpdate, prefix, attribute})
				}
			}
		}
	}
	if s.budget.ends > 0 && s.active.end == 0 {
		next := x.addEvent("the session ends gracefully")
		next.budget.ends, next.active.end = s.budget.ends-1, endGraceful
		next.active.paths.markStale(false)
		next.active.drop()
		next = x.addEvent("the session ends and is flushed")
		next.budget.ends, next.active.end, next.active.paths = s.budget.ends-1, endFlush, adjRIBIn{}
		next.active.drop()
	}
	if s.budget.overruns > 0 && s.active.copyState != copyAbsent {
		next := x.addEvent("the standby is too far behind")
		next.budget.overruns--
		next.active.drop()
	}
	if s.budget.breaks > 0 && s.active.copyState != copyAbsent {
		next := x.addEvent("the stream breaks and resumes")
		if next.budget.breaks, next.standby.offset = s.budget.breaks-1, s.active.acknowledged; s.active.copyState == copyLoading {
			next.active.copyState, next.active.acknowledged, next.standby = copyAbsent, 0, standbyState{}
		}
	}
}

func isReportedAsProtected(s *inputState) bool {
	return s.active.copyState == copyHeld && s.card.isRetaining && s.card.start <= s.active.acknowledged
}

func (m *inputModel) canContinue(s *inputState) bool {
	isFlushInstalled := s.active.end == endFlush && s.active.isEndInstalled
	return s.card.isOpen && s.card.isRetaining &&
		(s.standby.isHeld || s.standby.isLoading && m.mutations["continuePartialCopy"]) &&
		(s.card.start <= s.standby.offset || m.mutations["noGapCheck"]) &&
		(!isFlushInstalled || m.mutations["noDirectoryCheck"])
}

func (m *inputModel) takeOver(x *expansion[inputState], next *inputState, keepsTables bool) {
	s := &x.current
	next.budget.takeovers, next.standby = s.budget.takeovers-1, standbyState{}
	if !m.canContinue(s) {
		x.checkInvariant(!isReportedAsProtected(s), "a protected session restarts")
		next.visible.markStale(true)
		next.card, next.active = cardState{isOpen: true}, activeState{paths: next.visible}
		return
	}
	start := min(max(s.standby.offset, s.card.start), s.card.end)
	next.active = activeState{paths: s.standby.paths, offset: start}
	expected := s.visible
	if !m.mutations["noDrain"] {
		next.active.paths.applyRecords(s.card.log[start:s.card.end]...)
		next.active.offset = s.card.end
		expected.applyRecords(s.card.log[s.active.offset:s.card.end]...)
	}
	x.checkInvariant(next.active.paths.getAttributes() == expected.getAttributes(), "the successor's paths differ from its predecessor's")
	if next.visible = next.active.paths; keepsTables && (m.isSteady(&s.active) || m.mutations["keepEndedSession"]) {
		next.active.copyState, next.active.acknowledged = copyHeld, start
		next.standby = standbyState{paths: s.active.paths, offset: start, isHeld: true}
	}
}
