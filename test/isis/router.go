// Package isis tests the IS-IS machines of cards and processors together. Its [Router] runs them on any
// clock and links: simulated ones here, and real ones against FRR in test/interop.
package isis

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/linecard/adjacency"
	"nsfr/internal/processor/isis"
	"nsfr/internal/processor/spf"
	wire "nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// GracePeriod is the time for which the cards of a [Router] keep adjacencies without a processor.
const GracePeriod = 120 * time.Second

// Environment is the clock, the links and the fabric of one router. It never calls the router concurrently.
type Environment interface {
	GetTime() time.Time
	Schedule(delay time.Duration, run func())
	Send(port route.PortID, pdu []byte)
	// DrawStoreDelay returns the time that the cards take to store a batch of records.
	DrawStoreDelay() time.Duration
	ReportError(err error)
}

// Router joins the adjacency machines, the update process and SPF as a chassis does.
type Router struct {
	Environment Environment
	Config      isis.Config
	// Machines has an element for each of Config.Circuits, whose ports are numbered from 1.
	Machines []*adjacency.Machine
	// Instance is nil while the router has no processor.
	Instance *isis.Instance
	// Records is the cards' copy.
	Records map[string]isis.Record
	// SPFInput is that of the latest computation, which was due at SPFTime.
	SPFInput spf.Input
	SPFTime  time.Time

	portConfigs []adjacency.Config
	// wakeTime is that of the earliest scheduled call of Advance, and storeTime that at which the last batch is stored.
	wakeTime, storeTime time.Time
	isPortChanged       []bool
	portDeadlines       []time.Time
}

// NewRouter returns a router without ports or processor. Its system ID and loopback addresses derive from number.
func NewRouter(environment Environment, number int, key string) *Router {
	ipv4 := netip.AddrFrom4([4]byte{10, 255, byte(number >> 8), byte(number)})
	ipv6 := netip.MustParseAddr(fmt.Sprintf("2001:db8:ffff::%x", number))
	return &Router{Environment: environment, Records: map[string]isis.Record{}, Config: isis.Config{
		SystemID: wire.SystemID(number), Hostname: fmt.Sprintf("router%d", number), Key: key, StartupTimeout: GracePeriod,
		Addressing: wire.Addressing{Areas: []wire.Area{{0x49, 0, 1}}, Families: route.FamilySet{true, true}, Addresses: []netip.Addr{ipv4}},
		Prefixes:   []wire.Prefix{{Prefix: netip.PrefixFrom(ipv4, 32)}, {Prefix: netip.PrefixFrom(ipv6, 128)}},
	}}
}

// AddPort precedes StartProcessor. The port's link is down.
func (r *Router) AddPort(metric uint32, paddedSize int, addresses ...netip.Addr) route.PortID {
	port := route.PortID(len(r.Machines) + 1)
	r.Config.Circuits = append(r.Config.Circuits, isis.CircuitConfig{Port: port, Card: int(port % 8), Metric: metric})
	config := adjacency.Config{
		SystemID: r.Config.SystemID, CircuitID: uint32(port), Addressing: r.Config.Addressing, Key: r.Config.Key,
		HelloInterval: 3 * time.Second, HoldTime: 30 * time.Second, PaddedSize: paddedSize,
	}
	config.Addresses = addresses
	r.portConfigs = append(r.portConfigs, config)
	r.Machines = append(r.Machines, adjacency.Restore(config, adjacency.State{}))
	r.isPortChanged, r.portDeadlines = append(r.isPortChanged, true), append(r.portDeadlines, time.Time{})
	return port
}

// SetLink changes the condition of a port.
func (r *Router) SetLink(port route.PortID, link adjacency.Link) {
	r.Machines[port-1].SetLink(link, r.Environment.GetTime())
	r.isPortChanged[port-1] = true
	r.Advance()
}

// StartProcessor is a takeover, or a cold start if the cards have no records. BGP counts as converged.
func (r *Router) StartProcessor() {
	var records []isis.Record
	for _, key := range slices.Sorted(maps.Keys(r.Records)) {
		records = append(records, r.Records[key])
	}
	instance, err := isis.New(r.Config, records, r.Environment.GetTime())
	if err != nil {
		r.Environment.ReportError(err)
	}
	instance.SetBGPConverged(true)
	r.Instance = instance
	r.setGraceDeadline(time.Time{})
}

