package consensus_test

import (
	"slices"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

const maximumFaultDuration = 3 * time.Second

// fault starts a failure and returns the function that ends it.
type fault func(target *slot) (undo func())

// drawFaults omits a random part of the fault kinds, so that schedules go deep
// into a few kinds instead of leaving the router without a majority throughout.
func (c *chassis) drawFaults(kinds ...fault) {
	kinds = append(kinds, c.crashProcess, c.rollBackDisk, c.rollBackDisk, c.pauseProcess, c.starveProcess, c.cutLinks, c.fillDisk, c.slowDisk)
	c.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
	c.faults = kinds[:1+c.IntN(len(kinds)/2+1)]
}

func (c *chassis) injectFaultsPeriodically(meanInterval time.Duration) {
	if c.faultTargets != nil {
		c.injectFault()
		c.Schedule(time.Duration(c.ExpFloat64()*float64(meanInterval)), func() { c.injectFaultsPeriodically(meanInterval) })
	}
}

// injectFaultsAtTransition aims at elections and commits, which last only
// milliseconds and which faults at random times would rarely hit.
func (c *chassis) injectFaultsAtTransition() {
	if c.DrawChance(c.transitionFaultProbability) {
		for range 1 + c.IntN(4) {
			c.Schedule(c.DrawDuration(time.Microsecond, 2*c.maximumLatency), c.injectFault)
		}
	}
}

func (c *chassis) injectFault() {
	if c.faultTargets == nil {
		return
	}
	undo := c.faults[c.IntN(len(c.faults))](c.faultTargets[c.IntN(len(c.faultTargets))])
	c.Schedule(c.DrawDuration(time.Millisecond<<c.IntN(11), maximumFaultDuration), undo)
}

func (c *chassis) crashProcess(target *slot) (undo func()) {
	if p := target.process; p != nil {
		c.Trace("fault: crash", target.member)
		target.process = nil
		for member := range fabric.Member(len(c.slots)) {
			if c.DrawChance(0.8) { // Otherwise the close is lost, as in a power failure.
				p.notifyExit(member)
				p.closeLink(member)
			}
		}
	}
	return func() { c.startProcess(target) }
}

// rollBackDisk crashes a process and gives it an old or empty disk, within the
// documented limits: two bad disks (one below six processes), and one processor
// that has the config.
func (c *chassis) rollBackDisk(target *slot) (undo func()) {
	badCount, badLimit := 0, min(2, len(c.slots)/3)
	for _, slot := range c.slots {
		if slot != target && slot.lostRecord {
			badCount++
		}
	}
	if badCount < badLimit && (!target.member.IsProcessor() || !c.slots[1-target.member].lostSnapshots) {
		c.Trace("fault: disk rollback", target.member)
		target.disk, target.lostRecord, target.lostSnapshots = disk{}, true, true
		if len(target.backups) > 0 && c.DrawChance(0.7) {
			target.disk = target.backups[c.IntN(len(target.backups))]
		}
	}
	return c.crashProcess(target)
}

func (c *chassis) cutPower(target *slot) (undo func()) {
	c.Trace("fault: power loss")
	c.rollBackDisk(target)
	c.rollBackDisk(c.slots[c.IntN(len(c.slots))])
	for _, slot := range c.slots {
		c.Schedule(c.DrawDuration(10*time.Millisecond, maximumFaultDuration), c.crashProcess(slot))
	}
	return func() {}
}

func (c *chassis) pauseProcess(target *slot) (undo func()) {
	if target.process == nil {
		return func() {}
	}
	c.Trace("fault: pause", target.member)
	for index := range target.process.inputs {
		target.process.inputs[index].pauseCount++
	}
	return target.process.resume
}

// starveProcess is a pause during which the connections stay open.
func (c *chassis) starveProcess(target *slot) (undo func()) {
	undo = c.pauseProcess(target)
	if target.process != nil {
		target.process.repeatMessages()
	}
	return undo
}

// preemptProcessor makes the cards report a starved processor, rightly or not, and lets target preempt it.
func (c *chassis) preemptProcessor(target *slot) (undo func()) {
	c.Trace("fault: preemption")
	standby := c.slots[target.member%fabric.ProcessorCount]
	c.reportStarvation(consensus.StarvationWithWork)
	c.Schedule(c.DrawDuration(time.Millisecond, consensus.HeartbeatInterval), func() { c.preempt(standby) })
	return func() { c.reportStarvation(consensus.StarvationNone) }
}

func (c *chassis) reportStarvation(starvation consensus.Starvation) {
	for _, card := range c.slots[fabric.ProcessorCount:] {
		if p := card.process; p != nil {
			p.handle(p.member, func() { p.machine.ReportStarvation(starvation) })
		}
	}
}

func (c *chassis) preempt(standby *slot) {
	if p := standby.process; p != nil {
		p.handle(p.member, p.machine.Preempt)
	}
}

func (c *chassis) fillDisk(target *slot) (undo func()) {
	c.Trace("fault: full disk", target.member)
	return incrementCounts(&target.diskFullCount)
}

func (c *chassis) slowDisk(target *slot) (undo func()) {
	c.Trace("fault: slow disk", target.member)
	return incrementCounts(&target.slowDiskCount)
}

// cutLinks cuts each direction of each of the target's links independently.
func (c *chassis) cutLinks(target *slot) (undo func()) {
	c.Trace("fault: link cuts", target.member)
	var counts []*int
	outboundProbability, inboundProbability := float64(c.IntN(3))/2, float64(c.IntN(3))/2
	for _, other := range c.slots {
		if c.DrawChance(outboundProbability) {
			counts = append(counts, &target.cutCounts[other.member])
		}
		if c.DrawChance(inboundProbability) {
			counts = append(counts, &other.cutCounts[target.member])
		}
	}
	return incrementCounts(counts...)
}

func (c *chassis) partitionRouter(*slot) (undo func()) {
	side := fabric.MemberSet(c.Uint64N(1 << len(c.slots)))
	c.Trace("fault: partition", slices.Collect(side.All()))
	return c.isolate(side)
}

func (c *chassis) isolate(side fabric.MemberSet) (undo func()) {
	var counts []*int
	for _, from := range c.slots {
		for _, to := range c.slots {
			if side.Contains(from.member) != side.Contains(to.member) {
				counts = append(counts, &from.cutCounts[to.member])
			}
		}
	}
	return incrementCounts(counts...)
}

func incrementCounts(counts ...*int) (undo func()) {
	for _, count := range counts {
		*count++
	}
	return func() {
		for _, count := range counts {
			*count--
		}
	}
}
