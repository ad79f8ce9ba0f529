//go:build blackbox

package fleet

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func getSetting(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}

func buildTopology(n *network, name string) {
	addRouters := func(asNumbers ...uint32) []*router {
		for index, as := range asNumbers {
			n.addRouter(string(rune('a'+index)), as)
		}
		return n.routers
	}
	switch name {
	case "chain":
		r := addRouters(64501, 64502, 64502, 64503)
		for index := range 3 {
			n.addLink(r[index], r[index+1])
		}
		n.addEdge(r[0])
		n.addEdge(r[3])
		n.addEdge(r[1])
	case "ring":
		r := addRouters(64501, 64502, 64503, 64504, 64505)
		for index := range r {
			n.addLink(r[index], r[(index+1)%len(r)])
		}
		n.addLink(r[1], r[0])
		n.addEdge(r[0])
		n.addEdge(r[2])
		n.addEdge(r[3])
	case "reflectors", "cluster":
		r := addRouters(64500, 64500, 64500, 64500, 64501)
		if name == "cluster" {
			r[1].clusterID, r[1].config["bgp"].(fields)["cluster_id"] = r[0].id, r[0].id
		}
		n.addLink(r[0], r[1])
		for _, client := range r[2:4] {
			n.addClientLink(r[0], client)
			n.addClientLink(r[1], client)
			n.addLink(client, r[4])
			n.addEdge(client)
		}
		n.addEdge(r[4])
	default:
		n.t.Fatalf("unknown FLEET_TOPOLOGY %q", name)
	}
}

var hitlessFaults = strings.Fields("kill-active kill-active kill-both kill-both hold-both kill-standby pause-active pause-standby switchover clear-graceful clear-soft commit-description edge-restart stall-tcp")
var disruptiveFaults = strings.Fields("cut cut cut-one-way cut-udp kill-card kill-card pause-card pause-router kill-router clear-hard commit-policy commit-policy commit-disable commit-hold-time commit-card commit-bfd")

func injectFault(n *network, name string, r *router, random *rand.Rand) {
	p := r.ports[random.IntN(len(r.ports))]
	for p.peer.router == nil {
		p = r.ports[random.IntN(len(r.ports))]
	}
	duration := time.Duration([]int{120, 200, 500, 900, 1200, 1800, 2200, 3500}[random.IntN(8)]+random.IntN(200)) * time.Millisecond
	duration *= time.Duration(getSetting("FLEET_DURATION_FACTOR", 1))
	n.logEvent("%s %s port=%s card=%d duration=%v", name, r.name, p.name, p.card, duration)
	pauseProcess := func(processName string) {
		if pid := r.signalProcess(processName, syscall.SIGSTOP); pid != 0 {
			time.Sleep(duration)
			r.signalProcess(processName, syscall.SIGCONT)
		}
	}
	undoLater := func(undo func()) { time.Sleep(duration); undo() }
	switch name {
	case "kill-active":
		r.killActiveProcessor()
	case "kill-standby":
		r.signalProcess(fmt.Sprint("processor-", 1-r.findActiveSlot()), syscall.SIGKILL)
	case "kill-both":
		r.killBothProcessors()
	case "hold-both":
		undoLater(r.holdProcesses("processor-0", "processor-1"))
	case "pause-active":
		pauseProcess(fmt.Sprint("processor-", r.findActiveSlot()))
	case "pause-standby":
		pauseProcess(fmt.Sprint("processor-", 1-r.findActiveSlot()))
	case "switchover":
		r.tryCommand("switchover")
	case "clear-graceful", "clear-soft", "clear-hard":
		r.tryCommand("clear", "bgp", []string{"all", p.peer.ipv4.String()}[random.IntN(2)], strings.TrimPrefix(name, "clear-"))
	case "commit-description":
		r.commitConfig(func() { p.neighbor["description"] = fmt.Sprint("text ", random.Int()) })
	case "edge-restart":
		e := n.edges[random.IntN(len(n.edges))]
		n.logEvent("  restarting %s", e.name)
		e.isOffline.Store(true)
		e.closeConnection()
		undoLater(func() { e.isOffline.Store(false) })
	case "stall-tcp":
		undoLater(n.dropPackets([]string{"tcp"}, []*port{p, p.peer}[:1+random.IntN(2)]...))
	case "cut":
		undoLater(n.dropPackets([]string{"tcp", "udp"}, p, p.peer))
	case "cut-one-way":
		undoLater(n.dropPackets([]string{"tcp", "udp"}, p))
	case "cut-udp":
		undoLater(n.dropPackets([]string{"udp"}, p))
	case "cut-family":
		family := uint16(1 + random.IntN(2))
		n.logEvent("  AFI %d", family)
		undoLater(n.dropFamilies([]uint16{family}, []string{"tcp", "udp"}, []*port{p, p.peer}[:1+random.IntN(2)]...))
	case "interface-down":
		n.runIPCommand("link set %s down", p.interfaceName)
		undoLater(p.enableInterface)
	case "kill-card":
		r.signalProcess(fmt.Sprint("card-", p.card), syscall.SIGKILL)
	case "pause-card":
		pauseProcess(fmt.Sprint("card-", p.card))
	case "pause-router":
		r.signalAllProcesses(syscall.SIGSTOP)
		undoLater(func() { r.signalAllProcesses(syscall.SIGCONT) })
	case "kill-router":
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.killAllProcesses()
		undoLater(r.startSupervisor)
	case "commit-policy":
		r.commitConfig(func() {
			choices := []string{"accept", "accept", "reject", "prepend"}
			if p.isInternal() {
				choices = choices[:3]
			}
			p.neighbor["export"], p.neighbor["import"] = choices[random.IntN(len(choices))], []string{"accept", "accept", "accept", "reject"}[random.IntN(4)]
		})
	case "commit-disable":
		r.commitConfig(func() { p.config["disabled"] = true })
		undoLater(func() { r.commitConfig(func() { delete(p.config, "disabled") }) })
	case "commit-hold-time":
		r.commitConfig(func() { p.neighbor["hold_time"] = fmt.Sprint([]int{3, 9, 30, 90}[random.IntN(4)], "s") })
	case "commit-card":
		r.commitConfig(func() { p.card = random.IntN(cardCount); p.config["card"] = p.card })
	case "commit-bfd":
		r.commitConfig(func() {
			p.config["bfd"].(fields)["interval"] = fmt.Sprint([]int{50, 60, 100, 300}[random.IntN(4)], "ms")
		})
	default:
		n.t.Errorf("unknown fault %q", name)
	}
}

