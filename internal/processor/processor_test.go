package processor

import (
	"strings"
	"testing"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/platform/wait"
)

func TestConfigOfALaterVersionEndsTheProcess(t *testing.T) {
	p := processor{configFailed: wait.NewSignal()}
	p.applyRevision(configstore.Config{Text: []byte("{as: 64500, router_id: 192.0.2.1, later_field: 1}")})
	if err := p.waitForExit(t.Context(), nil); err == nil || !strings.Contains(err.Error(), "later_field") {
		t.Errorf("error is %v, expected one that names later_field", err)
	}
}
