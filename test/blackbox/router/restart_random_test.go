//go:build blackbox

package router

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var (
	firstSeed    = flag.Int("first-seed", 1, "seed of the first router of TestRandomRestartFaults")
	seedCount    = flag.Int("seed-count", 1, "number of routers of TestRandomRestartFaults")
	episodeCount = flag.Int("episode-count", 10, "number of fault episodes for each router")
	prefixCount  = flag.Int("prefix-count", 300, "number of IPv4 prefixes that the neighbors share")
)

const randomGracePeriod = 8 * time.Second

// modelSpeaker is a speaker with a table that the model reads.
type modelSpeaker struct {
	*speaker
	name string
	bfd  *bfdPeer
	// tableMutex guards the following fields, and orders UPDATEs with the changes of paths.
	tableMutex sync.Mutex
	paths      map[netip.Prefix][]uint32
	// A transfer pauses after pauseFraction of the table until resumeTime.
	pauseFraction float64
	resumeTime    time.Time
	sessionCount  int
	isTransferred bool
	// markers holds the prefixes that only the current session announces.
	markers []netip.Prefix
}

type randomRun struct {
	*router
	random   *rand.Rand
	models   []*modelSpeaker
	prefixes []netip.Prefix
	probes   *prober
	// configRepairs undo the commits of an episode, and isDisruptive is set if it may lose unchanged routes.
	configRepairs []func()
	isDisruptive  bool

	mutex       sync.Mutex
	history     []string
	markerCount int
	// markerLossTimes holds the end of the session that announced each marker.
	markerLossTimes map[netip.Prefix]time.Time
}

func (run *randomRun) recordEvent(format string, arguments ...any) {
	run.mutex.Lock()
	defer run.mutex.Unlock()
	run.history = append(run.history, time.Now().Format("15:04:05.000 ")+fmt.Sprintf(format, arguments...))
}

func (m *modelSpeaker) sendPath(prefix netip.Prefix) {
	if path := m.paths[prefix]; path != nil {
		m.sendMessage(wire.EncodeAnnouncement(m.buildAttributes(wire.GetFamily(prefix), path...), []netip.Prefix{prefix}))
	} else {
		m.sendMessage(wire.EncodeWithdrawal(wire.GetFamily(prefix), []netip.Prefix{prefix}))
	}
}

func (run *randomRun) transferTable(m *modelSpeaker) {
	run.recordEvent("%s established", m.name)
	m.tableMutex.Lock()
	defer m.tableMutex.Unlock()
	if !m.isEstablished() {
		return
	}
	sessionCount := m.sessionCount
	run.mutex.Lock()
	run.markerCount++
	markers := append(generatePrefixes(500000+run.markerCount, 1), generateIPv6Prefixes(500000+run.markerCount, 1)...)
	run.mutex.Unlock()
	m.markers = append(m.markers, markers...)
	for _, marker := range markers {
		m.paths[marker] = []uint32{1}
		m.sendPath(marker)
	}
	prefixes := slices.Collect(maps.Keys(m.paths))
	pauseIndex := int(m.pauseFraction * float64(len(prefixes)))
	for index := 0; index <= len(prefixes); index++ {
		for index == pauseIndex && time.Now().Before(m.resumeTime) && m.sessionCount == sessionCount {
			m.tableMutex.Unlock()
			time.Sleep(20 * time.Millisecond)
			m.tableMutex.Lock()
		}
		if m.sessionCount != sessionCount {
			return
		}
		if index < len(prefixes) && m.paths[prefixes[index]] != nil {
			m.sendPath(prefixes[index])
		}
	}
	m.sendMessage(wire.EncodeWithdrawal(wire.AFIIPv4, nil))
	m.isTransferred = m.sendMessage(wire.EncodeWithdrawal(wire.AFIIPv6, nil))
	run.recordEvent("%s sent End-of-RIB", m.name)
}

