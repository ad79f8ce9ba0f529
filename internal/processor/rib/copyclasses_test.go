package rib

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/wire/route"
)

// countEvaluatedSets returns the number of IPv4 attribute sets to which the first neighbor has applied its policy.
func (r *importRouter) countEvaluatedSets() (count int) {
	in := r.neighbors[0].received[route.IPv4]
	in.modify(func() {
		for id := uint32(1); id < in.sets.GetIDLimit(); id++ {
			count += hotloop.CountTrue(*in.sets.GetAnnotation(id) != 0)
		}
	})
	return count
}

func TestOnlyEqualBuildAndRulesAdoptClasses(t *testing.T) {
	for name, test := range map[string]struct {
		senderBuildID, loaderBuildID string
		policy                       *testPolicy
		evaluatedCount               int
	}{
		"equal":        {"a", "a", acceptAll, 0},
		"other build":  {"a", "b", acceptAll, 2},
		"no build ID":  {"", "", acceptAll, 2},
		"other policy": {"a", "a", testPolicies[5], 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			configs := makeNeighborConfigs(2)
			configs[0].Import = test.policy.compiled
			active, standby := newSmallRouter(t), newImportRouter(configs...)
			defer active.Close()
			defer standby.Close()
			active.buildID, standby.buildID = test.senderBuildID, test.loaderBuildID
			var copied bytes.Buffer
			active.writeCopy(t, &copied, active.neighbors)
			assertEqual(t, name+": error", standby.readCopy(bufio.NewReader(&copied), standby.streams), nil)
			assertEqual(t, name+": evaluated sets", standby.countEvaluatedSets(), test.evaluatedCount)
			active.neighbors[0].Reconfigure(configs[0])
			assertEqualMaps(t, name, standby.describeRoutes(), active.describeRoutes())
		})
	}
}

// The sender's class indexes change their meaning between any two writes of the copy.
func TestCopyDuringPolicyChanges(t *testing.T) {
	const prefixCount = 20_000
	for _, roundSize := range []int{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			s := &simulation{random: rand.New(rand.NewPCG(1, 2))}
			configs := makeNeighborConfigs(roundSize)
			s.ports, s.prefixCount = makePorts(roundSize), prefixCount
			active, standby := newImportRouter(configs...), newImportRouter(configs...)
			defer active.Close()
			defer standby.Close()
			for index := range configs {
				active.importUpdates(t, index, drawChurn(s, &configs[index], 3*prefixCount))
			}
			changed, writeCount := configs[0], 0
			copied := &interruptedBuffer{interrupt: func() {
				writeCount++
				changed.Import = []*testPolicy{acceptAll, testPolicies[5]}[writeCount%2].compiled
				active.neighbors[0].Reconfigure(changed)
			}}
			active.writeCopy(t, copied, active.neighbors)
			active.neighbors[0].Reconfigure(configs[0])
			assertEqual(t, "error", standby.readCopy(bufio.NewReader(&copied.data), standby.streams), nil)
			assertEqualMaps(t, "the standby", standby.describeRoutes(), active.describeRoutes())
		})
	}
}

func TestResentPathsKeepTheClassesOfACopyUnlessThePolicyHasChanged(t *testing.T) {
	for name, importPolicy := range map[string]*testPolicy{"same policy": acceptAll, "new policy": testPolicies[5]} {
		synctest.Test(t, func(t *testing.T) {
			configs := makeNeighborConfigs(2)
			active, standby := newSmallRouter(t), newImportRouter(configs...)
			defer active.Close()
			defer standby.Close()
			var copied bytes.Buffer
			active.writeCopy(t, &copied, active.neighbors)
			assertEqual(t, name+": error", standby.readCopy(bufio.NewReader(&copied), standby.streams), nil)
			configs[0].Import = importPolicy.compiled
			for _, r := range []*importRouter{active, standby} {
				r.neighbors[0].MarkStale(route.IPv4)
				r.neighbors[0].Reconfigure(configs[0])
				r.importUpdates(t, 0, makePath(0, 2).appendUpdates(nil, true, makePrefixes(0, 2)))
				r.importUpdates(t, 0, makePath(0, 3).appendUpdates(nil, true, makePrefixes(2, 1)))
			}
			if importPolicy == acceptAll {
				assertEqual(t, "evaluated sets, of which one has changed", standby.countEvaluatedSets(), 1)
			}
			assertEqualMaps(t, name, standby.describeRoutes(), active.describeRoutes())
		})
	}
}
