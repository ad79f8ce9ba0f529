//go:build interop

package interop

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"nsfr/internal/linecard/adjacency"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/processor/spf"
	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
	machines "nsfr/test/isis"
	"nsfr/test/testbed"
)

// machineRouter runs the IS-IS machines in real time, on the devices of a namespace.
type machineRouter struct {
	*machines.Router
	t           *testing.T
	mutex       sync.Mutex
	isStopped   bool
	connections []*packetsocket.LLCConn
}

func (r *machineRouter) GetTime() time.Time            { return time.Now() }
func (r *machineRouter) DrawStoreDelay() time.Duration { return time.Millisecond }
func (r *machineRouter) ReportError(err error)         { r.t.Error(err) }

func (r *machineRouter) Schedule(delay time.Duration, run func()) {
	time.AfterFunc(delay, func() { r.runLocked(run) })
}

func (r *machineRouter) Send(port route.PortID, pdu []byte) {
	if err := r.connections[port-1].Send(isis.AllIntermediateSystems, pdu); err != nil {
		r.t.Error(err)
	}
}

func (r *machineRouter) runLocked(run func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isStopped {
		run()
	}
}

func (r *machineRouter) addDevice(n *testbed.Namespace, name string, addresses ...netip.Addr) {
	var device *net.Interface
	var connection *packetsocket.LLCConn
	testbed.RequireNoError(r.t, n.Call(func() (err error) {
		device, err = net.InterfaceByName(name)
		if err == nil {
			connection, err = packetsocket.ListenLLC(device.Index, packetsocket.SAPOSI, isis.AllIntermediateSystems)
		}
		return err
	}))
	r.t.Cleanup(func() {
		r.runLocked(func() { r.isStopped = true })
		connection.Close()
	})
	r.runLocked(func() {
		port := r.AddPort(10, device.MTU-packetsocket.LLCHeaderSize, addresses...)
		r.connections = append(r.connections, connection)
		go connection.Serve(func(_ packetsocket.MAC, pdu []byte) { r.runLocked(func() { r.Receive(port, pdu) }) })
	})
}

func (r *machineRouter) countRoutes() (count int) {
	r.runLocked(func() { count = len(spf.Compute(r.SPFInput).Routes) })
	return count
}

// isisDaemon is FRR's isisd, with the system ID 0000.0000.000N and the loopbacks 10.255.0.N and 2001:db8:ffff::N.
type isisDaemon struct{ *testbed.Namespace }

// startISISDaemon runs IS-IS on the loopback and on devices, which have their addresses. interfaceLines go under each of them.
func startISISDaemon(n *testbed.Namespace, number int, interfaceLines string, devices ...string) isisDaemon {
	n.AddAddresses("lo", fmt.Sprintf("10.255.0.%d/32", number))
	n.AddAddresses("lo", fmt.Sprintf("2001:db8:ffff::%d/128", number))
	const families = " ip router isis 1\n ipv6 router isis 1\n"
	config := fmt.Sprintf("hostname frr%d\ninterface lo\n%s isis passive\n", number, families)
	for _, device := range devices {
		config += "interface " + device + "\n" + families + " isis network point-to-point\n isis password md5 secret\n" + interfaceLines
	}
	config += fmt.Sprintf("router isis 1\n is-type level-2-only\n lsp-gen-interval 1\n spf-interval 1\n"+
		" domain-password md5 secret authenticate snp validate\n net 49.0001.0000.0000.%04d.00\n", number)
	startZebraAndBFD(n)
	n.WriteFile("isisd.conf", config)
	n.Start("isisd.log", n.GetFRRCommand("isisd", "isisd.conf")...)
	return isisDaemon{n}
}

func (d isisDaemon) runVTY(commands ...string) string {
	arguments := []string{"vtysh", "--vty_socket", d.Directory}
	for _, command := range commands {
		arguments = append(arguments, "-c", command)
	}
	return d.Run(arguments...)
}

// getRoutes returns the IS-IS routes that FRR has installed in its kernel.
func (d isisDaemon) getRoutes() string {
	return d.Run("ip", "-4", "route", "show", "proto", "isis") + d.Run("ip", "-6", "route", "show", "proto", "isis")
}

