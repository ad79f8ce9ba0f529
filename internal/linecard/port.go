package linecard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/wire/route"
)

// port is one of the card's own ports.
type port struct {
	cardlink.Port `handover:"-"`
	// paths holds a BFD session for each family. A family without an informative
	// one depends on the other's.
	paths [route.FamilyCount]path
	// failureCounts counts the failures of whichever session each family depended on.
	failureCounts [route.FamilyCount]uint64
	// neighbors holds the addresses of the port's BGP neighbors.
	neighbors []netip.Addr
	// linkLocal holds the IPv6 addresses of the latest IS-IS adjacency on the device with linkLocalIndex. It outlasts the
	// adjacency, which must await its BFD session after a failure.
	linkLocal      config.Transport
	linkLocalIndex int
	// device is the latest linkState whose deviceIndex was not 0.
	device linkState
	// fault says why the port cannot forward, BFD aside. It is empty if it can.
	fault        string
	loggedReason string
}

// replacePorts makes c.ports match settings. A BFD session continues, with its
// discriminators, unless its endpoints or its port's name change.
func (c *card) replacePorts(settings *cardlink.Settings, histories map[config.Transport]fib.PathHistory) {
	previous := make(map[string]*port, len(c.ports))
	for _, existing := range c.ports {
		previous[existing.Name] = existing
	}
	c.ports = nil
	getDirectory := sync.OnceValue(c.replica.GetDirectory)
	for _, configured := range settings.Ports {
		if configured.Card != c.slot || configured.IsLoopback {
			continue
		}
		var inherited fib.PortHistory
		current := previous[configured.Name]
		if delete(previous, configured.Name); current == nil {
			current, inherited = &port{}, getDirectory().Histories[configured.ID]
		} else {
			inherited = current.getFailureHistory()
		}
		current.configure(configured, settings.Neighbors)
		current.restoreHistories(histories, inherited)
		c.ports = append(c.ports, current)
	}
	for _, removed := range previous {
		removed.configure(cardlink.Port{}, nil)
	}
}

// collectHistories returns the history of each BFD session of c.ports.
func (c *card) collectHistories() map[config.Transport]fib.PathHistory {
	histories := map[config.Transport]fib.PathHistory{}
	for _, existing := range c.ports {
		for family := range existing.paths {
			histories[existing.paths[family].transport] = existing.paths[family].getHistory()
		}
	}
	return histories
}

// getFailureHistory returns what a session with another local endpoint inherits. It
// need not come Up, since the neighbor may not know that endpoint yet.
func (p *port) getFailureHistory() (history fib.PortHistory) {
	for family := range p.paths {
		history[family] = p.paths[family].getHistory()
		history[family].IsUp = false
	}
	return history
}

// restoreHistories keeps a link that has failed from passing for one without BFD. A session that has yet to start continues
// the card's own history of its endpoints, under any port name, or else that of the card's previous process or the port's
// previous card or local endpoint.
func (p *port) restoreHistories(own map[config.Transport]fib.PathHistory, inherited fib.PortHistory) {
	for family := range p.paths {
		current := &p.paths[family]
		if current.session != nil {
			continue
		}
		candidates := inherited[:]
		if history, isOwn := own[current.transport]; isOwn {
			candidates = []fib.PathHistory{history}
		}
		for _, history := range candidates {
			current.restoreHistory(history)
		}
	}
}

