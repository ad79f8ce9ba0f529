package rib

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/processor/rib/nexthopid"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// definingFIB is a mapFIB that has stream IDs.
type definingFIB struct {
	*mapFIB
	keys map[route.PortID]route.NextHopKey
}

func newDefiningFIB() *definingFIB {
	return &definingFIB{newMapFIB(), map[route.PortID]route.NextHopKey{}}
}

func (f *definingFIB) DefineNextHops(hops []route.DynamicNextHop) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, hop := range hops {
		if f.keys[hop.ID] = hop.NextHopKey; hop.NextHopKey == (route.NextHopKey{}) {
			delete(f.keys, hop.ID)
		}
	}
}

func (f *definingFIB) listNextHops() (hops []route.DynamicNextHop) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, id := range slices.Sorted(maps.Keys(f.keys)) {
		hops = append(hops, route.DynamicNextHop{ID: id, NextHopKey: f.keys[id]})
	}
	return hops
}

// formatNextHop needs mutex. It gives the address of a host, and the members of a set in braces.
func (f *definingFIB) formatNextHop(id route.PortID) string {
	key := f.keys[id]
	var members []string
	for _, member := range key.GetMembers() {
		members = append(members, f.formatNextHop(member))
	}
	switch {
	case id == route.NoPort:
		return "-"
	case id.IsPort():
		return getExchangeAddress(int(id - exchangeBasePort)).String()
	case len(members) > 0:
		return "{" + strings.Join(slices.Sorted(slices.Values(members)), " ") + "}"
	}
	return key.Address.String()
}

const exchangeBasePort, exchangeNeighborCount = route.FirstPort, 5

// exchange is a RIB with one interface. Neighbor n, from 1 on, has the address of host n. The first two are
// route servers, and the others are in AS 7.
type exchange struct {
	*RIB
	t        *testing.T
	fib      *definingFIB
	ports    []Port
	sessions [1 + exchangeNeighborCount]*testSession
}

func getExchangeAddress(host int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 0, byte(host >> 8), byte(host)})
}

func newExchange(t *testing.T, fib *definingFIB, maximumPaths int, options Options) *exchange {
	options.Settings = Settings{AS: localAS, RouterID: localRouterID, MaximumPaths: maximumPaths, NonstopRouting: true}
	if !options.Standby {
		options.FIB = fib
	}
	e := &exchange{RIB: New(options), t: t, fib: fib}
	subnets := [route.FamilyCount]netip.Prefix{netip.MustParsePrefix("10.0.255.1/16"), netip.MustParsePrefix("2001:db8::1/64")}
	e.ports = []Port{{ID: exchangeBasePort, Name: "exchange", Subnets: subnets, BasePort: exchangeBasePort, Up: true}}
	for host := 1; host <= exchangeNeighborCount; host++ {
		port := e.ports[0]
		port.ID, port.Peers[route.IPv4] = exchangeBasePort+route.PortID(host), getExchangeAddress(host)
		e.ports = append(e.ports, port)
	}
	e.SetPorts(e.ports)
	for host := 1; host <= exchangeNeighborCount; host++ {
		config := makeNeighborConfig(host)
		config.Address, config.EnforceLinkNextHop = getExchangeAddress(host), true
		if host > 2 {
			config.AS, config.EnforceFirstAS = 7, true
		}
		stream := e.AddNeighbor(config).Open(SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true})
		e.sessions[host] = &testSession{Stream: stream}
	}
	t.Cleanup(e.Close)
	return e
}

func appendExchangeUpdates(updates []byte, nextHop netip.Addr, path testPath, prefixes ...route.Prefix) []byte {
	return bgp.AppendAnnouncements(updates, nextHop, path.getAttributes().Append(nil, true), prefixes, bgp.MaxMessageLength)
}

// announce sends prefixes from neighbor with the next hop of host.
func (e *exchange) announce(neighbor, host int, asPath []uint32, prefixes ...route.Prefix) {
	e.sessions[neighbor].importUpdates(e.t, appendExchangeUpdates(nil, getExchangeAddress(host), testPath{asPath: asPath}, prefixes...))
}

