package processor

import (
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

const (
	// unreachableTimeout is how long a session outlives the route to its neighbor's loopback, so that
	// the IGP's convergence resets none. Its paths are unusable as soon as their next hops are.
	unreachableTimeout = 5 * time.Second
	// igpSettleTime without a newly reachable loopback neighbor shows which of them a starting router must await.
	igpSettleTime           = time.Second
	convergencePollInterval = 100 * time.Millisecond
)

// getNeighborLink returns the link on which a session depends. That of a loopback neighbor is the IGP's route.
// The loss of its card only ends the connection, since the other cards keep forwarding.
func (a *active) getNeighborLink(cards []cardlink.CardState, current *layout, configured *config.Neighbor) link {
	port := current.ports[configured.Port]
	if !port.IsLoopback {
		return getLink(cards, port).forNeighbor(configured.Address)
	}
	state := cardlink.PortState{Name: port.Name, Down: a.igp.isLinkDown(configured.Address)}
	return link{PortState: state, isLoopback: true}.forNeighbor(configured.Address)
}

// isLinkDown reports whether the IGP has lacked a route to a loopback neighbor for unreachableTimeout.
func (g *igp) isLinkDown(address netip.Addr) bool {
	lossTime, isReachable := g.nextHops.Load().FindLossTime(address)
	return !isReachable && time.Since(lossTime) >= unreachableTimeout
}

// findNextSessionDeadline returns the next time at which unreachableTimeout ends for a neighbor, or zero.
func (g *igp) findNextSessionDeadline() (next time.Time) {
	for _, address := range g.active.topology.Load().listLoopbackNeighbors() {
		lossTime, _ := g.nextHops.Load().FindLossTime(address)
		if deadline := lossTime.Add(unreachableTimeout); time.Now().Before(deadline) {
			next = wait.GetEarlierDeadline(next, deadline)
		}
	}
	return next
}

func (l *layout) listLoopbackNeighbors() (addresses []netip.Addr) {
	for _, configured := range l.config.Neighbors {
		if configured.IsLoopback() {
			addresses = append(addresses, configured.Address)
		}
	}
	return addresses
}

// reportConvergence ends the overload of a start without a FIB, once the cards hold the routes of the loopback neighbors.
func (g *igp) reportConvergence() {
	a := g.active
	for a.waitForSignal(g.instanceStarted) {
		for progress := new(startProgress); !g.hasInternalRoutes(progress, time.Now()); {
			if wait.Sleep(a.ctx, convergencePollInterval) != nil {
				return
			}
		}
		if a.rib.Sync(a.ctx) != nil {
			return
		}
		g.mutex.Lock()
		if g.instance != nil {
			g.instance.SetBGPConverged(true)
		}
		g.mutex.Unlock()
		g.active.igpInputChanged.Notify()
	}
}

// startProgress is what a starting router has seen of the network.
type startProgress struct {
	// reachableCount is the most loopback neighbors that it has reached at once.
	reachableCount int
	// settledAt is zero until it has had the database and a route.
	settledAt time.Time
}

// hasInternalRoutes waits for no disabled or unreachable neighbor. In a network that starts as a whole, the overload itself hides some.
// Nor does it wait for a quiet network, since each router there that clears its bit would delay all others.
func (g *igp) hasInternalRoutes(progress *startProgress, now time.Time) bool {
	g.mutex.Lock()
	isStarting := g.instance != nil && g.instance.IsStarting()
	isSynchronized := isStarting && g.instance.IsSynchronized()
	g.mutex.Unlock()
	current := g.active.topology.Load()
	addresses := slices.DeleteFunc(current.listLoopbackNeighbors(), func(address netip.Addr) bool {
		return current.config.FindNeighbor(address).Disabled
	})
	if !isStarting || len(addresses) == 0 {
		return true
	}
	isResolved := func(hop fib.NextHop) bool { return len(hop.Paths) > 0 }
	// A neighbor's LSP may list this router much later than their adjacency came up.
	if !isSynchronized || !slices.ContainsFunc(g.active.programmer.ListNextHops(), isResolved) {
		return false
	}
	reachable := slices.DeleteFunc(addresses, func(address netip.Addr) bool {
		_, isReachable := g.nextHops.Load().FindLossTime(address)
		return !isReachable
	})
	if progress.settledAt.IsZero() || len(reachable) > progress.reachableCount {
		*progress = startProgress{len(reachable), now.Add(igpSettleTime)}
	}
	isAwaited := func(address netip.Addr) bool { return !hasSentTables(current.neighbors[address].peer.GetStatus()) }
	return !now.Before(progress.settledAt) && !slices.ContainsFunc(reachable, isAwaited)
}

// hasSentTables expects End-of-RIB only from a neighbor with the graceful restart capability.
func hasSentTables(status session.Status) bool {
	for _, family := range status.Families {
		if family.Up && !family.EndOfRIBReceived && status.Negotiated.GracefulRestart {
			return false
		}
	}
	return status.State == session.StateEstablished
}

// appendRecursiveNextHops appends those of the FIB stream in the RIB's form.
func (a *active) appendRecursiveNextHops(ports []rib.Port) []rib.Port {
	for _, hop := range a.programmer.ListNextHops() {
		isResolved := len(hop.Paths) > 0
		ports = append(ports, rib.Port{
			ID: hop.ID, Up: isResolved, Prefix: hop.Prefix, Cost: hop.Cost, IsCovered: hop.IsWithdrawn && isResolved,
		})
	}
	return ports
}

// listRoutes returns the configured routes, and one to the host port for each loopback address without one.
func (l *layout) listRoutes() []config.Route {
	routes := l.config.Routes
	for _, prefix := range l.config.Loopback.ListPrefixes() {
		if !slices.ContainsFunc(routes, func(configured config.Route) bool { return configured.Prefix == prefix }) {
			routes = append(slices.Clip(routes), config.Route{Prefix: prefix})
		}
	}
	return routes
}

// getLoopbackForwarding returns the F bits toward a loopback neighbor, whose traffic any card forwards. The caller holds n.mutex.
func (n *neighbor) getLoopbackForwarding() route.FamilySet {
	if n.stream != nil {
		return n.negotiated.Families
	}
	return n.adopted.Up
}
