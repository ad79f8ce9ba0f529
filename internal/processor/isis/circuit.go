package isis

import (
	"cmp"
	"slices"
	"time"

	"nsfr/internal/platform/wait"
	wire "nsfr/internal/wire/isis"
)

const (
	// retransmitInterval exceeds the 2 s for which other routers delay an acknowledgment.
	retransmitInterval = 5 * time.Second
	csnpInterval       = 10 * time.Second
	// A circuit sends at most burstSize LSPs in each burstInterval, which a neighbor's socket buffer can hold.
	burstSize     = 32
	burstInterval = 10 * time.Millisecond
)

// circuit is the flooding state of one port. It starts anew with each adjacency.
type circuit struct {
	CircuitConfig
	adjacency wire.Adjacency
	// unacknowledged holds the SRM flags, each with the time of its retransmission, or zero while it is in sendQueue.
	unacknowledged map[wire.LSPID]time.Time
	// An element of these queues counts only while unacknowledged has its deadline.
	sendQueue, retransmitQueue []queuedLSP
	// summaries holds the SSN flags, each with the PSNP entry to send if the database lacks the LSP.
	summaries map[wire.LSPID]wire.Summary

	nextCSNPAt      time.Time
	hasReceivedCSNP bool
	// awaitsNeighborLSP keeps the circuit out of the topology (restart.go).
	awaitsNeighborLSP bool
	// describedUntil ends the range from ID 0 that the neighbor's CSNPs have covered.
	describedUntil wire.LSPID
	burstEnd       time.Time
	burstCount     int
}

type queuedLSP struct {
	id       wire.LSPID
	deadline time.Time
}

func (c *circuit) isUp() bool { return c.adjacency.State == wire.Up }

func (c *circuit) getMetric() uint32 {
	if c.adjacency.IsHeldDown {
		return max(c.Metric, heldDownMetric)
	}
	return max(c.Metric, min(c.Metric+c.adjacency.ReverseMetric, wire.AvoidedLinkMetric))
}

// setAdjacency reports whether adjacency is another one than before.
func (c *circuit) setAdjacency(adjacency wire.Adjacency) (isNew bool) {
	previous := c.adjacency
	isNew = adjacency.State != previous.State || adjacency.Neighbor != previous.Neighbor || adjacency.Generation != previous.Generation
	if isNew {
		*c = circuit{CircuitConfig: c.CircuitConfig, unacknowledged: map[wire.LSPID]time.Time{}, summaries: map[wire.LSPID]wire.Summary{}}
	}
	c.adjacency = adjacency
	return isNew
}

// queueLSP sends the newest version as soon as possible.
func (c *circuit) queueLSP(id wire.LSPID) {
	delete(c.summaries, id)
	if !c.isCurrent(queuedLSP{id: id}) {
		c.unacknowledged[id] = time.Time{}
		c.sendQueue = append(c.sendQueue, queuedLSP{id: id})
	}
}

// queueSummary acknowledges or requests an LSP.
func (c *circuit) queueSummary(summary wire.Summary) {
	delete(c.unacknowledged, summary.ID)
	c.summaries[summary.ID] = summary
}

func (c *circuit) isCurrent(queued queuedLSP) bool {
	deadline, isUnacknowledged := c.unacknowledged[queued.id]
	return isUnacknowledged && deadline.Equal(queued.deadline)
}

// transmit adds the PDUs that are due on c to effects, and lowers its deadline to the time of the next.
func (i *Instance) transmit(c *circuit, effects *Effects, now time.Time) {
	send := func(pdu []byte) {
		effects.Transmissions = append(effects.Transmissions, Transmission{Port: c.Port, Card: c.Card, PDU: pdu})
	}
	i.sendLSPs(c, send, now)
	i.sendPSNPs(c, send, now)
	if !now.Before(c.nextCSNPAt) {
		c.nextCSNPAt = now.Add(csnpInterval)
		for _, pdu := range i.getCSNPs(now) {
			send(pdu)
		}
		i.requestNeighborLSP(c, send)
	}
	effects.Deadline = wait.GetEarlierDeadline(effects.Deadline, c.nextCSNPAt)
	if len(c.sendQueue) > 0 {
		effects.Deadline = wait.GetEarlierDeadline(effects.Deadline, c.burstEnd)
	}
	if len(c.retransmitQueue) > 0 {
		effects.Deadline = wait.GetEarlierDeadline(effects.Deadline, c.retransmitQueue[0].deadline)
	}
}

func (i *Instance) sendLSPs(c *circuit, send func([]byte), now time.Time) {
	for ; len(c.retransmitQueue) > 0; c.retransmitQueue = c.retransmitQueue[1:] {
		queued := c.retransmitQueue[0]
		if !c.isCurrent(queued) {
			continue
		}
		if now.Before(queued.deadline) {
			break
		}
		i.counters.RetransmittedLSPs++
		c.queueLSP(queued.id)
	}
	if len(c.sendQueue) > 0 && !now.Before(c.burstEnd) {
		c.burstEnd, c.burstCount = now.Add(burstInterval), 0
	}
	for ; len(c.sendQueue) > 0 && c.burstCount < burstSize; c.sendQueue = c.sendQueue[1:] {
		queued := c.sendQueue[0]
		if !c.isCurrent(queued) {
			continue
		}
		stored := i.database.entries[queued.id]
		if stored == nil || stored.isLocal && !stored.isConfirmed() { // Rule 2. ConfirmStored queues it again.
			delete(c.unacknowledged, queued.id)
			continue
		}
		send(stored.EncodeWithLifetime(stored.getSummary(now).Lifetime))
		i.counters.SentLSPs++
		c.burstCount++
		queued.deadline = now.Add(retransmitInterval)
		c.unacknowledged[queued.id] = queued.deadline
		c.retransmitQueue = append(c.retransmitQueue, queued)
	}
}

func (i *Instance) sendPSNPs(c *circuit, send func([]byte), now time.Time) {
	var entries []wire.Summary
	for id, summary := range c.summaries {
		if stored := i.database.entries[id]; stored != nil {
			if !stored.isConfirmed() { // Rule 1.
				continue
			}
			summary = stored.getSummary(now)
		}
		entries = append(entries, summary)
		delete(c.summaries, id)
	}
	slices.SortFunc(entries, func(a, b wire.Summary) int { return cmp.Compare(a.ID, b.ID) })
	for chunk := range slices.Chunk(entries, wire.MaxSNPEntryCount) {
		send((&wire.SNP{Source: i.config.SystemID, Entries: chunk}).Encode(i.config.Key))
	}
}

// getCSNPs describes the stored versions (rule 1), in ranges that cover all IDs.
func (i *Instance) getCSNPs(now time.Time) (pdus [][]byte) {
	csnp := wire.SNP{Source: i.config.SystemID, IsComplete: true}
	for _, stored := range i.database.sorted {
		if stored.confirmed.LSP == nil {
			continue
		}
		if len(csnp.Entries) == wire.MaxSNPEntryCount {
			csnp.Last = stored.ID - 1
			pdus = append(pdus, csnp.Encode(i.config.Key))
			csnp.First, csnp.Entries = stored.ID, csnp.Entries[:0]
		}
		csnp.Entries = append(csnp.Entries, stored.confirmed.getSummary(now))
	}
	csnp.Last = wire.MaxLSPID
	return append(pdus, csnp.Encode(i.config.Key))
}

// CountUpCircuits returns the number of circuits whose adjacency is up.
func (i *Instance) CountUpCircuits() (count int) {
	for _, c := range i.circuits {
		if c.isUp() {
			count++
		}
	}
	return count
}