// startChurn changes about 1,000 routes a second in the groups from 100 on.
func startChurn(n *network, random *rand.Rand, prefixCount int) (stop func()) {
	var isStopped atomic.Bool
	var group sync.WaitGroup
	for index, e := range n.edges {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		prefixes := slices.Concat(generatePrefixes(100, prefixCount), generatePrefixes(101+byte(index), prefixCount/2))
		versioned := generatePrefixes(90+byte(index), 40)
		group.Go(func() {
			for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
				e.changeCount++
				e.setRoutes(edgeRoute{1, 2 + e.changeCount/2}, versioned[e.changeCount%len(versioned)])
				start := random.IntN(len(prefixes))
				e.setRoutes(edgeRoute{max(0, random.IntN(7)-2), random.IntN(60000)}, prefixes[start:min(len(prefixes), start+1+random.IntN(5))]...)
			}
		})
	}
	return func() { isStopped.Store(true); group.Wait() }
}

// TestRandomFaults runs rounds of overlapping faults under churn, and checks the network after each.
// FLEET_MODE=hitless also requires that no stable prefix changes at an edge and that no probe is lost.
func TestRandomFaults(t *testing.T) {
	mode := os.Getenv("FLEET_MODE")
	if mode == "" {
		t.Skip("set FLEET_MODE to hitless or disruptive")
	}
	random := rand.New(rand.NewPCG(uint64(getSetting("FLEET_SEED", 1)), 0))
	n := newNetwork(t, time.Duration(getSetting("FLEET_GRACE_SECONDS", 30))*time.Second)
	n.usesInterfaces = getSetting("FLEET_INTERFACES", 0) == 1
	buildTopology(n, cmp.Or(os.Getenv("FLEET_TOPOLOGY"), "ring"))
	for _, r := range n.routers {
		r.config["bgp"].(fields)["nonstop_routing"] = random.IntN(100) < getSetting("FLEET_NONSTOP_PERCENT", 100)
	}
	for _, l := range n.links {
		if rate := getSetting("FLEET_LINK_MBPS", 0); rate > 0 {
			l.a.config["bgp_bandwidth_mbps"], l.b.config["bgp_bandwidth_mbps"] = rate, rate
		}
		if getSetting("FLEET_VARY_SESSIONS", 0) == 1 {
			p := []*port{l.a, l.b}[random.IntN(2)]
			p.neighbor["passive"], p.neighbor["hold_time"] = random.IntN(2) == 0, []string{"3s", "3s", "9s", "90s"}[random.IntN(4)]
			p.neighbor["graceful_restart"] = mode == "hitless" || random.IntN(3) > 0
			n.logEvent("%s:%s has %v", p.router.name, p.name, p.neighbor)
		}
	}
	prefixCount := getSetting("FLEET_PREFIX_COUNT", 400)
	var flows []*flow
	for index, e := range n.edges {
		prefixes := generatePrefixes(byte(1+index), prefixCount)
		for chunk := range slices.Chunk(prefixes, 4) {
			e.setRoutes(edgeRoute{1, random.IntN(60000)}, chunk...)
		}
		prefixes = generatePrefixes(90+byte(index), 40)
		e.setRoutes(edgeRoute{1, 1}, prefixes...)
		for index, prefix := range generatePrefixes(50, 200) {
			e.setRoutes(edgeRoute{1 + random.IntN(4), index % 2}, prefix)
		}
		for ingressIndex, ingress := range n.edges {
			if ingress != e {
				flows = append(flows, &flow{ingress: ingress, egress: e, destination: prefixes[2+ingressIndex].Addr()})
			}
		}
	}
	n.startNetwork()
	probes, faults := n.startProbes(flows...), hitlessFaults
	if mode != "hitless" {
		faults = slices.Concat(hitlessFaults, disruptiveFaults)
		if n.usesInterfaces {
			faults = append(faults, slices.Repeat([]string{"cut-family", "interface-down"}, 4)...)
		}
	}
	if names := os.Getenv("FLEET_FAULTS"); names != "" {
		faults = strings.Split(names, ",")
	}
	n.describeEvents()
	deadline := time.Now().Add(time.Duration(getSetting("FLEET_SECONDS", 120)) * time.Second)
	roundCount, faultCount, counters := 0, 0, map[string]int{}
	n.describeIncreases(counters)
	for ; time.Now().Before(deadline); roundCount++ {
		for _, e := range n.edges {
			e.tableDelay.Store(int64(random.IntN(2)*random.IntN(1500)) * int64(time.Millisecond))
		}
		stopChurn := startChurn(n, random, 1000)
		time.Sleep(200 * time.Millisecond)
		var group sync.WaitGroup
		r := n.routers[random.IntN(len(n.routers))]
		endOutage := func() {}
		if getSetting("FLEET_OUTAGE", 0) == 1 { // One router has no processor during the whole round.
			n.logEvent("outage of %s", r.name)
			endOutage = r.holdProcesses("processor-0", "processor-1")
			time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		}
		absent := r
		for range 1 + random.IntN(getSetting("FLEET_MAX_FAULT_COUNT", 5)) {
			if next := r.ports[random.IntN(len(r.ports))].peer.router; next != nil && (random.IntN(100) < getSetting("FLEET_MOVE_PERCENT", 75) || r == absent && getSetting("FLEET_OUTAGE", 0) == 1) {
				r = next
			}
			if r == absent && getSetting("FLEET_OUTAGE", 0) == 1 {
				continue
			}
			name, target, faultRandom := faults[random.IntN(len(faults))], r, rand.New(rand.NewPCG(random.Uint64(), 0))
			group.Go(func() { injectFault(n, name, target, faultRandom) })
			faultCount++
			time.Sleep(time.Duration(random.IntN([]int{1, 30, 300, 1200}[random.IntN(4)])) * time.Millisecond)
		}
		if random.IntN(2) == 0 {
			stopChurn()
		}
		group.Wait()
		time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
		endOutage()
		time.Sleep(100 * time.Millisecond)
		stopChurn()
		elapsed, problems := n.waitForConvergence(n.gracePeriod+70*time.Second, mode != "hitless")
		if len(problems) > 0 {
			t.Fatalf("round %d: no convergence: %s", roundCount, summarizeProblems(problems))
		}
		lostCount, losses := probes.takeLosses()
		events := n.describeEvents()
		increases := n.describeIncreases(counters)
		n.logEvent("round %d converged in %v, %d probes lost %s", roundCount, elapsed, lostCount, increases)
		if mode == "hitless" && (losses+events != "" || strings.Contains(increases, "bfd") || strings.Contains(increases, "flaps")) {
			t.Errorf("round %d is not hitless:%s%s", roundCount, losses, events)
		}
	}
	n.logEvent("%d rounds, %d faults, %d probes", roundCount, faultCount, probes.sentCount)
}
