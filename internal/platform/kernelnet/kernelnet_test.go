package kernelnet

import (
	"context"
	"log/slog"
	"net/netip"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/vishvananda/netlink"

	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/testutil"
)

// testManager is a running Manager with its latest reports.
type testManager struct {
	*Manager
	links     atomic.Pointer[Links]
	neighbors atomic.Pointer[Neighbors]
	stop      func()
	// neighborsMutex blocks OnNeighbors.
	neighborsMutex     sync.Mutex
	neighborsCallCount atomic.Int64
}

func startManager(t *testing.T, recordPath string, own ...Interface) *testManager {
	m, done := &testManager{}, make(chan error)
	m.links.Store(&Links{})
	m.neighbors.Store(&Neighbors{})
	m.Manager = NewManager(Options{
		RecordPath: recordPath, Logger: slog.New(slog.DiscardHandler),
		OnLinks: m.links.Store, OnNeighbors: func(neighbors Neighbors) {
			m.neighborsCallCount.Add(1)
			m.neighborsMutex.Lock()
			defer m.neighborsMutex.Unlock()
			m.neighbors.Store(&neighbors)
		},
	})
	m.SetInterfaces(own, nil)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { done <- m.Run(ctx) }()
	m.stop = func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	}
	return m
}

func (m *testManager) waitForFault(t *testing.T, device, fault string) {
	t.Helper()
	testutil.WaitUntil(t, device+" has the fault "+fault, func() bool {
		state, isKnown := m.links.Load().Devices[device]
		return isKnown && strings.HasPrefix(state.Fault, fault) && (fault != "" || state.Fault == "")
	})
}

func runIP(t *testing.T, command string) string {
	t.Helper()
	output, err := exec.Command("ip", strings.Fields(command)...).CombinedOutput()
	if err != nil {
		t.Fatalf("ip %s: %v\n%s", command, err, output)
	}
	return strings.Join(strings.Fields(string(output)), " ")
}

var (
	subnet  = netip.MustParsePrefix("192.0.2.1/24")
	nextHop = netip.MustParseAddr("192.0.2.2")
)

func createDevices(t *testing.T) {
	testutil.RunIP(t, "link add near index 10 type veth peer name far index 11", "link set far up")
}

func TestUnusableDevicesHaveAReason(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		createDevices(t)
		testutil.RunIP(t, "link add small link near type macvlan", "link add bridge0 type bridge", "link set far master bridge0")
		m := startManager(t, filepath.Join(t.TempDir(), "record"),
			Interface{Device: "absent"}, Interface{Device: "lo"}, Interface{Device: "far"}, Interface{Device: "small", MTU: 9000},
			Interface{Device: "near", Addresses: []netip.Prefix{subnet}})
		defer m.stop()
		for device, fault := range map[string]string{
			"absent": "interface absent does not exist", "lo": "interface lo is not an Ethernet device",
			"far": "interface far is a member", "small": "cannot set the MTU of small to 9000", "near": "",
		} {
			m.waitForFault(t, device, fault)
		}
		testutil.RunIP(t, "link set near mtu 9000")
		m.waitForFault(t, "small", "")
	})
}

// The manager's own goroutine stands for one that waits for the kernel's lock or for the card's only thread.
func TestLossOfCarrierIsReportedWhileTheManagerIsBusy(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		createDevices(t)
		m := startManager(t, filepath.Join(t.TempDir(), "record"), Interface{Device: "near", Addresses: []netip.Prefix{subnet}})
		defer m.stop()
		m.waitForFault(t, "near", "")
		m.neighborsMutex.Lock()
		unblock := sync.OnceFunc(m.neighborsMutex.Unlock)
		defer unblock()
		callCount := m.neighborsCallCount.Load()
		testutil.RunIP(t, "neighbor add 192.0.2.2 dev near lladdr 02:00:00:00:00:02")
		testutil.WaitUntil(t, "the manager reports the neighbor", func() bool { return m.neighborsCallCount.Load() > callCount })
		testutil.RunIP(t, "link set far down")
		m.waitForFault(t, "near", "interface near has no carrier")
		testutil.RunIP(t, "link set far up")
		unblock()
		m.waitForFault(t, "near", "")
	})
}

