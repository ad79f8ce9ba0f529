package checker

import (
	"strings"
	"testing"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// addInterruptedResend restarts peer-0 at 90 s, and the takeover at 100 s interrupts its resend just
// after or just before the prefix of findPrefix. The deadlines are at 110 s and 120 s.
func (f *fixture) addInterruptedResend(isResent bool) {
	f.Faults = append(f.Faults,
		record.Fault{Kind: record.BehaviorChange, Router: "edge", Port: "peer-0", Start: getTime(50), Behavior: workload.Behavior{RoutesPerSecond: 10}},
		record.Fault{Kind: record.NeighborFault, Router: "edge", Port: "peer-0", Start: getTime(90)})
	families := route.NewFamilySet(route.IPv4)
	open := &emulator.OpenFlags{GracefulRestart: true, Notification: true, Families: families, Forwarding: families}
	f.addEvent(0, 90, record.SessionEvent{Kind: emulator.ConnectionLost, Reason: emulator.ReasonOwnRestart})
	f.addEvent(0, 91, record.SessionEvent{Kind: emulator.OpenSent, Open: open})
	f.addEvent(0, 91, record.SessionEvent{Kind: emulator.SessionEstablished, Open: open})
	feed, progress := f.Universe.NewFeed(f.Topology.Neighbors[0].Feed), workload.TransferProgress{SessionNumber: 2}
	for index := f.findPrefix(); !feed.FindTransferredIndexes(progress).Has(index); {
		progress.UnitCount++
	}
	if !isResent {
		progress.UnitCount--
	}
	lossIndex := len(f.SessionEvents)
	f.addTakeover(0)
	f.SessionEvents[lossIndex].Transfers = []workload.TransferProgress{progress}
}

func TestOnlyResentRoutesHaveTheDeadlineOfTheTakeover(t *testing.T) {
	for _, test := range []struct {
		isResent         bool
		withdrawalSecond float64
		expected         string
	}{{false, 111.9, ""}, {false, 112.1, "P2"}, {false, 120.1, "P2"}, {true, 121.9, ""}, {true, 122.1, "P2"}} {
		f := newFixture(t)
		f.addInterruptedResend(test.isResent)
		f.addRouteEvent(test.withdrawalSecond, emulator.RouteWithdrawn)
		if violated := strings.Join(f.listVerdicts(Violated), " "); violated != test.expected {
			t.Errorf("%+v: violated verdicts are %q", test, violated)
		}
	}
}
