// Package schedule runs one router through one seeded sequence of events, and checks all that it sends and installs.
//
//	script --events--> processes, fabric, neighbors, config --inputs--> model.Model
//	neighbors: each UPDATE     cards: each FIB batch     ticks: all tables --questions--^
//
// The mutex of a schedule guards all of its state. Nothing blocks while holding it.
//
// # Events
//
// Each file events_NAME.go appends a feature to features. An event must tell the model what the router may do in response:
// disturb excuses lateness, allowClose a closed connection, and allowFlush deleted routes. A fault lasts from a millisecond
// to beyond the grace period, and may overlap the next. Most seeds prefer the events of one theme.
//
// Code takes no virtual time by itself. Each seed draws a cost and a batch size for the stages that package workload marks,
// and a rate at which goroutines are delayed before they lock a mutex. A loop that polls without sleeping hangs the simulation.
// A processor's starvation ends 5 s after its epoch, because the watchdog cannot see that a simulated process lacks CPU time.
//
// # Violations
//
// The router has 2 s to act on an input, not counting faults and simulated work. After a takeover that was not ready, the
// model permits what the recovery mode does.
//
//   - One revision and one path of each neighbor explain each UPDATE and FIB entry, and neither goes back:
//     unexplained-route, outdated-route, wrong-entry, wrong-backup.
//   - No live route is withdrawn, by End-of-RIB or an OPEN either: false-withdrawal, early-end-of-rib, forwarding-bit, lost-entry.
//   - No neighbor is sent a withdrawal of a prefix that it never had: needless-withdrawal, foreign-prefix.
//   - No stale route outlives its deadline by 2 s: expired-entry, expired-route, retained-routes.
//   - Each card has the shortest paths to the loopbacks, and none after the grace period without a processor. The neighbors
//     of a dead anchor move: wrong-resolution, expired-resolution, dead-anchor.
//   - No card takes a batch of a fenced epoch, and no acknowledged commit is lost: old-epoch, lost-commit.
//   - If the router was ready, the loss of a processor closes no connection. Nor does a short cut or a broken relay:
//     closed-connection, reset-session.
//   - A stopped processor of a ready router is replaced long before 1 s, and a short pause of all processes replaces none:
//     late-takeover, needless-takeover.
//   - The router does once what is due: missing-end-of-rib, second-end-of-rib, missing-refresh, missing-reset, late-rollback.
//   - Once all faults have ended, every table and count equals a cold start, and the router is ready: no-convergence.
//   - No process panics, exits, hangs or has a data race: crash, process-exit, request-timeout.
package schedule

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"nsfr/test/simulator/model"
	"nsfr/test/simulator/virtual"
)

// Options select a schedule.
type Options struct {
	Seed uint64
	// Directory holds the state of the router's processes.
	Directory string
	// FrequentEvent is empty, or names the event that makes up half of the script.
	FrequentEvent string
}

// Result is the outcome of a schedule.
type Result struct {
	// Check names the violated check, and is empty if there is none.
	Check, Violation string
	Duration         time.Duration
	// Counts says how often each event and each notable situation occurred.
	Counts map[string]int
	Trace  []byte `json:"-"`
}

type schedule struct {
	options   Options
	startTime time.Time
	network   *virtual.Network
	// finished is closed at the first violation, or at the end of the script.
	finished chan struct{}
	log      synchronizedBuffer
	costs    *costModel

	mutex  sync.Mutex
	random *rand.Rand
	result Result
	model  *model.Model
	parameters
	router
	configState
	clock
	backbone
	neighbors []*neighbor
	// repairs ends each fault that is in progress.
	repairs []func()
	// isRepairing is set while the schedule waits for convergence. Neighbors then behave well.
	isRepairing bool
	lastVersion uint16
	// focus is the neighbor that most events affect, so that its faults overlap.
	focus *neighbor
	// nextFaultyCard is nil, or the result of the next drawCard.
	nextFaultyCard *cardMember
	// lastChanges holds the paths that churn has changed most recently.
	lastChanges []pathChange
}

// parameters are drawn once for each seed.
type parameters struct {
	neighborCount, prefixCount int
	gracePeriod                time.Duration
	fabricLatency              time.Duration
	// socketCapacity applies to what the router sends to a neighbor, and to the relays.
	socketCapacity int
	// misbehaviorRate is the probability that a neighbor is slow to reconnect or to resend.
	misbehaviorRate float64
	// theme is 0 if the events are of any.
	theme theme
	// interruptionRate is the probability that a fault follows an event within the router's reaction to it.
	interruptionRate float64
	// paddingCount is the number of rejected routes in each neighbor's table.
	paddingCount int
	// loopbackCount is the number of neighbors that are reached through IS-IS.
	loopbackCount int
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

// Run must be called in a testing/synctest bubble, once in a process. It leaves its goroutines behind.
func Run(options Options) Result {
	// The origin of package monotonic is a real time, and must be in the past.
	time.Sleep(time.Until(time.Date(2100, 1, 1, 0, 0, 0, 0, time.UTC)))
	s := &schedule{
		options: options, startTime: time.Now(), finished: make(chan struct{}),
		random: rand.New(rand.NewPCG(options.Seed, 0)), result: Result{Counts: map[string]int{}},
	}
	s.drawParameters()
	s.startCostModel()
	go func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.runScript()
		s.finish()
	}()
	<-s.finished
	s.mutex.Lock() // It stays locked, which stops the checks.
	s.log.mutex.Lock()
	s.result.Trace = s.log.buffer.Bytes()
	return s.result
}