func (p *port) configure(configured cardlink.Port, allNeighbors []config.Neighbor) {
	p.Port, p.neighbors = configured, nil
	var transports [route.FamilyCount]config.Transport
	transports[p.getPrimaryFamily()] = p.BFD.Transport
	if p.HasAdjacency() && p.GetFamilies()[route.IPv6] {
		transports[route.FamilyCount-1-p.getPrimaryFamily()] = p.linkLocal // FRR runs no other session for IS-IS on a link with IPv6.
	}
	for _, neighbor := range allNeighbors {
		if neighbor.Port != p.Name {
			continue
		}
		p.neighbors = append(p.neighbors, neighbor.Address)
		// RFC 5881 section 2 asks for a session in each family. The neighbor's transport has the zone.
		if candidate := getStandardBFDTransport(neighbor.Transport.Local.Addr(), neighbor.Transport.Remote.Addr()); candidate.Local.Addr().WithZone("") == p.IPv6.Address &&
			p.BFD.Transport == getStandardBFDTransport(p.IPv4.Address, p.IPv4.Peer) && neighbor.Address.Is6() {
			transports[route.IPv6] = candidate
		}
	}
	// Adding or removing IPv4 changes the primary family, but not the endpoints of its session.
	if primary := p.getPrimaryFamily(); p.BFD.Transport.Local.IsValid() && p.BFD.Transport == p.paths[route.FamilyCount-1-primary].transport {
		slices.Reverse(p.paths[:])
	}
	for family, transport := range transports {
		if p.Host || p.BFD.Disabled {
			transport = config.Transport{}
		}
		p.paths[family].setTransport(transport)
	}
}

func getStandardBFDTransport(local, remote netip.Addr) config.Transport {
	return config.Transport{Local: netip.AddrPortFrom(local, bfd.StandardPort), Remote: netip.AddrPortFrom(remote, bfd.StandardPort)}
}

// getPrimaryFamily returns the family of the path that has the configured BFD transport.
func (p *port) getPrimaryFamily() route.Family {
	if p.IPv6.Peer.IsValid() && !p.IPv4.Peer.IsValid() {
		return route.IPv6
	}
	return route.IPv4
}

// getFailureFlags returns the flag that the fast path reads for each family.
func (p *port) getFailureFlags() (flags [route.FamilyCount]*atomic.Bool) {
	for family := range flags {
		if flags[family] = p.paths[family].failed; !p.paths[family].transport.Local.IsValid() {
			flags[family] = p.paths[p.getPrimaryFamily()].failed
		}
	}
	return flags
}

// selectPath returns the path on which family depends.
func (p *port) selectPath(family route.Family) *path {
	if other := &p.paths[route.FamilyCount-1-family]; !p.paths[family].isInformative() && (other.isInformative() || p.paths[family].session == nil) {
		return other
	}
	return &p.paths[family]
}

// configureSessions starts the BFD sessions or updates their timers. It follows
// replacePorts, which retires the sessions whose endpoints a new one may take over.
func (c *card) configureSessions() (err error) {
	for _, current := range c.ports {
		for family := range current.paths {
			if sessionErr := c.configureSession(current, &current.paths[family]); sessionErr != nil {
				err = errors.Join(err, fmt.Errorf("port %s: %w", current.Name, sessionErr))
			}
		}
	}
	return err
}

func (c *card) configureSession(owner *port, p *path) (err error) {
	parameters := bfd.Parameters{Interval: owner.BFD.Interval, Multiplier: owner.BFD.Multiplier, ControlPlaneIndependent: true}
	if p.session != nil {
		p.session.SetParameters(parameters)
	} else if p.transport.Local.IsValid() && !owner.Disabled {
		owner.fault = c.findFault(owner)
		p.mode, p.loggedState = owner.selectMode(), bfd.Down
		p.session, err = c.engine.AddSession(bfd.SessionConfig{
			Local: p.transport.Local, Remote: p.transport.Remote, Parameters: parameters, Mode: p.mode,
			Failed: p.status.Failed, PathFailed: p.failed,
		})
		p.deviceIndex = 0
	}
	if index := c.applied.devices.Devices[owner.Ethernet.Device].Index; p.session != nil && index != 0 && index != p.deviceIndex {
		if err = p.session.SetDevice(index); err == nil {
			p.deviceIndex = index
		}
	}
	return err
}

