//go:build blackbox

package router

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

var (
	seed             = flag.Uint64("seed", 1, "the seed of TestRandomChanges")
	testDuration     = flag.Duration("duration", time.Minute, "the time after which TestRandomChanges starts no round")
	windowSize       = flag.Int("window", 100_000, "the number of prefixes that one round changes in each family")
	checkTimeout     = flag.Duration("check-timeout", 30*time.Second, "the time in which each round of TestRandomChanges must converge")
	hasProcessFaults = flag.Bool("process-faults", false, "kill and pause processes in TestRandomChanges")
)

const policyCount = 6 // The second half may prepend, and serves only eBGP.

type staticRoute struct {
	nextHop      *peer // nil for a discard route
	isOriginated bool
}

type randomChangeRun struct {
	*router
	peers            []*peer
	sockets          []*net.UDPConn
	policies         [policyCount]policyModel
	staticRoutes     map[netip.Prefix]staticRoute
	alwaysCompareMED bool
	windowStart      int

	eventMutex  sync.Mutex
	events      []string
	eventCounts map[string]int
}

func (r *randomChangeRun) recordEvent(kind string, count int, details ...any) {
	r.eventMutex.Lock()
	defer r.eventMutex.Unlock()
	r.eventCounts[kind] += count
	if len(details) > 0 {
		r.events = append(r.events, fmt.Sprintf("%s %s %v\n", time.Now().Format("05.000"), kind, details))
	}
}

// TestRandomChanges runs rounds of concurrent route changes, session flaps, commits, slow reads
// and dumps. After each round it compares every card and every neighbor with the model.
func TestRandomChanges(t *testing.T) {
	r := &randomChangeRun{router: newSerialRouter(t), eventCounts: map[string]int{}}
	random := rand.New(rand.NewPCG(*seed, 0))
	r.config["bgp"].(fields)["nonstop_routing"] = *hasNonstopRouting
	for index, as := range []uint32{64501, 64501, 64502, 64503, 64504, 64505, routerAS, routerAS, routerAS} {
		options := speakerOptions{hasExtendedMessage: index == 2, noGracefulRestart: index == 3, readBytesPerSecond: 1 << 30}
		p := &peer{speaker: r.addSpeaker(as, options), routes: map[netip.Prefix]*pathAttributes{}, isRouteServer: index == 5, isClient: index > 6}
		p.entry, p.sendRoutes = p.neighbor, p.sendAllRoutes
		r.peers, r.sockets = append(r.peers, p), append(r.sockets, p.listenUDP(packetPort))
	}
	for index := range r.policies {
		r.policies[index] = generatePolicy(random, index >= policyCount/2)
	}
	r.updateConfig()
	r.startRouter()
	r.enforceMemoryLimit(12 << 10)
	roundCount := 0
	for start := time.Now(); time.Since(start) < *testDuration && !t.Failed(); roundCount++ {
		r.events = nil
		r.windowStart += random.IntN(*windowSize) * random.IntN(2)
		var tasks sync.WaitGroup
		runTask := func(maxCount int, step func(*rand.Rand)) {
			taskRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			tasks.Go(func() {
				for range taskRandom.IntN(maxCount + 1) {
					time.Sleep(time.Duration(taskRandom.IntN(300)*taskRandom.IntN(2)) * time.Millisecond)
					step(taskRandom)
				}
			})
		}
		for _, p := range r.peers {
			runTask(6, func(random *rand.Rand) { r.changeRoutes(p, random) })
		}
		runTask(5, r.changeConfig)
		runTask(2, r.readDump)
		if *hasProcessFaults {
			runTask(1, r.injectFault)
		}
		tasks.Wait()
		for _, p := range r.peers {
			p.setOptions(func(options *speakerOptions) { options.isReadPaused, options.readBytesPerSecond = false, 1<<30 })
		}
		r.checkRound(roundCount, random)
	}
	r.reportPanics()
	t.Logf("%d rounds: %v", roundCount, r.eventCounts)
}

