//go:build blackbox

package router

import (
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// TestStalledReaderBlocksImport has a neighbor that stops reading while it holds 3,500,000 leaked
// prefixes. The leak is withdrawn, and another neighbor announces 2,000,000 other prefixes.
func TestStalledReaderBlocksImport(t *testing.T) { runLeakWithReader(t, true) }

// TestStalledReaderBlocksImportControl keeps reading.
func TestStalledReaderBlocksImportControl(t *testing.T) { runLeakWithReader(t, false) }

func runLeakWithReader(t *testing.T, isStalled bool) {
	const leakedCount, tableCount = 3_500_000, 2_000_000
	r := newSerialRouter(t)
	leaker, transit := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{holdTime: 9 * time.Second})
	reader, observer := r.addSpeaker(64503, speakerOptions{readBytesPerSecond: 1 << 30}), r.addSpeaker(64504, speakerOptions{})
	leaker.neighbor["export"], transit.neighbor["export"] = "reject", "reject"
	r.exportOnlyProbePrefix(observer)
	r.startRouter()
	leaked := generatePrefixes(tableCount, leakedCount)
	leaker.sendGroups(leaked, prefixesPerUpdate, func(int) wire.AttributeSet { return leaker.buildAttributes(wire.AFIIPv4) })
	waitUntil(t, time.Minute, "the leak at the reader", func() bool { return reader.countRoutes() == leakedCount })
	reader.setOptions(func(options *speakerOptions) { options.isReadPaused = isStalled })
	// This change fills the reader's socket buffers.
	leaker.sendFullTable(leaked[:600_000])
	r.waitUntilIdle()
	leaker.sendWithdrawals(leaked)
	r.waitForPathCount(time.Minute, 0)
	r.waitUntilIdle()

	probePrefix := netip.MustParsePrefix("198.51.100.0/24")
	transit.announcePrefixes(probePrefix)
	observer.waitForRoute(probePrefix)
	start := time.Now()
	transit.sendGroups(generatePrefixes(0, tableCount), prefixesPerUpdate, func(int) wire.AttributeSet { return transit.buildAttributes(wire.AFIIPv4) })
	transit.withdrawPrefixes(probePrefix)
	if !pollCondition(30*time.Second, func() bool { return r.countPaths() == tableCount && observer.getRoute(probePrefix) == nil }) {
		assertEqual(t, "the presence of the withdrawn route at the observer", observer.getRoute(probePrefix) != nil, false)
		t.Errorf("the RIB has %d paths after %v, expected %d\n%s", r.countPaths(), time.Since(start), tableCount, r.describeCommand("show", "bgp", "summary"))
		reader.setOptions(func(options *speakerOptions) { options.isReadPaused = false })
		start = time.Now()
		r.waitForPathCount(time.Minute, tableCount)
		t.Logf("the import finished %v after the reader resumed", time.Since(start))
	}
}

// TestPausedStandbyResetsHealthyNeighbor pauses a new standby during its copy. A neighbor with about
// 10 MB of attribute sets and a limit of 24 MiB meanwhile changes 20,000 routes a second.
func TestPausedStandbyResetsHealthyNeighbor(t *testing.T) { runChurnWithPausedStandby(t, true) }

// TestPausedStandbyResetsHealthyNeighborControl pauses the standby after its copy.
func TestPausedStandbyResetsHealthyNeighborControl(t *testing.T) { runChurnWithPausedStandby(t, false) }

func runChurnWithPausedStandby(t *testing.T, pausesDuringCopy bool) {
	const prefixCount, groupSize, changesPerStep, stepInterval = 1_000_000, 5, 2000, 100 * time.Millisecond
	r := newSerialRouter(t)
	feed := r.addSpeaker(64501, speakerOptions{})
	feed.neighbor["maximum_attribute_bytes"] = 24 * mebibyte
	r.startRouter()
	prefixes, setCount := generatePrefixes(0, prefixCount), 0
	buildNewSet := func(int) wire.AttributeSet {
		attributes := feed.buildAttributes(wire.AFIIPv4, 65000)
		setCount++
		attributes[wire.AttributeCommunities] = encodeCommunities(setCount, 11)
		return attributes
	}
	feed.sendGroups(prefixes, groupSize, buildNewSet)
	r.waitForPathCount(time.Minute, prefixCount)
	r.waitUntilIdle()
	r.waitUntilReady()
	t.Logf("attribute_bytes is %d", r.getSummary().Neighbors[0].AttributeBytes)

	activeSlot := r.getRedundancy().Slot
	standby := processorNames[1-activeSlot]
	if pausesDuringCopy {
		// The pause must begin while the active processor copies the neighbor's paths, and no documented
		// status identifies that phase. The reason in unprotected_sessions also covers the preceding copy
		// of the prefixes, and a pause on it reproduced the bug in only 1 of 3 runs. This test therefore
		// depends on a name in the goroutine profile. Update copyFunction if that function is renamed.
		const copyFunction = "(*feedWriter).writeFeed"
		r.killProcesses(standby)
		for deadline := time.Now().Add(defaultTimeout); !r.hasGoroutineIn(activeSlot, copyFunction); {
			if time.Now().After(deadline) {
				t.Fatalf("the goroutine profile did not show %s within %v; copyFunction must name the function that copies the paths", copyFunction, defaultTimeout)
			}
		}
	}
	pid, err := r.readPID(standby)
	if err != nil {
		t.Fatal(err)
	}
	syscall.Kill(pid, syscall.SIGSTOP)
	resume := sync.OnceFunc(func() { syscall.Kill(pid, syscall.SIGCONT) })
	defer resume()
	start := time.Now()
	for step := 1; time.Since(start) < 25*time.Second && feed.countDisconnects() == 0; step++ {
		feed.sendGroups(prefixes[:changesPerStep], 1, buildNewSet)
		time.Sleep(time.Until(start.Add(time.Duration(step) * stepInterval)))
	}
	status := r.getSummary().Neighbors[0]
	t.Logf("after %v: state %s, attribute_bytes %d, last_error %q", time.Since(start), status.State, status.AttributeBytes, status.LastError)
	resume()
	assertEqual(t, "the number of paths", r.countPaths(), prefixCount)
	feed.requireFirstSession()
}
