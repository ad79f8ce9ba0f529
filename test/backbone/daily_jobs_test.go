//go:build interop

package backbone

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/test/testbed"
)

const (
	// The routes 198.18.3.0/24 to 198.19.0.0/24 each fail another filter, and 10.2.0.10 is not the customer's to blackhole.
	dailyCustomerConfig = `log stderr all;
router id 10.1.0.10;
protocol device {}
protocol static { ipv4;
  route 198.18.1.0/24 blackhole {
    bgp_community.add((64500, 150)); bgp_community.add((64500, 1000)); bgp_ext_community.add((rt, 64500, 7));
    bgp_large_community.add((64500, 0, 1)); bgp_large_community.add((64510, 1, 1));
  };
  route 198.18.2.0/24 blackhole { bgp_path.prepend(64510); bgp_path.prepend(65001); bgp_community.add((64500, 2500)); };
  route 198.18.6.0/24 blackhole { bgp_ext_community.add((rt, 64500, 9)); };
  route 198.18.3.0/24 blackhole;
  route 198.18.4.0/24 blackhole { %s };
  route 198.18.5.0/24 blackhole { bgp_path.prepend(64510); bgp_path.prepend(65540); };
  route 198.19.0.0/24 blackhole;
}
protocol static victims { disabled; ipv4; route 198.18.1.1/32 blackhole; route 10.2.0.10/32 blackhole; }
filter marked { if proto = "victims" then bgp_community.add((65535, 666)); accept; }
protocol bgp uplink { local as 64510; local role customer; require roles; connect delay time 1; error wait time 1, 2;
  neighbor 10.1.0.1 as 64500; ipv4 { import all; export filter marked; }; }
`
	dailyProviderConfig = `log stderr all;
router id 10.3.0.10;
protocol device {}
protocol bgp customer { local as 64503; local role provider; require roles; connect delay time 1; error wait time 1, 2;
  neighbor 10.3.0.1 as 64499; ipv4 { import all; export none; }; }
`
	victimAddress, bystanderAddress, filteredAddress = "198.18.1.1", "198.18.1.2", "198.18.6.1"
	// applianceAddress is the next hop that the manual's policy sets. It must answer ARP.
	applianceAddress = "10.1.0.20"
)

// TestDailyJobsWorkAsPrintedAndSurviveTakeovers is not parallel, because its 25 processes would starve the other tests.
func TestDailyJobsWorkAsPrintedAndSurviveTakeovers(t *testing.T) {
	b := startManagedBackbone(t, "../../docs/daily-jobs.md")
	b.Run("cp", "-r", "../../examples/irr", b.Directory)
	b.hosts[1].AddAddresses("lan", victimAddress, bystanderAddress, applianceAddress)
	b.hosts[1].StartBIRD(fmt.Sprintf(dailyCustomerConfig, strings.Repeat("bgp_path.prepend(64510); ", 19)))
	b.hosts[3].StartBIRD(dailyProviderConfig)
	cache := &rpkiCache{Namespace: b.Namespace, host: "10.200.0.5", port: 3323, protocolVersion: 1}
	otherRecords := []string{"198.18.0.0/23 24 64510", "198.18.2.0/24 24 64510"}
	cache.start(append(otherRecords, "198.18.3.0/24 24 64511")...)
	b.Start("pmbmpd.log", "pmbmpd", "-f",
		b.WriteFile("pmbmpd.conf", "bmp_daemon_ip: 10.200.0.5\nbmp_daemon_port: 1790\nbmp_daemon_msglog_file: "+b.GetPath("bmp.json")+"\n"))
	b.waitForCommand("fleet status", "5 of 5 routers are protected")

	b.runCommand("--merge rpki.yaml", "3 changed")
	b.runCommand("diff --merge customer.yaml", "neighbors[10.1.0.10]")
	b.runCommand("commit --merge customer.yaml")
	b.runCommand("--merge provider.yaml")
	b.waitForCommand("show bgp summary", "has sent 7 of at most 12 ipv4 prefixes")
	b.waitForCommand("show rpki --host", "synchronized")
	b.checkPolicy()
	b.hosts[2].WaitForPing(victimAddress)
	b.waitForCommand("fleet status", "5 of 5 routers are protected")
	b.runCommand("--merge internal.yaml", "5 changed")
	b.runCommand("--merge blackhole.yaml")
	b.runBIRDCommand(1, "enable victims")
	b.runCommand("--merge bmp.yaml")
	b.runCommand("token create prometheus")
	b.runCommand("--merge prometheus.yaml")
	checkJobs := func(stationConnectionCount int) {
		b.checkOriginValidation()
		b.checkPolicy()
		b.checkBlackhole()
		b.checkMonitoring(stationConnectionCount)
		b.checkExplanations()
		b.waitForCommand("fleet status", "5 of 5 routers are protected")
	}
	checkJobs(1)

	flows := []*testbed.PingFlow{b.hosts[2].StartSteadyPingFlow(bystanderAddress), b.hosts[3].StartSteadyPingFlow(bystanderAddress)}
	expectedCounters := b.describeCounters()
	if expectedCount := 5 + 2 + 2*7 + 2; len(expectedCounters) != expectedCount {
		t.Fatalf("found %v, expected the counters of 5 routers and 2 hosts, 7 iBGP sessions at both ends and 2 eBGP ones", expectedCounters)
	}
	requireNoFlap := func() {
		t.Helper()
		if current := b.describeCounters(); !maps.Equal(current, expectedCounters) {
			t.Fatalf("the counters have changed from %v to %v", expectedCounters, current)
		}
		for _, flow := range flows {
			flow.RequireNoLoss()
		}
	}
	epochs := map[*testbed.Router]fabric.Epoch{}
	for _, router := range b.routers {
		epochs[router] = router.SignalActive(syscall.SIGKILL)
	}
	for router, epoch := range epochs {
		router.WaitForTakeover(epoch)
	}
	checkJobs(2)
	b.waitForCommand("show crashes", "SIGKILL", "sessions: 3 continued, 0 restarted gracefully, 0 reset")
	b.checkSupportBundle()
	requireNoFlap()

	_, err := b.runShell(`(cat "$(command -v nsfr)"; echo new) > nsfr-new`)
	testbed.RequireNoError(t, err)
	b.runCommand("fleet upgrade", "5 changed")
	b.runCommand("fleet progress", "5 changed")
	checkJobs(3)
	requireNoFlap()

	// The successors still follow the cache and the customer.
	cache.setRecords(append(otherRecords, "198.18.3.0/24 24 64510")...)
	b.waitForBIRDRoute(3, "198.18.3.0/24", "as_path: 64499 64510")
	b.runBIRDCommand(1, "disable victims")
	b.hosts[3].WaitForPing(victimAddress)
}

