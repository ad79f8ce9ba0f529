// Package adjacency is the IS-IS adjacency of one point-to-point port: hellos, the three-way handshake
// (RFC 5303) and the hold timer. It runs on the line card, so that a neighbor does not notice the loss of a processor.
//
// A [Machine] has no sockets, goroutines or clock. Its owner calls [Machine.Advance] after any other
// method and at the deadline that Advance returned, sends the hello, and reports [Machine.GetAdjacency].
//
// Without a processor nobody floods or reroutes. The machine then keeps an adjacency that is Up and forms
// none. Its hellos promise no more than the remaining grace period, at whose end the adjacency is Down.
//
// A BFD failure ends the adjacency at once. The handshake may then complete again, because many routers run BFD
// only with an adjacency, but the result is marked AwaitsBFD and stays out of the topology (RFC 5882 section 4.1).
package adjacency

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// minHelloGap limits the hellos that events trigger, whatever a neighbor sends.
const minHelloGap = 10 * time.Millisecond

// Config holds the parameters of one port.
type Config struct {
	SystemID isis.SystemID
	// CircuitID is unique within the router. A change of it or of SystemID ends the adjacency.
	CircuitID uint32
	isis.Addressing
	Key string
	// HelloInterval is the longest time between hellos. HoldTime is rounded up to seconds.
	HelloInterval, HoldTime time.Duration
	// PaddedSize is the size of hellos until the adjacency is Up, so that none forms over a link with a smaller MTU.
	PaddedSize int
	// ReverseMetric is that of the hellos.
	ReverseMetric uint32
}

// Link is the condition of the port.
type Link uint8

const (
	// LinkDown means that the port is disabled or has no carrier, or that the card is out of service.
	LinkDown Link = iota
	// LinkFailed lasts from a BFD failure until BFD is Up again.
	LinkFailed
	// LinkHeldDown means that BFD is Up, but the card avoids the link because it is unstable.
	LinkHeldDown
	// LinkUp means that the port forwards.
	LinkUp
)

// Machine is the adjacency of one port. The zero value has a processor and a link that is down.
type Machine struct {
	config Config
	state  State
}

// State is everything that a [Machine] holds besides its config. It can be encoded as JSON, and continued in another process.
type State struct {
	Link Link
	// Adjacency lacks the flags that follow from Link.
	Adjacency isis.Adjacency
	// NeighborCircuitID is from the neighbor's latest hello, and nil if that had none.
	NeighborCircuitID *uint32
	// ChangedAt is the time of the latest change of Adjacency.State, and Reason its cause.
	ChangedAt time.Time
	Reason    string

	HoldDeadline time.Time
	// GraceDeadline is zero while the card has a processor.
	GraceDeadline time.Time
	// NextHelloAt is zero if a hello is due as soon as minHelloGap allows.
	NextHelloAt, LastHelloAt time.Time

	Drops isis.DropCounters
	// LastDrop is the error of the latest discarded PDU.
	LastDrop string
}

// GetState returns a copy of the state.
func (m *Machine) GetState() State { return m.state }

// Restore returns a machine that continues from state.
func Restore(config Config, state State) *Machine { return &Machine{config: config, state: state} }

// GetAdjacency returns the report for the processor.
func (m *Machine) GetAdjacency() isis.Adjacency {
	adjacency := m.state.Adjacency
	if adjacency.State == isis.Up {
		adjacency.AwaitsBFD, adjacency.IsHeldDown = m.state.Link == LinkFailed, m.state.Link == LinkHeldDown
	}
	return adjacency
}

// Configure replaces the config.
func (m *Machine) Configure(config Config, now time.Time) {
	if config.SystemID != m.config.SystemID || config.CircuitID != m.config.CircuitID {
		m.setState(isis.Down, "the system ID or circuit ID changed", now)
	}
	if !reflect.DeepEqual(config, m.config) {
		m.config, m.state.NextHelloAt = config, time.Time{}
	}
}

// SetLink reports the condition of the port.
func (m *Machine) SetLink(link Link, now time.Time) {
	if link == m.state.Link {
		return
	}
	m.state.Link, m.state.NextHelloAt = link, time.Time{}
	switch link {
	case LinkDown:
		m.setState(isis.Down, "the port is down", now)
	case LinkFailed:
		m.setState(isis.Down, "BFD failed", now)
	}
}

