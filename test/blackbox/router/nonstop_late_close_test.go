//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// runLateReplacement sends standbySignal to the standby and kills the active processor. A replacement starts after
// 4 s and dies. The neighbor then dials again, or only listens. It must keep the routes for the grace period,
// and lose them within 2 s more, by its restart timer or otherwise.
func runLateReplacement(t *testing.T, standbySignal syscall.Signal, isDialing bool) {
	const gracePeriod = 12 * time.Second
	r := newRouter(t)
	r.setGracePeriod(gracePeriod)
	neighbor := r.addSpeaker(64501, speakerOptions{})
	r.addSpeaker(64502, speakerOptions{}).announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitForValue(t, "the neighbor's route count before the crash", neighbor.countRoutes, 10) // They can follow its End-of-RIB.
	r.waitUntilReady()
	slot := r.getRedundancy().Slot
	neighbor.setOffline(true)
	r.setHeld(true, processorNames[:]...)
	r.signalProcess(processorNames[1-slot], standbySignal)
	r.killProcesses(processorNames[slot])
	lossTime := time.Now()
	defer r.killAllProcesses()
	defer time.AfterFunc(4*time.Second, func() { r.setHeld(false, processorNames[slot]) }).Stop()
	waitUntil(t, gracePeriod+2*time.Second, "the end of the connection", func() bool { return neighbor.countDisconnects() > 0 })
	delay := time.Since(lossTime)
	if delay > 2*time.Second {
		r.setHeld(true, processorNames[slot])
		r.killProcesses(processorNames[slot])
		if neighbor.setOffline(!isDialing); !isDialing {
			neighbor.acceptOneSession()
		}
		time.Sleep(time.Until(lossTime.Add(gracePeriod - time.Second)))
	}
	assertEqual(t, "the neighbor's route count within the grace period", neighbor.countRoutes(), 10)
	if delay > 2*time.Second && !pollCondition(3*time.Second, func() bool { return neighbor.countRoutes() == 0 }) {
		t.Errorf("the neighbor has %d routes 2 s after the deadline, and its restart timer started %v late", neighbor.countRoutes(), delay)
	}
}

func (s *speaker) acceptOneSession() {
	listener := s.openListener()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			s.runSession(s.t.Context(), connection, s.getOptions())
		}
	}()
}

func TestLateCloseByReplacement(t *testing.T)        { runLateReplacement(t, syscall.SIGSTOP, true) }
func TestLateCloseByReplacementControl(t *testing.T) { runLateReplacement(t, syscall.SIGKILL, true) }
func TestLateCloseOfListeningNeighbor(t *testing.T)  { runLateReplacement(t, syscall.SIGSTOP, false) }