func (b *managedBackbone) runBIRDCommand(host int, command string) string {
	output, err := b.hosts[host].RunBIRDCommand(command)
	testbed.RequireNoError(b.T, err)
	return output
}

func (b *managedBackbone) waitForBIRDRoute(host int, prefix string, expected ...string) string {
	b.T.Helper()
	waitForOutput(b.T, func() (string, error) { return b.hosts[host].RunBIRDCommand("show route all " + prefix) }, expected...)
	return b.runBIRDCommand(host, "show route all "+prefix)
}

// describeCounters returns what any flap of a session or a route would change.
func (b *managedBackbone) describeCounters() map[string]string {
	counters := map[string]string{}
	for name, router := range b.routers {
		counters[name] = fmt.Sprint(countFIBChanges(router), " FIB changes")
		connections := router.Run("ss", "--no-header", "--tcp", "--numeric", "state", "established", "( sport 179 or dport 179 )")
		for line := range strings.Lines(connections) {
			counters[strings.Join(strings.Fields(line)[2:], " ")] = name
		}
	}
	for _, host := range []int{1, 3} {
		for line := range strings.Lines(b.runBIRDCommand(host, "show protocols all")) {
			if strings.Contains(line, "Import updates") || strings.Contains(line, "Import withdraws") {
				fields := strings.Fields(line)
				counters[fmt.Sprint("host", host)] += fields[len(fields)-1] + " " // The column counts the accepted changes.
			}
		}
	}
	return counters
}

func (b *managedBackbone) checkOriginValidation() {
	b.waitForCommand("show rpki --host", "10.200.0.5:3323", "synchronized")
	b.runCommand("show rpki 198.18.3.0/24", "64511")
	waitForRPKIState(b.routers["edge1"], "198.18.1.0/24", "valid")
	waitForRPKIState(b.routers["edge1"], "198.18.3.0/24", "invalid")
	waitForRPKIState(b.routers["edge1"], "198.18.6.0/24", "not-found")
}

func (b *managedBackbone) checkPolicy() {
	edge := b.routers["edge1"]
	for prefix, term := range map[string]string{
		"198.18.3.0/24": "sanity, term origin", "198.18.4.0/24": "sanity, term long-path", "198.18.5.0/24": "sanity, term bogon-as",
		"198.19.0.0/24": "from-customer, term unregistered",
	} {
		waitForCLIOutput(edge, "show route "+prefix, "Rejected", term)
	}
	b.runCommand("show route --neighbor", "198.18.1.0/24", "198.19.0.0/24")
	b.waitForBIRDRoute(1, "0.0.0.0/0", "as_path: 64500\n", "otc: 64500")
	waitForCLIOutput(edge, "show fib "+filteredAddress, "10.1.0.20")

	waitForCLIOutput(b.routers["edge3"], "show route 198.18.1.0/24", "64510:1:1", "rt:64500:7", "soo:64500:1")
	output, err := b.routers["edge3"].RunCLI("show", "route", "198.18.1.0/24")
	testbed.RequireNoError(b.T, err)
	requireTexts(b.T, output, []string{"64500:1000"}, []string{"64500:150", "64500:0:1"})
	output = b.waitForBIRDRoute(3, "198.18.1.0/24", "as_path: 64499 64510\n", "(64500,100)", "(ro, 64500, 1)", "next_hop: 10.3.0.1\n")
	requireTexts(b.T, output, nil, []string{"(rt, ", "large_community"})
	b.waitForBIRDRoute(3, "198.18.2.0/24", "as_path: 64499 64510 64510\n", "next_hop: 10.3.0.2\n")
	waitForOutput(b.T, func() (string, error) { return b.hosts[3].RunBIRDCommand("show route count") }, "3 of 3 routes")
}

