//go:build blackbox

package record

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"nsfr/test/blackbox/wire"
)

// The effects that a fault may legitimately have on a speaker.
const (
	effectSource     = 1 << iota // its routes may disappear or change their rank
	effectReceiver               // it may lose routes
	effectLink                   // its BFD session and its probes may fail
	effectConnection             // its connection may end
	effectReset      = effectSource | effectReceiver | effectConnection
	effectAll        = effectReset | effectLink
)

// episode is a set of overlapping faults, followed by a check.
type episode struct {
	*router
	mutex               sync.Mutex
	startTime           time.Time
	effects             [64]int
	descriptions        []string
	processorFaultCount int
	hasDisconnected     [64]bool
	wipeOnce            sync.Once
}

// injection is one fault of an episode.
type injection struct {
	*episode
	random *rand.Rand
}

func (e *episode) describe(format string, arguments ...any) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.descriptions = append(e.descriptions, fmt.Sprintf("+%.3f ", time.Since(e.startTime).Seconds())+fmt.Sprintf(format, arguments...))
	e.logEvent("FAULT "+format, arguments...)
}

func (e *episode) allowEffect(effect int, isAffected func(*speaker) bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, s := range e.speakers {
		if isAffected(s) {
			e.effects[s.index] |= effect
		}
	}
}

func (i injection) chooseDuration(minMilliseconds, maxMilliseconds int) time.Duration {
	return time.Duration(minMilliseconds+i.random.IntN(maxMilliseconds-minMilliseconds+1)) * time.Millisecond
}

// chooseOutage prefers durations near the timeouts of 1 s and 3 s.
func (i injection) chooseOutage() time.Duration {
	bounds := [][2]int{{20, 700}, {700, 1300}, {700, 1300}, {1300, 2800}, {2800, 4500}, {4500, 6500}}[i.random.IntN(6)]
	return i.chooseDuration(bounds[0], bounds[1])
}

// chooseSpeaker prefers a speaker that another fault of the episode affects.
func (i injection) chooseSpeaker(effect int) *speaker {
	chosen := i.speakers[i.random.IntN(len(i.speakers))]
	i.mutex.Lock()
	if index := slices.IndexFunc(i.effects[:], func(effect int) bool { return effect != 0 }); i.random.IntN(3) == 0 && index >= 0 {
		chosen = i.speakers[index]
	}
	i.mutex.Unlock()
	i.allowEffect(effect, func(s *speaker) bool { return s == chosen })
	return chosen
}

func (i injection) chooseCard(effect int) (member int) {
	card := i.random.IntN(cardCount)
	i.allowEffect(effect, func(s *speaker) bool { return s.card == card })
	return 2 + card
}

// chooseActive returns the active processor's slot, and counts a processor fault.
func (i injection) chooseActive() (slot int) {
	pollCondition(2*time.Second, func() bool { slot = i.findActive(); return slot >= 0 })
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.processorFaultCount++
	return max(slot, 0)
}

func listOtherMembers(member int) []int {
	return slices.Delete([]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, member, member+1)
}

func (i injection) sustainFault(duration time.Duration, heal func(), format string, arguments ...any) {
	i.describe(format+" for %v", append(arguments, duration)...)
	time.Sleep(duration)
	heal()
	i.logEvent("HEAL "+format, arguments...)
}

func (r *router) commitUntilAcknowledged(change func(*settings)) {
	if !pollCondition(90*time.Second, func() bool { return r.commitChange(change, 0) }) {
		r.reportViolation("commit-unavailable", "no commit succeeded in 90 s: %s", r.getRedundancy().Reason)
	}
}

func (s *speaker) goOffline(deletesRoutes bool) (resume func()) {
	s.offlineCount.Add(1)
	s.closeSession(true, deletesRoutes)
	return func() { s.offlineCount.Add(-1) }
}

// stallMember alternately stops the member for pauseTime and runs it for runTime.
func (r *router) stallMember(member int, duration, pauseTime, runTime time.Duration) {
	pid := r.signalMember(member, syscall.SIGCONT)
	for deadline := time.Now().Add(duration); pid > 0 && time.Now().Before(deadline); time.Sleep(runTime) {
		syscall.Kill(pid, syscall.SIGSTOP)
		time.Sleep(pauseTime)
		syscall.Kill(pid, syscall.SIGCONT)
	}
}

