//go:build blackbox

package router

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const (
	routerAS         = 64500
	defaultCardCount = 3
	fullCardCount    = 8

	bgpPort    = 10179
	bfdPort    = 13784
	packetPort = 14754
	apiPort    = 17800
	fabricPort = 17900

	defaultTimeout   = 10 * time.Second
	readinessTimeout = time.Minute
)

// routerCount gives each router of the test process its own subnet of 127.0.0.0/8.
var routerCount atomic.Uint32

// fields is a mapping of the router's config.
type fields = map[string]any

// link holds the addresses of one port. Sockets use only routerHost and speakerHost, which are on loopback.
type link struct {
	routerHost, speakerHost netip.Addr
	localIPv4, peerIPv4     netip.Addr
	localIPv6, peerIPv6     netip.Addr
}

func (l link) buildTransport(portNumber uint16) fields {
	return fields{"local": netip.AddrPortFrom(l.routerHost, portNumber), "remote": netip.AddrPortFrom(l.speakerHost, portNumber)}
}

// router runs the binary that NSFR_BINARY names. Changes to config take effect in startRouter or commitConfig.
type router struct {
	t           *testing.T
	binary      string
	directory   string
	subnetIndex byte
	cardCount   int
	config      fields
	speakers    []*speaker
	daemons     []*daemon
	// environment holds further variables for the router's processes.
	environment []string
	// extraPorts and extraNeighbors are config entries without a speaker.
	extraPorts, extraNeighbors []fields

	commandContext  context.Context // canceled by killAllProcesses
	cancelCommands  context.CancelFunc
	supervisorMutex sync.Mutex
	supervisors     []*supervisor
}

// newRouter marks the test as parallel and returns a router that is not started.
func newRouter(t *testing.T) *router {
	t.Parallel()
	return newSerialRouter(t)
}

// newSerialRouter is newRouter for a test whose CPU or memory load would disturb parallel tests.
func newSerialRouter(t *testing.T) *router {
	binary := os.Getenv("NSFR_BINARY")
	if binary == "" {
		t.Fatal("the environment variable NSFR_BINARY must name the router's executable")
	}
	r := &router{t: t, binary: binary, directory: t.TempDir(), subnetIndex: byte(routerCount.Add(1)%250 + 1), cardCount: defaultCardCount}
	r.commandContext, r.cancelCommands = context.WithCancel(t.Context())
	t.Cleanup(r.releaseProcesses)
	host := r.getHost(0, 1)
	r.config = fields{
		"as":        routerAS,
		"router_id": "192.0.2.1",
		"bgp":       fields{},
		"chassis": fields{
			"card_count": defaultCardCount,
			"fabric":     netip.AddrPortFrom(r.getFabricHost(), fabricPort),
			"api":        netip.AddrPortFrom(host, apiPort),
		},
	}
	r.setGracePeriod(20 * time.Second)
	return r
}

// newFullRouter is newRouter with all cards of a chassis.
func newFullRouter(t *testing.T) *router {
	t.Parallel()
	return newSerialFullRouter(t)
}

func newSerialFullRouter(t *testing.T) *router {
	r := newSerialRouter(t)
	r.setCardCount(fullCardCount)
	return r
}

func (r *router) getHost(linkIndex, hostIndex byte) netip.Addr {
	return netip.AddrFrom4([4]byte{127, r.subnetIndex, linkIndex, hostIndex})
}

func (r *router) getStatePath(elements ...string) string {
	return filepath.Join(r.directory, "state", filepath.Join(elements...))
}

func (r *router) setGracePeriod(gracePeriod time.Duration) {
	r.config["bgp"].(fields)["grace_period"] = gracePeriod.String()
}

func (r *router) setNonstopRouting(isEnabled bool) {
	r.config["bgp"].(fields)["nonstop_routing"] = isEnabled
}

// useHeartbeatTimeout keeps a stopped processor active for the whole heartbeat timeout, as in a router that is not ready.
// It has no effect in a test with WithSilenceTimeout in its name.
func (r *router) useHeartbeatTimeout() {
	if !strings.Contains(r.t.Name(), "WithSilenceTimeout") {
		r.config["bgp"].(fields)["silence_timeout"] = "1s"
	}
}

func (r *router) setCardCount(count int) {
	r.cardCount, r.config["chassis"].(fields)["card_count"] = count, count
}

