package checker

import (
	"slices"
	"strings"
	"testing"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
)

// The neighbors are two customers, a transit and a peer, in this order.
const carrierTopology = `
grace_period: 120s
workload: {ipv4_prefixes: 500}
policies:
  first-customer: [{set: {local_preference: 400, add_communities: ["64500:100"]}, action: accept}]
  second-customer: [{set: {local_preference: 300, add_communities: ["64500:100"]}, action: accept}]
  customer-routes: [{match: {communities: ["64500:100"]}, action: accept}]
routers:
  - name: edge
    neighbors:
      - {name: first, count: 1, import: first-customer}
      - {name: second, count: 1, import: second-customer}
      - {name: transit, count: 1, export: customer-routes}
      - {name: peer, count: 1, export: customer-routes}`

func TestWithdrawalsFollowEachNeighborsExport(t *testing.T) {
	const first, second, peer = 0, 1, 3
	for _, test := range []struct {
		name        string
		withdrawers []uint16
		recipient   uint16
		violated    string
	}{
		{"a customer route exists throughout", []uint16{first}, peer, "P2"},
		{"only a transit route remains", []uint16{first, second}, peer, ""},
		{"the recipient has the new best path", []uint16{first}, second, ""},
		{"the recipient may have had the best path for a moment", []uint16{second, first}, second, ""},
	} {
		f := newFixtureFromText(t, carrierTopology)
		f.addTakeover()
		index := f.findSharedPrefix()
		for _, neighbor := range test.withdrawers {
			f.Changes = append(f.Changes, record.Change{Time: getTime(101), PrefixIndex: index, Neighbor: neighbor, Variant: workload.Withdrawn})
		}
		f.RouteEvents = []record.RouteEvent{{Time: getTime(102), PrefixIndex: index, Neighbor: test.recipient, Action: emulator.RouteWithdrawn}}
		if violated := strings.Join(f.listVerdicts(Violated), " "); violated != test.violated {
			t.Errorf("%s: violated verdicts are %q, expected %q", test.name, violated, test.violated)
		}
	}
}

func TestHelperWithdrawsTheExpiredRoutesOfARestarter(t *testing.T) {
	for second, expected := range map[float64]string{121.9: "", 122.1: "P2"} {
		f := newFixtureFromText(t, `
grace_period: 20s
workload: {ipv4_prefixes: 500}
routers: [{name: edge, neighbors: [{count: 3}]}, {name: helper, neighbors: [{count: 1, feed: {empty: true}}]}]
links: [{between: [edge, helper]}]`)
		f.addExpiry()
		f.SessionEvents = slices.DeleteFunc(f.SessionEvents, func(event record.SessionEvent) bool { return event.Neighbor == 3 && event.Time > getTime(99) })
		f.addEpochChange("edge", 100.01)
		f.Statuses = append(f.Statuses, record.Status{Router: "helper", Time: getTime(2), LastTime: f.End})
		f.RouteEvents = []record.RouteEvent{{Time: getTime(second), PrefixIndex: f.findPrefix(), Neighbor: 3, Action: emulator.RouteWithdrawn}}
		if violated := strings.Join(f.listVerdicts(Violated), " "); violated != expected {
			t.Errorf("violated verdicts are %q for a withdrawal at %g s, expected %q", violated, second, expected)
		}
	}
}