func (p *peer) sendAnnouncements(attributes *pathAttributes, prefixes []netip.Prefix) {
	set := attributes.encode(prefixes[0])
	for chunk := range slices.Chunk(prefixes, 150) {
		p.sendMessage(wire.EncodeAnnouncement(set, chunk))
	}
}

func (p *peer) sendAllRoutes() {
	p.routeMutex.Lock()
	defer p.routeMutex.Unlock()
	groups := map[*pathAttributes][]netip.Prefix{}
	for prefix, attributes := range p.routes {
		groups[attributes] = append(groups[attributes], prefix)
	}
	for attributes, prefixes := range groups {
		p.sendAnnouncements(attributes, prefixes)
	}
}

func (p *peer) withdrawRoutes(prefixes []netip.Prefix) {
	byFamily := map[uint16][]netip.Prefix{}
	for _, prefix := range prefixes {
		delete(p.routes, prefix)
		byFamily[wire.GetFamily(prefix)] = append(byFamily[wire.GetFamily(prefix)], prefix)
	}
	for family, prefixes := range byFamily {
		for chunk := range slices.Chunk(prefixes, 300) {
			p.sendMessage(wire.EncodeWithdrawal(family, chunk))
		}
	}
}

// generateAttributes returns more distinct path classes for a higher variety, from 0 to 3.
func (r *randomChangeRun) generateAttributes(p *peer, random *rand.Rand, variety int) *pathAttributes {
	a := &pathAttributes{path: []uint32{p.as}, med: -1, localPreference: -1, originator: -1, nextHop: p}
	if p.isInternal() || p.isRouteServer {
		a.path[0] = 64501 + random.Uint32N(3)
	}
	for range random.IntN([]int{1, 2, 2, 60}[variety]) + 1 {
		a.path = append(a.path, 100_000+random.Uint32N(1_000_000))
	}
	if p.isInternal() {
		a.localPreference = 100 + random.Int64N([]int64{1, 1, 2, 20}[variety])
		if random.IntN(2) == 0 {
			a.originator, a.clusterList = 1+random.Int64N(3), []uint32{7, 8}[:1+random.IntN(2)]
		}
	}
	for range random.IntN(3) {
		a.communities = append(a.communities, generateCommunity(random))
	}
	if variety >= 1 {
		a.med = random.Int64N(5) - 1
	}
	if variety >= 2 {
		if a.origin = byte(random.IntN(3) * random.IntN(2)); random.IntN(5) == 0 {
			a.nextHop = r.peers[random.IntN(len(r.peers))]
		}
		for index := uint32(0); index < 200 && a.path[1]%50 == 0; index++ {
			a.communities = append(a.communities, (200+index)<<16)
		}
	}
	return a
}

