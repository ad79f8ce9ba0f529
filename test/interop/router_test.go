//go:build interop

package interop

import (
	"encoding/json"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
	"nsfr/internal/testutil"
)

const (
	// hangTimeout is a time limit that only a hang exceeds.
	hangTimeout = 90 * time.Second
	// commandInterval spaces polls, most of which start a process.
	commandInterval = 50 * time.Millisecond
)

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	testutil.WaitWithin(t, hangTimeout, description, func() bool {
		time.Sleep(commandInterval)
		return condition()
	})
}

// router is a running `nsfr router`, which the tests operate through its CLI.
type router struct {
	*namespace
	// allowsUnprotectableSession makes waitUntilReady accept a router that such a session keeps unready.
	allowsUnprotectableSession bool
}

// startRouter takes a config without a chassis section.
func startRouter(n *namespace, configText string) *router {
	r := &router{namespace: n}
	path := n.writeFile("router.yaml", configText+"\nchassis: {state_directory: state}\n")
	n.start("supervisor.log", nsfrPath, "router", "--config", path)
	for slot := range fabric.ProcessorCount {
		printLogOnFailure(n.t, filepath.Join(r.getProcessorDirectory(slot), supervisor.LogFileName))
	}
	return r
}

func (r *router) getProcessorDirectory(slot int) string {
	return supervisor.GetProcessDirectory(r.getPath("state"), fabric.ProcessorMember(slot))
}

// runCLI returns the output of an nsfr command that addresses this router.
func (r *router) runCLI(arguments ...string) (string, error) {
	return r.tryRun(append(append([]string{nsfrPath}, arguments...), "--state-directory", r.getPath("state"))...)
}

// waitForResult repeats an nsfr command until its JSON output satisfies condition.
func waitForResult[Result any](r *router, description string, condition func(Result) bool, arguments ...string) Result {
	r.t.Helper()
	var result Result
	var output string
	var err error
	isSatisfied := false
	defer func() {
		if !isSatisfied {
			r.t.Logf("last result of nsfr %v: %s (error: %v)", arguments, output, err)
		}
	}()
	waitUntil(r.t, description, func() bool {
		if output, err = r.runCLI(append(arguments, "--json")...); err != nil {
			return false
		}
		result = *new(Result)
		requireNoError(r.t, json.Unmarshal([]byte(output), &result))
		isSatisfied = condition(result)
		return isSatisfied
	})
	return result
}

// queryRouter returns the JSON output of an nsfr command.
func queryRouter[Result any](r *router, arguments ...string) Result {
	r.t.Helper()
	return waitForResult(r, "the router answers", func(Result) bool { return true }, arguments...)
}

// waitUntilReady waits until recovery is over and the standby can take over.
func (r *router) waitUntilReady() api.Redundancy {
	r.t.Helper()
	return waitForResult(r, "the router is ready for a switchover", func(status api.Redundancy) bool {
		return (status.Ready || r.allowsUnprotectableSession && status.HasUnprotectableSession()) && isRecovered(status)
	}, "show", "redundancy")
}

func isRecovered(status api.Redundancy) bool {
	return status.Recovery != nil && !status.Recovery.InProgress
}

// signalActive waits until the router is ready and sends signal to its active
// processor. It returns the epoch that thereby ends.
func (r *router) signalActive(signal syscall.Signal) fabric.Epoch {
	r.t.Helper()
	active := r.waitUntilReady()
	r.signalProcessor(active.Slot, signal)
	return active.Epoch
}

func (r *router) signalProcessor(slot int, signal syscall.Signal) {
	r.t.Helper()
	pid, isRunning := supervisor.FindProcess(r.getProcessorDirectory(slot))
	if !isRunning {
		r.t.Fatalf("processor %d is not running", slot)
	}
	requireNoError(r.t, syscall.Kill(pid, signal))
}

// waitForTakeover waits until a processor of a later epoch has finished recovery.
func (r *router) waitForTakeover(previous fabric.Epoch) api.Redundancy {
	r.t.Helper()
	return waitForResult(r, "the standby has taken over", func(status api.Redundancy) bool {
		return status.Epoch.Compare(previous) > 0 && isRecovered(status)
	}, "show", "redundancy")
}
