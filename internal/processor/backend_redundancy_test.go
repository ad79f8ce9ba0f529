package processor

import (
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

func TestElectedProcessorIsNotReadyBeforeItRoutes(t *testing.T) {
	p := processor{checkSupervisor: func() error { return nil }}
	status := redundancy.Status{Role: "active", StandbyReady: true, NonstopRoutingReady: true, Members: make([]redundancy.MemberStatus, fabric.ProcessorCount)}
	if p.checkSwitchover() == nil {
		t.Error("checkSwitchover returned nil before the sessions have started, expected an error")
	}
	if actual := p.describeRedundancy(status); actual.Ready || actual.NonstopRoutingReady || actual.Reason == "" {
		t.Errorf("the status is %+v, expected a reason against a switchover", actual)
	}
}

func TestSessionThatWouldBeResetClearsReady(t *testing.T) {
	p := processor{checkSupervisor: func() error { return nil }}
	status := redundancy.Status{Role: "standby", SwitchoverError: redundancy.ErrUnprotectedSessions, Members: make([]redundancy.MemberStatus, fabric.ProcessorCount)}
	if actual := p.describeRedundancy(status); actual.Ready || actual.Reason == "" {
		t.Errorf("the status is %+v without nonstop routing, expected a reason against a switchover", actual)
	}
}

func TestSecondRestartLosesStaleRoutesWithoutTheNotificationBit(t *testing.T) {
	for _, test := range []struct{ hasNotificationBit, isEndOfRIBSent, losesRoutes bool }{{false, false, true}, {true, false, false}, {false, true, false}} {
		var status session.Status
		status.Negotiated = session.Negotiated{GracefulRestart: true, GracefulNotification: test.hasNotificationBit}
		status.Families[route.IPv4] = session.FamilyStatus{Up: true, EndOfRIBSent: test.isEndOfRIBSent}
		if reason := explainRestartLoss(status, route.NewFamilySet(route.IPv4)); (reason != "") != test.losesRoutes {
			t.Errorf("the reason for %+v is %q", test, reason)
		}
	}
}