func (r *router) killBothProcessors() (release func()) {
	release0, release1 := r.holdMember(0), r.holdMember(1)
	active := max(r.findActive(), 0)
	r.signalMember(1-active, syscall.SIGKILL)
	r.signalMember(active, syscall.SIGKILL)
	return func() { release0(); release1() }
}

var processorFaults = map[string]func(i injection){
	"kill-active": func(i injection) {
		i.describe("kill active")
		i.signalMember(i.chooseActive(), []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[i.random.IntN(3)])
	},
	"kill-standby": func(i injection) {
		i.describe("kill standby")
		i.signalMember(1-i.chooseActive(), syscall.SIGKILL)
	},
	"kill-twice": func(i injection) {
		slot, delay := i.chooseActive(), i.chooseDuration(0, []int{20, 200, 1500}[i.random.IntN(3)])
		i.chooseActive()
		i.describe("kill active, and its successor after %v", delay)
		i.signalMember(slot, syscall.SIGKILL)
		time.Sleep(delay)
		i.signalMember(1-slot, syscall.SIGKILL)
	},
	"kill-both": func(i injection) {
		i.chooseActive()
		i.chooseActive()
		i.sustainFault(i.chooseOutage(), i.killBothProcessors(), "kill both")
	},
	"kill-when-ready": func(i injection) {
		i.chooseActive()
		for range 3 {
			if pollCondition(4*time.Second, i.isReady) {
				i.describe("kill active when ready")
				i.signalMember(max(i.findActive(), 0), syscall.SIGKILL)
			}
		}
	},
	"pause-active": func(i injection) { i.sustainFault(i.chooseOutage(), i.pauseMember(i.chooseActive()), "pause active") },
	"pause-standby": func(i injection) {
		i.sustainFault(i.chooseOutage(), i.pauseMember(1-i.chooseActive()), "pause standby")
	},
	"kill-with-lagging-standby": func(i injection) {
		slot := i.chooseActive()
		resume := i.pauseMember(1 - slot)
		i.sustainFault(i.chooseDuration(50, 650), func() { i.signalMember(slot, syscall.SIGKILL); resume() }, "kill active after a pause of the standby")
	},
	"switchover": func(i injection) {
		i.chooseActive()
		for range 1 + i.random.IntN(4) {
			pollCondition(2*time.Second, func() bool {
				slot := i.findActive()
				if slot < 0 {
					return false
				}
				status, _, _ := i.sendRequest(slot, "/v1/switchover", fields{}, 3*time.Second)
				if status == 200 {
					i.describe("switchover")
				}
				return status == 200
			})
		}
	},
	"forced-switchover": func(i injection) {
		i.chooseActive()
		for range 1 + i.random.IntN(3) {
			status, _, _ := i.sendRequest(i.chooseActive(), "/v1/switchover", fields{"force": true}, 3*time.Second)
			i.describe("forced switchover: %d", status)
			time.Sleep(i.chooseDuration(0, 300))
		}
	},
	"cut-active": func(i injection) {
		slot := i.chooseActive()
		i.sustainFault(i.chooseOutage(), i.cutFabric(slot, listOtherMembers(slot)...), "cut active")
	},
	"cut-standby": func(i injection) {
		slot := 1 - i.chooseActive()
		i.sustainFault(i.chooseOutage(), i.cutFabric(slot, listOtherMembers(slot)...), "cut standby")
	},
	"stall-processor": func(i injection) {
		slot, duration := i.chooseActive()^i.random.IntN(2), i.chooseOutage()
		i.describe("stall processor %d (active: %d) repeatedly for %v", slot, i.findActive(), duration)
		i.stallMember(slot, duration, i.chooseDuration(20, 200), 3*time.Millisecond)
	},
	"kill-and-wipe": func(i injection) {
		slot := i.chooseActive() ^ i.random.IntN(2)
		i.wipeOnce.Do(func() {
			defer i.holdMember(slot)()
			i.describe("kill and wipe processor %d, active is %d", slot, i.findActive())
			i.signalMember(slot, syscall.SIGKILL)
			time.Sleep(50 * time.Millisecond)
			os.RemoveAll(i.getStatePath(getMemberName(slot), "redundancy"))
		})
	},
	"cut-processors": func(i injection) {
		i.chooseActive()
		i.sustainFault(i.chooseOutage(), i.cutFabric(0, 1), "cut between the processors")
	},
}

