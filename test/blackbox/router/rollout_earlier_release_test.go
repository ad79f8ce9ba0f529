//go:build blackbox

package router

import (
	"os"
	"strings"
	"testing"
	"time"
)

// startRolloutBedOfEarlierRelease starts one router with a real build of 00381d8b. Its commands use the current build.
func startRolloutBedOfEarlierRelease(t *testing.T) (*rolloutBed, *router) {
	const binaryVariable = "NSFR_PROTOCOL_4_BINARY"
	currentBinary, releasedBinary := os.Getenv("NSFR_BINARY"), os.Getenv(binaryVariable)
	if releasedBinary == "" {
		t.Skipf("the environment variable %s is not set", binaryVariable)
	}
	t.Setenv("NSFR_BINARY", releasedBinary)
	b := startRolloutBed(t, 1)
	b.routers[0].binary = currentBinary
	return b, b.routers[0]
}

// checkFleetRollbackOfEarlierRelease rolls back a fleet commit. With isDrained, the router has an earlier drain, which must stay.
func checkFleetRollbackOfEarlierRelease(t *testing.T, isDrained bool) {
	b, r := startRolloutBedOfEarlierRelease(t)
	if isDrained {
		r.runCommand("drain", "card", "2")
	}
	b.runFleet("commit", "--merge", b.writeFile("change.yaml", rolloutNameChange), "--wait", "0s").requireSuccess()
	b.runFleet("rollback").requireSuccess()
	text := string(r.runCommand("config", "show"))
	assertEqual(t, "whether the config has the change of the rollout", strings.Contains(text, "renamed"), false)
	assertEqual(t, "whether the config has a drain", strings.Contains(text, "drain"), isDrained)
}

func TestFleetRollbackOfDrainedEarlierRelease(t *testing.T) {
	checkFleetRollbackOfEarlierRelease(t, true)
}

func TestFleetRollbackOfDrainedEarlierReleaseControl(t *testing.T) {
	checkFleetRollbackOfEarlierRelease(t, false)
}

// checkFleetUpgradeOfEarlierRelease upgrades a healthy router. With hasCrashed, its standby has crashed before the rollout.
func checkFleetUpgradeOfEarlierRelease(t *testing.T, hasCrashed bool) {
	b, r := startRolloutBedOfEarlierRelease(t)
	if hasCrashed {
		r.killProcesses(processorNames[1-r.getRedundancy().Slot])
		waitUntil(t, defaultTimeout, "the crash report", func() bool {
			return strings.Contains(r.describeCommand("show", "crashes"), "SIGKILL")
		})
		time.Sleep(time.Second)
		r.waitUntilReady()
	}
	b.runFleet("upgrade", r.binary, "--wait", "0s").requireSuccess()
	r.requireExecutable(r.binary, processorNames[:]...)
}

func TestFleetUpgradeAfterEarlierCrash(t *testing.T) { checkFleetUpgradeOfEarlierRelease(t, true) }
func TestFleetUpgradeAfterEarlierCrashControl(t *testing.T) {
	checkFleetUpgradeOfEarlierRelease(t, false)
}
