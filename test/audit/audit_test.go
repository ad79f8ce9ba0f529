//go:build audit

package audit

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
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
	waitWithTimeout(t, waitTimeout, description, condition)
}

func waitWithTimeout(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := getTime() + timeout; !condition(); time.Sleep(pollInterval) {
		if getTime() > deadline {
			t.Fatalf("timeout of %s while waiting until %s", timeout, description)
		}
	}
}

func sleepUntil(end time.Duration) { time.Sleep(end - getTime()) }

// testbed is one router, or a backbone, and its clients. All steps share it.
type testbed struct {
	routers []*router
	// backbone is nil without -backbone.
	backbone *backbone
	speakers []*speaker
	bfdPeers []*bfdPeer
	versions []uint32
	prober   prober
	client   configClient
	events   recorder[event]

	config           routingConfig
	isStepUnfinished bool
}

func TestAudit(t *testing.T) {
	if *neighborCount < 10 || *neighborCount > 64 || *prefixCount < 10_000 || *gracePeriod < 40*time.Second || *gracePeriod%(4*time.Second) != 0 {
		t.Fatalf("-neighbors %d, -prefixes %d or -grace-period %s is out of range", *neighborCount, *prefixCount, *gracePeriod)
	}
	configureRuntime()
	bed := startTestbed(t)
	if *isBackbone {
		bed.runBackboneScenarios(t)
	} else {
		bed.newStep(t, mainEdge).run(startCold, false)
		bed.runScenarios(t, mainEdge, selectScenarios(bed.routers[mainEdge]))
	}
	for _, r := range bed.routers {
		r.checkPriorities(t)
	}
}

