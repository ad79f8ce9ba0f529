package backbonebench

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/netns"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// The traffic takes the upper path. The ingress has the lower one as its loop-free alternate. The core has none.
//
//	source --- ingress --10-- core --10-- egress --- neighbor
//	              +-----------25------------+
const (
	ingress = iota
	core
	egress

	routerAS, neighborAS = 64500, 64501
	password             = "secret"
)

var (
	routerNames = []string{ingress: "ingress", core: "core", egress: "egress"}
	// The hosts and their routers.
	sourceAddress, sourceGateway     = netip.MustParsePrefix("10.1.0.10/24"), netip.MustParsePrefix("10.1.0.1/24")
	neighborAddress, neighborGateway = netip.MustParsePrefix("10.3.0.10/24"), netip.MustParsePrefix("10.3.0.1/24")
)

// link crosses a bridge in a namespace of its own, so that it can fail with or without a loss of carrier.
type link struct {
	// The traffic flows from the first of ends to the second.
	ends [2]int
	// card is that of both ends. The hosts are on card 0.
	card, metric int
}

var (
	firstLink  = link{[2]int{ingress, core}, 1, 10}
	secondLink = link{[2]int{core, egress}, 2, 10}
	links      = []link{firstLink, secondLink, {[2]int{ingress, egress}, 3, 25}}
)

func (l link) getDevice(side int) string { return fmt.Sprintf("link%d-%d", l.card, side) }

func getLoopback(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 255, byte(number >> 8), byte(number)})
}

// repairNetwork is the triangle of routers with its two hosts.
type repairNetwork struct {
	options Options
	onExit  func(error)
	routers []*netns.Router
	// bridges holds those of all links.
	bridges, source, neighbor netns.Namespace
	speaker                   *emulator.Speaker
	// destinations has an address in each prefix that the neighbor announces.
	destinations []netip.Addr
}

func (n *repairNetwork) build(network *netns.Network) (err error) {
	for _, name := range routerNames {
		router, err := network.AddRouter(name)
		if err != nil {
			return err
		}
		n.routers = append(n.routers, router)
	}
	if n.bridges, err = network.AddNode("bridges"); err != nil {
		return err
	}
	for _, current := range links {
		bridge := &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprint("bridge", current.card), Flags: net.FlagUp, TxQLen: -1}}
		err = errors.Join(err, n.bridges.Call(func() error { return netlink.LinkAdd(bridge) }))
		for side, end := range current.ends {
			err = errors.Join(err, network.Connect(n.bridges, n.routers[end].Namespace, current.getDevice(side)))
		}
	}
	var sourceErr, neighborErr error
	n.source, sourceErr = addHost(network, "source", n.routers[ingress], sourceAddress, sourceGateway)
	n.neighbor, neighborErr = addHost(network, "neighbor", n.routers[egress], neighborAddress, neighborGateway)
	if err := errors.Join(err, sourceErr, neighborErr); err != nil {
		return err
	}
	return n.neighbor.ConfigureDevice("lo", acceptAllDestinations)
}

func addHost(network *netns.Network, name string, router *netns.Router, address, gateway netip.Prefix) (netns.Namespace, error) {
	host, err := network.AddNode(name)
	if err != nil {
		return host, err
	}
	return host, errors.Join(
		network.Connect(host, router.Namespace, name), host.AddAddress(name, address), host.AddDefaultRoute(name, gateway.Addr()),
	)
}

// acceptAllDestinations makes every address local for the packets that arrive from the router, and for no others.
func acceptAllDestinations(loopback netlink.Link) error {
	const table = 100
	rule := netlink.NewRule()
	rule.Family, rule.IifName, rule.Table = netlink.FAMILY_V4, "neighbor", table
	return errors.Join(netlink.RuleAdd(rule), netlink.RouteAdd(&netlink.Route{
		LinkIndex: loopback.Attrs().Index, Table: table, Type: unix.RTN_LOCAL, Scope: netlink.SCOPE_HOST,
		Dst: &net.IPNet{IP: net.IPv4zero, Mask: net.CIDRMask(0, 32)},
	}))
}

func (n *repairNetwork) startNeighbor(prefixCount int) error {
	universe, err := workload.NewUniverse(workload.Spec{Seed: n.options.Seed, IPv4Prefixes: prefixCount, FeedCount: 1})
	if err != nil {
		return err
	}
	err = n.neighbor.Call(func() (err error) {
		const bgpPort = 179
		address := neighborAddress.Addr()
		n.speaker, err = emulator.Start(emulator.Config{
			Feed: universe.NewFeed(workload.FeedSpec{AS: neighborAS, NoIPv6: true}), RouterID: address, PeerAS: routerAS,
			NextHops: [route.FamilyCount]netip.Addr{route.IPv4: address}, Local: netip.AddrPortFrom(address, bgpPort),
		})
		return err
	})
	for index := uint32(0); err == nil && int(index) < universe.Len(); index++ {
		if n.speaker.IsAnnouncing(index) {
			n.destinations = append(n.destinations, universe.GetPrefix(index).NetIP().Addr())
		}
	}
	return err
}

