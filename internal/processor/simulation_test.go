package processor

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/wait"
	"nsfr/internal/testutil/simulation"
	"nsfr/internal/wire/route"
)

const (
	// convergenceTimeout is exceeded only by a hang or a wrong result.
	convergenceTimeout = 40 * time.Second
	shortHoldTime      = time.Minute
	tickInterval       = 40 * time.Millisecond
	// A channel pauses after up to maxByteBudget bytes, which it may not reach within blockTimeout.
	maxByteBudget, blockTimeout     = 4000, 300 * time.Millisecond
	schedulesPerCPU, maxConcurrency = 20, 80
)

// lastTicks has the time at which the periodic goroutine of each running schedule last ran. A stalled
// thread holds up only the goroutines and timers of its own P, which those of one schedule may not show.
var lastTicks = struct {
	sync.Mutex
	times map[*schedule]time.Time
}{times: map[*schedule]time.Time{}}

// schedule is a router in one process, with real processors, card links and relays
// on loopback sockets. The seed determines the script of inputs and faults. Time,
// the order of goroutines and the timers are real, so a replay may take another course.
type schedule struct {
	// Only the script draws random numbers, and uses the fields before mutex. It writes
	// processors and epoch with mutex held, because the neighbors read those too.
	random     *simulation.Scheduler
	startTime  time.Time
	node       *redundancy.Node
	fabric     *faultyFabric
	endpoints  []*fabric.Endpoint
	cards      []*simulatedCard
	processors [fabric.ProcessorCount]*simulatedProcessor
	epoch      fabric.Epoch
	revision   atomic.Uint64
	// shortensHoldTime applies to the next revision.
	shortensHoldTime atomic.Bool
	tasks            sync.WaitGroup
	log              synchronizedBuffer

	mutex       sync.Mutex
	neighbors   [neighborCount]scriptedNeighbor
	histories   [prefixCount]prefixHistory
	lastVersion uint16
	// epochEndTime precedes the start of the cards' continuation timers.
	epochEndTime time.Time
	// longestDelay is the longest interval of this schedule's periodic goroutine, and longestStall that of any schedule's.
	longestDelay, longestStall time.Duration
	// outcome is the first violation or context.Canceled.
	outcome error
}

type synchronizedBuffer struct {
	mutex  sync.Mutex
	buffer bytes.Buffer
}

func (b *synchronizedBuffer) Write(data []byte) (int, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.buffer.Write(data)
}

func (b *synchronizedBuffer) contains(text string) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return bytes.Contains(b.buffer.Bytes(), []byte(text))
}

func (s *schedule) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// The methods from trace to measureDelay require mutex.

func (s *schedule) trace(situation string, details ...any) {
	if s.outcome == nil {
		s.random.Now = time.Since(s.startTime)
		s.random.Trace(situation, details...)
		fmt.Fprintln(&s.log, time.Now().Format("time=2006-01-02T15:04:05.000Z07:00"), situation, details)
	}
}

// reportViolation ends the schedule. No lack of CPU time excuses the violation.
func (s *schedule) reportViolation(format string, arguments ...any) {
	if s.trace("violation"); s.outcome == nil {
		s.logGoroutines()
		s.outcome = fmt.Errorf(format, arguments...)
	}
}

// reportLateness is reportViolation for an invariant that depends on a timeout, which one
// stalled thread can use up. After such a stall, the schedule continues with its other checks.
func (s *schedule) reportLateness(format string, arguments ...any) {
	const timeout = cardlink.ContinuationTimeout
	if s.measureDelay(); s.longestDelay > timeout/5 || s.longestStall > timeout*4/5 {
		s.trace("lateness excused by a stall")
		return
	}
	s.reportViolation(format, arguments...)
}

// reportRouteLoss is reportViolation for something that the loss of a card causes. It is
// excused only if the schedule has stalled, and a processor has declared a card down.
func (s *schedule) reportRouteLoss(format string, arguments ...any) {
	if s.measureDelay(); s.longestDelay > cardlink.CutOffTimeout/5 && s.log.contains(`level=WARN msg="card is down"`) {
		s.trace("route loss excused by a card's timeout")
		return
	}
	s.reportViolation(format, arguments...)
}

// allowRestartsAfterStall ends the protection of every connection once a stall may have used up
// the continuation timeout. The effects of a closed connection can reach other neighbors before its own.
func (s *schedule) allowRestartsAfterStall() {
	s.measureDelay()
	for index := range s.neighbors {
		if n := &s.neighbors[index]; n.isProtected && s.longestDelay > cardlink.CutOffTimeout/5 {
			s.trace("protection ended by a stall", index)
			n.isProtected = false
			n.allowRestart()
		}
	}
}

