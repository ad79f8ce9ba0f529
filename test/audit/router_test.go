//go:build audit

package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	queryTimeout   = 500 * time.Millisecond
	commandTimeout = 20 * time.Second
)

// process is 0 or 1 for a processor, and firstCard plus the slot for a card.
type process int

const firstCard process = 2

func (p process) String() string {
	if p < firstCard {
		return fmt.Sprintf("processor-%d", int(p))
	}
	return fmt.Sprintf("card-%d", int(p-firstCard))
}

// router is the system under test, reached only as docs/operations.md and docs/api.md describe.
type router struct {
	index int
	// namespace is nil without -backbone.
	namespace      *namespace
	neighbors      neighborSet
	history        []revision
	hasNoProcessor bool

	executable, stateDirectory, configPath, logPath, token string
	// isLegacy is set while it runs a release with another fabric protocol, which has no nonstop routing.
	isLegacy   bool
	supervisor *exec.Cmd
	httpClient *http.Client
	// logPipe is every process's standard error. It is not read while logMutex is held.
	logPipe  *os.File
	logMutex sync.Mutex
}

func (r *router) hasNonstopRouting() bool { return *nonstopRouting && !r.isLegacy }

func getFabricProtocol(t *testing.T, path string) string {
	output, err := exec.Command(path, "version").Output()
	requireNoError(t, err)
	protocol := regexp.MustCompile(`(?i)fabric protocol\D*\d+`).Find(output)
	if protocol == nil {
		t.Fatalf("%s version names no fabric protocol: %s", path, output)
	}
	return string(protocol)
}

func newRouter(index int, namespace *namespace) *router {
	r := &router{index: index, namespace: namespace, httpClient: http.DefaultClient}
	if namespace != nil {
		r.httpClient = &http.Client{Transport: &http.Transport{DialContext: namespace.dial, MaxIdleConnsPerHost: 2 * writerCount}}
	}
	for neighbor := range *neighborCount {
		if getRouterIndex(neighbor) == index {
			r.neighbors |= makeSet(neighbor)
		}
	}
	return r
}

func buildExecutable(t *testing.T) {
	if *executable == "" {
		*executable = filepath.Join(t.TempDir(), "nsfr")
		t.Cleanup(func() { *executable = "" })
		if output, err := exec.Command("go", "build", "-o", *executable, "nsfr/cmd/nsfr").CombinedOutput(); err != nil {
			t.Fatalf("build nsfr: %v\n%s", err, output)
		}
	}
}

func (r *router) start(t *testing.T) {
	directory := t.ArtifactDir()
	if *isBackbone {
		directory = filepath.Join(directory, getRouterName(r.index))
		requireNoError(t, os.Mkdir(directory, 0o700))
	}
	r.executable, r.stateDirectory = filepath.Join(t.TempDir(), "nsfr"), filepath.Join(directory, "state")
	r.logPath, r.configPath = filepath.Join(directory, "router.log"), filepath.Join(directory, "router.yaml")
	r.installExecutable(t, cmp.Or(*upgradeFrom, *executable))
	r.isLegacy = getFabricProtocol(t, r.executable) != getFabricProtocol(t, *executable)
	requireNoError(t, os.WriteFile(r.configPath, []byte(r.renderConfig(t, routingConfig{})), 0o600))
	r.startLogCopy(t)
	if *machineList == "" {
		r.startSupervisor(t)
	} else {
		r.joinMachines(t)
	}
	t.Cleanup(func() { r.stopSupervisor(t) })
	waitUntil(t, "the router has written its token", func() bool {
		token, _ := os.ReadFile(filepath.Join(r.stateDirectory, "token"))
		r.token = strings.TrimSpace(string(token))
		return r.token != ""
	})
}

func (r *router) startLogCopy(t *testing.T) {
	log, err := os.Create(r.logPath)
	requireNoError(t, err)
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	r.logPipe = writer
	t.Cleanup(func() { writer.Close() })
	go func() {
		defer log.Close()
		for lines := bufio.NewScanner(reader); lines.Scan(); {
			r.logMutex.Lock()
			if len(lines.Bytes()) > 0 {
				fmt.Fprintln(log, lines.Text())
			}
			r.logMutex.Unlock()
		}
	}()
}

// startSupervisor starts it from a thread that lives as long as the test process.
func (r *router) startSupervisor(t *testing.T, flags ...string) {
	result := make(chan error)
	go func() {
		arguments := r.namespace.wrapCommand(r.executable, "router", "--config", r.configPath, "--log-to-stderr")
		r.supervisor = newPinnedCommand(context.Background(), syscall.SIGTERM, arguments...)
		r.supervisor.Args = append(r.supervisor.Args, flags...)
		r.supervisor.Env = append(os.Environ(), "NSFR_KEEP_PRIORITY=1") // The neighbors may share its CPUs.
		r.supervisor.Stderr = r.logPipe
		result <- r.supervisor.Start()
		select {}
	}()
	requireNoError(t, <-result)
}

// stopSupervisor stops the whole router.
func (r *router) stopSupervisor(t *testing.T) {
	requireNoError(t, r.supervisor.Process.Signal(syscall.SIGTERM))
	requireNoError(t, r.supervisor.Wait())
}

