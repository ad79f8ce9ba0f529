//go:build audit

package audit

import (
	"context"
	"encoding/json"
	"flag"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"
)

var (
	neighborCount  = flag.Int("neighbors", 60, "number of neighbors, from 10 to 64")
	prefixCount    = flag.Int("prefixes", 1_000_000, "number of prefixes, at least 10,000")
	churnRate      = flag.Int("churn", 20_000, "route changes per second")
	gracePeriod    = flag.Duration("grace-period", 40*time.Second, "the router's grace period, a multiple of 4s and at least 40s")
	nonstopRouting = flag.Bool("nonstop-routing", true, "false audits graceful restart alone")
	executable     = flag.String("executable", "", "path of nsfr (default: a new release build)")
	upgradeFrom    = flag.String("upgrade-from", "", "path of an earlier release, which the router runs until it is upgraded")
	routerCPUs     = flag.String("router-cpus", "", "CPU list of the router, as for taskset (default: that of the test)")
)

const (
	pollInterval = 5 * time.Millisecond
	waitTimeout  = 30 * time.Second
	// The documented times after which a stopped and a hung processor are detected.
	heartbeatTimeout, hangTimeout = time.Second, 6 * time.Second
	writerCount                   = 3
	// loadMargin is how long the load runs before a fault and after the last End-of-RIB.
	loadMargin = time.Second
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := getTime() + waitTimeout; !condition(); time.Sleep(pollInterval) {
		if getTime() > deadline {
			t.Fatalf("timeout of %s while waiting until %s", waitTimeout, description)
		}
	}
}

func sleepUntil(end time.Duration) { time.Sleep(end - getTime()) }

// testbed is one router and its clients. All steps share it.
type testbed struct {
	*router
	speakers []*speaker
	bfdPeers []*bfdPeer
	versions []uint32
	prober   prober
	client   configClient
	events   recorder[event]

	config           routingConfig
	history          []revision
	hasNoProcessor   bool
	isStepUnfinished bool
}

func TestAudit(t *testing.T) {
	if *neighborCount < 10 || *neighborCount > 64 || *prefixCount < 10_000 || *gracePeriod < 40*time.Second || *gracePeriod%(4*time.Second) != 0 {
		t.Fatalf("-neighbors %d, -prefixes %d or -grace-period %s is out of range", *neighborCount, *prefixCount, *gracePeriod)
	}
	configureRuntime()
	bed := startTestbed(t)
	(&step{T: t, testbed: bed}).run(startCold, false)
	for _, scenario := range selectScenarios(bed.router) {
		t.Run(scenario.name, func(t *testing.T) {
			for _, inject := range scenario.steps {
				(&step{T: t, testbed: bed}).run(inject, scenario.traits&isQuiet != 0)
			}
		})
		if bed.isStepUnfinished {
			t.Fatalf("scenario %s left the router in an unknown state", scenario.name)
		}
	}
	bed.checkPriorities(t)
}

// configureRuntime keeps probes and BFD from waiting for a speaker. Only the
// kernel schedules the speakers, the heap is faulted in before they start, and
// garbage is collected between steps.
func configureRuntime() {
	const heapBytesPerRoute = 20
	runtime.GOMAXPROCS(2**neighborCount + 32)
	debug.SetGCPercent(-1)
	runtime.KeepAlive(slices.Repeat([]byte{1}, heapBytesPerRoute*getRouteCount()))
	runtime.GC()
}

func startTestbed(t *testing.T) *testbed {
	bed := &testbed{router: startRouter(t), versions: make([]uint32, *prefixCount)}
	bed.client.router, bed.prober.arrivals = bed.router, make([]recorder[arrival], *neighborCount)
	for index := range *neighborCount {
		listener, err := net.Listen("tcp", getNeighborEndpoint(index, bgpPort).String())
		requireNoError(t, err)
		t.Cleanup(func() { listener.Close() })
		s := newSpeaker(index, &bed.events, bed.versions)
		go s.runListener(listener)
		peer := &bfdPeer{socket: listenUDP(t, index, bfdPort), state: bfdDown, onFailure: func(cause string) {
			bed.events.add(event{Time: getTime(), Kind: bfdFailed, Neighbor: index, Detail: cause})
			s.helper.dropSession("BFD failed")
			s.disconnect()
		}}
		bed.speakers, bed.bfdPeers = append(bed.speakers, s), append(bed.bfdPeers, peer)
		bed.prober.sockets = append(bed.prober.sockets, listenUDP(t, index, packetPort))
	}
	for index := range *neighborCount {
		go bed.speakers[index].run(t.Context())
		go bed.bfdPeers[index].runSender(t.Context())
		go bed.bfdPeers[index].runReceiver()
		go bed.prober.runReceiver(index)
	}
	return bed
}

// step is one fault under load, from one converged state to the next.
type step struct {
	*testing.T
	*testbed
	record *record
}