func (run *randomRun) endSession(m *modelSpeaker) {
	lossTime := time.Now()
	run.recordEvent("%s disconnected", m.name)
	m.tableMutex.Lock()
	defer m.tableMutex.Unlock()
	m.sessionCount, m.isTransferred = m.sessionCount+1, false
	run.mutex.Lock()
	defer run.mutex.Unlock()
	for _, marker := range m.markers {
		delete(m.paths, marker)
		run.markerLossTimes[marker] = lossTime
		run.probes.resetFlows(marker)
	}
	m.markers = nil
}

func (run *randomRun) changePaths(m *modelSpeaker, count int) {
	m.tableMutex.Lock()
	defer m.tableMutex.Unlock()
	for range count {
		prefix := run.prefixes[run.random.IntN(len(run.prefixes))]
		if delete(m.paths, prefix); run.random.IntN(5) < 2 {
			m.paths[prefix] = slices.Repeat([]uint32{100 + run.random.Uint32N(3)}, 1+run.random.IntN(3))
		}
		m.sendPath(prefix)
	}
}

func (run *randomRun) drawDuration(maxSeconds float64) time.Duration {
	return time.Duration(run.random.Float64() * maxSeconds * float64(time.Second)).Round(time.Millisecond)
}

func (run *randomRun) planTransfer(m *modelSpeaker) string {
	m.tableMutex.Lock()
	defer m.tableMutex.Unlock()
	delay := run.drawDuration(11) * time.Duration(run.random.IntN(2))
	m.pauseFraction, m.resumeTime = []float64{0, 0.5, 1}[run.random.IntN(3)], time.Now().Add(delay)
	return fmt.Sprintf("pause at %v for %v", m.pauseFraction, delay)
}

// findActiveProcessor returns "" if no processor answers.
func (run *randomRun) findActiveProcessor() string {
	output, err := run.tryCommand("show", "redundancy", "--json")
	var status redundancyStatus
	if err != nil || json.Unmarshal(output, &status) != nil {
		return ""
	}
	return processorNames[status.Slot]
}

func (run *randomRun) trySignal(processName string, signal syscall.Signal) (pid int) {
	if pid, _ = run.readPID(processName); pid > 0 && syscall.Kill(pid, signal) == nil {
		return pid
	}
	return 0
}