// addSpeaker adds a port without BFD, and a passive neighbor that imports and exports every route.
func (r *router) addSpeaker(as uint32, options speakerOptions) *speaker {
	index := len(r.speakers) + 1
	linkIndex, offset := byte(index), byte(index>>8*4)
	addresses := link{
		routerHost: r.getHost(linkIndex, offset+1), speakerHost: r.getHost(linkIndex, offset+2),
		localIPv4: netip.AddrFrom4([4]byte{192, 168, linkIndex, offset + 1}), peerIPv4: netip.AddrFrom4([4]byte{192, 168, linkIndex, offset + 2}),
		localIPv6: netip.MustParseAddr(fmt.Sprintf("2001:db8:ffff:%x::1", index)),
		peerIPv6:  netip.MustParseAddr(fmt.Sprintf("2001:db8:ffff:%x::2", index)),
	}
	if !options.routerID.IsValid() {
		options.routerID = addresses.peerIPv4
	}
	if options.holdTime == 0 {
		options.holdTime = 90 * time.Second
	}
	if options.restartTime == 0 {
		options.restartTime = 300 * time.Second
	}
	s := newSpeaker(r.t, addresses, as, options)
	s.port = fields{
		"name":      fmt.Sprintf("port-%d", index),
		"card":      len(r.speakers) % r.cardCount,
		"ipv4":      fields{"address": addresses.localIPv4, "peer": addresses.peerIPv4},
		"ipv6":      fields{"address": addresses.localIPv6, "peer": addresses.peerIPv6},
		"transport": addresses.buildTransport(packetPort),
		"bfd":       fields{"disabled": true},
	}
	s.neighbor = fields{
		"address": addresses.peerIPv4, "as": as, "families": []string{"ipv4", "ipv6"}, "passive": true,
		"import": "accept", "export": "accept", "transport": addresses.buildTransport(bgpPort),
	}
	r.speakers = append(r.speakers, s)
	return s
}

// shareLocalEndpoints moves the speaker's port to the card and the local endpoints of other's port.
func (s *speaker) shareLocalEndpoints(other *speaker) {
	s.link.routerHost, s.port["card"] = other.link.routerHost, other.port["card"]
	s.port["transport"], s.neighbor["transport"] = s.link.buildTransport(packetPort), s.link.buildTransport(bgpPort)
}

// writeConfig writes the config as JSON, which is valid YAML. It omits a speaker's entries that are nil.
func (r *router) writeConfig() (path string) {
	ports, neighbors := append([]fields{}, r.extraPorts...), append([]fields{}, r.extraNeighbors...)
	for _, s := range r.speakers {
		if s.isPortOmitted {
			continue
		}
		if s.port != nil {
			ports = append(ports, s.port)
		}
		if s.neighbor != nil {
			neighbors = append(neighbors, s.neighbor)
		}
	}
	var interfaces []fields
	for _, d := range r.daemons {
		neighbors = append(neighbors, d.neighbors...)
		if d.isEthernet {
			interfaces = append(interfaces, d.port)
			r.config["interfaces"] = interfaces
		} else {
			ports = append(ports, d.port)
		}
	}
	r.config["ports"], r.config["neighbors"] = ports, neighbors
	text, err := json.MarshalIndent(r.config, "", "  ")
	if err != nil {
		r.t.Fatal(err)
	}
	path = filepath.Join(r.directory, "router.yaml")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		r.t.Fatal(err)
	}
	return path
}

// startRouter starts the router and its speakers, and waits for End-of-RIB at every speaker that is online.
func (r *router) startRouter() {
	r.t.Helper()
	r.runCommand("config", "check", r.writeConfig())
	r.startSupervisor()
	var connectLoops sync.WaitGroup
	r.t.Cleanup(connectLoops.Wait)
	r.waitUntilReady()
	online := slices.DeleteFunc(slices.Clone(r.speakers), func(s *speaker) bool { return s.options.isOffline })
	for _, s := range r.speakers {
		connectLoops.Go(func() { s.runConnectLoop(r.t.Context()) })
	}
	for _, s := range online {
		waitUntil(r.t, time.Minute, "the first End-of-RIB", func() bool { return s.countEndOfRIBs() > 0 })
	}
}

func (r *router) tryCommand(arguments ...string) ([]byte, error) {
	command := exec.CommandContext(r.commandContext, r.binary, arguments...)
	command.Env = append(os.Environ(), "NSFR_STATE_DIRECTORY="+r.getStatePath())
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("nsfr %s: %w: %s", strings.Join(arguments, " "), err, &standardError)
	}
	return output, nil
}