func (bed *testbed) runScenarios(t *testing.T, target int, selected []scenario) {
	for _, scenario := range selected {
		t.Run(scenario.name, func(t *testing.T) {
			for _, inject := range scenario.steps {
				bed.newStep(t, target).run(inject, scenario.traits&isQuiet != 0)
			}
		})
		if bed.isStepUnfinished {
			t.Fatalf("scenario %s left the router in an unknown state", scenario.name)
		}
	}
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
	bed := &testbed{versions: make([]uint32, *prefixCount)}
	bed.prober.arrivals = make([]recorder[arrival], *neighborCount)
	openLink := openTunnelLink
	if buildExecutable(t); *isBackbone {
		bed.startBackbone(t)
		openLink = bed.backbone.openLink
	} else {
		bed.routers = []*router{newRouter(mainEdge, nil)}
		bed.routers[mainEdge].start(t)
	}
	for index := range *neighborCount {
		link := openLink(t, index)
		s := newSpeaker(index, &bed.events, bed.versions)
		if s.namespace = link.namespace; *isBackbone && *nonstopRouting && withoutGracefulRestart.contains(index) {
			s.behavior = omitGracefulRestart
		}
		go s.runListener(link.listener)
		peer := &bfdPeer{socket: link.bfdSender, receiver: link.bfdReceiver, state: bfdDown, onFailure: func(cause string) {
			bed.events.add(event{Time: getTime(), Kind: bfdFailed, Neighbor: index, Detail: cause})
			s.helper.dropSession("BFD failed")
			s.disconnect()
		}}
		bed.speakers, bed.bfdPeers = append(bed.speakers, s), append(bed.bfdPeers, peer)
		bed.prober.sockets = append(bed.prober.sockets, link.packets)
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
	// router is the target of the faults and of the config writers.
	*router
	record *record
}

func (bed *testbed) newStep(t *testing.T, target int) *step {
	return &step{T: t, testbed: bed, router: bed.routers[target], record: newRecord(*neighborCount)}
}

// withTarget returns the same step, for faults of another router.
func (s *step) withTarget(target int) *step {
	return &step{s.T, s.testbed, s.routers[target], s.record}
}

func (s *step) run(inject func(*step), isQuiet bool) {
	s.isStepUnfinished, s.client.router, s.record.IsQuiet = true, s.router, isQuiet
	for neighbor := range s.record.Routers {
		s.record.Routers[neighbor] = getRouterIndex(neighbor)
	}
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
	s.observeCards(observing, &observers)
	changeCount, start := 0, getTime()
	if !isQuiet {
		for range writerCount {
			load.Go(func() { s.client.runWriter(loading) })
		}
		load.Go(func() { changeCount = runChurn(loading, s.speakers) })
	}

	time.Sleep(loadMargin)
	inject(s)
	if s.waitForTransfers(); *isBackbone {
		s.waitForBackbone()
	}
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

func (s *step) observeCards(ctx context.Context, observers *sync.WaitGroup) {
	totalCount := getCardIndex(len(s.routers), 0)
	s.record.CardSamples, s.record.ForwardingCPUs = make([][]cardSample, totalCount), slices.Repeat([]int{noCPU}, totalCount)
	for _, r := range s.routers {
		for slot := range getCardCount(r.index) {
			card, index := firstCard+process(slot), getCardIndex(r.index, slot)
			observers.Go(func() { s.record.CardSamples[index] = r.pollCard(ctx, card) })
			if s.routers[mainEdge].history != nil { // Before the first step, the cards may not have started.
				pollCPU := r.newCPUPoller(ctx, s.T, card)
				observers.Go(func() { s.record.ForwardingCPUs[index] = pollCPU() })
			}
		}
	}
}

// getTransferTimeout is longer in the cold start of a backbone, for which no time is promised.
func (s *step) getTransferTimeout() time.Duration {
	if s.record.IsColdStart {
		return coldStartTimeout
	}
	return waitTimeout
}

func (s *step) waitForTransfers() {
	s.waitForNeighbors("has sent its table", func(index int) bool { return s.speakers[index].hasFinishedTransfer() })
}

func (s *step) waitForNeighbors(description string, condition func(index int) bool) {
	waitWithTimeout(s.T, s.getTransferTimeout(), "every neighbor "+description, func() bool {
		return !slices.ContainsFunc(s.speakers, func(neighbor *speaker) bool {
			index := neighbor.index
			return !s.routers[getRouterIndex(index)].hasNoProcessor && !s.config.removed.contains(index) && !condition(index)
		})
	})
}

// compareTables compares the neighbors and the cards with a cold start.
func (s *step) compareTables() []string {
	announced, isEstablished := make([][]path, *neighborCount), make([]bool, *neighborCount)
	for index, neighbor := range s.speakers {
		announced[index], isEstablished[index] = neighbor.getAnnouncements()
	}
	best := selectRoutes(announced, s.config, len(s.routers))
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
			startComparison(func() string { return neighbor.helper.compareRoutes(best[getRouterIndex(index)], s.versions, s.config) })
		}
	}
	for _, r := range s.routers {
		if r.hasNoProcessor { // Steps leave a router so only once its routes have expired.
			clear(best[r.index])
		}
		for slot := range process(getCardCount(r.index)) {
			startComparison(func() string { return r.compareCard(s.Context(), firstCard+slot, best[r.index]) })
		}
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
		var entries []struct {
			revision
			Comment string
		}
		if status := s.callAPI(commandTimeout, active, "/v1/config/history", nil, &entries); status != http.StatusOK {
			s.Fatalf("the config history has status %d", status)
		}
		for _, entry := range entries {
			if s.history = append(s.history, entry.revision); strings.Contains(entry.Comment, drainComment) {
				s.record.DrainRevisions = append(s.record.DrainRevisions, entry.Revision)
			}
		}
	}
	s.record.History, s.record.Events = s.history, s.events.takeAll()
	if *isBackbone {
		s.record.LinkEvents = s.backbone.events.takeAll()
	}
	for index, peer := range s.bfdPeers {
		s.record.Receptions = append(s.record.Receptions, s.speakers[index].helper.takeReception())
		s.record.BFDGaps = append(s.record.BFDGaps, peer.takeLongestGap())
	}
}

func (s *step) checkRecord() {
	hasFailed := false
	for _, name := range slices.Sorted(maps.Keys(checks)) {
		var v verdict
		if measurement := checks[name](s.record, &v); measurement != "" {
			s.Logf("  %-14s %s", name, measurement)
		}
		if isControl := slices.Contains(s.record.ControlledChecks, name); isControl && v.violationCount == 0 {
			s.Errorf("%s has no violation, expected at least one in this control", name)
		} else if !isControl && v.violationCount > 0 {
			hasFailed = true
			s.Errorf("%s has %d violations, first: %q", name, v.violationCount, v.violations)
		}
	}
	if hasFailed {
		encoded, err := json.Marshal(s.record)
		requireNoError(s.T, err)
		name := fmt.Sprintf("record-%.0fs.json", s.record.SettleTime.Seconds())
		requireNoError(s.T, os.WriteFile(filepath.Join(s.ArtifactDir(), name), encoded, 0o600))
	}
}
