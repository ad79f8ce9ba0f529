package checker

import (
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/record"
)

// visitCardStatuses calls visit with each status of a card and its predecessor,
// which for the first is the zero status.
func (c *checker) visitCardStatuses(visit func(router *routerHistory, previous, current *record.CardStatus)) {
	latest := map[cardKey]record.CardStatus{}
	for _, current := range sortByTime(c.record.CardStatuses, func(status record.CardStatus) record.Time { return status.Start }) {
		key := cardKey{c.getRouter(current.Router).Router, current.Slot}
		previous := latest[key]
		// Concurrent requests can have been answered in either order.
		if current.Start >= previous.End {
			visit(c.getRouter(current.Router), &previous, &current)
			latest[key] = current
		}
	}
}

// checkEpochs requires that no card applies a FIB batch of an epoch below one
// that it has granted or applied.
func (c *checker) checkEpochs() {
	c.visitCardStatuses(func(router *routerHistory, previous, current *record.CardStatus) {
		c.raiseMeasurement(RejectedMessageCount, float64(current.RejectedCount))
		applied := current.Position.Epoch
		// A card that has just started has applied nothing.
		if applied == (fabric.Epoch{}) || current.Position == previous.Position {
			return
		}
		if applied.Compare(previous.Granted) < 0 || applied.Compare(previous.Position.Epoch) < 0 {
			c.p4.addViolation(current.End, "%s card %d applied batch %v after it had granted epoch %v and applied batch %v",
				router.Name, current.Slot, current.Position, previous.Granted, previous.Position)
		} else if previous.Position.Epoch != applied && previous.Position.Epoch != (fabric.Epoch{}) {
			c.addMeasurement(EpochChangeCount, 1)
			c.p4.isExercised.Store(true)
		}
	})
}
