package rib

import (
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
)

// commitSecondImport gives the second feed the policy secondImport, in one step with edit.
func (r *testRouter) commitSecondImport(secondImport *policy.Policy, edit func(*Transaction)) {
	reconfigured := makeNeighborConfig(1)
	reconfigured.Import = secondImport
	r.Commit(func(tx *Transaction) {
		tx.markAllOutdated()
		edit(tx)
		tx.Reconfigure(r.neighbors[1], reconfigured)
	})
	waitUntilIdle()
}

// runWithBlockedEvaluation starts from prepare, which sees both feeds with customerPrefixes.
func runWithBlockedEvaluation(t *testing.T, prepare, test func(*testRouter)) {
	runWithStandby(t, customerPrefixes, func(t *testing.T, r *testRouter, _ *testStandby) {
		prepare(r)
		waitUntilIdle()
		blockReselector(t.Context(), r.RIB)
		test(r)
	})
}

func TestEnabledNeighborFollowsOnlyTheCurrentConfig(t *testing.T) {
	for name, setEnabled := range map[string]func(*testRouter, *Transaction, bool){
		"session": func(*testRouter, *Transaction, bool) {},
		"port": func(r *testRouter, tx *Transaction, isEnabled bool) {
			r.ports[1].Up, r.ports[1].IsDisabled = false, !isEnabled
			tx.SetPorts(r.ports)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithBlockedEvaluation(t, func(r *testRouter) {
				r.sessions[1].withdraw(r.t, customerPrefixes...)
				r.commitSecondImport(policy.AcceptAll, func(tx *Transaction) { setEnabled(r, tx, false) })
			}, func(r *testRouter) {
				r.commitSecondImport(policy.RejectAll, func(tx *Transaction) { setEnabled(r, tx, true) })
				r.ports[1].Up = true
				r.SetPorts(r.ports)
				r.announce(1, customerPrefixes...)
				r.sessions[2].receiver.announcementCount = 0
				r.sessions[0].withdraw(r.t, customerPrefixes...)
				r.assertSent(0, len(customerPrefixes))
			})
		})
	}
}

func TestPrefixWithoutItsBackupFollowsOnlyTheCurrentConfig(t *testing.T) {
	runWithBlockedEvaluation(t, func(r *testRouter) {
		r.announce(2, customerPrefixes...)
		r.commitSecondImport(policy.RejectAll, func(*Transaction) {})
	}, func(r *testRouter) {
		r.commitSecondImport(policy.AcceptAll, func(tx *Transaction) { tx.RemoveNeighbor(r.neighbors[2]) })
		r.sessions[0].withdraw(r.t, customerPrefixes...)
		waitUntilIdle()
		assertEqual(r.t, "source index", r.getSourceIndex(customerPrefixes[1000]), 1)
	})
}

func TestChangeOfOutdatedRouteIsNotComparedUnderNewExport(t *testing.T) {
	const suppression = config.Community(666)
	commitTag := func(r *testRouter, tag config.Community) {
		tags, suppressions := []config.Community{tag}, []config.Community{suppression}
		commitPolicies(r.neighbors,
			compilePolicy(
				config.Term{Match: config.Match{Communities: suppressions}, Set: config.Set{AddCommunities: tags, RemoveCommunities: suppressions}},
				config.Term{Action: config.Accept}),
			policy.RejectAll,
			compilePolicy(
				config.Term{Match: config.Match{Communities: tags}, Action: config.Reject},
				config.Term{Set: config.Set{RemoveCommunities: []config.Community{1, 2}}, Action: config.Accept}))
	}
	runWithBlockedEvaluation(t, func(r *testRouter) { commitTag(r, 1) }, func(r *testRouter) {
		commitTag(r, 2)
		suppressed := makePath(0, 1)
		suppressed.communities = append(suppressed.communities, uint32(suppression))
		r.sessions[0].announce(r.t, suppressed, customerPrefixes...)
		waitUntilIdle()
		assertEqual(r.t, "route count", len(r.sessions[2].receiver.getRoutes()), 0)
	})
}
