//go:build blackbox

package record

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

const (
	routerAS    = 64500
	cardCount   = 8
	memberCount = 2 + cardCount
	bgpPort     = 10179
	bfdPort     = 13784
	packetPort  = 14754
	apiPort     = 17800
	fabricPort  = 17900
	timeLayout  = "15:04:05.000"
)

type fields = map[string]any

// router runs the binary that NSFR_BINARY names. Members 0 and 1 are the processors, and 2 to 9 the cards.
type router struct {
	t                 *testing.T
	ctx               context.Context
	binary, directory string
	token             string
	gracePeriod       time.Duration
	initialSettings   settings
	minRequestTimeout time.Duration
	commandPrefix     []string
	proxiedPaths      map[[2]int]string
	speakers          []*speaker
	plans             []prefixPlan
	prober            prober
	configRecord      configRecord
	changesPerSecond  atomic.Int64
	lastVersion       atomic.Uint32
	eventLog          *os.File
	traces            []prefixTrace

	mutex       sync.Mutex
	supervisors []*exec.Cmd
	violations  map[string][]string
	counters    map[string]int
	cutCounts   map[[2]string]int
}

// runInNamespace reruns the test in new network and PID namespaces. It returns true in the inner process.
// In the outer process, the test fails or is skipped if the inner one is.
func runInNamespace(t *testing.T) bool {
	if os.Getenv("RECORD_IN_NAMESPACE") != "" {
		return true
	}
	command := exec.Command("unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c",
		`ip link set lo up && "$@"; exit $?`, "sh", os.Args[0], "-test.v", "-test.timeout=30m", "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), "RECORD_IN_NAMESPACE=1")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := command.CombinedOutput()
	for line := range strings.Lines(string(output)) {
		if !strings.HasPrefix(line, "=== ") && !strings.HasPrefix(line, "--- ") && line != "PASS\n" && line != "FAIL\n" {
			fmt.Fprint(t.Output(), line)
		}
	}
	if err != nil {
		t.Fail()
	} else if strings.Contains(string(output), "--- SKIP: "+t.Name()+" ") {
		t.SkipNow()
	} else if !strings.Contains(string(output), "--- PASS: "+t.Name()+" ") {
		t.Errorf("the inner process printed no result for %s", t.Name())
	}
	return false
}

func newRouter(t *testing.T, isNonstop bool, gracePeriod time.Duration, prefixCount int) *router {
	r := &router{t: t, ctx: t.Context(), binary: os.Getenv("NSFR_BINARY"), directory: os.Getenv("RECORD_OUTPUT_DIRECTORY"), gracePeriod: gracePeriod}
	if r.binary == "" {
		t.Fatal("the environment variable NSFR_BINARY must name the router's executable")
	}
	if r.directory == "" {
		r.directory = t.TempDir()
	}
	os.MkdirAll(r.directory, 0o700)
	r.eventLog, _ = os.Create(filepath.Join(r.directory, "events.log"))
	r.initialSettings.IsNonstop, r.plans = isNonstop, make([]prefixPlan, prefixCount)
	r.violations, r.counters, r.cutCounts, r.proxiedPaths = map[string][]string{}, map[string]int{}, map[[2]string]int{}, map[[2]int]string{}
	r.lastVersion.Store(1 << 20)
	t.Cleanup(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, supervisor := range r.supervisors {
			syscall.Kill(-supervisor.Process.Pid, syscall.SIGKILL)
			supervisor.Wait()
		}
		time.Sleep(200 * time.Millisecond)
	})
	return r
}

func (r *router) addSpeaker(options speakerOptions) *speaker {
	index := len(r.speakers)
	s := &speaker{
		speakerOptions: options, router: r, index: index, as: uint32(65000 + index),
		routerHost: netip.AddrFrom4([4]byte{127, 1, byte(index), 1}), speakerHost: netip.AddrFrom4([4]byte{127, 1, byte(index), 2}),
		localIPv4: netip.AddrFrom4([4]byte{192, 168, byte(index), 1}), peerIPv4: netip.AddrFrom4([4]byte{192, 168, byte(index), 2}),
		localIPv6: netip.MustParseAddr(fmt.Sprintf("2001:db8:ffff:%d::1", index)), peerIPv6: netip.MustParseAddr(fmt.Sprintf("2001:db8:ffff:%d::2", index)),
	}
	s.createTables(len(r.plans))
	if s.isInternal {
		s.as = routerAS
	}
	if s.holdSeconds == 0 {
		s.holdSeconds = 90
	}
	if s.restartSeconds == 0 {
		s.restartSeconds = int(r.gracePeriod.Seconds())
	}
	r.speakers = append(r.speakers, s)
	return s
}

func getMemberName(member int) string {
	if member < 2 {
		return fmt.Sprintf("processor-%d", member)
	}
	return fmt.Sprintf("card-%d", member-2)
}

// getPathAddress returns the address at which member from reaches member to. An nft rule translates it.
func getPathAddress(from, to int) string { return fmt.Sprintf("127.2.%d.%d", from, to+1) }

