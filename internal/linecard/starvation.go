package linecard

import (
	"time"

	"nsfr/internal/chassis/consensus"
)

// judgeStarvation is redundancy.Options.JudgeStarvation. The processor has work if input or a port
// has changed since idleTime, if the card lacks its FIB stream, or if stale routes await a sweep.
func (c *card) judgeStarvation(startTime, idleTime time.Time) consensus.Starvation {
	settings := c.settings.Load()
	switch {
	case settings != nil && time.Since(startTime) < getStandbyTimeout(settings) && c.relay.DependsOnProcessor():
		return consensus.StarvationTolerated
	case c.relay.HasInputSince(idleTime), c.server.HavePortsChangedSince(idleTime):
		return consensus.StarvationWithWork
	case !c.isSynchronized.Load(), !c.replica.GetNextDeadline().IsZero():
		return consensus.StarvationWithWork
	default:
		return consensus.StarvationIdle
	}
}
