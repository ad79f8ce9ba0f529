package emulator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// ExpectedRoute says whether a speaker should hold a route for the prefix with an index.
type ExpectedRoute struct {
	Index  uint32
	IsHeld bool
}

// tableWatch records since when a speaker has been in an expected state. The reader
// evaluates it after each read, so the time is exact and the router sees nothing of it.
// Speaker.mutex guards it.
type tableWatch struct {
	expected []ExpectedRoute
	// mismatchPosition is the element of expected that differed last, and is compared first.
	mismatchPosition int
	// reachedAt is zero while mismatch says what differs.
	reachedAt time.Time
	mismatch  error
	reached   wait.Signal
}

var (
	errNoSession       = errors.New("it has no session")
	errTableUnsent     = errors.New("it has not sent its table")
	errNoEndOfRIB      = errors.New("it has not received End-of-RIB")
	errStaleRoutes     = errors.New("it holds stale routes")
	errUnexpectedRoute = errors.New("a route differs")
)

// ExpectRoutes sets the state for which WaitForExpectedRoutes waits: a session in which
// both tables have been exchanged, no stale route, and the routes of expected.
func (s *Speaker) ExpectRoutes(expected []ExpectedRoute) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watch = &tableWatch{expected: expected, reached: wait.NewSignal()}
	s.updateWatch()
}

// WaitForExpectedRoutes returns the time since which the state of ExpectRoutes has held
// without interruption. If ctx ends first, the error says what differs. Only one goroutine may wait.
func (s *Speaker) WaitForExpectedRoutes(ctx context.Context) (time.Time, error) {
	for {
		s.mutex.Lock()
		watch := *s.watch
		s.mutex.Unlock()
		if watch.mismatch == nil {
			return watch.reachedAt, nil
		}
		if ctx.Err() != nil {
			return time.Time{}, fmt.Errorf("neighbor %s: %w", s.config.RouterID, s.describeMismatch(watch))
		}
		select {
		case <-watch.reached:
		case <-ctx.Done():
		}
	}
}

func (s *Speaker) describeMismatch(watch tableWatch) error {
	if !errors.Is(watch.mismatch, errUnexpectedRoute) {
		return watch.mismatch
	}
	expected := watch.expected[watch.mismatchPosition]
	prefix := s.config.Feed.Universe.GetPrefix(expected.Index)
	if expected.IsHeld {
		return fmt.Errorf("it lacks the route for %s", prefix)
	}
	return fmt.Errorf("it still holds the route for %s", prefix)
}

// updateWatch requires the mutex.
func (s *Speaker) updateWatch() {
	watch := s.watch
	if watch == nil {
		return
	}
	if watch.mismatch = s.findMismatch(); watch.mismatch != nil {
		watch.reachedAt = time.Time{}
	} else if watch.reachedAt.IsZero() {
		watch.reachedAt = time.Now()
		watch.reached.Notify()
	}
}

func (s *Speaker) findMismatch() error {
	switch {
	case s.session == nil:
		return errNoSession
	case s.session.tableSentAt.IsZero():
		return errTableUnsent
	case s.session.endOfRIBReceivedAt.IsZero():
		return errNoEndOfRIB
	case s.received.hasStale != route.FamilySet{}:
		return errStaleRoutes
	}
	watch := s.watch
	for range watch.expected {
		if expected := watch.expected[watch.mismatchPosition]; s.received.held.Has(expected.Index) != expected.IsHeld {
			return errUnexpectedRoute
		}
		if watch.mismatchPosition++; watch.mismatchPosition == len(watch.expected) {
			watch.mismatchPosition = 0
		}
	}
	return nil
}