var chassisFaults = map[string]func(i injection){
	"kill-card": func(i injection) {
		member := i.chooseCard(effectAll)
		release := i.holdMember(member)
		i.signalMember(member, []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM}[i.random.IntN(3)])
		i.sustainFault(i.chooseOutage()*time.Duration(i.random.IntN(2)), release, "kill %s", getMemberName(member))
	},
	"pause-card": func(i injection) {
		member := i.chooseCard(effectAll)
		i.sustainFault(i.chooseOutage(), i.pauseMember(member), "pause %s", getMemberName(member))
	},
	"cut-card": func(i injection) {
		member := i.chooseCard(effectAll)
		i.sustainFault(i.chooseOutage(), i.cutFabric(member, listOtherMembers(member)...), "cut %s", getMemberName(member))
	},
	"cut-card-from-processor": func(i injection) {
		member, slot := i.chooseCard(effectAll), i.random.IntN(2)
		i.sustainFault(i.chooseOutage(), i.cutFabric(member, slot), "cut %s from processor %d (active: %d)", getMemberName(member), slot, i.findActive())
	},
	"cut-card-pair": func(i injection) {
		first, second := i.chooseCard(effectLink), i.chooseCard(effectLink)
		i.sustainFault(i.chooseOutage(), i.cutFabric(first, second), "cut %s from %s", getMemberName(first), getMemberName(second))
	},
	"stall-cards": func(i injection) {
		var stalls sync.WaitGroup
		duration, cards := i.chooseOutage(), i.random.Perm(cardCount)[:1+i.random.IntN(cardCount)]
		i.describe("stall the cards %v repeatedly for %v", cards, duration)
		for _, card := range cards {
			i.allowEffect(effectLink, func(s *speaker) bool { return s.card == card })
			stalls.Go(func() { i.stallMember(2+card, duration, 40*time.Millisecond, 5*time.Millisecond) })
		}
		stalls.Wait()
	},
	"cut-card-briefly": func(i injection) {
		member := i.chooseCard(0)
		i.sustainFault(i.chooseDuration(50, 380), i.cutFabric(member, 0, 1), "cut %s briefly from the processors", getMemberName(member))
	},
	"reset-fabric": func(i injection) {
		slot, peer := i.chooseActive()^i.random.IntN(2), 0
		if peer = 1 - slot; i.random.IntN(3) > 0 {
			peer = i.chooseCard(effectConnection)
		}
		i.sustainFault(i.chooseDuration(20, 300), i.impairAddresses("refused", listPathAddresses(slot, peer)...), "reset the connections of processor %d (active: %d) to %s", slot, i.findActive(), getMemberName(peer))
	},
	"lossy-fabric": func(i injection) {
		member := i.chooseCard(effectAll)
		i.sustainFault(i.chooseOutage(), i.impairAddresses("lossy", listPathAddresses(member, listOtherMembers(member)...)...), "15%% loss at %s", getMemberName(member))
	},
	"partition": func(i injection) {
		i.chooseActive()
		i.chooseActive()
		i.allowEffect(effectAll, func(*speaker) bool { return true })
		members, size := i.random.Perm(memberCount), 3+i.random.IntN(3)
		var addresses []string
		for _, member := range members[:size] {
			addresses = append(addresses, listPathAddresses(member, members[size:]...)...)
		}
		i.sustainFault(i.chooseOutage(), i.cutAddresses(addresses...), "partition %v, active is %d,", members[:size], i.findActive())
	},
	"pause-machine": func(i injection) {
		i.allowEffect(effectAll, func(s *speaker) bool { return s.hasBFD })
		i.allowEffect(effectLink, func(_ *speaker) bool { return true })
		var pauses sync.WaitGroup
		duration := i.chooseDuration(300, 4000)
		i.describe("pause every process for %v", duration)
		for member := range memberCount {
			pauses.Go(func() { defer i.pauseMember(member)(); time.Sleep(duration) })
		}
		pauses.Wait()
	},
	"kill-supervisor": func(i injection) {
		i.router.mutex.Lock()
		i.supervisors[len(i.supervisors)-1].Process.Kill()
		i.router.mutex.Unlock()
		i.sustainFault(i.chooseDuration(100, 2500), i.startSupervisor, "kill supervisor")
	},
	"pause-supervisor": func(i injection) {
		i.router.mutex.Lock()
		process := i.supervisors[len(i.supervisors)-1].Process
		i.router.mutex.Unlock()
		process.Signal(syscall.SIGSTOP)
		i.sustainFault(i.chooseDuration(100, 2500), func() { process.Signal(syscall.SIGCONT) }, "pause supervisor")
	},
}