func (e *exchange) describeEntry(prefix route.Prefix) string {
	e.fib.mutex.Lock()
	defer e.fib.mutex.Unlock()
	return e.fib.formatNextHop(e.fib.entries[prefix].Port) + " " + e.fib.formatNextHop(e.fib.entries[prefix].Backup)
}

// assertEntry takes the port and the backup, with only the last part of each IPv4 address.
func (e *exchange) assertEntry(description string, prefix route.Prefix, expected string) {
	e.t.Helper()
	waitUntilIdle()
	if actual := strings.ReplaceAll(e.describeEntry(prefix), "10.0.0.", ""); actual != expected {
		e.t.Fatalf("entry %s is %q, expected %q", description, actual, expected)
	}
}

func TestRouteServerNextHopNeedsNoPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, prefix := newExchange(t, newDefiningFIB(), 1, Options{}), makePrefix(route.IPv4, 0)
		e.announce(1, 20, []uint32{20}, prefix)
		e.announce(2, 21, []uint32{21, 21}, prefix)
		e.assertEntry("from two route servers", prefix, "20 21")
		found, _ := e.LookupExact(prefix)
		assertEqual(t, "port name", found.Paths[0].PortName, "exchange/10.0.0.20")
		for _, index := range []int{0, 1} {
			e.ports[index].Up = false
			e.SetPorts(e.ports)
			e.assertEntry("without the interface or the first server", prefix, []string{"- -", "21 -"}[index])
			e.ports[index].Up = true
		}
		e.SetPorts(e.ports)
		e.assertEntry("after the repair", prefix, "20 21")
		e.sessions[2].withdraw(t, prefix)
		for _, text := range []string{"10.0.255.1", "10.0.0.0", "10.0.255.255", "10.1.0.20"} {
			e.sessions[1].importUpdates(t, appendExchangeUpdates(nil, netip.MustParseAddr(text), testPath{asPath: []uint32{20}}, prefix))
			e.assertEntry("with the next hop "+text, prefix, "- -")
		}
		linkLocal, block := netip.MustParseAddr("fe80::20"), testPath{asPath: []uint32{20}}.getAttributes().Append(nil, true)
		for global, expected := range map[string]string{"2001:db8::20": "2001:db8::20 -", "::": "fe80::20 -", "2001:db8:1::20": "- -"} {
			prefix, nextHop := makePrefix(route.IPv6, 0), append(netip.MustParseAddr(global).AsSlice(), linkLocal.AsSlice()...)
			e.sessions[1].importUpdates(t, bgp.AppendAnnouncement(nil, route.IPv6, nextHop, block, bgp.AppendPrefix(nil, prefix)))
			e.assertEntry("with the global next hop "+global, prefix, expected)
		}
	})
}

// announceHosts sends one prefix through each of count hosts, from firstHost on.
func (e *exchange) announceHosts(neighbor, firstHost, count int) error {
	var updates []byte
	path := testPath{asPath: []uint32{7}}
	for index := range count {
		updates = appendExchangeUpdates(updates, getExchangeAddress(firstHost+index), path, makePrefix(route.IPv4, index))
	}
	return e.sessions[neighbor].Import(updates)
}

func TestAttachedNextHopsAreLimitedAndFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := newExchange(t, newDefiningFIB(), 1, Options{})
		for round := range 12 { // They exceed the IDs in all, but never at once.
			if err := e.announceHosts(1, 100+round*maxNeighborAttachedCount, maxNeighborAttachedCount); err != nil {
				t.Fatalf("round %d: %v", round, err)
			}
			waitUntilIdle()
			assertEqual(t, "entries", len(e.fib.getEntries()), maxNeighborAttachedCount)
			last := getExchangeAddress(99 + (round+1)*maxNeighborAttachedCount)
			assertEqual(t, "last entry", e.describeEntry(makePrefix(route.IPv4, maxNeighborAttachedCount-1)), last.String()+" -")
		}
		if err := e.announceHosts(2, 100, maxNeighborAttachedCount+1); !errors.Is(err, ErrLimitExceeded) {
			t.Fatalf("one next hop too many gives %v, expected the limit", err)
		}
		e.sessions[1].neighbor.Flush(route.IPv4)
		time.Sleep(3 * nexthopid.CollectionInterval)
		assertEqual(t, "definitions without routes", len(e.fib.listNextHops()), 0)
	})
}

