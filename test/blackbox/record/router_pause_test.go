//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// A pause of every process just after a crash closes no protected connection.
func TestRouterPauseDuringTakeover(t *testing.T)        { runRouterPause(t, 0) }
func TestRouterPauseDuringTakeoverControl(t *testing.T) { runRouterPause(t, 500*time.Millisecond) }

func runRouterPause(t *testing.T, minDelay time.Duration) {
	if !runInNamespace(t) {
		return
	}
	// The neighbors have no BFD, which a paused card loses.
	r := newRouter(t, true, 120*time.Second, 5000)
	r.addSpeaker(speakerOptions{card: 0}).addStableRoutes(0, 5000, 1)
	r.addSpeaker(speakerOptions{card: 1, noGracefulRestart: true})
	r.startConverged()
	for attempt := 0; attempt < 8 && !t.Failed(); attempt++ {
		slot, pids := r.findActive(), []int{r.supervisors[0].Process.Pid}
		for _, member := range listOtherMembers(slot) {
			if pid := r.signalMember(member, syscall.SIGCONT); pid > 0 {
				pids = append(pids, pid)
			}
		}
		delay := minDelay + 500*time.Microsecond<<attempt
		r.signalMember(slot, syscall.SIGKILL)
		time.Sleep(delay)
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
			for _, pid := range pids {
				syscall.Kill(pid, signal)
			}
			time.Sleep(1500 * time.Millisecond)
		}
		r.waitUntil(30*time.Second, "readiness", r.isReady)
		if r.assertHitless(); t.Failed() {
			t.Logf("the pause began %v after the crash", delay)
		}
	}
}
