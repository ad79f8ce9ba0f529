package linecard

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/config"
	"nsfr/internal/linecard/adjacency"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/packetsocket"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// circuits holds the card's IS-IS ports. The control loop configures them and runs their timers.
// PDUs in both directions bypass it.
type circuits struct {
	// mutex precedes only that of the data plane. The control loop alone changes byPort, so it reads that without the mutex.
	mutex  sync.Mutex
	byPort map[route.PortID]*circuit
	// processorLostAt belongs to the control loop. It is zero while the card follows a processor.
	processorLostAt time.Time
	startTunnel     sync.Once
}

type circuit struct {
	machine adjacency.Machine
	// connection is nil on a GRE port, and while deviceIndex is 0.
	connection  *packetsocket.LLCConn `handover:"-"`
	deviceIndex int
	// linkLocal is the IPv6 address of that device, if it has one.
	linkLocal   netip.Addr
	isEthernet  bool
	loggedState isis.State
}

// configureCircuits follows replacePorts, and precedes the relay's listeners. A circuit that remains keeps its adjacency.
func (c *card) configureCircuits(settings *cardlink.Settings) (err error) {
	c.addLoopbackAddresses(settings)
	c.circuits.mutex.Lock()
	defer c.circuits.mutex.Unlock()
	previous := c.circuits.byPort
	c.circuits.byPort = map[route.PortID]*circuit{}
	for _, port := range c.ports {
		if !port.HasAdjacency() {
			continue
		}
		current := previous[port.ID]
		if current == nil {
			current = &circuit{}
		}
		delete(previous, port.ID)
		c.circuits.byPort[port.ID], current.isEthernet = current, port.IsEthernet()
		device := c.applied.devices.Devices[port.Ethernet.Device]
		if openErr := c.openCircuit(port.ID, current, device.Index); openErr != nil {
			err = errors.Join(err, fmt.Errorf("IS-IS on port %s: %w", port.Name, openErr))
		}
		current.linkLocal = findLinkLocalAddress(device.Index)
		current.machine.Configure(buildAdjacencyConfig(settings, &port.Port, device, current.linkLocal), time.Now())
	}
	for id, removed := range previous {
		c.sendLastHello(id, removed)
		err = errors.Join(err, c.openCircuit(id, removed, 0))
	}
	return err
}

// sendLastHello ends the adjacency at the neighbor within a second, instead of a hold time.
func (c *card) sendLastHello(id route.PortID, removed *circuit) {
	if removed.machine.GetAdjacency().State != isis.Down {
		c.transmitPDU(id, removed, removed.machine.Stop(time.Now()))
	}
}

func (c *card) closeCircuits() (err error) {
	c.circuits.mutex.Lock()
	defer c.circuits.mutex.Unlock()
	for id, current := range c.circuits.byPort {
		c.sendLastHello(id, current)
		err = errors.Join(err, c.openCircuit(id, current, 0))
	}
	return err
}

// openCircuit gives the circuit a socket on the device with deviceIndex, or none if that is 0.
func (c *card) openCircuit(id route.PortID, current *circuit, deviceIndex int) (err error) {
	if !current.isEthernet {
		c.circuits.startTunnel.Do(func() { go c.serveTunnels() })
	}
	if deviceIndex == current.deviceIndex && (deviceIndex == 0 || current.connection != nil) { // An inherited circuit has no socket.
		return nil
	}
	if connection := current.connection; connection != nil {
		go connection.Close() // It waits for the kernel, and has no output to lose.
	}
	current.connection, current.deviceIndex = nil, 0
	if deviceIndex == 0 {
		return nil
	}
	current.connection, err = packetsocket.ListenLLC(deviceIndex, packetsocket.SAPOSI, isis.AllIntermediateSystems, isis.AllLevel2Systems)
	if err == nil {
		current.deviceIndex = deviceIndex
		go current.connection.Serve(func(_ packetsocket.MAC, pdu []byte) { c.receivePDU(id, pdu) })
	}
	return err
}

func (c *card) serveTunnels() {
	if err := c.plane.ServePDUs(c.receivePDU); !errors.Is(err, os.ErrClosed) && !errors.Is(err, io.EOF) {
		c.logger.Error("cannot receive IS-IS on GRE ports", "error", err)
	}
}