// findFault returns why the card cannot forward on p, BFD aside, or "".
func (c *card) findFault(p *port) string {
	switch _, isOpen := c.plane.GetPortCounters(p.ID); {
	case p.Disabled:
		return "disabled"
	case !c.availability.isInService():
		return "card is out of service"
	case isOpen:
		return c.applied.getLinkFault(&p.Port)
	default:
		return cmp.Or(c.applied.getLinkFault(&p.Port), "cannot open the endpoint")
	}
}

// findBFDFault returns a reason if the configured BFD session cannot run, since no failure would then be detected.
func (p *port) findBFDFault() string {
	if primary := &p.paths[p.getPrimaryFamily()]; primary.session == nil && primary.transport.Local.IsValid() {
		return "cannot open the BFD endpoint"
	}
	return ""
}

func (p *port) selectMode() bfd.Mode {
	switch {
	case p.Disabled:
		return bfd.Disabled
	case p.fault == "":
		return bfd.Enabled
	default:
		return bfd.ForcedDown
	}
}

// readPaths lets BFD signal the port's fault, and counts the new failures.
func (p *port) readPaths() {
	for family := range p.paths {
		p.paths[family].readStatus(p.selectMode())
	}
	for _, family := range route.Families {
		p.failureCounts[family] += p.selectPath(family).newFailureCount
	}
}

// updatePaths follows readPaths, and decides which paths are in use. It returns the time
// at which it must be called again, or zero.
func (p *port) updatePaths(isInService bool, sessions sessionView, now monotonic.Time) (next monotonic.Time) {
	for _, family := range route.Families {
		current := &p.paths[family]
		next = monotonic.GetEarlierDeadline(next, current.applyResumeDeadline(now))
		next = monotonic.GetEarlierDeadline(next, current.damper.update(pathEvent{
			status: current.status, hasNewFailure: current.newFailureCount > 0, isLocalFault: !isInService,
			hasBGPSession: func() bool { return p.hasBGPSession(current, sessions, now) },
		}, now))
	}
	return next
}

func (p *port) getState() cardlink.PortState {
	state := cardlink.PortState{Name: p.Name, Down: p.fault != ""}
	for _, family := range route.Families {
		state.Paths[family] = p.selectPath(family).getState(p.failureCounts[family])
		state.History[family] = p.paths[family].getHistory()
	}
	return state
}

// getDownFamilies returns the families that the port does not forward.
func (p *port) getDownFamilies() (families route.FamilySet) {
	for _, family := range route.Families {
		families[family] = p.fault != "" || p.selectPath(family).damper.isDown
	}
	return families
}

// getDownReason says why the port does not forward one or both families, or returns "".
func (p *port) getDownReason() string {
	if p.fault != "" || p.selectPath(route.IPv4) == p.selectPath(route.IPv6) {
		return cmp.Or(p.fault, p.selectPath(route.IPv4).getDownReason())
	}
	var reasons []string
	for _, family := range route.Families {
		if reason := p.paths[family].getDownReason(); reason != "" {
			reasons = append(reasons, family.String()+": "+reason)
		}
	}
	return strings.Join(reasons, "; ")
}

// getBFDPeer returns the address by which the operator knows the session of family.
func (p *port) getBFDPeer(family route.Family) netip.Addr {
	if p.linkLocal.Remote.IsValid() && p.paths[family].transport == p.linkLocal {
		return p.linkLocal.Remote.Addr().WithZone("")
	}
	return p.GetLinkAddress(family).Peer
}

// logChanges warns if the port is down because its Ethernet device is absent or unusable, which suggests a mistake in the config.
func (p *port) logChanges(logger *slog.Logger, device kernelnet.Device) {
	for _, family := range route.Families {
		p.paths[family].logChange(logger, p.Name, p.getBFDPeer(family))
	}
	if reason := p.getDownReason(); reason != p.loggedReason {
		p.loggedReason = reason
		log := logger.Info
		if reason != "" && reason == device.Fault && device.Index == 0 {
			log = logger.Warn
		}
		log("port state changed", "port", p.Name, "state", cmp.Or(reason, "up"))
	}
}
