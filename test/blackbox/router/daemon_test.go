//go:build blackbox

package router

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

const daemonAS = 64510

const createLinkScript = `
		ip link add $LINK type veth peer name $LINK netns $LINK
		echo 0 > /proc/sys/net/ipv6/conf/$LINK/accept_dad
		ip address add $ROUTER4/30 dev $LINK; ip address add $ROUTER6/64 dev $LINK; ip link set $LINK up
		ip -n $LINK address add $DAEMON4/30 dev $LINK; ip -n $LINK address add $DAEMON6/64 dev $LINK
		ip -n $LINK link set $LINK up; ip -n $LINK link set lo up`

// daemon is another BGP implementation in its own network namespace, joined to the router by a veth pair.
type daemon struct {
	t                   *testing.T
	router              *router
	name                string // of the namespace and of both veth devices
	directory           string
	localIPv4, peerIPv4 netip.Addr
	localIPv6, peerIPv6 netip.Addr
	port                fields
	neighbors           []fields
	killBGPProcess      func()
	// isEthernet makes port an entry of interfaces.
	isEthernet bool
}

func runProgram(t *testing.T, arguments ...string) {
	t.Helper()
	output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v: %s", arguments, err, output)
	}
}

func requireNamespace(t *testing.T) {
	if os.Getenv("NSFR_TEST_NAMESPACE") == "" {
		t.Fatal("this test creates network devices or mounts, so it must be started by `go run ./test/blackbox`")
	}
}

// addDaemon adds a port on the standard port numbers without BFD, and an IPv4 neighbor that passes every route.
func (r *router) addDaemon() *daemon {
	t := r.t
	requireNamespace(t)
	index := byte(len(r.daemons))
	directory, err := os.MkdirTemp("", "daemon")
	if err != nil {
		t.Fatal(err)
	}
	os.Chmod(directory, 0o777)
	t.Cleanup(func() { os.RemoveAll(directory) })
	d := &daemon{
		t: t, router: r, name: fmt.Sprintf("link%d-%d", r.subnetIndex, index), directory: directory,
		localIPv4: netip.AddrFrom4([4]byte{198, 18, r.subnetIndex, 4*index + 1}),
		peerIPv4:  netip.AddrFrom4([4]byte{198, 18, r.subnetIndex, 4*index + 2}),
		localIPv6: netip.MustParseAddr(fmt.Sprintf("2001:db8:fe%02x:%x::1", r.subnetIndex, index)),
		peerIPv6:  netip.MustParseAddr(fmt.Sprintf("2001:db8:fe%02x:%x::2", r.subnetIndex, index)),
	}
	runProgram(t, "sh", "-ec", d.expandText(`
		ip netns add $LINK
		ip netns exec $LINK sh -c 'echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad'
`+createLinkScript))
	d.port = fields{
		"name": d.name, "card": int(index) % defaultCardCount, "bfd": fields{"disabled": true},
		"ipv4": fields{"address": d.localIPv4, "peer": d.peerIPv4}, "ipv6": fields{"address": d.localIPv6, "peer": d.peerIPv6},
	}
	d.neighbors = []fields{{"address": d.peerIPv4, "as": daemonAS, "import": "accept", "export": "accept"}}
	r.daemons = append(r.daemons, d)
	return d
}

// addForwardingDaemon is addDaemon with an Ethernet interface that runs BFD. The daemon's kernel forwards the router's packets.
func (r *router) addForwardingDaemon() *daemon {
	d := r.addDaemon()
	runProgram(r.t, "sh", "-ec", d.expandText(`
		ip address flush dev $LINK scope global
		ip netns exec $LINK sh -ec 'cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding'`))
	d.isEthernet, d.port = true, fields{
		"name": d.name, "card": d.port["card"], "device": d.name,
		"ipv4": netip.PrefixFrom(d.localIPv4, 30), "ipv6": netip.PrefixFrom(d.localIPv6, 64),
	}
	return d
}

func (d *daemon) expandText(text string) string {
	return strings.NewReplacer("$LINK", d.name, "$ROUTER4", d.localIPv4.String(), "$ROUTER6", d.localIPv6.String(),
		"$DAEMON4", d.peerIPv4.String(), "$DAEMON6", d.peerIPv6.String()).Replace(text)
}

func (d *daemon) getPath(fileName string) string { return filepath.Join(d.directory, fileName) }

func (d *daemon) writeFile(fileName, text string) {
	if err := os.WriteFile(d.getPath(fileName), []byte(d.expandText(text)), 0o644); err != nil {
		d.t.Fatal(err)
	}
}

func (d *daemon) runInNamespace(arguments ...string) string {
	command := exec.Command("ip", append([]string{"netns", "exec", d.name}, arguments...)...)
	command.Dir = d.directory
	output, _ := command.CombinedOutput()
	return string(output)
}

func (d *daemon) readLog() string {
	text, _ := os.ReadFile(d.getPath("log"))
	return string(text[max(0, len(text)-4000):])
}