func (r *randomChangeRun) changeRoutes(p *peer, random *rand.Rand) {
	p.routeMutex.Lock()
	defer p.routeMutex.Unlock()
	count := 1 + random.IntN(max(*windowSize>>[]int{0, 0, 1, 3, 6, 10}[random.IntN(6)], 1))
	start, isIPv6, address := r.windowStart+random.IntN(*windowSize-count+1), random.IntN(3) == 0, p.link.peerIPv4
	prefixes := make([]netip.Prefix, count)
	for index := range prefixes {
		prefixes[index] = generatePrefix(start+index, isIPv6)
	}
	switch choice := random.IntN(40); {
	case choice < 3 || len(p.routes) > 2**windowSize:
		prefixes = nil
		for prefix := range p.routes {
			if choice != 0 || random.IntN(20) > 0 {
				prefixes = append(prefixes, prefix)
			}
		}
		fallthrough
	case choice < 10:
		r.recordEvent("withdrawals", len(prefixes), address, len(prefixes))
		p.withdrawRoutes(prefixes)
	case choice < 27:
		r.recordEvent("announcements", count, address, count)
		variety := random.IntN(4)
		for group := range slices.Chunk(prefixes, []int{2 + count/5000, 20, 300, count}[random.IntN(4)]) {
			attributes := r.generateAttributes(p, random, variety)
			for _, prefix := range group {
				p.routes[prefix] = attributes
			}
			p.sendAnnouncements(attributes, group)
		}
	case choice < 31: // Only the MED changes, which an eBGP neighbor does not see.
		groups := map[*pathAttributes][]netip.Prefix{}
		for _, prefix := range prefixes {
			if attributes := p.routes[prefix]; attributes != nil {
				groups[attributes] = append(groups[attributes], prefix)
			}
		}
		for previous, group := range groups {
			attributes := *previous
			attributes.med = random.Int64N(5)
			for _, prefix := range group {
				p.routes[prefix] = &attributes
			}
			p.sendAnnouncements(&attributes, group)
			r.recordEvent("announcements", len(group))
		}
	case choice < 32:
		r.recordEvent("reconnections", 1, address)
		p.disconnectSession()
		pollCondition(time.Second, func() bool { return !p.isEstablished() })
		for _, prefix := range prefixes {
			delete(p.routes, prefix)
		}
		p.setOptions(func(options *speakerOptions) {
			options.routerID, options.isOffline, options.isReadPaused = netip.AddrFrom4([4]byte{9, 9, 9, byte(1 + random.IntN(8))}), false, false
		})
	case choice < 34:
		r.recordEvent("refreshes", 1, address)
		p.sendMessage(wire.EncodeMessage(wire.MessageRouteRefresh, []byte{0, byte(wire.GetFamily(prefixes[0])), 0, wire.SAFIUnicast}))
	default:
		r.recordEvent("slow reads", 1, address, choice)
		p.setOptions(func(options *speakerOptions) { options.isReadPaused, options.readBytesPerSecond = choice < 37, 500_000 })
	}
}

func (r *randomChangeRun) updateConfig() {
	policies, routes := fields{}, []fields{{"prefix": "198.51.100.0/24", "discard": true}}
	for index, policy := range r.policies {
		policies[fmt.Sprintf("policy-%d", index)] = policy.encode()
	}
	for prefix, static := range r.staticRoutes {
		switch {
		case static.nextHop == nil:
			routes = append(routes, fields{"prefix": prefix, "originate": static.isOriginated, "discard": true})
		case static.nextHop.isPortOmitted:
			delete(r.staticRoutes, prefix)
		default:
			routes = append(routes, fields{"prefix": prefix, "originate": static.isOriginated, "next_hop": static.nextHop.getPeerAddress(prefix)})
		}
	}
	r.config["policies"], r.config["prefix_lists"], r.config["routes"] = policies, prefixLists, routes
	r.config["bgp"].(fields)["always_compare_med"] = r.alwaysCompareMED
	for _, p := range r.peers {
		p.entry["import"], p.entry["export"] = fmt.Sprintf("policy-%d", p.importPolicy), fmt.Sprintf("policy-%d", p.exportPolicy)
		if p.isInternal() {
			p.entry["route_reflector_client"], p.entry["next_hop_self"] = p.isClient, p.hasNextHopSelf
		} else {
			p.entry["enforce_first_as"], p.entry["enforce_link_next_hop"] = !p.isRouteServer, false
		}
	}
}

