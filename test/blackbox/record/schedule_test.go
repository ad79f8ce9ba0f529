//go:build blackbox

package record

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func getIntegerVariable(name string, defaultValue int) int {
	if value, err := strconv.Atoi(os.Getenv(name)); err == nil {
		return value
	}
	return defaultValue
}

// TestRandomSchedule runs episodes of overlapping random faults, and checks the record after each.
func TestRandomSchedule(t *testing.T) { runRandomSchedule(t, true) }

// With the default silence timeout, the short stalls of an active processor may replace it too.
func TestRandomScheduleWithSilenceTimeout(t *testing.T) { runRandomSchedule(t, false) }

func runRandomSchedule(t *testing.T, usesHeartbeatTimeout bool) {
	seed := uint64(getIntegerVariable("RECORD_SEED", 0))
	if seed == 0 {
		t.Skip("RECORD_SEED is not set")
	}
	if !runInNamespace(t) {
		return
	}
	random := rand.New(rand.NewPCG(seed, 0))
	r := newRouter(t, getIntegerVariable("RECORD_NONSTOP", 1) == 1, time.Duration(getIntegerVariable("RECORD_GRACE_SECONDS", 40))*time.Second, getIntegerVariable("RECORD_PREFIXES", 20000))
	r.initialSettings.UsesHeartbeatTimeout = usesHeartbeatTimeout
	takeoverCauses := `active[^:]|active$|both|switchover`
	if !usesHeartbeatTimeout {
		takeoverCauses += `|stall processor (0 \(active: 0|1 \(active: 1)`
	}
	for index := range getIntegerVariable("RECORD_NEIGHBORS", 20) {
		s := r.addSpeaker(speakerOptions{
			card: index % cardCount, isInternal: index%5 == 3, isReflectorClient: index%10 == 3, noGracefulRestart: index%7 == 5 && seed%3 != 0, noNotificationBit: index%9 == 4,
			noFourByteAS: index%11 == 6, hasBFD: random.IntN(2) == 0, isListener: random.IntN(3) == 0, holdSeconds: []int{9, 90}[random.IntN(2)],
		})
		s.highestVersions = make([][maxSourceCount]uint32, len(r.plans))
	}
	if r.generateTables(random); len(r.plans) <= 50000 {
		r.traces = make([]prefixTrace, len(r.plans))
	}
	r.startRouter()
	if r.checkConvergence(); r.flushViolations("the cold start") {
		return
	}
	var flows []*flow
	for len(flows) < 40 {
		prefixIndex, ingress := filteredPrefixCount+random.IntN(len(r.plans)-filteredPrefixCount), r.speakers[len(flows)%len(r.speakers)]
		if plan := r.plans[prefixIndex]; plan.class <= classAnchored && !isStaticPrefix(prefixIndex) && !slices.Contains(plan.sources, ingress.index) {
			flows = append(flows, &flow{ingress: ingress, prefixIndex: prefixIndex})
		}
	}
	r.startProbes(flows)
	go r.runChurn(rand.New(rand.NewPCG(seed, 1)))
	var isCommitting atomic.Bool
	for slot := range 2 {
		go func() {
			for ; r.ctx.Err() == nil; time.Sleep(40 * time.Millisecond) {
				r.readConfig(slot)
			}
		}()
		go func() {
			for ; r.ctx.Err() == nil; time.Sleep(time.Duration(170+60*slot) * time.Millisecond) {
				if isCommitting.Load() {
					r.commitChange(func(*settings) {}, 0)
				}
			}
		}()
	}
	go r.watchEpochs()
	for _, s := range r.speakers {
		if s.takeEvents(); s.bfd != nil {
			s.bfd.takeFailures()
		}
	}

	faultPattern := regexp.MustCompile(os.Getenv("RECORD_FAULTS"))
	deadline := time.Now().Add(time.Duration(getIntegerVariable("RECORD_SECONDS", 120)) * time.Second)
	for episodeIndex := getIntegerVariable("RECORD_FIRST_EPISODE", 0); time.Now().Before(deadline); episodeIndex++ {
		if !pollCondition(45*time.Second, r.isReady) {
			t.Fatalf("VIOLATION not ready 45 s after episode %d: %s", episodeIndex-1, r.getRedundancy().Reason)
		}
		random := rand.New(rand.NewPCG(seed, uint64(2+episodeIndex)))
		var before settings
		r.waitUntil(10*time.Second, "the config", func() bool { current, _, err := r.readConfig(r.findActive()); before = current; return err == nil })
		paths, epochBefore, activityBefore := r.rankPaths(before), r.getRedundancy().Epoch, r.countActivity()
		changesPerSecond := []int64{0, 200, 2000, int64(getIntegerVariable("RECORD_BURST_RATE", 8000))}[random.IntN(4)]
		r.changesPerSecond.Store(changesPerSecond)
		isCommitting.Store(random.IntN(2) == 0)
		e := &episode{router: r, startTime: time.Now()}
		r.logEvent("EPISODE %d", episodeIndex)
		var faults sync.WaitGroup
		baseDelay, spreadMilliseconds := 300*time.Millisecond, []int{30, 300, 1500, 4000}[random.IntN(4)]
		if random.IntN(100) < getIntegerVariable("RECORD_EXPIRY_PERCENT", 0) {
			faults.Go(injection{e, rand.New(rand.NewPCG(random.Uint64(), 0))}.expireNeighbor)
			baseDelay = r.gracePeriod - time.Duration(spreadMilliseconds*3/4+[]int{0, 0, 1000, 6000}[random.IntN(4)])*time.Millisecond
		}
		hasLongRestart := random.IntN(100) < getIntegerVariable("RECORD_LONG_RESTART_PERCENT", 0)
		if i := (injection{e, rand.New(rand.NewPCG(random.Uint64(), 0))}); hasLongRestart {
			s := r.speakers[random.IntN(3)]
			e.allowEffect(effectConnection, func(other *speaker) bool { return other == s })
			spreadMilliseconds = 7000
			faults.Go(func() {
				i.sustainFault(i.chooseDuration(5000, 13000), s.goOffline(false), "restart speaker %d", s.index)
			})
		}
		for faultIndex, faultCount := 0, 1+random.IntN(getIntegerVariable("RECORD_MAX_FAULTS", 5)); faultIndex < faultCount; {
			group := []map[string]func(injection){processorFaults, chassisFaults, neighborFaults, neighborFaults, operatorFaults, operatorFaults}[random.IntN(6)]
			if faultIndex == 0 && random.IntN(5) > 0 || hasLongRestart && faultIndex%3 == 0 {
				group = processorFaults
			}
			name, i := slices.Sorted(maps.Keys(group))[random.IntN(len(group))], injection{e, rand.New(rand.NewPCG(random.Uint64(), 0))}
			if faultPattern.MatchString(name) {
				faultIndex++
				r.addCount("fault "+name, 1)
				faults.Go(func() { time.Sleep(baseDelay + i.chooseDuration(0, spreadMilliseconds)); group[name](i) })
			}
		}
		// Churn that ends during the faults overwrites no lost change.
		churnTimer := time.AfterFunc(baseDelay+time.Duration(random.IntN(2*spreadMilliseconds+3000))*time.Millisecond, func() { r.changesPerSecond.Store(0) })
		faults.Wait()
		time.Sleep(300 * time.Millisecond)
		churnTimer.Stop()
		r.changesPerSecond.Store(0)
		isCommitting.Store(false)
		time.Sleep(1200 * time.Millisecond)
		isConverged := r.checkConvergence()
		time.Sleep(250 * time.Millisecond)
		effects := e.effects
		e.checkRecord(before, paths)
		r.checkConfigRecord()
		epochCount := r.getRedundancy().Epoch.Counter - epochBefore.Counter
		if epochCount > 0 && !regexp.MustCompile(takeoverCauses).MatchString(strings.Join(e.descriptions, ";")) {
			r.reportViolation("needless-switchover", "%d new epochs", epochCount)
		}
		if history := r.getRedundancy().Switchovers; epochCount == 1 && len(history) > 0 && e.processorFaultCount == 1 {
			r.addCount("history checks", 1)
			for _, s := range r.speakers {
				last := history[len(history)-1]
				expected := last.Continued
				if e.hasDisconnected[s.index] && s.noGracefulRestart {
					expected = last.Reset
				} else if e.hasDisconnected[s.index] {
					expected = last.Restarted
				}
				if effects[s.index] == 0 && !slices.Contains(expected, s.peerIPv4) {
					r.reportViolation("history", "speaker %d (disconnected: %t) has the wrong outcome in %+v", s.index, e.hasDisconnected[s.index], last)
				}
			}
		}
		if changesPerSecond == 0 && effects == [64]int{} && e.hasDisconnected == [64]bool{} && !regexp.MustCompile("static|refresh|soft").MatchString(strings.Join(e.descriptions, ";")) {
			if r.addCount("quiet episodes", 1); r.countActivity() != activityBefore {
				r.reportViolation("quiet-activity", "the UPDATE and FIB change counts went from %v to %v", activityBefore, r.countActivity())
			}
		}
		if isConverged {
			r.checkRouteDumps(r.speakers[episodeIndex%len(r.speakers)])
		}
		r.addCount("episodes", 1)
		r.addCount("epochs", max(epochCount, 0))
		r.flushViolations(fmt.Sprintf("episode %d at %s, %d changes/s: %s", episodeIndex, e.startTime.Format(timeLayout), changesPerSecond, strings.Join(e.descriptions, "; ")))
		if !isConverged {
			break
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(r.counters)) {
		t.Logf("COUNT %s: %d", name, r.counters[name])
	}
}

// watchEpochs requires that no card's FIB returns to an earlier epoch.
func (r *router) watchEpochs() {
	var highestCounters [cardCount]int
	for card := 0; r.ctx.Err() == nil; card = (card + 1) % cardCount {
		if statuses, err := getValues[cardStatus](r, 2+card, "/v1/card", 100*time.Millisecond); err == nil && statuses[0].FIBEpoch.Counter > 0 {
			if statuses[0].FIBEpoch.Counter < highestCounters[card] {
				r.reportViolation("epoch", "card %d has a FIB of epoch %v after epoch %d", card, statuses[0].FIBEpoch, highestCounters[card])
			}
			highestCounters[card] = statuses[0].FIBEpoch.Counter
		}
		time.Sleep(20 * time.Millisecond)
	}
}
