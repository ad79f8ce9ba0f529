//go:build blackbox

package router

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// faultAction is one step of a round. A hitless one must close no session if it is the round's only fault.
type faultAction struct {
	name   string
	weight int
	kind   actionKind
	run    func(random *rand.Rand) string
}

type actionKind int

const (
	kindLoad actionKind = iota
	kindHitless
	kindDisruptive
)

// TestRandomFaults runs rounds of concurrent load and faults, and compares all tables with a model after each.
func TestRandomFaults(t *testing.T) {
	seed, duration := getIntegerSetting("SEED", 1), time.Duration(getIntegerSetting("DURATION_SECONDS", 60))*time.Second
	prefixCount := getIntegerSetting("PREFIX_COUNT", 20000)
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	r := newSerialFullRouter(t)
	r.setGracePeriod(time.Duration(getIntegerSetting("GRACE_SECONDS", 60)) * time.Second)
	r.config["bgp"].(fields)["graceful_restart"] = getIntegerSetting("GRACEFUL_RESTART", 1) == 1
	// A local address outside 127.0.0.0/8 makes the fabric use TLS.
	if host, err := netip.ParseAddr(os.Getenv("FABRIC_HOST")); err == nil {
		r.config["chassis"].(fields)["fabric"] = netip.AddrPortFrom(host, fabricPort)
	}
	proxies := r.addFabricProxies()
	m := newModel(r, prefixCount*3/4, prefixCount/4)
	m.stableCount, m.paddingCount = 800, getIntegerSetting("PADDING_COUNT", 60)
	r.config["policies"], r.config["prefix_lists"] = buildModelPolicies(), fields{"listed": []string{listedRange.String() + " le 32"}}
	for index, as := range []uint32{64501, 64502, 64503, 64504, 64505, routerAS, routerAS, routerAS} {
		p := m.addPeer(as, speakerOptions{noGracefulRestart: index == 1 && seed%2 == 0, noFourByteAS: index == 2, holdTime: 30 * time.Second})
		if index == 5 {
			p.entry["route_reflector_client"] = true
		}
		p.setRoutes(2, 0, listIndexes(index*100, index*100+100)...)
	}
	changeRoutes := func(random *rand.Rand, p *modelPeer, count, withdrawalPercent int) {
		start, groupSize := m.stableCount+random.IntN(prefixCount-m.stableCount-count+1), 1+random.IntN(4+prefixCount/20000)
		for group := range slices.Chunk(listIndexes(start, start+count), groupSize) {
			if random.IntN(100) < withdrawalPercent {
				p.setRoutes(0, 0, group...)
			} else {
				p.setRoutes(2+random.IntN(3), random.IntN(4), group...)
			}
		}
	}
	for _, p := range m.peers {
		changeRoutes(random, p, prefixCount/3, 30)
	}
	m.startPeers()
	allCards := listIndexes(0, fullCardCount)
	if differences := m.waitForConvergence(time.Minute, allCards...); differences != nil {
		t.Fatalf("initial tables differ:\n%s", strings.Join(differences, "\n"))
	}

	pickPeer := func(random *rand.Rand) *modelPeer { return m.peers[random.IntN(len(m.peers))] }
	pickDuration := func(random *rand.Rand, maxMilliseconds int) time.Duration {
		return time.Duration(random.IntN(maxMilliseconds)) * time.Millisecond
	}
	var activeSlot int
	getActiveSlot := func() int {
		for slot := range processorNames {
			if output, _ := r.requestAPI(slot, 100*time.Millisecond, "/v1/role", nil); strings.Contains(string(output), `"active"`) {
				return slot
			}
		}
		return activeSlot
	}
	pauseProcess := func(member int, duration time.Duration) string {
		if pid, err := r.readPID(getMemberName(member)); err == nil {
			syscall.Kill(pid, syscall.SIGSTOP)
			time.Sleep(duration)
			syscall.Kill(pid, syscall.SIGCONT)
		}
		return fmt.Sprint(getMemberName(member), " ", duration)
	}
	killProcess := func(member int) string {
		r.signalProcessIfRunning(getMemberName(member), syscall.SIGKILL)
		return getMemberName(member)
	}
	var configMutex sync.Mutex
	isConfigUncertain := false
	commitChange := func(change func() string) string {
		configMutex.Lock()
		defer configMutex.Unlock()
		description := change()
		text, _ := os.ReadFile(r.writeConfig())
		_, err := r.requestAPI(getActiveSlot(), 20*time.Second, "/v1/config/commit", fields{"text": string(text)})
		isConfigUncertain = err != nil
		return fmt.Sprint(description, " error=", err)
	}
	actions := []faultAction{
		{"churn", 20, kindLoad, func(random *rand.Rand) string {
			for deadline := time.Now().Add(pickDuration(random, 1200)); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				changeRoutes(random, pickPeer(random), 1+random.IntN(8), 65)
			}
			return ""
		}},
		{"burst", 20, kindLoad, func(random *rand.Rand) string {
			p, count, percent := pickPeer(random), random.IntN(prefixCount-m.stableCount), []int{0, 50, 100, 100}[random.IntN(4)]
			changeRoutes(random, p, count, percent)
			return fmt.Sprint("peer ", p.index, " count ", count, " withdrawal percent ", percent)
		}},
		{"stall reader", 14, kindLoad, func(random *rand.Rand) string {
			p := pickPeer(random)
			p.stallCount.Add(1)
			time.Sleep(pickDuration(random, 3000))
			p.stallCount.Add(-1)
			return fmt.Sprint("peer ", p.index)
		}},
		{"refresh", 7, kindLoad, func(random *rand.Rand) string {
			p := pickPeer(random)
			p.requestRefresh()
			return fmt.Sprint("peer ", p.index)
		}},
		{"commit policy", 14, kindLoad, func(random *rand.Rand) string {
			return commitChange(func() (description string) {
				for range 1 + random.IntN(5) {
					p, direction := pickPeer(random), []string{"import", "export"}[random.IntN(2)]
					p.entry[direction] = []string{"accept", "reject-1", "prefer-2", "tag-3", "reject-list"}[random.IntN(5)]
					description += fmt.Sprint(p.index, ":", direction, "=", p.entry[direction], " ")
				}
				return description
			})
		}},
		{"commit routes", 4, kindLoad, func(random *rand.Rand) string {
			return commitChange(func() string {
				clear(m.originated)
				routes := []fields{}
				for range 50 {
					if index := m.stableCount + random.IntN(200)*(prefixCount-m.stableCount)/200; !m.originated[index] {
						m.originated[index], routes = true, append(routes, fields{"prefix": m.prefixes[index], "discard": true, "originate": true})
					}
				}
				r.config["routes"] = routes
				return ""
			})
		}},
		{"commit neighbor", 6, kindDisruptive, func(random *rand.Rand) string {
			return commitChange(func() string {
				for _, p := range m.peers {
					p.neighbor, p.entry["families"] = p.entry, []string{"ipv4", "ipv6"}
					delete(p.port, "disabled")
				}
				p, variant := pickPeer(random), []string{"remove", "disable", "move", "rename", "ipv4", "restore"}[random.IntN(6)]
				switch variant {
				case "remove":
					p.neighbor = nil
				case "disable":
					p.port["disabled"] = true
				case "move":
					p.port["card"] = random.IntN(fullCardCount)
				case "rename":
					p.port["name"] = fmt.Sprintf("port-%d-%d", p.index+1, random.IntN(1000))
				case "ipv4":
					p.entry["families"] = []string{"ipv4"}
				}
				return fmt.Sprint("peer ", p.index, " ", variant)
			})
		}},
		{"flap", 7, kindDisruptive, func(random *rand.Rand) string {
			p := pickPeer(random)
			p.closeSocket()
			return fmt.Sprint("peer ", p.index)
		}},
		{"outage", 6, kindDisruptive, func(random *rand.Rand) string {
			p := pickPeer(random)
			counter := []*atomic.Int32{&p.outageCount, &p.writeStallCount, &p.stallCount}[random.IntN(3)]
			counter.Add(1)
			p.closeSocket()
			changeRoutes(random, p, random.IntN(prefixCount/4), 70)
			time.Sleep(pickDuration(random, 2500))
			counter.Add(-1)
			return fmt.Sprint("peer ", p.index, " offline ", counter == &p.outageCount, " silent ", counter == &p.writeStallCount)
		}},
		{"repeated kills", 8, kindDisruptive, func(random *rand.Rand) (description string) {
			for range 2 + random.IntN(3) {
				description += formatTime() + " " + killProcess(getActiveSlot()) + " "
				time.Sleep(pickDuration(random, 1300))
			}
			return description
		}},
		{"repeated forced switchovers", 10, kindDisruptive, func(random *rand.Rand) (description string) {
			for range 2 + random.IntN(4) {
				if _, err := r.requestAPI(getActiveSlot(), 3*time.Second, "/v1/switchover", fields{"force": true}); err == nil {
					description += formatTime() + " "
				}
				time.Sleep(pickDuration(random, []int{100, 1300}[random.IntN(2)]))
			}
			return description
		}},
		{"clear", 3, kindDisruptive, func(random *rand.Rand) string {
			p, mode := pickPeer(random), []string{"soft", "graceful", "hard"}[random.IntN(3)]
			_, err := r.requestAPI(getActiveSlot(), 3*time.Second, "/v1/bgp/neighbors/"+p.link.peerIPv4.String()+"/clear", fields{"mode": mode})
			return fmt.Sprint("peer ", p.index, " ", mode, " error=", err)
		}},
		{"kill active", 12, kindHitless, func(*rand.Rand) string { return killProcess(getActiveSlot()) }},
		{"pause active", 4, kindHitless, func(random *rand.Rand) string { return pauseProcess(getActiveSlot(), pickDuration(random, 2000)) }},
		{"kill standby", 3, kindHitless, func(*rand.Rand) string { return killProcess(1 - getActiveSlot()) }},
		{"pause standby", 4, kindHitless, func(random *rand.Rand) string { return pauseProcess(1-getActiveSlot(), pickDuration(random, 1500)) }},
		// The router refuses a switchover unless it is hitless, so any number of them counts as load.
		{"switchovers", 14, kindLoad, func(random *rand.Rand) (description string) {
			for deadline := time.Now().Add(pickDuration(random, 1000)); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				if status := r.findActive(); !status.Ready {
					continue
				} else if _, err := r.requestAPI(status.Slot, 3*time.Second, "/v1/switchover", fields{}); err == nil {
					description += formatTime() + " "
				}
			}
			return description
		}},
		{"forced switchover", 4, kindDisruptive, func(*rand.Rand) string {
			_, err := r.requestAPI(getActiveSlot(), 3*time.Second, "/v1/switchover", fields{"force": true})
			return fmt.Sprint("error=", err)
		}},
		{"kill card", 3, kindDisruptive, func(random *rand.Rand) string { return killProcess(2 + random.IntN(fullCardCount)) }},
		{"pause card", 4, kindDisruptive, func(random *rand.Rand) string {
			return pauseProcess(2+random.IntN(fullCardCount), pickDuration(random, 2000))
		}},
		{"stall fabric", 6, kindDisruptive, func(random *rand.Rand) string {
			slot, duration := random.IntN(2), pickDuration(random, 2500)
			other := []int{1 - slot, 2 + random.IntN(fullCardCount), 2 + random.IntN(fullCardCount)}[random.IntN(3)]
			proxies[[2]int{slot, other}].stallTraffic(duration)
			return fmt.Sprint(getMemberName(slot), " ", getMemberName(other), " ", duration)
		}},
		{"reset fabric", 3, kindDisruptive, func(random *rand.Rand) string {
			slot := random.IntN(2)
			other := []int{1 - slot, 2 + random.IntN(fullCardCount)}[random.IntN(2)]
			proxies[[2]int{slot, other}].closeConnections()
			return fmt.Sprint(getMemberName(slot), " ", getMemberName(other))
		}},
	}
	var weighted []faultAction
	for _, action := range actions {
		weighted = append(weighted, slices.Repeat([]faultAction{action}, action.weight)...)
	}
	actionCounts, roundCount, hitlessRoundCount := map[string]int{}, 0, 0
	defer func() {
		status := r.findActive()
		t.Logf("seed %d: %d rounds (%d hitless), %d epochs, actions %v", seed, roundCount, hitlessRoundCount, status.Epoch.Counter, actionCounts)
	}()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); roundCount++ {
		closeCount, withdrawalCount := m.countClosedSessions(), m.countStableWithdrawals()
		var running sync.WaitGroup
		var historyMutex sync.Mutex
		var history, names []string
		var kindCounts [3]int
		maxKind, window := actionKind(1+random.IntN(4)), []int{30, 200, 1000, 2000}[random.IntN(4)]
		for range 4 + random.IntN(12) {
			action, delay, actionRandom := weighted[random.IntN(len(weighted))], pickDuration(random, window), rand.New(rand.NewPCG(random.Uint64(), 0))
			if action.kind > maxKind {
				continue
			}
			kindCounts[action.kind]++
			actionCounts[action.name]++
			names = append(names, action.name)
			running.Go(func() {
				time.Sleep(delay)
				startTime := formatTime()
				description := action.run(actionRandom)
				historyMutex.Lock()
				defer historyMutex.Unlock()
				history = append(history, fmt.Sprintf("%s..%s %s %s", startTime, formatTime()[6:], action.name, description))
			})
		}
		running.Wait()
		pollCondition(time.Minute, func() bool {
			if isConfigUncertain {
				commitChange(func() string { return "" })
			}
			return !isConfigUncertain
		})
		startTime := time.Now()
		problems := m.waitForConvergence(80*time.Second, allCards...)
		convergenceTime := time.Since(startTime)
		var status activeStatus
		if !pollCondition(45*time.Second, func() bool { status = r.findActive(); return status.Ready }) {
			problems = append(problems, "not ready: "+status.Reason)
		}
		if activeSlot = status.Slot; problems == nil {
			problems = m.waitForConvergence(80 * time.Second)
		}
		problems = append(problems, r.listLogLines("panic", "fatal error", "goroutine 1 ", "exit status")...)
		isFatal := len(problems) > 0
		if violations := m.takeViolations(); len(violations) > 0 {
			problems = append(problems, fmt.Sprintf("%d violations, first: %s", len(violations), violations[0]))
		}
		if convergenceTime > 15*time.Second || time.Since(startTime) > 20*time.Second {
			problems = append(problems, fmt.Sprint("converged after ", convergenceTime, ", ready after ", time.Since(startTime)))
		}
		closeCount, withdrawalCount = m.countClosedSessions()-closeCount, m.countStableWithdrawals()-withdrawalCount
		isHitless := kindCounts[kindDisruptive] == 0 && (kindCounts[kindHitless] == 0 || kindCounts[kindHitless] == 1 && !slices.Contains(names, "switchovers"))
		if isHitless {
			hitlessRoundCount++
		}
		if isHitless && closeCount > 0 || closeCount == 0 && withdrawalCount > 0 {
			problems = append(problems, fmt.Sprintf("%d closed sessions and %d withdrawals of stable prefixes, expected 0", closeCount, withdrawalCount))
		}
		m.sumPeers(func(p *modelPeer) int {
			for _, event := range p.events {
				history = append(history, fmt.Sprint(event, " (peer ", p.index, ")"))
			}
			p.events = nil
			return 0
		})
		if slices.Sort(history); len(problems) > 0 {
			t.Errorf("round %d:\n%s\nhistory:\n%s", roundCount, strings.Join(problems, "\n"), strings.Join(history[:min(len(history), 60)], "\n"))
		}
		if isFatal {
			t.Fatal(r.describeCommand("show", "bgp", "summary"))
		}
	}
}
