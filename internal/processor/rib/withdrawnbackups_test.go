package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestRecoveryRemovesOnlyWithdrawnBackups(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		withdrawn, omitted, resent := makePrefix(route.IPv4, 0), makePrefix(route.IPv4, 1), makePrefix(route.IPv4, 2)
		for index := range 2 {
			r.announce(index, withdrawn, omitted, resent)
		}
		listBackups := func() (hasBackup [3]bool) {
			r.RemoveWithdrawnBackups(route.IPv4)
			waitUntilIdle()
			for index, prefix := range []route.Prefix{withdrawn, omitted, resent} {
				hasBackup[index] = r.fib.getEntries()[prefix].Backup != route.NoPort
			}
			return hasBackup
		}
		r.switchOver()
		r.sessions[1].withdraw(t, withdrawn)
		assertEqual(t, "backups after a withdrawal", listBackups(), [3]bool{false, true, true})
		r.announce(1, resent)
		r.sessions[1].neighbor.SweepStale(route.IPv4)
		assertEqual(t, "backups after End-of-RIB", listBackups(), [3]bool{false, false, true})
	})
}
