//go:build blackbox

package router

import (
	"testing"
	"time"
)

// A late card that alone has the last FIB batches keeps its sessions, and their neighbors get the changes that follow.
func TestLateCardAheadOfAllOthers(t *testing.T) {
	r := newFullRouter(t)
	r.setGracePeriod(120 * time.Second)
	r.useHeartbeatTimeout()
	proxies := r.addFabricProxies()
	source, subject := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{noGracefulRestart: true})
	source.port["card"] = subject.port["card"]
	prefixes := generatePrefixes(0, 3)
	restored, transient, last := prefixes[0], prefixes[1], prefixes[2]
	source.announcePrefixes(restored)
	r.startRouter()
	subject.waitForRoute(restored)
	waitUntil(t, readinessTimeout, "the protection of both sessions", func() bool { return r.findActive().Ready })

	activeSlot, cardIndex := r.getRedundancy().Slot, len(processorNames)+subject.port["card"].(int)
	for index := len(processorNames); index < len(processorNames)+fullCardCount; index++ {
		if index != cardIndex {
			proxies.setCut(activeSlot, index, true)
		}
	}
	proxies.setCut(1-activeSlot, cardIndex, true)
	source.withdrawPrefixes(restored)
	source.announcePrefixes(transient)
	time.Sleep(200 * time.Millisecond) // The processor's lease outlasts this.
	r.killProcesses(processorNames[activeSlot])
	source.announcePrefixes(restored)
	source.withdrawPrefixes(transient)
	time.Sleep(1600 * time.Millisecond)
	for index := len(processorNames); index < len(processorNames)+fullCardCount; index++ {
		proxies.setCut(activeSlot, index, false)
	}
	proxies.setCut(1-activeSlot, cardIndex, false)

	source.announcePrefixes(last)
	subject.waitForRoute(last)
	subject.waitForRoute(restored)
	subject.waitForWithdrawal(transient)
	t.Log(r.listLogLines("is late", "was further", "cannot "))
	subject.requireFirstSession()
	source.requireFirstSession()
}