// injectFault never disturbs the first two speakers or card 0, on which their ports are.
func (run *randomRun) injectFault(repairs *sync.WaitGroup) {
	m := run.models[2+run.random.IntN(len(run.models)-2)]
	name, address := m.name, m.link.peerIPv4.String()
	repairAfter := func(delay time.Duration, repair func()) { repairs.Go(func() { time.Sleep(delay); repair() }) }
	switch kind := run.random.IntN(30); {
	case kind >= 26:
		run.commitRandomChange(m)
	case kind == 25 && run.random.IntN(2) == 0:
		delay := randomGracePeriod - time.Second + run.drawDuration(2)
		run.recordEvent("FAULT no processor for %v", delay)
		run.isDisruptive = true
		run.setHeld(true, processorNames[:]...)
		for _, processor := range processorNames {
			run.trySignal(processor, syscall.SIGKILL)
		}
		time.Sleep(delay)
		run.setHeld(false, processorNames[:]...)
	case kind == 25:
		firstSlot := run.random.IntN(2)
		run.recordEvent("FAULT kill the cards from slot %d on", firstSlot)
		run.isDisruptive = true
		for slot := firstSlot; slot < run.cardCount; slot++ {
			run.trySignal(fmt.Sprintf("card-%d", slot), syscall.SIGKILL)
		}
	case kind == 24:
		run.recordEvent("FAULT terminate card-1")
		run.trySignal("card-1", syscall.SIGTERM)
	case kind >= 22:
		processor := processorNames[run.random.IntN(2)]
		run.recordEvent("FAULT terminate %s", processor)
		run.trySignal(processor, syscall.SIGTERM)
	case kind < 6:
		delay, lacksForwarding := run.drawDuration([]float64{0.3, 4, 10}[run.random.IntN(3)]), run.random.IntN(5) == 0
		run.recordEvent("FAULT %s restarts for %v, noForwardingBit %t, %s", name, delay, lacksForwarding, run.planTransfer(m))
		m.setOptions(func(options *speakerOptions) { options.hasRestartBit, options.noForwardingBit = true, lacksForwarding })
		m.disconnectSession()
		repairAfter(delay, func() { m.setOffline(false) })
	case kind < 8:
		delay := run.drawDuration(10)
		run.recordEvent("FAULT %s makes no connection for %v, %s", name, delay, run.planTransfer(m))
		m.setOffline(true)
		repairAfter(delay, func() { m.setOffline(false) })
	case kind < 12:
		if active := run.findActiveProcessor(); active != "" {
			run.recordEvent("FAULT kill %s", active)
			run.trySignal(active, syscall.SIGKILL)
		}
	case kind < 14:
		if active := run.findActiveProcessor(); active != "" {
			delay := run.drawDuration(2.5)
			if delay > 700*time.Millisecond {
				delay += 400 * time.Millisecond // TestResumeAtHeartbeatTimeout covers this interval.
			}
			run.recordEvent("FAULT pause %s for %v", active, delay)
			if pid := run.trySignal(active, syscall.SIGSTOP); pid > 0 {
				repairAfter(delay, func() { syscall.Kill(pid, syscall.SIGCONT) })
			}
		}
	case kind < 15:
		run.recordEvent("FAULT kill both processors")
		for _, processor := range processorNames {
			run.trySignal(processor, syscall.SIGKILL)
		}
	case kind < 17:
		run.recordEvent("FAULT switchover")
		run.tryCommand("switchover", "--force")
	case kind < 18:
		mode := []string{"soft", "graceful", "hard"}[run.random.IntN(3)]
		run.recordEvent("FAULT clear %s %s, %s", name, mode, run.planTransfer(m))
		run.tryCommand("clear", "bgp", address, mode)
	case kind < 19:
		card := fmt.Sprintf("card-%d", 1+run.random.IntN(run.cardCount-1))
		run.recordEvent("FAULT kill %s", card)
		run.trySignal(card, syscall.SIGKILL)
	case kind < 20:
		card, delay := fmt.Sprintf("card-%d", 1+run.random.IntN(run.cardCount-1)), run.drawDuration(4)
		run.recordEvent("FAULT pause %s for %v", card, delay)
		if pid := run.trySignal(card, syscall.SIGSTOP); pid > 0 {
			repairAfter(delay, func() { syscall.Kill(pid, syscall.SIGCONT) })
		}
	case m.bfd != nil && run.random.IntN(2) == 0:
		delay := 700*time.Millisecond + run.drawDuration(3)
		run.recordEvent("FAULT stop BFD of %s for %v", name, delay)
		m.bfd.setStopped(true)
		repairAfter(delay, func() { m.bfd.setStopped(false) })
	default:
		receiver := run.models[run.random.IntN(len(run.models))]
		run.recordEvent("ROUTE-REFRESH from %s", receiver.name)
		receiver.sendMessage(wire.EncodeMessage(wire.MessageRouteRefresh, []byte{0, wire.AFIIPv4, 0, wire.SAFIUnicast}))
	}
}