// exchangePath is a path of the model in TestMultipathMatchesAModel.
type exchangePath struct {
	neighbor, host int
	testPath
}

// selectMembers returns the hosts that share the traffic of paths, best first.
func selectMembers(paths []exchangePath, maximumPaths int) (hosts []int) {
	remaining := slices.DeleteFunc(slices.Clone(paths), func(path exchangePath) bool {
		return slices.ContainsFunc(paths, func(other exchangePath) bool {
			hasLowerMED := len(other.asPath) == len(path.asPath) && other.asPath[0] == path.asPath[0] && other.med < path.med
			return len(other.asPath) < len(path.asPath) || hasLowerMED
		})
	})
	for _, path := range remaining { // They are in the order of their router IDs.
		if path.asPath[0] == remaining[0].asPath[0] && !slices.Contains(hosts, path.host) && len(hosts) < maximumPaths {
			hosts = append(hosts, path.host)
		}
	}
	return hosts
}

func TestMultipathMatchesAModel(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random, prefix, maximumPaths := rand.New(rand.NewPCG(seed, 1)), makePrefix(route.IPv4, 0), 2+int(seed%3)
			e, paths := newExchange(t, newDefiningFIB(), maximumPaths, Options{}), map[int]exchangePath{}
			for step := range 150 {
				neighbor := 1 + random.IntN(exchangeNeighborCount)
				path := exchangePath{neighbor, neighbor, testPath{asPath: []uint32{7, 9}[:1+random.IntN(8)/7], med: random.Uint32N(8) / 6}}
				if neighbor <= 2 {
					path.host, path.asPath[0] = []int{3, 20, 21}[random.IntN(3)], 7+random.Uint32N(2)
				}
				switch random.IntN(5) {
				case 0:
					delete(paths, neighbor)
					e.sessions[neighbor].withdraw(t, prefix)
				case 1:
					e.ports[neighbor].Up = !e.ports[neighbor].Up || random.IntN(2) == 0
					e.SetPorts(e.ports)
				default:
					paths[neighbor] = path
					e.sessions[neighbor].importUpdates(t, appendExchangeUpdates(nil, getExchangeAddress(path.host), path.testPath, prefix))
				}
				waitUntilIdle()
				var usable []exchangePath
				for _, neighbor := range slices.Sorted(maps.Keys(paths)) {
					if host := paths[neighbor].host; e.ports[neighbor].Up && (host >= len(e.ports) || e.ports[host].Up) {
						usable = append(usable, paths[neighbor])
					}
				}
				e.assertMembers(fmt.Sprint("seed ", seed, " step ", step, usable), prefix, selectMembers(usable, maximumPaths))
			}
		})
	}
}

func (e *exchange) assertMembers(description string, prefix route.Prefix, hosts []int) {
	var addresses, shown []string
	for _, host := range hosts {
		addresses = append(addresses, getExchangeAddress(host).String())
	}
	found, _ := e.LookupExact(prefix)
	for _, path := range found.Paths {
		if path.Multipath {
			shown = append(shown, path.NextHop.String())
		}
	}
	actual := e.describeEntry(prefix)
	switch set := "{" + strings.Join(slices.Sorted(slices.Values(addresses)), " ") + "}"; {
	case len(hosts) > 1 && (actual != addresses[0]+" "+set || set != "{"+strings.Join(slices.Sorted(slices.Values(shown)), " ")+"}"),
		len(hosts) == 1 && (!strings.HasPrefix(actual, addresses[0]+" ") || strings.Contains(actual, "{") || len(shown) > 0):
		e.t.Fatalf("%s: entry is %q and the query shows %q, expected %q", description, actual, shown, addresses)
	}
}

