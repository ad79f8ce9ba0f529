//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkLateCardInTransfer kills the active processor while a neighbor without graceful restart is receiving its table.
// The successor's link to that neighbor's card stalls for stallDuration. The neighbor must keep its session and its route.
func checkLateCardInTransfer(t *testing.T, stallDuration time.Duration) {
	const tableSize = 60_000 // The transfer takes about 7 s at 1 Mbit/s.
	r := newFullRouter(t)
	r.setGracePeriod(120 * time.Second)
	proxies := r.addFabricProxies()
	source := r.addSpeaker(64501, speakerOptions{})
	subject := r.addSpeaker(64502, speakerOptions{noGracefulRestart: true, isOffline: true})
	subject.port["bgp_bandwidth_mbps"] = 1
	subjectPrefix := generatePrefixes(tableSize, 1)[0]
	subject.announcePrefixes(subjectPrefix)
	r.startRouter()
	source.sendFullTable(generatePrefixes(0, tableSize))
	waitUntil(t, readinessTimeout, "the import of the table", func() bool { return r.countFIBEntries() == tableSize })
	subject.setOffline(false)
	source.waitForRoute(subjectPrefix)
	waitUntil(t, readinessTimeout, "the protection of both sessions", func() bool { return r.findActive().Ready })

	activeSlot, cardIndex := r.getRedundancy().Slot, len(processorNames)+subject.port["card"].(int)
	proxies.setCut(1-activeSlot, cardIndex, true)
	r.killProcesses(processorNames[activeSlot])
	assertEqual(t, "the subject's number of End-of-RIB markers at the crash", subject.countEndOfRIBs(), 0)
	time.Sleep(stallDuration)
	proxies.setCut(1-activeSlot, cardIndex, false)

	waitUntil(t, readinessTimeout, "the end of the transfer", func() bool { return subject.countEndOfRIBs() > 0 })
	assertEqual(t, "the subject's route count", subject.countRoutes(), tableSize)
	assertEqual(t, "the number of routes withdrawn from the source", source.countDeletions(), 0)
	subject.requireFirstSession()
}

// A late card keeps a protected session that is in a table transfer.
func TestLateCardInTableTransfer(t *testing.T) { checkLateCardInTransfer(t, 1600*time.Millisecond) }
func TestLateCardInTableTransferControl(t *testing.T) {
	checkLateCardInTransfer(t, 300*time.Millisecond)
}