func buildAdjacencyConfig(all *cardlink.Settings, port *cardlink.Port, device kernelnet.Device, linkLocal netip.Addr) adjacency.Config {
	settings := all.ISIS
	area, system := settings.GetIdentity()
	result := adjacency.Config{
		SystemID: system, CircuitID: uint32(port.ID), Key: settings.Password, PaddedSize: isis.MaxOriginatedSize,
		HelloInterval: settings.HelloInterval, HoldTime: settings.HoldTime,
		Addressing: isis.Addressing{Areas: []isis.Area{area}, Families: port.GetFamilies()},
	}
	if all.Drain.CoversLink(&port.Port) {
		result.ReverseMetric = isis.AvoidedLinkMetric
	}
	if result.Families[route.IPv4] {
		result.Addresses = append(result.Addresses, port.IPv4.Address)
	}
	linkLocal = cmp.Or(linkLocal, port.IPv6.Address)
	if device.Index != 0 {
		result.PaddedSize = min(device.MTU, config.MaximumMTU) - packetsocket.LLCHeaderSize
	}
	if result.Families[route.IPv6] && linkLocal.IsLinkLocalUnicast() {
		result.Addresses = append(result.Addresses, linkLocal)
	}
	return result
}

// findLinkLocalAddress returns the zero address if the device has none yet. A new one is reported as a change of the devices.
func findLinkLocalAddress(deviceIndex int) netip.Addr {
	if deviceIndex == 0 {
		return netip.Addr{}
	}
	addresses, _ := (&net.Interface{Index: deviceIndex}).Addrs() // A deleted device has none.
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().Is6() && prefix.Addr().IsLinkLocalUnicast() {
			return prefix.Addr()
		}
	}
	return netip.Addr{}
}

// receivePDU runs on the goroutine of a socket. data is valid during the call.
func (c *card) receivePDU(id route.PortID, data []byte) {
	c.circuits.mutex.Lock()
	defer c.circuits.mutex.Unlock()
	current := c.circuits.byPort[id]
	if current == nil {
		return
	}
	drops := current.machine.GetState().Drops
	if current.machine.Receive(data, time.Now()) {
		c.server.ReportPDU(cardlink.PDU{Port: id, Data: data})
	} else if current.machine.GetState().Drops == drops {
		c.wakeup.Notify()
	}
}

// sendPDU sends a PDU of the processor.
func (c *card) sendPDU(pdu cardlink.PDU) {
	c.circuits.mutex.Lock()
	defer c.circuits.mutex.Unlock()
	if current := c.circuits.byPort[pdu.Port]; current != nil {
		c.transmitPDU(pdu.Port, current, pdu.Data)
	}
}

// transmitPDU ignores errors, since IS-IS repeats what a link loses.
func (c *card) transmitPDU(id route.PortID, current *circuit, pdu []byte) {
	if current.connection != nil {
		_ = current.connection.Send(isis.AllIntermediateSystems, pdu)
	} else if !current.isEthernet {
		_ = c.plane.SendPDU(id, pdu)
	}
}

// getAdjacencyLink treats the link as one, because both families share the topology.
func (p *port) getAdjacencyLink() adjacency.Link {
	if p.fault != "" {
		return adjacency.LinkDown
	}
	link := adjacency.LinkUp
	for _, family := range route.Families {
		if selected := p.selectPath(family); selected.damper.isDown && selected.status.Failed {
			return adjacency.LinkFailed
		} else if selected.damper.isDown {
			link = adjacency.LinkHeldDown
		}
	}
	return link
}

// getGraceDeadline returns zero while the card follows a processor. Otherwise its adjacencies last as long as its routes.
func (c *card) getGraceDeadline(now time.Time) time.Time {
	lostAt, settings, view := &c.circuits.processorLostAt, c.applied.settings, c.view.Load()
	if c.isSynchronized.Load() {
		*lostAt = time.Time{}
		return time.Time{}
	}
	*lostAt = wait.GetEarlierDeadline(*lostAt, now)
	if view.HasCandidate || view.ProcessorLive {
		return lostAt.Add(max(settings.GracePeriod, settings.SuccessorTimeout))
	}
	return lostAt.Add(settings.GracePeriod)
}