var neighborFaults = map[string]func(i injection){
	"restart-neighbor": func(i injection) {
		s := i.chooseSpeaker(effectConnection)
		i.sustainFault(i.chooseOutage(), s.goOffline(false), "restart speaker %d", s.index)
	},
	"restart-neighbor-slowly": func(i injection) {
		s := i.chooseSpeaker(effectConnection)
		s.prefixesPerSecond.Store(400)
		s.closeSession(true, false)
		i.sustainFault(i.chooseOutage(), func() { s.prefixesPerSecond.Store(0) }, "restart speaker %d with a slow transfer", s.index)
	},
	"reboot-neighbor": func(i injection) {
		s := i.chooseSpeaker(effectReset)
		resume := s.goOffline(true)
		s.Mutex.Lock()
		s.lacksForwarding = true
		s.Mutex.Unlock()
		i.sustainFault(i.chooseOutage(), resume, "reboot speaker %d", s.index)
	},
	"cease": func(i injection) {
		s, subcode := i.chooseSpeaker(effectReset), []byte{4, 9}[i.random.IntN(2)]
		i.describe("speaker %d sends Cease %d", s.index, subcode)
		s.sendMessage(wire.EncodeMessage(wire.MessageNotification, []byte{6, subcode}))
		s.closeSession(false, subcode == 9 || s.noNotificationBit)
	},
	"stop-reading": func(i injection) {
		s := i.chooseSpeaker(0)
		s.readPauseCount.Add(1)
		i.sustainFault(i.chooseOutage(), func() { s.readPauseCount.Add(-1) }, "speaker %d stops reading", s.index)
	},
	"slow-reader": func(i injection) {
		s := i.chooseSpeaker(0)
		s.readBytesPerSecond.Store(60000)
		s.sendMessage(wire.EncodeRouteRefresh(getAFI(i.random.IntN(2))))
		i.sustainFault(i.chooseOutage(), func() { s.readBytesPerSecond.Store(0) }, "speaker %d requests a refresh and reads slowly", s.index)
	},
	"discard-and-refresh": func(i injection) {
		s, family := i.chooseSpeaker(effectReceiver), i.random.IntN(2)
		i.describe("speaker %d discards family %d and requests a refresh", s.index, family)
		s.Mutex.Lock()
		for prefixIndex := range s.received.Routes {
			if getFamily(prefixIndex) == family {
				s.received.SetRoute(prefixIndex, receivedRoute{})
			}
		}
		s.Mutex.Unlock()
		s.sendMessage(wire.EncodeRouteRefresh(getAFI(family)))
	},
	"slow-sender": func(i injection) {
		s := i.chooseSpeaker(0)
		s.prefixesPerSecond.Store(400)
		i.sustainFault(i.chooseDuration(3000, 7000), func() { s.prefixesPerSecond.Store(0) }, "speaker %d sends slowly", s.index)
	},
	"cut-link": func(i injection) {
		s := i.chooseSpeaker(effectAll)
		i.sustainFault(i.chooseOutage(), i.cutAddresses(s.speakerHost.String()), "cut the link of speaker %d", s.index)
	},
}

