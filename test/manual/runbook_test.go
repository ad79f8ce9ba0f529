//go:build interop

package manual

import (
	"fmt"
	"strings"
	"testing"
)

const (
	// pingFromCustomer is followed by more options and the destination.
	pingFromCustomer = "on customer ping -q -I 198.18.1.1 "
	peerHost         = "203.0.113.7"
)

// openRunbook returns a page whose shell is on the router of examples/networks/carrier-edge.sh, once that has converged.
func openRunbook(t *testing.T, path string) *page {
	s := openShell(t, networkPrograms...)
	s.run("go "+buildArguments+" && examples/networks/carrier-edge.sh", "This shell is on the router edge")
	s.run("nsfr show bgp summary", "7 of 7 sessions up", "7 protected")
	s.run("nsfr show fib "+peerHost, "peer/10.0.2.2 transit/10.0.3.2")
	s.run("on peer vtysh -c 'show bgp ipv4 198.18.1.0/24'", "64503 64500 64510", "(2 available")
	s.run(pingFromCustomer + "-c 1 -W 1 " + peerHost)
	s.waitUntilReady()
	return s.openPage(path)
}

func (s *shell) waitUntilReady() { s.t.Helper(); s.run("nsfr show redundancy", "Switchover: ready") }

// commit merges change into the router's config.
func (s *shell) commit(change string) {
	s.t.Helper()
	s.saveFile("change.yaml", change)
	s.run("nsfr config commit --merge change.yaml", "Committed revision")
}

// configureFRR runs configuration commands on node.
func (s *shell) configureFRR(node string, commands ...string) {
	s.t.Helper()
	s.run(fmt.Sprintf("on %s vtysh -c configure -c '%s'", node, strings.Join(commands, "' -c '")))
}

// startPing pings from the customer to the peer until requireNoLoss.
func (s *shell) startPing() (requireNoLoss func()) {
	s.t.Helper()
	s.run("rm -f ping.txt; on customer ping -I 198.18.1.1 -i 0.01 " + peerHost + " > ping.txt & ping_pid=$!")
	s.run("until [ -s ping.txt ]; do sleep 0.1; done")
	return func() {
		s.t.Helper()
		// The last replies are in flight, so the check ends 100 replies before them.
		const listReplies = `grep -oP 'bytes from .* icmp_seq=\K\d+' ping.txt`
		s.run("last=$(" + listReplies + " | tail -1); until [ $(" + listReplies + " | tail -1) -gt $((last + 100)) ]; do sleep 0.1; done")
		s.run("kill $ping_pid; diff <(seq $last) <(" + listReplies + " | sort -n | head -n $last)")
	}
}

// startTraffic is startPing, and also requires that no session of the router's first neighbors ends meanwhile.
func (s *shell) startTraffic() (requireNoDisturbance func()) {
	s.t.Helper()
	const countConnections = `for node in customer peer transit core; do on $node vtysh -c 'show bgp neighbors' | grep dropped; done`
	s.run(countConnections + " > connections.txt")
	requireNoLoss := s.startPing()
	return func() {
		s.t.Helper()
		requireNoLoss()
		s.run(countConnections + " | diff connections.txt -")
	}
}

// requireFailure runs a command that must fail with a message that contains expected.
func (s *shell) requireFailure(line, expected string) { s.t.Helper(); s.run("! "+line, expected) }

