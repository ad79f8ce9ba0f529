//go:build interop

package backbone

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/test/testbed"
)

// waitForOutput repeats run until its output contains every expected text.
func waitForOutput(t *testing.T, run func() (string, error), expected ...string) {
	t.Helper()
	var output string
	defer func() {
		if t.Failed() {
			t.Log(output)
		}
	}()
	testbed.WaitUntil(t, fmt.Sprintf("the output contains %q", expected), func() bool {
		output, _ = run() // An error message is output too.
		return !slices.ContainsFunc(expected, func(text string) bool { return !strings.Contains(output, text) })
	})
}

func waitForCLIOutput(router *testbed.Router, command string, expected ...string) {
	router.T.Helper()
	waitForOutput(router.T, func() (string, error) { return router.RunCLI(strings.Fields(command)...) }, expected...)
}

// rpkiCache is a stayrtr. It reads only its local file.
type rpkiCache struct {
	*testbed.Namespace
	// host defaults to the loopback address.
	host                  string
	port, protocolVersion int
	kill                  func()
}

// setRecords takes each record as "prefix maxLength AS".
func (c *rpkiCache) setRecords(records ...string) {
	for index, record := range records {
		fields := strings.Fields(record)
		records[index] = fmt.Sprintf(`{"prefix": %q, "maxLength": %s, "asn": %s}`, fields[0], fields[1], fields[2])
	}
	testbed.RequireNoError(c.T, os.Rename(c.WriteFile("next.json", `{"roas": [`+strings.Join(records, ",")+"]}"), c.getRecordsPath()))
}

func (c *rpkiCache) getRecordsPath() string { return c.GetPath(fmt.Sprintf("records-%d.json", c.port)) }

func (c *rpkiCache) start(records ...string) {
	c.setRecords(records...)
	c.kill = c.Start(fmt.Sprintf("stayrtr-%d.log", c.port), "stayrtr", "-cache", c.getRecordsPath(), "-checktime=false", "-refresh", "1",
		"-metrics.addr", "", "-bind", fmt.Sprint(cmp.Or(c.host, "127.0.0.1"), ":", c.port),
		"-protocol", fmt.Sprint(c.protocolVersion))
}

// waitForRPKIState waits until the only path of prefix has state, and is rejected if and only if that is "invalid".
func waitForRPKIState(router *testbed.Router, prefix, state string) {
	router.T.Helper()
	testbed.WaitForResult(router, prefix+" is "+state, func(route api.Route) bool {
		return len(route.Paths) == 1 && route.Paths[0].RPKI == state && route.Paths[0].Rejected == (state == "invalid")
	}, "show", "route", prefix)
}

func TestRoutesFollowStayRTRAndKeepTheirStateThroughTakeovers(t *testing.T) {
	const ipv4Prefix, ipv6Prefix, otherRecord = "10.2.0.0/24", "2001:db8:2::/64", "198.51.100.0/24 24 64496"
	configText := strings.ReplaceAll(edgeConfig, "import: accept", "import: [sanity, accept]") + `
rpki: {caches: ["127.0.0.1:3323", "127.0.0.1:3324"]}
policies:
  sanity: [{name: origin, match: {rpki: invalid}, action: reject}]
`
	e := startEdgeNetwork(t, startBIRD, configText)
	requireSameSessions := e.watchSessions()
	waitForRPKIState(e.router, ipv4Prefix, "not-found")
	first := &rpkiCache{Namespace: e.router.Namespace, port: 3323, protocolVersion: 1}
	second := &rpkiCache{Namespace: e.router.Namespace, port: 3324, protocolVersion: 0}
	first.start(otherRecord, "10.2.0.0/16 24 64999")
	waitForRPKIState(e.router, ipv4Prefix, "invalid")
	e.waitForKernel("route", ipv4Prefix, false)
	second.start(otherRecord, "10.2.0.0/24 24 64501", "2001:db8::/32 48 64501")
	waitForRPKIState(e.router, ipv4Prefix, "valid")
	waitForRPKIState(e.router, ipv6Prefix, "invalid")
	waitForCLIOutput(e.router, "show rpki", "127.0.0.1:3323", "127.0.0.1:3324", "synchronized")
	waitForCLIOutput(e.router, "show rpki "+ipv4Prefix, "10.2.0.0/16", "64999", "64501")
	waitForCLIOutput(e.router, "show route "+ipv6Prefix, "sanity, term origin", "invalid")
	waitForCLIOutput(e.router, "show route --rpki invalid", ipv6Prefix)

	e.client.WaitForPing(families[0].server)
	flow, changeCount := e.client.StartPingFlow(families[0].server), countFIBChanges(e.router)
	requireUnchanged := func() {
		t.Helper()
		e.router.WaitUntilReady()
		waitForRPKIState(e.router, ipv4Prefix, "valid")
		waitForRPKIState(e.router, ipv6Prefix, "invalid")
		if current := countFIBChanges(e.router); current != changeCount {
			t.Fatalf("the FIB has changed %d times", current-changeCount)
		}
		flow.RequireNoLoss()
	}
	e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
	testbed.WaitForResult(e.router, "the successor follows both caches", func(status api.RPKIStatus) bool {
		return !slices.ContainsFunc(status.Caches, func(cache api.RPKICache) bool { return cache.State != api.RPKIStateSynchronized })
	}, "show", "rpki")
	requireUnchanged()
	first.kill()
	second.kill()
	e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
	requireUnchanged()
	requireSameSessions()

	// The file is the only copy of the records that survives.
	killBothProcessors(e.router)
	waitForRPKIState(e.router, ipv6Prefix, "invalid")
	if _, isAnswered := e.client.Ping(families[1].server); isAnswered {
		t.Error("the invalid route forwards after the loss of both processors")
	}
	waitForRPKIState(e.router, ipv4Prefix, "valid")

	first.start(otherRecord, "2001:db8:2::/48 64 64501")
	waitForRPKIState(e.router, ipv6Prefix, "valid")
	e.waitForServer()
	first.setRecords(otherRecord)
	waitForRPKIState(e.router, ipv6Prefix, "invalid")
	e.router.Commit(editConfig(t, configText, `, "127.0.0.1:3324"`, ""))
	waitForRPKIState(e.router, ipv6Prefix, "not-found")
	e.waitForServer()
}

