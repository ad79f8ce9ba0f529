//go:build blackbox

package router

import (
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkRecoveryAfterCommit lowers the first feed's preference and opens the export to the observer in
// one commit. Neither config sends the observer a path of that feed.
func checkRecoveryAfterCommit(t *testing.T, isEvaluationAwaited, killsStandby bool) {
	r, observer, feeds := startCostlyPolicyRouter(t, 300)
	r.setNonstopRouting(false)
	r.setGracePeriod(120 * time.Second)
	observer.neighbor["export"] = "reject"
	r.commitConfig()
	waitForValue(t, "the observer's route count", observer.countRoutes, 0)
	activeName := r.getActiveProcessorName()

	var leakCount atomic.Int64
	observer.setOptions(func(options *speakerOptions) {
		options.onUpdate = func(update wire.UpdateMessage) {
			if path, _ := wire.ParseASPath(4, update.Attributes[wire.AttributeASPath].Value); len(path) > 1 && path[1] == feeds[0].as {
				leakCount.Add(int64(len(update.Announced)))
			}
		}
	})
	policies := r.config["policies"].(fields)
	policies["from-transit"] = policies["from-transit"].([]fields)[1:]
	policies["backup"] = []fields{{"set": fields{"local_preference": 50}, "action": "accept"}}
	feeds[0].neighbor["import"], observer.neighbor["export"] = "backup", "accept"
	if r.commitConfig(); isEvaluationAwaited {
		waitForValue(t, "the observer's route count", observer.countRoutes, costlyTableSize)
	}
	if killsStandby {
		r.killBothProcessors()
	} else {
		r.killProcesses(activeName)
	}
	waitUntil(t, 20*time.Second, "the second End-of-RIB", func() bool { return observer.countEndOfRIBs() > 1 })
	assertEqual(t, "the number of the first feed's paths announced to the observer", leakCount.Load(), 0)
}

func TestRecoveryAfterCommitDoesNotLeak(t *testing.T)        { checkRecoveryAfterCommit(t, false, true) }
func TestRecoveryAfterCommitDoesNotLeakControl(t *testing.T) { checkRecoveryAfterCommit(t, true, true) }
func TestTakeoverAfterCommitDoesNotLeak(t *testing.T)        { checkRecoveryAfterCommit(t, false, false) }