func (b *managedBackbone) checkBlackhole() {
	requireTexts(b.T, b.waitForCommand("--community blackhole", "198.18.1.1/32"), nil, []string{"10.2.0.10"})
	b.waitForCommand("show fib", api.PortDiscard)
	for _, router := range b.routers {
		waitForCLIOutput(router, "show fib "+victimAddress, api.PortDiscard)
	}
	for _, number := range []int{2, 3} {
		router := b.routers[fmt.Sprint("edge", number)]
		dropCount := router.CountDrops("discard_route")
		if _, isAnswered := b.hosts[number].Ping(victimAddress); isAnswered || router.CountDrops("discard_route") == dropCount {
			b.T.Errorf("edge%d does not drop a packet to %s", number, victimAddress)
		}
		b.hosts[number].WaitForPing(bystanderAddress)
	}
}

// checkMonitoring requires that pmbmpd has the customer's routes on the last of connectionCount connections.
func (b *managedBackbone) checkMonitoring(connectionCount int) {
	accepted := []string{"198.18.1.0/24", "198.18.1.1/32", "198.18.2.0/24", "198.18.6.0/24"}
	received := append([]string{"10.2.0.10/32", "198.18.3.0/24", "198.18.4.0/24", "198.18.5.0/24", "198.19.0.0/24"}, accepted...)
	slices.Sort(received)
	expected := fmt.Sprintln(connectionCount, received, accepted)
	waitForOutput(b.T, func() (string, error) { return describeStation(b.GetPath("bmp.json"), "10.1.0.10") }, expected)
	b.waitForCommand("show bmp", " up ")
	b.runCommand("curl", `process="processor-0"`, `process="processor-1"`, `process="card-1"`, "nsfr_rpki_records", "discard_route")
	b.runCommand("config history", "alice", "turn up AS 64510")
	output, err := b.runShell("nsfr config commit --merge rpki.yaml --host edge1 --token-file prometheus.token")
	if err == nil || !strings.Contains(output, "role") {
		b.T.Errorf("a commit with the read token printed %q (error: %v), expected a refusal that names its role", output, err)
	}
}

// describeStation returns the number of connections in the message log of pmbmpd, and the prefixes of peer in each view of the last.
func describeStation(logPath, peer string) (string, error) {
	log, err := os.ReadFile(logPath)
	connectionCount, views := 0, [2]map[string]bool{}
	for line := range strings.Lines(string(log)) {
		var message struct {
			Type         string `json:"bmp_msg_type"`
			LogType      string `json:"log_type"`
			Peer         string `json:"peer_ip"`
			IsPostPolicy int    `json:"is_post"`
			Prefix       string `json:"ip_prefix"`
		}
		switch {
		case json.Unmarshal([]byte(line), &message) != nil: // pmbmpd is writing the line.
		case message.Type == "init":
			connectionCount, views = connectionCount+1, [2]map[string]bool{{}, {}}
		case message.Type == "route_monitor" && message.Peer == peer && message.LogType == "update":
			views[message.IsPostPolicy][message.Prefix] = true
		case message.Type == "route_monitor" && message.Peer == peer && message.LogType == "withdraw":
			delete(views[message.IsPostPolicy], message.Prefix)
		}
	}
	return fmt.Sprintln(connectionCount, slices.Sorted(maps.Keys(views[0])), slices.Sorted(maps.Keys(views[1]))), err
}

func (b *managedBackbone) checkExplanations() {
	b.runCommand("show route 198.18.3.0/24", "sanity, term origin", "64511")
	b.runCommand("198.18.1.0/24 --advertised-to", "to-provider, term hide", "to-provider, term customers")
	b.runCommand("198.18.1.1/32 --advertised-to", "no-export")
	requireTexts(b.T, b.runCommand("--rpki invalid", "198.18.3.0/24"), nil, []string{"198.18.1.0/24"})
	requireTexts(b.T, b.runCommand("--as-path", "198.18.2.0/24"), nil, []string{"198.18.1.0/24"})
}

func (b *managedBackbone) checkSupportBundle() {
	b.runCommand("support-bundle")
	content, err := b.runShell("tar -xzOf edge1.tar.gz")
	testbed.RequireNoError(b.T, err)
	secrets, err := b.runShell("cat alice.token prometheus.token " + b.routers["edge1"].GetPath("state/token"))
	testbed.RequireNoError(b.T, err)
	requireTexts(b.T, content, []string{"SIGKILL", "from-customer"}, append(strings.Fields(secrets), "PRIVATE KEY"))
}
