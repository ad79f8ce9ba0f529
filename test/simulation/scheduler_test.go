// Package simulation drives the router's pure state machines through seeded
// fault schedules in virtual time. A schedule depends only on its seed:
//
//	go test ./test/simulation -schedules 100000
//	go test ./test/simulation -run TestChassis -seed 17 -v
//
// The chassis simulation (chassis_*_test.go) runs the epoch and config machines
// of all processes of one router.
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
	scheduleCount = flag.Uint64("schedules", 150, "number of schedules for each simulation")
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

// scheduler is the virtual clock and the only source of randomness of a schedule.
type scheduler struct {
	*rand.Rand
	now        time.Duration
	queue      eventQueue
	eventCount int
	// counters show which situations the schedule exercised.
	counters  map[string]int
	violation error
	log       func(format string, arguments ...any) // Nil unless replaying.
}

func newScheduler(seed uint64) *scheduler {
	return &scheduler{Rand: rand.New(rand.NewPCG(seed, 0)), counters: map[string]int{}}
}

func (s *scheduler) schedule(delay time.Duration, run func()) {
	s.eventCount++
	heap.Push(&s.queue, &event{time: s.now + delay, sequence: s.eventCount, run: run})
}

// runFor stops at the first violation.
func (s *scheduler) runFor(duration time.Duration) {
	end := s.now + duration
	for s.violation == nil && len(s.queue) > 0 && s.queue[0].time <= end {
		next := heap.Pop(&s.queue).(*event)
		s.now = next.time
		next.run()
	}
	s.now = end
}

func (s *scheduler) getWallTime() time.Time { return time.Unix(1e9, 0).Add(s.now) }

// drawDuration is log-uniform, so that every order of magnitude is as likely.
func (s *scheduler) drawDuration(minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), s.Float64()))
}

func (s *scheduler) drawChance(probability float64) bool { return s.Float64() < probability }

// record counts a situation and traces it.
func (s *scheduler) record(situation string, details ...any) {
	s.counters[situation]++
	if s.log != nil {
		s.log("%12.6f %s %v", s.now.Seconds(), situation, details)
	}
}

func (s *scheduler) reportViolation(format string, arguments ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("at %s: %s", s.now, fmt.Sprintf(format, arguments...))
	}
}

// runSchedules runs simulate for each seed. It fails on a violation, on a seed
// that does not replay identically, and if a required situation never occurred.
func runSchedules(t *testing.T, simulate func(*scheduler), requiredSituations ...string) {
	runSeed := func(seed uint64, log func(string, ...any)) *scheduler {
		s := newScheduler(seed)
		s.log = log
		if simulate(s); s.violation != nil {
			t.Errorf("%v\nreplay: go test ./test/simulation -run '^%s$' -seed %d -v", s.violation, t.Name(), seed)
		}
		return s
	}
	if *replaySeed != 0 {
		runSeed(*replaySeed, t.Logf)
		return
	}
	if first, second := runSeed(1, nil), runSeed(1, nil); first.eventCount != second.eventCount || first.Uint64() != second.Uint64() {
		t.Fatal("two runs of seed 1 differ")
	}

	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	var mutex sync.Mutex
	totals := map[string]int{}
	for seed := uint64(1); seed <= *scheduleCount && !t.Failed(); seed++ {
		group.Go(func() error {
			s := runSeed(seed, nil)
			mutex.Lock()
			defer mutex.Unlock()
			totals["event"] += s.eventCount
			for situation, count := range s.counters {
				totals[situation] += count
			}
			return s.violation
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
