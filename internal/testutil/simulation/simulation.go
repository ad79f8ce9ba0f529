// Package simulation lets tests drive pure state machines through seeded fault
// schedules in virtual time. A schedule depends only on its seed:
//
//	go test ./internal/chassis/consensus ./internal/processor/session -run Simulated -schedules 100000
//	go test ./internal/chassis/consensus -run TestSimulatedChassis -seed 17 -v
package simulation

import (
	"container/heap"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	scheduleCount = flag.Uint64("schedules", 100, "number of schedules for each simulation")
	firstSeed     = flag.Uint64("first-seed", 1, "seed of the first schedule")
	replaySeed    = flag.Uint64("seed", 0, "replay only this schedule, with a trace")
)

type event struct {
	time time.Duration
	// sequence orders the events of one instant by creation.
	sequence int
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// Scheduler is the virtual clock and the only source of randomness of a schedule.
type Scheduler struct {
	*rand.Rand
	// Now is the virtual time, and Violation the first that was reported.
	Now       time.Duration
	Violation error

	queue      eventQueue
	eventCount int
	// counters show which situations the schedule exercised.
	counters map[string]int
	log      func(format string, arguments ...any) // Nil unless replaying.
}

// NewScheduler returns a clock at zero, for a benchmark. Tests use RunSchedules or RunSeed.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{Rand: rand.New(rand.NewPCG(seed, 0)), counters: map[string]int{}}
}

// Schedule calls run after delay.
func (s *Scheduler) Schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.queue, &event{time: s.Now + delay, sequence: s.eventCount, run: run})
}

// RunFor advances the clock. It runs no event after a violation.
func (s *Scheduler) RunFor(duration time.Duration) {
	end := s.Now + duration
	for s.Violation == nil && len(s.queue) > 0 && s.queue[0].time <= end {
		next := heap.Pop(&s.queue).(*event)
		s.Now = next.time
		next.run()
	}
	s.Now = end
}

// GetWallTime returns Now as a date.
func (s *Scheduler) GetWallTime() time.Time { return time.Unix(1e9, 0).Add(s.Now) }

// DrawDuration is log-uniform, so that every order of magnitude is as likely.
func (s *Scheduler) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), s.Float64()))
}

// DrawChance returns true with the given probability.
func (s *Scheduler) DrawChance(probability float64) bool { return s.Float64() < probability }

// Trace counts a situation, and logs it in a replay.
func (s *Scheduler) Trace(situation string, details ...any) {
	s.counters[situation]++
	if s.log != nil {
		s.log("%12.6f %s %v", s.Now.Seconds(), situation, details)
	}
}

// ReportViolation fails the schedule.
func (s *Scheduler) ReportViolation(format string, arguments ...any) {
	if s.Violation == nil {
		s.Violation = fmt.Errorf("at %s: %s", s.Now, fmt.Sprintf(format, arguments...))
	}
}

// RunSchedules runs simulate for each seed. It fails on a violation, on a seed
// that does not replay identically, and if a required situation never occurred.
func RunSchedules(t *testing.T, simulate func(*Scheduler), requiredSituations ...string) {
	if *replaySeed == 0 {
		first, second := RunSeed(t, simulate, 1, nil), RunSeed(t, simulate, 1, nil)
		if first.eventCount != second.eventCount || first.Uint64() != second.Uint64() {
			t.Fatal("two runs of seed 1 differ")
		}
	}
	RunConcurrentSchedules(t, runtime.GOMAXPROCS(0), simulate, requiredSituations...)
}

// RunSeed runs one schedule, and passes its trace to log unless that is nil.
func RunSeed(t *testing.T, simulate func(*Scheduler), seed uint64, log func(string, ...any)) *Scheduler {
	s := NewScheduler(seed)
	s.log = log
	if simulate(s); s.Violation != nil {
		t.Errorf("%v\nreplay in this package: go test -run '^%s$' -seed %d -v", s.Violation, t.Name(), seed)
	}
	return s
}

// RunConcurrentSchedules is RunSchedules for a simulation in real time, which
// mostly waits and does not replay identically. It runs concurrency seeds at once.
func RunConcurrentSchedules(t *testing.T, concurrency int, simulate func(*Scheduler), requiredSituations ...string) {
	if *replaySeed != 0 {
		RunSeed(t, simulate, *replaySeed, t.Logf)
		return
	}
	var group errgroup.Group
	group.SetLimit(concurrency)
	var mutex sync.Mutex
	totals := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*scheduleCount && !t.Failed(); seed++ {
		group.Go(func() error {
			s := RunSeed(t, simulate, seed, nil)
			mutex.Lock()
			defer mutex.Unlock()
			totals["event"] += s.eventCount
			for situation, count := range s.counters {
				totals[situation] += count
			}
			return s.Violation
		})
	}
	if group.Wait() != nil {
		return
	}
	for _, situation := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%12d %s", totals[situation], situation)
	}
	for _, situation := range requiredSituations {
		if totals[situation] == 0 {
			t.Errorf("no schedule exercised %q", situation)
		}
	}
}