// SetGraceDeadline reports the loss of the processor with the end of the grace period, or its return with the zero time.
func (m *Machine) SetGraceDeadline(deadline, now time.Time) {
	m.applyDeadlines(now)
	if !deadline.Equal(m.state.GraceDeadline) {
		m.state.GraceDeadline, m.state.NextHelloAt = deadline, time.Time{}
	}
}

// Receive handles a PDU from the port, and reports whether the owner must pass it on to the processor.
// It counts what it discards.
func (m *Machine) Receive(data []byte, now time.Time) (isForProcessor bool) {
	m.applyDeadlines(now)
	switch isis.GetType(data) {
	case isis.TypeLSP, isis.TypeCSNP, isis.TypePSNP:
		if m.state.Adjacency.State != isis.Up {
			m.state.Drops.Rejected++
		}
		return m.state.Adjacency.State == isis.Up
	}
	pdu, err := isis.Decode(data, m.config.Key)
	if err == nil {
		err = m.receiveHello(pdu.(*isis.Hello), now)
	}
	if err != nil {
		m.state.Drops.CountError(err)
		m.state.LastDrop = err.Error()
	}
	return false
}

func (m *Machine) receiveHello(hello *isis.Hello, now time.Time) error {
	families := m.config.Families
	for family := range families {
		families[family] = families[family] && hello.Families[family]
	}
	// RFC 5303 section 3.2: a neighbor without the handshake is assumed to hear this router.
	threeWay := isis.ThreeWay{State: isis.Initializing}
	if hello.ThreeWay != nil {
		threeWay = *hello.ThreeWay
	} else if m.state.Adjacency.State == isis.Up && hello.Source == m.state.Adjacency.Neighbor {
		threeWay.State = isis.Up
	}
	switch {
	case m.state.Link == LinkDown:
		return nil
	case hello.Source == m.config.SystemID:
		return fmt.Errorf("the hello has this router's system ID %s", hello.Source)
	case threeWay.HasNeighbor && threeWay.Neighbor != m.config.SystemID:
		return fmt.Errorf("the hello is for system %s, expected %s", threeWay.Neighbor, m.config.SystemID)
	case threeWay.HasNeighborCircuitID && threeWay.NeighborCircuitID != m.config.CircuitID:
		return fmt.Errorf("the hello is for circuit %d, expected %d", threeWay.NeighborCircuitID, m.config.CircuitID)
	case families == route.FamilySet{}:
		m.setState(isis.Down, "no common address family", now)
		return fmt.Errorf("system %s supports none of the port's address families", hello.Source)
	case hello.Source != m.state.Adjacency.Neighbor:
		m.setState(isis.Down, "another system answers", now)
	}
	m.applyHandshake(threeWay.State, now)
	if m.state.Adjacency.State == isis.Down {
		return nil
	}
	adjacency := &m.state.Adjacency
	adjacency.Neighbor, adjacency.Families, adjacency.Addresses = hello.Source, families, [route.FamilyCount]netip.Addr{}
	for _, address := range slices.Backward(hello.Addresses) {
		if family := route.FamilyOf(address); families[family] {
			adjacency.Addresses[family] = address
		}
	}
	adjacency.ReverseMetric, m.state.NeighborCircuitID = hello.ReverseMetric, nil
	if threeWay.HasCircuitID {
		m.state.NeighborCircuitID = &threeWay.CircuitID
	}
	m.state.HoldDeadline = now.Add(time.Duration(hello.HoldTime) * time.Second)
	return nil
}

// applyHandshake is the state table of RFC 5303 section 3.2.
func (m *Machine) applyHandshake(received isis.State, now time.Time) {
	current := m.state.Adjacency.State
	switch {
	// Without a processor no handshake begins. One that has begun goes on, since the neighbor may be Up already.
	case !m.state.GraceDeadline.IsZero() && current != isis.Initializing:
		if received == isis.Down {
			m.setState(isis.Down, "the neighbor reports Down", now)
		}
	case received == isis.Down:
		m.setState(isis.Initializing, "the neighbor reports Down", now)
	case received == isis.Initializing || current == isis.Initializing:
		m.setState(isis.Up, "the handshake completed", now)
	}
	// The neighbor's handshake need not wait for the periodic hello.
	if received < m.state.Adjacency.State {
		m.state.NextHelloAt = time.Time{}
	}
}

