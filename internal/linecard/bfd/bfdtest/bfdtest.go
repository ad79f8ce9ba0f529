// Package bfdtest runs a BFD engine in a goroutine, for tests that have no fast path.
package bfdtest

import (
	"sync"
	"testing"
	"time"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/wait"
)

// Engine is *bfd.Engine, whose own tests import this package.
type Engine interface {
	RunCycle() (next monotonic.Time, hasChanges bool)
	ReportChanges()
	Close()
}

// StartEngine runs the result of newEngine, which is bfd.NewEngine, until t ends.
func StartEngine[E Engine](t testing.TB, newEngine func(requestCycle func()) E) E {
	requested := wait.NewSignal()
	engine := newEngine(requested.Notify)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		defer engine.Close()
		for timer := time.NewTimer(0); ; {
			select {
			case <-t.Context().Done():
				return
			case <-timer.C:
			case <-requested:
			}
			next, hasChanges := engine.RunCycle()
			if hasChanges {
				engine.ReportChanges()
			}
			if next != 0 {
				timer.Reset(next.Sub(monotonic.Now()))
			}
		}
	})
	return engine
}
