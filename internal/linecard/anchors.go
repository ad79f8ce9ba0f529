package linecard

import (
	"maps"
	"net/netip"

	"nsfr/internal/chassis/fib"
)

// setAnchors ignores the repetition of each takeover.
func (c *card) setAnchors(anchors fib.Anchors) {
	var previous fib.Anchors
	if stored := c.anchors.Load(); stored != nil {
		previous = *stored
	}
	if !maps.Equal(anchors, previous) {
		c.anchors.Store(&anchors)
		c.wakeup.Notify()
	}
}

// getValidAnchors returns nil while the card is cut off from a processor that may have moved its neighbors.
// It must then neither accept their connections nor revoke their routes.
func (c *card) getValidAnchors() *fib.Anchors {
	if !c.availability.isInService() && !c.isSynchronized.Load() {
		return nil
	}
	return c.anchors.Load()
}

func (a *appliedSettings) findAnchor(address netip.Addr) (slot int, isFound bool) {
	if a.anchors != nil {
		slot, isFound = (*a.anchors)[address]
	}
	return slot, isFound
}

func (a *appliedSettings) isAnchor(slot int) bool {
	if a.anchors != nil {
		for _, anchor := range *a.anchors {
			if anchor == slot {
				return true
			}
		}
	}
	return false
}
