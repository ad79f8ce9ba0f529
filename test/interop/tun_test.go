//go:build interop

package interop

import (
	"encoding/json"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// The chain is west (index 1), middle and east (index 2). Its links use the
// default endpoints, and every packet crosses two cards of each router.
const (
	endRouterTemplate = `
as: 6450{index}
router_id: 10.0.{index}.2
ports:
  - {name: host, card: 0, host: true, tun: host}
  - name: link
    card: 1
    ipv4: {address: 10.0.{index}.2, peer: 10.0.{index}.1}
    ipv6: {address: "fd00:{index}::2", peer: "fd00:{index}::1"}
neighbors:
  - {address: 10.0.{index}.1, as: 64500, families: [ipv4, ipv6], import: accept, export: accept}
routes:
  - {prefix: 172.16.{index}.0/24, originate: true}
  - {prefix: "fd01:{index}::/48", originate: true}
`
	middleRouterConfig = `
as: 64500
router_id: 10.0.1.1
ports:
  - {name: west, card: 2, ipv4: {address: 10.0.1.1, peer: 10.0.1.2}, ipv6: {address: "fd00:1::1", peer: "fd00:1::2"}}
  - {name: east, card: 5, ipv4: {address: 10.0.2.1, peer: 10.0.2.2}, ipv6: {address: "fd00:2::1", peer: "fd00:2::2"}}
peer_groups:
  ends: {families: [ipv4, ipv6], import: accept, export: accept}
neighbors:
  - {address: 10.0.1.2, as: 64501, peer_group: ends}
  - {address: 10.0.2.2, as: 64502, peer_group: ends}
`
)

var eastHostAddresses = []string{"172.16.2.1", "fd01:2::1"}

// startEndRouter starts a router next to middle, and routes the host prefixes of
// its namespace into its TUN port.
func startEndRouter(middle *testbed.Namespace, role, index string) *testbed.Router {
	expand := strings.NewReplacer("{index}", index).Replace
	n := testbed.NewNamespace(middle.T, role)
	testbed.Connect(role, middle, n)
	middle.AddAddresses(role, expand("10.0.{index}.1/30"))
	n.AddAddresses(role, expand("10.0.{index}.2/30"))
	n.Run("ip", "tuntap", "add", "host", "mode", "tun")
	n.Run("ip", "link", "set", "host", "up")
	n.AddAddresses("host", expand("172.16.{index}.1/16"))
	n.AddAddresses("host", expand("fd01:{index}::1/16"))
	return testbed.StartRouter(n, expand(endRouterTemplate))
}

func startRouterChain(t *testing.T) (west, middle, east *testbed.Router) {
	n := testbed.NewNamespace(t, "middle")
	west, east = startEndRouter(n, "west", "1"), startEndRouter(n, "east", "2")
	middle = testbed.StartRouter(n, middleRouterConfig)
	for _, address := range eastHostAddresses {
		testbed.WaitUntil(t, address+" answers", func() bool {
			_, err := west.TryRun("ping", "-c", "1", "-W", "0.2", address)
			return err == nil
		})
	}
	middle.WaitUntilReady()
	return west, middle, east
}

// crashDuring kills the active processor of r while the functions run, and
// requires that none of them ends before the takeover has.
func crashDuring(r *testbed.Router, functions ...func()) {
	var group sync.WaitGroup
	defer group.Wait()
	ended := make(chan struct{}, len(functions))
	for _, function := range functions {
		group.Go(func() {
			function()
			ended <- struct{}{}
		})
	}
	time.Sleep(time.Second)
	r.WaitForTakeover(r.SignalActive(syscall.SIGKILL))
	if len(ended) > 0 {
		r.T.Error("the traffic ended before the takeover did")
	}
	for _, session := range testbed.QueryRouter[[]api.BFDSession](r, "show", "bfd") {
		if session.State != api.BFDStateUp || session.DownCount != 0 {
			r.T.Errorf("BFD session is %+v", session)
		}
	}
}

func TestPingLosesNothingAcrossASwitchover(t *testing.T) {
	t.Parallel()
	west, middle, _ := startRouterChain(t)
	var pings []func()
	for _, address := range eastHostAddresses {
		pings = append(pings, func() {
			output, err := west.TryRun("ping", "-n", "-c", "1000", "-i", "0.005", address)
			_, summary, _ := strings.Cut(output, "\n\n")
			t.Log(summary)
			// Three routers have decremented the initial TTL of 64.
			if replyCount := strings.Count(output, "ttl=61"); err != nil || replyCount != 1000 {
				t.Errorf("%d of 1000 replies from %s arrived with TTL 61, error %.200v", replyCount, address, err)
			}
		})
	}
	crashDuring(middle, pings...)
}

func TestIperfNeverStallsAcrossASwitchover(t *testing.T) {
	t.Parallel()
	west, middle, east := startRouterChain(t)
	east.Start("iperf3.log", "iperf3", "--server")
	testbed.WaitUntil(t, "iperf3 listens", func() bool { return strings.Contains(east.Run("ss", "-ltn"), ":5201") })
	var output string
	var err error
	crashDuring(middle, func() {
		output, err = west.TryRun("iperf3", "--client", eastHostAddresses[0], "--reverse", "--time", "5", "--interval", "0.2", "--json")
	})
	testbed.RequireNoError(t, err)

	type sum struct {
		BitsPerSecond float64 `json:"bits_per_second"`
	}
	var report struct {
		Intervals []struct{ Sum sum }
		End       struct {
			Received sum `json:"sum_received"`
		}
	}
	testbed.RequireNoError(t, json.Unmarshal([]byte(output), &report))
	t.Logf("TCP throughput is %.0f Mbit/s", report.End.Received.BitsPerSecond/1e6)
	if report.End.Received.BitsPerSecond == 0 {
		t.Fatalf("iperf3 received nothing:\n%s", output)
	}
	for index, interval := range report.Intervals {
		if interval.Sum.BitsPerSecond == 0 {
			t.Errorf("nothing arrived in interval %d", index)
		}
	}
}
