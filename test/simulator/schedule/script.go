package schedule

import (
	"slices"
	"strings"
	"time"

	"nsfr/test/simulator/virtual"
)

// theme is a set of related events. Most seeds draw only from one, which makes their rare combinations frequent.
type theme int

const (
	themeDeadlines theme = 1 << iota
	themeCommits
	themeFabric
	themeAll = themeDeadlines | themeCommits | themeFabric
)

// event is one kind of step in a script.
type event struct {
	name string
	// weight is the relative frequency in the seeds that use the event.
	weight int
	themes theme
	// needsOverlay is set if the event pauses a process.
	needsOverlay bool
	// run injects the event, with the schedule's mutex held. It reports false if that is not possible now.
	run func(*schedule) bool
}

// feature is what one file of events contributes. All of its functions are optional, and run with the mutex held.
type feature struct {
	events []event
	// setUp precedes the start of the router. It can start peers on the schedule's network.
	setUp func(*schedule)
	// writeConfig appends top-level keys to the text of every revision.
	writeConfig func(*schedule, *strings.Builder)
	// checkTick runs at every tick, and calls report on a violation.
	checkTick func(*schedule)
	// compareWithColdStart returns the first difference from a converged router.
	compareWithColdStart func(*schedule) error
}

// features is filled by the init function of each file of events.
var features []feature

// drawEvents returns the events of this seed, each repeated by its weight. A seed uses only some kinds,
// so that the combinations of those are frequent.
func (s *schedule) drawEvents() (events []event) {
	share := drawOne(s, 0.1, 0.15, 0.3, 0.6)
	for len(events) == 0 || events[0].name == events[len(events)-1].name {
		for _, f := range features {
			for _, e := range f.events {
				isAvailable := virtual.HasOverlay() || !e.needsOverlay
				probability := share * float64(e.weight+2) / 4
				if s.theme != 0 {
					probability = 0.02
				}
				if e.themes&s.theme != 0 {
					probability = 0.5 + float64(e.weight)/16
				}
				if s.drawChance(probability) && isAvailable {
					events = append(events, slices.Repeat([]event{e}, e.weight)...)
				}
			}
		}
	}
	if s.options.FrequentEvent != "" {
		events = append(events, slices.Repeat([]event{findEvent(s.options.FrequentEvent)}, len(events))...)
	}
	return events
}

func findEvent(name string) event {
	for _, f := range features {
		if index := slices.IndexFunc(f.events, func(e event) bool { return e.name == name }); index >= 0 {
			return f.events[index]
		}
	}
	panic("-event is " + name + ", expected the name of an event")
}

func (s *schedule) runScript() {
	s.setUpConfig()
	s.startRouter()
	s.startNeighbors()
	s.start(s.runTicks)
	if s.drawChance(0.9) {
		s.converge()
	}
	events, churnRate := s.drawEvents(), drawOne(s, 0.1, 0.5, 0.9)
	for range 2 + s.random.IntN(2) {
		s.focus = drawOne(s, s.neighbors...)
		for range 1 + s.random.IntN(6) {
			if s.drawChance(churnRate) {
				s.churn()
			}
			e := drawOne(s, events...)
			s.trace("EVENT %s", e.name)
			if e.run(s) {
				s.count(e.name)
			}
			if s.drawChance(s.interruptionRate) {
				s.interrupt()
			}
			s.waitForNextEvent(churnRate)
		}
		// Further events could overwrite what these have left wrong.
		if s.drawChance(0.7) {
			s.waitForFaults(churnRate)
		}
		s.converge()
		// Only a takeover shows what the events have left wrong on the standby.
		if s.drawChance(0.3) && s.switchOver(false) {
			s.converge()
		}
	}
}

// waitForLocks returns when the routing code is about to take a random one of its next locks. That
// goroutine then waits for delay. The next event can thus fall between two steps that take no virtual time.
func (s *schedule) waitForLocks(delay time.Duration) {
	const maxLockCount, timeout = 1500, time.Second
	lockCount := int64(s.drawDuration(3, maxLockCount))
	s.runUnlocked(func() { s.costs.waitForLocks(lockCount, delay, timeout) })
}

// interrupt stops the router's reaction to an event midway: one goroutine for a while, or a whole processor.
func (s *schedule) interrupt() {
	if s.drawChance(0.4) {
		s.waitForLocks(s.drawDuration(10*time.Millisecond, 600*time.Millisecond))
		return
	}
	s.waitForLocks(minLockDelay)
	s.trace("EVENT interruption")
	if drawOne(s, (*schedule).crashActive, (*schedule).pauseActive, (*schedule).crashBothProcessors)(s) {
		s.count("interruption")
	}
}

func (s *schedule) waitForNextEvent(churnRate float64) {
	switch s.random.IntN(10) {
	case 0:
		s.sleep(s.drawDuration(10*time.Microsecond, 30*time.Millisecond))
	case 1, 8:
		s.waitForLocks(minLockDelay)
	case 2, 3:
		s.sleepWithChurn(s.drawDuration(10*time.Millisecond, 2*time.Second), churnRate)
	case 4, 5:
		s.sleepWithChurn(s.drawDuration(2*time.Second, 10*time.Second), churnRate)
	case 6:
		s.waitUntil(s.gracePeriod, func() bool { return s.getActive() != nil && s.focus.connection != nil })
		s.sleepWithChurn(s.drawDuration(time.Millisecond, 3*time.Second), churnRate)
	case 9:
		s.waitUntil(3*time.Second, func() bool { return s.readStatus().isReady })
	default:
		if deadlines := s.model.ListDeadlines(); len(deadlines) > 0 {
			lead := s.drawDuration(10*time.Millisecond, 6*time.Second) - 200*time.Millisecond
			s.sleepWithChurn(drawOne(s, deadlines...)-lead-s.getTime(), churnRate)
		}
	}
}

// waitForFaults lets the faults and deadlines in progress run out.
func (s *schedule) waitForFaults(churnRate float64) {
	const step = 3 * time.Second
	timeout := s.getTime() + 2*s.gracePeriod + 10*time.Second
	for end := s.getTime() + step; s.getTime() < min(end, timeout); {
		for _, deadline := range append(s.model.ListDeadlines(), s.quietTime-step) {
			end = max(end, deadline+2*step)
		}
		s.sleepWithChurn(step, churnRate/2)
	}
}

func (s *schedule) sleepWithChurn(duration time.Duration, churnRate float64) {
	stepCount := 2 + duration/time.Second
	for range stepCount {
		if s.drawChance(churnRate) {
			s.churn()
		}
		s.sleep(duration / stepCount)
	}
}
