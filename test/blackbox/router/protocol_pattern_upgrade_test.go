//go:build blackbox

package router

import (
	"os"
	"syscall"
	"testing"
)

// runPatternUpgrade upgrades a router whose export policy accepts AS 64503 by a digit class.
func runPatternUpgrade(t *testing.T, pattern string) {
	r := newRouter(t)
	newBinary := r.binary
	if r.binary = os.Getenv("NSFR_PREVIOUS_BINARY"); r.binary == "" {
		t.Skip("the environment variable NSFR_PREVIOUS_BINARY is not set")
	}
	source, receiver := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	r.config["policies"] = fields{"to-peer": []fields{{"match": fields{"as_path": pattern}, "action": "accept"}}}
	receiver.neighbor["export"] = "to-peer"
	prefix := generatePrefixes(0, 1)[0]
	source.announcePrefixes(prefix)
	r.startRouter()
	receiver.waitForRoute(prefix)
	r.stopSupervisor(syscall.SIGTERM)
	receiver.waitForWithdrawal(prefix)
	r.binary = newBinary
	r.startSupervisor()
	r.waitUntilReady()
	if !pollCondition(defaultTimeout, func() bool { return receiver.getRoute(prefix) != nil }) {
		t.Errorf("as_path %q no longer exports the route\n%s", pattern, r.describeCommand("config", "check", r.writeConfig()))
	}
}

func TestDigitClassBesideDotAfterUpgrade(t *testing.T) { runPatternUpgrade(t, "^645.[1-37]_") }
func TestDigitClassBesideDotAfterUpgradeControl(t *testing.T) {
	runPatternUpgrade(t, "^645[0-9][1-37]_")
}