// commitRandomChange ignores a refusal, because the next commit includes the change.
func (run *randomRun) commitRandomChange(m *modelSpeaker) {
	kind := []string{"disable port", "move port", "remove neighbor", "reject imports", "reject exports", "toggle nonstop routing", "drop IPv6", "disable BFD"}[run.random.IntN(8)]
	replaceField := func(target fields, key string, value any) {
		if previous, isSet := target[key]; target != nil {
			target[key] = value
			run.configRepairs = append(run.configRepairs, func() {
				if delete(target, key); isSet {
					target[key] = previous
				}
			})
		}
	}
	switch neighbor := m.neighbor; kind {
	case "disable port":
		replaceField(m.port, "disabled", true)
	case "move port":
		m.port["card"] = run.random.IntN(run.cardCount)
	case "remove neighbor":
		m.neighbor, run.configRepairs = nil, append(run.configRepairs, func() { m.neighbor = neighbor })
	case "reject imports":
		replaceField(neighbor, "import", "reject")
	case "reject exports":
		replaceField(neighbor, "export", "reject")
	case "drop IPv6":
		replaceField(neighbor, "families", []string{"ipv4"})
	case "disable BFD":
		replaceField(m.port, "bfd", fields{"disabled": true})
	default:
		run.setNonstopRouting(run.random.IntN(3) > 0)
	}
	run.recordEvent("FAULT commit: %s of %s", kind, m.name)
	_, err := run.tryCommand("config", "commit", "--timeout", "2s", run.writeConfig())
	run.recordEvent("commit result: %v", err)
}

// listModelDifferences compares every FIB and every speaker with a cold start from the speakers' tables.
func (run *randomRun) listModelDifferences() (differences []string) {
	sources, paths := map[netip.Prefix][]*modelSpeaker{}, map[*modelSpeaker]map[netip.Prefix][]uint32{}
	for _, m := range run.models {
		m.tableMutex.Lock()
		paths[m] = maps.Clone(m.paths)
		m.tableMutex.Unlock()
		for prefix := range paths[m] {
			sources[prefix] = append(sources[prefix], m)
		}
	}
	expected := map[netip.Prefix]fibEntry{}
	for prefix, candidates := range sources {
		slices.SortStableFunc(candidates, func(a, b *modelSpeaker) int { return len(paths[a][prefix]) - len(paths[b][prefix]) })
		entry := fibEntry{Prefix: prefix, Port: candidates[0].name}
		if len(candidates) > 1 {
			entry.Backup = candidates[1].name
		}
		expected[prefix] = entry
	}
	for slot := range run.cardCount {
		output, err := run.tryCommand("show", "fib", "--card", fmt.Sprint(slot), "--json")
		if err != nil {
			return []string{err.Error()}
		}
		remaining := maps.Clone(expected)
		for line := range strings.Lines(string(output)) {
			var entry fibEntry
			json.Unmarshal([]byte(line), &entry)
			if delete(remaining, entry.Prefix); entry != expected[entry.Prefix] {
				differences = append(differences, fmt.Sprintf("card %d has %+v, expected %+v", slot, entry, expected[entry.Prefix]))
			}
		}
		for _, entry := range remaining {
			differences = append(differences, fmt.Sprintf("card %d lacks %+v", slot, entry))
		}
	}
	for _, m := range run.models {
		routes := readState(m.speaker, func(state *speakerState) map[netip.Prefix]wire.AttributeSet { return maps.Clone(state.Routes) })
		if staleCount := m.countRoutes() - m.countNonStaleRoutes(); staleCount > 0 {
			differences = append(differences, fmt.Sprintf("%s has %d stale routes", m.name, staleCount))
		}
		for prefix, candidates := range sources {
			if best := candidates[0]; best != m {
				actual, _ := wire.ParseASPath(4, routes[prefix][wire.AttributeASPath].Value)
				if path := append([]uint32{routerAS, best.as}, paths[best][prefix]...); !slices.Equal(actual, path) {
					differences = append(differences, fmt.Sprintf("%s has %v with AS_PATH %v, expected %v", m.name, prefix, actual, path))
				}
				delete(routes, prefix)
			}
		}
		for prefix, attributes := range routes {
			actual, _ := wire.ParseASPath(4, attributes[wire.AttributeASPath].Value)
			differences = append(differences, fmt.Sprintf("%s has %v with AS_PATH %v, expected no route (FIB: %+v)", m.name, prefix, actual, expected[prefix]))
		}
	}
	return differences
}

func (run *randomRun) areTablesTransferred() bool {
	return !slices.ContainsFunc(run.models, func(m *modelSpeaker) bool {
		m.tableMutex.Lock()
		defer m.tableMutex.Unlock()
		return !m.isTransferred
	})
}

