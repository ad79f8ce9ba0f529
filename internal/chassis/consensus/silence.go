package consensus

import (
	"time"

	"nsfr/internal/chassis/fabric"
)

// A processor that stops or is cut off is replaced long before HeartbeatTimeout, if it has announced a SilenceTimeout:
//
//  1. The standby misses a beat, and announces a Suspicion.
//  2. Each voter, the standby included, probes the processor. One that gets no answer is unbound from it.
//  3. The usual pre-vote and election follow.
//
// Until the claim of step 3, no process closes a connection or changes its View. A suspicion that no majority
// confirms therefore has no effect, and a wrong one that a majority confirms is fenced like any other election.

// Suspicion identifies one silence of the active processor. The zero value is none.
type Suspicion Stamp

type silenceState struct {
	// timeout is the argument of SetSilenceTimeout.
	timeout time.Duration
	// suspicion is this standby's, about the holder of suspectedEpoch. Its time is also a Round.
	suspicion      Suspicion
	suspectedEpoch fabric.Epoch
	// confirmed is the argument of ConfirmSilence.
	confirmed Suspicion
}

// SetSilenceTimeout sets the silence after which this active processor asks to be replaced. 0 leaves only HeartbeatTimeout.
func (m *Machine) SetSilenceTimeout(timeout time.Duration) { m.silence.timeout = timeout }

// GetSilenceTimeout returns what processor has announced, or 0 unless this process follows it.
func (m *Machine) GetSilenceTimeout(processor fabric.Member) time.Duration {
	if m.role == RoleLearning || m.getIncumbent() != &m.peers[processor] {
		return 0
	}
	return m.peers[processor].SilenceTimeout
}

// Suspect reports that this standby has missed a beat. It has no effect during a suspicion, whose probes may be under way.
func (m *Machine) Suspect() {
	if m.role == RoleVoter && m.silence.suspicion == (Suspicion{}) && m.GetSilenceTimeout(1-m.self) > 0 {
		m.silence.suspicion = Suspicion{Incarnation: m.incarnation, Time: time.Duration(m.StartRound())}
		m.silence.suspectedEpoch = m.record.Epoch
	}
}

// WithdrawSuspicion reports that the suspected processor runs. A candidate keeps its suspicion, since a voter
// may have fenced that processor already.
func (m *Machine) WithdrawSuspicion() {
	if m.role != RoleCandidate {
		m.silence.suspicion = Suspicion{}
	}
}

// GetSuspicion returns the standby's current suspicion of processor, if this process follows that processor.
func (m *Machine) GetSuspicion(processor fabric.Member) Suspicion {
	standby := &m.peers[1-processor]
	switch {
	case m.GetSilenceTimeout(processor) == 0:
		return Suspicion{}
	case m.self.IsProcessor():
		return m.silence.suspicion
	case standby.Epoch == m.record.Epoch:
		return standby.Suspicion
	default:
		return Suspicion{}
	}
}

// ConfirmSilence reports that a probe, which was sent after GetSuspicion had returned suspicion, got no answer.
func (m *Machine) ConfirmSilence(suspicion Suspicion) { m.silence.confirmed = suspicion }

// isIncumbentSilent reports whether this process has confirmed the standby's current suspicion.
func (m *Machine) isIncumbentSilent() bool {
	return m.silence.confirmed != Suspicion{} && m.silence.confirmed == m.GetSuspicion(m.record.Epoch.Holder())
}

func (m *Machine) advanceSilence() {
	if m.role != RoleActive {
		m.silence.timeout = 0
	}
	if suspicion := m.silence.suspicion; suspicion != (Suspicion{}) {
		if m.record.Epoch != m.silence.suspectedEpoch {
			m.silence.suspicion = Suspicion{}
		} else if m.getOtherProcessor().hasAnswered(Round(suspicion.Time)) {
			m.WithdrawSuspicion() // Any thread of that processor can show that it runs.
		}
	}
	if m.isIncumbentSilent() {
		m.cause, m.vacancy.silence = CauseHeartbeatTimeout, m.getIncumbent().SilenceTimeout
	}
}