// getVersions returns the ID, sequence number and checksum of each LSP, and the count of adjacency changes.
func (d isisDaemon) getVersions() (versions []string) {
	for line := range strings.Lines(d.runVTY("show isis database", "show isis neighbor detail")) {
		fields := strings.Fields(line)
		if len(fields) >= 6 && strings.HasPrefix(fields[len(fields)-4], "0x") {
			versions = append(versions, fields[0]+" "+fields[len(fields)-4]+" "+fields[len(fields)-3])
		} else if flaps, _, _ := strings.Cut(line, ","); strings.Contains(flaps, "Adjacency flaps") {
			versions = append(versions, flaps)
		}
	}
	return versions
}

// Two FRR routers reach each other only through the machines, over a standard and a jumbo link.
func TestISISMachinesBetweenTwoFRRRouters(t *testing.T) {
	t.Parallel()
	middle, r := testbed.NewNamespace(t, "middle"), &machineRouter{t: t}
	r.Router = machines.NewRouter(r, 1, "secret")
	var daemons []isisDaemon
	var checkCapture func()
	for index, mtu := range []string{"1500", "9000"} {
		n, device := testbed.NewNamespace(t, "frr"), fmt.Sprintf("link%d", index)
		testbed.Connect(device, middle, n)
		middle.Run("ip", "link", "set", device, "mtu", mtu)
		n.Run("ip", "link", "set", device, "mtu", mtu)
		n.AddAddresses(device, fmt.Sprintf("10.0.%d.2/30", index))
		if index == 0 {
			checkCapture = middle.CaptureISIS(device, 1)
		}
		r.addDevice(middle, device, netip.AddrFrom4([4]byte{10, 0, byte(index), 1}), netip.MustParseAddr("fe80::1"))
		daemons = append(daemons, startISISDaemon(n, index+2, "", device))
	}
	loopbacks := slices.Clone(r.Config.Prefixes)
	for index := range 400 {
		prefix := netip.MustParsePrefix(fmt.Sprintf("2001:db8:1:%x::/64", index+1))
		r.Config.Prefixes = append(r.Config.Prefixes, isis.Prefix{Prefix: prefix})
	}
	r.runLocked(func() {
		r.StartProcessor()
		r.SetLink(1, adjacency.LinkUp)
		r.SetLink(2, adjacency.LinkUp)
	})
	waitForRoutes := func(prefixCount int) {
		for index, d := range daemons {
			testbed.WaitUntil(t, "FRR has all routes", func() bool {
				routes := d.getRoutes()
				return strings.Count(routes, "2001:db8:1:") == prefixCount && strings.Contains(routes, "10.255.0.1 ") &&
					strings.Contains(routes, fmt.Sprintf("10.255.0.%d ", 3-index)) &&
					strings.Contains(routes, fmt.Sprintf("ffff::%d ", 3-index))
			})
		}
		testbed.WaitUntil(t, "the machines have two loopbacks and a subnet of each FRR router", func() bool { return r.countRoutes() == 6 })
	}
	waitForRoutes(400)

	observe := func() []string { return slices.Concat(daemons[0].getVersions(), daemons[1].getVersions()) }
	before := observe()
	if len(before) != 2*(5+2+1) {
		t.Fatalf("FRR has %q, expected five fragments, two other LSPs and one adjacency at each router", before)
	}
	r.runLocked(r.KillProcessor)
	time.Sleep(12 * time.Second) // Several hellos and a CSNP from FRR arrive without a processor.
	r.runLocked(r.StartProcessor)
	if count := r.countRoutes(); count != 6 {
		t.Errorf("%d routes from the records, expected 6", count)
	}
	time.Sleep(6 * time.Second)
	if after := observe(); !slices.Equal(after, before) {
		t.Errorf("a takeover changed FRR from %q to %q", before, after)
	}

	// FRR still has the fragments and sequence numbers of the earlier life.
	r.runLocked(func() {
		r.LosePower()
		r.Config.Prefixes = loopbacks
		r.StartProcessor()
	})
	waitForRoutes(0)
	daemons[0].runVTY("configure terminal", "router isis 1", "set-overload-bit")
	testbed.WaitUntil(t, "FRR's overload bit is flooded to the other FRR router", func() bool {
		return strings.Contains(daemons[1].runVTY("show isis database frr2.00-00"), "0/0/1")
	})
	r.runLocked(func() {
		drops := []isis.DropCounters{r.Instance.GetCounters().Drops, r.Machines[0].GetState().Drops, r.Machines[1].GetState().Drops}
		if slices.ContainsFunc(drops, func(c isis.DropCounters) bool { return c.Malformed+c.Unsupported+c.Authentication > 0 }) {
			t.Errorf("dropped PDUs from FRR: %+v", drops)
		}
	})
	checkCapture()
}
