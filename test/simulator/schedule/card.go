package schedule

import (
	"context"
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/linecard"
	"nsfr/internal/platform/wait"
	"nsfr/test/simulator/model"
)

const (
	// expiryTolerance is the time that promise P2 allows after a deadline.
	expiryTolerance = 2 * time.Second
	// cardTickInterval bounds the delay with which a change without a batch, such as an expiry, is checked.
	cardTickInterval = 500 * time.Millisecond
)

// entry names the neighbors to whose ports a card forwards a prefix.
type entry struct{ best, backup int }

type cardMember struct {
	member
	*schedule
	// card is nil while the process starts.
	card *linecard.VirtualCard
	view redundancy.View
	// isFaulty is set while the card is paused or cut off.
	isFaulty bool
	// A card that was cut off until reconnectionTime runs deadlines of its own, and leaves service.
	reconnectionTime model.Time
	// resumeTime is the end of the last pause, and longPauseEnd that of the last one that could take the card out of service.
	resumeTime, longPauseEnd model.Time
	position                 fib.Position
	// entries is nil until the card has a FIB.
	entries []entry
	cursors []model.Cursor
	// sampleEpoch is that of the FIB in entries.
	sampleEpoch fabric.Epoch
	// sampleCount orders the samples of concurrent goroutines.
	sampleCount, checkedSample int
}

func (c *cardMember) setView(view redundancy.View) {
	previous := c.view
	if c.view = view; c.isDead {
		return
	}
	if view.ProcessorLive {
		c.processorLossTimes[c.slot] = 0 // An epoch can end between two samples.
	}
	if view.Epoch != previous.Epoch {
		for prefix, installed := range c.entries {
			c.model.Pin(prefix, installed.best)
		}
	}
	if view.Epoch != previous.Epoch || view.ProcessorLive != previous.ProcessorLive {
		c.observeView(view)
	}
}

// runTicks runs in the card's process, so that it never waits for a lock of a paused card.
func (c *cardMember) runTicks(ctx context.Context) {
	for wait.Sleep(ctx, cardTickInterval) == nil {
		c.checkFIB()
	}
}

// checkBatch follows each frame of the FIB stream, before the card can fence its epoch.
func (c *cardMember) checkBatch() {
	status := c.checkFIB()
	c.update(func() {
		if status.Position != c.position && status.Position.Epoch.Compare(status.FenceEpoch) < 0 {
			c.report("old-epoch", "%s has moved from %v to %v in epoch %s", c.Host, c.position, status.Position, status.FenceEpoch)
		}
		c.position = status.Position
	})
}

// checkFIB is called without the mutex.
func (c *cardMember) checkFIB() linecard.VirtualStatus {
	var card *linecard.VirtualCard
	var sample int
	var sampleTime model.Time
	c.update(func() {
		c.sampleCount++
		card, sample, sampleTime = c.card, c.sampleCount, c.getTime()
	})
	status := card.GetStatus(prefixes[:c.prefixCount])
	c.update(func() {
		// A sample that has waited for a lock may mix two states.
		if !c.isDead && sample > c.checkedSample && sampleTime == c.getTime() {
			c.checkedSample = sample
			c.checkSample(&status)
		}
	})
	return status
}

func (c *cardMember) checkSample(status *linecard.VirtualStatus) {
	if !status.HasSettings {
		return
	}
	c.checkBackboneSample(status)
	if c.entries == nil {
		c.entries = slices.Repeat([]entry{{model.NoSource, model.NoSource}}, c.prefixCount)
	}
	for prefix, found := range status.Entries {
		installed := entry{findPortIndex(found.Port), findPortIndex(found.Backup)}
		if installed != c.entries[prefix] && c.slot == 0 {
			c.trace("  card 0 has prefix %d on %d, backup %d", prefix, installed.best, installed.backup)
		}
		if c.entries[prefix] = installed; !c.isIsolated && c.isSettled(c.reconnectionTime) {
			c.checkEntry(prefix, installed)
		}
		if c.sampleEpoch != c.view.Epoch { // A successor may still read this FIB.
			c.model.Pin(prefix, installed.best)
		}
	}
	c.sampleEpoch = status.Position.Epoch
}

func (c *cardMember) checkEntry(prefix int, installed entry) {
	expiryHorizon := c.getTime() - expiryTolerance
	if expiryHorizon < c.resumeTime {
		expiryHorizon = 0
	}
	cursor := &c.cursors[prefix]
	var check string
	switch {
	case c.model.ExplainEntry(prefix, installed.best, cursor, expiryHorizon):
		if c.explainBackup(prefix, installed.backup, expiryHorizon) {
			return
		}
		check = "wrong-backup"
	case installed.best == model.NoSource:
		check = "lost-entry"
	case c.model.ExplainEntry(prefix, installed.best, cursor, 0):
		check = "expired-entry"
	default:
		check = "wrong-entry"
	}
	if check != "expired-entry" && !c.isSettled(c.longPauseEnd) {
		return // The card has missed the ends of deadlines, and its ports are down.
	}
	c.report(check, "%s has prefix %d on neighbor %d with backup %d\n%s",
		c.Host, prefix, installed.best, installed.backup, c.model.Describe(prefix, *cursor))
}
