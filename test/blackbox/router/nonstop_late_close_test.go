//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// runLateReplacement sends standbySignal to the standby and kills the active processor. A replacement starts
// after 6 s and dies. The neighbor's restart timer must expire within 2 s of the cards' deadline.
func runLateReplacement(t *testing.T, standbySignal syscall.Signal) {
	r := newRouter(t)
	neighbor := r.addSpeaker(64501, speakerOptions{})
	r.addSpeaker(64502, speakerOptions{}).announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	r.waitUntilReady()
	slot := r.getRedundancy().Slot
	neighbor.setOffline(true)
	r.setHeld(true, processorNames[:]...)
	r.signalProcess(processorNames[1-slot], standbySignal)
	r.killProcesses(processorNames[slot])
	lossTime := time.Now()
	defer time.AfterFunc(6*time.Second, func() { r.setHeld(false, processorNames[slot]) }).Stop()
	waitUntil(t, 22*time.Second, "the end of the connection", func() bool { return neighbor.countDisconnects() > 0 })
	if delay := time.Since(lossTime); delay > 2*time.Second && neighbor.countRoutes() > 0 {
		t.Errorf("the neighbor's restart timer for %d routes started %v after that of the cards, expected at most 2s", neighbor.countRoutes(), delay)
	}
	r.killAllProcesses()
}

func TestLateCloseByReplacement(t *testing.T) { runLateReplacement(t, syscall.SIGSTOP) }

func TestLateCloseByReplacementControl(t *testing.T) { runLateReplacement(t, syscall.SIGKILL) }
