package schedule

import (
	"time"

	"nsfr/test/simulator/model"
)

const (
	tickInterval = 200 * time.Millisecond
	// A router without a disturbance acts on an input within settlingTime, and notices the end of a connection
	// within detectionTime. Neither counts the time that the cost model spends.
	settlingTime, detectionTime = 2 * time.Second, 300 * time.Millisecond
)

// clock decides up to which time the router must have acted on its inputs.
type clock struct {
	// disturbanceCount is the number of causes in progress for which the router may be late.
	disturbanceCount int
	// quietTime is the end of the last disturbance, and may be in the future.
	quietTime model.Time
	// readings holds the ticks since quietTime.
	readings     []clockReading
	detectedTime model.Time
}

type clockReading struct{ time, idleTime model.Time }

// disturb excuses all lateness until recoveryTime after the call of end.
func (s *schedule) disturb(recoveryTime time.Duration) (end func()) {
	s.disturbanceCount++
	return func() {
		s.disturbanceCount--
		s.quietTime = max(s.quietTime, s.getTime()+recoveryTime)
	}
}

func (s *schedule) runTicks() {
	for {
		s.sleep(tickInterval)
		s.advanceClock()
		for _, n := range s.neighbors {
			n.checkTable()
		}
		for _, f := range features {
			if f.checkTick != nil {
				f.checkTick(s)
			}
		}
	}
}

func (s *schedule) advanceClock() {
	now, settledTime := s.getTime(), s.model.GetSettledTime()
	if s.disturbanceCount > 0 || !s.isServing() {
		s.quietTime = max(s.quietTime, now+tickInterval)
	}
	idleTime := s.costs.getIdleTime()
	for len(s.readings) > 0 && (s.readings[0].time < s.quietTime || idleTime-s.readings[0].idleTime >= settlingTime) {
		if s.readings[0].time >= s.quietTime {
			settledTime = s.readings[0].time
		}
		s.readings = s.readings[1:]
	}
	for _, reading := range s.readings {
		if idleTime-reading.idleTime >= detectionTime {
			s.detectedTime = reading.time
		}
	}
	s.readings = append(s.readings, clockReading{now, idleTime})
	s.model.Advance(settledTime, s.detectedTime)
}

// isSettled reports whether the router must have acted on all that happened up to t.
func (s *schedule) isSettled(t model.Time) bool { return t <= s.model.GetSettledTime() }