func (m *Machine) setState(state isis.State, reason string, now time.Time) {
	adjacency := &m.state.Adjacency
	if state == adjacency.State {
		return
	}
	adjacency.State = state
	m.state.ChangedAt, m.state.Reason, m.state.NextHelloAt = now, reason, time.Time{}
	switch state {
	case isis.Up:
		adjacency.Generation++
	case isis.Down:
		*adjacency = isis.Adjacency{Generation: adjacency.Generation}
		m.state.NeighborCircuitID, m.state.HoldDeadline = nil, time.Time{}
	}
}

func hasExpired(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

func (m *Machine) applyDeadlines(now time.Time) {
	if hasExpired(m.state.HoldDeadline, now) {
		m.setState(isis.Down, "the hold timer expired", now)
	}
	if hasExpired(m.state.GraceDeadline, now) {
		m.setState(isis.Down, "the grace period ended without a processor", now)
	}
}

// Advance applies the deadlines up to now. It returns the hello to send or nil, and the time of the next call or zero.
func (m *Machine) Advance(now time.Time) (hello []byte, deadline time.Time) {
	m.applyDeadlines(now)
	state := &m.state
	// After the grace period, one hello reports Down. More would refresh the hold timer of a neighbor that ignores the state.
	if state.Link == LinkDown || hasExpired(state.GraceDeadline, now) && !state.NextHelloAt.IsZero() {
		return nil, time.Time{}
	}
	if state.NextHelloAt.IsZero() && now.Sub(state.LastHelloAt) < minHelloGap {
		return nil, state.LastHelloAt.Add(minHelloGap)
	}
	if !now.Before(state.NextHelloAt) {
		hello = m.encodeHello(m.getHoldTime(now))
		// Up to a quarter of jitter (ISO 10589 section 10.1), which is reproducible.
		jitter := m.config.HelloInterval / 1024 * time.Duration((uint64(now.UnixNano())+uint64(m.config.SystemID))*0x9e3779b97f4a7c15>>56)
		state.LastHelloAt, state.NextHelloAt = now, now.Add(m.config.HelloInterval-jitter)
	}
	deadline = wait.GetEarlierDeadline(state.NextHelloAt, state.HoldDeadline)
	if now.Before(state.GraceDeadline) {
		deadline = wait.GetEarlierDeadline(deadline, state.GraceDeadline)
	}
	return hello, deadline
}

// Stop ends the adjacency, and returns a last hello with which the neighbor does so too, within a second.
func (m *Machine) Stop(now time.Time) (hello []byte) {
	m.SetLink(LinkDown, now)
	return m.encodeHello(0)
}

func (m *Machine) getHoldTime(now time.Time) time.Duration {
	if m.state.GraceDeadline.IsZero() {
		return m.config.HoldTime
	}
	return min(m.config.HoldTime, m.state.GraceDeadline.Sub(now))
}

func (m *Machine) encodeHello(holdTime time.Duration) []byte {
	adjacency := m.state.Adjacency
	threeWay := isis.ThreeWay{State: adjacency.State, HasCircuitID: true, CircuitID: m.config.CircuitID}
	threeWay.HasNeighbor, threeWay.Neighbor = adjacency.State != isis.Down, adjacency.Neighbor
	if m.state.NeighborCircuitID != nil {
		threeWay.HasNeighborCircuitID, threeWay.NeighborCircuitID = true, *m.state.NeighborCircuitID
	}
	hello := isis.Hello{
		Source:     m.config.SystemID,
		HoldTime:   uint16(max((holdTime+time.Second-1)/time.Second, 1)),
		Addressing: m.config.Addressing,
		ThreeWay:   &threeWay,
	}
	hello.ReverseMetric = m.config.ReverseMetric
	if adjacency.State == isis.Up {
		return hello.Encode(m.config.Key, 0)
	}
	return hello.Encode(m.config.Key, m.config.PaddedSize)
}