// logGoroutines logs the stacks of the goroutines that have the schedule's profile label.
func (s *schedule) logGoroutines() {
	var profile strings.Builder
	_ = pprof.Lookup("goroutine").WriteTo(&profile, 1) // A Builder does not fail.
	for stack := range strings.SplitAfterSeq(profile.String(), "\n\n") {
		if strings.Contains(stack, fmt.Sprintf("%p", s)) {
			fmt.Fprint(&s.log, stack)
		}
	}
}

func (s *schedule) measureDelay() {
	lastTicks.Lock()
	defer lastTicks.Unlock()
	now := time.Now()
	for other, tickTime := range lastTicks.times {
		if s.longestStall = max(s.longestStall, now.Sub(tickTime)); other == s {
			s.longestDelay = max(s.longestDelay, now.Sub(tickTime))
		}
	}
}

// runTicks maintains the schedule's element of lastTicks until ctx ends.
func (s *schedule) runTicks(ctx context.Context) {
	for err := ctx.Err(); err == nil; s.update(s.measureDelay) {
		lastTicks.Lock()
		lastTicks.times[s] = time.Now()
		lastTicks.Unlock()
		err = wait.Sleep(ctx, tickInterval)
	}
	lastTicks.Lock()
	defer lastTicks.Unlock()
	delete(lastTicks.times, s)
}

// waitUntil polls check, with mutex held, until it returns nil or timeout passes, and returns its last result.
func (s *schedule) waitUntil(timeout time.Duration, check func() error) (err error) {
	for deadline, interval := time.Now().Add(timeout), time.Millisecond; ; interval = min(2*interval, 16*time.Millisecond) {
		s.update(func() {
			if err = nil; s.outcome == nil {
				s.sampleFIBs()
				err = check()
			}
		})
		if err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(interval)
	}
}

// settle ends every fault, and waits until check passes.
func (s *schedule) settle(check func(*active) error) {
	s.fabric.resumeAll()
	err := s.waitUntil(convergenceTimeout, func() error {
		for index := range s.neighbors {
			s.neighbors[index].holdsTransfer = false
			s.neighbors[index].flush(1)
		}
		if a := s.getActive(); a != nil {
			return check(a)
		}
		return fmt.Errorf("epoch %s has not started", s.epoch)
	})
	if err != nil {
		s.update(func() { s.reportViolation("no convergence within %s: %v", convergenceTimeout, err) })
	}
}

func (s *schedule) checkConvergence(a *active) (err error) {
	for index := range s.neighbors {
		err = cmp.Or(err, s.neighbors[index].compareWithColdStart())
	}
	if _, isSent := a.takeover.getStatus().GetEventTime(api.EventEndOfRIBSent); !isSent {
		err = cmp.Or(err, fmt.Errorf("the takeover has not finished: %+v", a.takeover.getStatus()))
	}
	if err = cmp.Or(err, s.compareTablesWithColdStart(a)); err == nil {
		for index := range s.neighbors {
			s.neighbors[index].mayBeRestarting = false
		}
	}
	return err
}

// listProtected returns the neighbors whose current connection the router reports as protected.
func (s *schedule) listProtected() (isProtected [neighborCount]bool, err error) {
	a := s.getActive()
	if a == nil {
		return isProtected, fmt.Errorf("epoch %s has not started", s.epoch)
	}
	// The heartbeats, which the schedule lacks, report the death of a standby.
	var hasStandby bool
	s.fabric.update(func() { hasStandby = s.fabric.hasAnsweredStandby })
	reasons := a.replication.GetProtection().Reasons
	for index := range s.neighbors {
		// An End-of-RIB shows that the report is not about an earlier connection.
		reason, isListed := reasons[getNeighborAddress(index, route.IPv4)]
		if isProtected[index] = hasStandby && isListed && reason == "" && s.neighbors[index].hasEndOfRIB != (route.FamilySet{}); !isProtected[index] {
			err = fmt.Errorf("neighbor %d is not protected: %q", index, reason)
		}
	}
	return isProtected, err
}

func (s *schedule) checkProtection(*active) error {
	_, err := s.listProtected()
	return err
}

