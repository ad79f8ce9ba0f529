package runner

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	// diagnosedRouterCount bounds the routers that a diagnosis describes.
	diagnosedRouterCount = 8
	diagnosisTimeout     = 5 * time.Second
	// coldStartsPerWait relates a wait to the measured cold start, which transfers every table.
	coldStartsPerWait = 2
)

var warningPattern = regexp.MustCompile(`(?m)^.*"level":"(WARN|ERROR)".*$`)

// GetWaitTimeout returns the time after which a lab that has not converged has failed.
func (l *Lab) GetWaitTimeout() time.Duration {
	if l.ColdStart == 0 {
		return l.getDefaultTimeout()
	}
	return min(l.getDefaultTimeout(), minimumTimeout+l.Topology.GracePeriod+coldStartsPerWait*l.ColdStart).Round(time.Second)
}

// Diagnose describes the load of this machine, and the routers of it that have a fault in
// force or have not recovered.
func (l *Lab) Diagnose(ctx context.Context) string {
	ctx, cancel := context.WithTimeout(ctx, diagnosisTimeout)
	defer cancel()
	descriptions := make([]string, len(l.Routers))
	var group sync.WaitGroup
	for index, router := range l.Routers {
		group.Go(func() { descriptions[index] = router.describeProblems(ctx) })
	}
	lines := []string{describeMachine(ctx)}
	group.Wait()
	descriptions = slices.DeleteFunc(descriptions, func(description string) bool { return description == "" })
	lines[0] += fmt.Sprintf("; %d of its %d routers have a fault or have not recovered", len(descriptions), len(l.Routers))
	return strings.Join(append(lines, descriptions[:min(len(descriptions), diagnosedRouterCount)]...), "\n  ")
}

func describeMachine(ctx context.Context) string {
	idleShare, idleErr := measureIdleFraction(ctx)
	available, capacityErr := measureCapacity()
	if err := errors.Join(idleErr, capacityErr); err != nil {
		return fmt.Sprintf("the load of the machine is unknown: %v", err)
	}
	return fmt.Sprintf("the machine's %d CPUs are %.0f%% idle, and %.1f GiB of memory are available",
		available.cpuCount, 100*idleShare, float64(available.memoryBytes)/gibibyte)
}

// describeProblems returns an empty text for a healthy router.
func (r *Router) describeProblems(ctx context.Context) string {
	var problems []string
	status, err := r.GetStatus(ctx)
	if err == nil {
		err = errors.Join(r.checkRecovered(status), checkProtected(status.Redundancy))
	}
	if err != nil {
		problems = strings.Split(err.Error(), "\n")
	}
	for _, process := range r.getProcesses() {
		if _, running := r.FindProcess(process); !running {
			problems = append(problems, process.String()+" is not running")
		}
	}
	r.mutex.Lock()
	for _, lasting := range r.injections {
		problems = append(problems, fmt.Sprintf("fault %s %s is in force", lasting.Kind, lasting.Target.WithRouters(r.Router)))
	}
	r.mutex.Unlock()
	if len(problems) == 0 {
		return ""
	}
	return fmt.Sprintf("%s: %s%s", r.Name, strings.Join(problems, "; "), r.findLastWarning())
}

// findLastWarning returns a line with the last warning or error of the active processor, if it has logged one.
func (r *Router) findLastWarning() string {
	directory := r.Directory
	if r.logPipe == nil {
		directory = r.GetProcessDirectory(r.getLastActive())
	}
	text, _ := os.ReadFile(filepath.Join(directory, logName)) // A missing log has no warning.
	warnings := warningPattern.FindAll(text, -1)
	if len(warnings) == 0 {
		return ""
	}
	return "\n    last warning: " + string(warnings[len(warnings)-1])
}
