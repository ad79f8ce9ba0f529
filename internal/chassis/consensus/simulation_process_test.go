package consensus_test

import (
	"maps"
	"slices"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
)

const redialDelay = 100 * time.Millisecond

var initialSnapshot = configstore.NewInitialSnapshot([]byte("startup"))

// disk is what survives a crash.
type disk struct {
	record    consensus.Record
	snapshots map[consensus.SnapshotID]configstore.Snapshot
}

// slot is the hardware of one member. Processes come and go in it.
type slot struct {
	member  fabric.Member
	process *process // Nil while dead.
	disk    disk
	// backups holds every earlier content of the disk.
	backups []disk
	// Faults overlap, so each is a count of those in effect.
	diskFullCount, slowDiskCount int
	cutCounts                    []int // Indexed by recipient.
	// After a disk rollback, these are set until the lost state is durable again.
	lostRecord, lostSnapshots bool
}

// process stands in for redundancy.Node: it performs the machine's actions.
type process struct {
	*chassis
	*slot
	machine   *consensus.Machine
	startTime time.Duration
	timerTime time.Duration // Of the earliest scheduled timer, or 0.
	links     []*linkEnd
	inputs    []input // Indexed by sender. The process itself sends timer and disk events.
	observed  observation
	operation *operation
}

// input holds the events of one source while the process is paused.
type input struct {
	pauseCount int
	backlog    []func()
}

// linkEnd is one end of a connection.
type linkEnd struct {
	owner       *process
	remote      *linkEnd
	lastArrival time.Duration
	lastMessage *consensus.Message
}

func (c *chassis) startProcess(slot *slot) {
	if slot.process != nil {
		return
	}
	p := &process{
		chassis: c, slot: slot, startTime: c.Now, links: make([]*linkEnd, len(c.slots)), inputs: make([]input, len(c.slots)),
		machine: consensus.New(slot.member, len(c.slots), c.Uint64()|1, slot.disk.record),
	}
	slot.process = p
	if slot.member.IsProcessor() {
		p.machine.SetInitialSnapshot(c.getSnapshotID(initialSnapshot))
		p.storeSnapshot(initialSnapshot)
	}
	p.handle(p.member, p.dialPeers)
}

func (p *process) isAlive() bool { return p.process == p }

// handle applies one event, unless the process is dead or paused.
func (p *process) handle(source fabric.Member, run func()) {
	switch {
	case !p.isAlive():
	case p.inputs[source].pauseCount > 0:
		p.inputs[source].backlog = append(p.inputs[source].backlog, run)
	default:
		run()
		p.advance()
	}
}

func (p *process) handleAfter(delay time.Duration, run func()) {
	p.Schedule(delay, func() { p.handle(p.member, run) })
}

// resume reads each socket after its own delay, as a starved process would.
func (p *process) resume() {
	maximumDelay := []time.Duration{time.Microsecond, 400 * time.Millisecond}[p.IntN(2)]
	for source := range fabric.Member(len(p.slots)) {
		delay := time.Duration(p.Int64N(int64(maximumDelay)))
		if source == p.member {
			delay = min(delay, time.Millisecond)
		}
		p.Schedule(delay, func() {
			input := &p.inputs[source]
			backlog := input.backlog
			input.pauseCount, input.backlog = input.pauseCount-1, nil
			for _, run := range backlog {
				p.handle(source, run)
			}
		})
	}
}

func (p *process) advance() {
	actions := p.machine.Advance(p.Now - p.startTime)
	p.checkInvariants()
	for member := range actions.Close.All() {
		p.Trace("heartbeat timeout", p.member, member)
		p.closeLink(member)
	}
	for _, envelope := range actions.Messages {
		p.links[envelope.To].lastMessage = &envelope.Message
		p.transmitLastMessage(p.links[envelope.To])
	}
	if actions.Store != nil {
		p.storeRecord(*actions.Store)
	}
	if !actions.Fetch.IsZero() {
		p.fetchSnapshot(actions.Fetch)
	}
	p.setTimer(p.startTime + actions.Deadline)
	if p.advanceOperation() {
		p.advance()
	}
}

func (p *process) setTimer(deadline time.Duration) {
	if p.timerTime != 0 && p.timerTime <= deadline {
		return
	}
	p.timerTime = deadline
	p.Schedule(deadline-p.Now, func() {
		if p.timerTime == deadline {
			p.timerTime = 0
			p.handle(p.member, func() {})
		}
	})
}

func (p *process) dialPeers() {
	for _, slot := range p.slots[p.member+1:] {
		peer := slot.process
		if p.links[slot.member] != nil || peer == nil || peer.inputs[p.member].pauseCount+p.cutCounts[slot.member]+slot.cutCounts[p.member] > 0 {
			continue
		}
		local := &linkEnd{owner: p}
		local.remote = &linkEnd{owner: peer, remote: local}
		p.attachLink(local)
		peer.handle(p.member, func() { peer.attachLink(local.remote) })
	}
	p.handleAfter(p.DrawDuration(redialDelay/4, 2*redialDelay), p.dialPeers)
}

