package consensus

import (
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
)

// vacancyState describes the time without an active processor.
type vacancyState struct {
	// While isVacant is set, startTime is when this process lost the active processor.
	isVacant  bool
	startTime time.Duration
	// silence is the timeout behind the latest CauseHeartbeatTimeout.
	silence time.Duration
	// endTime is the running time at which this process last gained an active processor.
	endTime time.Duration
	// exitedEpoch is the latest epoch whose holder is known to have exited.
	exitedEpoch fabric.Epoch
	// last is the vacancy that this processor's latest election ended.
	last time.Duration
}

func (m *Machine) advanceVacancy() {
	isVacant := !m.hasIncumbent() && m.cause != CauseStart
	if isVacant && !m.vacancy.isVacant {
		m.vacancy.startTime = m.now
		if m.cause == CauseHeartbeatTimeout {
			m.vacancy.startTime -= m.vacancy.silence
		}
	}
	if m.vacancy.isVacant && !isVacant {
		m.vacancy.endTime = m.runningTime
	}
	m.vacancy.isVacant = isVacant
}

func (m *Machine) getVacancy() time.Duration {
	if !m.vacancy.isVacant {
		return 0
	}
	return m.now - m.vacancy.startTime
}

// getMedianVacancy asks the others, because this processor may have started or
// resumed only now.
func (m *Machine) getMedianVacancy() time.Duration {
	var vacancies []time.Duration
	for index := range m.peers {
		if vacancy := m.peers[index].vacancy; vacancy > 0 {
			vacancies = append(vacancies, vacancy)
		}
	}
	if len(vacancies) == 0 {
		return m.getVacancy()
	}
	slices.Sort(vacancies)
	return vacancies[len(vacancies)/2]
}

// GetLastVacancy returns for how long the router had no active processor when this
// one won its latest election.
func (m *Machine) GetLastVacancy() time.Duration { return m.vacancy.last }
