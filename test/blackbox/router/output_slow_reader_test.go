//go:build blackbox

package router

import (
	"context"
	"sync"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

func TestHardResetReachesSlowReader(t *testing.T)        { checkHardReset(t, 20_000, 0) }
func TestHardResetReachesPacedNeighbor(t *testing.T)     { checkHardReset(t, 0, 0.2) }
func TestHardResetReachesSlowReaderControl(t *testing.T) { checkHardReset(t, 2_000_000, 0) }

func checkHardReset(t *testing.T, readBytesPerSecond int, bandwidthMbps float64) {
	const routeCount = 50_000
	r := newRouter(t)
	source := r.addSpeaker(64501, speakerOptions{})
	for index, prefix := range generatePrefixes(0, routeCount) {
		source.announceRoutes(source.buildAttributes(wire.AFIIPv4, uint32(4200000000+index)), prefix)
	}
	reader := r.addSpeaker(64510, speakerOptions{isOffline: true, readBytesPerSecond: readBytesPerSecond})
	if bandwidthMbps > 0 {
		reader.port["bgp_bandwidth_mbps"] = bandwidthMbps
	}
	r.startRouter()
	waitForValue(t, "FIB size", r.countFIBEntries, routeCount)
	reader.setOffline(false)
	waitUntil(t, defaultTimeout, "500 routes", func() bool { return reader.countRoutes() >= 500 })
	reader.setOffline(true)

	r.runCommand("clear", "bgp", reader.link.peerIPv4.String(), "hard")
	waitUntil(t, 3*time.Minute, "the end of the session", func() bool { return !reader.isEstablished() })
	if notificationCount, retainedCount := reader.countNotifications(), reader.countRoutes(); notificationCount != 1 || retainedCount != 0 {
		t.Errorf("the neighbor has %d NOTIFICATIONs and retains %d routes, expected 1 and 0", notificationCount, retainedCount)
	}
}

func TestSlowReaderGetsEveryChangeDuringChurn(t *testing.T)        { checkChangeDuringChurn(t, 30_000) }
func TestSlowReaderGetsEveryChangeDuringChurnControl(t *testing.T) { checkChangeDuringChurn(t, 0) }

// The churn covers 600 prefixes, so one pass over all changed prefixes is under 60 kB.
func checkChangeDuringChurn(t *testing.T, readBytesPerSecond int) {
	r := newRouter(t)
	sources := []*churnSource{
		newChurnSource(r.addSpeaker(64501, speakerOptions{}), 1),
		newChurnSource(r.addSpeaker(64502, speakerOptions{}), 2),
	}
	stableSource := r.addSpeaker(64504, speakerOptions{})
	reader := r.addSpeaker(64503, speakerOptions{readBytesPerSecond: readBytesPerSecond})
	r.startRouter()

	churnedPrefixes := append(generatePrefixes(0, 300), generateIPv6Prefixes(0, 300)...)
	churnContext, stopChurn := context.WithCancel(t.Context())
	var churnLoops sync.WaitGroup
	defer churnLoops.Wait()
	defer stopChurn()
	for _, source := range sources {
		churnLoops.Go(func() {
			for ; churnContext.Err() == nil; time.Sleep(500 * time.Microsecond) {
				source.changeRandomPrefix(churnedPrefixes)
			}
		})
	}
	time.Sleep(20 * time.Second)

	start := time.Now()
	newPrefixes := append(generatePrefixes(5000, 1), generateIPv6Prefixes(5000, 1)...)
	for _, prefix := range newPrefixes {
		stableSource.announcePrefixes(prefix)
	}
	for _, prefix := range newPrefixes {
		if !pollCondition(time.Until(start.Add(90*time.Second)), func() bool { return reader.getRoute(prefix) != nil }) {
			t.Errorf("the neighbor lacks %v after 90 s", prefix)
		}
		t.Logf("%v: %v", prefix, time.Since(start))
	}
	start = time.Now()
	r.killProcesses(processorNames[1-r.getRedundancy().Slot])
	time.Sleep(time.Second)
	r.waitUntilReady()
	t.Logf("ready after %v", time.Since(start))
}

func TestPartialUpdateDoesNotBlockProtection(t *testing.T)        { checkProtection(t, 30) }
func TestPartialUpdateDoesNotBlockProtectionControl(t *testing.T) { checkProtection(t, 0) }

func checkProtection(t *testing.T, sentByteCount int) {
	r := newRouter(t)
	// With this hold time, the source writes no KEEPALIVE behind the partial UPDATE.
	options := speakerOptions{holdTime: 10 * time.Minute}
	source := r.addSpeaker(64501, options)
	source.neighbor["hold_time"] = options.holdTime.String()
	r.startRouter()
	r.waitUntilReady()
	source.sendMessage(wire.EncodeAnnouncement(source.buildAttributes(wire.AFIIPv4, 64540), generatePrefixes(0, 50))[:sentByteCount])
	time.Sleep(300 * time.Millisecond)
	r.forceTakeover()
}
