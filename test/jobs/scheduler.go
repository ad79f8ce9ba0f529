package jobs

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A job is light if it keeps at most maxLightLoad CPUs busy on average and uses at most maxLightCPUTime.
	// The second limit excludes a long job that saturates its CPUs for a while.
	maxLightLoad    = 0.8
	maxLightCPUTime = 20 * time.Second
	// The jobs of a group keep at most maxGroupLoad CPUs busy on average, which leaves room for their peaks.
	maxGroupLoad     = 1.5
	maxGroupJobCount = 6
	// A job is busy if it uses more than this share of its CPUs on average.
	maxIdleJobShare = 0.375
	// unmeasuredDuration orders the jobs without a cost. Such a job counts as busy.
	unmeasuredDuration = time.Minute
)

// task is a job with its expected cost, and while it runs the indexes of its groups.
type task struct {
	Job
	duration     time.Duration
	load         float64
	isLight      bool
	groupIndexes []int
}

type group struct {
	cpus  []int
	tasks []*task
}

// admits reports whether candidate may join the light tasks that the group is running.
func (g *group) admits(candidate *task) bool {
	load := candidate.load
	for _, t := range g.tasks {
		load += t.load
	}
	return candidate.isLight && len(g.tasks) > 0 && g.tasks[0].isLight && len(g.tasks) < maxGroupJobCount && load <= maxGroupLoad
}

// scheduler decides which job runs on which CPUs. It starts no process and reads no clock.
type scheduler struct {
	groups  []group
	pending []*task
}

// newScheduler leaves the CPUs after the last whole group unused. With fewer than GroupSize it has one smaller group.
func newScheduler(cpus []int, jobs []Job, costs map[string]Cost) *scheduler {
	s := &scheduler{}
	for _, groupCPUs := range slices.Collect(slices.Chunk(cpus, GroupSize))[:max(1, len(cpus)/GroupSize)] {
		s.groups = append(s.groups, group{cpus: groupCPUs})
	}
	for _, job := range jobs {
		t := &task{Job: job, duration: unmeasuredDuration}
		cost, isMeasured := costs[job.Name]
		if !isMeasured || cost.getLoad() > maxIdleJobShare*float64(job.CPUCount) {
			t.CPUCount = max(job.CPUCount, job.BusyCPUCount)
		}
		if isMeasured {
			t.duration, t.load = cost.Duration, cost.getLoad()
			t.isLight = !job.IsExclusive && t.CPUCount <= GroupSize && t.load <= maxLightLoad && cost.CPUTime <= maxLightCPUTime
		}
		s.pending = append(s.pending, t)
	}
	slices.SortStableFunc(s.pending, func(a, b *task) int { return cmp.Compare(b.duration, a.duration) })
	return s
}

// takeStartable assigns groups to the tasks that can start now, and returns them. Idle groups
// are reserved for the longest waiting task, so that shorter ones cannot starve it.
func (s *scheduler) takeStartable() (started []*task) {
	var idleIndexes []int
	for index := range s.groups {
		if len(s.groups[index].tasks) == 0 {
			idleIndexes = append(idleIndexes, index)
		}
	}
	var waiting []*task
	for _, t := range s.pending {
		groupCount := min((t.CPUCount+GroupSize-1)/GroupSize, len(s.groups))
		sharedIndex := slices.IndexFunc(s.groups, func(g group) bool { return g.admits(t) })
		switch {
		case sharedIndex >= 0:
			t.groupIndexes = []int{sharedIndex}
		case len(waiting) == 0 && groupCount <= len(idleIndexes):
			t.groupIndexes, idleIndexes = idleIndexes[:groupCount], idleIndexes[groupCount:]
		default:
			waiting = append(waiting, t)
			continue
		}
		for _, index := range t.groupIndexes {
			s.groups[index].tasks = append(s.groups[index].tasks, t)
		}
		started = append(started, t)
	}
	s.pending = waiting
	return started
}

func (s *scheduler) finish(finished *task) {
	for _, index := range finished.groupIndexes {
		s.groups[index].tasks = slices.DeleteFunc(s.groups[index].tasks, func(t *task) bool { return t == finished })
	}
}

func (s *scheduler) getCPUs(t *task) (cpus []int) {
	for _, index := range t.groupIndexes {
		cpus = append(cpus, s.groups[index].cpus...)
	}
	return cpus[:min(len(cpus), t.CPUCount)]
}