type cardStatus struct {
	Ready bool
	Ports []struct {
		Name, Reason string
		Up           bool
	}
	Deadlines []struct{ Neighbor string }
}

func (run *randomRun) arePortsUp() bool {
	upCount := 0
	for _, card := range queryJSON[[]cardStatus](run.router, "show", "cards")[0] {
		for _, port := range card.Ports {
			if port.Up {
				upCount++
			}
		}
	}
	return upCount == len(run.models)
}

func (run *randomRun) runEpisode(stablePrefixes []netip.Prefix) {
	t := run.t
	run.probes.resetFlows(stablePrefixes...)
	run.isDisruptive = false
	readState(run.models[1].speaker, func(state *speakerState) bool { clear(state.deletionTimes); return true })
	var repairs sync.WaitGroup
	for range 2 + run.random.IntN(7) {
		stable := run.models[0]
		stable.tableMutex.Lock()
		if stable.isTransferred {
			stable.pauseFraction, stable.resumeTime = 0, time.Now().Add(run.drawDuration(2))
		}
		stable.tableMutex.Unlock()
		run.injectFault(&repairs)
		for range 2 {
			time.Sleep(run.drawDuration([]float64{0.02, 0.5, 2}[run.random.IntN(3)]))
			run.changePaths(run.models[run.random.IntN(len(run.models))], len(run.prefixes)/10)
		}
	}
	repairs.Wait()
	for _, repair := range slices.Backward(run.configRepairs) {
		repair()
	}
	run.configRepairs = nil
	waitUntil(t, time.Minute, "a commit", func() bool {
		_, err := run.tryCommand("config", "commit", run.writeConfig())
		return err == nil
	})
	run.recordEvent("config restored")
	time.Sleep(1500 * time.Millisecond)
	if !pollCondition(80*time.Second, func() bool { return run.areTablesTransferred() && run.arePortsUp() && run.areTablesTransferred() }) {
		t.Errorf("a session or port is still down 80s after the last fault\n%s%s", run.describeCommand("show", "bgp", "summary"), run.describeCommand("show", "cards"))
		return
	}
	var differences []string
	if !pollCondition(5*time.Second, func() bool { differences = run.listModelDifferences(); return len(differences) == 0 }) {
		t.Errorf("%d differences 5s after the last End-of-RIB:\n%s", len(differences), strings.Join(differences[:min(len(differences), 8)], "\n"))
		time.Sleep(2 * randomGracePeriod)
		t.Errorf("%d differences two grace periods later", len(run.listModelDifferences()))
	}
	run.waitUntilReady()
	if !pollCondition(3*time.Second, func() bool {
		return !slices.ContainsFunc(queryJSON[[]cardStatus](run.router, "show", "cards")[0], func(card cardStatus) bool { return len(card.Deadlines) > 0 })
	}) {
		t.Errorf("a card still has a deadline\n%s", run.describeCommand("show", "cards"))
	}
	for _, prefix := range stablePrefixes {
		if run.isDisruptive {
			break
		}
		if flow := run.probes.getStatistics(prefix); flow.sentCount-flow.receivedCounts["port-1"] > 2 {
			t.Errorf("probes for the unchanged route %v were lost or misrouted: %+v", prefix, flow)
		}
		if deletionTime := readState(run.models[1].speaker, func(state *speakerState) time.Time { return state.deletionTimes[prefix] }); !deletionTime.IsZero() {
			t.Errorf("the unchanged route %v was withdrawn at %s", prefix, deletionTime.Format("15:04:05.000"))
		}
	}
	run.mutex.Lock()
	lossTimes := maps.Clone(run.markerLossTimes)
	clear(run.markerLossTimes)
	run.mutex.Unlock()
	for marker, lossTime := range lossTimes {
		deletionTime := readState(run.models[1].speaker, func(state *speakerState) time.Time { return state.deletionTimes[marker] })
		forwarded, advertised := run.probes.getStatistics(marker).lastReceiveTime.Sub(lossTime), deletionTime.Sub(lossTime)
		if run.isDisruptive {
			advertised = 0
		}
		if max(forwarded, advertised) > randomGracePeriod+2*time.Second {
			t.Errorf("%v, stale since %s, was forwarded for %v and advertised for %v", marker, lossTime.Format("15:04:05.000"), forwarded, advertised)
		}
		run.probes.removeFlow(marker)
	}
	for _, m := range run.models {
		m.setOptions(func(options *speakerOptions) { options.hasRestartBit, options.noForwardingBit = false, false })
	}
	logPaths, _ := filepath.Glob(run.getStatePath("*", "*log*"))
	for _, path := range logPaths {
		if text, _ := os.ReadFile(path); strings.Contains(string(text), "goroutine ") {
			t.Errorf("%s contains a stack trace", path)
		}
	}
}