// newPinnedCommand returns a command for the router's CPUs that gets deathSignal
// if the test panics. The signal follows the death of the starting thread, so the
// caller stays locked to its thread.
func newPinnedCommand(ctx context.Context, deathSignal syscall.Signal, arguments ...string) *exec.Cmd {
	runtime.LockOSThread()
	if *routerCPUs != "" {
		arguments = append([]string{"taskset", "--cpu-list", *routerCPUs}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: deathSignal}
	return command
}

// runCommand runs the router's CLI.
func (r *router) runCommand(t *testing.T, arguments ...string) {
	r.namespace.runCommand(t, slices.Concat([]string{r.executable}, arguments, []string{"--state-directory", r.stateDirectory})...)
}

// installExecutable makes every process that starts from now on run a copy of path.
func (r *router) installExecutable(t *testing.T, path string) {
	if output, err := exec.Command("install", path, r.executable).CombinedOutput(); err != nil {
		t.Fatalf("install %s: %v: %s", path, err, output)
	}
}

func (r *router) getDirectory(p process) string { return filepath.Join(r.stateDirectory, p.String()) }
func (r *router) getHoldPath(p process) string {
	return filepath.Join(r.stateDirectory, "hold-"+p.String())
}

func (r *router) getPID(t *testing.T, p process) (pid int) {
	text, err := os.ReadFile(filepath.Join(r.getDirectory(p), "pid"))
	requireNoError(t, err)
	if pid, err = strconv.Atoi(strings.TrimSpace(string(text))); err != nil || pid <= 1 {
		t.Fatalf("the pid file of %s holds %q", p, text)
	}
	return pid
}

func (r *router) sendSignal(t *testing.T, p process, signal syscall.Signal) (pid int) {
	pid = r.getPID(t, p)
	requireNoError(t, syscall.Kill(pid, signal))
	return pid
}

// holdProcesses kills the processes, which stay dead until releaseProcesses.
func (r *router) holdProcesses(t *testing.T, processes ...process) {
	var pids []int
	for _, p := range processes {
		requireNoError(t, os.WriteFile(r.getHoldPath(p), nil, 0o600))
	}
	for _, p := range processes {
		pids = append(pids, r.sendSignal(t, p, syscall.SIGKILL))
	}
	for _, pid := range pids {
		waitUntil(t, "a killed process has exited", func() bool { return syscall.Kill(pid, 0) != nil })
	}
}

func (r *router) releaseProcesses(t *testing.T, processes ...process) {
	for _, p := range processes {
		requireNoError(t, os.Remove(r.getHoldPath(p)))
	}
}

// waitForLogMessage ignores what was logged before the call.
func (r *router) waitForLogMessage(t *testing.T, message string) {
	log, err := os.Open(r.logPath)
	requireNoError(t, err)
	defer log.Close()
	_, err = log.Seek(0, io.SeekEnd)
	requireNoError(t, err)
	waitUntil(t, "the log has "+message, func() bool {
		lines, err := io.ReadAll(log)
		return err == nil && bytes.Contains(lines, []byte(message))
	})
}

// sendRequest sends a GET, or a POST if body is not nil.
func (r *router) sendRequest(ctx context.Context, p process, path string, body any) (*http.Response, error) {
	method, encoded := http.MethodGet, new(bytes.Buffer)
	if body != nil {
		if method = http.MethodPost; json.NewEncoder(encoded).Encode(body) != nil {
			return nil, fmt.Errorf("cannot encode body %v", body)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, getAPIURL(p, path), encoded)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+r.token)
	return r.httpClient.Do(request)
}

// callAPI returns the HTTP status, or 0 without a complete response.
func (r *router) callAPI(timeout time.Duration, p process, path string, body, result any) int {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	response, err := r.sendRequest(ctx, p, path, body)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(result) != nil {
		return 0
	}
	return response.StatusCode
}

type redundancyStatus struct {
	Role                string
	Ready               bool
	StandbySynchronized bool `json:"standby_synchronized"`
	Epoch               epoch
	NonstopRouting      bool `json:"nonstop_routing"`
	NonstopRoutingReady bool `json:"nonstop_routing_ready"`
	UnprotectedSessions []struct {
		Neighbor netip.Addr
		Reason   string
	} `json:"unprotected_sessions"`
	Recovery    struct{ Owed []struct{} }
	Switchovers []struct {
		Epoch             epoch
		ContinuedSessions []netip.Addr `json:"continued_sessions"`
	}
}

// getNeighborIndex returns 255, which is in no neighborSet, for the loopback address of a router.
func getNeighborIndex(address netip.Addr) int { return int(address.As4()[2]) }

// getProtected returns the neighbors whose sessions, if established, the router promises to continue.
func (s redundancyStatus) getProtected() neighborSet {
	if s.NonstopRoutingReady {
		return allNeighbors
	}
	if !s.NonstopRouting || len(s.UnprotectedSessions) == 0 {
		return 0
	}
	protected := allNeighbors
	for _, session := range s.UnprotectedSessions {
		protected &^= makeSet(getNeighborIndex(session.Neighbor))
	}
	return protected
}

// getContinued returns the neighbors whose connections a successor of failed says that it has continued.
func (r *router) getContinued(successor process, failed epoch) (continued neighborSet) {
	var status redundancyStatus
	r.callAPI(queryTimeout, successor, "/v1/redundancy", nil, &status)
	for _, switchover := range status.Switchovers {
		for _, address := range switchover.ContinuedSessions {
			if failed.isBefore(switchover.Epoch) {
				continued |= makeSet(getNeighborIndex(address))
			}
		}
	}
	return continued
}

// waitForStandby returns the active processor once the other one can take over.
func (r *router) waitForStandby(t *testing.T) (active process, status redundancyStatus) {
	waitUntil(t, "a processor is active and its standby is synchronized", func() bool {
		active, status = 1-active, redundancyStatus{}
		var standby redundancyStatus
		r.callAPI(queryTimeout, 1-active, "/v1/role", nil, &standby)
		r.callAPI(queryTimeout, active, "/v1/redundancy", nil, &status)
		return standby.Role == "standby" && status.Role == "active" && status.StandbySynchronized
	})
	return active, status
}