func (r *router) runNFT(script string) {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("nft: %v: %s", err, output))
	}
}

// cutAddresses drops the packets of all connections to or from addresses until heal is called.
func (r *router) cutAddresses(addresses ...string) (heal func()) {
	return r.impairAddresses("cut", addresses...)
}

// impairAddresses adds addresses to the nft set "cut", "lossy" or "refused" until heal is called.
func (r *router) impairAddresses(setName string, addresses ...string) (heal func()) {
	changeCounts := func(delta int) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		script := "flush set ip faults " + setName + "\n"
		for _, address := range addresses {
			r.cutCounts[[2]string{setName, address}] += delta
		}
		for key, count := range r.cutCounts {
			if count > 0 && key[0] == setName {
				script += "add element ip faults " + setName + " { " + key[1] + " }\n"
			}
		}
		r.runNFT(script)
	}
	changeCounts(1)
	return func() { changeCounts(-1) }
}

func (r *router) cutFabric(member int, peers ...int) (heal func()) {
	return r.cutAddresses(listPathAddresses(member, peers...)...)
}

func listPathAddresses(member int, peers ...int) (addresses []string) {
	for _, peer := range peers {
		addresses = append(addresses, getPathAddress(member, peer), getPathAddress(peer, member))
	}
	return addresses
}

func (r *router) startRouter() {
	r.runNFT(`table ip faults {
		set cut { type ipv4_addr; }
		set lossy { type ipv4_addr; }
		set refused { type ipv4_addr; }
		chain impair {
			type filter hook input priority 1;
			ct original ip daddr @lossy numgen random mod 100 < 15 drop;
			ct original ip daddr @refused meta l4proto tcp tcp flags & rst == 0 reject with tcp reset;
		}
		chain translate { type nat hook output priority -100; ip daddr 127.2.0.0/16 dnat to 127.0.0.1; }
		chain discard { type filter hook input priority 0; ct original ip daddr @cut drop; ip saddr @cut drop; ip daddr @cut drop; }
	}`)
	if err := os.WriteFile(filepath.Join(r.directory, "router.yaml"), []byte(r.renderConfig(r.initialSettings)), 0o600); err != nil {
		r.t.Fatal(err)
	}
	if output, err := r.runCommand("config", "check", filepath.Join(r.directory, "router.yaml")); err != nil {
		r.t.Fatal(output)
	}
	r.startSupervisor()
	r.waitUntil(10*time.Second, "the token", func() bool {
		token, _ := os.ReadFile(r.getStatePath("token"))
		r.token = strings.TrimSpace(string(token))
		return r.token != ""
	})
	r.waitUntil(30*time.Second, "readiness", r.isReady)
	for _, s := range r.speakers {
		if s.hasBFD {
			s.startBFD()
		}
		go s.runConnections(r.ctx)
	}
}

func (r *router) startSupervisor() {
	arguments := slices.Concat(r.commandPrefix, []string{r.binary, "router", "--config", filepath.Join(r.directory, "router.yaml")})
	command := exec.Command(arguments[0], arguments[1:]...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Stderr, _ = os.OpenFile(filepath.Join(r.directory, "supervisor.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err := command.Start(); err != nil {
		panic(err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.supervisors = append(r.supervisors, command)
}

func (r *router) runCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(r.ctx, r.binary, arguments...)
	command.Env = append(os.Environ(), "NSFR_STATE_DIRECTORY="+r.getStatePath())
	output, err := command.CombinedOutput()
	return string(output), err
}

func (r *router) getStatePath(elements ...string) string {
	return filepath.Join(r.directory, "state", filepath.Join(elements...))
}

// signalMember returns the pid that it signaled, or 0 if the member has no process.
func (r *router) signalMember(member int, signal syscall.Signal) int {
	text, _ := os.ReadFile(r.getStatePath(getMemberName(member), "pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	if executable, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); pid <= 1 || filepath.Base(executable) != filepath.Base(r.binary) {
		return 0
	}
	syscall.Kill(pid, signal)
	r.logEvent("signal %q to %s", signal, getMemberName(member))
	return pid
}

func (r *router) pauseMember(member int) (resume func()) {
	pid := r.signalMember(member, syscall.SIGSTOP)
	return func() {
		if pid > 0 {
			syscall.Kill(pid, syscall.SIGCONT)
			r.logEvent("resume %s", getMemberName(member))
		}
	}
}

// holdMember keeps the supervisor from starting the member until release is called.
func (r *router) holdMember(member int) (release func()) {
	path := r.getStatePath("hold-" + getMemberName(member))
	os.WriteFile(path, nil, 0o600)
	return func() { os.Remove(path) }
}

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 8}}

func (r *router) sendRequest(member int, path string, request any, timeout time.Duration) (status int, body []byte, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, max(timeout, r.minRequestTimeout))
	defer cancel()
	method, encoded := "GET", []byte(nil)
	if request != nil {
		method = "POST"
		encoded, _ = json.Marshal(request)
	}
	httpRequest, _ := http.NewRequestWithContext(ctx, method, fmt.Sprintf("http://127.0.0.1:%d%s", apiPort+member, path), bytes.NewReader(encoded))
	httpRequest.Header.Set("Authorization", "Bearer "+r.token)
	response, err := httpClient.Do(httpRequest)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return 0, nil, err
	}
	return response.StatusCode, body, nil
}