func TestTurnUpCustomer(t *testing.T) {
	p := openRunbook(t, "docs/turn-up-customer.md")
	requireNoDisturbance := p.startTraffic()
	// bgpq4 queries a registry on the Internet, and examples/irr has its output. A failure or an empty list must keep those files.
	for _, replacement := range []string{"return 1", `echo '{"NN": []}'`} {
		p.run("bgpq4() { " + replacement + "; }; ! { " + p.examples[p.findExample("bgpq4 -j")].Text + "; }")
		p.skip("bgpq4 -j")
	}
	p.followThrough("nsfr config confirm")
	p.run("on as64511 ping -c 1 -W 1 -I 198.19.11.1 " + peerHost)
	p.run("on as64511 ping -c 1 -W 1 -I 2001:db8:2000::1 2001:db8:200::1")
	p.run("nsfr show route "+peerHost, "Rejected: "+p.quote("loop detected"))

	p.run(`sed -i 's/"exact": true/"exact": false, "less-equal": 25/' irr/as64511-ipv4.json`)
	p.run("nsfr config commit --merge as64511.yaml", "198.19.11.0/24 le 25", "Session resets: none")
	for _, setting := range []string{"default_originate: true, export: reject", "maximum_prefixes: {ipv4: 5000, ipv6: 500}"} {
		p.commit("neighbors: [{address: 10.0.5.2, " + p.quote(setting) + "}]")
	}
	p.run("on as64511 vtysh -c 'show bgp ipv4'", "0.0.0.0/0 10.0.5.1", "Displayed 2 routes")
	p.commit("interfaces: [{name: as64511, " + p.quote("reverse_path_check: strict") + "}]")
	p.run("on as64511 ping -c 1 -W 1 -I 198.19.11.1 " + peerHost)

	p.followToEnd()
	p.run("nsfr show bgp summary", "7 of 7 sessions up")
	p.run("! nsfr config show | grep as64511")
	requireNoDisturbance()
}

func TestJoinExchange(t *testing.T) {
	p := openRunbook(t, "docs/join-exchange.md")
	requireNoDisturbance := p.startTraffic()
	p.followToEnd()
	p.run(pingFromCustomer + "-c 1 -W 1 198.19.6.1")
	p.run(pingFromCustomer + "-c 1 -W 1 198.19.7.1")
	p.run("on customer ping -c 1 -W 1 -I 2001:db8:1000::1 2001:db8:700::1")
	p.run(p.quote("nsfr drain port exchange"))
	p.run("on other-member vtysh -c 'show bgp ipv4 198.18.1.0/24'", "graceful-shutdown")
	p.commit("peer_groups: {route-servers: {enforce_first_as: true}}")
	p.run("nsfr show route 198.19.7.0/24", "AS path does not start with the neighbor's AS")
	requireNoDisturbance()
}

func TestMaintenance(t *testing.T) {
	p := openRunbook(t, "docs/maintenance.md")
	requireNoLoss := p.startPing()
	p.followThrough("nsfr show drain")
	p.run("on peer ip link set eth0 down")
	p.run("nsfr show bgp summary", "5 of 7 sessions up")
	p.run("on peer ip link set eth0 up && on peer ip address replace 2001:db8:0:2::2/64 dev eth0")
	p.run(p.quote("nsfr show bgp summary"), "7 of 7 sessions up")
	p.followThrough("nsfr undrain")
	p.run("nsfr show fib "+peerHost, "peer/10.0.2.2 transit/10.0.3.2")
	p.run("on peer vtysh -c 'show ip route 198.18.1.1'", "* 10.0.2.1")
	p.followToEnd()
	p.run("on peer vtysh -c 'show bgp neighbors 10.0.2.1'", "Administrative Shutdown")
	requireNoLoss()

	p.commit("neighbors: [{address: 10.0.2.2, " + p.quote("disabled: false") + "}]")
	p.run("nsfr show bgp summary", "Drained: neighbor 10.0.2.2", "7 of 7 sessions up")
	p.commit(p.quote("drain: null"))
	p.run("nsfr show fib "+peerHost, "peer/10.0.2.2 transit/10.0.3.2")
}

func TestUpgrade(t *testing.T) {
	p := openRunbook(t, "docs/upgrade.md")
	requireNoDisturbance := p.startTraffic()
	p.run(`(cat "$(command -v nsfr)"; echo another digest) > nsfr; head -c 1000000 nsfr > truncated`)
	p.requireFailure("nsfr upgrade truncated", "truncated")
	p.run("echo 'bgp: {maximum_paths: 2}' > change.yaml; nsfr config commit --merge change.yaml --confirmed 10m")
	p.requireFailure("nsfr upgrade ./nsfr", "unconfirmed")
	p.run("nsfr config confirm")
	p.waitUntilReady()
	requireExecutable := func(path string) {
		t.Helper()
		p.run(`for file in state/pid state/*/pid; do cmp /proc/$(cat $file)/exe ` + path + `; done 2>&1 | wc -l | grep -x 0`)
	}
	p.skip("apt install") // The tests of test/backbone install the package and reload its unit.
	p.skip("systemctl reload")
	p.followToEnd()
	requireExecutable("nsfr")
	p.run(`nsfr upgrade "$(command -v nsfr)"`, "Upgraded the router")
	requireExecutable(`"$(command -v nsfr)"`)
	requireNoDisturbance()
}

