package consensus_test

import (
	"slices"
	"testing"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil/simulation"
)

const silenceTimeout = 30 * time.Millisecond

// callMachine runs event on the process in target, if there is one.
func callMachine(target *slot, event func(*consensus.Machine)) {
	if p := target.process; p != nil {
		p.handle(p.member, func() { event(p.machine) })
	}
}

// confirmSilence makes voters report an unanswered probe of processor, rightly or not.
func confirmSilence(processor *slot, voters []*slot) {
	for _, voter := range voters {
		callMachine(voter, func(m *consensus.Machine) { m.ConfirmSilence(m.GetSuspicion(processor.member)) })
	}
}

func TestSimulatedSilenceNeedsAMajority(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		const roundTime = 10 * time.Millisecond
		c, active, standby := startElectedChassis(s)
		c.maximumLatency = time.Millisecond
		epoch, voters, announced, expectsTakeover := c.decided.Epoch, c.slots[fabric.ProcessorCount:][:5], silenceTimeout, false
		event := []string{"majority", "minority", "no silence timeout", "late beat", "earlier suspicion", "running processor"}[s.IntN(6)]
		switch c.Trace(event); event {
		case "majority":
			expectsTakeover = true
		case "minority":
			voters = voters[1:]
		case "no silence timeout":
			announced = 0
		}
		callMachine(active, func(m *consensus.Machine) { m.SetSilenceTimeout(announced) })
		c.RunFor(consensus.HeartbeatInterval)
		if event != "running processor" {
			c.Schedule(consensus.HeartbeatTimeout/2, c.pauseProcess(active))
		}
		callMachine(standby, (*consensus.Machine).Suspect)
		c.RunFor(roundTime)
		confirmSilence(active, voters)
		c.RunFor(roundTime)
		if event == "late beat" || event == "earlier suspicion" {
			callMachine(standby, (*consensus.Machine).WithdrawSuspicion)
		}
		if event == "earlier suspicion" {
			callMachine(standby, (*consensus.Machine).Suspect)
		}
		confirmSilence(active, []*slot{standby})
		c.RunFor(5 * roundTime)
		if hasTakenOver := c.decided.Epoch.Holder() == standby.member; hasTakenOver != expectsTakeover {
			c.ReportViolation("the epoch is %s after %s, expected a takeover: %t", c.decided.Epoch, epoch, expectsTakeover)
		}
		vacancy := standby.process.machine.GetLastVacancy()
		if expectsTakeover && (vacancy < silenceTimeout || vacancy > 3*silenceTimeout) {
			c.ReportViolation("the vacancy is %s after a silence of %s", vacancy, silenceTimeout)
		}
		c.RunFor(2 * consensus.HeartbeatTimeout)
		if !expectsTakeover && c.decided.Epoch != epoch {
			c.ReportViolation("epoch %s replaced epoch %s later", c.decided.Epoch, epoch)
		}
		c.checkConvergence()
	}, "majority", "minority", "late beat")
}

// suspectProcessor lets a random set of voters confirm a silence of target, whether or not it runs.
func (c *chassis) suspectProcessor(target *slot) (undo func()) {
	c.Trace("fault: suspicion")
	suspect, standby := c.slots[target.member%fabric.ProcessorCount], c.slots[1-target.member%fabric.ProcessorCount]
	callMachine(suspect, func(m *consensus.Machine) { m.SetSilenceTimeout(silenceTimeout) })
	c.Schedule(2*c.maximumLatency, func() {
		c.Schedule(c.DrawDuration(time.Millisecond, consensus.HeartbeatTimeout), c.pauseProcess(suspect))
		callMachine(standby, (*consensus.Machine).Suspect)
		for _, voter := range c.slots {
			if c.DrawChance(0.9) {
				c.Schedule(c.DrawDuration(c.maximumLatency, 4*c.maximumLatency), func() { confirmSilence(suspect, []*slot{voter}) })
			}
		}
	})
	return func() { callMachine(standby, (*consensus.Machine).WithdrawSuspicion) }
}

// TestSimulatedWrongSuspicionsAreSafe adds suspicions to the faults of TestSimulatedChassis.
func TestSimulatedWrongSuspicionsAreSafe(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		c := newChassis(s, []int{1, 2, 3, 8}[s.IntN(4)])
		c.RunFor(time.Second)
		c.drawFaults(c.partitionRouter)
		c.faults = append(c.faults, c.suspectProcessor, c.suspectProcessor)
		c.runFaults(slices.Concat(c.slots, c.slots[:fabric.ProcessorCount]))
	}, "fault: suspicion", "commit acknowledged")
}
