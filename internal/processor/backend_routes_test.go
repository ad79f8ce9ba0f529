package processor

import (
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/rib/decision"
)

func TestBestPathIsExplainedByTheDecidingStep(t *testing.T) {
	others := []api.Path{
		{Reason: decision.ReasonPathLength}, {Reason: decision.ReasonRouterID}, {Reason: decision.ReasonOrigin}, {Reason: rib.ReasonLoop},
	}
	if reason := explainBestPath([]api.Path{{Reason: decision.ReasonCost}}); reason != "lowest IGP cost" {
		t.Errorf("the reason is %q, expected the IGP cost", reason)
	}
	if reason := explainBestPath(others); reason != "lowest router ID" {
		t.Errorf("reason = %q, expected the router ID", reason)
	}
}