func (s *schedule) drawParameters() {
	s.parameters = parameters{
		neighborCount: 3 + s.random.IntN(3), prefixCount: drawOne(s, 8, 16, 24),
		gracePeriod:     time.Duration(12+s.random.IntN(9)) * time.Second,
		fabricLatency:   s.drawDuration(20*time.Microsecond, 3*time.Millisecond),
		socketCapacity:  drawOne(s, 256, 1024, 64<<10),
		misbehaviorRate: drawOne(s, 0, 0.3, 0.5, 0.5, 0.8, 0.8),
		paddingCount:    minPaddingCount,
	}
	s.theme = drawOne(s, 0, 0, themeDeadlines, themeDeadlines, themeCommits, themeCommits, themeFabric)
	s.interruptionRate = drawOne(s, 0, 0.2)
	switch s.theme {
	case themeDeadlines:
		s.misbehaviorRate = 0.8
	case themeCommits:
		s.interruptionRate = drawOne(s, 0.1, 0.5)
	}
	if s.drawChance(0.15) {
		s.paddingCount += 4 * paddingBurstSize
	}
	s.loopbackCount = drawOne(s, 0, 0, 0, 0, 1, 2)
	s.trace("parameters %+v", s.parameters)
}

func (s *schedule) getTime() model.Time { return time.Since(s.startTime) }

func (s *schedule) trace(format string, arguments ...any) {
	fmt.Fprintf(&s.log, "%10.6f %s\n", s.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

// count records a situation that a range of seeds is expected to reach.
func (s *schedule) count(situation string) { s.result.Counts[situation]++ }

// report ends the schedule with a violation.
func (s *schedule) report(check, format string, arguments ...any) {
	if s.result.Duration == 0 {
		s.result.Check, s.result.Violation = check, fmt.Sprintf(format, arguments...)
		s.trace("VIOLATION %s: %s", check, s.result.Violation)
		s.finish()
	}
}

func (s *schedule) finish() {
	if s.result.Duration == 0 {
		s.result.Duration = max(s.getTime(), 1)
		close(s.finished)
	}
}

// update runs change with the mutex held.
func (s *schedule) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// runUnlocked releases the mutex for an action that may block.
func (s *schedule) runUnlocked(action func()) {
	s.mutex.Unlock()
	defer s.mutex.Lock()
	action()
}

func (s *schedule) sleep(duration time.Duration) {
	s.runUnlocked(func() { time.Sleep(duration) })
}

// start runs task in a new goroutine, with the mutex held.
func (s *schedule) start(task func()) {
	virtual.GoOutside(func() { s.update(task) })
}

// runAfter is start after delay.
func (s *schedule) runAfter(delay time.Duration, task func()) {
	s.start(func() {
		s.sleep(delay)
		task()
	})
}

// repairAfter calls repair once: after duration, or when the schedule ends all faults.
func (s *schedule) repairAfter(duration time.Duration, repair func()) {
	repairOnce := sync.OnceFunc(repair)
	s.repairs = append(s.repairs, repairOnce)
	s.runAfter(duration, repairOnce)
}

// waitUntil reports whether condition has held within timeout.
func (s *schedule) waitUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.getTime() + timeout
	for interval := time.Millisecond; !condition(); interval = min(2*interval, tickInterval) {
		if s.getTime() >= deadline {
			return false
		}
		s.sleep(interval)
	}
	return true
}

func (s *schedule) drawChance(probability float64) bool { return s.random.Float64() < probability }

// drawDuration is uniform in the logarithm.
func (s *schedule) drawDuration(minimum, maximum time.Duration) time.Duration {
	return drawLogUniform(s.random, minimum, maximum)
}

func drawLogUniform(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), random.Float64()))
}

// drawOutage returns the duration of a fault: brief, near the router's timeouts, or near or beyond the grace period.
func (s *schedule) drawOutage() time.Duration {
	switch s.random.IntN(7) {
	case 0, 1:
		return s.drawDuration(time.Millisecond, time.Second)
	case 2, 3:
		return s.drawDuration(time.Second, 4*time.Second)
	case 4:
		return s.drawDuration(4*time.Second, s.gracePeriod)
	case 5:
		return s.gracePeriod - time.Second + s.drawDuration(100*time.Millisecond, 2*time.Second)
	default:
		return s.gracePeriod + s.drawDuration(3*time.Second, 10*time.Second)
	}
}

// drawTransferPause returns how long a neighbor withholds a part of its table. That often spans a deadline.
func (s *schedule) drawTransferPause() time.Duration { return max(s.drawOutage(), s.drawOutage()) }

func drawOne[T any](s *schedule, choices ...T) T { return choices[s.random.IntN(len(choices))] }

// drawMatching returns a random element that matches, or the zero value.
func drawMatching[T any](s *schedule, elements []T, matches func(T) bool) (element T) {
	if candidates := slices.DeleteFunc(slices.Clone(elements), func(e T) bool { return !matches(e) }); len(candidates) > 0 {
		return drawOne(s, candidates...)
	}
	return element
}
