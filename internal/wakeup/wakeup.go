// Package wakeup provides a level-triggered signal between goroutines.
package wakeup

// Signal is received once after any number of Notify calls.
type Signal chan struct{}

// New returns a signal that is not set.
func New() Signal { return make(Signal, 1) }

// Notify sets the signal. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
