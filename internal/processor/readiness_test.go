package processor

import (
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/testutil/simulation"
	"nsfr/internal/wire/route"
)

func TestProtectionEndsWhenTheJournalsOfTheCardsOverflow(t *testing.T) {
	// Withdrawals of absent prefixes fill a journal, and leave the FIB as it is.
	changes := make([]route.Change, 1<<20)
	for index := range changes {
		changes[index].Prefix = route.PrefixFromIPv4(uint32(20<<24+index%1024<<8), 24)
	}
	simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
		s.settle(s.checkConvergence)
		s.settle(s.checkProtection)
		s.fabric.pauseAfter(channel{service: fabric.ServiceReplication}, 0)
		s.getActive().programmer.Program(changes)
		if unprotected := s.processors[s.epoch.Slot].getProtection().Unprotected; len(unprotected) != neighborCount {
			t.Errorf("the unprotected sessions are %v, expected all %d", unprotected, neighborCount)
		}
		s.settle(s.checkProtection)
	}), 1, nil)
}