// TestNoTraffic follows the page on a healthy router. Then it causes faults, and requires the symptom that the page gives for each.
func TestNoTraffic(t *testing.T) {
	p := openRunbook(t, "docs/no-traffic.md")
	p.followToEnd()
	showRoute, showFIB := p.quote("nsfr show route "+peerHost), p.quote("nsfr show fib "+peerHost+" --card 0")
	showExport := p.quote("nsfr show route 198.51.100.0/24 --advertised-to 10.0.3.2")
	requireSymptom := func(change, command string, expected ...string) {
		t.Helper()
		p.commit(change)
		p.run(command, expected...)
		p.run("nsfr config rollback 1")
		p.run(showFIB, "peer/10.0.2.2 transit/10.0.3.2")
	}
	requireSymptom("peer_groups: {peers: {import: null}}", p.quote("nsfr show bgp summary"), "10.0.2.2: ... import policy")
	requireSymptom("peer_groups: {peers: {import: reject}, transit: {import: reject}}", showRoute, p.quote("rejected by import policy"))
	requireSymptom("routes: [{prefix: 203.0.113.0/24, discard: true}]", showFIB, "203.0.113.0/24 "+p.quote("discard"))
	requireSymptom("routes: [{prefix: 203.0.113.0/24, next_hop: 10.0.1.2}]", showFIB, "203.0.113.0/24 customer/10.0.1.2")
	requireSymptom("peer_groups: {transit: {export: reject}}", showExport, p.quote("rejected by export policy"))
	requireSymptom("routes: [{prefix: 198.51.100.0/24, originate: false}]", showExport, p.quote("the local route is not originated"))
	p.run(showRoute, "Rejected: "+p.quote("loop detected"))

	p.run("nsfr show route 198.19.200.1", p.quote("0.0.0.0/0"), p.quote("From this router"))
	p.run("nsfr show fib 198.19.200.1", "0.0.0.0/0 - - local")

	p.run("nsfr drain neighbor 10.0.2.2")
	p.run(showRoute, "> From 10.0.3.2", "Local preference: 0")
	p.run(p.quote("nsfr show drain"), "neighbor 10.0.2.2")
	p.run("nsfr undrain neighbor 10.0.2.2")

	p.configureFRR("transit", "route-map via-peer permit 10", "set ip next-hop 10.0.2.2")
	for _, fault := range [][2]string{
		{"attribute-unchanged as-path", "AS path does not start with the neighbor's AS"},
		{"attribute-unchanged next-hop", "next hop unreachable"},
		{"route-map via-peer out", "next hop is not on the neighbor's link"},
	} {
		p.configureFRR("transit", "router bgp", "address-family ipv4", "neighbor 10.0.3.1 "+fault[0])
		p.run(showRoute, p.quote(fault[1]))
		p.configureFRR("transit", "router bgp", "address-family ipv4", "no neighbor 10.0.3.1 "+fault[0])
	}
	p.configureFRR("core", "route-map elsewhere permit 10", "set ip next-hop 10.255.0.99", "router bgp", "no bgp network import-check",
		"address-family ipv4", "network 198.19.99.0/24 route-map elsewhere")
	p.run("nsfr show route 198.19.99.1", p.quote("next hop unreachable"))

	p.commit("interfaces: [{name: customer, reverse_path_check: strict}, {name: peer, mtu: 1400}, {name: transit, mtu: 1400}]")
	p.run("on customer ip address add 198.19.3.99/32 dev lo")
	p.run("nsfr show fib "+peerHost, "peer/10.0.2.2")
	for cause, options := range map[string]string{"reverse_path": "-I 198.19.3.99", "too_big": "-M do -s 1450", "ttl_expired": "-t 1"} {
		p.run("! " + pingFromCustomer + "-c 1 -W 1 " + options + " " + peerHost)
		p.run(p.quote("nsfr show cards"), p.quote(cause))
	}
	p.run("on peer ip link set eth0 down")
	p.run(p.quote("nsfr show ports"), "peer/10.0.2.2 1 down ... has no carrier")
	p.run(strings.Replace(p.quote("nsfr support-bundle FILE"), "FILE", "bundle.tar.gz", 1) + " && tar -tzf bundle.tar.gz")
}
