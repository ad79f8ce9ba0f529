package consensus_test

import (
	"testing"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil/simulation"
)

func TestSimulatedPreemptionNeedsAMajorityAndWork(t *testing.T) {
	const none, idle = consensus.StarvationNone, consensus.StarvationIdle
	const work, tolerated = consensus.StarvationWithWork, consensus.StarvationTolerated
	cases := []struct {
		reports    [8]consensus.Starvation
		isReplaced bool
	}{
		{[8]consensus.Starvation{work, idle, idle, idle, idle, none, none, none}, true},
		{[8]consensus.Starvation{work, work, work, work, none, none, none, none}, false},
		{[8]consensus.Starvation{idle, idle, idle, idle, idle, idle, idle, idle}, false},
		{[8]consensus.Starvation{work, work, work, work, work, work, work, tolerated}, false},
	}
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c, active, standby := startElectedChassis(s)
		test, expected := cases[s.IntN(len(cases))], c.decided.Epoch
		c.starveProcess(active)
		for slot, report := range test.reports {
			p := c.slots[fabric.CardMember(slot)].process
			p.handle(p.member, func() { p.machine.ReportStarvation(report) })
		}
		c.RunFor(2 * consensus.HeartbeatTimeout)
		c.preempt(standby)
		c.RunFor(consensus.HeartbeatTimeout / 2)
		state := standby.process.machine.GetState()
		if test.isReplaced {
			expected = fabric.Epoch{Counter: expected.Counter + 1, Slot: uint8(standby.member)}
		}
		if state.Epoch != expected || test.isReplaced && (state.Role != consensus.RoleActive || state.Cause != consensus.CauseStarved) {
			c.ReportViolation("after the reports %v the standby has the state %+v, expected epoch %s", test.reports, state, expected)
		}
	})
}

// An echo in a rare time slice interrupts the reports of all cards.
func TestSimulatedPreemptionOutlastsTheReports(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c, active, standby := startElectedChassis(s)
		c.starveProcess(active)
		c.reportStarvation(consensus.StarvationWithWork)
		c.RunFor(2 * consensus.HeartbeatTimeout)
		c.preempt(standby)
		c.reportStarvation(consensus.StarvationNone)
		c.RunFor(consensus.HeartbeatTimeout / 2)
		if state := standby.process.machine.GetState(); state.Role != consensus.RoleActive {
			c.ReportViolation("the standby has the state %+v, expected the active role", state)
		}
	})
}

// TestSimulatedChassisWithPreemptions is TestSimulatedChassis with preemptions among the faults.
func TestSimulatedChassisWithPreemptions(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c := newChassis(s, []int{1, 2, 4, 8}[s.IntN(4)])
		c.RunFor(c.DrawDuration(10*time.Millisecond, time.Second))
		c.drawFaults(c.partitionRouter)
		c.faults = append(c.faults, c.preemptProcessor)
		c.runFaults(c.slots)
	}, "commit acknowledged", "fault: preemption")
}
