//go:build interop

package interop

import (
	"bufio"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// stationMessage is a line of the message log of pmbmpd.
type stationMessage struct {
	EventType    string `json:"event_type"`
	Type         string `json:"bmp_msg_type"`
	LogType      string `json:"log_type"`
	RouterPort   int    `json:"bmp_router_port"`
	Peer         string `json:"peer_ip"`
	IsPostPolicy int    `json:"is_post"`
	Prefix       string `json:"ip_prefix"`
	ASPath       string `json:"as_path"`
	Communities  string `json:"comms"`
	NextHop      string `json:"bgp_nexthop"`
	Reason       int    `json:"reason_type"`
}

// stationState is what the latest connection has told pmbmpd.
type stationState struct {
	// routes maps "pre PREFIX" and "post PREFIX" to the attributes.
	routes map[string]string
	// events has the types of the messages about the connection and its peer.
	events          []string
	connectionCount int
}

func readStationState(t *testing.T, path string) (state stationState) {
	file, err := os.Open(path)
	if err != nil {
		return state
	}
	defer file.Close()
	var routerPort int
	for lines := bufio.NewScanner(file); lines.Scan(); {
		var message stationMessage
		if json.Unmarshal(lines.Bytes(), &message) != nil || message.EventType != "log" {
			continue
		}
		if message.Type == "init" {
			state, routerPort = stationState{routes: map[string]string{}, connectionCount: state.connectionCount + 1}, message.RouterPort
		}
		key := []string{"pre ", "post "}[message.IsPostPolicy] + message.Prefix
		switch {
		case message.RouterPort != routerPort, message.Type == "stats":
		case message.Type == "peer_down":
			state.events = append(state.events, fmt.Sprint(message.Type, message.Reason))
			clear(state.routes)
		case message.Type != "route_monitor":
			state.events = append(state.events, message.Type)
		case state.events[len(state.events)-1] != "peer_up" && message.LogType == "update":
			t.Fatalf("%s arrived after %v, expected a Peer Up first", key, state.events)
		case message.LogType == "update":
			state.routes[key] = strings.TrimSpace(fmt.Sprint(message.NextHop, " ", message.ASPath, " ", message.Communities))
		default:
			delete(state.routes, key)
		}
	}
	return state
}

const (
	monitoredRouterConfig = `
as: 64500
router_id: 192.0.2.1
chassis: {card_count: 2}
bmp: {stations: [{address: "127.0.0.1:1790", monitor: [pre-policy, post-policy]}]}
ports:
  - name: link0
    ipv4: {address: 192.0.2.1, peer: 192.0.2.2}
    ipv6: {address: "2001:db8::1", peer: "2001:db8::2"}
    bfd: {disabled: true}
neighbors: [{address: 192.0.2.2, as: 64501, families: [ipv4, ipv6], import: inbound, export: reject}]
prefix_lists: {rejected: [%s]}
policies:
  inbound:
    - {match: {prefix_list: rejected}, action: reject}
    - {set: {add_communities: ["64500:1"]}, action: accept}
`
	monitoredBIRDConfig = `
router id 192.0.2.2;
protocol device {}
protocol static stable { ipv4; route 198.51.100.0/24 blackhole; route 203.0.113.0/24 blackhole; }
protocol static changing { ipv6; route 2001:db8:100::/48 blackhole; }
protocol bgp nsfr {
  local 192.0.2.2 as 64501; neighbor 192.0.2.1 as 64500; graceful restart; connect delay time 1; error wait time 1, 1;
  ipv4 { import none; export all; }; ipv6 { import none; export all; next hop address 2001:db8::2; };
}
`
	stationConfig = "bmp_daemon_ip: 127.0.0.1\nbmp_daemon_port: 1790\nbmp_daemon_msglog_file: %s\n"
)

func TestBMPStationFollowsTheTables(t *testing.T) {
	t.Parallel()
	local, remote := testbed.NewNamespace(t, "router"), testbed.NewNamespace(t, "bird")
	newLink(0, local, remote, 64501)
	remote.StartBIRD(monitoredBIRDConfig)
	logPath := local.GetPath("messages.json")
	testbed.PrintLogOnFailure(t, logPath)
	startStation := func() func() {
		return local.Start("pmbmpd.log", "pmbmpd", "-f", local.WriteFile("pmbmpd.conf", fmt.Sprintf(stationConfig, logPath)))
	}
	killStation := startStation()
	router := testbed.StartRouter(local, fmt.Sprintf(monitoredRouterConfig, "203.0.113.0/24"))

	expected := map[string]string{
		"pre 198.51.100.0/24": "192.0.2.2 64501", "post 198.51.100.0/24": "192.0.2.2 64501 64500:1",
		"pre 2001:db8:100::/48": "2001:db8::2 64501", "post 2001:db8:100::/48": "2001:db8::2 64501 64500:1",
		"pre 203.0.113.0/24": "192.0.2.2 64501",
	}
	waitForStation := func(connectionCount int, events string) {
		t.Helper()
		testbed.WaitUntil(t, fmt.Sprintf("connection %d with %s and %v", connectionCount, events, expected), func() bool {
			state := readStationState(t, logPath)
			return state.connectionCount == connectionCount && strings.Join(state.events, " ") == events &&
				maps.Equal(state.routes, expected)
		})
	}
	waitForStation(1, "init peer_up")

	// A commit changes only the post-policy view, and keeps the connection.
	router.WaitUntilReady()
	router.Commit(fmt.Sprintf(monitoredRouterConfig, "198.51.100.0/24"))
	expected["post 203.0.113.0/24"] = expected["post 198.51.100.0/24"]
	delete(expected, "post 198.51.100.0/24")
	waitForStation(1, "init peer_up")

	// A successor and a restarted station begin again, and the session does not notice.
	router.WaitForTakeover(router.SignalActive(syscall.SIGKILL))
	_, err := remote.RunBIRDCommand("disable changing")
	testbed.RequireNoError(t, err)
	maps.DeleteFunc(expected, func(key, _ string) bool { return strings.Contains(key, "::") })
	waitForStation(2, "init peer_up")
	router.WaitForTakeover(router.SignalActive(syscall.SIGSTOP))
	waitForStation(3, "init peer_up")
	killStation()
	isDown := func(stations []api.BMPStation) bool { return stations[0].State == api.StationDown }
	testbed.WaitForResult(router, "the loss of the station", isDown, "show", "bmp")
	startStation()
	waitForStation(4, "init peer_up")
	neighbor := testbed.QueryRouter[api.BGPSummary](router, "show", "bgp", "summary").Neighbors[0]
	if neighbor.FlapCount != 0 || neighbor.RestartCount != 0 {
		t.Errorf("the session has %d flaps and %d restarts, expected none", neighbor.FlapCount, neighbor.RestartCount)
	}

	// Identical routes are reported again after each Peer Down, also that of a graceful restart.
	_, err = router.RunCLI("clear", "bgp", "all", "graceful")
	testbed.RequireNoError(t, err)
	waitForStation(4, "init peer_up peer_down2 peer_up")
	_, err = remote.RunBIRDCommand("restart nsfr")
	testbed.RequireNoError(t, err)
	waitForStation(4, "init peer_up peer_down2 peer_up peer_down3 peer_up")
}
