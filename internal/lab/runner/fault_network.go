package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"nsfr/internal/lab/launcher"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

const (
	cutFabricKind = "cut-fabric"
	cutLinkKind   = "cut-link"
)

func init() {
	registerFaults(
		FaultKind{Name: cutFabricKind, Target: ProcessTarget, inject: cutFabric,
			Summary: "cut the fabric between the processes and the peer processes (default: all) until healed",
			validate: func(fault Fault, router *topology.Router) error {
				_, err := fault.getPeerTarget().resolveProcesses(router, 0)
				return err
			}},
		FaultKind{Name: cutLinkKind, Target: PortTarget, inject: cutLinks,
			Summary: "drop BGP, BFD and packets on the link until healed"},
	)
}

// EnableProxies sets Proxied wherever the fault cuts a path, in the file from
// which network was expanded. The change applies when the file is expanded again.
func (f Fault) EnableProxies(network *topology.Topology) error {
	routers, err := f.Target.SelectRouters(network)
	for _, router := range routers {
		switch strings.ToLower(f.Kind) {
		case cutFabricKind:
			network.File.Routers[router.Index].Proxied = true
		case cutLinkKind:
			ports, err := f.Target.SelectPorts(router)
			if err != nil {
				return err
			}
			for _, port := range ports {
				if port.Link != nil {
					network.File.Links[slices.Index(network.Links, port.Link)].Proxied = true
				}
			}
		}
	}
	return err
}

func (f Fault) getPeerTarget() Target { return Target("/" + cmp.Or(f.Peer, SelectAll)) }

func (f Fault) getDirection() string {
	if f.OneWay {
		return "->"
	}
	return "<->"
}

func cutFabric(ctx context.Context, i *injection) error {
	router := i.router
	sources, sourceErr := i.Target.SelectProcesses(ctx, router)
	peers, peerErr := i.getPeerTarget().SelectProcesses(ctx, router)
	if err := errors.Join(sourceErr, peerErr); err != nil {
		return err
	}
	var pairs [][2]Process
	for _, source := range sources {
		for _, peer := range peers {
			if source != peer && source != Supervisor && peer != Supervisor {
				pairs = append(pairs, [2]Process{source, peer})
			}
		}
	}
	_, parts := i.Target.Split()
	effect := classifyFabricCut(pairs, router.getLastActive(), router.Config.Chassis.CardCount)
	effect.Description = fmt.Sprintf("cut fabric %s %s %s", parts, i.getDirection(), cmp.Or(i.Peer, SelectAll))
	i.recordLastingEffect(effect)
	for _, pair := range pairs {
		if err := i.cutPath(router.Name+"/"+pair[0].String(), router.Name+"/"+pair[1].String()); err != nil {
			return err
		}
	}
	return nil
}

// classifyFabricCut returns the effect of cutting the given pairs of processes.
func classifyFabricCut(pairs [][2]Process, active Process, cardCount int) record.Fault {
	// Only the active processor and the cards take part in routing and forwarding.
	lostPeers := map[Process]map[Process]bool{}
	for _, pair := range pairs {
		if slices.Contains(pair[:], 1-active) {
			continue
		}
		for side, process := range pair {
			if lostPeers[process] == nil {
				lostPeers[process] = map[Process]bool{}
			}
			lostPeers[process][pair[1-side]] = true
		}
	}
	if len(lostPeers) == 0 {
		if slices.ContainsFunc(pairs, func(pair [2]Process) bool { return slices.Contains(pair[:], active) }) {
			return record.Fault{Kind: record.StandbyOutage}
		}
		return record.Fault{Kind: record.Redundant}
	}
	isolated, endCount := active, 0
	for process, peers := range lostPeers {
		endCount += len(peers)
		if len(peers) > len(lostPeers[isolated]) {
			isolated = process
		}
	}
	switch {
	case len(lostPeers[isolated]) < cardCount || endCount > 2*cardCount:
		return record.Fault{Kind: record.Degradation}
	case isolated == active:
		return record.Fault{Kind: record.Takeover}
	default:
		return record.Fault{Kind: record.CardOutage, Card: isolated.GetMember().Slot()}
	}
}

// cutPath cuts a proxied path until the fault heals.
func (i *injection) cutPath(from, to string) error {
	directions := [][2]string{{from, to}}
	if !i.OneWay {
		directions = append(directions, [2]string{to, from})
	}
	for _, direction := range directions {
		setCut := func(enabled bool) error {
			return i.lab.launcher.SetCut(launcher.Cut{From: direction[0], To: direction[1], Enabled: enabled})
		}
		if err := setCut(true); err != nil {
			return err
		}
		i.addRepair(func() error { return setCut(false) })
	}
	return nil
}

func cutLinks(_ context.Context, i *injection) error {
	ports, err := i.Target.SelectPorts(i.router.Router)
	for _, port := range ports {
		i.recordLastingEffect(record.Fault{
			Kind: record.LinkCut, Port: port.Name, Description: fmt.Sprintf("cut link %s %s", i.getDirection(), port.Name),
		})
		switch {
		case port.Link != nil:
			err = i.cutPath(i.router.Name, port.Name)
		case i.OneWay:
			err = fmt.Errorf("one_way needs a link between two routers, and %s is an emulated neighbor", port.Name)
		default:
			err = i.lab.setNeighborCut(port.Neighbor, true)
			i.addRepair(func() error { return i.lab.setNeighborCut(port.Neighbor, false) })
		}
		if err != nil {
			break
		}
	}
	return err
}