// KillProcessor loses the records that are in flight.
func (r *Router) KillProcessor() {
	r.Instance = nil
	r.setGraceDeadline(r.Environment.GetTime().Add(GracePeriod))
}

// LosePower is KillProcessor, and also erases the state of the cards.
func (r *Router) LosePower() {
	r.Instance, r.SPFInput = nil, spf.Input{}
	clear(r.Records)
	now := r.Environment.GetTime()
	for index, machine := range r.Machines {
		state := adjacency.State{Link: machine.GetState().Link, GraceDeadline: now, NextHelloAt: now}
		r.Machines[index] = adjacency.Restore(r.portConfigs[index], state)
	}
}

func (r *Router) setGraceDeadline(deadline time.Time) {
	for index, machine := range r.Machines {
		machine.SetGraceDeadline(deadline, r.Environment.GetTime())
		r.isPortChanged[index] = true
	}
	r.Advance()
}

// Receive handles a PDU from a port.
func (r *Router) Receive(port route.PortID, pdu []byte) {
	now := r.Environment.GetTime()
	if r.Machines[port-1].Receive(pdu, now) && r.Instance != nil {
		_ = r.Instance.Receive(port, pdu, now) // The instance counts the error.
	}
	r.isPortChanged[port-1] = true
	r.Advance()
}

// Advance carries out the effects of all machines. It must follow any direct change of Instance.
func (r *Router) Advance() {
	now := r.Environment.GetTime()
	for index, machine := range r.Machines {
		port, deadline := route.PortID(index+1), &r.portDeadlines[index]
		if r.isPortChanged[index] || !deadline.IsZero() && !now.Before(*deadline) {
			var hello []byte
			hello, *deadline = machine.Advance(now)
			r.isPortChanged[index] = false
			if hello != nil {
				r.Environment.Send(port, hello)
			}
			if r.Instance != nil {
				r.Instance.SetAdjacency(port, machine.GetAdjacency())
			}
		}
		r.scheduleAdvance(*deadline, now)
	}
	if r.Instance == nil {
		return
	}
	effects := r.Instance.Advance(now)
	for _, transmission := range effects.Transmissions {
		r.Environment.Send(transmission.Port, transmission.PDU)
	}
	if len(effects.Records) > 0 {
		r.storeRecords(effects, now)
	}
	if effects.IsSPFDue {
		r.SPFInput, r.SPFTime = r.Instance.GetSPFInput(), now
	}
	r.scheduleAdvance(effects.Deadline, now)
}

func (r *Router) scheduleAdvance(deadline, now time.Time) {
	if deadline.IsZero() || !r.wakeTime.IsZero() && !deadline.Before(r.wakeTime) {
		return
	}
	r.wakeTime = deadline
	r.Environment.Schedule(deadline.Sub(now), func() {
		if r.wakeTime.Equal(deadline) {
			r.wakeTime = time.Time{}
			r.Advance()
		}
	})
}

func (r *Router) storeRecords(effects isis.Effects, now time.Time) {
	instance := r.Instance
	delay := max(r.Environment.DrawStoreDelay(), r.storeTime.Sub(now))
	r.storeTime = now.Add(delay)
	r.Environment.Schedule(delay, func() {
		if r.Instance != instance {
			return
		}
		for _, record := range effects.Records {
			r.Records[record.Key] = record
			if len(record.Value) == 0 {
				delete(r.Records, record.Key)
			}
		}
		instance.ConfirmStored(effects.Batch)
		r.Advance()
	})
}

// GetOwnVersions returns the sequence number and checksum of each of the router's LSPs.
func (r *Router) GetOwnVersions() (versions []wire.Summary) {
	for _, lsp := range r.Instance.GetDatabase(r.Environment.GetTime()) {
		if lsp.ID.GetSystemID() == r.Config.SystemID && !lsp.IsPurge() {
			versions = append(versions, wire.Summary{ID: lsp.ID, Sequence: lsp.Sequence, Checksum: lsp.Checksum})
		}
	}
	return versions
}