// updateCircuits follows updatePaths. It sends the hellos that are due, adds the adjacencies to states, which has
// an element for each of c.ports, and returns the time at which it must be called again, or zero.
func (c *card) updateCircuits(states []cardlink.PortState) (next monotonic.Time) {
	if len(c.circuits.byPort) == 0 {
		c.circuits.processorLostAt = time.Time{}
		return 0
	}
	c.circuits.mutex.Lock()
	defer c.circuits.mutex.Unlock()
	now := time.Now()
	graceDeadline := c.getGraceDeadline(now)
	for index, port := range c.ports {
		current := c.circuits.byPort[port.ID]
		if current == nil {
			continue
		}
		current.machine.SetGraceDeadline(graceDeadline, now)
		link := port.getAdjacencyLink()
		if link == adjacency.LinkDown {
			c.sendLastHello(port.ID, current)
		}
		current.machine.SetLink(link, now)
		hello, deadline := current.machine.Advance(now)
		if hello != nil {
			c.transmitPDU(port.ID, current, hello)
		}
		if !deadline.IsZero() {
			next = monotonic.GetEarlierDeadline(next, monotonic.FromTime(deadline))
		}
		states[index].Adjacency = current.machine.GetAdjacency()
		if port.learnLinkLocal(current) {
			c.applied.isOutdated = true
			c.wakeup.Notify()
		}
	}
	return next
}

// learnLinkLocal updates p.linkLocal, and reports whether it has changed.
func (p *port) learnLinkLocal(source *circuit) bool {
	previous, remote := p.linkLocal, source.machine.GetAdjacency().Addresses[route.IPv6]
	if source.deviceIndex != p.linkLocalIndex {
		p.linkLocal, p.linkLocalIndex = config.Transport{}, source.deviceIndex
	} else if zone := p.Ethernet.Device; source.linkLocal.IsValid() && remote.IsLinkLocalUnicast() {
		p.linkLocal = getStandardBFDTransport(source.linkLocal.WithZone(zone), remote.WithZone(zone))
	}
	return p.linkLocal != previous
}

// getState returns false if the port has no circuit.
func (s *circuits) getState(id route.PortID) (state adjacency.State, isFound bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.byPort[id]; current != nil {
		state, isFound = current.machine.GetState(), true
		state.Adjacency = current.machine.GetAdjacency()
	}
	return state, isFound
}

// logChange belongs to the control loop.
func (s *circuits) logChange(logger *slog.Logger, owner *port) {
	state, isFound := s.getState(owner.ID)
	if current := s.byPort[owner.ID]; isFound && state.Adjacency.State != current.loggedState {
		current.loggedState = state.Adjacency.State
		logger.Info("IS-IS adjacency changed", "port", owner.Name, "state", current.loggedState.String(),
			"system_id", state.Adjacency.Neighbor.String(), "reason", state.Reason)
	}
}

// describeAdjacencies requires c.mutex.
func (c *card) describeAdjacencies() (adjacencies []api.ISISAdjacency) {
	for _, port := range c.ports {
		state, isFound := c.circuits.getState(port.ID)
		if !isFound {
			continue
		}
		described := api.ISISAdjacency{
			Port: port.Name, Card: port.Card, Metric: port.ISIS.Metric, State: state.Adjacency.State.String(), Since: state.ChangedAt,
			Reason: state.Reason, AwaitsBFD: state.Adjacency.AwaitsBFD, HeldDown: state.Adjacency.IsHeldDown,
			UpCount: state.Adjacency.Generation, DropCounts: state.Drops.MapByCause(), LastDrop: state.LastDrop,
		}
		if state.Adjacency.State != isis.Down {
			described.SystemID = state.Adjacency.Neighbor.String()
			described.HoldSecondsLeft = max(time.Until(state.HoldDeadline), 0).Round(time.Millisecond).Seconds()
		}
		adjacencies = append(adjacencies, described)
	}
	return adjacencies
}
