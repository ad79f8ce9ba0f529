package rib

import (
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

func TestSuccessorWithdrawsRoutesThatItsStandbyHadNoTimeToRecord(t *testing.T) {
	runWithStandby(t, customerPrefixes, func(t *testing.T, r *testRouter, s *testStandby) {
		waitUntilIdle()
		s.exporter.SetRecordingDeadline(new(time.Now()))
		added := makePrefixes(1500, 20_000)
		s.sessions[0].announce(t, makePath(0, 1), added...)
		r.announce(0, added...)
		r.promote(s)
		r.assertSent(0, 0)
		assertEqual(t, "advertised count", r.neighbors[2].GetCounters().Families[route.IPv4].Advertised, len(customerPrefixes)+len(added))
		r.sessions[0].withdraw(t, added...)
		waitUntilIdle()
		assertEqual(t, "route count", len(r.sessions[2].receiver.getRoutes()), len(customerPrefixes))
	})
}
