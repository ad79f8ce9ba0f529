package checker

import (
	"testing"
	"time"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
)

const threeMachines = `
machine_count: 3
workload: {ipv4_prefixes: 500}
routers:
  - {name: west, neighbors: [{count: 2}]}
  - {name: east, machine: 1, neighbors: [{count: 2}]}
  - {name: north, machine: 2}
links: [{between: [west, east]}]`

// newStalledFixture has a stall from machine sender to machine 0 at 60 s, and a
// failure of the link between west and east from then until 63 s. West withdraws
// a route through east at 65 s, and one from its own neighbor at 66 s.
func newStalledFixture(t *testing.T, sender int) *fixture {
	f := newFixtureFromText(t, threeMachines)
	f.Machines = []int{0, 1, 2}
	f.MachineDelays = []record.MachineDelay{{Kind: record.LinkStall, Sender: sender, Start: getTime(60), End: getTime(60.3)}}
	for _, end := range f.Topology.Links[0].Ends {
		name, counts := end.Router.Name, map[string]uint64{end.Port: 1}
		f.Statuses = append(f.Statuses,
			record.Status{Router: name, Time: getTime(2), LastTime: getTime(60)},
			record.Status{Router: name, Time: getTime(60.5), LastTime: getTime(62.5), FlapCounts: counts, PendingPorts: []string{end.Port}},
			record.Status{Router: name, Time: getTime(63), LastTime: f.End, FlapCounts: counts})
		f.CardStatuses = append(f.CardStatuses, record.CardStatus{
			Router: name, Start: getTime(90), End: getTime(90), BFDDownCounts: counts, BFDAges: map[string]time.Duration{end.Port: 29 * time.Second},
		})
	}
	west := f.Topology.Routers[0]
	for second, egress := range map[float64]*model.Session{65: f.network.GetSessions(west)[2], 66: f.network.Sessions[0]} {
		index := uint32(0)
		for f.network.Initial.Solve(f.network.GetDestination(index), nil).GetRoute(west).Egress != egress {
			index++
		}
		f.RouteEvents = append(f.RouteEvents, record.RouteEvent{Time: getTime(second), PrefixIndex: index, Neighbor: 1, Action: emulator.RouteWithdrawn})
	}
	return f
}

func TestViolationsAreAttributedToTheStallsOnTheirPath(t *testing.T) {
	// Each end of the link has a BFD failure and a dropped session, and there are two withdrawals.
	for sender, expected := range map[int][3]float64{1: {1, 1, 2}, 2: {6, 1, 0}} {
		result := newStalledFixture(t, sender).getResult()
		measured := result.Measurements
		if actual := [3]float64{measured[UnattributedViolationCount], measured[MaxLinkResetCount], measured[QuietTime]}; actual != expected || !result.HasViolation() {
			t.Errorf("with a stall from machine %d, unattributed violations, resets and quiet seconds are %v, expected %v: %+v", sender, actual, expected, result)
		}
	}
}
