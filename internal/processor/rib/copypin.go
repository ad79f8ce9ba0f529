package rib

import (
	"sync"
	"sync/atomic"
)

// prefixPin keeps the prefix IDs of a Copier valid, until it is released.
type prefixPin struct {
	unpin func()
	// If isReleased is false inside runShared, no ID is freed until that returns.
	isReleased atomic.Bool
}

// runIfHeld is called inside runShared.
func (p *prefixPin) runIfHeld(action func()) error {
	if p.isReleased.Load() {
		return errPinRevoked
	}
	action()
	return nil
}

// prefixPinSet holds the pins of the open Copiers.
type prefixPinSet struct{ pins sync.Map }

func (s *prefixPinSet) addPin(r *RIB) *prefixPin {
	pin := &prefixPin{unpin: r.pinPrefixes()}
	s.pins.Store(pin, nil)
	return pin
}

// releasePin is idempotent.
func (s *prefixPinSet) releasePin(pin *prefixPin) {
	if _, isHeld := s.pins.LoadAndDelete(pin); isHeld {
		pin.isReleased.Store(true)
		pin.unpin()
	}
}

// revokePins makes the running copies fail with errPinRevoked.
func (s *prefixPinSet) revokePins() {
	for pin := range s.pins.Range {
		s.releasePin(pin.(*prefixPin))
	}
}
