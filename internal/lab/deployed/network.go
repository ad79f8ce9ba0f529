// Package deployed runs a router as a carrier deploys it, disturbs it, and records what its neighbors and packets notice.
//
//	emulated neighbors --- edge ==+== core1 --+-- remote --- emulated neighbors
//	                              +== core2 --+
//
// All links are Ethernet, with both families and BFD. The four routers run IS-IS, and iBGP between their loopbacks
// with the cores as reflectors. The emulated neighbors are in the namespace of the calling process, which package netns describes.
// No evidence comes from the edge router itself.
package deployed

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"nsfr/internal/config"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/netns"
	"nsfr/internal/lab/probe"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/wire/route"
)

const (
	bgpPort = 179
	// probeTable is the routing table that delivers every packet from a router locally.
	probeTable = 100
	// maxDigestCount bounds the attribute digests that each speaker stores.
	maxDigestCount = 1 << 16
	// receiveBufferSize is a large TCP window for a router. A re-export then queues in the router under test, where a takeover finds it.
	receiveBufferSize = 128 << 10
)

// Options describe a network.
type Options struct {
	// Topology has the workload, the policies, and the neighbors of the edge router as those of its only router.
	Topology *topology.File
	// Directory does not exist yet. Binary runs the routers, and the probe process.
	Directory, Binary string
	// The edge router runs on RouterCPUs, and everything else on OtherCPUs.
	RouterCPUs, OtherCPUs []int
	// HasMachines gives each processor of the edge router a namespace and a supervisor of its own.
	HasMachines bool
}

// Network is the routers and their neighbors.
type Network struct {
	*netns.Network
	Universe *workload.Universe
	// Churner changes the feeds of all neighbors. Its first speakers are those of ListStableSpeakers.
	Churner   *emulator.Churner
	options   Options
	routers   []*router
	links     []*link
	neighbors []*neighbor
	probes    *probe.Process
	evidence  evidence
	onExit    func(error)
}

// Start builds the network and starts the routers. It calls onExit if one of them exits.
func Start(options Options, onExit func(error)) (_ *Network, err error) {
	n := &Network{options: options, onExit: onExit}
	spec := options.Topology.Workload
	spec.FeedCount += AddedFeedCount
	if n.Universe, err = workload.NewUniverse(spec); err != nil {
		return nil, err
	}
	if err := os.Mkdir(options.Directory, 0o700); err != nil {
		return nil, err
	}
	if n.Network, err = netns.NewNetwork(options.Directory); err != nil {
		return nil, err
	}
	steps := []func() error{n.plan, n.configureOwnNamespace, n.connectAll, n.startSpeakers, n.startProbeProcess, n.startRouters}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, errors.Join(err, n.Close())
		}
	}
	return n, scheduling.EnterBulkMode(options.OtherCPUs)
}

// Close ends all processes.
func (n *Network) Close() (err error) {
	n.StopRouters()
	if n.probes != nil {
		err = n.probes.Close()
	}
	for _, closed := range n.neighbors {
		if closed.speaker != nil {
			closed.speaker.Close()
		}
	}
	return err
}

// GetEdge returns the router under test.
func (n *Network) GetEdge() *netns.Router { return n.getEdge().Router }

// ListStableSpeakers returns the neighbors of Options.Topology.
func (n *Network) ListStableSpeakers() []*emulator.Speaker {
	return n.listSpeakers()[:len(n.neighbors)-AddedFeedCount]
}

// IsUnstable reports whether address is that of a neighbor whose session the disturbances end.
func (n *Network) IsUnstable(address netip.Addr) bool {
	return slices.ContainsFunc(n.neighbors, func(candidate *neighbor) bool {
		return candidate.isUnstable && candidate.speaker.GetConfig().Local.Addr() == address
	})
}

func (n *Network) listSpeakers() (speakers []*emulator.Speaker) {
	for _, listed := range n.neighbors {
		speakers = append(speakers, listed.speaker)
	}
	return speakers
}

// configureOwnNamespace lets a probe leave by one device and arrive on another.
func (n *Network) configureOwnNamespace() error {
	err := n.Own.SetDeviceState("lo", true)
	for name, value := range map[string]string{
		"ipv4/conf/all/accept_local": "1", "ipv4/conf/all/rp_filter": "0", "ipv4/conf/default/rp_filter": "0",
		"ipv6/bindv6only": "1", "ipv6/conf/default/accept_dad": "0",
	} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/"+name, []byte(value), 0))
	}
	for _, everything := range []string{"0.0.0.0/0", "::/0"} {
		err = errors.Join(err, n.Own.ConfigureDevice("lo", func(device netlink.Link) error {
			destination, _ := netlink.ParseIPNet(everything) // The text is a constant.
			return netlink.RouteAdd(&netlink.Route{
				Dst: destination, LinkIndex: device.Attrs().Index, Table: probeTable, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST,
			})
		}))
	}
	return err
}

func (n *Network) connectAll() (err error) {
	for _, added := range n.links {
		if err := n.Connect(added.ends[0].Namespace, added.ends[1].Namespace, added.name); err != nil {
			return err
		}
	}
	for _, added := range n.neighbors {
		device := added.getDeviceName()
		if err := n.Connect(n.Own, added.router.Namespace, device); err != nil {
			return err
		}
		for family, netlinkFamily := range [route.FamilyCount]int{netlink.FAMILY_V4, netlink.FAMILY_V6} {
			rule := netlink.NewRule()
			rule.Family, rule.IifName, rule.Table, rule.Priority = netlinkFamily, device, probeTable, probeTable
			err = errors.Join(err, n.Own.AddAddress(device, added.getOwnAddresses()[family]),
				n.Own.AddDefaultRoute(device, added.getRouterAddresses()[family].Addr()), netlink.RuleAdd(rule))
		}
	}
	return err
}