func (r *randomChangeRun) changeConfig(random *rand.Rand) {
	var changes []any
	for range 1 + random.IntN(4) {
		p, choice := r.peers[random.IntN(len(r.peers))], random.IntN(24)
		policyIndex := random.IntN(policyCount)
		if p.isInternal() {
			policyIndex /= 2
		}
		var change string
		switch {
		case !p.isActive():
			change, p.neighbor, p.port["disabled"], p.isPortOmitted = "restore", p.entry, false, false
		case choice < 6:
			change, r.policies[policyIndex] = fmt.Sprint("policy-", policyIndex), generatePolicy(random, policyIndex >= policyCount/2)
		case choice < 9:
			change, p.importPolicy = "import", policyIndex
		case choice < 13:
			change, p.exportPolicy = "export", policyIndex*random.IntN(2)
		case choice == 13:
			change, p.neighbor = "remove neighbor", nil
		case choice == 14:
			change, p.port["disabled"] = "disable", true
		case choice == 15:
			change, p.isPortOmitted = "remove port", true
		case choice == 16:
			change, p.port["name"] = "rename", fmt.Sprintf("port-%d", random.Uint32())
		case choice == 17:
			change, p.port["card"] = "move", random.IntN(defaultCardCount)
		case choice == 18:
			change, r.alwaysCompareMED = "always_compare_med", !r.alwaysCompareMED
		case choice == 19:
			change, p.hasNextHopSelf = "next_hop_self", !p.hasNextHopSelf
		case choice == 20:
			change, p.isClient = "route_reflector_client", !p.isClient
		case choice == 21:
			change = []string{"soft", "graceful", "hard"}[random.IntN(3)]
			r.tryCommand("clear", "bgp", p.link.peerIPv4.String(), change)
		default:
			change, r.staticRoutes = "routes", map[netip.Prefix]staticRoute{}
			for range random.IntN(300) {
				static := staticRoute{isOriginated: random.IntN(2) == 0}
				if random.IntN(4) > 0 {
					static.nextHop = r.peers[random.IntN(len(r.peers))]
				}
				r.staticRoutes[generatePrefix(r.windowStart+random.IntN(*windowSize), random.IntN(2) == 0)] = static
			}
		}
		changes = append(changes, change, p.link.peerIPv4)
	}
	r.updateConfig()
	r.recordEvent("commits", 1, changes...)
	var err error
	if !pollCondition(time.Minute, func() bool { _, err = r.tryCommand("config", "commit", r.writeConfig()); return err == nil }) {
		r.t.Error(err)
	}
}

func (r *randomChangeRun) readDump(random *rand.Rand) {
	address := r.peers[random.IntN(len(r.peers))].link.peerIPv4.String()
	path := []string{"/v1/routes", "/v1/routes.mrt", "/v1/routes?best=true", "/v1/routes?neighbor=" + address, "/v1/routes?advertised_to=" + address, "/v1/fib.bin"}[random.IntN(6)]
	for processIndex := range 3 {
		if response, err := r.sendAPIRequest(r.commandContext, processIndex, path, nil); err == nil {
			timer := time.AfterFunc(time.Second, func() { response.Body.Close() })
			io.Copy(io.Discard, response.Body)
			timer.Stop()
			response.Body.Close()
		}
	}
	r.recordEvent("dumps", 1, path)
}

func (r *randomChangeRun) injectFault(random *rand.Rand) {
	time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
	name := []string{"processor-0", "processor-1", fmt.Sprintf("card-%d", random.IntN(defaultCardCount))}[random.IntN(3)]
	pid, err := r.readPID(name)
	switch choice := random.IntN(4); {
	case err != nil:
	case choice == 0:
		_, err := r.tryCommand("switchover", "--force")
		r.recordEvent("switchovers", 1, err)
	case choice == 1:
		r.recordEvent("pauses", 1, name)
		syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
		syscall.Kill(pid, syscall.SIGCONT)
	default:
		r.recordEvent("kills", 1, name)
		syscall.Kill(pid, syscall.SIGKILL)
	}
}

type forwardingEntry struct {
	Port, Backup, Source string
	Stale                bool
}