// startBIRDAsCustomer requires that the router is its provider, in AS 64499.
func startBIRDAsCustomer(n *testbed.Namespace, _ int) {
	n.StartBIRD(`log stderr all;
router id 192.0.2.2;
protocol device {}
protocol direct { ipv4; ipv6; interface "servers"; }
protocol kernel { ipv4 { export where source = RTS_BGP; }; }
protocol kernel { ipv6 { export where source = RTS_BGP; }; }
protocol bfd { interface "*" { interval 300 ms; }; }
template bgp uplink { local as 64501; local role customer; require roles; bfd on; error wait time 1, 2; connect delay time 1; }
protocol bgp from uplink { neighbor 192.0.2.1 as 64499; ipv4 { import all; export all; }; }
protocol bgp from uplink { neighbor 2001:db8:f::1 as 64499; ipv6 { import all; export all; }; }
`)
}

func startFRRAsCustomer(n *testbed.Namespace, _ int) {
	n.StartZebra()
	n.StartFRRDaemon("bfdd", "")
	text := "router bgp 64501\n bgp router-id 192.0.2.2\n no bgp ebgp-requires-policy\n no bgp default ipv4-unicast\n"
	for _, f := range families {
		for _, setting := range []string{"remote-as 64499", "bfd", "local-role customer strict-mode"} {
			text += fmt.Sprintln(" neighbor", f.uplink, setting)
		}
	}
	n.StartFRRDaemon("bgpd", text+` address-family ipv4 unicast
  neighbor 192.0.2.1 activate
  network 10.2.0.0/24
 address-family ipv6 unicast
  neighbor 2001:db8:f::1 activate
  network 2001:db8:2::/64
`)
}

func TestCustomerGetsRoleLocalASAndDefaultRoute(t *testing.T) {
	t.Parallel()
	configText := strings.ReplaceAll(edgeConfig, "export: accept",
		"export: reject, role: provider, require_role: true, local_as: 64499, default_originate: true")
	for name, test := range map[string]struct {
		start    startNeighbor
		show     func(*testbed.Namespace, string) (string, error)
		command  string
		expected []string
	}{
		"bird": {startBIRDAsCustomer, (*testbed.Namespace).RunBIRDCommand, "show route all", []string{"path: 64499\n", "otc: 64499"}},
		"frr":  {startFRRAsCustomer, (*testbed.Namespace).RunFRRCommand, "show bgp ipv4 0.0.0.0/0", []string{"  64499\n", "otc 64499"}},
	} {
		t.Run(name, func(t *testing.T) {
			// Only the default routes lead back to the client.
			e := startEdgeNetwork(t, test.start, configText)
			waitForOutput(t, func() (string, error) { return test.show(e.neighbor, test.command) }, test.expected...)
			waitForCLIOutput(e.router, "show bgp neighbor 192.0.2.2", "provider", "customer", "64499")
			requireUndisturbed := e.watchTraffic()
			e.router.WaitForTakeover(e.router.SignalActive(syscall.SIGKILL))
			e.router.WaitUntilReady()
			requireUndisturbed()
			e.router.Commit(editConfig(t, configText, "role: provider", "role: peer"))
			testbed.WaitForResult(e.router, "the roles do not match", func(summary api.BGPSummary) bool {
				return strings.Contains(strings.ToLower(summary.Neighbors[0].LastError), "role mismatch")
			}, "show", "bgp", "summary")
		})
	}
}