var operatorFaults = map[string]func(i injection){
	"clear": func(i injection) {
		mode := i.random.IntN(3)
		s, name := i.chooseSpeaker([]int{0, effectConnection, effectReset}[mode]), []string{"soft", "graceful", "hard"}[mode]
		status, _, _ := i.sendRequest(max(i.findActive(), 0), "/v1/bgp/neighbors/"+s.peerIPv4.String()+"/clear", fields{"mode": name}, 3*time.Second)
		i.describe("clear speaker %d %s: %d", s.index, name, status)
	},
	"import-policy": func(i injection) {
		s, policy := i.chooseSpeaker(effectSource), i.random.IntN(3)
		i.commitUntilAcknowledged(func(next *settings) { next.Neighbors[s.index].Import = policy })
		i.describe("import policy %d for speaker %d", policy, s.index)
	},
	"export-policy": func(i injection) {
		s, policy := i.chooseSpeaker(effectReceiver), i.random.IntN(3)
		i.commitUntilAcknowledged(func(next *settings) { next.Neighbors[s.index].Export = policy })
		i.describe("export policy %d for speaker %d", policy, s.index)
	},
	"unconfirmed-policy": func(i injection) {
		s, timeout, policies := i.chooseSpeaker(effectReceiver|effectSource), i.chooseDuration(1000, 3000), i.random.IntN(9)
		pollCondition(2*time.Second, func() bool {
			return i.commitChange(func(next *settings) {
				next.Neighbors[s.index].Import, next.Neighbors[s.index].Export = policies/3, policies%3
			}, timeout)
		})
		i.sustainFault(timeout, func() {}, "unconfirmed policies %d/%d for speaker %d", policies/3, policies%3, s.index)
	},
	"remove-neighbor": func(i injection) {
		s, mode := i.chooseSpeaker(effectAll), i.random.IntN(3)
		setRemoved := func(isRemoved bool) {
			i.commitUntilAcknowledged(func(next *settings) {
				neighbor := &next.Neighbors[s.index]
				*[]*bool{&neighbor.IsRemoved, &neighbor.IsPortRemoved, &neighbor.IsPortDisabled}[mode] = isRemoved
			})
		}
		setRemoved(true)
		i.sustainFault(i.chooseDuration(0, 2000), func() { setRemoved(false) }, "%s of speaker %d", []string{"remove neighbor", "remove port", "disable port"}[mode], s.index)
	},
	"hold-time": func(i injection) {
		s := i.chooseSpeaker(effectReset)
		i.commitUntilAcknowledged(func(next *settings) {
			next.Neighbors[s.index].HasLongHoldTime = !next.Neighbors[s.index].HasLongHoldTime
		})
		i.describe("hold time of speaker %d", s.index)
	},
	"static-routes": func(i injection) {
		i.commitUntilAcknowledged(func(next *settings) { next.HasStaticRoutes = !next.HasStaticRoutes })
		i.describe("toggle static routes")
	},
	"toggle-nonstop": func(i injection) {
		i.chooseActive()
		i.commitUntilAcknowledged(func(next *settings) { next.IsNonstop = !i.initialSettings.IsNonstop })
		i.sustainFault(i.chooseDuration(0, 2000), func() {
			i.commitUntilAcknowledged(func(next *settings) { next.IsNonstop = i.initialSettings.IsNonstop })
		}, "toggle nonstop_routing")
	},
}

// expireNeighbor keeps a speaker from finishing its restart, and requires the withdrawal of its routes 2 s after the deadline.
func (i injection) expireNeighbor() {
	s, reconnects := i.chooseSpeaker(effectReset), i.random.IntN(2) == 0
	s.sendPauseCount.Add(1)
	defer s.sendPauseCount.Add(-1)
	resume := sync.OnceFunc(s.goOffline(false))
	defer resume()
	if i.describe("speaker %d misses its deadline (reconnects: %t)", s.index, reconnects); reconnects {
		time.AfterFunc(i.chooseDuration(0, int(i.gracePeriod.Milliseconds())+500), resume)
	}
	time.Sleep(i.gracePeriod + 2*time.Second)
	i.addCount("expiries", 1)
	for _, receiver := range i.speakers {
		i.mutex.Lock()
		isExempt := i.effects[receiver.index] != 0 || i.processorFaultCount > 1 || receiver.readPauseCount.Load() > 0 || receiver.readBytesPerSecond.Load() > 0
		i.mutex.Unlock()
		if routeCount := receiver.countRoutesFrom(s.index); routeCount > 0 && !isExempt {
			i.reportViolation("late-expiry", "%s: speaker %d has %d routes of speaker %d 2 s after the deadline", time.Now().Format(timeLayout), receiver.index, routeCount, s.index)
		}
	}
	time.Sleep(time.Second)
}

