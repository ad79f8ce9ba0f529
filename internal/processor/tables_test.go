package processor

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"nsfr/internal/processor/rib"
	"nsfr/internal/testutil/simulation"
	"nsfr/internal/wire/bgp"
)

func TestEvictionBeforeTheEndOfStartActiveResetsTheSession(t *testing.T) {
	simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
		s.settle(s.checkConvergence)
		a, first := s.getActive(), &s.neighbors[0]
		p, current := a.tables.processor, a.topology.Load()
		reportEviction := a.tables.getRIBConfig(current.layout, &current.config.Neighbors[0]).OnLimitExceeded
		s.update(func() { first.expectHardReset(bgp.OutOfResources) })

		p.configMutex.Lock() // This is the state of startActive after startSessions.
		p.active.Store(nil)
		go reportEviction(fmt.Errorf("%w: %w", bgp.NewNotification(bgp.OutOfResources), rib.ErrLimitExceeded))
		for range 10_000 { // Virtual time does not advance while a goroutine waits for a mutex.
			runtime.Gosched()
		}
		p.active.Store(a)
		p.configMutex.Unlock()
		s.settle(func(*active) error {
			if first.expectedCease != nil {
				return errors.New("neighbor 0 has not received the Cease")
			}
			return nil
		})
	}), 1, nil)
}
