package rib

import "testing"

func TestReplayOverANewerCopyMayExceedMaximumPrefixes(t *testing.T) {
	const limit = 4
	copied, withdrawn := makePrefixes(0, limit), makePrefixes(100, 2)
	runWithStandby(t, copied, func(t *testing.T, _ *testRouter, s *testStandby) {
		config := makeNeighborConfig(0)
		config.MaximumPrefixes = makeLimits(limit)
		s.Commit(func(tx *Transaction) { tx.Reconfigure(s.neighbors[0], config) })
		// The neighbor announced and withdrew these before it announced the copied ones.
		s.sessions[0].announce(t, makePath(0, 1), withdrawn...)
		assertEqual(t, "the limit is exceeded during the replay", s.neighbors[0].CheckMaximumPrefixes(config.MaximumPrefixes) != nil, true)
		s.sessions[0].withdraw(t, withdrawn...)
		assertEqual(t, "error of CheckMaximumPrefixes", s.neighbors[0].CheckMaximumPrefixes(config.MaximumPrefixes), nil)
	})
}