// announceTable gives three prefixes attached next hops and sets, which the RIB discovers in order.
func (e *exchange) announceTable(order []int) {
	for _, index := range order {
		prefix := makePrefix(route.IPv4, index)
		e.announce(1, 20+index, []uint32{7}, prefix)
		e.announce(2, 30+index, []uint32{7}, prefix)
		e.announce(3, 3, []uint32{7}, prefix)
		waitUntilIdle()
	}
}

func TestSuccessorWithOtherLocalIDsChangesNoEntry(t *testing.T) {
	for _, isStandby := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			fib := newDefiningFIB()
			active := newExchange(t, fib, 4, Options{})
			active.announceTable([]int{0, 1, 2})
			active.assertEntry("before the takeover", makePrefix(route.IPv4, 0), "20 {20 3 30}")
			time.Sleep(3 * nexthopid.CollectionInterval) // Selection may have needed other sets in between.
			successor := newExchange(t, fib, 4, Options{Standby: isStandby, Recovering: !isStandby})
			successor.announce(1, 99, []uint32{7}, makePrefix(route.IPv4, 2))
			sequence, batches := active.CopyInstalled()
			active.Close()
			entries, hops := fib.getEntries(), fib.listNextHops()
			successor.SetInstalledNextHops(hops)
			fib.changeCount = 0
			if isStandby {
				for changes := range batches {
					assertEqual(t, "error of the mirror", successor.MirrorInstalled(0, changes), nil)
				}
				time.Sleep(3 * nexthopid.CollectionInterval)
				successor.announceTable([]int{2, 1, 0})
				assertEqual(t, "error of the selection", successor.WaitSelected(context.Background()), nil)
				successor.Promote(Promotion{FIB: fib, Sequence: sequence})
				successor.sessions[1].Stream = successor.sessions[1].neighbor.Open(successor.sessions[1].parameters)
				waitUntilIdle()
				assertEqual(t, "changes", fib.changeCount, 0)
			} else {
				successor.announce(1, 22, []uint32{7}, makePrefix(route.IPv4, 2))
				time.Sleep(3 * nexthopid.CollectionInterval)
				assertEqual(t, "error of the load", successor.LoadInstalled(fib.readBack()), nil)
				successor.FinishLoading()
				successor.announceTable([]int{2, 1, 0})
				successor.SelectAll(route.IPv4)
			}
			time.Sleep(3 * nexthopid.CollectionInterval)
			for _, batch := range fib.getBatches()[sequence:] {
				for _, change := range batch {
					assertEqual(t, "next hops", [2]route.PortID{change.Entry.Port, change.Entry.Backup},
						[2]route.PortID{entries[change.Prefix].Port, entries[change.Prefix].Backup})
				}
			}
			assertEqual(t, "definitions are the same", slices.Equal(fib.listNextHops(), hops), true)
			successor.announce(1, 40, []uint32{7}, makePrefix(route.IPv4, 0))
			successor.assertEntry("with a new next hop", makePrefix(route.IPv4, 0), "40 {3 30 40}")
			successor.assertEntry("of another prefix", makePrefix(route.IPv4, 1), "21 {21 3 31}")
		})
	}
}

func TestRecoveryKeepsTheMembersThatMayStillBeResent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fib, prefixes := newDefiningFIB(), makePrefixes(0, 3)
		active := newExchange(t, fib, 4, Options{})
		for neighbor := 3; neighbor <= 5; neighbor++ {
			active.announce(neighbor, neighbor, []uint32{7}, prefixes...)
		}
		active.assertEntry("before the takeover", prefixes[0], "3 {3 4 5}")
		active.Close()
		e := newExchange(t, fib, 4, Options{Recovering: true})
		e.SetInstalledNextHops(fib.listNextHops())
		assertEqual(t, "error of the load", e.LoadInstalled(fib.readBack()), nil)
		e.FinishLoading()
		for neighbor := 1; neighbor <= 2; neighbor++ {
			e.sessions[neighbor].neighbor.SweepStale(route.IPv4)
		}
		e.announce(4, 4, []uint32{7}, prefixes[:2]...)
		e.sessions[3].withdraw(t, prefixes[1:]...)
		e.assertEntry("whose source is awaited", prefixes[0], "3 {3 4 5}")
		e.assertEntry("whose source has withdrawn it", prefixes[1], "4 {4 5}")
		e.assertEntry("that has only awaited members", prefixes[2], "4 {4 5}")
		e.announce(5, 5, []uint32{7}, prefixes[2])
		e.assertEntry("whose guessed source is still awaited", prefixes[2], "5 {4 5}")
		e.sessions[5].withdraw(t, prefixes[0])
		e.RemoveWithdrawnBackups(route.IPv4)
		e.assertEntry("after a member's withdrawal", prefixes[0], "3 {3 4}")
	})
}

