package processor

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"nsfr/internal/chassis/fib"
)

func listAnchoredNeighbors(count int, isIdle bool) (neighbors []anchoredNeighbor) {
	for index := range count {
		neighbors = append(neighbors, anchoredNeighbor{netip.AddrFrom4([4]byte{10, 255, 0, byte(index)}), isIdle})
	}
	return neighbors
}

func TestAnchorsSpreadWhileTheCardsJoinAStartingRouter(t *testing.T) {
	for _, neighborCount := range []int{2, 57} {
		var assigned fib.Anchors
		isUsable, neighbors := make([]bool, 8), listAnchoredNeighbors(neighborCount, true)
		for _, slot := range []int{5, 0, 7, 1, 2, 6, 3, 4} {
			assigned = assignAnchors(assigned, neighbors, isUsable)
			isUsable[slot] = true
		}
		counts := make([]int, len(isUsable))
		for _, slot := range assignAnchors(assigned, neighbors, isUsable) {
			counts[slot]++
		}
		if slices.Max(counts) > slices.Min(counts)+1 {
			t.Errorf("the cards anchor %v of %d neighbors, expected an even spread", counts, neighborCount)
		}
	}
}

func TestConnectedNeighborMovesOnlyWhenItsAnchorIsLost(t *testing.T) {
	random, neighbors := rand.New(rand.NewPCG(1, 1)), listAnchoredNeighbors(9, false)
	previous := assignAnchors(nil, neighbors, make([]bool, 4))
	for range 1000 {
		isUsable := []bool{random.IntN(3) > 0, random.IntN(3) > 0, random.IntN(3) > 0, random.IntN(3) > 0}
		next := assignAnchors(previous, neighbors, isUsable)
		for _, neighbor := range neighbors {
			before, after := previous[neighbor.address], next[neighbor.address]
			mustMove := !isUsable[before] && slices.Contains(isUsable, true)
			if mustMove != (after != before) || mustMove && !isUsable[after] {
				t.Fatalf("%s went from card %d to card %d, and the usable cards are %v", neighbor.address, before, after, isUsable)
			}
		}
		previous = next
	}
}
