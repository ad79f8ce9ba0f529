package backbonebench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/lab/netns"
	"nsfr/internal/platform/wait"
)

const (
	// minRouterCount gives the area a second site.
	minRouterCount   = 40
	cardPollInterval = time.Millisecond
)

// convergenceNetwork is one real router in an emulated area.
type convergenceNetwork struct {
	options   Options
	area      *area
	router    *netns.Router
	neighbors []*areaNeighbor
}

// RunConvergence measures how soon all cards of one router have the routes of an area of routerCount routers,
// from the arrival of the LSPs at its neighbors.
func RunConvergence(ctx context.Context, options Options, routerCount int) (results []Result, err error) {
	if routerCount < minRouterCount {
		return nil, fmt.Errorf("the router count is %d, expected at least %d", routerCount, minRouterCount)
	}
	n := &convergenceNetwork{options: options}
	if n.area, err = newArea(routerCount, options.Seed); err != nil {
		return nil, err
	}
	err = runInNetwork(ctx, options, func(ctx context.Context, network *netns.Network, onExit func(error)) error {
		if err := n.start(ctx, network, onExit); err != nil {
			return err
		}
		results, err = n.measureCases(ctx)
		return err
	})
	return results, err
}

func (n *convergenceNetwork) start(ctx context.Context, network *netns.Network, onExit func(error)) (err error) {
	if n.router, err = network.AddRouter("edge"); err != nil {
		return err
	}
	far, err := network.AddNode("area")
	if err != nil {
		return err
	}
	text := formatConfig(n.router, n.area.root) + "interfaces:\n"
	for index, current := range n.area.uplinks {
		device, address := fmt.Sprint("uplink", index), netip.AddrFrom4([4]byte{10, 0, byte(index), 0})
		text += fmt.Sprintf("  - {name: %[1]s, device: %[1]s, card: %[2]d, ipv4: %[3]s/31, bfd: {disabled: true}, isis: {metric: %[4]d}}\n",
			device, 1+index, address.Next(), current.metric)
		err := errors.Join(network.Connect(far, n.router.Namespace, device), far.AddAddress(device, netip.PrefixFrom(address, 31)))
		if err != nil {
			return err
		}
		var neighbor *areaNeighbor
		err = far.Call(func() (err error) {
			neighbor, err = newAreaNeighbor(current, n.area.root, device, address)
			return err
		})
		if err != nil {
			return err
		}
		n.neighbors = append(n.neighbors, neighbor)
		go neighbor.run(ctx)
	}
	if err := n.router.Start(n.options.Executable, text, onExit); err != nil {
		return err
	}
	return n.options.waitUntil(ctx, func(ctx context.Context) error {
		_, err := n.router.GetReadyStatus(ctx)
		return err
	})
}

func (n *convergenceNetwork) measureCases(ctx context.Context) ([]Result, error) {
	a, random := n.area, rand.New(rand.NewPCG(n.options.Seed, 1))
	results := []Result{
		{Name: "whole-database"}, {Name: "link-failure"}, {Name: "link-return"}, {Name: "core-failure"}, {Name: "core-return"},
	}
	var nodes []int
	for node := 1; a.isEmulated(node); node++ {
		nodes = append(nodes, node)
	}
	if err := n.measureFlooding(ctx, nodes, &results[0]); err != nil {
		return nil, err
	}
	for range n.options.RoundCount {
		index := a.drawUsedLink(random)
		failedCore := a.links[index].ends[1]
		for caseIndex, isAffected := range []func(other int) bool{
			func(other int) bool { return other == index },
			func(other int) bool { return slices.Contains(a.links[other].ends[:], failedCore) },
		} {
			for step, isCut := range []bool{true, false} {
				if err := n.measureFlooding(ctx, a.setLinks(isAffected, isCut), &results[1+2*caseIndex+step]); err != nil {
					return nil, err
				}
			}
		}
	}
	return results, nil
}

// drawUsedLink returns a link between two core routers whose loss changes a cost, and whose second end is not next to the root.
func (a *area) drawUsedLink(random *rand.Rand) (index int) {
	costs := a.computeCosts()
	for _, index = range random.Perm(len(a.links)) {
		current := &a.links[index]
		isUplink := func(own uplink) bool { return own.core == current.ends[1] }
		if !a.isCore(current.ends[1]) || slices.ContainsFunc(a.uplinks, isUplink) {
			continue
		}
		current.isCut = true
		isUsed := !maps.Equal(costs, a.computeCosts())
		current.isCut = false
		if isUsed {
			break
		}
	}
	return index
}

// isCore relies on the generator, in which only a core router is the first end of a link.
func (a *area) isCore(node int) bool {
	return a.isEmulated(node) && slices.ContainsFunc(a.links, func(current areaLink) bool { return current.ends[0] == node })
}

// setLinks returns the ends of the links that it has changed.
func (a *area) setLinks(isAffected func(index int) bool, isCut bool) (nodes []int) {
	for index := range a.links {
		if isAffected(index) {
			a.links[index].isCut = isCut
			nodes = append(nodes, a.links[index].ends[:]...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(nodes)))
}

// measureFlooding floods new LSPs of nodes. It times the last change of any card before the routes are right and quiet.
func (n *convergenceNetwork) measureFlooding(ctx context.Context, nodes []int, result *Result) error {
	var lsps [][]byte
	for _, node := range nodes {
		lsps = append(lsps, n.area.encodeLSP(node))
	}
	ctx, cancel := context.WithTimeout(ctx, n.options.Timeout)
	defer cancel()
	count, err := n.countCardChanges(ctx)
	start := time.Now()
	for _, neighbor := range n.neighbors {
		select {
		case neighbor.injected <- lsps:
		case <-ctx.Done():
		}
	}
	changeTime := start
	if err == nil {
		err = wait.Poll(ctx, cardPollInterval, func() error {
			latest, err := n.countCardChanges(ctx)
			if err == nil && latest != count {
				count, changeTime = latest, time.Now()
			}
			if err != nil || changeTime.Equal(start) || time.Since(changeTime) < quietTime {
				return errors.Join(err, errors.New("the cards have not changed, or are still changing"))
			}
			return n.checkCosts(ctx)
		})
	}
	if err != nil {
		return fmt.Errorf("case %s: %w", result.Name, err)
	}
	result.addMeasurement(n.options, changeTime.Sub(start))
	return nil
}

func (n *convergenceNetwork) countCardChanges(ctx context.Context) (count uint64, err error) {
	for slot := range cardCount {
		card, err := n.router.Client.GetCardStatus(ctx, slot)
		if err != nil {
			return 0, err
		}
		count += card.NextHopChangeCount + card.FIBChangeCount
	}
	return count, nil
}

// checkCosts looks each loopback up on one of the cards.
func (n *convergenceNetwork) checkCosts(ctx context.Context) error {
	costs := n.area.computeCosts()
	for node := 1; n.area.isEmulated(node); node++ {
		address, actual := getLoopback(node), 0
		entry, err := n.router.Client.LookupFIB(ctx, node%cardCount, netip.PrefixFrom(address, address.BitLen()))
		if err == nil && entry.Resolution != nil {
			actual = int(entry.Resolution.Metric)
		}
		if actual != costs[address] {
			return errors.Join(err, fmt.Errorf("a card has the cost %d for %s, expected %d", actual, address, costs[address]))
		}
	}
	return nil
}
