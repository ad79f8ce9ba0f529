package session

import (
	"io"
	"math/bits"
	"net/netip"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/recovery"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// simulatedPort is one end of a link.
type simulatedPort struct {
	*simulatedRouter
	simulatedSession
	source   route.SourceID
	remote   *simulatedPort
	cutCount int
	// held lists the connections that wait for the next processor.
	held []*simulatedSocket
	// staleSince is when each route lost the connection that announced it, or 0.
	staleSince [simulatedPrefixCount * simulatedRouterLimit]time.Duration
}

// simulatedSession is the part of a port that dies with the processor.
type simulatedSession struct {
	machine     *machine
	timerTime   time.Time
	sockets     []*simulatedSocket // Indexed by connectionID - 1.
	established *simulatedSocket

	routes, stale, unresolved prefixSet
	replicated                fib.NeighborFamily
	wasUp, isFinished         bool
}

type simulatedSocket struct {
	port        *simulatedPort
	id          connectionID
	remote      *simulatedSocket
	lastArrival time.Duration
	unread      []func(*machine, connectionID)
	isClosed    bool

	advertised                      prefixSet
	maySendEndOfRIB, isEndOfRIBSent bool
}

func (s *simulatedSocket) send(message func(*machine, connectionID)) {
	port := s.port
	s.lastArrival = max(s.lastArrival, port.Now+port.drawLatency())
	port.Schedule(s.lastArrival-port.Now, func() {
		s.remote.unread = append(s.remote.unread, message)
		s.remote.readMessages()
	})
}

func (s *simulatedSocket) readMessages() {
	for ; len(s.unread) > 0 && s.id != 0 && !s.isClosed; s.unread = s.unread[1:] {
		s.port.step(func(m *machine) { s.unread[0](m, s.id) })
	}
}

func (s *simulatedSocket) close(notification *bgp.Notification) {
	if s.isClosed {
		return
	}
	if s.isClosed = true; s == s.port.established {
		s.port.established = nil
		s.port.startStaleCheck()
	}
	if notification != nil {
		s.send(func(m *machine, id connectionID) { m.receiveNotification(id, notification) })
	}
	s.send(func(m *machine, id connectionID) { m.failConnection(id, io.EOF) })
}

func (p *simulatedPort) adopt(state fib.NeighborFamily) {
	p.simulatedSession = simulatedSession{replicated: state, wasUp: state.Up}
	p.routes, p.stale = p.readCard()
	p.unresolved = p.routes
	adoption := Adoption{RecoveryDeadline: state.RecoveryDeadline.Time}
	adoption.Up[route.IPv4], adoption.StaleDeadlines[route.IPv4] = state.Up, state.StaleDeadline.Time
	p.machine = newMachine(Config{
		LocalAS: uint32(1 + p.index), NeighborAS: uint32(1 + p.remote.index), RouterID: p.getAddress(),
		Families: route.NewFamilySet(route.IPv4), GracefulRestart: true, GracePeriod: simulatedGracePeriod,
	}, adoption, p.GetWallTime())
}

func (p *simulatedPort) startSession() {
	p.reportLink()
	for _, socket := range p.held {
		p.attach(socket, (*machine).acceptConnection)
	}
	p.held = nil
}

func (p *simulatedPort) reportLink() {
	link := LinkUp
	if p.cutCount > 0 {
		link = LinkBFDDown
	}
	p.step(func(m *machine) { m.setLink(link) })
}

func (p *simulatedPort) attach(socket *simulatedSocket, register func(*machine, connectionID)) {
	p.sockets = append(p.sockets, socket)
	socket.id = connectionID(len(p.sockets))
	p.step(func(m *machine) { register(m, socket.id) })
	socket.readMessages()
}

func (p *simulatedPort) step(event func(*machine)) {
	if p.machine == nil {
		return
	}
	for _, output := range p.machine.step(p.GetWallTime(), event) {
		p.perform(output)
	}
	if deadline := p.machine.getNextDeadline(); !deadline.IsZero() && deadline != p.timerTime {
		p.timerTime = deadline
		p.Schedule(max(0, deadline.Sub(p.GetWallTime())), func() { p.step(nil) })
	}
	p.advance()
}

func (p *simulatedPort) perform(output effect) {
	switch e := output.(type) {
	case dial:
		dialer := p.machine
		p.Schedule(p.drawLatency(), func() { p.connect(dialer) })
	case sendOpen:
		capability := &e.open.GracefulRestart
		capability.Restarted = p.wasUp && (!p.isRecovered || !p.machine.hasBeenEstablished)
		capability.Forwarding[route.IPv4] = capability.Forwarding[route.IPv4] || p.wasUp
		p.sockets[e.id-1].send(func(m *machine, id connectionID) { m.receiveOpen(id, e.open) })
	case startKeepalives:
		p.sockets[e.id-1].send((*machine).receiveKeepalive)
	case establish:
		p.Trace("connection established", p.index, p.remote.index)
		p.established, p.replicated.Up = p.sockets[e.id-1], true
	case closeConnection:
		p.Trace("connection closed", p.index, p.remote.index, e.reason)
		p.sockets[e.id-1].close(e.notification)
	case retainStale:
		p.stale, p.replicated.StaleDeadline.Time = p.routes, e.deadline
		p.scheduleCardExpiry(e.deadline)
	case reportEndOfRIB:
		p.Trace("End-of-RIB received", p.index, p.remote.index)
		p.removeRoutes(p.stale | p.unresolved)
		p.replicated, p.isFinished = fib.NeighborFamily{Up: true}, true
	case sweepStale:
		p.Trace("stale routes swept", p.index, p.remote.index, e.reason)
		p.removeRoutes(p.stale)
		p.replicated.StaleDeadline = fib.Deadline{}
	case flush:
		p.Trace("session down", p.index, p.remote.index, e.reason)
		p.removeRoutes(p.routes)
		p.replicated, p.isFinished = fib.NeighborFamily{}, true
	}
}

func (p *simulatedPort) connect(dialer *machine) {
	switch {
	case p.machine != dialer:
	case p.cutCount > 0:
		p.step(func(m *machine) { m.failDial(io.ErrClosedPipe) })
	default:
		local := &simulatedSocket{port: p}
		local.remote = &simulatedSocket{port: p.remote, remote: local}
		p.attach(local, (*machine).finishDial)
		p.Schedule(p.drawLatency(), func() {
			if p.remote.machine == nil {
				p.remote.held = append(p.remote.held, local.remote)
			} else {
				p.remote.attach(local.remote, (*machine).acceptConnection)
			}
		})
	}
}

func (p *simulatedPort) removeRoutes(removed prefixSet) {
	p.checkRemoval(removed & p.routes)
	p.routes, p.stale, p.unresolved = p.routes&^removed, p.stale&^removed, p.unresolved&^removed
}

func (p *simulatedPort) export(exported prefixSet) {
	socket, receiver := p.established, p.remote
	if socket == nil {
		return
	}
	if announced, withdrawn := exported&^socket.advertised, socket.advertised&^exported; announced|withdrawn != 0 {
		socket.advertised = exported
		socket.send(func(m *machine, id connectionID) {
			if m.requireEstablished(id, bgp.TypeUpdate) {
				receiver.removeRoutes(withdrawn)
				receiver.addRoutes(announced)
			}
		})
	}
	if (socket.maySendEndOfRIB || p.isRecovered) && !socket.isEndOfRIBSent {
		socket.isEndOfRIBSent = true
		socket.send(func(m *machine, id connectionID) { m.receiveEndOfRIB(id, route.IPv4) })
	}
}

func (p *simulatedPort) addRoutes(added prefixSet) {
	p.routes, p.stale, p.unresolved = p.routes|added, p.stale&^added, p.unresolved&^added
	for bit := range p.staleSince {
		if added&(1<<bit) != 0 {
			p.staleSince[bit] = 0
		}
	}
}

func (p *simulatedPort) observe() recovery.Observation {
	return recovery.Observation{
		Source: p.source, Finished: p.isFinished, Established: p.established != nil, SendsEndOfRIB: true,
		Restarting:    p.machine.checkpoint.Negotiated.Open.GracefulRestart.Restarted,
		ReceivedCount: bits.OnesCount16(uint16(p.routes &^ p.unresolved)), UnresolvedCount: bits.OnesCount16(uint16(p.unresolved)),
	}
}

// getPrefix gives the same bit of each neighbor its own FIB entry.
func (p *simulatedPort) getPrefix(bit int) route.Prefix {
	return route.PrefixFrom(netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(p.source), byte(bit), 0}), 24))
}