func TestStaticNeighborEntryIsKept(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		createDevices(t)
		testutil.RunIP(t, "link set near up", "neighbor add 192.0.2.2 dev near lladdr 02:00:00:00:00:02")
		configured := Interface{Device: "near", Addresses: []netip.Prefix{subnet}, NextHops: []netip.Addr{nextHop, nextHop.Next()}}
		m := startManager(t, filepath.Join(t.TempDir(), "record"), configured)
		defer m.stop()
		testutil.WaitUntil(t, "the other next hop is managed", func() bool { return strings.Contains(runIP(t, "neighbor"), "managed") })
		if mac := (*m.neighbors.Load())[Host{10, nextHop}].MAC; mac != (packetsocket.MAC{2, 0, 0, 0, 0, 2}) {
			t.Errorf("the next hop has the MAC address %s", mac)
		}
		if entries := runIP(t, "neighbor"); !strings.Contains(entries, "extern_learn") {
			t.Errorf("the next hop counts toward the kernel's limit: %s", entries)
		}
		configured.NextHops = nil
		m.SetInterfaces([]Interface{configured}, nil)
		testutil.WaitUntil(t, "no entry is managed", func() bool { return !strings.Contains(runIP(t, "neighbor"), "managed") })
		if entries := runIP(t, "neighbor"); !strings.Contains(entries, "PERMANENT") || strings.Contains(entries, "extern_learn") {
			t.Errorf("the static entry is gone, or the other can never be freed: %s", entries)
		}
	})
}

func TestAnotherCardTakesADeviceOverWithItsAddress(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		createDevices(t)
		removed, recordPath := netip.MustParsePrefix("198.51.100.1/24"), filepath.Join(t.TempDir(), "record")
		m := startManager(t, recordPath, Interface{Device: "near", Addresses: []netip.Prefix{subnet, removed}})
		defer m.stop()
		m.waitForFault(t, "near", "")
		m.SetInterfaces(nil, []Interface{{Device: "near", Addresses: []netip.Prefix{subnet}}})
		testutil.WaitUntil(t, "the device is forgotten", func() bool {
			return !m.links.Load().LocalAddresses[removed.Addr()] && len(loadRecord(recordPath, m.options.Logger)) == 0
		})
		state := runIP(t, "address") + runIP(t, "rule")
		if !strings.Contains(state, subnet.String()) || !strings.Contains(state, "blackhole") {
			t.Errorf("the other card's address or rule is gone: %s", state)
		}
	})
}

func TestSetRoutesChangesOnlyItsOwnAndOnlyWhatDiffers(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		createDevices(t)
		testutil.RunIP(t, "link set near up", "address add 192.0.2.1/24 dev near", "route add 10.0.0.1/32 via 192.0.2.9")
		newRoutes := func(hostCount int) (routes []Route) {
			for prefix, text := range map[string]string{"10.0.0.1/32": "192.0.2.2", "2001:db8::1/128": "fe80::2"} {
				route := Route{Prefix: netip.MustParsePrefix(prefix), NextHops: []NextHop{{"absent", nextHop}}}
				for address := netip.MustParseAddr(text); len(route.NextHops) <= hostCount; address = address.Next() {
					route.NextHops = append(route.NextHops, NextHop{"near", address})
				}
				routes = append(routes, route)
			}
			return routes
		}
		for _, hostCount := range []int{1, 3, 2, 1, 0} {
			if err := SetRoutes(newRoutes(hostCount)); err != nil {
				t.Fatal(err)
			}
			installed := runIP(t, "route show protocol isis") + runIP(t, "-6 route show protocol isis")
			if strings.Count(installed, "via 192.0.2.") != hostCount || strings.Count(installed, "via fe80::") != hostCount {
				t.Errorf("with %d next hops the routes are %s", hostCount, installed)
			}
			routes, _ := netlink.RouteListFiltered(netlink.FAMILY_ALL, &netlink.Route{Protocol: routeProtocol}, netlink.RT_FILTER_PROTOCOL)
			for _, route := range routes {
				if gateways := listGateways(&route); len(gateways) != hostCount || gateways[0].DeviceIndex != 10 {
					t.Errorf("%s is read back with the next hops %v, so each call would replace it", route.Dst, gateways)
				}
			}
		}
		if routes := runIP(t, "route"); !strings.Contains(routes, "via 192.0.2.9") {
			t.Errorf("the operator's route is gone: %s", routes)
		}
	})
}
