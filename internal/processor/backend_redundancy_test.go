package processor

import (
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
)

func TestElectedProcessorIsNotReadyBeforeItRoutes(t *testing.T) {
	p := processor{checkSupervisor: func() error { return nil }}
	status := redundancy.Status{Role: "active", StandbyReady: true, NonstopRoutingReady: true, Members: make([]redundancy.MemberStatus, fabric.ProcessorCount)}
	if !status.IsRedundant() {
		t.Fatal("the node's status must be redundant")
	}
	if actual := p.describeRedundancy(status); actual.Ready || actual.NonstopRoutingReady || actual.Reason == "" {
		t.Errorf("the status is %+v, expected a reason against a switchover", actual)
	}
}
