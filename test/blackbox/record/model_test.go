//go:build blackbox

package record

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
)

const maxSourceCount = 4

const (
	classStable   = iota // no source changes its route
	classAnchored        // the first source never changes its route
	classChurning        // each change has a new version
	classFlapping        // changes return to earlier attributes
)

// prefixPlan lists the speakers that may announce a prefix.
type prefixPlan struct {
	class   int
	sources []int
}

type traceEntry struct {
	time         time.Time
	speakerIndex int
	action       string
	route        receivedRoute
}

// prefixTrace is a ring buffer of the last events of one prefix.
type prefixTrace struct {
	mutex      sync.Mutex
	entries    [128]traceEntry
	entryCount int
}

func (r *router) tracePrefix(prefixIndex int, entry traceEntry) {
	if r.traces != nil {
		trace := &r.traces[prefixIndex]
		trace.mutex.Lock()
		trace.entries[trace.entryCount%len(trace.entries)] = entry
		trace.entryCount++
		trace.mutex.Unlock()
	}
}

func (r *router) describePrefix(prefixIndex, receiverIndex int) string {
	text := fmt.Sprintf("%v (class %d, sources %v)", getPrefix(prefixIndex), r.plans[prefixIndex].class, r.plans[prefixIndex].sources)
	if r.traces != nil {
		trace := &r.traces[prefixIndex]
		trace.mutex.Lock()
		defer trace.mutex.Unlock()
		for index := max(trace.entryCount-len(trace.entries), 0); index < trace.entryCount; index++ {
			if entry := trace.entries[index%len(trace.entries)]; entry.action == "sets" || entry.speakerIndex == receiverIndex {
				text += fmt.Sprintf("\n\t\t%s speaker %d %s %v", entry.time.Format(timeLayout), entry.speakerIndex, entry.action, entry.route)
			}
		}
	}
	return text
}

// lazyText defers formatting until a violation's text is kept.
type lazyText func() string

func (l lazyText) String() string { return l() }

// generateTables gives each block of 8 prefixes a random class and 1 to maxSourceCount sources.
func (r *router) generateTables(random *rand.Rand) {
	for start := 0; start < len(r.plans); start += 8 {
		plan := prefixPlan{class: random.IntN(4), sources: random.Perm(len(r.speakers))[:1+random.IntN(min(maxSourceCount, len(r.speakers)))]}
		for _, source := range plan.sources {
			initial := route{version: uint32(1 + start/8), pathLength: uint8(1 + random.IntN(4))}
			for prefixIndex := start; prefixIndex < min(start+8, len(r.plans)); prefixIndex++ {
				r.plans[prefixIndex], r.speakers[source].table[prefixIndex] = plan, initial
			}
		}
	}
}

// addStableRoutes makes the speaker announce prefixCount prefixes from startIndex on.
func (s *speaker) addStableRoutes(startIndex, prefixCount int, pathLength uint8) {
	for prefixIndex := startIndex; prefixIndex < startIndex+prefixCount; prefixIndex++ {
		s.router.plans[prefixIndex].sources = append(s.router.plans[prefixIndex].sources, s.index)
		s.setRoute(prefixIndex, route{version: uint32(1 + prefixIndex/8), pathLength: pathLength})
	}
}

// changeRoutes makes changeCount route changes. Half of them follow a Zipf distribution.
func (r *router) changeRoutes(random *rand.Rand, changeCount int) {
	zipf := rand.NewZipf(random, 1.1, 8, uint64(len(r.plans)-1))
	for range changeCount * 4 / 3 {
		prefixIndex := random.IntN(len(r.plans))
		if random.IntN(2) == 0 {
			prefixIndex = int(zipf.Uint64()) * 7919 % len(r.plans)
		}
		plan := r.plans[prefixIndex]
		sources := plan.sources
		if plan.class == classAnchored {
			sources = sources[1:]
		}
		if plan.class == classStable || len(sources) == 0 {
			continue
		}
		next := route{version: r.lastVersion.Add(1), pathLength: uint8(max(random.IntN(6)-1, 0))}
		if plan.class == classFlapping {
			next = route{version: uint32(1 + prefixIndex/8), pathLength: uint8(random.IntN(3))}
		}
		r.speakers[sources[random.IntN(len(sources))]].setRoute(prefixIndex, next)
	}
}