// TestRandomRestartFaults restarts neighbors, processors and cards at random. After each episode it compares
// the router with a model, and checks the lifetime of stale routes and the continuity of unchanged ones.
func TestRandomRestartFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			run := &randomRun{router: newRouter(t), random: rand.New(rand.NewPCG(uint64(seed), 0)), markerLossTimes: map[netip.Prefix]time.Time{}}
			run.setCardCount(4)
			run.setGracePeriod(randomGracePeriod)
			run.setNonstopRouting(seed%3 != 0)
			run.prefixes = append(generatePrefixes(0, *prefixCount), generateIPv6Prefixes(0, *prefixCount/3)...)
			for index := range 6 {
				options := speakerOptions{isHelperOnly: index < 2}
				if index >= 2 {
					options.noNotificationBit, options.noBFDCBit = run.random.IntN(3) == 0, run.random.IntN(2) == 0
					options.restartTime = []time.Duration{3 * time.Second, 120 * time.Second}[run.random.IntN(2)]
					options.noGracefulRestart = run.random.IntN(8) == 0
				}
				m := &modelSpeaker{paths: map[netip.Prefix][]uint32{}}
				options.onEstablished, options.onDisconnect = func() { run.transferTable(m) }, func() { run.endSession(m) }
				m.speaker = run.addSpeaker(uint32(64501+index), options)
				m.name = m.port["name"].(string)
				if m.port["card"] = max(index-2, 0); index >= 2 && run.random.IntN(3) == 0 {
					m.bfd = m.addBFDPeer(100 * time.Millisecond)
				}
				run.models = append(run.models, m)
				run.changePaths(m, 2*len(run.prefixes))
			}
			stablePrefixes := append(generatePrefixes(400000, 2), generateIPv6Prefixes(400000, 1)...)
			for _, prefix := range stablePrefixes {
				run.models[0].paths[prefix] = []uint32{1}
			}
			run.models[2].paths[stablePrefixes[1]] = []uint32{1, 1}
			run.probes = run.startProber(run.models[1].speaker, 25*time.Millisecond)
			run.startRouter()
			waitUntil(t, time.Minute, "the first transfers", func() bool { return run.areTablesTransferred() && len(run.listModelDifferences()) == 0 })
			episodeIndex := 0
			defer func() {
				t.Logf("%d episodes", episodeIndex)
				for index := 0; t.Failed() && index < len(run.models); index++ {
					m := run.models[index]
					options := m.getOptions()
					t.Logf("%s: card %v, restartTime %v, noNotificationBit %t, noGracefulRestart %t, BFD %t, noBFDCBit %t",
						m.name, m.port["card"], options.restartTime, options.noNotificationBit, options.noGracefulRestart, m.bfd != nil, options.noBFDCBit)
				}
				if run.mutex.Lock(); t.Failed() {
					t.Log("\n" + strings.Join(run.history, "\n"))
				}
				run.mutex.Unlock()
			}()
			for ; episodeIndex < *episodeCount && !t.Failed(); episodeIndex++ {
				run.mutex.Lock()
				run.history = nil
				run.mutex.Unlock()
				run.runEpisode(stablePrefixes)
			}
		})
	}
}