func (p *process) attachLink(end *linkEnd) {
	member := end.remote.owner.member
	p.links[member] = end
	p.machine.Connect(member)
}

func (p *process) closeLink(member fabric.Member) {
	if end := p.links[member]; end != nil {
		p.links[member] = nil
		p.transmit(end, func(receiver *process) {
			receiver.links[p.member] = nil
			receiver.machine.Disconnect(p.member)
		})
	}
}

// notifyExit stands in for the exit notifier, which half of the processors have.
// Its notice passes a cut, and overtakes the messages in flight.
func (p *process) notifyExit(member fabric.Member) {
	end := p.links[member]
	if end == nil || !p.member.IsProcessor() || p.startTime%2 == 0 {
		return
	}
	receiver := end.remote.owner
	p.Schedule(10*time.Microsecond, func() {
		receiver.handle(p.member, func() {
			if current := receiver.links[p.member]; current == nil || current.remote.owner == p {
				p.Trace("exit noticed", member)
				receiver.links[p.member] = nil
				receiver.machine.ReportExit(p.member)
			}
		})
	})
}

func (p *process) transmitLastMessage(end *linkEnd) {
	if message := end.lastMessage; message != nil && !p.DrawChance(p.lossProbability) {
		p.transmit(end, func(receiver *process) { receiver.machine.Receive(p.member, message) })
	}
}

// repeatMessages stands in for heartbeat.Sender until the process resumes.
func (p *process) repeatMessages() {
	if !p.isAlive() || p.inputs[p.member].pauseCount == 0 {
		return
	}
	for _, end := range p.links {
		if end != nil {
			p.transmitLastMessage(end)
		}
	}
	p.Schedule(2*consensus.HeartbeatInterval, p.repeatMessages)
}

// transmit delivers in order. A cut loses messages and closes alike.
func (p *process) transmit(end *linkEnd, deliver func(receiver *process)) {
	receiver := end.remote.owner
	if p.cutCounts[receiver.member] > 0 {
		return
	}
	end.lastArrival = max(end.lastArrival, p.Now+p.DrawDuration(20*time.Microsecond, p.maximumLatency))
	p.Schedule(end.lastArrival-p.Now, func() {
		receiver.handle(p.member, func() {
			if receiver.links[p.member] == end.remote {
				deliver(receiver)
			}
		})
	})
}

func (p *process) drawSyncDuration() time.Duration {
	if p.slowDiskCount > 0 {
		return p.DrawDuration(50*time.Millisecond, 2*time.Second)
	}
	return p.DrawDuration(200*time.Microsecond, 10*time.Millisecond)
}

func (p *process) storeRecord(record consensus.Record) {
	p.handleAfter(p.drawSyncDuration(), func() {
		if p.diskFullCount == 0 {
			p.backups = append(p.backups, p.disk)
			p.disk.record = record
		}
		p.machine.FinishStore(record, p.diskFullCount == 0)
	})
}

// storeSnapshot retains what configstore.Store.Put retains.
func (p *process) storeSnapshot(snapshot configstore.Snapshot) (stored bool) {
	if stored = p.diskFullCount == 0; stored {
		snapshots := map[consensus.SnapshotID]configstore.Snapshot{p.getSnapshotID(snapshot): snapshot}
		if snapshot.Confirmation != nil {
			snapshots[p.getSnapshotID(snapshot.RollBack())] = snapshot.RollBack()
		}
		for id := range snapshots {
			p.storedBy[id] = p.storedBy[id].With(p.member)
		}
		for id, older := range p.disk.snapshots {
			if id.Revision+1 >= snapshot.GetLatest().Revision {
				snapshots[id] = older
			}
		}
		p.disk.snapshots = snapshots
	}
	p.machine.SetSnapshots(slices.Collect(maps.Keys(p.disk.snapshots)))
	return stored
}

func (p *process) fetchSnapshot(id consensus.SnapshotID) {
	source := p.slots[1-p.member]
	snapshot, found := source.disk.snapshots[id]
	found = found && source.process != nil && source.cutCounts[p.member]+p.cutCounts[source.member] == 0
	if id.Revision == 1 {
		snapshot, found = initialSnapshot, true
	}
	p.handleAfter(p.drawSyncDuration(), func() {
		if found {
			p.storeSnapshot(snapshot)
		}
		p.machine.FinishFetch(id)
	})
}

func (c *chassis) getSnapshotID(snapshot configstore.Snapshot) consensus.SnapshotID {
	id, _, err := snapshot.Encode()
	if err != nil {
		c.ReportViolation("%v", err)
	}
	return id
}
