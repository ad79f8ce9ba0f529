//go:build blackbox

package router

import (
	"strings"
	"testing"
)

// checkPortWithoutCircuit commits a whole config whose port has `isis: null` if hasNull is set, and otherwise no such key.
// null removes that field in a merge, so here it must be refused or mean the same. IS-IS must not run on the port.
func checkPortWithoutCircuit(t *testing.T, hasNull bool) {
	r := newRouter(t)
	customer := r.addSpeaker(64501, speakerOptions{})
	r.config["isis"] = fields{"net": "49.0001.0000.0000.0001.00"}
	r.startRouter()
	if hasNull {
		customer.port["isis"] = nil
	}
	if output, _ := r.tryCommand("config", "commit", r.writeConfig()); strings.Contains(string(output), "isis") {
		t.Errorf("the commit has turned IS-IS on:\n%s%s", output, r.describeCommand("show", "isis", "neighbors"))
	}
}

func TestNullCircuitRunsNoISIS(t *testing.T)        { checkPortWithoutCircuit(t, true) }
func TestNullCircuitRunsNoISISControl(t *testing.T) { checkPortWithoutCircuit(t, false) }
