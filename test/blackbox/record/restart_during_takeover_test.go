//go:build blackbox

package record

import (
	"syscall"
	"testing"
	"time"
)

// P2: the neighbor restarts after the active processor has stopped, and before the takeover.
func TestRestartBeforeTakeover(t *testing.T)        { runRestartBeforeTakeover(t, true) }
func TestRestartBeforeTakeoverControl(t *testing.T) { runRestartBeforeTakeover(t, false) }

func runRestartBeforeTakeover(t *testing.T, isStopped bool) {
	runRetainedPaths(t, func(r *router, restarting *speaker) {
		slot := r.findActive()
		if isStopped {
			r.signalMember(slot, syscall.SIGSTOP)
		}
		restarting.goOffline(false)
		time.Sleep(100 * time.Millisecond)
		r.signalMember(slot, syscall.SIGKILL)
	})
}

func TestRestartBeforeTakeoverWithSilenceTimeout(t *testing.T) {
	TestRestartBeforeTakeover(t)
}
