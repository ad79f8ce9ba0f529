package record

import (
	"net/netip"
	"time"
)

// InitialTTL is the TTL or hop limit with which every probe is sent.
const InitialTTL = 64

// FlowID identifies a flow among all machines of a lab.
type FlowID uint64

// Flow is a numbered series of probes from one neighbor to one destination. A
// flow that is still running is recorded repeatedly, and the last entry counts.
type Flow struct {
	ID FlowID `json:"id"`
	// Ingress is the topology.Neighbor.Index of the sender.
	Ingress     int           `json:"ingress"`
	Destination netip.Addr    `json:"destination"`
	Interval    time.Duration `json:"interval"`
	// Single marks a sampled probe. It is sent twice, more than 50 ms apart,
	// because one lost packet would not show that P1 was violated.
	Single bool `json:"single,omitempty"`
	// Start and End are the times of sequence numbers 0 and SentCount-1.
	Start     Time   `json:"start"`
	End       Time   `json:"end"`
	SentCount uint32 `json:"sent_count"`
}

// Arrival is a run of probes with consecutive sequence numbers that left the
// network by one port with one TTL.
type Arrival struct {
	Flow FlowID `json:"flow"`
	// Egress is "ROUTER/PORT".
	Egress        string `json:"egress"`
	TTL           uint8  `json:"ttl"`
	FirstSequence uint32 `json:"first_sequence,omitempty"`
	Count         uint32 `json:"count"`
	// Start and End are the kernel's receive times of the first and last probe,
	// so they do not depend on when the receiving process ran.
	Start Time `json:"start"`
	End   Time `json:"end"`
	// MaxDelayIncrease is the largest increase in transit time from one probe of
	// the run to the next. A large increase starts a new run, and is that run's
	// InitialDelayIncrease.
	MaxDelayIncrease     time.Duration `json:"max_delay_increase,omitempty"`
	InitialDelayIncrease time.Duration `json:"initial_delay_increase,omitempty"`
}

// Stall is a period in which the probe process of a machine did not run.
type Stall struct {
	Machine int  `json:"machine"`
	Start   Time `json:"start"`
	End     Time `json:"end"`
	// Overflowed is set if one of its own sockets filled up and may have dropped probes.
	Overflowed bool `json:"overflowed,omitempty"`
}
