package simulation

import (
	"slices"
	"testing"
	"time"

	"nsfr/internal/consensus"
	"nsfr/internal/fabric"
)

const (
	faultPhaseDuration = 8 * time.Second
	// convergenceTimeout covers the last slow fsync, a heartbeat timeout and an election.
	convergenceTimeout = 6 * time.Second
)

// chassis is the processes of one router, with their disks and fabric.
type chassis struct {
	*scheduler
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

func newChassis(s *scheduler, cardCount int) *chassis {
	c := &chassis{scheduler: s, chassisHistory: newChassisHistory(), maximumLatency: s.drawDuration(100*time.Microsecond, 50*time.Millisecond)}
	for member := range fabric.CardMember(cardCount) {
		c.slots = append(c.slots, &slot{member: member, cutCounts: make([]int, fabric.CardMember(cardCount))})
		c.schedule(c.drawDuration(time.Millisecond, 50*time.Millisecond), func() { c.startProcess(c.slots[member]) })
	}
	c.sendRequests()
	return c
}

// waitForCommit runs until a request that starts from now on is acknowledged.
func (c *chassis) waitForCommit(timeout time.Duration) {
	for start := c.now; c.violation == nil && c.lastAcknowledgementTime <= start; c.runFor(consensus.HeartbeatInterval) {
		if c.requestCount++; c.now-start > timeout {
			c.reportViolation("no commit was acknowledged in %s without faults", timeout)
		}
	}
}

func (c *chassis) runFaults(targets []*slot) {
	c.faultTargets, c.transitionFaultProbability = targets, c.Float64()*0.6
	c.injectFaultsPeriodically(c.drawDuration(100*time.Millisecond, 4*time.Second))
	c.runFor(faultPhaseDuration)
	c.faultTargets, c.lossProbability = nil, 0
	c.runFor(maximumFaultDuration)
	c.waitForCommit(convergenceTimeout)
	c.runFor(2 * consensus.HeartbeatTimeout)
	if c.violation == nil {
		c.checkConvergence()
	}
}

// TestChassis checks safety under any faults, and progress once they end.
func TestChassis(t *testing.T) {
	runSchedules(t, func(s *scheduler) {
		c := newChassis(s, []int{1, 2, 3, 4, 8, 8}[s.IntN(6)])
		c.lossProbability = []float64{0, 0, 0.02, 0.3}[s.IntN(4)]
		c.runFor(c.drawDuration(10*time.Millisecond, time.Second))
		c.drawFaults(c.partitionRouter, c.partitionRouter, c.cutPower)
		// About half of the faults hit a processor.
		c.runFaults(slices.Concat(c.slots, slices.Repeat(c.slots[:fabric.ProcessorCount], len(c.slots)/3)))
	}, "commit acknowledged", "commit refused", "commit outcome unknown", "automatic rollback", "retry of a committed request", "fault: disk rollback")
}

// startElectedChassis returns a router of ten processes that all follow one epoch.
func startElectedChassis(s *scheduler) (c *chassis, active, standby *slot) {
	c = newChassis(s, 8)
	c.waitForCommit(convergenceTimeout)
	c.runFor(consensus.HeartbeatTimeout)
	return c, c.slots[c.decided.Epoch.Holder()], c.slots[1-c.decided.Epoch.Holder()]
}

// TestMinorityFaultsCauseNoSwitchover lets anything happen to the standby and
// three cards, including a cut between the processors.
func TestMinorityFaultsCauseNoSwitchover(t *testing.T) {
	runSchedules(t, func(s *scheduler) {
		c, _, standby := startElectedChassis(s)
		epoch := c.decided.Epoch
		c.drawFaults()
		if c.runFaults([]*slot{standby, standby, c.slots[2], c.slots[5], c.slots[9]}); c.decided.Epoch != epoch {
			c.reportViolation("epoch %s replaced epoch %s, whose processor was healthy", c.decided.Epoch, epoch)
		}
	}, "heartbeat timeout")
}

// TestPause checks the timing of each kind of pause.
func TestPause(t *testing.T) {
	runSchedules(t, func(s *scheduler) {
		c, active, standby := startElectedChassis(s)
		c.maximumLatency = time.Millisecond
		paused, duration, expectedCount := []*slot{active}, 1100*time.Millisecond, len(c.wonEpochs)
		switch s.IntN(4) {
		case 0:
			c.record("pause below the timeout")
			duration = 650 * time.Millisecond
		case 1:
			c.record("pause of the whole machine")
			paused, duration = c.slots, time.Minute
		case 2:
			c.record("pause without a standby")
			c.crashProcess(standby)
			expectedCount++
		case 3:
			c.record("pause with a standby")
			expectedCount++
			c.schedule(duration, func() {
				if !standby.process.machine.IsServing() {
					c.reportViolation("the standby is not serving %s after the pause began", duration)
				}
			})
		}
		for _, slot := range paused {
			c.schedule(duration+c.drawDuration(time.Microsecond, 20*time.Millisecond), c.pauseProcess(slot))
		}
		if c.runFor(duration + 2*consensus.HeartbeatTimeout); len(c.wonEpochs) != expectedCount {
			c.reportViolation("%d epochs were won, expected %d", len(c.wonEpochs), expectedCount)
		}
	})
}

// TestForgottenAcknowledgement directs a schedule that random faults do not
// reach. A card acknowledges a version, loses its disk unnoticed, and learns from
// cards that lack the version. Its acknowledgement must not complete a majority.
func TestForgottenAcknowledgement(t *testing.T) {
	const processors, forgetfulCard, lateCards = fabric.MemberSet(0b11), fabric.Member(2), fabric.MemberSet(0b111000)
	runSchedules(t, func(s *scheduler) {
		c, active, _ := startElectedChassis(s)
		c.maximumLatency = time.Millisecond
		for c.violation == nil && active.process.observed.phase != consensus.PhaseStaging {
			c.runFor(100 * time.Microsecond)
		}
		heal := c.isolate(processors.With(forgetfulCard))
		c.runFor(30 * time.Millisecond)
		heal()

		heal = c.isolate(processors)
		restart := c.rollBackDisk(c.slots[forgetfulCard])
		pauseDuration := []time.Duration{0, 2 * consensus.HeartbeatTimeout}[s.IntN(2)]
		for _, slot := range c.slots {
			c.schedule(pauseDuration, c.pauseProcess(slot))
		}
		restart()
		c.runFor(pauseDuration + 2*redialDelay)
		heal()

		c.isolate(processors | lateCards)
		c.runFor(consensus.HeartbeatTimeout)
	}, "commit outcome unknown")
}