// formatConfig returns that of a full iBGP mesh, with the default BFD.
func (n *repairNetwork) formatConfig(index int) string {
	var interfaces, neighbors strings.Builder
	for _, current := range links {
		if side := slices.Index(current.ends[:], index); side >= 0 {
			fmt.Fprintf(&interfaces, "  - {name: %[1]s, device: %[1]s, card: %[2]d, ipv4: 10.0.%[2]d.%[3]d/31, isis: {metric: %[4]d}}\n",
				current.getDevice(side), current.card, side, current.metric)
			fmt.Fprintf(&neighbors, "  - {address: %s, as: %d, update_source: loopback, password: %s}\n",
				getLoopback(1+current.ends[1-side]), routerAS, password)
		}
	}
	switch index {
	case ingress:
		fmt.Fprintf(&interfaces, "  - {name: source, device: source, ipv4: %s}\n", sourceGateway)
	case egress:
		fmt.Fprintf(&interfaces, "  - {name: neighbor, device: neighbor, ipv4: %s, bfd: {disabled: true}}\n", neighborGateway)
		fmt.Fprintf(&neighbors, "  - {address: %s, as: %d, import: accept, export: reject}\n", neighborAddress.Addr(), neighborAS)
	}
	return fmt.Sprintf("%sinterfaces:\n%sneighbors:\n%s", formatConfig(n.routers[index], 1+index), &interfaces, &neighbors)
}

// restart gives each measurement new routers, since a link that has failed before would be held down.
func (n *repairNetwork) restart(ctx context.Context) error {
	for _, router := range n.routers {
		router.Stop()
		if err := os.RemoveAll(router.GetStateDirectory()); err != nil {
			return err
		}
	}
	for _, current := range links {
		if err := errors.Join(n.setCarrier(current, true), n.setBridged(current, true)); err != nil {
			return err
		}
	}
	for index, router := range n.routers {
		if err := router.Start(n.options.Executable, n.formatConfig(index), n.onExit); err != nil {
			return err
		}
	}
	return n.options.waitUntil(ctx, n.checkConverged)
}

func (n *repairNetwork) setCarrier(current link, hasCarrier bool) error {
	return errors.Join(
		n.bridges.SetDeviceState(current.getDevice(0), hasCarrier), n.bridges.SetDeviceState(current.getDevice(1), hasCarrier),
	)
}

func (n *repairNetwork) setBridged(current link, isBridged bool) (err error) {
	for side := range current.ends {
		err = errors.Join(err, n.bridges.ConfigureDevice(current.getDevice(side), func(device netlink.Link) error {
			if !isBridged {
				return netlink.LinkSetNoMaster(device)
			}
			return netlink.LinkSetMaster(device, &netlink.Bridge{LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprint("bridge", current.card)}})
		}))
	}
	return err
}

// checkConverged fails until all routers are ready, with BFD Up and the whole table, and the ingress has both paths.
func (n *repairNetwork) checkConverged(ctx context.Context) error {
	for _, router := range n.routers {
		if _, err := router.GetReadyStatus(ctx); err != nil {
			return fmt.Errorf("%s: %w", router.Name, err)
		}
		for slot := range cardCount {
			card, err := router.Client.GetCardStatus(ctx, slot)
			isDown := func(session api.BFDSession) bool { return session.State != api.BFDStateUp }
			if err != nil || card.IPv4PrefixCount < len(n.destinations) || slices.ContainsFunc(card.BFDSessions, isDown) {
				return errors.Join(err, fmt.Errorf("card %d of %s lacks routes or a BFD session", slot, router.Name))
			}
		}
		database, err := router.Client.GetISISDatabase(ctx)
		if err != nil || slices.ContainsFunc(database.LSPs, func(lsp api.LSP) bool { return lsp.Overload }) {
			return errors.Join(err, fmt.Errorf("%s has an LSP with the overload bit", router.Name))
		}
	}
	destination := n.destinations[0]
	entry, err := n.routers[ingress].Client.LookupFIB(ctx, 0, netip.PrefixFrom(destination, destination.BitLen()))
	hop := entry.Resolution
	if err != nil || hop == nil || int(hop.Metric) != firstLink.metric+secondLink.metric || hop.Paths[0].Backup == "" {
		return errors.Join(err, fmt.Errorf("the ingress resolves %s to %+v, expected the core and a backup", destination, hop))
	}
	return nil
}

// countLosses returns how often the iBGP sessions of the routers have ended, and how often they have restarted gracefully.
func countLosses(ctx context.Context, routers []*netns.Router) (flapCount, restartCount uint64, err error) {
	for _, router := range routers {
		summary, err := router.Client.GetBGPSummary(ctx)
		if err != nil {
			return 0, 0, err
		}
		for _, neighbor := range summary.Neighbors {
			if neighbor.AS == routerAS {
				flapCount, restartCount = flapCount+neighbor.FlapCount, restartCount+neighbor.RestartCount
			}
		}
	}
	return flapCount, restartCount, nil
}
