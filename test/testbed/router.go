package testbed

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/supervisor"
)

// BinaryPath is that of the nsfr binary under test, once Main has built it or copied the file that NSFR_BINARY names.
var BinaryPath string

// Main is the body of a TestMain.
func Main(m *testing.M) {
	if err := buildAndRun(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func buildAndRun(m *testing.M) error {
	if userID := os.Geteuid(); userID != 0 {
		return fmt.Errorf("network namespaces need root, but the user ID is %d", userID)
	}
	directory, err := os.MkdirTemp("", "nsfr-testbed-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if err := os.Chmod(directory, 0o755); err != nil { // An unprivileged user runs the binary too.
		return err
	}
	BinaryPath = filepath.Join(directory, "nsfr")
	command := exec.Command("go", "build", "-o", BinaryPath, "nsfr/cmd/nsfr")
	if builtPath := os.Getenv("NSFR_BINARY"); builtPath != "" {
		command = exec.Command("install", builtPath, BinaryPath)
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	m.Run()
	return nil
}

// Router is a running `nsfr router`, which the tests operate through its CLI.
type Router struct {
	*Namespace
	// AllowsUnprotectableSession makes WaitUntilReady accept a router that such a session keeps unready.
	AllowsUnprotectableSession bool
}

// StartRouter takes a config with the default state directory.
func StartRouter(n *Namespace, configText string) *Router {
	r := &Router{Namespace: n}
	n.Start("supervisor.log", BinaryPath, "router", "--config", n.WriteFile("router.yaml", configText))
	for member := range fabric.CardMember(2) { // The processors precede the cards.
		PrintLogOnFailure(n.T, filepath.Join(r.GetProcessDirectory(member), supervisor.LogFileName))
	}
	return r
}

// GetProcessDirectory returns the state directory of a processor or a card.
func (r *Router) GetProcessDirectory(member fabric.Member) string {
	return supervisor.GetProcessDirectory(r.GetPath("state"), member)
}

// RunCLI returns the output of an nsfr command that addresses this router.
func (r *Router) RunCLI(arguments ...string) (string, error) {
	return r.TryRun(slices.Concat([]string{BinaryPath}, arguments, []string{"--state-directory", r.GetPath("state")})...)
}

// Commit replaces the router's config.
func (r *Router) Commit(configText string) {
	r.T.Helper()
	r.WaitUntilReady()
	_, err := r.RunCLI("config", "commit", r.WriteFile("candidate.yaml", configText))
	RequireNoError(r.T, err)
}

// WaitForResult repeats an nsfr command until its JSON output satisfies condition.
func WaitForResult[Result any](r *Router, description string, condition func(Result) bool, arguments ...string) Result {
	r.T.Helper()
	var result Result
	var output string
	var err error
	isSatisfied := false
	defer func() {
		if !isSatisfied {
			r.T.Logf("last result of nsfr %v: %s (error: %v)", arguments, output, err)
		}
	}()
	WaitUntil(r.T, description, func() bool {
		if output, err = r.RunCLI(append(arguments, "--json")...); err != nil {
			return false
		}
		result = *new(Result)
		RequireNoError(r.T, json.Unmarshal([]byte(output), &result))
		isSatisfied = condition(result)
		return isSatisfied
	})
	return result
}

// QueryRouter returns the JSON output of an nsfr command.
func QueryRouter[Result any](r *Router, arguments ...string) Result {
	r.T.Helper()
	return WaitForResult(r, "the router answers", func(Result) bool { return true }, arguments...)
}

// WaitForPort waits until a card reports the port name with reason, which is empty for one that is up.
func (r *Router) WaitForPort(name, reason string) (port api.PortStatus) {
	r.T.Helper()
	WaitForResult(r, fmt.Sprintf("port %s has the reason %q", name, reason), func(cards []api.CardStatus) bool {
		for _, card := range cards {
			if index := slices.IndexFunc(card.Ports, func(port api.PortStatus) bool { return port.Name == name }); index >= 0 {
				port = card.Ports[index]
			}
		}
		return port.Name == name && port.Reason == reason
	}, "show", "cards")
	return port
}

// CountDrops returns the packets that all cards have dropped for cause.
func (r *Router) CountDrops(cause string) (count uint64) {
	r.T.Helper()
	for _, card := range QueryRouter[[]api.CardStatus](r, "show", "cards") {
		count += card.DropCounts[cause]
	}
	return count
}

// WaitUntilReady waits until recovery is over and the standby can take over.
func (r *Router) WaitUntilReady() api.Redundancy {
	r.T.Helper()
	return WaitForResult(r, "the router is ready for a switchover", func(status api.Redundancy) bool {
		return (status.Ready || r.AllowsUnprotectableSession && status.HasUnprotectableSession()) && IsRecovered(status)
	}, "show", "redundancy")
}

// IsRecovered reports whether the answering processor has finished its recovery.
func IsRecovered(status api.Redundancy) bool {
	return status.Recovery != nil && !status.Recovery.InProgress
}

// SignalActive waits until the router is ready and sends signal to its active
// processor. It returns the epoch that thereby ends.
func (r *Router) SignalActive(signal syscall.Signal) fabric.Epoch {
	r.T.Helper()
	active := r.WaitUntilReady()
	r.SignalProcessor(active.Slot, signal)
	return active.Epoch
}

// SignalProcessor sends signal to the processor in slot.
func (r *Router) SignalProcessor(slot int, signal syscall.Signal) {
	r.T.Helper()
	r.signalMember(fabric.ProcessorMember(slot), signal)
}

// SignalSupervisor sends signal to the `nsfr router` process, which is the parent of the others.
func (r *Router) SignalSupervisor(signal syscall.Signal) {
	r.T.Helper()
	pid, _ := supervisor.FindProcess(r.GetProcessDirectory(fabric.CardMember(0)))
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	RequireNoError(r.T, err)
	_, rest, _ := strings.Cut(string(status), "PPid:")
	_, err = fmt.Sscan(rest, &pid)
	RequireNoError(r.T, err)
	RequireNoError(r.T, syscall.Kill(pid, signal))
}

// SignalCard sends signal to the card in slot.
func (r *Router) SignalCard(slot int, signal syscall.Signal) {
	r.T.Helper()
	r.signalMember(fabric.CardMember(slot), signal)
}

func (r *Router) signalMember(member fabric.Member, signal syscall.Signal) {
	r.T.Helper()
	pid, isRunning := supervisor.FindProcess(r.GetProcessDirectory(member))
	if !isRunning {
		r.T.Fatalf("%s is not running", member)
	}
	RequireNoError(r.T, syscall.Kill(pid, signal))
}

// WaitForTakeover waits until a processor of a later epoch has finished recovery.
func (r *Router) WaitForTakeover(previous fabric.Epoch) api.Redundancy {
	r.T.Helper()
	return WaitForResult(r, "the standby has taken over", func(status api.Redundancy) bool {
		return status.Epoch.Compare(previous) > 0 && IsRecovered(status)
	}, "show", "redundancy")
}
