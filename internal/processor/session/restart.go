package session

import (
	"slices"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// The deadline of a family's stale routes is the neighbor's Restart Time while it
// is disconnected, and the local grace period while its End-of-RIB is due (RFC 4724
// section 4.2). The grace period starts at the first loss, and nothing extends it.

func (m *machine) adopt(adopted Adoption) {
	for _, family := range route.Families {
		deadline := adopted.StaleDeadlines[family]
		m.families[family] = FamilyStatus{Up: adopted.Up[family] || !deadline.IsZero(), StaleDeadline: deadline}
	}
	if adopted.Continued != nil {
		m.adoptConnection(adopted.Continued)
	}
	if m.isUp() && !m.isEstablished() {
		m.recoveryDeadline, m.staleExtensions, m.hasAdoptedMarks = adopted.RecoveryDeadline, adopted.StaleExtensions, adopted.HasStaleMarks
		m.checkpoint.RestartCount++
		m.countTakeoverFlap(&m.checkpoint.Negotiated)
	}
	if m.checkpoint.Since.IsZero() {
		m.checkpoint.Since = m.now
	}
}

// countTakeoverFlap turns the restart of a takeover into a flap, if negotiated is
// known and shows that the neighbor has not retained this router's routes.
func (m *machine) countTakeoverFlap(negotiated *Negotiated) {
	if negotiated.Families != (route.FamilySet{}) && !negotiated.GracefulRestart && !m.isFlapCounted {
		m.checkpoint.RestartCount--
		m.checkpoint.FlapCount++
		m.checkpoint.Since, m.isFlapCounted = m.now, true
		m.checkpoint.LastError = "a switchover reset the session, which has no graceful restart"
	}
}

func (m *machine) adoptConnection(continued *Continuation) {
	m.selected = &handshake{id: continuedConnectionID, isOpenSent: true, negotiated: &continued.Negotiated, selectionTime: m.now}
	m.handshakes = []*handshake{m.selected}
	if continued.IsHandshake {
		return
	}
	m.selected.isEstablished, m.hasBeenEstablished, m.checkpoint.Negotiated = true, true, continued.Negotiated
	for family, isUp := range continued.Negotiated.Families {
		status := &m.families[family]
		status.Up, status.EndOfRIBReceived = isUp, isUp && continued.Input.EndOfRIB[family]
	}
}

func (m *machine) isUp() bool {
	return slices.ContainsFunc(m.families[:], func(f FamilyStatus) bool { return f.Up })
}

func (m *machine) hasNeverBeenUp() bool { return !m.isUp() && m.checkpoint.FlapCount == 0 }

func (m *machine) isNeighborRestarting() bool {
	return slices.ContainsFunc(m.families[:], func(f FamilyStatus) bool { return !f.StaleDeadline.IsZero() })
}

// suspendFamilies retains or deletes the routes of an established connection
// that has ended at lossTime (RFC 4724 section 4.2, RFC 8538 section 4).
func (m *machine) suspendFamilies(negotiated *Negotiated, end termination, lossTime time.Time) {
	for _, family := range route.Families {
		if !m.families[family].Up {
			continue
		}
		if refusal := getRefusal(negotiated, end, family); refusal != "" {
			m.flushFamily(family, end.reason+"; "+refusal)
		} else {
			m.retainFamily(negotiated, family, end.isLocal, lossTime)
		}
	}
	if m.isLocalRestart = end.isLocal; m.isUp() {
		m.checkpoint.RestartCount++
	}
}

// getRefusal returns why the routes of family cannot be retained, or "".
func getRefusal(negotiated *Negotiated, end termination, family route.Family) string {
	capability := negotiated.Open.GracefulRestart
	switch {
	case end.isHard:
		return "a hard reset retains no routes"
	case end.isLocal:
		return ""
	case !capability.Present:
		return "neighbor lacks the graceful restart capability"
	case !negotiated.GracefulRestart:
		return "graceful_restart is disabled"
	case (end.sent != nil || end.received != nil) && !negotiated.GracefulNotification:
		return "neighbor did not set the N bit"
	case !capability.Families[family]:
		return "neighbor's graceful restart capability does not list the family"
	case capability.RestartTime == 0:
		return "neighbor's Restart Time is 0"
	default:
		return ""
	}
}

func (m *machine) retainFamily(negotiated *Negotiated, family route.Family, isLocal bool, lossTime time.Time) {
	graceDeadline := lossTime.Add(m.config.GracePeriod)
	if !m.families[family].StaleDeadline.IsZero() {
		graceDeadline = m.getGraceDeadline(family)
		if !negotiated.GracefulNotification && !isLocal { // RFC 8538 section 4.1
			m.sweepFamily(family, "connection lost again before End-of-RIB")
		}
	}
	var extension time.Duration
	if getRefusal(negotiated, termination{}, family) == "" { // Otherwise no Restart Time applies to family.
		extension = max(graceDeadline.Sub(lossTime)-negotiated.Open.GracefulRestart.RestartTime, 0)
	}
	m.families[family], m.staleExtensions[family] = FamilyStatus{Up: true, StaleDeadline: graceDeadline.Add(-extension)}, extension
	m.emit(retainStale{family, m.families[family].StaleDeadline, extension})
}

func (m *machine) getGraceDeadline(family route.Family) time.Time {
	return m.families[family].StaleDeadline.Add(m.staleExtensions[family])
}

// resumeFamilies applies the OPEN of a connection that has become established
// to the retained routes (RFC 4724 section 4.2). After a local restart the neighbor
// needs neither the F bit nor the capability, unless it has restarted too. FRR sets the
// R bit in every OPEN until its Restart Time has passed since its start.
func (m *machine) resumeFamilies(negotiated *Negotiated) {
	capability := negotiated.Open.GracefulRestart
	hasRestarted := capability.Restarted && !m.now.Before(m.restartBitDeadline)
	if hasRestarted || capability.Restarted && !m.isLocalRestart {
		m.restartBitDeadline = m.now.Add(capability.RestartTime)
	}
	// With adopted marks, it was a takeover that closed the last connection.
	isNeighborHelper := (m.isLocalRestart || m.hasAdoptedMarks != route.FamilySet{}) && !hasRestarted
	if !m.recoveryDeadline.IsZero() {
		m.countTakeoverFlap(negotiated)
	}
	m.recoveryDeadline, m.isLocalRestart = time.Time{}, false
	for _, family := range route.Families {
		switch {
		case !negotiated.Families[family]:
			m.flushFamily(family, "neighbor reconnected without the family")
		case m.families[family].StaleDeadline.IsZero():
		case !negotiated.GracefulRestart && !isNeighborHelper:
			m.refuseRestart(family, "neighbor reconnected without the graceful restart capability")
		case !capability.Forwarding[family] && !isNeighborHelper:
			m.refuseRestart(family, "neighbor reconnected without the F bit")
		case m.staleExtensions[family] > 0:
			m.families[family].StaleDeadline, m.staleExtensions[family] = m.getGraceDeadline(family), 0
			m.emit(extendStale{family, m.families[family].StaleDeadline})
		}
	}
	m.hasAdoptedMarks = route.FamilySet{}
	if m.hasNeverBeenUp() || m.checkpoint.LastError == m.retry.transientError {
		m.checkpoint.LastError = ""
	}
	if !m.isUp() || m.isFlapCounted {
		m.checkpoint.Since, m.isFlapCounted = m.now, false
	}
	for _, family := range route.Families {
		m.families[family].Up = negotiated.Families[family]
	}
}

// refuseRestart deletes every retained route of family, including those that
// an adopted deadline would spare.
func (m *machine) refuseRestart(family route.Family, reason string) {
	if m.hasAdoptedMarks[family] {
		m.emit(retainStale{family, m.families[family].StaleDeadline, 0})
	}
	m.sweepFamily(family, reason)
}

func (m *machine) receiveEndOfRIB(id connectionID, family route.Family) {
	if m.requireEstablished(id, bgp.TypeUpdate) && m.families[family].Up && !m.families[family].EndOfRIBReceived {
		if !m.families[family].StaleDeadline.IsZero() {
			m.linkTimers.restartEndTime = m.now
		}
		m.families[family] = FamilyStatus{Up: true, EndOfRIBReceived: true}
		m.emit(reportEndOfRIB{family})
	}
}

func (m *machine) expireDeadlines() {
	isRecoveryOver := m.hasExpired(m.recoveryDeadline)
	for _, family := range route.Families {
		switch {
		case !isRecoveryOver && !m.hasExpired(m.families[family].StaleDeadline):
		case m.isEstablished() || m.hasAdoptedMarks[family] && !isRecoveryOver:
			m.sweepFamily(family, "grace period expired before End-of-RIB")
		default:
			m.flushFamily(family, "grace period expired before the neighbor reconnected")
		}
	}
}

func (m *machine) sweepFamily(family route.Family, reason string) {
	m.families[family].StaleDeadline = time.Time{}
	m.recordRefusal(family, reason)
	m.emit(sweepStale{family, reason})
}

// flushFamily has no effect on a family that is down.
func (m *machine) flushFamily(family route.Family, reason string) {
	if !m.families[family].Up {
		return
	}
	m.families[family] = FamilyStatus{}
	m.recordRefusal(family, reason)
	m.emit(flush{family, reason})
	if m.isUp() {
		return
	}
	if !m.isFlapCounted {
		m.checkpoint.FlapCount++
		m.checkpoint.Since = m.now
	}
	m.recoveryDeadline, m.isFlapCounted = time.Time{}, false
}

func (m *machine) recordRefusal(family route.Family, reason string) {
	m.checkpoint.RestartRefusal = family.String() + ": " + reason
}
