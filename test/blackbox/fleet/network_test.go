//go:build blackbox

// Package fleet tests networks of several nsfr routers through their CLI, HTTP API and sockets.
package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

const (
	cardCount  = 3
	bgpPort    = 10179
	bfdPort    = 13784
	packetPort = 14754
	apiPort    = 17800
	fabricPort = 17900
)

type fields = map[string]any

var networkCount atomic.Uint32

// network is a set of routers, links and edge speakers in its own subnet of 127.0.0.0/8.
type network struct {
	t           *testing.T
	binary      string
	directory   string
	subnetIndex byte
	gracePeriod time.Duration
	routers     []*router
	links       []*link
	edges       []*edge
	linkCount   byte
	filterOnce  sync.Once
	// usesInterfaces gives each link a veth pair, the default transports, and a session and BFD for each family.
	usesInterfaces bool
}

type router struct {
	network    *network
	name       string
	as         uint32
	id         netip.Addr
	clusterID  netip.Addr
	host       netip.Addr
	mutex      sync.Mutex // guards config and the config file
	config     fields
	ports      []*port
	supervisor *exec.Cmd
}

// port is one end of a link. Exactly one of router and edge is set.
type port struct {
	router           *router
	edge             *edge
	peer             *port
	name             string
	card             int
	host, ipv4, ipv6 netip.Addr
	config, neighbor fields
	interfaceName    string // empty on loopback
}

type link struct{ a, b *port }

func (l *link) String() string { return l.a.router.name + ":" + l.a.name }

func newNetwork(t *testing.T, gracePeriod time.Duration) *network {
	n := &network{t: t, binary: os.Getenv("NSFR_BINARY"), subnetIndex: byte(networkCount.Add(1)), gracePeriod: gracePeriod}
	if n.binary == "" {
		t.Fatal("the environment variable NSFR_BINARY must name the router's executable")
	}
	if parent := os.Getenv("FLEET_OUTPUT_DIRECTORY"); parent != "" {
		n.directory = filepath.Join(parent, fmt.Sprint(n.subnetIndex))
	} else {
		n.directory = t.TempDir()
	}
	t.Cleanup(func() {
		for _, r := range n.routers {
			r.killAllProcesses()
		}
		time.Sleep(200 * time.Millisecond)
	})
	return n
}