func (r *randomChangeRun) computeTables() (map[netip.Prefix]forwardingEntry, map[netip.Prefix]modelPath) {
	paths := map[netip.Prefix][]modelPath{}
	for _, p := range r.peers {
		type importKey struct {
			attributes *pathAttributes
			listMask   int
		}
		imported := map[importKey]*pathAttributes{}
		for prefix, attributes := range p.routes {
			key := importKey{attributes, getListMask(prefix)}
			result, isCached := imported[key]
			if !isCached {
				input := *attributes
				if input.localPreference < 0 {
					input.localPreference = 100
				}
				result = r.policies[p.importPolicy].apply(input, key.listMask, p.as)
				imported[key] = result
			}
			if result != nil && p.isActive() && result.nextHop.isPortUp() {
				paths[prefix] = append(paths[prefix], modelPath{result, p})
			}
		}
	}
	for prefix := range r.staticRoutes {
		paths[prefix] = slices.Clip(paths[prefix])
	}
	entries := map[netip.Prefix]forwardingEntry{netip.MustParsePrefix("198.51.100.0/24"): {Port: "discard"}}
	bestPaths, localAttributes := map[netip.Prefix]modelPath{}, &pathAttributes{med: -1, localPreference: 100, originator: -1}
	for prefix, candidates := range paths {
		var entry forwardingEntry
		var nextHop *peer
		if static, isStatic := r.staticRoutes[prefix]; isStatic && (static.nextHop == nil || static.nextHop.isPortUp()) {
			if nextHop, entry.Port = static.nextHop, "discard"; static.isOriginated {
				bestPaths[prefix] = modelPath{pathAttributes: localAttributes}
			}
		} else if best := selectBestPath(candidates, nil, r.alwaysCompareMED); best.source != nil {
			nextHop, entry.Source, bestPaths[prefix] = best.nextHop, best.source.link.peerIPv4.String(), best
		} else {
			continue
		}
		if nextHop != nil {
			entry.Port = nextHop.port["name"].(string)
			if backup := selectBestPath(candidates, nextHop, r.alwaysCompareMED); backup.source != nil {
				entry.Backup = backup.nextHop.port["name"].(string)
			}
		}
		entries[prefix] = entry
	}
	return entries, bestPaths
}