// endEpoch records which connections the next takeover must continue.
func (s *schedule) endEpoch(situation string, hasStandby bool) {
	s.update(func() {
		isProtected, _ := s.listProtected()
		s.epochEndTime = time.Now()
		s.trace(situation, isProtected)
		for index := range s.neighbors {
			n := &s.neighbors[index]
			if n.isProtected = isProtected[index] && hasStandby; !n.isProtected {
				n.allowRestart()
			} else if s.trace("takeover of a protected session"); len(n.unsent) > 0 {
				s.trace("takeover of a protected session with cut input")
			}
		}
		for _, paused := range channels {
			if s.fabric.isBlocked(paused) {
				s.trace("takeover with paused " + string(paused.service))
			}
		}
	})
}

var channels = []channel{
	{service: fabric.ServiceReplication}, {service: servicePaths},
	{fabric.ServiceCardControl, fabric.CardMember(0)}, {fabric.ServiceCardControl, fabric.CardMember(1)},
	{fabric.ServiceRelay, fabric.CardMember(0)}, {fabric.ServiceRelay, fabric.CardMember(1)},
}

func (s *schedule) sleep(maximum time.Duration) {
	time.Sleep(s.random.DrawDuration(10*time.Microsecond, maximum))
}

func (s *schedule) drawNeighbor() *scriptedNeighbor {
	return &s.neighbors[s.random.IntN(neighborCount)]
}

// churn changes random paths, and cuts each neighbor's output at a random byte.
func (s *schedule) churn(changeCount int) {
	s.update(func() {
		for range changeCount {
			// A few prefixes get most of the changes.
			n, prefix, next := s.drawNeighbor(), s.random.IntN(1+s.random.IntN(prefixCount)), path{}
			if s.random.DrawChance(0.6) {
				s.lastVersion++
				next = path{version: s.lastVersion, rank: 1 + n.index + neighborCount*s.random.IntN(maxRank/neighborCount)}
			}
			n.setPath(prefix, next)
		}
		for index := range s.neighbors {
			s.neighbors[index].flush(min(1, 2*s.random.Float64()))
		}
	})
}

func (s *schedule) pauseChannel(paused channel, maxByteCount int) {
	byteCount := int(math.Pow(float64(maxByteCount), s.random.Float64())) - 1
	s.update(func() { s.trace("pause "+string(paused.service), paused.card, byteCount) })
	s.fabric.pauseAfter(paused, byteCount)
}

// churnUntilBlocked lets a paused channel use up its budget.
func (s *schedule) churnUntilBlocked(paused channel, timeout time.Duration) {
	s.churn(10)
	_ = s.waitUntil(timeout, func() error {
		if !s.fabric.isBlocked(paused) {
			return errors.New("the channel is not blocked")
		}
		return nil
	})
}

func (s *schedule) breakChannel(broken channel) {
	s.update(func() { s.trace("break "+string(broken.service), broken.card) })
	s.fabric.breakConnections(func(c *faultyConn) bool { return c.channel == broken })
}

func (s *schedule) restartNeighbor(n *scriptedNeighbor) {
	s.update(func() {
		if n.holdsTransfer = s.random.DrawChance(0.5); s.random.DrawChance(0.2) {
			s.trace("hard reset", n.index)
			n.resetHard()
		} else {
			s.trace("graceful restart", n.index)
			n.disconnect()
		}
	})
}

func (s *schedule) restartStandby() {
	slot := 1 - int(s.epoch.Slot)
	s.update(func() { s.trace("restart of the standby") })
	s.kill(slot)
	s.startProcessor(slot)
	s.follow(slot)
}

// restartSlowly leaves stale routes for longer than a copy waits for a paused transfer.
func (s *schedule) restartSlowly(n *scriptedNeighbor) {
	s.settle(s.checkProtection)
	s.update(func() {
		s.trace("slow restart", n.index)
		n.disconnect()
		n.holdsTransfer = true
		for range prefixCount / 2 {
			n.setPath(s.random.IntN(prefixCount), path{})
		}
		n.flush(1)
	})
	time.Sleep(1200 * time.Millisecond)
	s.settle(s.checkProtection)
}

// killIdleStandby requires that protection ends with the standby, even if there is nothing to send it.
func (s *schedule) killIdleStandby() {
	s.settle(func(a *active) error { return cmp.Or(s.checkConvergence(a), s.checkProtection(a)) })
	s.sleep(time.Second)
	s.kill(1 - int(s.epoch.Slot))
	err := s.waitUntil(2*time.Second, func() error {
		if protection := s.processors[s.epoch.Slot].getProtection(); len(protection.Unprotected) < neighborCount {
			return fmt.Errorf("protection is %+v without a standby", protection)
		}
		return nil
	})
	if err != nil {
		s.update(func() { s.reportLateness("%v", err) })
	}
	s.restartStandby()
}

