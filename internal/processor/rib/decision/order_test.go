package decision

import (
	"cmp"
	"math"
	"net/netip"
	"testing"

	"pgregory.net/rapid"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

type testView struct {
	regularKey Key
	address    netip.Addr
}

func (v *testView) GetAddress() netip.Addr           { return v.address }
func (*testView) CompareCosts(_, _ route.PortID) int { return 0 }

// drawCandidate returns a path, and the value of each step except MED, of which lower is better.
func drawCandidate(t *rapid.T) (*Candidate[*testView], [7]int) {
	draw := func(values ...int) int { return rapid.SampledFrom(values).Draw(t, "value") }
	steps := [...]int{
		-draw(0, 100, 100, 100, 100, maxPreferenceHigh-1, maxPreferenceHigh, math.MaxUint32), draw(0, 2, 2, 2, 2, 254, 255, 256, 16000),
		draw(0, 0, 0, 1, 2), draw(0, 1, 1), draw(0, 1, 1, 1, 2, math.MaxUint32), draw(0, 1, 16000), draw(1, 2),
	}
	steps[5] *= steps[3] // An external path has no CLUSTER_LIST.
	key := Key{
		rank:       makeRank(&bgp.Attributes{LocalPreference: uint32(-steps[0]), PathLength: steps[1], Origin: bgp.Origin(steps[2])}),
		IsInternal: steps[3] == 1, RouterID: uint32(steps[4]), clusterListLength: uint16(steps[5]),
	}
	view := &testView{regularKey: key, address: netip.AddrFrom4([4]byte{3: byte(steps[6])})}
	return &Candidate[*testView]{Key: key, View: view}, steps
}

func TestFiltersAndReasonsFollowTheDecisionOrder(t *testing.T) {
	reasons := [...]Reason{
		ReasonLocalPreference, ReasonPathLength, ReasonOrigin, ReasonInternal, ReasonRouterID, ReasonClusterList, ReasonNeighborAddress,
	}
	rapid.Check(t, func(t *rapid.T) {
		for range 100 {
			path, steps := drawCandidate(t)
			other, otherSteps := drawCandidate(t)
			step := 0
			for step < len(steps)-1 && steps[step] == otherSteps[step] {
				step++
			}
			if IsBetterPath(path, other) != cmp.Less(steps[step], otherSteps[step]) || findDecidingStep(path, other) != reasons[step] {
				t.Fatalf("%v and %v are not decided by %q", steps, otherSteps, reasons[step])
			}
			preference, isExact := path.rank.getPreference()
			otherPreference, _ := other.rank.getPreference()
			if preference == 0 || isExact && widenPreference(preference) != path.rank || path.rank > other.rank && preference < otherPreference {
				t.Fatalf("%v has preference %#x, and %v has %#x", steps, preference, otherSteps, otherPreference)
			}
			_, upper := path.View.regularKey.GetTieBreakBounds()
			if lower, _ := other.View.regularKey.GetTieBreakBounds(); path.getTieRank() > other.getTieRank() && upper < lower {
				t.Fatalf("%v has the upper bound %#x, and %v the lower bound %#x", steps, upper, otherSteps, lower)
			}
		}
	})
}
