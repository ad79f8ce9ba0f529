package session

import (
	"cmp"

	"nsfr/internal/chassis/fib"
)

// restoreState follows adopt.
func (m *machine) restoreState(saved fib.SessionState) {
	if m.link = LinkState(saved.Link); m.link.isDependent() {
		m.link = LinkBFDDown // The first setLink then repeats the inspection.
	}
	m.linkTimers = linkTimers{
		toleranceDeadline: saved.ToleranceDeadline.Time, restartEndTime: saved.RestartEndTime.Time,
		trialTime: saved.TrialTime.Time, trialDelay: saved.TrialDelay, isOnTrial: saved.IsOnTrial,
	}
	m.linkTimers.isTrialInterrupted = saved.IsOnTrial && !m.isUp()
	m.retry.idleUntil, m.retry.errorDelay, m.retry.isOverLimit = saved.IdleDeadline.Time, saved.ErrorDelay, saved.IsOverLimit
	m.isLocalRestart, m.restartBitDeadline = saved.IsLocalRestart, saved.RestartBitDeadline.Time
	m.hasInheritedForwardingBits = saved.HasForwardingBits
	if m.isEstablished() {
		m.selected.selectionTime = cmp.Or(saved.ConnectionTime.Time, m.now)
	}
}

func (m *machine) getSavedState() (saved fib.SessionState) {
	timers := &m.linkTimers
	saved.Link, saved.TrialDelay, saved.IsOnTrial = uint8(m.link), timers.trialDelay, timers.isOnTrial
	saved.ToleranceDeadline.Time, saved.RestartEndTime.Time, saved.TrialTime.Time = timers.toleranceDeadline, timers.restartEndTime, timers.trialTime
	saved.IdleDeadline.Time, saved.ErrorDelay, saved.IsOverLimit = m.retry.idleUntil, m.retry.errorDelay, m.retry.isOverLimit
	// A successor that does not continue the connection has ended it, also before the cards have the stale marks.
	saved.IsLocalRestart = m.isLocalRestart || m.isEstablished() && m.isNeighborRestarting()
	saved.HasForwardingBits = !m.isEstablished() && (m.hasBeenEstablished || m.hasInheritedForwardingBits)
	saved.RestartBitDeadline.Time = m.restartBitDeadline
	if m.isEstablished() && m.retry.errorDelay > 0 {
		saved.ConnectionTime.Time = m.selected.selectionTime
	}
	return saved
}

// SetBFDFailureCount tells how many failures the earlier calls of SetLink cover.
func (p *Peer) SetBFDFailureCount(count uint64) {
	p.post(func(*machine) { p.bfdFailureCount = count })
}

// saveState passes a changed state to Options.SaveState.
func (p *Peer) saveState(bfdFailureCount uint64) {
	state := p.machine.getSavedState()
	if state.BFDFailureCount = bfdFailureCount; state != p.savedState && p.save != nil {
		p.savedState = state
		p.save(state)
	}
}