func (r *router) runChurn(random *rand.Rand) {
	for ; r.ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		r.changeRoutes(random, int(r.changesPerSecond.Load()/100))
	}
}

type path struct {
	route
	source *speaker
}

// rankPaths returns the two best accepted paths of each prefix, best first.
func (r *router) rankPaths(current settings) [][]path {
	getRank := func(p path) (rank int) {
		if current.Neighbors[p.source.index].Import != importPreferred {
			rank = 1 << 20
		}
		if p.source.isInternal {
			rank += 1 << 8
		}
		return rank + int(p.pathLength)<<9 + p.source.index
	}
	paths := make([][]path, len(r.plans))
	for _, s := range r.speakers {
		s.Mutex.Lock()
		for prefixIndex, announced := range s.iterateRoutes {
			if s.offlineCount.Load() == 0 && (current.Neighbors[s.index].Import != importFiltered || prefixIndex >= filteredPrefixCount) {
				candidates := append(paths[prefixIndex], path{announced, s})
				slices.SortFunc(candidates, func(a, b path) int { return cmp.Compare(getRank(a), getRank(b)) })
				paths[prefixIndex] = candidates[:min(len(candidates), 2)]
			}
		}
		s.Mutex.Unlock()
	}
	return paths
}

func getExpectedRoute(current *settings, prefixIndex int, candidates []path, receiver *speaker) (expected receivedRoute) {
	export := current.Neighbors[receiver.index].Export
	switch {
	case export == exportFiltered && prefixIndex < filteredPrefixCount:
		return expected
	case current.HasStaticRoutes && isStaticPrefix(prefixIndex):
		expected = receivedRoute{isPresent: true, source: localSource}
	case len(candidates) == 0 || !isExportable(candidates[0].source, receiver):
		return expected
	default:
		expected = receivedRoute{isPresent: true, source: uint8(candidates[0].source.index), version: candidates[0].version, pathLength: candidates[0].pathLength}
	}
	if !receiver.isInternal {
		expected.pathLength++
	}
	if export == exportTagged {
		expected.exportTag = 1
	}
	return expected
}

func isExportable(source, receiver *speaker) bool {
	return source != receiver && (!source.isInternal || !receiver.isInternal || source.isReflectorClient || receiver.isReflectorClient)
}

type fibEntry struct {
	Prefix       netip.Prefix
	Port, Backup string
	Source       netip.Addr
	Stale        bool
}

type neighborStatus struct {
	Address     netip.Addr
	State       string
	StateReason string `json:"state_reason"`
	LastError   string `json:"last_error"`
	Protected   bool
	Families    []struct {
		ReceivedCount   int `json:"received_count"`
		AdvertisedCount int `json:"advertised_count"`
		StaleCount      int `json:"stale_count"`
	}
}

type cardStatus struct {
	Epoch          epoch
	FIBEpoch       epoch `json:"fib_epoch"`
	FIBChangeCount int   `json:"fib_change_count"`
	ProcessorLive  bool  `json:"processor_live"`
	Ready          bool
	Reason         string
	Deadlines      []struct {
		Neighbor netip.Addr
		Deadline time.Time
	}
}

type reportFunction func(kind, format string, arguments ...any)

