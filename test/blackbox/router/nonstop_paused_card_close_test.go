//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// TestCardPausedAfterProcessorLoss pauses a card past the time at which it would close a protected
// connection. It must not close it late, and must end it with a Cease at the deadline.
func TestCardPausedAfterProcessorLoss(t *testing.T) {
	const gracePeriod = 6 * time.Second
	r := newRouter(t)
	r.setGracePeriod(gracePeriod)
	neighbor := r.addSpeaker(64501, speakerOptions{})
	r.addSpeaker(64502, speakerOptions{}).announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	r.waitUntilReady()
	neighbor.setOffline(true)
	r.setHeld(true, processorNames[:]...)
	r.killBothProcessors()
	lossTime := time.Now()
	defer r.killAllProcesses()
	time.Sleep(300 * time.Millisecond)
	r.signalProcess("card-0", syscall.SIGSTOP)
	time.Sleep(2 * time.Second)
	r.signalProcess("card-0", syscall.SIGCONT)
	time.Sleep(time.Until(lossTime.Add(3500 * time.Millisecond)))
	assertEqual(t, "the number of closed sessions after 3.5 s", neighbor.countDisconnects(), 0)
	waitUntil(t, time.Until(lossTime.Add(gracePeriod+2*time.Second)), "the deletion of the routes", func() bool { return neighbor.countRoutes() == 0 })
}
