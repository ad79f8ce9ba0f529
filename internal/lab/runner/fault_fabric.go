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

const onlyUDP = "udp"

func init() {
	registerFaults(
		FaultKind{Name: "cut-fabric", ValueName: "[udp]", Target: ProcessTarget, inject: cutFabric, prepare: enableFabricProxies,
			Summary: "cut the fabric, or only its UDP, between the processes and the peer processes (default: all) until healed",
			validate: func(fault Fault, router *topology.Router) error {
				return errors.Join(fault.validateOption(onlyUDP), validatePeers(fault, router))
			}},
		FaultKind{Name: "half-open-fabric", ValueName: "[SERVICE]", Target: ProcessTarget, inject: stallFabricConnections,
			prepare: enableFabricProxies, validate: validatePeers,
			Summary: "silence the established connections of one service (default: all) to the peer processes until healed; new ones work"},
		FaultKind{Name: "slow-fabric", ValueName: "BYTES_PER_SECOND", Target: ProcessTarget, inject: slowFabric, prepare: enableFabricProxies,
			Summary: "limit the TCP streams to each peer process (default: all) until healed",
			validate: func(fault Fault, router *topology.Router) error {
				return errors.Join(validateCount(fault, router), validatePeers(fault, router))
			}},
	)
}

func enableFabricProxies(_ Fault, network *topology.Topology, router *topology.Router) error {
	network.File.Routers[router.Index].Proxied = true
	return nil
}

func validatePeers(fault Fault, router *topology.Router) error {
	_, err := fault.getPeerTarget().resolveProcesses(router, 0)
	return err
}

// validateOption checks a Value that is either empty or option.
func (f Fault) validateOption(option string) error {
	if f.Value != "" && !strings.EqualFold(f.Value, option) {
		return fmt.Errorf("value %q of fault %s is neither empty nor %s", f.Value, f.Kind, option)
	}
	return nil
}

func (f Fault) getPeerTarget() Target { return Target("/" + cmp.Or(f.Peer, SelectAll)) }

func cutFabric(ctx context.Context, i *injection) error {
	return i.impairFabric(ctx, launcher.Impairment{DropsDatagrams: true, WithholdsStreams: i.Value == ""})
}

func stallFabricConnections(ctx context.Context, i *injection) error {
	impairment := launcher.Impairment{WithholdsStreams: true, OnlyEstablished: true}
	if i.Value != "" {
		impairment.Preamble = fmt.Sprintf("%q", strings.ToLower(i.Value)) // The hello names the service in JSON.
	}
	return i.impairFabric(ctx, impairment)
}

func slowFabric(ctx context.Context, i *injection) error {
	bytesPerSecond, err := i.getCount()
	if err != nil {
		return err
	}
	return i.impairFabric(ctx, launcher.Impairment{BytesPerSecond: bytesPerSecond})
}

// impairFabric applies impairment between the target and the peers.
func (i *injection) impairFabric(ctx context.Context, impairment launcher.Impairment) error {
	router := i.router
	sources, sourceErr := i.Target.SelectProcesses(ctx, router)
	peers, peerErr := i.getPeerTarget().SelectProcesses(ctx, router)
	if err := errors.Join(sourceErr, peerErr); err != nil {
		return err
	}
	var pairs [][2]Process
	var paths [][2]string
	for _, source := range sources {
		for _, peer := range peers {
			if source != peer && source != Supervisor && peer != Supervisor {
				pairs = append(pairs, [2]Process{source, peer})
				paths = append(paths, [2]string{router.Name + "/" + source.String(), router.Name + "/" + peer.String()})
			}
		}
	}
	active := router.getLastActive()
	effect := classifyFabricCut(pairs, active, router.Config.Chassis.CardCount)
	if isCut := impairment.DropsDatagrams && impairment.WithholdsStreams; !isCut && effect.Kind != record.Redundant {
		effect = newFabricDegradation(findLostPeers(pairs, active), active) // The router may or may not overcome a partial fault.
	}
	_, parts := i.Target.Split()
	effect.Description = strings.TrimSpace(fmt.Sprintf("%s %s %s %s %s",
		strings.Replace(i.Kind, "-fabric", " fabric", 1), parts, i.getDirection(), cmp.Or(i.Peer, SelectAll), i.Value))
	effect.NonstopRoutingReady = router.wasNonstopRoutingReady()
	i.recordLastingEffect(effect)
	return i.impairPaths(paths, impairment)
}

// findLostPeers returns the other ends of each process in pairs. It omits the pairs of the
// standby, since only the active processor and the cards take part in routing and forwarding.
func findLostPeers(pairs [][2]Process, active Process) map[Process]map[Process]bool {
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
	return lostPeers
}

// newFabricDegradation confines a fault to the cards that lose the active processor and,
// of two cards that lose each other, to the one that loses more peers, or to both.
func newFabricDegradation(lostPeers map[Process]map[Process]bool, active Process) record.Fault {
	effect := record.Fault{Kind: record.Degradation, IsConfined: true}
	for process, peers := range lostPeers {
		for peer := range peers {
			if process != active && (peer == active || len(peers) >= len(lostPeers[peer])) {
				effect.ImpairedCards = effect.ImpairedCards.With(process.GetMember())
			}
		}
	}
	return effect
}

// classifyFabricCut returns the effect of cutting the given pairs of processes.
func classifyFabricCut(pairs [][2]Process, active Process, cardCount int) record.Fault {
	lostPeers := findLostPeers(pairs, active)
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
		return newFabricDegradation(lostPeers, active)
	case isolated == active:
		return record.Fault{Kind: record.Takeover}
	default:
		return record.Fault{Kind: record.CardOutage, Card: isolated.GetMember().Slot()}
	}
}
