//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// runGracefulClearScenario passes if `clear bgp ADDRESS graceful` keeps the neighbor's routes.
// The router may refuse the command only if allowsRefusal is set.
func runGracefulClearScenario(t *testing.T, allowsRefusal bool, options speakerOptions) {
	r := newRouter(t)
	source, observer := r.addSpeaker(64501, options), r.addSpeaker(64502, speakerOptions{})
	prefixes := generatePrefixes(0, 1000)
	source.announcePrefixes(prefixes...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	probes := r.startProber(observer, 10*time.Millisecond, prefixes[0])
	time.Sleep(200 * time.Millisecond)
	source.setOffline(true)
	output, err := r.tryCommand("clear", "bgp", source.link.peerIPv4.String(), "graceful")
	t.Logf("the clear returned %q and the error %v", output, err)
	if err != nil && !allowsRefusal {
		t.Fatalf("the clear failed, expected success: %v", err)
	}
	time.Sleep(2 * time.Second)
	source.setOffline(false)
	time.Sleep(time.Second)
	probes.stopProbes()
	flow := probes.getStatistics(prefixes[0])
	assertEqual(t, "the number of routes withdrawn from the observer", observer.countDeletions(), 0)
	assertEqual(t, "the number of lost probes", flow.sentCount-flow.receivedCount, 0)
}

func TestGracefulClearOfHelperOnlyNeighbor(t *testing.T) {
	runGracefulClearScenario(t, true, speakerOptions{isHelperOnly: true})
}

func TestGracefulClearOfHelperOnlyNeighborControl(t *testing.T) {
	runGracefulClearScenario(t, false, speakerOptions{noForwardingBit: true})
}

// runForwardingBitScenario reboots the preferred neighbor, which reconnects with R=1 and F=0 and defers its table.
// With hasTakeover, that happens while it has resent a tenth of its routes to a new processor.
func runForwardingBitScenario(t *testing.T, hasTakeover bool) {
	runForEachCrash(t, func(t *testing.T, crash func(*router)) {
		r := newRouter(t)
		r.setGracePeriod(120 * time.Second)
		r.setNonstopRouting(false)
		source, alternative := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
		prefixes := generatePrefixes(0, 1000)
		source.announcePrefixes(prefixes...)
		alternative.announceRoutes(alternative.buildAttributes(wire.AFIIPv4, 1), prefixes...)
		r.startRouter()
		waitForValue(t, "the alternative's route count", alternative.countRoutes, len(prefixes))
		source.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
		if hasTakeover {
			crash(r)
			time.Sleep(2 * time.Second)
			source.sendMessage(wire.EncodeAnnouncement(source.buildAttributes(wire.AFIIPv4), prefixes[:100]))
			time.Sleep(500 * time.Millisecond)
		}
		source.disconnectSession()
		time.Sleep(time.Second)
		source.setOptions(func(options *speakerOptions) {
			options.hasRestartBit, options.noForwardingBit, options.isOffline = true, true, false
		})
		waitUntil(t, defaultTimeout, "the reconnection", source.isEstablished)
		time.Sleep(10 * time.Second)
		staleCount := 0
		for _, portName := range r.getFIB() {
			if portName == source.port["name"] {
				staleCount++
			}
		}
		if staleCount > 0 {
			t.Errorf("%d stale routes still forward to the neighbor 10s after its OPEN without the F bit (restart refusal: %q)", staleCount, r.getNeighbor(source).RestartRefusal)
		}
	})
}

func TestOpenWithoutForwardingBitDuringRecovery(t *testing.T) { runForwardingBitScenario(t, true) }

func TestOpenWithoutForwardingBitDuringRecoveryControl(t *testing.T) {
	runForwardingBitScenario(t, false)
}
