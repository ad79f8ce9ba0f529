package rib

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

func TestReorderedCostsMatchAPairwiseComparison(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		changes := make([]costChange, random.IntN(6))
		for index := range changes {
			changes[index] = costChange{random.Uint32N(6), random.Uint32N(6)}
		}
		isReordered := findReorderedCosts(slices.Clone(changes))
		for _, change := range changes {
			expected := slices.ContainsFunc(changes, func(other costChange) bool {
				return cmp.Compare(change.previous, other.previous) != cmp.Compare(change.current, other.current)
			})
			if isReordered[change] != expected {
				t.Fatalf("%v of %v is reordered: %t, expected %t", change, changes, isReordered[change], expected)
			}
		}
	}
}

// setPortsAndCountDirty returns the number of IPv4 prefixes that the new ports schedule for selection.
func (r *testRouter) setPortsAndCountDirty(igpPorts []Port) (dirtyCount int) {
	waitUntilIdle()
	r.Commit(func(tx *Transaction) {
		tx.SetPorts(slices.Concat(r.ports, igpPorts))
		table := r.tables[route.IPv4]
		ids := table.takeDirty(nil)
		table.markEachDirty(ids, make([]uint32, len(ids)))
		dirtyCount = len(ids)
	})
	return dirtyCount
}

func TestIGPChangeSelectsOnlyThePrefixesOfItsNextHops(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const exitCount, prefixesPerExit, firstExit = 400, 3, 100
		var exits []Port
		for index := range route.PortID(exitCount + 1) {
			exits = append(exits, makeIGPPort(index, firstExit+index, 32, 10+uint32(index)))
		}
		r.setIGPPorts(exits...)
		first, second := r.addLoopbackNeighbor(5), r.addLoopbackNeighbor(6)
		for index := range exitCount {
			path := testPath{port: route.PortID(firstExit + index), originator: uint32(1 + index)}
			first.announce(t, path, makePrefixes(index*prefixesPerExit, prefixesPerExit)...)
		}
		contested := makePrefix(route.IPv4, 0)
		second.announce(t, testPath{port: firstExit + 1}, contested)
		assertEqual(t, "port", r.getPort(contested), exits[0].ID)

		exits[exitCount].Up = false
		assertEqual(t, "prefixes selected for an unused next hop, with its own", r.setPortsAndCountDirty(exits), 1)
		exits[300].Up = false
		assertEqual(t, "prefixes selected for a used one", r.setPortsAndCountDirty(exits), 1+prefixesPerExit)
		assertEqual(t, "port without the next hop", r.getPort(makePrefix(route.IPv4, 300*prefixesPerExit)), route.NoPort)
		assertEqual(t, "unreachable paths", first.neighbor.CountUnreachablePaths(route.IPv4), prefixesPerExit)
		for index := range exits {
			exits[index].Cost += 1000
		}
		assertEqual(t, "prefixes selected for costs in the same order", r.setPortsAndCountDirty(exits), 0)
		exits[0].Cost = 5000
		assertEqual(t, "prefixes selected for a cost that changes the order", r.setPortsAndCountDirty(exits), 1)
		assertEqual(t, "port after that", r.getPort(contested), exits[1].ID)
	})
}

func TestPathWithAnOverflowedClassFollowsItsNextHop(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		exits := []Port{makeIGPPort(0, 50, 32, 1), makeIGPPort(1, 60, 32, 1)}
		r.setIGPPorts(exits...)
		session, last := r.addLoopbackNeighbor(5), makePrefix(route.IPv4, pathclass.MaxCount)
		for index := range pathclass.MaxCount {
			session.announce(t, testPath{port: 50, localPreference: uint32(1 + index)}, makePrefix(route.IPv4, index))
		}
		session.announce(t, testPath{port: 60, localPreference: 1000}, last)
		assertEqual(t, "port", r.getPort(last), exits[1].ID)
		exits[1].Up = false
		assertEqual(t, "prefixes selected, with the next hop's own", r.setPortsAndCountDirty(exits), 2)
		assertEqual(t, "port without the next hop", r.getPort(last), route.NoPort)
	})
}