// readExamplePolicies returns the lists and policies of examples/carrier-edge.yaml.
func readExamplePolicies(t *testing.T) string {
	directory, err := filepath.Abs("../../examples")
	testbed.RequireNoError(t, err)
	text, err := os.ReadFile(filepath.Join(directory, "carrier-edge.yaml"))
	testbed.RequireNoError(t, err)
	return strings.ReplaceAll(string(text[strings.Index(string(text), "\nprefix_lists:"):]), "irr/", directory+"/irr/")
}

func TestBlackholeOfACustomerDropsAtEveryEdge(t *testing.T) {
	const customerConfig = `log stderr all;
router id 10.1.0.10;
protocol device {}
protocol static { ipv4; route 198.18.1.0/24 blackhole; }
protocol static { ipv6; route 2001:db8:1000::/48 blackhole; }
protocol static victim4 { disabled; ipv4; route 198.18.1.1/32 blackhole; route 10.3.0.10/32 blackhole; }
protocol static victim6 { disabled; ipv6; route 2001:db8:1000::1/128 blackhole; }
filter marked { if proto ~ "victim*" then bgp_community.add((65535, 666)); accept; }
template bgp uplink { local as 64510; connect delay time 1; }
protocol bgp from uplink { neighbor 10.1.0.1 as 64500; ipv4 { import none; export filter marked; }; }
protocol bgp from uplink { neighbor 2001:db8:1::1 as 64500; ipv6 { import none; export filter marked; }; }
`
	victims, bystanders := []string{"198.18.1.1", "2001:db8:1000::1"}, []string{"198.18.1.2", "2001:db8:1000::2"}
	a := startTriangle(t)
	customer := a.hosts[1]
	customer.AddAddresses("lan", slices.Concat(victims, bystanders)...)
	for _, address := range getHostAddresses(1) {
		a.neighbors[1] += fmt.Sprintf(`  - {address: %q, as: 64510, prefix_list: as64510, as_list: as64510, export: reject,
     import: [blackhole, sanity, from-customer]}
`, address)
	}
	for number, router := range a.routers {
		router.Commit(editConfig(t, a.getConfig(number), "internal: {", "internal: {import: from-internal, ") +
			`rpki: {caches: ["127.0.0.1:3323"]}` + readExamplePolicies(t))
	}
	// The host routes are too long for these records.
	cache := &rpkiCache{Namespace: a.namespaces[1], port: 3323, protocolVersion: 1}
	cache.start("198.18.0.0/16 24 64510", "2001:db8:1000::/36 48 64510")
	customer.StartBIRD(customerConfig)
	waitForRPKIState(a.routers[1], "198.18.1.0/24", "valid")
	a.hosts[3].WaitForPing(slices.Concat(victims, bystanders)...)
	runBIRDCommand := func(command string) {
		_, err := customer.RunBIRDCommand(command)
		testbed.RequireNoError(t, err)
	}
	runBIRDCommand(`enable "victim*"`)
	requireDrops := func(number int) {
		t.Helper()
		router := a.routers[number]
		for _, victim := range victims {
			waitForCLIOutput(router, "show fib "+victim, api.PortDiscard)
			dropCount := router.CountDrops("discard_route")
			if _, isAnswered := a.hosts[number].Ping(victim); isAnswered || router.CountDrops("discard_route") == dropCount {
				t.Errorf("router %d does not drop a packet to %s", number, victim)
			}
		}
		a.hosts[number].WaitForPing(bystanders...)
	}
	requireDrops(2)
	requireDrops(3)
	waitForCLIOutput(a.routers[1], "show fib "+victims[0], api.PortDiscard)
	waitForCLIOutput(a.routers[1], "show route 10.3.0.10/32", "sanity, term bogon-prefix")
	waitForCLIOutput(a.routers[1], "show route 198.18.1.0/24 --advertised-to 10.255.0.2", "64500:100")

	changeCount := countFIBChanges(a.routers[3])
	for _, router := range a.routers {
		router.WaitUntilReady()
		router.WaitForTakeover(router.SignalActive(syscall.SIGKILL))
		router.WaitUntilReady()
	}
	killBothProcessors(a.routers[3])
	a.routers[3].WaitUntilReady()
	requireDrops(3)
	if current := countFIBChanges(a.routers[3]); current != changeCount {
		t.Errorf("the takeovers have changed the FIB of router 3 %d times", current-changeCount)
	}
	runBIRDCommand(`disable "victim*"`)
	a.hosts[3].WaitForPing(victims...)
}