func TestNextHopThatDoesNotAnswerIsUnusable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, prefix := newExchange(t, newDefiningFIB(), 1, Options{}), makePrefix(route.IPv4, 0)
		e.announce(1, 20, []uint32{20}, prefix)
		e.announce(2, 3, []uint32{21, 21}, prefix)
		for _, step := range []struct {
			failedHosts route.AddressList
			expected    string
		}{
			{"", "20 3"}, {"10.0.0.20", "3 -"}, {"10.0.0.20 10.0.0.3", "- -"}, {"10.0.0.3", "20 -"}, {"10.0.0.1 10.0.0.2", "20 3"},
		} {
			e.ports[0].FailedHosts = step.failedHosts
			e.SetPorts(e.ports)
			e.assertEntry("with the failed hosts "+string(step.failedHosts), prefix, step.expected)
		}
	})
}

func TestLoopbackNextHopUsesTheOwnLinkWhileThatIsUp(t *testing.T) {
	for _, host := range []int{3, 20} { // The first has a port.
		synctest.Test(t, func(t *testing.T) {
			e, prefix, config := newExchange(t, newDefiningFIB(), 1, Options{}), makePrefix(route.IPv4, 0), makeNeighborConfig(9)
			config.AS, config.Port, config.IsLoopback = localAS, route.NoPort, true
			stream := e.AddNeighbor(config).Open(SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true})
			updates := appendExchangeUpdates(nil, getExchangeAddress(host), testPath{asPath: []uint32{20}}, prefix)
			assertEqual(t, "error of the import", stream.Import(updates), nil)
			subnet := Port{ID: route.FirstRecursiveNextHop, Prefix: netip.MustParsePrefix("10.0.0.0/16"), Up: true}
			for range 2 {
				time.Sleep(3 * nexthopid.CollectionInterval)
				e.assertEntry("while the link is up", prefix, fmt.Sprint(host, " -"))
				for _, isUp := range []bool{false, true} {
					for index := range e.ports {
						e.ports[index].Up = isUp
					}
					e.SetPorts(append(slices.Clone(e.ports), subnet))
					waitUntilIdle()
					assertEqual(t, "the path uses the IGP", e.fib.getEntries()[prefix].Port == subnet.ID, !isUp)
				}
			}
		})
	}
}

func TestBackupAvoidsTheLinkOfTheBestPath(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transitIndex = 9
		e, prefix, config := newExchange(t, newDefiningFIB(), 1, Options{}), makePrefix(route.IPv4, 0), makeNeighborConfig(transitIndex)
		e.SetPorts(append(e.ports, Port{ID: config.Port, Name: "transit", Peers: getLinkAddresses(config.Port, 2), Up: true}))
		parameters := SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true}
		transit := &testSession{Stream: e.AddNeighbor(config).Open(parameters)}
		e.announce(1, 20, []uint32{20}, prefix)
		e.announce(3, 3, []uint32{7, 7}, prefix)
		e.assertEntry("with one link", prefix, "20 3")

		// The new path is worse than both, so the prefix's filter must not depend on the second one.
		transit.announce(t, makePath(transitIndex, 5), prefix)
		waitUntilIdle()
		assertEqual(t, "backup with a transit", e.fib.getEntries()[prefix].Backup, config.Port)
		found, _ := e.LookupExact(prefix)
		for _, path := range found.Paths {
			assertEqual(t, "the query marks the backup "+path.PortName, path.Backup, path.Port == config.Port)
		}
		transit.withdraw(t, prefix)
		e.assertEntry("after the transit's withdrawal", prefix, "20 3")
	})
}
