package rib

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestLateEntryOutlastsAWorsePathAndFollowsItsBackup(t *testing.T) {
	runWithStandby(t, makePrefixes(0, 1), func(t *testing.T, r *testRouter, s *testStandby) {
		added := makePrefixes(100, 1)[0]
		getBackup := func() route.PortID { return r.fib.getEntries()[added].Backup }
		r.announce(0, added)
		late := r.promoteWithLateInput(s, 0)

		s.sessions[1].announce(t, makePath(1, 5), added)
		assertEqual(t, "source beside a worse path", r.getSourceIndex(added), 0)
		assertEqual(t, "backup port", getBackup(), route.FirstPort+1)
		s.sessions[1].withdraw(t, added)
		assertEqual(t, "source after the withdrawal of that path", r.getSourceIndex(added), 0)
		assertEqual(t, "backup port after that withdrawal", getBackup(), route.NoPort)
		r.assertSent(0, 0)

		late.Finish()
		assertEqual(t, "source if the input lacks the path", r.getSourceIndex(added), -1)
		r.assertSent(0, 1)
	})
}
