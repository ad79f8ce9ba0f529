package hotloop

import (
	"sync/atomic"

	"nsfr/internal/platform/monotonic"
)

// Step holds the start time of a bounded step that waits for no other process,
// or 0 between two steps.
type Step struct{ startTime atomic.Int64 }

// Begin records the current time as the start of a step.
func (s *Step) Begin() { s.startTime.Store(int64(monotonic.Now())) }

// End records that no step is running.
func (s *Step) End() { s.startTime.Store(0) }

// GetStartTime returns 0 between two steps.
func (s *Step) GetStartTime() monotonic.Time { return monotonic.Time(s.startTime.Load()) }