// checkRecord judges the episode's route events, disconnections, BFD failures and probes.
func (e *episode) checkRecord(before settings, paths [][]path) {
	routeEvents := make([][]routeEvent, len(e.speakers))
	mayRestart := e.processorFaultCount > 1 || e.processorFaultCount == 1 && !e.initialSettings.IsNonstop
	for _, s := range e.speakers {
		var disconnects []disconnectEvent
		routeEvents[s.index], disconnects = s.takeEvents()
		e.hasDisconnected[s.index] = len(disconnects) > 0
		if len(disconnects) > 0 && e.effects[s.index]&effectConnection == 0 && !mayRestart {
			e.reportViolation("connection-lost", "%s speaker %d: %s", disconnects[0].time.Format(timeLayout), s.index, disconnects[0].cause)
		}
		if len(disconnects) > 0 && (s.noGracefulRestart || s.noNotificationBit && (len(disconnects) > 1 || disconnects[0].cause[0] == 'N')) {
			e.effects[s.index] |= effectReset
		}
		if s.bfd != nil {
			if failures := s.bfd.takeFailures(); len(failures) > 0 && e.effects[s.index]&effectAll != effectAll {
				e.reportViolation("bfd", "%s speaker %d: %s", failures[0].time.Format(timeLayout), s.index, failures[0].cause)
				e.effects[s.index] = effectAll
			}
		}
	}
	hasEffect := func(effect int) func(int) bool {
		return func(index int) bool { return e.effects[index]&effect != 0 }
	}
	for _, s := range e.speakers {
		for _, event := range routeEvents[s.index] {
			plan := e.plans[event.prefixIndex]
			isFiltered := event.prefixIndex < filteredPrefixCount && before.Neighbors[plan.sources[0]].Import == importFiltered
			if e.effects[s.index]&effectReceiver != 0 || isStaticPrefix(event.prefixIndex) || e.effects[plan.sources[0]]&effectSource != 0 || isFiltered ||
				slices.ContainsFunc(plan.sources, func(index int) bool { return !isExportable(e.speakers[index], s) }) {
				continue
			}
			kind := []string{"stable", "anchored", "churning"}[plan.class] + "-" + event.cause
			if slices.ContainsFunc(plan.sources, hasEffect(effectSource)) {
				if kind = "replaceable-" + event.cause; event.next.isPresent {
					continue
				}
			}
			e.reportViolation(kind, "%s speaker %d: %v to %v, for %v", event.time.Format(timeLayout), s.index, event.previous, event.next,
				lazyText(func() string { return e.describePrefix(event.prefixIndex, s.index) }))
		}
	}
	outages, probeCount := e.prober.takeOutages(func(f *flow, egress uint8) bool {
		plan := e.plans[f.prefixIndex]
		if plan.class == classStable && !slices.ContainsFunc(plan.sources, hasEffect(effectSource)) {
			return int(egress) == paths[f.prefixIndex][0].source.index
		}
		return slices.Contains(plan.sources, int(egress))
	})
	e.addCount("probes", probeCount)
	for _, found := range outages {
		plan := e.plans[found.flow.prefixIndex]
		if hasEffect(effectLink)(found.flow.ingress.index) || slices.ContainsFunc(plan.sources, hasEffect(effectLink)) || hasEffect(effectSource)(plan.sources[0]) {
			continue
		}
		kind := "probe-" + []string{"stable", "anchored"}[plan.class]
		if slices.ContainsFunc(plan.sources, hasEffect(effectSource)) {
			kind = "probe-replaceable"
		}
		e.reportViolation(kind, "%s: %d probes in %v from speaker %d went to %d, for %s", found.startTime.Format(timeLayout),
			found.probeCount, found.duration, found.flow.ingress.index, found.egress, e.describePrefix(found.flow.prefixIndex, found.flow.ingress.index))
	}
}
