package processor

import (
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/testutil/simulation"
)

func TestSuccessorThatStillCompilesTheConfigContinuesTheConnections(t *testing.T) {
	simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
		s.settle(s.checkConvergence)
		s.settle(s.checkProtection)
		successor := s.processors[1-s.epoch.Slot]
		successor.revisionMutex.Lock()
		s.revision.Add(1)
		s.killActive("kill", true)
		s.electStandby()
		time.Sleep(cardlink.ContinuationTimeout * 3 / 2)
		successor.revisionMutex.Unlock()
		s.settle(s.checkConvergence)
	}), 1, nil)
}