func (d *daemon) startProcess(arguments ...string) (kill func()) {
	logFile, err := os.OpenFile(d.getPath("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		d.t.Fatal(err)
	}
	defer logFile.Close()
	command := exec.Command("ip", append([]string{"netns", "exec", d.name}, arguments...)...)
	command.Stdout, command.Stderr, command.Dir = logFile, logFile, d.directory
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := command.Start(); err != nil {
		d.t.Fatal(err)
	}
	kill = sync.OnceFunc(func() {
		syscall.Kill(-command.Process.Pid, syscall.SIGKILL)
		command.Wait()
	})
	d.t.Cleanup(kill)
	return kill
}

func formatPrefixes(format string, prefixes []netip.Prefix) string {
	var text strings.Builder
	for _, prefix := range prefixes {
		fmt.Fprintf(&text, format+"\n", prefix)
	}
	return text.String()
}

// startBIRD originates the IPv4 prefixes. options are statements of the BGP protocol, and otherProtocols top-level ones.
func (d *daemon) startBIRD(prefixes []netip.Prefix, options, otherProtocols string) {
	d.writeFile("bird.conf", `log stderr all;
debug protocols { states, events };
router id $DAEMON4;
protocol device {}
protocol bfd { interface "*" { interval 50 ms; multiplier 3; }; }
protocol static { ipv4;
`+formatPrefixes("route %s blackhole;", prefixes)+`}
protocol bgp nsfr {
  local as 64510;
  neighbor $ROUTER4 as 64500;
  error wait time 1, 10;
  `+options+`
  ipv4 { import all; export all; };
}
`+otherProtocols)
	d.killBGPProcess = d.startProcess("bird", "-f", "-c", "bird.conf", "-s", "bird.socket")
}

func (d *daemon) runBIRDCommand(command string) {
	d.runInNamespace("birdc", "-s", "bird.socket", command)
}

func (d *daemon) startFRRProgram(program string, flags ...string) (kill func()) {
	return d.startProcess(append([]string{
		"/usr/lib/frr/" + program, "--config_file", d.getPath(program + ".conf"), "--log", "stdout", "--log-level", "info",
		"--pid_file", d.getPath(program + ".pid"), "--socket", d.getPath("zebra.socket"), "--vty_socket", d.directory, "--vty_port", "0",
	}, flags...)...)
}

// startFRR originates the IPv4 prefixes. options are statements of "router bgp".
func (d *daemon) startFRR(prefixes []netip.Prefix, options string) {
	d.writeFile("zebra.conf", "")
	d.writeFile("bfdd.conf", "bfd\n profile nsfr\n  receive-interval 50\n  transmit-interval 50\n  detect-multiplier 3\n")
	d.writeFile("bgpd.conf", `route-map to-nsfr permit 10
router bgp 64510
 bgp router-id $DAEMON4
 bgp log-neighbor-changes
 no bgp ebgp-requires-policy
 no bgp network import-check
 neighbor $ROUTER4 remote-as 64500
`+options+`
 address-family ipv4 unicast
  neighbor $ROUTER4 route-map to-nsfr out
`+formatPrefixes("  network %s", prefixes)+" exit-address-family\n")
	d.startFRRProgram("zebra")
	waitUntil(d.t, defaultTimeout, "the socket of zebra", func() bool { _, err := os.Stat(d.getPath("zebra.socket")); return err == nil })
	d.startFRRProgram("bfdd", "--bfdctl", d.getPath("bfdd.socket"))
	d.killBGPProcess = d.startFRRProgram("bgpd", "--no_kernel")
}

func (d *daemon) runFRRCommands(commands ...string) {
	arguments := []string{"vtysh", "--vty_socket", d.directory}
	for _, command := range commands {
		arguments = append(arguments, "-c", d.expandText(command))
	}
	d.runInNamespace(arguments...)
}

// startOpenBGPD originates the prefixes. options are statements of the neighbor.
func (d *daemon) startOpenBGPD(prefixes []netip.Prefix, options string) {
	d.writeFile("openbgpd.conf", `AS 64510
router-id $DAEMON4
socket "bgpd.socket"
fib-update no
`+formatPrefixes("network %s", prefixes)+`neighbor $ROUTER4 {
  remote-as 64500
  `+options+`
}
allow from any
allow to any
`)
	d.killBGPProcess = d.startProcess("bgpd", "-d", "-f", "openbgpd.conf")
}

// startGoBGP originates the prefixes, with graceful restart in each of families, such as "ipv4".
func (d *daemon) startGoBGP(prefixes []netip.Prefix, families ...string) {
	text := `[global.config]
as = 64510
router-id = "$DAEMON4"
[[neighbors]]
config = { neighbor-address = "$ROUTER4", peer-as = 64500 }
graceful-restart.config = { enabled = true, notification-enabled = true, restart-time = 120 }
`
	for _, family := range families {
		text += "[[neighbors.afi-safis]]\nconfig.afi-safi-name = \"" + family + "-unicast\"\nmp-graceful-restart.config.enabled = true\n"
	}
	d.writeFile("gobgp.toml", text)
	d.killBGPProcess = d.startProcess("gobgpd", "-f", "gobgp.toml", "--pprof-disable")
	waitUntil(d.t, defaultTimeout, "the API of GoBGP", func() bool { return strings.Contains(d.runInNamespace("gobgp", "neighbor"), "64500") })
	for _, prefix := range prefixes {
		d.runInNamespace("gobgp", "global", "rib", "add", prefix.String(), "-a", map[uint16]string{wire.AFIIPv4: "ipv4", wire.AFIIPv6: "ipv6"}[wire.GetFamily(prefix)])
	}
}

func (d *daemon) describeNeighbor() string {
	return d.router.describeCommand("show", "bgp", "neighbor", d.peerIPv4.String())
}

func (d *daemon) getNeighborStatus() neighborStatus {
	return queryJSON[neighborStatus](d.router, "show", "bgp", "neighbor", d.peerIPv4.String())[0]
}

func (d *daemon) waitUntilEstablished(timeout time.Duration) {
	d.t.Helper()
	if !pollCondition(timeout, func() bool { return d.getNeighborStatus().State == "Established" }) {
		d.t.Fatalf("the session is not established after %v\n%s\n%s", timeout, d.describeNeighbor(), d.readLog())
	}
}
