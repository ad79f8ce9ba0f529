package processor

import (
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/processor/rib"
)

func TestBestPathIsExplainedByTheDecidingStep(t *testing.T) {
	others := []api.Path{{Reason: rib.ReasonPathLength}, {Reason: rib.ReasonRouterID}, {Reason: rib.ReasonOrigin}, {Reason: rib.ReasonLoop}}
	if reason := explainBestPath(others); reason != "lowest router ID" {
		t.Errorf("reason = %q, expected the router ID", reason)
	}
}
