package isis

import (
	"slices"
	"testing"
	"time"

	"nsfr/internal/processor/spf"
	wire "nsfr/internal/wire/isis"
)

var neighborID = wire.SystemID(2).GetNodeID().GetLSPID(0)

func newNeighborLSP(sequence uint32, isOverloaded bool, neighbor wire.SystemID) []byte {
	content := wire.Content{Overload: isOverloaded, Neighbors: []wire.Neighbor{{ID: neighbor.GetNodeID(), Metric: 10}}}
	return wire.NewLSP(wire.Summary{ID: neighborID, Sequence: sequence, Lifetime: 1200}, content, testKey).Data
}

// newReturnFixture returns when the adjacency of port 2 has come up again, with storedLSP in the database.
func newReturnFixture(t *testing.T, storedLSP []byte) *fixture {
	f := newFixture(t)
	f.receive(2, storedLSP)
	f.SetAdjacency(2, wire.Adjacency{})
	f.run(2 * time.Second)
	f.SetAdjacency(2, getAdjacency(2))
	f.run(0)
	return f
}

func (f *fixture) expectNeighborUse(expected bool, expectation string) {
	f.t.Helper()
	f.run(2 * time.Second)
	isListed := slices.ContainsFunc(f.getOwnLSP().Neighbors, func(n wire.Neighbor) bool { return n.ID == wire.SystemID(2).GetNodeID() })
	isRouted := slices.ContainsFunc(f.GetSPFInput().Adjacencies, func(a spf.Adjacency) bool { return a.Port == 2 })
	f.expect(isListed == expected && isRouted == expected, expectation)
}

func TestRestartedNeighborIsUnusedUntilItsOldLSPIsReplaced(t *testing.T) {
	f := newReturnFixture(t, newNeighborLSP(70, false, 1))
	f.expectNeighborUse(false, "no use with the old LSP")
	f.receive(2, newNeighborLSP(1, true, 1))
	f.receive(3, newNeighborLSP(70, false, 1))
	f.expectNeighborUse(false, "no use after a lower sequence number, or the same from another router")
	f.receive(3, newNeighborLSP(71, true, 1))
	f.expectNeighborUse(true, "use with the new LSP")
}

func TestUnchangedNeighborIsAskedForItsLSPUntilItAnswers(t *testing.T) {
	f := newReturnFixture(t, newNeighborLSP(70, false, 1))
	for range 2 {
		f.expect(len(f.psnps[2]) == 1 && f.psnps[2][0].ID == neighborID && f.psnps[2][0].Sequence == 0, "a request")
		f.run(csnpInterval)
	}
	f.receive(2, newNeighborLSP(70, false, 1))
	f.expectNeighborUse(true, "use with the confirmed LSP")
}

func TestNeighborWhoseLSPOffersNoTransitIsUsedAtOnce(t *testing.T) {
	newReturnFixture(t, newNeighborLSP(70, true, 1)).expectNeighborUse(true, "use of an overloaded neighbor")
	newReturnFixture(t, newNeighborLSP(70, false, 9)).expectNeighborUse(true, "use of a neighbor that lists only others")
}

func TestStartingRouterReplacesItsOldLSPWithoutDelay(t *testing.T) {
	f := newColdFixture(t)
	f.receive(2, newLSP(ownID, 70, 1200).Data)
	f.expect(len(f.lsps[2]) == 1 && f.lsps[2][0].Sequence == 71 && f.lsps[2][0].Overload, "the overload bit at 71")
	f.receive(2, newLSP(ownID, 80, 1200).Data)
	f.expect(len(f.lsps[2]) == 0, "a throttled answer to a second LSP, which another router with this ID would send")
}
