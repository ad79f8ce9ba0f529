package dataplane

import (
	"maps"

	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/wire/route"
)

// State is what the successor of a card cannot derive from the settings. Package inherit passes the sockets.
type State struct {
	neighbors      kernelnet.Neighbors
	deletedDevices map[string]bool
	ports          map[route.PortID]portState
}

type portState struct {
	echoDiscriminator uint32
	echoes            [route.FamilyCount]struct{ sendTime, roundTrip int64 }
}

// Counters holds the totals of a plane.
type Counters struct {
	drops map[string]uint64
	ports map[route.PortID]PortCounters
}

// Export may overlap with forwarding.
func (p *Plane) Export() State {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.collectSocketDrops()
	state := State{neighbors: p.neighbors, deletedDevices: maps.Clone(p.deletedDevices), ports: map[route.PortID]portState{}}
	for id, port := range p.localPorts {
		exported := portState{echoDiscriminator: port.echoDiscriminator}
		for family := range port.echoes {
			echo := &exported.echoes[family]
			echo.sendTime, echo.roundTrip = port.echoes[family].sendTime.Load(), port.echoes[family].roundTrip.Load()
		}
		state.ports[id] = exported
	}
	return state
}

// Import is the first SetPorts of a successor, and precedes forwarding. It reports whether every port that was open is.
func (p *Plane) Import(state *State, ports []Port) (isComplete bool, err error) {
	p.SetNeighbors(state.neighbors)
	maps.Copy(p.deletedDevices, state.deletedDevices)
	err = p.SetPorts(ports)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.collectSocketDrops()
	p.dropCounts[dropReceiveBufferFull].Store(0) // The predecessor has counted those.
	for id, exported := range state.ports {
		port := p.localPorts[id]
		if port == nil {
			return false, err
		}
		port.echoDiscriminator = exported.echoDiscriminator
		for family, echo := range exported.echoes {
			port.echoes[family].sendTime.Store(echo.sendTime)
			port.echoes[family].roundTrip.Store(echo.roundTrip)
		}
	}
	return true, err
}

// ExportCounters follows the end of forwarding. The successor counts the kernel's drops since Export.
func (p *Plane) ExportCounters() Counters {
	counters := Counters{drops: map[string]uint64{}, ports: map[route.PortID]PortCounters{}}
	for cause, name := range dropCauseNames {
		counters.drops[name] = p.dropCounts[cause].Load()
	}
	p.mutex.Lock()
	ports := maps.Clone(p.localPorts)
	p.mutex.Unlock()
	for id := range ports {
		counters.ports[id], _ = p.GetPortCounters(id)
	}
	return counters
}

// AddCounters adds the result of the predecessor's ExportCounters.
func (p *Plane) AddCounters(counters Counters) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for cause, name := range dropCauseNames {
		p.dropCounts[cause].Add(counters.drops[name])
	}
	for id, port := range p.localPorts {
		added := counters.ports[id]
		port.received.add(int(added.ReceivedCount), int(added.ReceivedBytes))
		port.sent.add(int(added.SentCount), int(added.SentBytes))
	}
}
