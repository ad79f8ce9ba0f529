//go:build blackbox

package router

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkRelayBreakDuringImport resets the relay of a neighbor without graceful restart, while the
// processor imports updateCount costly UPDATEs that it has already received.
func checkRelayBreakDuringImport(t *testing.T, updateCount int, breaksRelay bool) {
	r := newRouter(t)
	r.setNonstopRouting(false)
	neighbor, other := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true, hasExtendedMessage: true}), r.addSpeaker(64502, speakerOptions{})
	attributes := r.configureSlowImport(neighbor)
	other.neighbor["export"] = "reject"
	other.announcePrefixes(generatePrefixes(1000, 10)...)
	proxy := r.addFabricProxy(len(processorNames), 0, 1)
	r.startRouter()
	waitForValue(t, "the neighbor's route count", neighbor.countRoutes, 10)
	var updates []byte
	for index := range updateCount {
		path := attributes[wire.AttributeASPath].Value
		path[len(path)-1]++
		updates = slices.Concat(updates, wire.EncodeAnnouncement(attributes, generatePrefixes(index, 1)))
	}
	startTime := time.Now()
	neighbor.sendMessage(updates)
	if time.Sleep(200 * time.Millisecond); breaksRelay {
		waitUntil(t, defaultTimeout, "a relay to reset", proxy.closeMarkedConnection)
	}
	pollCondition(30*time.Second, func() bool { return r.countFIBEntries() == 10+updateCount || neighbor.countDisconnects() > 0 })
	t.Logf("the wait for the import ended after %v", time.Since(startTime))
	assertEqual(t, "the number of closed sessions", neighbor.countDisconnects(), 0)
	assertEqual(t, "the number of routes that the neighbor deleted", neighbor.countDeletions(), 0)
}

func TestBrokenRelayResumesDuringImport(t *testing.T) { checkRelayBreakDuringImport(t, 12, true) }
func TestBrokenRelayResumesDuringImportControl(t *testing.T) {
	checkRelayBreakDuringImport(t, 12, false)
}

// checkRejectedResumption resets the relay of a neighbor without graceful restart. With rejectsDials,
// new fabric connections are refused for 300 ms of the 3 s in which the relay may resume.
func checkRejectedResumption(t *testing.T, rejectsDials bool) {
	r := newRouter(t)
	neighbor := r.addSpeaker(64501, speakerOptions{noGracefulRestart: true})
	r.addSpeaker(64502, speakerOptions{}).announcePrefixes(generatePrefixes(0, 10)...)
	proxy := r.addFabricProxy(len(processorNames), 0, 1)
	r.startRouter()
	waitForValue(t, "the neighbor's route count", neighbor.countRoutes, 10)
	r.waitUntilReady()
	table := fmt.Sprintf("fabric_reject_%d", r.subnetIndex)
	runProgram(t, "nft", fmt.Sprintf("add table ip %[1]s; add chain ip %[1]s input { type filter hook input priority 0; }", table))
	if rejectsDials {
		runProgram(t, "nft", fmt.Sprintf("add rule ip %s input ip daddr %v tcp dport %d-%d tcp flags == syn reject with tcp reset",
			table, r.getHost(0, 1), firstProxyPort, firstProxyPort+3))
	}
	waitUntil(t, defaultTimeout, "a relay to reset", proxy.closeMarkedConnection)
	time.Sleep(300 * time.Millisecond)
	runProgram(t, "nft", "delete", "table", "ip", table)
	time.Sleep(4 * time.Second)
	assertEqual(t, "the number of routes that the neighbor deleted", neighbor.countDeletions(), 0)
}

func TestBrokenRelayRetriesResumption(t *testing.T)        { checkRejectedResumption(t, true) }
func TestBrokenRelayRetriesResumptionControl(t *testing.T) { checkRejectedResumption(t, false) }
