//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// checkExpiryInTakeover repeatedly kills the active processor, killDelay after the first of 20 neighbors has missed its
// Restart Time. Their deadlines are 2 ms apart. The successor must survive, and continue the other neighbors' connections.
func checkExpiryInTakeover(t *testing.T, killDelay time.Duration) {
	const restartTime, absentCount = time.Second, 20
	r := newSerialRouter(t)
	for index := range getIntegerSetting("NEIGHBOR_COUNT", 400) {
		options := speakerOptions{restartTime: restartTime, noGracefulRestart: index >= absentCount}
		r.addSpeaker(uint32(64501+index), options).announcePrefixes(generatePrefixes(index, 1)...)
	}
	r.startRouter()
	observer := r.speakers[absentCount]
	for round := range getIntegerSetting("ROUND_COUNT", 30) {
		waitForValue(t, "the observer's route count", observer.countRoutes, len(r.speakers)-1)
		r.waitUntilReady()
		previous, killTime := r.getRedundancy(), time.Now().Add(restartTime+killDelay)
		for _, s := range r.speakers[:absentCount] {
			s.disconnectSession()
			time.Sleep(2 * time.Millisecond)
		}
		time.Sleep(time.Until(killTime))
		r.killProcesses(processorNames[previous.Slot])
		r.waitForTakeover(previous)
		if r.reportPanics(); t.Failed() {
			t.Fatalf("the successor has crashed in round %d, and %d sessions of a neighbor that was protected have ended", round, observer.countDisconnects())
		}
		for _, s := range r.speakers[:absentCount] {
			s.setOffline(false)
		}
	}
	observer.requireFirstSession()
}

func TestExpiryInTakeoverKeepsSuccessor(t *testing.T) { checkExpiryInTakeover(t, 0) }
func TestExpiryInTakeoverKeepsSuccessorControl(t *testing.T) {
	checkExpiryInTakeover(t, 300*time.Millisecond)
}

// checkCloseInTakeover lets 20 neighbors that are only helpers, as BIRD and FRR are by default, close their connections
// while the active processor dies. The successor must survive, and continue the other neighbors' connections.
func checkCloseInTakeover(t *testing.T, closesConnections bool) {
	const helperCount = 20
	r := newSerialRouter(t)
	r.useHeartbeatTimeout()
	for index := range getIntegerSetting("NEIGHBOR_COUNT", 400) {
		r.addSpeaker(uint32(64501+index), speakerOptions{isHelperOnly: true}).announcePrefixes(generatePrefixes(index, 1)...)
	}
	r.startRouter()
	observer := r.speakers[helperCount]
	for round := range getIntegerSetting("ROUND_COUNT", 10) {
		waitForValue(t, "the observer's route count", observer.countRoutes, len(r.speakers)-1)
		r.waitUntilReady()
		previous := r.getRedundancy()
		r.signalProcess(processorNames[previous.Slot], syscall.SIGSTOP)
		for index := 0; index < helperCount && closesConnections; index++ {
			r.speakers[index].disconnectSession()
		}
		r.killProcesses(processorNames[previous.Slot])
		r.waitForTakeover(previous)
		if r.reportPanics(); t.Failed() {
			t.Fatalf("the successor has crashed in round %d, and %d sessions of a neighbor that was protected have ended", round, observer.countDisconnects())
		}
		for _, s := range r.speakers[:helperCount] {
			s.setOffline(false)
		}
	}
	observer.requireFirstSession()
}

func TestCloseInTakeoverKeepsSuccessor(t *testing.T)        { checkCloseInTakeover(t, true) }
func TestCloseInTakeoverKeepsSuccessorControl(t *testing.T) { checkCloseInTakeover(t, false) }

func TestCloseInTakeoverKeepsSuccessorWithSilenceTimeout(t *testing.T) {
	TestCloseInTakeoverKeepsSuccessor(t)
}
