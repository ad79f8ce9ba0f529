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

// runIfPinned is called inside runShared.
func (p *prefixPin) runIfPinned(action func()) error {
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
	if _, isPinned := s.pins.LoadAndDelete(pin); isPinned {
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

// pinPrefixes makes every prefix ID keep its prefix until unpin is called.
func (r *RIB) pinPrefixes() (unpin func()) {
	var unpins []func()
	r.runShared(func() {
		for _, t := range r.tables {
			unpins = append(unpins, t.index.Pin())
		}
	})
	return func() {
		for _, unpinTable := range unpins {
			unpinTable()
		}
		r.selector.wake.Notify()
	}
}