func (r *router) compareAdvertisements(current settings, paths [][]path, report reportFunction) {
	for _, s := range r.speakers {
		if s.offlineCount.Load() > 0 {
			continue
		}
		var receivedCounts, sentCounts [2]int
		s.Mutex.Lock()
		received, isMarkerReceived := make([]receivedRoute, len(s.table)), s.HasEndOfRIB
		for prefixIndex := range received {
			received[prefixIndex] = s.getReceivedRoute(prefixIndex)
		}
		for prefixIndex := range s.iterateRoutes {
			sentCounts[getFamily(prefixIndex)]++
		}
		s.Mutex.Unlock()
		if isMarkerReceived != [2]bool{true, true} && !s.noGracefulRestart {
			report("missing-end-of-rib", "speaker %d has the markers %v", s.index, isMarkerReceived)
		}
		for prefixIndex, actual := range received {
			if expected := getExpectedRoute(&current, prefixIndex, paths[prefixIndex], s); actual != expected {
				report("final-advertisement", "speaker %d has %v, expected %v, for %v", s.index, actual, expected, lazyText(func() string { return r.describePrefix(prefixIndex, s.index) }))
			}
			if actual.isPresent {
				receivedCounts[getFamily(prefixIndex)]++
			}
		}
		status, err := getValue[neighborStatus](r, r.findActive(), "/v1/bgp/neighbors/"+s.peerIPv4.String())
		if err != nil || status.State != "Established" {
			report("final-state", "speaker %d: %+v %v", s.index, status, err)
		}
		for family, counts := range status.Families {
			if counts.ReceivedCount != sentCounts[family] || counts.AdvertisedCount != receivedCounts[family] || counts.StaleCount != 0 {
				report("final-counters", "speaker %d family %d: %+v, expected %d received and %d advertised", s.index, family, counts, sentCounts[family], receivedCounts[family])
			}
		}
	}
}

func (r *router) compareFIB(card int, current settings, paths [][]path, report reportFunction) {
	entries, err := r.readFIB(card)
	if status, _ := getValue[cardStatus](r, 2+card, "/v1/card"); err != nil || !status.Ready || len(status.Deadlines) > 0 {
		report("final-card", "card %d: %+v %v", card, status, err)
		return
	}
	installed := make([]fibEntry, len(r.plans))
	for _, entry := range entries {
		installed[getPrefixIndex(entry.Prefix)] = entry
	}
	for prefixIndex, candidates := range paths {
		var expected fibEntry
		if len(candidates) > 0 {
			expected = fibEntry{Prefix: getPrefix(prefixIndex), Port: getPortName(candidates[0].source.index), Source: candidates[0].source.peerIPv4}
		}
		if len(candidates) > 1 {
			expected.Backup = getPortName(candidates[1].source.index)
		}
		actual := installed[prefixIndex]
		if current.HasStaticRoutes && isStaticPrefix(prefixIndex) {
			expected = fibEntry{Prefix: getPrefix(prefixIndex), Port: "discard", Backup: actual.Backup}
		}
		if actual != expected {
			kind := "final-fib"
			if actual.Port == expected.Port && actual.Source == expected.Source && !actual.Stale {
				kind = "final-backup"
			}
			report(kind, "card %d has %+v, expected %+v, for %v", card, actual, expected, lazyText(func() string { return r.describePrefix(prefixIndex, 0) }))
		}
	}
}

// checkConvergence waits for every online speaker's table. From 5 s after that, it
// requires that all FIBs and advertisements equal the model. Churn must be off.
func (r *router) checkConvergence() (isConverged bool) {
	isBusy := func(s *speaker) bool { return s.offlineCount.Load() == 0 && !s.isIdle() }
	startTime := time.Now()
	for idleTime := time.Now(); ; time.Sleep(300 * time.Millisecond) {
		if index := slices.IndexFunc(r.speakers, isBusy); index >= 0 {
			if idleTime = time.Now(); time.Since(startTime) > 100*time.Second {
				status, err := getValue[neighborStatus](r, r.findActive(), "/v1/bgp/neighbors/"+r.speakers[index].peerIPv4.String())
				r.reportViolation("session-down", "speaker %d is not idle after 100 s: %+v %v", index, status, err)
				return false
			}
			continue
		}
		delay, lastKind := time.Since(idleTime), ""
		isFinal := delay > min(r.gracePeriod, 30*time.Second)+12*time.Second
		var reportMutex sync.Mutex
		report := func(kind, format string, arguments ...any) {
			reportMutex.Lock()
			defer reportMutex.Unlock()
			if isFinal {
				r.reportViolation(kind, format, arguments...)
			} else if lastKind == "" && delay > 5*time.Second {
				r.reportViolation("late-convergence", "after %v: %s: %s", delay, kind, fmt.Sprintf(format, arguments...))
			}
			lastKind = kind
		}
		current, revision, err := r.readConfig(r.findActive())
		if err != nil || !revision.ConfirmDeadline.IsZero() {
			report("final-config", "confirm deadline %v, error %v", revision.ConfirmDeadline, err)
		}
		paths := r.rankPaths(current)
		r.compareAdvertisements(current, paths, report)
		if lastKind == "" || isFinal {
			var comparisons sync.WaitGroup
			for card := range cardCount {
				comparisons.Go(func() { r.compareFIB(card, current, paths, report) })
			}
			comparisons.Wait()
		}
		if lastKind == "" || isFinal {
			return lastKind == ""
		}
	}
}

