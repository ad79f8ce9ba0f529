package rib

import (
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/export"
	"nsfr/internal/wire/route"
)

func TestImplicitWithdrawalPreemptsTransfer(t *testing.T) {
	const noExport = 0xffffff01
	announceWithCommunity := func(index int, community uint32) func(*testRouter, route.Prefix) {
		return func(r *testRouter, prefix route.Prefix) {
			path := makePath(index, 1)
			path.communities = []uint32{community}
			r.sessions[index].announce(r.t, path, prefix)
		}
	}
	rejectCommunity := compilePolicy(config.Term{Match: matchCommunity, Action: config.Reject})
	for name, test := range map[string]struct {
		exportPolicy *policy.Policy
		change       func(*testRouter, route.Prefix)
	}{
		"NO_EXPORT":                   {policy.AcceptAll, announceWithCommunity(0, noExport)},
		"NO_EXPORT from a new source": {policy.AcceptAll, announceWithCommunity(1, noExport)},
		"rejected":                    {rejectCommunity, announceWithCommunity(0, testCommunity)},
		"rejected from a new source":  {rejectCommunity, announceWithCommunity(1, testCommunity)},
		"best path from the receiver": {policy.AcceptAll, announceWithCommunity(2, 1)},
		"rejected after a commit":     {policy.AcceptAll, func(r *testRouter, _ route.Prefix) { r.setExportPolicy(rejectCommunity) }},
	} {
		for _, family := range route.Families {
			t.Run(name+"/"+family.String(), func(t *testing.T) {
				runWithRouter(t, func(t *testing.T, r *testRouter) {
					waitUntilIdle()
					r.exporter.Limits.MaxWriteSize = export.DefaultLimits.MinWriteSize
					r.setExportPolicy(test.exportPolicy)
					// The changed prefix is the last in ID order, and the receiver has it before the others change.
					const prefixCount = 20_000
					var prefixes []route.Prefix
					for index := range prefixCount {
						prefixes = append(prefixes, makePrefix(family, index))
					}
					path, changed := makePath(0, 2), makePrefix(family, prefixCount)
					r.sessions[0].announce(t, path, prefixes...)
					if test.exportPolicy != rejectCommunity {
						path.communities = []uint32{testCommunity}
					}
					r.sessions[0].announce(t, path, changed)
					waitUntilIdle()
					receiver := r.sessions[2].receiver
					receiver.setBlocked(true)
					receiver.announcementCount = 0
					r.sessions[0].announce(t, makePath(0, 3), prefixes...)
					waitUntilIdle()
					test.change(r, changed)
					waitUntilIdle()
					receiver.setBlocked(false)
					waitUntilIdle()
					assertEqual(t, "withdrawal count", receiver.withdrawalCount, 1)
					assertEqualMaps(t, "the neighbor", receiver.getRoutes(), listAdvertised(r.neighbors[2]))
					if receiver.countAtWithdrawal > export.DefaultLimits.MinWriteSize/4 {
						t.Errorf("the withdrawal followed %d announcements, expected those of one write", receiver.countAtWithdrawal)
					}
				})
			})
		}
	}
}

func TestWithdrawalPreemptsTheRepairOfATable(t *testing.T) {
	for name, hasReplacements := range map[string]bool{"replacements": true, "withdrawals": false} {
		t.Run(name, func(t *testing.T) {
			runWithRouter(t, func(t *testing.T, r *testRouter) {
				waitUntilIdle()
				r.exporter.Limits.MaxWriteSize = export.DefaultLimits.MinWriteSize
				repaired, markers := makePrefixes(0, 40_000), makePrefixes(40_000, 1)
				r.announce(0, repaired...)
				r.announce(1, markers...)
				if hasReplacements {
					r.announceWithDistinctAttributes(1, repaired, 1000)
				}
				receiver := r.sessions[2].receiver
				receiver.setBlocked(true)
				r.neighbors[0].Flush(route.IPv4)
				waitUntilIdle()
				last := repaired[len(repaired)-1] // Its withdrawal must follow its replacement.
				r.sessions[1].withdraw(t, markers[0], last)
				// The repair takes at least 20 writes. A part of each of its publications may be express too.
				for range 5 {
					waitUntilIdle()
					receiver.releaseWaiters()
				}
				waitUntilIdle()
				assertEqual(t, "the route after five writes", receiver.getRoutes()[markers[0]], "")
				receiver.setBlocked(false)
				waitUntilIdle()
				assertEqualMaps(t, "the neighbor", receiver.getRoutes(), listAdvertised(r.neighbors[2]))
			})
		})
	}
}

// sizeRecorder is a writer for Export that records its largest Write since largestSize was 0.
type sizeRecorder struct {
	maxWriteSize, largestSize int
}

func (w *sizeRecorder) GetMaxWriteSize() int { return w.maxWriteSize }

func (w *sizeRecorder) Write(data []byte) (int, error) {
	w.largestSize = max(w.largestSize, len(data))
	return len(data), nil
}

func TestWriteSizeFollowsTheLimitOfTheWriter(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const limit = 2000
		writer, stream := &sizeRecorder{}, r.neighbors[2].Open(r.sessions[2].parameters)
		go func() { _ = stream.Export(t.Context(), writer) }()
		r.announceWithDistinctAttributes(0, makePrefixes(0, 20_000), 1000)
		if writer.largestSize < 8*limit {
			t.Fatalf("the largest unlimited write had %d bytes, expected at least %d", writer.largestSize, 8*limit)
		}
		writer.maxWriteSize, writer.largestSize = limit, 0
		stream.Refresh(route.IPv4)
		waitUntilIdle()
		if writer.largestSize == 0 || writer.largestSize > 2*limit {
			t.Errorf("the largest write had %d bytes, expected about %d", writer.largestSize, limit)
		}
	})
}