func getAddresses(prefixes [route.FamilyCount]netip.Prefix) [route.FamilyCount]netip.Addr {
	return [...]netip.Addr{prefixes[route.IPv4].Addr(), prefixes[route.IPv6].Addr()}
}

// startSpeakers starts passive speakers, so that no handshake ends in a collision.
func (n *Network) startSpeakers() (err error) {
	stride := 1
	for n.Universe.Len()/stride > maxDigestCount {
		stride *= 2
	}
	store, caches := emulator.NewUpdateStore(n.Universe), map[string]*emulator.UpdateCache{}
	for _, started := range n.neighbors {
		cacheKey := fmt.Sprint(started.router.Name, started.Export)
		if caches[cacheKey] == nil {
			caches[cacheKey] = emulator.NewUpdateCache(store)
		}
		own := getAddresses(started.getOwnAddresses())
		started.speaker, err = emulator.Start(emulator.Config{
			Feed: n.Universe.NewFeed(started.getFeedSpec()), RouterID: own[route.IPv4], PeerAS: ownAS, NextHops: own,
			PeerNextHops: getAddresses(started.getRouterAddresses()), Local: netip.AddrPortFrom(own[route.IPv4], bgpPort),
			DigestStride: stride, DigestOffset: started.index % stride, UpdateCache: caches[cacheKey], Behavior: started.Behavior,
			ReceiveBufferSize: receiveBufferSize,
		})
		if err != nil {
			return err
		}
	}
	n.Churner = emulator.NewChurner(n.listSpeakers(), n.Universe.Spec.Seed)
	return nil
}

func (n *Network) startProbeProcess() error {
	var links []probe.LinkSettings
	for _, linked := range n.neighbors {
		device, err := netlink.LinkByName(linked.getDeviceName())
		if err != nil {
			return err
		}
		endpoints := config.Transport{
			Local:  netip.AddrPortFrom(linked.getOwnAddresses()[route.IPv4].Addr(), bfd.StandardPort),
			Remote: netip.AddrPortFrom(linked.getRouterAddresses()[route.IPv4].Addr(), bfd.StandardPort),
		}
		links = append(links, probe.LinkSettings{
			Router: linked.router.Name, Port: linked.Name, Neighbor: linked.index, DeviceIndex: device.Attrs().Index,
			BFD: config.BFD{Interval: config.DefaultBFDInterval, Multiplier: config.DefaultBFDMultiplier, Transport: endpoints},
		})
	}
	command := exec.Command(n.options.Binary, probe.CommandName)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	options := probe.Options{Command: command, Links: links, OnRecord: n.evidence.addProbeRecord, OnBFD: n.handleBFDEvent}
	return startOnCPUs(n.options.OtherCPUs, func() (err error) {
		n.probes, err = probe.Start(options)
		return err
	})
}

func (n *Network) handleBFDEvent(event record.BFDEvent) {
	if event.Failed {
		n.neighbors[event.Neighbor].speaker.ReportBFDDown()
	}
}

// startOnCPUs gives the processes that start creates the initial priority of this one.
func startOnCPUs(cpus []int, start func() error) error {
	return scheduling.RunOnReservedThread(func() error { return scheduling.RunWithAffinity(cpus, start) })
}

// startRouters keeps each router that shares its CPUs with the emulators from starving them.
func (n *Network) startRouters() error {
	for _, started := range n.routers {
		text, err := config.Marshal(&started.settings)
		if err != nil {
			return err
		}
		cpus := n.options.OtherCPUs
		if started == n.getEdge() {
			cpus = n.options.RouterCPUs
		}
		for _, machine := range started.listMachines() {
			if slices.Equal(cpus, n.options.OtherCPUs) {
				machine.Environment = []string{scheduling.KeepPriorityVariable + "=1"}
			}
			if err := startOnCPUs(cpus, func() error { return machine.Start(n.options.Binary, string(text), n.onExit) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// CompareWithColdStart restarts all routers, and reports each neighbor whose table then differs. The network must be quiet.
func (n *Network) CompareWithColdStart(ctx context.Context) (effects []Effect, err error) {
	var before []emulator.Snapshot
	for _, compared := range n.neighbors {
		before = append(before, compared.speaker.GetSnapshot())
	}
	n.StopRouters()
	for _, compared := range n.neighbors {
		compared.speaker.ReportBFDDown()
	}
	if err := n.startRouters(); err != nil {
		return nil, err
	}
	if err := n.WaitUntilQuiet(ctx); err != nil {
		return nil, fmt.Errorf("cold start: %w", err)
	}
	for index, compared := range n.neighbors {
		if differing := findDifferences(before[index], compared.speaker.GetSnapshot()); len(differing) > 0 {
			effects = append(effects, newEffect(record.Now(), WrongTable, "%d routes of %s differed from a cold start's, such as %s",
				len(differing), compared.Name, n.Universe.GetPrefix(differing[0])))
		}
	}
	return effects, nil
}

// findDifferences returns the indexes of the prefixes whose presence or sampled attributes differ.
func findDifferences(first, second emulator.Snapshot) (indexes []uint32) {
	for index := range first.Held.All() {
		position := int(index) / first.DigestStride
		isSampled := int(index)%first.DigestStride == first.DigestOffset
		if !second.Held.Has(index) || isSampled && first.Digests[position] != second.Digests[position] {
			indexes = append(indexes, index)
		}
	}
	for index := range second.Held.All() {
		if !first.Held.Has(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
