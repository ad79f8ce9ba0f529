package processor

import (
	"cmp"
	"errors"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/redundancy"
)

// selectionTimeout is far above the longest pass, which selects the whole table.
const selectionTimeout = 2 * redundancy.ProgressTimeout

// stepTimeout is far above the longest turn of import or batch of export, which may
// evaluate the most expensive policy for 65,536 routes.
const stepTimeout = 2 * time.Minute

// getStepProgress reports import and export to the watchdog.
func (p *processor) getStepProgress() (counter uint64, isPending bool) {
	if tables := p.latestRIB.Load(); tables != nil {
		return tables.GetOldestStep()
	}
	return 0, false
}

// getSelectionProgress reports the RIB to the watchdog. A pass may wait for the
// cards, so it counts as pending only while they have nothing left to install.
func (p *processor) getSelectionProgress() (counter uint64, isPending bool) {
	tables := p.latestRIB.Load()
	if tables == nil {
		return 0, false
	}
	counter, isPending = tables.GetProgress()
	if a := p.active.Load(); a != nil {
		sequence := a.programmer.GetStatus().Position.Sequence
		return counter + sequence, areCardsCurrent(a.programmer.GetCards(), sequence) && isPending
	}
	view := p.node.GetView()
	return counter, isPending && view.Epoch.Holder() != p.endpoint.Self()
}

// areCardsCurrent reports whether every card that follows the FIB stream has reached
// sequence, and there is one.
func areCardsCurrent(cards []cardlink.CardState, sequence uint64) (hasCard bool) {
	for _, card := range cards {
		if card.Synchronized && card.Sequence < sequence {
			return false
		}
		hasCard = hasCard || card.Synchronized
	}
	return hasCard
}

// errNotRouting is the objection of a standby, and of a successor before it has started the sessions.
var errNotRouting = errors.New("this processor does not run the sessions, so it cannot tell whether they are protected")

// checkSwitchover returns the reasons against a switchover that the node cannot know.
func (p *processor) checkSwitchover() error {
	active := p.active.Load()
	if active == nil || active.ctx.Err() != nil {
		return errNotRouting
	}
	// Helpers may drop the routes that a second restart finds still stale.
	if !active.takeover.hasEnded() {
		return errors.New("recovery from the previous switchover is in progress")
	}
	return cmp.Or(p.rpki.CheckStandby(), p.checkSupervisor())
}