// countActivity returns the number of UPDATEs at all speakers and of FIB changes on all cards.
func (r *router) countActivity() (counts [2]int) {
	for _, s := range r.speakers {
		s.Mutex.Lock()
		counts[0] += s.UpdateCount
		s.Mutex.Unlock()
	}
	for card := range cardCount {
		status, _ := getValue[cardStatus](r, 2+card, "/v1/card")
		counts[1] += status.FIBChangeCount
	}
	return counts
}

type routeDump struct {
	Prefix netip.Prefix
	Paths  []struct {
		LargeCommunities []string `json:"large_communities"`
	}
}

// checkRouteDumps compares the API's Adj-RIB-In and Adj-RIB-Out of the speaker with the record.
func (r *router) checkRouteDumps(s *speaker) {
	expected := map[string]map[int]string{"neighbor": {}, "advertised_to": {}}
	s.Mutex.Lock()
	for prefixIndex, announced := range s.iterateRoutes {
		expected["neighbor"][prefixIndex] = fmt.Sprintf("[64496:%d:%d]", s.index, announced.version)
	}
	for prefixIndex, received := range s.received.Routes {
		if received.isPresent && received.source == localSource {
			expected["advertised_to"][prefixIndex] = "[]"
		} else if received.isPresent {
			expected["advertised_to"][prefixIndex] = fmt.Sprintf("[64496:%d:%d]", received.source, received.version)
		}
	}
	s.Mutex.Unlock()
	for parameter, identities := range expected {
		dump, err := getValues[routeDump](r, r.findActive(), "/v1/routes?"+parameter+"="+s.peerIPv4.String(), time.Minute)
		if len(dump) != len(identities) {
			r.reportViolation("route-dump", "%s of speaker %d has %d routes, expected %d: %v", parameter, s.index, len(dump), len(identities), err)
		}
		for _, entry := range dump {
			if identity := identities[getPrefixIndex(entry.Prefix)]; len(entry.Paths) != 1 || fmt.Sprint(entry.Paths[0].LargeCommunities) != identity {
				r.reportViolation("route-dump", "%s of speaker %d has %v, expected %s", parameter, s.index, entry, identity)
			}
		}
	}
}

// readFIB splits the JSON lines at their quotes, which is several times faster than encoding/json.
func (r *router) readFIB(card int) (entries []fibEntry, err error) {
	status, body, err := r.sendRequest(2+card, "/v1/fib", nil, time.Minute)
	if status != 200 {
		return nil, fmt.Errorf("GET /v1/fib from card %d: status %d: %s %w", card, status, body, err)
	}
	var parts []string
	for line := range strings.Lines(string(body)) {
		parts = slices.AppendSeq(parts[:0], strings.SplitSeq(line, `"`))
		source, _ := netip.ParseAddr(parts[15])
		entries = append(entries, fibEntry{netip.MustParsePrefix(parts[3]), parts[7], parts[11], source, strings.HasPrefix(parts[18], ":true")})
	}
	return entries, nil
}