// injectFault injects one event that leaves the active processor in place.
func (s *schedule) injectFault() {
	switch kind := s.random.IntN(14); kind {
	case 0, 1, 2:
		paused := channels[s.random.IntN(len(channels))]
		s.pauseChannel(paused, maxByteBudget)
		if kind == 0 {
			s.churnUntilBlocked(paused, blockTimeout)
		}
	case 3:
		s.pauseChannel(channels[0], maxByteBudget)
	case 4:
		s.fabric.resumeAll()
	case 5:
		// The stream of the standby, the paths of a session, or the FIB stream of a card.
		broken := channels[s.random.IntN(2+cardCount)]
		s.pauseChannel(broken, maxByteBudget)
		s.churnUntilBlocked(broken, blockTimeout)
		s.breakChannel(broken)
		s.fabric.resumeAll()
		s.sleep(500 * time.Millisecond)
	case 6, 7:
		n, family := s.drawNeighbor(), route.Families[s.random.IntN(route.FamilyCount)]
		s.update(func() { s.trace("refresh", n.index, family); n.requestRefresh(family) })
	case 8:
		s.restartNeighbor(s.drawNeighbor())
	case 9:
		s.update(func() { s.trace("commit", s.revision.Add(1)) })
		for _, p := range s.processors {
			s.tasks.Go(func() { s.deliverConfig(p) })
		}
	case 13:
		s.restartSlowly(s.drawNeighbor())
	case 12:
		s.killIdleStandby()
	default:
		if s.interruptCopy(channels[s.random.IntN(2)], maxByteBudget, blockTimeout); s.random.DrawChance(0.7) {
			s.fabric.resumeAll()
			s.sleep(200 * time.Millisecond)
		}
	}
}

// interruptCopy changes the paths while a new standby copies them, and may end a session meanwhile.
func (s *schedule) interruptCopy(paused channel, maxByteCount int, timeout time.Duration) {
	s.pauseChannel(paused, maxByteCount)
	s.restartStandby()
	s.churnUntilBlocked(paused, timeout)
	s.churn(20)
	if s.random.DrawChance(0.5) {
		s.update(func() {
			if s.fabric.isBlocked(channel{service: servicePaths}) {
				s.trace("session ended during a copy")
			}
		})
		s.restartNeighbor(s.drawNeighbor())
	}
	s.sleep(30 * time.Millisecond)
}

// killActive starts a takeover, which may find the standby dead too.
func (s *schedule) killActive(situation string, hasStandby bool) {
	slot := int(s.epoch.Slot)
	s.endEpoch(situation, hasStandby)
	s.kill(slot)
	s.announceEpoch(false)
	if s.fabric.resumeAll(); !hasStandby {
		s.restartStandby()
	}
	s.churn(s.random.IntN(4))
	s.sleep(20 * time.Millisecond)
}

func (s *schedule) electStandby() {
	slot := int(s.epoch.Slot)
	s.elect(1 - slot)
	s.startProcessor(slot)
	s.follow(slot)
}

// killTwice kills the successor at a random byte of its takeover or of its standby's synchronization.
func (s *schedule) killTwice() {
	s.killActive("kill", true)
	paused := channels[s.random.IntN(len(channels))]
	s.pauseChannel(paused, maxByteBudget)
	s.electStandby()
	s.churnUntilBlocked(paused, blockTimeout)
	s.sleep(20 * time.Millisecond)
	s.killActive("second kill", true)
	s.electStandby()
}

// killAfterFlush kills a processor that has ended a session, before the standby or the card's relay learns that.
func (s *schedule) killAfterFlush() {
	s.settle(func(a *active) error { return cmp.Or(s.checkConvergence(a), s.checkProtection(a)) })
	n := s.drawNeighbor()
	address := getNeighborAddress(n.index, route.IPv4)
	s.fabric.pauseAfter(channel{service: fabric.ServiceReplication}, 0)
	s.fabric.pauseAfter(channel{fabric.ServiceRelay, fabric.CardMember(n.index % cardCount)}, len(hardReset))
	s.update(n.resetHard)
	err := s.waitUntil(time.Second, func() error {
		if s.cards[0].replica.GetDirectory().Neighbors[s.getActive().topology.Load().sources[address]].Families[route.IPv4].Up {
			return errors.New("the session is up")
		}
		return nil
	})
	s.killActive("kill", true)
	s.electStandby()
	s.settle(func(a *active) error {
		if err == nil {
			if s.trace("kill after a flush"); a.getNeighbors()[address].continued != nil {
				s.reportViolation("the connection of neighbor %d is continued after its routes were flushed", n.index)
			}
		}
		return nil
	})
}