func (s *step) run(inject func(*step), isQuiet bool) {
	s.record, s.isStepUnfinished = newRecord(*neighborCount), true
	s.record.IsQuiet = isQuiet
	s.retireRoutes(0)
	s.restrictNeighbors(s.config.restricted)
	for _, neighbor := range s.speakers {
		neighbor.isQuiet.Store(isQuiet)
	}
	var observers, load sync.WaitGroup
	observing, stopObservers := context.WithCancel(s.Context())
	defer stopObservers()
	loading, stopLoad := context.WithCancel(observing)
	defer stopLoad()
	flows := makeFlows()
	observers.Go(func() { s.record.Flows = s.prober.runFlows(observing, flows) })
	observers.Go(func() { s.record.Stalls = pollStalls(observing, s.T) })
	for slot := range cardCount {
		observers.Go(func() { s.record.CardSamples[slot] = s.pollCard(observing, firstCard+process(slot)) })
		s.record.ForwardingCPUs[slot] = noCPU
		if s.history != nil { // Before the first step, the cards may not have started.
			pollCPU := s.newCPUPoller(observing, s.T, firstCard+process(slot))
			observers.Go(func() { s.record.ForwardingCPUs[slot] = pollCPU() })
		}
	}
	changeCount, start := 0, getTime()
	if !isQuiet {
		for range writerCount {
			load.Go(func() { s.client.runWriter(loading) })
		}
		load.Go(func() { changeCount = runChurn(loading, s.speakers) })
	}

	time.Sleep(loadMargin)
	inject(s)
	s.waitForTransfers()
	s.record.SettleTime = getTime()
	time.Sleep(loadMargin)
	stopLoad()
	load.Wait()
	s.Logf("%d route changes from %s to %s", changeCount, roundTime(start), roundTime(s.record.SettleTime+loadMargin))

	// A match ends the step early. Only a difference at the time limit counts.
	time.Sleep(loadMargin / 2)
	if s.record.Differences = s.compareTables(); len(s.record.Differences) > 0 {
		sleepUntil(s.record.SettleTime + maxConvergenceTime)
		s.record.Differences = s.compareTables()
	}
	sleepUntil(s.record.SettleTime + maxWithdrawalDelay + maxOutage) // Probes must outlast the limit of an expiry.
	s.waitForNeighbors("has BFD up", func(index int) bool { return s.bfdPeers[index].isUp() })
	stopObservers()
	observers.Wait()
	s.finishRecord()
	s.checkRecord()
	s.isStepUnfinished = false
	runtime.GC()
}

func (s *step) waitForTransfers() {
	s.waitForNeighbors("has sent its table", func(index int) bool { return s.speakers[index].hasFinishedTransfer() })
}

func (s *step) waitForNeighbors(description string, condition func(index int) bool) {
	waitUntil(s.T, "every neighbor "+description, func() bool {
		return s.hasNoProcessor || !slices.ContainsFunc(s.speakers, func(neighbor *speaker) bool {
			return !s.config.removed.contains(neighbor.index) && !condition(neighbor.index)
		})
	})
}

// compareTables compares the neighbors and the cards with a cold start.
func (s *step) compareTables() []string {
	announced, isEstablished := make([][]path, *neighborCount), make([]bool, *neighborCount)
	for index, neighbor := range s.speakers {
		announced[index], isEstablished[index] = neighbor.getAnnouncements()
	}
	best := selectRoutes(announced, s.config.demoted)
	var differences recorder[string]
	var comparisons sync.WaitGroup
	startComparison := func(compare func() string) {
		comparisons.Go(func() {
			lowerThreadPriority()
			if difference := compare(); difference != "" {
				differences.add(difference)
			}
		})
	}
	for index, neighbor := range s.speakers {
		if isEstablished[index] {
			startComparison(func() string { return neighbor.helper.compareRoutes(best, s.versions, s.config) })
		}
	}
	for slot := range process(cardCount) {
		startComparison(func() string { return s.compareCard(s.Context(), firstCard+slot, best) })
	}
	comparisons.Wait()
	return differences.takeAll()
}

func (s *step) finishRecord() {
	s.record.PreviousHistory = s.history
	// Without a processor there is no history, and the next step checks the operations.
	if !s.hasNoProcessor {
		active, _ := s.waitForStandby(s.T)
		s.history, s.record.Operations = nil, s.client.operations.takeAll()
		if status := s.callAPI(commandTimeout, active, "/v1/config/history", nil, &s.history); status != http.StatusOK {
			s.Fatalf("the config history has status %d", status)
		}
	}
	s.record.History, s.record.Events = s.history, s.events.takeAll()
	for index, peer := range s.bfdPeers {
		s.record.Receptions = append(s.record.Receptions, s.speakers[index].helper.takeReception())
		s.record.BFDGaps = append(s.record.BFDGaps, peer.takeLongestGap())
	}
}

func (s *step) checkRecord() {
	hadFailed := s.Failed()
	for _, name := range slices.Sorted(maps.Keys(checks)) {
		var v verdict
		if s.Logf("  %-14s %s", name, checks[name](s.record, &v)); v.violationCount > 0 {
			s.Errorf("%s has %d violations, first: %q", name, v.violationCount, v.violations)
		}
	}
	if s.Failed() && !hadFailed {
		encoded, err := json.Marshal(s.record)
		requireNoError(s.T, err)
		requireNoError(s.T, os.WriteFile(filepath.Join(s.ArtifactDir(), "record.json"), encoded, 0o600))
	}
}
