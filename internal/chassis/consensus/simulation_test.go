package consensus_test

import (
	"slices"
	"testing"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil/simulation"
)

const (
	faultPhaseDuration = 8 * time.Second
	// convergenceTimeout covers the last slow fsync, a heartbeat timeout and an election.
	convergenceTimeout = 6 * time.Second
)

// chassis is the processes of one router, with their disks and fabric.
type chassis struct {
	*simulation.Scheduler
	chassisHistory
	slots        []*slot
	requestCount int

	maximumLatency             time.Duration
	lossProbability            float64
	transitionFaultProbability float64
	faults                     []fault
	// faultTargets is nil outside the fault phase. A slot may appear several times.
	faultTargets []*slot
}

func newChassis(s *simulation.Scheduler, cardCount int) *chassis {
	c := &chassis{Scheduler: s, chassisHistory: newChassisHistory(), maximumLatency: s.DrawDuration(100*time.Microsecond, 50*time.Millisecond)}
	for member := range fabric.CardMember(cardCount) {
		c.slots = append(c.slots, &slot{member: member, cutCounts: make([]int, fabric.CardMember(cardCount))})
		c.Schedule(c.DrawDuration(time.Millisecond, 50*time.Millisecond), func() { c.startProcess(c.slots[member]) })
	}
	c.sendRequests()
	return c
}

// waitForCommit runs until a request that starts from now on is acknowledged.
func (c *chassis) waitForCommit(timeout time.Duration) {
	for start := c.Now; c.Violation == nil && c.lastAcknowledgementTime <= start; c.RunFor(consensus.HeartbeatInterval) {
		if c.requestCount++; c.Now-start > timeout {
			c.ReportViolation("no commit was acknowledged in %s without faults", timeout)
		}
	}
}

func (c *chassis) runFaults(targets []*slot) {
	c.faultTargets, c.transitionFaultProbability = targets, c.Float64()*0.6
	c.injectFaultsPeriodically(c.DrawDuration(100*time.Millisecond, 4*time.Second))
	c.RunFor(faultPhaseDuration)
	c.faultTargets, c.lossProbability = nil, 0
	c.RunFor(maximumFaultDuration)
	c.waitForCommit(convergenceTimeout)
	c.RunFor(2 * consensus.HeartbeatTimeout)
	if c.Violation == nil {
		c.checkConvergence()
	}
}

// TestSimulatedChassis checks safety under any faults, and progress once they end.
func TestSimulatedChassis(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c := newChassis(s, []int{1, 2, 3, 4, 8, 8}[s.IntN(6)])
		c.lossProbability = []float64{0, 0, 0.02, 0.3}[s.IntN(4)]
		c.RunFor(c.DrawDuration(10*time.Millisecond, time.Second))
		c.drawFaults(c.partitionRouter, c.partitionRouter, c.cutPower)
		// About half of the faults hit a processor.
		c.runFaults(slices.Concat(c.slots, slices.Repeat(c.slots[:fabric.ProcessorCount], len(c.slots)/3)))
	}, "commit acknowledged", "commit refused", "commit outcome unknown", "automatic rollback", "retry of a committed request", "fault: disk rollback", "exit noticed")
}

// startElectedChassis returns a router of ten processes that all follow one epoch.
func startElectedChassis(s *simulation.Scheduler) (c *chassis, active, standby *slot) {
	c = newChassis(s, 8)
	c.waitForCommit(convergenceTimeout)
	c.RunFor(consensus.HeartbeatTimeout)
	return c, c.slots[c.decided.Epoch.Holder()], c.slots[1-c.decided.Epoch.Holder()]
}

// TestSimulatedMinorityFaultsCauseNoSwitchover lets anything happen to the standby and
// three cards, including a cut between the processors.
func TestSimulatedMinorityFaultsCauseNoSwitchover(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c, _, standby := startElectedChassis(s)
		epoch := c.decided.Epoch
		c.drawFaults()
		if c.runFaults([]*slot{standby, standby, c.slots[2], c.slots[5], c.slots[9]}); c.decided.Epoch != epoch {
			c.ReportViolation("epoch %s replaced epoch %s, whose processor was healthy", c.decided.Epoch, epoch)
		}
	}, "heartbeat timeout")
}

// TestSimulatedPause checks the timing of each kind of pause.
func TestSimulatedPause(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c, active, standby := startElectedChassis(s)
		c.maximumLatency = time.Millisecond
		paused, duration, expectedCount := []*slot{active}, 1100*time.Millisecond, len(c.wonEpochs)
		switch s.IntN(4) {
		case 0:
			c.Trace("pause below the timeout")
			duration = 650 * time.Millisecond
		case 1:
			c.Trace("pause of the whole machine")
			paused, duration = c.slots, time.Minute
		case 2:
			c.Trace("pause without a standby")
			c.crashProcess(standby)
			expectedCount++
		case 3:
			c.Trace("pause with a standby")
			expectedCount++
			c.Schedule(duration, func() {
				if !standby.process.machine.IsServing() {
					c.ReportViolation("the standby is not serving %s after the pause began", duration)
				}
			})
		}
		for _, slot := range paused {
			c.Schedule(duration+c.DrawDuration(time.Microsecond, 20*time.Millisecond), c.pauseProcess(slot))
		}
		if c.RunFor(duration + 2*consensus.HeartbeatTimeout); len(c.wonEpochs) != expectedCount {
			c.ReportViolation("%d epochs were won, expected %d", len(c.wonEpochs), expectedCount)
		}
	})
}