// depose ends the epoch of a processor that lives on as the standby. It may learn that only after the election.
func (s *schedule) depose(situation string, isPlanned bool) {
	slot := int(s.epoch.Slot)
	s.endEpoch(situation, true)
	if isPlanned {
		s.processors[slot].cancelRole()
		s.announceEpoch(false)
	} else {
		s.announceEpoch(false)
		s.fabric.resumeAll()
	}
	s.elect(1 - slot)
	if s.churn(5); !isPlanned {
		s.sleep(100 * time.Millisecond)
	}
	s.follow(slot)
}

// swapRoles requires that a planned switchover of a healthy router copies no paths.
func (s *schedule) swapRoles() {
	s.settle(func(a *active) error { return cmp.Or(s.checkConvergence(a), s.checkProtection(a)) })
	copyCount := s.fabric.getPathsCopyCount()
	s.churn(10)
	s.sleep(5 * time.Millisecond)
	s.depose("role swap", true)
	s.settle(s.checkProtection)
	s.update(func() {
		if copyCount = s.fabric.getPathsCopyCount() - copyCount; copyCount > 0 {
			s.reportLateness("a role swap has copied the paths of %d sessions, expected 0", copyCount)
		}
	})
}

func (s *schedule) runScript() {
	for range 2 {
		if s.random.DrawChance(0.85) {
			s.settle(s.checkProtection)
		}
		for range s.random.IntN(5) {
			s.injectFault()
			s.churn(s.random.IntN(12))
			s.sleep(60 * time.Millisecond)
		}
		switch kind := s.random.IntN(12); kind {
		case 0, 1:
			s.swapRoles()
		case 2:
			s.depose("lost lease", false)
		case 3, 4:
			s.killTwice()
		case 9:
			s.settle(s.checkProtection)
			// Every copy has more than 300 bytes, so it blocks however slow the machine is.
			s.interruptCopy(channel{service: servicePaths}, 300, 10*time.Second)
			s.killActive("kill", true)
			s.electStandby()
		case 10:
			s.killAfterFlush()
		default:
			s.killActive("kill", kind != 5 || s.random.DrawChance(0.5))
			s.electStandby()
		}
		// Further changes would overwrite what the takeover has lost.
		if s.random.DrawChance(0.7) {
			s.settle(s.checkConvergence)
		}
	}
	s.settle(s.checkConvergence)
}

func runSchedule(random *simulation.Scheduler, credentials fabric.Credentials, node *redundancy.Node, runScript func(*schedule)) {
	s := &schedule{random: random, startTime: time.Now(), node: node, fabric: newFaultyFabric()}
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("schedule", fmt.Sprintf("%p", s))))
	s.revision.Store(1)
	for index := range s.neighbors {
		s.neighbors[index] = scriptedNeighbor{schedule: s, index: index}
		for prefix := range s.histories {
			s.histories[prefix][index] = []path{{}}
		}
	}
	s.churn(4 * prefixCount)
	for prefix := range s.histories {
		for index := range neighborCount {
			// The router never sees the earlier paths.
			s.histories[prefix][index] = []path{{}, s.histories[prefix].getCurrent(index)}
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.tasks.Go(func() { s.runTicks(ctx) })
	err := s.startRouter(ctx, credentials)
	if err == nil {
		runScript(s)
	}
	s.update(func() {
		err = cmp.Or(err, s.outcome)
		s.outcome = context.Canceled
	})
	cancel()
	s.stopRouter()
	if err != nil {
		s.log.mutex.Lock()
		defer s.log.mutex.Unlock()
		random.ReportViolation("%v\n%s", err, &s.log.buffer)
	}
}

func newSimulator(t *testing.T, runScript func(*schedule)) func(*simulation.Scheduler) {
	_, credentials := fabrictest.NewChassis(t, cardCount)
	// The node never runs, and only receives the records of the takeovers.
	node, err := redundancy.NewNode(redundancy.Options{Endpoint: fabrictest.ListenAll(t, cardCount)[0], StateDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	return func(random *simulation.Scheduler) { runSchedule(random, credentials, node, runScript) }
}

func TestCommitDuringATakeoverResetsItsSessions(t *testing.T) {
	simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
		s.settle(s.checkProtection)
		s.killActive("kill", true)
		for slot := range cardCount {
			s.fabric.pauseAfter(channel{fabric.ServiceCardControl, fabric.CardMember(slot)}, 0)
		}
		s.electStandby()
		s.churnUntilBlocked(channel{fabric.ServiceCardControl, fabric.CardMember(0)}, convergenceTimeout)
		s.expectResetByCommit()
		s.shortensHoldTime.Store(true)
		s.revision.Add(1)
		s.deliverConfig(s.processors[s.epoch.Slot])
		s.settle(func(a *active) error {
			for address, n := range a.getNeighbors() {
				if holdTime := n.peer.GetStatus().Negotiated.HoldTime; holdTime != shortHoldTime {
					return fmt.Errorf("neighbor %s has hold time %s, expected %s", address, holdTime, shortHoldTime)
				}
			}
			return s.checkConvergence(a)
		})
	}), 1, nil)
}