func (r *router) runCommand(arguments ...string) []byte {
	r.t.Helper()
	output, err := r.tryCommand(arguments...)
	if err != nil {
		r.t.Fatal(err)
	}
	return output
}

// queryJSON runs a command with --json and decodes each JSON value that it prints.
func queryJSON[T any](r *router, arguments ...string) (values []T) {
	r.t.Helper()
	for decoder := json.NewDecoder(bytes.NewReader(r.runCommand(append(arguments, "--json")...))); decoder.More(); {
		var value T
		if err := decoder.Decode(&value); err != nil {
			r.t.Fatalf("decode the output of nsfr %v: %v", arguments, err)
		}
		values = append(values, value)
	}
	return values
}

func (r *router) commitConfig() {
	r.t.Helper()
	r.runCommand("config", "commit", r.writeConfig())
}

type redundancyStatus struct {
	Slot                int
	Ready               bool
	Epoch               struct{ Counter int }
	Role, Reason        string
	ConfigRevision      int                       `json:"config_revision"`
	NonstopRouting      bool                      `json:"nonstop_routing"`
	StandbySynchronized bool                      `json:"standby_synchronized"`
	UnprotectedSessions []struct{ Reason string } `json:"unprotected_sessions"`
	Recovery            struct {
		InProgress bool `json:"in_progress"`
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

func (r *router) getRedundancy() redundancyStatus {
	r.t.Helper()
	return queryJSON[redundancyStatus](r, "show", "redundancy")[0]
}

func (r *router) waitUntilReady() {
	r.t.Helper()
	r.waitForTakeover(redundancyStatus{})
}

// waitForTakeover waits until the router is ready for a switchover in a later epoch than that of previous.
func (r *router) waitForTakeover(previous redundancyStatus) {
	r.t.Helper()
	if !pollCondition(readinessTimeout, func() bool {
		var status redundancyStatus
		output, err := r.tryCommand("show", "redundancy", "--json")
		return err == nil && json.Unmarshal(output, &status) == nil && status.isReadyForTakeover() && status.Epoch.Counter > previous.Epoch.Counter
	}) {
		r.t.Fatalf("not ready for a switchover in an epoch above %d after %v\n%s",
			previous.Epoch.Counter, readinessTimeout, r.describeCommand("show", "redundancy"))
	}
}

// waitForStandby waits for a synchronized standby in a later epoch than that of previous. It ignores `ready`.
func (r *router) waitForStandby(previous redundancyStatus) (status redundancyStatus) {
	r.t.Helper()
	waitUntil(r.t, readinessTimeout, fmt.Sprint("a synchronized standby in an epoch above ", previous.Epoch.Counter), func() bool {
		status = redundancyStatus{}
		output, err := r.tryCommand("show", "redundancy", "--json")
		return err == nil && json.Unmarshal(output, &status) == nil && status.hasSynchronizedStandby() && status.Epoch.Counter > previous.Epoch.Counter
	})
	return status
}

type fibEntry struct {
	Prefix netip.Prefix
	Port   string
	Backup string
	Stale  bool
}

// getFIB maps each prefix in the FIB of card 0 to its port's name.
func (r *router) getFIB() map[netip.Prefix]string {
	r.t.Helper()
	ports := map[netip.Prefix]string{}
	for _, entry := range queryJSON[fibEntry](r, "show", "fib", "--card", "0") {
		ports[entry.Prefix] = entry.Port
	}
	return ports
}

func (r *router) countFIBEntries() int { return len(r.getFIB()) }

type neighborStatus struct {
	State          string
	RestartRefusal string `json:"restart_refusal"`
	FlapCount      int    `json:"flap_count"`
	RestartCount   int    `json:"restart_count"`
	Families       []struct {
		StaleCount      int `json:"stale_count"`
		ReceivedCount   int `json:"received_count"`
		AdvertisedCount int `json:"advertised_count"`
	}
}

func (r *router) getNeighbor(s *speaker) neighborStatus {
	r.t.Helper()
	return queryJSON[neighborStatus](r, "show", "bgp", "neighbor", s.link.peerIPv4.String())[0]
}

func (r *router) describeRoute(prefix netip.Prefix) string {
	return r.describeCommand("show", "route", prefix.String())
}

// describeCommand returns the output or the error of a command, for failure messages.
func (r *router) describeCommand(arguments ...string) string {
	output, err := r.tryCommand(arguments...)
	if err != nil {
		return err.Error()
	}
	return string(output)
}
