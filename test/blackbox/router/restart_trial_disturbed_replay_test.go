//go:build blackbox

package router

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkDisturbedReplay runs action while the router imports the buffered input of a trial connection.
func checkDisturbedReplay(t *testing.T, action string) {
	const tableSize = 100_000
	r := newRouter(t)
	var announcementCount atomic.Int64
	withdrawn := generatePrefixes(tableSize+1, 1)[0]
	observer := r.addSpeaker(64502, speakerOptions{onUpdate: func(update wire.UpdateMessage) {
		if slices.Contains(update.Announced, withdrawn) {
			announcementCount.Add(1)
		}
	}})
	neighbor := r.addSpeaker(64501, speakerOptions{isTableDeferred: true})
	bfd := neighbor.addBFDPeer(300 * time.Millisecond)
	neighbor.options.onEstablished = func() { neighbor.sendTable() }
	r.startRouter()
	for failureCount := 1; failureCount <= 2; failureCount++ {
		if failureCount > 1 {
			bfd.setStopped(false)
		}
		waitUntil(t, defaultTimeout, "BFD Up and the session", func() bool { return bfd.isUp() && r.getNeighbor(neighbor).State == "Established" })
		time.Sleep(time.Second)
		bfd.setStopped(true)
		waitForValue(t, "the number of closed sessions", neighbor.countDisconnects, failureCount)
	}
	waitUntil(t, 30*time.Second, "the trial connection", func() bool { return neighbor.isEstablished() && r.getNeighbor(neighbor).State == "OpenConfirm" })
	bfd.setStopped(false)
	active, prefixes := r.getActiveProcessorName(), generatePrefixes(0, tableSize)
	pids := r.getProcessorPIDs()
	neighbor.announcePrefixes(withdrawn)
	roundCount := 0
	for start := time.Now(); time.Since(start) < 4*time.Second && roundCount < 60; roundCount++ {
		neighbor.sendFullFeed(prefixes)
	}
	neighbor.withdrawPrefixes(withdrawn)
	for r.getNeighbor(neighbor).State != "Established" {
		time.Sleep(time.Millisecond)
	}
	routeCount, expectedCount := observer.countRoutes(), tableSize
	switch action {
	case "Remove":
		neighbor.isPortOmitted, expectedCount = true, 0
		r.commitConfig()
	case "Export":
		observer.neighbor["export"] = "reject"
		r.commitConfig()
		observer.neighbor["export"] = "accept"
		r.commitConfig()
	case "Import":
		neighbor.neighbor["import"] = "reject"
		r.commitConfig()
		neighbor.neighbor["import"] = "accept"
		r.commitConfig()
	case "Clear":
		neighbor.setOffline(true)
		r.runCommand("clear", "bgp", neighbor.link.peerIPv4.String(), "graceful")
	case "Close":
		neighbor.setOffline(true)
		neighbor.disconnectSession()
	case "Switchover":
		output, err := r.tryCommand("switchover")
		t.Log(string(output), err)
	case "KillAbsent":
		neighbor.setOffline(true)
		r.killProcesses(active)
	case "Kill":
		r.killProcesses(active)
	}
	t.Log(t.Name(), "rounds", roundCount, "routes before and after the action", routeCount, observer.countRoutes())
	time.Sleep(8 * time.Second)
	t.Log(t.Name(), "routes", observer.countRoutes(), "of", expectedCount, "FIB", r.countCardPrefixes(0), "disconnects", neighbor.countDisconnects(), "has withdrawn prefix", observer.getRoute(withdrawn) != nil, "same PIDs", pids == r.getProcessorPIDs())
	if neighbor.countDisconnects() == 2 || action == "Remove" {
		assertEqual(t, "the route count", observer.countRoutes(), expectedCount)
	}
	assertEqual(t, "the number of announcements of the withdrawn prefix", announcementCount.Load(), 0)
	r.reportPanics()
}

func TestDisturbedReplay(t *testing.T) {
	for _, action := range []string{"Remove", "Export", "Import", "Kill", "Close", "Switchover", "KillAbsent"} {
		t.Run(action, func(t *testing.T) { checkDisturbedReplay(t, action) })
	}
}

func TestGracefulClearDuringReplay(t *testing.T)        { checkDisturbedReplay(t, "Clear") }
func TestGracefulClearDuringReplayControl(t *testing.T) { checkDisturbedReplay(t, "None") }