// TestSimulatedForgottenAcknowledgement directs a schedule that random faults do not
// reach. A card acknowledges a version, loses its disk unnoticed, and learns from
// cards that lack the version. Its acknowledgement must not complete a majority.
func TestSimulatedForgottenAcknowledgement(t *testing.T) {
	const processors, rolledBackCard, lateCards = fabric.MemberSet(0b11), fabric.Member(2), fabric.MemberSet(0b111000)
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c, active, _ := startElectedChassis(s)
		c.maximumLatency = time.Millisecond
		for c.Violation == nil && active.process.observed.phase != consensus.PhaseStaging {
			c.RunFor(100 * time.Microsecond)
		}
		heal := c.isolate(processors.With(rolledBackCard))
		c.RunFor(30 * time.Millisecond)
		heal()

		heal = c.isolate(processors)
		restart := c.rollBackDisk(c.slots[rolledBackCard])
		pauseDuration := []time.Duration{0, 2 * consensus.HeartbeatTimeout}[s.IntN(2)]
		for _, slot := range c.slots {
			c.Schedule(pauseDuration, c.pauseProcess(slot))
		}
		restart()
		c.RunFor(pauseDuration + 2*redialDelay)
		heal()

		c.isolate(processors | lateCards)
		c.RunFor(consensus.HeartbeatTimeout)
	}, "commit outcome unknown")
}

// cutOffCards cuts both directions between processor and the first cardCount cards.
func (c *chassis) cutOffCards(processor *slot, cardCount int) {
	for _, card := range c.slots[fabric.ProcessorCount:][:cardCount] {
		incrementCounts(&processor.cutCounts[card.member], &card.cutCounts[processor.member])
	}
}

// TestSimulatedProcessorThatServesMoreIsActive checks each reason for which an
// active processor with a lease yields, and that it never yields to a worse standby.
func TestSimulatedProcessorThatServesMoreIsActive(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c, active, standby := startElectedChassis(s)
		expected, expectedCount := standby, len(c.wonEpochs)+1
		exhaustDescriptors := func(p *process) {
			p.handle(p.member, func() { p.machine.SetHealth(consensus.Health{OutOfDescriptors: true}) })
		}
		switch s.IntN(3) {
		case 0:
			c.Trace("the active processor reaches half of the cards")
			c.cutOffCards(active, 4)
		case 1:
			c.Trace("the active processor cannot connect to the standby")
			exhaustDescriptors(active.process)
			incrementCounts(&active.cutCounts[standby.member], &standby.cutCounts[active.member])
		case 2:
			c.Trace("neither processor is capable")
			exhaustDescriptors(standby.process)
			c.cutOffCards(active, 4)
			expected, expectedCount = active, expectedCount-1
		}
		c.RunFor(10 * consensus.HeartbeatTimeout)
		if c.decided.Epoch.Holder() != expected.member || len(c.wonEpochs) != expectedCount {
			c.ReportViolation("%s won the last of %d epochs, expected %s and %d", c.decided.Epoch.Holder(), len(c.wonEpochs), expected.member, expectedCount)
		}
	})
}

func TestSimulatedElectionPrefersTheProcessorWithMoreCards(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c, active, standby := startElectedChassis(s)
		c.cutOffCards(standby, 2)
		c.RunFor(2 * consensus.HeartbeatTimeout)
		epoch, p := c.decided.Epoch, active.process
		p.handle(p.member, func() { p.machine.Resign(consensus.CauseLeaseLost) })
		if c.RunFor(2 * consensus.HeartbeatTimeout); c.decided.Epoch == epoch || c.decided.Epoch.Holder() != active.member {
			c.ReportViolation("epoch %s followed epoch %s, expected a new one of %s", c.decided.Epoch, epoch, active.member)
		}
	})
}

func TestSimulatedVacancyIsKnownToARestartedProcessor(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		const outage = 20 * time.Second
		c, active, standby := startElectedChassis(s)
		c.crashProcess(standby)
		c.Schedule(outage, c.crashProcess(active))
		c.RunFor(outage + 3*consensus.HeartbeatTimeout)
		if vacancy := active.process.machine.GetLastVacancy(); vacancy < outage || vacancy > outage+3*consensus.HeartbeatTimeout {
			c.ReportViolation("the vacancy is %s after an outage of %s", vacancy, outage)
		}
	})
}

// TestSimulatedStallDuringElection stops all or most processes, with their connections
// open, at a random point of an election. The candidate must still win the epoch that it claimed.
func TestSimulatedStallDuringElection(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c := newChassis(s, 8)
		candidate, expected := c.slots[0], fabric.Epoch{Counter: 1}
		if s.DrawChance(0.5) {
			c.Trace("takeover")
			c.waitForCommit(convergenceTimeout)
			c.RunFor(consensus.HeartbeatTimeout)
			c.Schedule(100*time.Millisecond, c.crashProcess(c.slots[0]))
			candidate, expected = c.slots[1], fabric.Epoch{Counter: 2, Slot: 1}
		}
		for c.Violation == nil && (candidate.process == nil || candidate.process.observed.role != consensus.RoleCandidate) {
			c.RunFor(20 * time.Microsecond)
		}
		c.RunFor(c.DrawDuration(time.Microsecond, 4*c.maximumLatency))
		duration, stalled := c.DrawDuration(consensus.HeartbeatTimeout, maximumFaultDuration), c.slots[2*s.IntN(2):]
		for _, slot := range stalled {
			c.Schedule(duration, c.starveProcess(slot))
		}
		if c.RunFor(duration + convergenceTimeout); c.decided.Epoch != expected {
			c.ReportViolation("epoch %s was won, expected %s", c.decided.Epoch, expected)
		}
	}, "takeover")
}
