package jobs

import (
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func listIntegers(count int) (integers []int) {
	for integer := range count {
		integers = append(integers, integer)
	}
	return integers
}

func TestEveryJobRunsOnceAndOnlyLightJobsShareCPUs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var jobs []Job
		costs, mayShare := map[string]Cost{}, map[string]bool{}
		for index := range rapid.IntRange(1, 60).Draw(t, "jobCount") {
			job := Job{Name: strconv.Itoa(index), IsExclusive: rapid.Bool().Draw(t, "isExclusive")}
			job.CPUCount = rapid.SampledFrom([]int{3, 4, 8}).Draw(t, "cpuCount")
			if load := rapid.SampledFrom([]float64{0, 0.1, 0.4, 2}).Draw(t, "load"); load > 0 {
				seconds := rapid.Float64Range(1, 20).Draw(t, "seconds")
				costs[job.Name] = Cost{Duration: convertSeconds(seconds), CPUTime: convertSeconds(seconds * load)}
				mayShare[job.Name] = load < 1 && !job.IsExclusive && job.CPUCount < 8
			}
			jobs = append(jobs, job)
		}
		cpuCount := rapid.SampledFrom([]int{2, 8, 32}).Draw(t, "machineCPUCount")
		s, startCount := newScheduler(listIntegers(cpuCount), jobs, costs), 0
		var running []*task
		for {
			for _, started := range s.takeStartable() {
				cpus := s.getCPUs(started)
				if expected := min(started.CPUCount, cpuCount); len(cpus) != expected {
					t.Fatalf("job %s has the CPUs %v, expected %d", started.Name, cpus, expected)
				}
				for _, other := range running {
					overlaps := slices.ContainsFunc(s.getCPUs(other), func(cpu int) bool { return slices.Contains(cpus, cpu) })
					if overlaps && (!mayShare[started.Name] || !mayShare[other.Name]) {
						t.Fatalf("the jobs %s and %s share CPUs", started.Name, other.Name)
					}
				}
				running, startCount = append(running, started), startCount+1
			}
			if len(running) == 0 {
				break
			}
			index := rapid.IntRange(0, len(running)-1).Draw(t, "finishedIndex")
			s.finish(running[index])
			running = slices.Delete(running, index, index+1)
		}
		if startCount != len(jobs) {
			t.Fatalf("%d of %d jobs started", startCount, len(jobs))
		}
	})
}

func TestLongestJobsStartFirstAndLightJobsArePacked(t *testing.T) {
	costs := map[string]Cost{
		"short": {time.Second, 3 * time.Second}, "long": {time.Minute, 3 * time.Minute},
		"light": {30 * time.Second, time.Second}, "lighter": {time.Second / 2, time.Second / 10},
	}
	var jobs []Job
	for _, name := range slices.Sorted(maps.Keys(costs)) {
		jobs = append(jobs, Job{Name: name, CPUCount: GroupSize})
	}
	var names []string
	for _, started := range newScheduler(listIntegers(2*GroupSize), jobs, costs).takeStartable() {
		names = append(names, started.Name)
	}
	if expected := []string{"long", "light", "lighter"}; !slices.Equal(names, expected) {
		t.Errorf("the started jobs are %v, expected %v", names, expected)
	}
}

func TestCostsAreReadAsWritten(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "costs.txt"), map[string]Cost{"router/TestA": {1500 * time.Millisecond, time.Second}}
	if err := writeCosts(path, expected); err != nil {
		t.Fatal(err)
	}
	if actual, err := readCosts(path); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("readCosts returned %v and %v, expected %v", actual, err, expected)
	}
}

func TestBusyAndUnmeasuredJobsGetMoreCPUs(t *testing.T) {
	costs := map[string]Cost{"idle": {time.Second, time.Second}, "busy": {time.Second, 2 * time.Second}}
	for name, expected := range map[string]int{"idle": 4, "busy": 8, "unmeasured": 8} {
		s := newScheduler(listIntegers(8), []Job{{Name: name, CPUCount: 4, BusyCPUCount: 8}}, costs)
		if cpus := s.getCPUs(s.takeStartable()[0]); len(cpus) != expected {
			t.Errorf("the job %s has the CPUs %v, expected %d", name, cpus, expected)
		}
	}
}