func TestRelayThatIsPausedThroughATakeoverFallsBackToGracefulRestart(t *testing.T) {
	runTakeoverWithPausedRelay(t, func(s *schedule) {
		s.settle(s.checkConvergence)
		s.settle(func(a *active) error {
			if lag := a.replication.GetProtection().UpdateLag; lag > 0 {
				return fmt.Errorf("the standby lacks %d UPDATEs, which the paused relay would never deliver", lag)
			}
			return s.checkProtection(a)
		})
	})
}

// A session is protected from its handshake, so the standby may lack the input that the paused relay never delivers.
func TestRelayThatIsPausedAtTheFirstProtectionFallsBackToGracefulRestart(t *testing.T) {
	runTakeoverWithPausedRelay(t, func(s *schedule) { s.settle(s.checkProtection) })
}

// runTakeoverWithPausedRelay kills the active processor after waitUntilProtected, and pauses the relays of card 1.
func runTakeoverWithPausedRelay(t *testing.T, waitUntilProtected func(*schedule)) {
	simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
		waitUntilProtected(s)
		s.killActive("kill", true)
		s.fabric.pauseAfter(channel{fabric.ServiceRelay, fabric.CardMember(1)}, 0)
		s.electStandby()
		err := s.waitUntil(convergenceTimeout, func() error {
			if s.neighbors[1].isProtected || s.neighbors[1+cardCount].isProtected {
				return errors.New("card 1 keeps a connection that no processor can continue")
			}
			return nil
		})
		if err != nil {
			s.update(func() { s.reportViolation("%v", err) })
		}
		s.settle(s.checkConvergence)
	}), 1, nil)
}

func TestStallExcusesNoWrongRouteOfASimulation(t *testing.T) {
	for name, corrupt := range map[string]func(*schedule){
		"false withdrawal": func(s *schedule) {
			for prefix := range prefixCount {
				s.neighbors[0].withdraw(prefix, false)
			}
		},
		"second End-of-RIB": func(s *schedule) { s.neighbors[0].receiveEndOfRIB(route.IPv4) },
	} {
		simulation.RunSeed(t, newSimulator(t, func(s *schedule) {
			s.settle(s.checkConvergence)
			s.update(func() {
				if s.outcome != nil {
					return
				}
				s.longestDelay = cardlink.CutOffTimeout
				if corrupt(s); !strings.Contains(fmt.Sprint(s.outcome), name) {
					t.Errorf("the outcome is %v, expected a %s", s.outcome, name)
				}
				s.outcome = nil
				s.neighbors[0].disconnect()
			})
		}), 1, nil)
	}
}

func TestSimulatedTakeovers(t *testing.T) {
	// A takeover sets a low GOGC, at which a small heap would be collected continuously.
	ballast := make([]byte, 512<<20)
	defer runtime.KeepAlive(ballast)
	defer debug.SetGCPercent(debug.SetGCPercent(garbagePercent))
	concurrency := schedulesPerCPU * runtime.GOMAXPROCS(0)
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		concurrency /= 5
	}
	simulation.RunConcurrentSchedules(t, min(concurrency, maxConcurrency), newSimulator(t, (*schedule).runScript),
		"takeover of a protected session with cut input", "takeover with paused replication", "takeover with paused paths",
		"takeover with paused card-control", "takeover with paused relay", "session ended during a copy", "kill after a flush")
}