// getValues decodes each JSON value of a response.
func getValues[T any](r *router, member int, path string, timeout time.Duration) (values []T, err error) {
	if member < 0 {
		return nil, errors.New("no processor is active")
	}
	status, body, err := r.sendRequest(member, path, nil, timeout)
	if err != nil || status != 200 {
		return nil, fmt.Errorf("GET %s from %s: status %d: %s %w", path, getMemberName(member), status, body, err)
	}
	for decoder := json.NewDecoder(bytes.NewReader(body)); decoder.More(); {
		var value T
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

func getValue[T any](r *router, member int, path string) (value T, err error) {
	values, err := getValues[T](r, member, path, time.Second)
	if err != nil {
		return value, err
	}
	return values[0], nil
}

type epoch struct{ Counter, Slot int }

type redundancyStatus struct {
	Role, Reason        string
	Epoch               epoch
	Ready               bool
	NonstopRouting      bool                      `json:"nonstop_routing"`
	StandbySynchronized bool                      `json:"standby_synchronized"`
	UnprotectedSessions []struct{ Reason string } `json:"unprotected_sessions"`
	Recovery            struct {
		InProgress bool `json:"in_progress"`
	}
	Switchovers []struct {
		Epoch     epoch
		Cause     string
		Continued []netip.Addr `json:"continued_sessions"`
		Restarted []netip.Addr `json:"restarted_sessions"`
		Reset     []netip.Addr `json:"reset_sessions"`
	}
}

// hasSynchronizedStandby reports whether the standby can take over after a crash, and no recovery is in progress.
func (status redundancyStatus) hasSynchronizedStandby() bool {
	return status.Role == "active" && status.StandbySynchronized && !status.Recovery.InProgress
}

// isReadyForTakeover reports `ready`, with one exception: without nonstop routing, a session that a
// takeover would reset may keep `ready` false indefinitely, so a synchronized standby is sufficient.
func (status redundancyStatus) isReadyForTakeover() bool {
	awaitsStandby := slices.ContainsFunc(status.UnprotectedSessions, func(session struct{ Reason string }) bool {
		return !strings.Contains(session.Reason, "neither nonstop routing nor graceful restart")
	})
	return status.Ready || !status.NonstopRouting && len(status.UnprotectedSessions) > 0 && !awaitsStandby && status.hasSynchronizedStandby()
}

// findActive returns the slot of the active processor, or -1.
func (r *router) findActive() int {
	slots := make(chan int, 2)
	for slot := range 2 {
		go func() {
			if roles, _ := getValues[redundancyStatus](r, slot, "/v1/role", 200*time.Millisecond); len(roles) == 0 || roles[0].Role != "active" {
				slot = -1
			}
			slots <- slot
		}()
	}
	if slot := <-slots; slot >= 0 {
		return slot
	}
	return <-slots
}

func (r *router) getRedundancy() redundancyStatus {
	status, err := getValue[redundancyStatus](r, r.findActive(), "/v1/redundancy")
	if err != nil {
		status.Reason = err.Error()
	}
	return status
}

func (r *router) isReady() bool { return r.getRedundancy().isReadyForTakeover() }

func pollCondition(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (r *router) waitUntil(timeout time.Duration, description string, condition func() bool) {
	r.t.Helper()
	if !pollCondition(timeout, condition) {
		r.t.Fatalf("timeout of %v while waiting for %s", timeout, description)
	}
}

func (r *router) logEvent(format string, arguments ...any) {
	fmt.Fprintf(r.eventLog, "%s %s\n", time.Now().Format(timeLayout), fmt.Sprintf(format, arguments...))
}

// reportViolation keeps the text of the first three violations of each kind.
func (r *router) reportViolation(kind, format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	text := ""
	if len(r.violations[kind]) < 3 {
		text = fmt.Sprintf(format, arguments...)
	}
	r.violations[kind] = append(r.violations[kind], text)
}

// flushViolations fails the test for each kind of violation since the last call.
func (r *router) flushViolations(description string) (hasViolations bool) {
	r.t.Helper()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for kind, texts := range r.violations {
		text := fmt.Sprintf("VIOLATION %s x%d in %s\n\t%s", kind, len(texts), description, strings.Join(texts[:min(len(texts), 2)], "\n\t"))
		r.logEvent("%s", text)
		r.t.Error(text)
	}
	hasViolations, r.violations = len(r.violations) > 0, map[string][]string{}
	return hasViolations
}

func (r *router) addCount(name string, delta int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counters[name] += delta
}
