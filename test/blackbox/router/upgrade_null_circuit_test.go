//go:build blackbox

package router

import (
	"os"
	"testing"
)

// checkUpgradeWithCircuit upgrades a real build of 00381d8b whose port enables IS-IS with circuit. After
// a refusal it commits `isis: {}`, as the error advises, and repeats the upgrade.
func checkUpgradeWithCircuit(t *testing.T, circuit fields) {
	const binaryVariable = "NSFR_PROTOCOL_4_BINARY"
	r := newSerialRouter(t)
	currentBinary := r.binary
	if r.binary = os.Getenv(binaryVariable); r.binary == "" {
		t.Skipf("the environment variable %s is not set", binaryVariable)
	}
	s := r.addSpeaker(64501, speakerOptions{})
	r.config["isis"], s.port["isis"] = fields{"net": "49.0001.0000.0000.0001.00"}, circuit
	r.startRouter()
	r.waitUntilReady()
	if _, err := r.tryCommand("upgrade", currentBinary); err != nil {
		s.port["isis"] = fields{}
		t.Logf("%v\nthe commit of `isis: {}` prints: %s", err, r.runCommand("config", "commit", r.writeConfig()))
		r.waitUntilReady()
		r.runCommand("upgrade", currentBinary)
	}
	r.requireExecutable(currentBinary, processorNames[:]...)
	s.requireFirstSession()
}

func TestUpgradeWithNullCircuit(t *testing.T)        { checkUpgradeWithCircuit(t, nil) }
func TestUpgradeWithNullCircuitControl(t *testing.T) { checkUpgradeWithCircuit(t, fields{}) }
