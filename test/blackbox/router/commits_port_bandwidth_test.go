//go:build blackbox

package router

import (
	"testing"
	"time"
)

// runPortPacingRollback commits portMbps as the receiver's bgp_bandwidth_mbps, which rolls back after 2 s.
// A burst starts burstDelay after the commit. totalMbps, unless 0, applies throughout.
func runPortPacingRollback(t *testing.T, portMbps, totalMbps float64, burstDelay time.Duration) {
	const prefixCount = 20_000
	r := newRouter(t)
	source, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	if totalMbps > 0 {
		r.config["bgp"].(fields)["total_bandwidth_mbps"] = totalMbps
	}
	r.startRouter()
	source.announceGeneratedTable(0, prefixCount)
	waitForValue(t, "the receiver's route count", receiver.countRoutes, prefixCount)
	receiver.port["bgp_bandwidth_mbps"] = portMbps
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "2s")
	time.Sleep(burstDelay)
	source.announceGeneratedTable(prefixCount, prefixCount)
	waitForValue(t, "the config revision", func() int { return r.getRedundancy().ConfigRevision }, 3)
	rollbackTime := time.Now()
	if pollCondition(20*time.Second, func() bool { return receiver.countRoutes() == 2*prefixCount }); time.Since(rollbackTime) > 5*time.Second {
		t.Errorf("the receiver has %d routes %v after the rollback, expected %d within 5 s", receiver.countRoutes(), time.Since(rollbackTime), 2*prefixCount)
	}
	receiver.requireFirstSession()
}

func TestRollbackOfPortBandwidth(t *testing.T) { runPortPacingRollback(t, 0.01, 0, 0) }

func TestRollbackOfPortBandwidthControl(t *testing.T) {
	runPortPacingRollback(t, 0.01, 0, 3*time.Second)
}

func TestRollbackOfPortUnderTotalBandwidth(t *testing.T) { runPortPacingRollback(t, 100, 0.01, 0) }

func TestRollbackOfPortUnderTotalBandwidthControl(t *testing.T) {
	runPortPacingRollback(t, 100, 0.01, 3*time.Second)
}