func (n *network) logEvent(format string, arguments ...any) {
	fmt.Fprintf(n.t.Output(), "%s %s\n", time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

func (n *network) addRouter(name string, as uint32) *router {
	index := byte(len(n.routers) + 1)
	r := &router{network: n, name: name, as: as, id: netip.AddrFrom4([4]byte{192, 0, 2, index}), host: netip.AddrFrom4([4]byte{127, n.subnetIndex, 0, index})}
	r.clusterID = r.id
	r.config = fields{
		"name": name, "as": as, "router_id": r.id, "bgp": fields{"grace_period": n.gracePeriod.String()},
		"chassis": fields{"card_count": cardCount, "fabric": netip.AddrPortFrom(r.host, fabricPort), "api": netip.AddrPortFrom(r.host, apiPort)},
		"policies": fields{
			"prepend": []fields{{"set": fields{"prepend": 1}, "action": "accept"}},
			"prefer":  []fields{{"set": fields{"local_preference": 200}, "action": "accept"}},
		},
	}
	n.routers = append(n.routers, r)
	return r
}

func (n *network) newPortPair() (a, b *port) {
	n.linkCount++
	newPort := func(side byte) *port {
		return &port{
			host: netip.AddrFrom4([4]byte{127, n.subnetIndex, n.linkCount, side}), ipv4: netip.AddrFrom4([4]byte{192, 168, n.linkCount, side}),
			ipv6: netip.MustParseAddr(fmt.Sprintf("2001:db8:ffff:%x::%d", n.linkCount, side)),
		}
	}
	a, b = newPort(1), newPort(2)
	a.peer, b.peer = b, a
	return a, b
}

func (p *port) buildTransport(number uint16) fields {
	return fields{"local": netip.AddrPortFrom(p.host, number), "remote": netip.AddrPortFrom(p.peer.host, number)}
}

func (r *router) attachPort(p *port, peerName string, peerAS uint32) {
	p.router, p.name, p.card = r, fmt.Sprintf("%s-%d", peerName, r.network.linkCount), len(r.ports)%cardCount
	p.config = fields{
		"name": p.name, "card": p.card, "ipv4": fields{"address": p.ipv4, "peer": p.peer.ipv4}, "ipv6": fields{"address": p.ipv6, "peer": p.peer.ipv6},
		"transport": p.buildTransport(packetPort), "bfd": fields{"transport": p.buildTransport(bfdPort)},
	}
	p.neighbor = fields{
		"address": p.peer.ipv4, "as": peerAS, "families": []string{"ipv4", "ipv6"},
		"import": "accept", "export": "accept", "transport": p.buildTransport(bgpPort),
	}
	r.ports = append(r.ports, p)
}

// addLink joins two routers with BFD and one dual-stack session.
func (n *network) addLink(first, second *router) *link {
	a, b := n.newPortPair()
	first.attachPort(a, second.name, second.as)
	second.attachPort(b, first.name, first.as)
	if n.usesInterfaces {
		a.interfaceName, b.interfaceName = fmt.Sprintf("v%da", n.linkCount), fmt.Sprintf("v%db", n.linkCount)
		n.runIPCommand("link add %s type veth peer name %s", a.interfaceName, b.interfaceName)
		n.t.Cleanup(func() { n.runIPCommand("link delete %s", a.interfaceName) })
		for _, p := range []*port{a, b} {
			p.host, p.config["bfd"] = p.ipv4, fields{"multiplier": 3}
			delete(p.config, "transport")
			delete(p.neighbor, "transport")
			if n.linkCount%2 == 0 {
				p.neighbor["password"], p.neighbor["ttl_security"] = "example-key", true
			}
			p.enableInterface()
		}
	}
	n.links = append(n.links, &link{a, b})
	return n.links[len(n.links)-1]
}

func requireNamespace() {
	if os.Getenv("NSFR_TEST_NAMESPACE") == "" {
		panic("this test needs the network namespace of `go run ./test/blackbox`")
	}
}

func (n *network) runIPCommand(format string, arguments ...any) {
	requireNamespace()
	if output, err := exec.Command("ip", strings.Fields(fmt.Sprintf(format, arguments...))...).CombinedOutput(); err != nil {
		n.logEvent("ip %s: %v: %s", fmt.Sprintf(format, arguments...), err, output)
	}
}

func (p *port) enableInterface() {
	n := p.router.network
	n.runIPCommand("link set %s up", p.interfaceName)
	n.runIPCommand("address replace %v/24 dev %s", p.ipv4, p.interfaceName)
	n.runIPCommand("address replace %v/64 dev %s nodad", p.ipv6, p.interfaceName)
}

// getSessionAddress returns the address of the neighbor whose session carries the family.
func (p *port) getSessionAddress(family uint16) netip.Addr {
	if family == wire.AFIIPv6 && p.interfaceName != "" {
		return p.peer.ipv6
	}
	return p.peer.ipv4
}

func (n *network) addClientLink(reflector, client *router) {
	n.addLink(reflector, client).a.neighbor["route_reflector_client"] = true
}

func (r *router) getPath(elements ...string) string {
	return filepath.Join(r.network.directory, r.name, filepath.Join(elements...))
}

func (r *router) writeConfig() string {
	ports, neighbors := []fields{}, []fields{}
	for _, p := range r.ports {
		if p.config != nil {
			ports = append(ports, p.config)
		}
		if p.interfaceName != "" {
			for _, family := range []uint16{wire.AFIIPv4, wire.AFIIPv6} {
				neighbor := maps.Clone(p.neighbor)
				delete(neighbor, "families")
				neighbor["address"] = p.getSessionAddress(family)
				neighbors = append(neighbors, neighbor)
			}
		} else if p.neighbor != nil {
			neighbors = append(neighbors, p.neighbor)
		}
	}
	r.config["ports"], r.config["neighbors"] = ports, neighbors
	text, _ := json.MarshalIndent(r.config, "", " ")
	os.MkdirAll(r.getPath(), 0o700)
	if err := os.WriteFile(r.getPath("router.yaml"), text, 0o600); err != nil {
		r.network.t.Error(err)
	}
	return r.getPath("router.yaml")
}

// commitConfig applies change to the config with the mutex held, and commits the result. It retries for 30 s.
func (r *router) commitConfig(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	var err error
	if !pollCondition(30*time.Second, func() bool { _, err = r.tryCommand("config", "commit", r.writeConfig()); return err == nil }) {
		r.network.t.Errorf("commit on %s: %v", r.name, err)
	}
}

func (r *router) startSupervisor() {
	r.supervisor = exec.Command(r.network.binary, "router", "--config", r.getPath("router.yaml"))
	r.supervisor.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := r.supervisor.Start(); err != nil {
		r.network.t.Error(err)
	}
}

func (r *router) signalAllProcesses(signal syscall.Signal) {
	syscall.Kill(-r.supervisor.Process.Pid, signal)
}

func (r *router) killAllProcesses() {
	if r.supervisor != nil && r.supervisor.ProcessState == nil {
		r.signalAllProcesses(syscall.SIGKILL)
		r.supervisor.Wait()
	}
}

// signalProcess signals a process such as "card-0" if it is in the supervisor's process group, and returns its pid or 0.
func (r *router) signalProcess(name string, signal syscall.Signal) int {
	text, _ := os.ReadFile(r.getPath("state", name, "pid"))
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	if group, err := syscall.Getpgid(pid); pid <= 1 || err != nil || group != r.supervisor.Process.Pid {
		return 0
	}
	syscall.Kill(pid, signal)
	return pid
}

// holdProcesses kills the processes, and keeps the supervisor from restarting them until release is called.
func (r *router) holdProcesses(names ...string) (release func()) {
	for _, name := range names {
		os.WriteFile(r.getPath("state", "hold-"+name), nil, 0o600)
	}
	for _, name := range names {
		r.signalProcess(name, syscall.SIGKILL)
	}
	return func() {
		for _, name := range names {
			os.Remove(r.getPath("state", "hold-"+name))
		}
	}
}

func (r *router) killBothProcessors() {
	r.signalProcess("processor-0", syscall.SIGKILL)
	r.signalProcess("processor-1", syscall.SIGKILL)
}

func (r *router) killActiveProcessor() {
	r.signalProcess(fmt.Sprint("processor-", r.findActiveSlot()), syscall.SIGKILL)
}

func (r *router) tryCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(r.network.t.Context(), r.network.binary, arguments...)
	command.Env = append(os.Environ(), "NSFR_STATE_DIRECTORY="+r.getPath("state"))
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(output))
	}
	return string(output), err
}

