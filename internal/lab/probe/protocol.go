// Package probe is the data plane of a machine's emulated neighbors: BFD on
// every emulated link, and probe packets that enter the network at one neighbor
// and leave at another.
//
// This work is timing-critical, so it runs in a child process, apart from the
// bulk work, the garbage collector and the lowered priority of the BGP
// speakers. Process is the parent's handle and Serve is the child. They exchange
// JSON values over the child's standard input and output, and the child exits
// when its input closes.
//
// The child has one sender goroutine, one receiver goroutine and one BFD engine
// for every few routers. A probe carries its flow, sequence number and send time,
// so sender and receiver share no state and may be on different machines. The child
// sends finished results continuously, so its heap does not grow with the run.
//
// A stall of this process is not mistaken for a router's: a stalled sender skips
// no sequence number, arrival times come from the kernel, and both goroutines
// record the periods in which they did not run.
package probe

import (
	"net/netip"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
)

// CommandName is the hidden subcommand that calls Serve.
const CommandName = "probe"

// Target is the ingress and destination of probes.
type Target struct {
	// Ingress is the topology.Neighbor.Index of an emulated neighbor on this machine.
	Ingress     int
	Destination netip.Addr
}

// Plan lists the probes that one machine sends.
type Plan struct {
	// Flows each get one probe every Interval.
	Flows    []Target
	Interval time.Duration
	// Singles are probed one after another, cyclically, at SinglesPerSecond.
	Singles          []Target
	SinglesPerSecond int
}

// LinkSettings describes the lab's end of one port.
type LinkSettings struct {
	Router, Port string
	// Neighbor is a topology.Neighbor.Index, or noNeighbor for a host port.
	Neighbor int
	// Packets carries GRE-in-UDP, unless DeviceIndex names an Ethernet device. The kernel must then route
	// every destination through that device, and deliver locally whatever arrives on it.
	Packets     config.Transport
	DeviceIndex int
	BFD         config.BFD
}

const noNeighbor = -1

// settings is the first value that the parent sends.
type settings struct {
	Machine int
	// Links lists the links of each router consecutively.
	Links []LinkSettings
}

// request has exactly one field set, and gets one reply.
type request struct {
	Start   *Plan
	Stop    bool
	Collect bool
	Cut     *linkCut
}

type linkCut struct {
	Neighbor int
	IsCut    bool
}

// message is a BFD event or results. With neither, it is the reply to the settings or a request.
type message struct {
	BFD     *record.BFDEvent `json:",omitempty"`
	Results *results         `json:",omitempty"`
	Error   string           `json:",omitempty"`
}

// results are the events that the child has yet to send.
type results struct {
	Flows    []record.Flow
	Arrivals []record.Arrival
	Stalls   []record.Stall
}

// moveTo keeps the capacity of r, so that its producer does not allocate again.
func (r *results) moveTo(destination *results) {
	destination.Flows, r.Flows = append(destination.Flows, r.Flows...), r.Flows[:0]
	destination.Arrivals, r.Arrivals = append(destination.Arrivals, r.Arrivals...), r.Arrivals[:0]
	destination.Stalls, r.Stalls = append(destination.Stalls, r.Stalls...), r.Stalls[:0]
}