func (r *router) readFIB(cardIndex int) (map[netip.Prefix]forwardingEntry, error) {
	response, err := r.sendAPIRequest(r.commandContext, 2+cardIndex, "/v1/fib", nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	entries := map[netip.Prefix]forwardingEntry{}
	lines := bufio.NewScanner(response.Body)
	for lines.Scan() {
		var line struct {
			Prefix netip.Prefix
			forwardingEntry
		}
		if err := json.Unmarshal(lines.Bytes(), &line); err != nil {
			return nil, err
		}
		entries[line.Prefix] = line.forwardingEntry
	}
	return entries, lines.Err()
}

func describeDifferences[V comparable](name string, actual, expected map[netip.Prefix]V) (lines []string) {
	count := 0
	addDifference := func(prefix netip.Prefix) {
		if count++; count <= 2 {
			lines = append(lines, fmt.Sprintf("%s: %v is {%v}, expected {%v}\n", name, prefix, actual[prefix], expected[prefix]))
		}
	}
	for prefix, value := range expected {
		if actual[prefix] != value {
			addDifference(prefix)
		}
	}
	for prefix := range actual {
		if _, isExpected := expected[prefix]; !isExpected {
			addDifference(prefix)
		}
	}
	if count > 0 {
		lines = append(lines, fmt.Sprintf("%s: %d of %d prefixes differ\n", name, count, len(expected)))
	}
	return lines
}

func (r *randomChangeRun) compareExports(receiver *peer, bestPaths map[netip.Prefix]modelPath) []string {
	type exportKey struct {
		path     modelPath
		listMask int
		isIPv4   bool
	}
	actual, expected, exports, formatted := map[netip.Prefix]string{}, map[netip.Prefix]string{}, map[exportKey]string{}, map[uintptr]string{}
	for prefix, path := range bestPaths {
		key := exportKey{path, getListMask(prefix), prefix.Addr().Is4()}
		text, isCached := exports[key]
		if !isCached {
			text = formatExport(path, prefix, receiver, r.policies[receiver.exportPolicy])
			exports[key] = text
		}
		if text != "" {
			expected[prefix] = text
		}
	}
	receiver.Mutex.Lock()
	defer receiver.Mutex.Unlock()
	for prefix, set := range receiver.state.Routes {
		key := reflect.ValueOf(set).Pointer()
		if formatted[key] == "" {
			formatted[key] = formatReceived(set)
		}
		actual[prefix] = formatted[key]
	}
	return describeDifferences("neighbor "+receiver.link.peerIPv4.String(), actual, expected)
}

// compareCounters also reports the sessions that have not converged.
func (r *randomChangeRun) compareCounters() (differences []string) {
	var summary bgpSummary
	if output, err := r.tryCommand("show", "bgp", "summary", "--json"); err != nil || json.Unmarshal(output, &summary) != nil || summary.HasPendingChanges {
		return []string{fmt.Sprintf("the summary is unavailable or has pending changes: %v", err)}
	}
	for _, p := range r.peers {
		for _, status := range summary.Neighbors {
			if status.Address != p.link.peerIPv4 || !p.isActive() {
				continue
			}
			ipv4, ipv6 := status.Families[0], status.Families[1]
			actual := fmt.Sprint(status.State, []int{ipv4.ReceivedCount + ipv6.ReceivedCount, ipv4.AdvertisedCount + ipv6.AdvertisedCount, ipv4.StaleCount + ipv6.StaleCount})
			if expected := fmt.Sprint("Established", []int{len(p.routes), p.countRoutes(), 0}); actual != expected {
				differences = append(differences, fmt.Sprintf("%s has the state and the received, advertised and stale counts %s, expected %s (%s)\n", status.Address, actual, expected, status.LastError))
			}
		}
	}
	return differences
}

// compareForwarding sends packets for random addresses, and expects each on the port of its longest match.
func (r *randomChangeRun) compareForwarding(entries map[netip.Prefix]forwardingEntry, random *rand.Rand) []string {
	buffer := make([]byte, 100)
	for range 300 {
		prefix, ingressIndex := generatePrefix(r.windowStart+random.IntN(*windowSize), random.IntN(2) == 0), random.IntN(len(r.peers))
		var entry forwardingEntry
		for length := prefix.Addr().BitLen(); length >= 0 && entry.Port == ""; length-- {
			entry = entries[netip.PrefixFrom(prefix.Addr(), length).Masked()]
		}
		ingress, egressIndex := r.peers[ingressIndex], slices.IndexFunc(r.peers, func(p *peer) bool { return p.port["name"] == entry.Port })
		if egressIndex < 0 || !ingress.isPortUp() {
			continue
		}
		probe := wire.EncodeProbe(ingress.getPeerAddress(prefix), prefix.Addr())
		r.sockets[ingressIndex].WriteToUDPAddrPort(probe, netip.AddrPortFrom(ingress.link.routerHost, packetPort))
		r.sockets[egressIndex].SetReadDeadline(time.Now().Add(time.Second))
		for destination := (netip.Addr{}); destination != prefix.Addr(); _, destination = parseProbe(buffer) {
			if _, err := r.sockets[egressIndex].Read(buffer); err != nil {
				return []string{fmt.Sprintf("a packet from %s for %v did not arrive on %s\n", ingress.port["name"], prefix.Addr(), entry.Port)}
			}
		}
		r.recordEvent("packets", 1)
	}
	return nil
}

func (r *randomChangeRun) checkRound(roundIndex int, random *rand.Rand) {
	entries, bestPaths := r.computeTables()
	probeRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
	var differences []string
	if pollCondition(*checkTimeout, func() bool {
		if differences = r.compareCounters(); len(differences) > 0 {
			return false
		}
		results := make([][]string, len(r.peers)+defaultCardCount)
		var checks sync.WaitGroup
		for index, p := range r.peers {
			if p.isActive() {
				checks.Go(func() { results[index] = r.compareExports(p, bestPaths) })
			}
		}
		for cardIndex := range defaultCardCount {
			checks.Go(func() {
				actual, err := r.readFIB(cardIndex)
				results[len(r.peers)+cardIndex] = describeDifferences(fmt.Sprintf("card %d (error %v)", cardIndex, err), actual, entries)
			})
		}
		checks.Wait()
		if differences = slices.Concat(results...); len(differences) == 0 {
			differences = r.compareForwarding(entries, probeRandom)
		}
		return len(differences) == 0
	}) {
		if *hasProcessFaults {
			r.waitUntilReady()
		}
		return
	}
	r.t.Errorf("round %d differs from the model after %v:\n%v\nevents:\n%v\n%s", roundIndex, *checkTimeout, differences, r.events, r.describeCommand("show", "bgp", "summary"))
	r.logWarnings(20)
}
