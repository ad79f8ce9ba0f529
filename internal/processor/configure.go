package processor

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// topology is one applied layout with its sessions. It is immutable.
type topology struct {
	*layout
	neighbors      map[netip.Addr]*neighbor
	pacedNeighbors map[netip.Addr]bool
}

// applyConfig applies a committed config. It resets only the sessions for which
// config.GetResetReason gives a reason.
func (a *active) applyConfig(compiled compiledConfig) {
	a.changeLayout(compiled, assignLayout(compiled, a.programmer.GetDirectory(), a.topology.Load().layout))
	a.reporter.Configure(compiled.BMP.Stations)
}

// changeLayout applies next, which is a layout of compiled. The caller holds configMutex.
func (a *active) changeLayout(compiled compiledConfig, next *layout) {
	previous := a.topology.Load()
	a.restrictExport(compiled, a.programmer.GetDirectory().SelectedRevision)
	var reconfigurations []func()
	for address, neighbor := range previous.neighbors {
		if next.keepsNeighbor(previous.layout, address) {
			reconfigurations = append(reconfigurations, neighbor.prepareCommit(previous.layout, next))
		}
	}
	a.removeNeighbors(previous, next)

	a.mutex.Lock()
	a.applyLayout(next, a.programmer.GetDirectory())
	a.startSessions(next, inheritance{})
	a.mutex.Unlock()

	for _, reconfigure := range reconfigurations {
		reconfigure()
	}
	if compiled.selectsLike(previous.config.revision) && maps.Equal(next.portIDs, previous.portIDs) && maps.Equal(next.sources, previous.sources) &&
		a.programmer.GetDirectory().SelectedRevision == previous.config.revision {
		a.confirmSelected(compiled.revision) // A successor need not defer advertisement either.
	}
	a.logger.Info("config applied", "revision", compiled.revision)
}

// removalTimeout bounds the wait for the replacement of removed routes, which may need the evaluation of
// new policies. The rest of the commit and its rollback must not wait for that. Selection replaces them anyway.
const removalTimeout = 2 * time.Second

func (a *active) waitForRemovedRoutes() {
	ctx, cancel := context.WithTimeout(a.ctx, removalTimeout)
	defer cancel()
	_ = a.rib.Sync(ctx) // It fails only at the timeout or the end of the epoch.
}

// maxCeaseWaitTime bounds how long the tables wait for a card to take the Cease of a removed neighbor.
const maxCeaseWaitTime = 500 * time.Millisecond

// removeNeighbors ends the sessions that next does not keep, and takes them out of the cards'
// directory, which reserves their sources. Their routes go in one step with all other changes of the tables.
func (a *active) removeNeighbors(previous *topology, next *layout) {
	var removed []*neighbor
	var shutdowns sync.WaitGroup
	for address, neighbor := range previous.neighbors {
		if !next.keepsNeighbor(previous.layout, address) {
			removed = append(removed, neighbor)
			neighbor.routes.PrepareRemoval()
			shutdowns.Go(func() { neighbor.peer.Shutdown(bgp.PeerDeconfigured) })
		}
	}
	if len(removed) == 0 {
		return
	}
	ended := make(chan struct{})
	go func() { shutdowns.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(maxCeaseWaitTime):
	}
	a.mutex.Lock()
	a.configureTables(next)
	a.mutex.Unlock()
	<-ended
	if a.waitForRemovedRoutes(); a.ctx.Err() == nil {
		for _, neighbor := range removed {
			neighbor.releaseSource()
		}
	}
}

// configureTables applies next to the tables, and returns the ports that it gave them. The caller holds a.mutex.
func (a *active) configureTables(next *layout) []rib.Port {
	ports := a.listRIBPorts(next.ports)
	if err := a.tables.setLayout(next, ports); err != nil {
		a.logger.Error("cannot apply the whole config", "error", err)
	}
	return ports
}

// applyLayout configures the cards, the tables and the standby. The caller holds a.mutex.
func (a *active) applyLayout(next *layout, directory fib.Directory) {
	a.bandwidth.SetMbps(next.config.BGP.TotalBandwidthMbps)
	a.programmer.Configure(next.cardSettings)
	for source, state := range directory.Neighbors {
		if next.sources[state.Address] != source {
			a.programmer.UpdateNeighbors(fib.NeighborUpdate{Source: source})
		}
	}
	a.replication.SetPorts(a.configureTables(next))
	a.replication.SetLayout(next.describe(), next.config.BGP.HasNonstopRouting())
}

// startSessions publishes the topology of current, with a new session for each
// neighbor that has none. The caller holds a.mutex.
func (a *active) startSessions(current *layout, inherited inheritance) {
	previous := a.topology.Load()
	next := &topology{layout: current, neighbors: map[netip.Addr]*neighbor{}, pacedNeighbors: map[netip.Addr]bool{}}
	cards := a.programmer.GetCards()
	var added []*neighbor
	var entries []fib.NeighborUpdate
	for index := range current.config.Neighbors {
		configured := &current.config.Neighbors[index]
		address, port := configured.Address, current.ports[configured.Port]
		next.pacedNeighbors[address] = port.BGPBandwidthMbps > 0
		if previous != nil && current.keepsNeighbor(previous.layout, address) {
			next.neighbors[address] = previous.neighbors[address]
		} else {
			n := a.newNeighbor(current, configured, a.getNeighborLink(cards, current, configured), inherited)
			n.createSession(current.config)
			next.neighbors[address], added, entries = n, append(added, n), append(entries, fib.NeighborUpdate{Source: n.source, State: n.replicated})
		}
	}
	if len(entries) > 0 {
		a.programmer.UpdateNeighbors(entries...)
	}
	replaced := a.topology.Swap(next) // A session uses it from its first event on.
	for _, n := range added {
		n.peer.Start()
		for _, family := range route.Families {
			n.scheduleExpiryPreparation(family)
		}
	}
	if replaced != nil && !maps.Equal(replaced.pacedNeighbors, next.pacedNeighbors) {
		a.bandwidth.RestartWaits()
	}
	a.updateLinks()
	a.igpInputChanged.Notify()
}

// watchPorts gives the cards' reports to the RIB and the standby until the epoch ends.
func (a *active) watchPorts() {
	for a.waitForSignal(a.portsChanged) {
		a.prioritizeImminentExpiries()
		a.mutex.Lock()
		ports := a.listRIBPorts(a.tables.layout.ports)
		a.rib.SetPorts(ports)
		a.replication.SetPorts(ports)
		a.mutex.Unlock()
	}
}

// hasGracefulRestart reports whether any neighbor may retain routes through a takeover.
func (c compiledConfig) hasGracefulRestart() bool {
	return *c.BGP.GracefulRestart || slices.ContainsFunc(c.Neighbors, func(n config.Neighbor) bool { return *n.GracefulRestart })
}