func (r *router) describeCommand(arguments ...string) string {
	output, _ := r.tryCommand(arguments...)
	return fmt.Sprintf("%s$ nsfr %s\n%s", r.name, strings.Join(arguments, " "), output)
}

// queryProcess decodes each JSON value of a GET response. The indexes 0 and 1 are the processors, and the cards follow.
func queryProcess[T any](r *router, processIndex int, path string, timeout time.Duration) (values []T, err error) {
	token, _ := os.ReadFile(r.getPath("state", "token"))
	request, _ := http.NewRequest("GET", fmt.Sprintf("http://%v:%d%s", r.host, apiPort+processIndex, path), nil)
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := (&http.Client{Timeout: timeout}).Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != 200 {
		body, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s %s: status %d: %s", r.name, path, response.StatusCode, body)
	}
	for decoder := json.NewDecoder(response.Body); decoder.More(); {
		var value T
		if err := decoder.Decode(&value); err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// findActiveSlot returns -1 if no processor is active.
func (r *router) findActiveSlot() int {
	for slot := range 2 {
		if roles, _ := queryProcess[struct{ Role string }](r, slot, "/v1/role", 500*time.Millisecond); len(roles) == 1 && roles[0].Role == "active" {
			return slot
		}
	}
	return -1
}

func queryActive[T any](r *router, path string) ([]T, error) {
	slot := r.findActiveSlot()
	if slot < 0 {
		return nil, errors.New(r.name + " has no active processor")
	}
	return queryProcess[T](r, slot, path, 30*time.Second)
}

// startNetwork starts all routers and edges, and waits for a consistent state with every session established.
func (n *network) startNetwork() {
	for _, r := range n.routers {
		if _, err := r.tryCommand("config", "check", r.writeConfig()); err != nil {
			n.t.Fatal(err)
		}
		r.startSupervisor()
	}
	for _, e := range n.edges {
		go e.runConnectLoop(n.t.Context())
	}
	if _, problems := n.waitForConvergence(90*time.Second, false); len(problems) > 0 {
		n.t.Fatalf("no initial convergence: %s", summarizeProblems(problems))
	}
}

func (n *network) runFilterCommand(text string) {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(text)
	if output, err := command.CombinedOutput(); err != nil {
		n.logEvent("nft %q: %v: %s", text, err, output)
	}
}

// dropPackets drops the packets of the protocols ("tcp", "udp") that the ports send. It needs a private network namespace.
func (n *network) dropPackets(protocols []string, senders ...*port) (restore func()) {
	return n.dropFamilies([]uint16{wire.AFIIPv4, wire.AFIIPv6}, protocols, senders...)
}

func (n *network) dropFamilies(families []uint16, protocols []string, senders ...*port) (restore func()) {
	table := fmt.Sprint("inet fleet", n.subnetIndex)
	n.filterOnce.Do(func() {
		requireNamespace()
		n.runFilterCommand("table " + table + " { set cuts { type ipv4_addr . inet_proto; }\n set cuts6 { type ipv6_addr . inet_proto; }\n" +
			"chain input { type filter hook input priority 0; ip saddr . ip protocol @cuts drop; ip6 saddr . meta l4proto @cuts6 drop; }\n}\n")
	})
	var additions string
	for _, sender := range senders {
		for _, protocol := range protocols {
			for _, family := range families {
				if family == wire.AFIIPv4 {
					additions += fmt.Sprintf("add element %s cuts { %v . %s }\n", table, sender.host, protocol)
				} else {
					additions += fmt.Sprintf("add element %s cuts6 { %v . %s }\n", table, sender.ipv6, protocol)
				}
			}
		}
	}
	n.runFilterCommand(additions)
	return func() { n.runFilterCommand(additions + strings.ReplaceAll(additions, "add element", "delete element")) }
}

func (n *network) cutLink(l *link) (restore func()) {
	return n.dropPackets([]string{"tcp", "udp"}, l.a, l.b)
}

func pollCondition(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
