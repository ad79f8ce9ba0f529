//go:build blackbox

package router

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

type laggingEvaluationOptions struct{ hasNonstopRouting, isStandbySlow, hasSecondCommit bool }

// checkCrashWithLaggingEvaluation commits a costly import policy and the export policy reject for the observer, and
// waits until the observer has no route. The optional second commit lowers the first feed's preference and opens the
// export again. No config since the withdrawals sends the observer a path of the first feed.
func checkCrashWithLaggingEvaluation(t *testing.T, options laggingEvaluationOptions) {
	r, observer, feeds := startCostlyPolicyRouter(t, 300)
	r.setNonstopRouting(options.hasNonstopRouting)
	r.setGracePeriod(120 * time.Second)
	observer.neighbor["export"] = "reject"
	r.commitConfig()
	slot := r.getRedundancy().Slot
	standbyPID := r.signalProcess(processorNames[1-slot], syscall.SIGCONT)
	for deadline := time.Now().Add(time.Minute); options.isStandbySlow && observer.countRoutes() > 0 && time.Now().Before(deadline); {
		syscall.Kill(standbyPID, syscall.SIGSTOP)
		time.Sleep(50 * time.Millisecond)
		syscall.Kill(standbyPID, syscall.SIGCONT)
		time.Sleep(20 * time.Millisecond)
	}
	if waitForValue(t, "the observer's route count", observer.countRoutes, 0); !options.isStandbySlow {
		time.Sleep(10 * time.Second) // The standby finishes its evaluation.
	}

	var leakCount atomic.Int64
	observer.setOptions(func(options *speakerOptions) {
		options.onUpdate = func(update wire.UpdateMessage) {
			if path, _ := wire.ParseASPath(4, update.Attributes[wire.AttributeASPath].Value); len(path) > 1 && path[1] == feeds[0].as {
				leakCount.Add(int64(len(update.Announced)))
			}
		}
	})
	if options.hasSecondCommit {
		policies := r.config["policies"].(fields)
		policies["from-transit"] = policies["from-transit"].([]fields)[1:]
		policies["backup"] = []fields{{"set": fields{"local_preference": 50}, "action": "accept"}}
		feeds[0].neighbor["import"], observer.neighbor["export"] = "backup", "accept"
		r.commitConfig()
	}
	r.killProcesses(processorNames[slot])
	time.Sleep(5 * time.Second)
	assertEqual(t, "the number of the first feed's paths announced to the observer", leakCount.Load(), 0)
}

// A successor whose evaluation lags announces nothing under a config that its predecessor had left.
func TestLaggingSuccessorDoesNotLeak(t *testing.T) {
	checkCrashWithLaggingEvaluation(t, laggingEvaluationOptions{isStandbySlow: true})
}
func TestLaggingSuccessorDoesNotLeakControl(t *testing.T) {
	checkCrashWithLaggingEvaluation(t, laggingEvaluationOptions{})
}
func TestLaggingNonstopSuccessorDoesNotLeak(t *testing.T) {
	checkCrashWithLaggingEvaluation(t, laggingEvaluationOptions{hasNonstopRouting: true, isStandbySlow: true, hasSecondCommit: true})
}
func TestLaggingNonstopSuccessorDoesNotLeakControl(t *testing.T) {
	checkCrashWithLaggingEvaluation(t, laggingEvaluationOptions{hasNonstopRouting: true, hasSecondCommit: true})
}