func (p *simulatedPort) readCard() (routes, stale prefixSet) {
	table := p.card.AcquireTable()
	defer p.card.ReleaseTable()
	for bit := range p.staleSince {
		entry := table.Get(p.getPrefix(bit))
		if entry.Source == p.source {
			routes |= 1 << bit
		}
		if entry.Stale {
			stale |= 1 << bit
		}
	}
	return routes, stale
}

func (p *simulatedPort) programCard() {
	batch := fib.Batch{Neighbors: []fib.NeighborUpdate{{Source: p.source, State: fib.Neighbor{Address: p.remote.getAddress()}}}}
	batch.Neighbors[0].State.Families[route.IPv4] = p.replicated
	routes, stale := p.readCard()
	for changed := routes ^ p.routes | (stale ^ p.stale); changed != 0; changed &= changed - 1 {
		bit := bits.TrailingZeros16(uint16(changed))
		change := route.Change{Prefix: p.getPrefix(bit)}
		if p.routes&(1<<bit) != 0 {
			change.Entry = route.Entry{Source: p.source, Port: route.PortID(p.source), Stale: p.stale&(1<<bit) != 0}
		}
		batch.Routes = batch.Routes.Append(change)
	}
	if err := p.card.Apply(p.card.GetStatus().Position.GetNext(), batch); err != nil {
		p.ReportViolation("router %d cannot program its card: %v", p.index, err)
	}
}
