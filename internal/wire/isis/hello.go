package isis

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"nsfr/internal/wire/route"
)

// circuitLevel2 is the bit of a hello's circuit type that offers level 2.
const circuitLevel2 = 2

// State is the three-way state of an adjacency (RFC 5303).
type State uint8

// The states. Their wire values are in reverse order, so that the zero value is Down.
const (
	Down State = iota
	Initializing
	Up
)

func (s State) String() string { return [...]string{"Down", "Initializing", "Up"}[s] }

// ThreeWay is the point-to-point three-way adjacency TLV. Each optional field requires the one before it.
type ThreeWay struct {
	State State

	HasCircuitID bool
	CircuitID    uint32

	HasNeighbor bool
	Neighbor    SystemID

	HasNeighborCircuitID bool
	NeighborCircuitID    uint32
}

// Hello is a point-to-point hello that offers level 2.
type Hello struct {
	Source SystemID
	// HoldTime is in seconds.
	HoldTime uint16
	Addressing
	// ThreeWay is nil if the sender does not implement RFC 5303.
	ThreeWay *ThreeWay
	// ReverseMetric asks the neighbor to add it to its own metric of the link (RFC 8500).
	ReverseMetric uint32
}

// AvoidedLinkMetric is the highest metric with which a link is still used.
const AvoidedLinkMetric = MaxLinkMetric - 1

// reverseMetricSize covers the flags, which do not concern a link that stays usable, the metric (3) and the size of the sub-TLVs.
const reverseMetricSize = 5

// Encode returns the PDU, padded to paddedSize bytes if it is shorter, and signed unless key is empty.
func (h *Hello) Encode(key string, paddedSize int) []byte {
	header := append(appendCommonHeader(nil, TypeHello), circuitLevel2)
	header = appendUint(header, h.Source, systemIDSize)
	header = appendUint(header, h.HoldTime, 2)
	header = append(header, 0, 0, 0) // The length, and the circuit ID that the three-way TLV supersedes.
	writer := newTLVWriter(header, key)
	h.encode(writer)
	if h.ThreeWay != nil {
		writer.appendEntry(tlvThreeWay, h.ThreeWay.encode()...)
	}
	if h.ReverseMetric != 0 {
		writer.appendEntry(tlvReverseMetric, append(appendUint([]byte{0}, h.ReverseMetric, 3), 0)...)
	}
	writer.appendPadding(paddedSize)
	return finishPDU(writer.data, key)
}

func (h *Hello) decode(data []byte, tlvs tlvSequence) error {
	if data[8]&circuitLevel2 == 0 {
		return fmt.Errorf("%w: circuit type %d, expected level 2", ErrUnsupported, data[8]&3)
	}
	h.Source = SystemID(readUint(data[9:][:systemIDSize]))
	h.HoldTime = binary.BigEndian.Uint16(data[15:])
	return tlvs.decodeEach(func(tlvType byte, value []byte) bool {
		if tlvType == tlvReverseMetric && len(value) >= reverseMetricSize {
			h.ReverseMetric = uint32(readUint(value[1:4]))
		}
		if tlvType != tlvThreeWay {
			return h.decodeValue(tlvType, value)
		}
		h.ThreeWay = &ThreeWay{}
		return h.ThreeWay.decode(value)
	})
}

func (t *ThreeWay) encode() []byte {
	value := []byte{byte(Up - t.State)}
	if t.HasCircuitID {
		value = appendUint(value, t.CircuitID, 4)
	}
	if t.HasNeighbor {
		value = appendUint(value, t.Neighbor, systemIDSize)
	}
	if t.HasNeighborCircuitID {
		value = appendUint(value, t.NeighborCircuitID, 4)
	}
	return value
}

func (t *ThreeWay) decode(value []byte) bool {
	switch len(value) {
	case 15:
		t.HasNeighborCircuitID, t.NeighborCircuitID = true, binary.BigEndian.Uint32(value[11:])
		fallthrough
	case 11:
		t.HasNeighbor, t.Neighbor = true, SystemID(readUint(value[5:][:systemIDSize]))
		fallthrough
	case 5:
		t.HasCircuitID, t.CircuitID = true, binary.BigEndian.Uint32(value[1:])
		fallthrough
	case 1:
		t.State = Up - State(value[0])
		return t.State <= Up
	}
	return false
}

// Adjacency is what a line card has learned from the hellos of one port, and reports to the processor.
// The zero value means none.
type Adjacency struct {
	State    State    `json:",omitzero"`
	Neighbor SystemID `json:",omitzero"`
	// Generation counts the transitions to Up, so that none is missed between two reports.
	Generation uint64 `json:",omitzero"`
	// Families holds those that both ends support, and Addresses the neighbor's address in each, if it has sent one.
	Families  route.FamilySet               `json:",omitzero"`
	Addresses [route.FamilyCount]netip.Addr `json:",omitzero"`
	// AwaitsBFD is set from a BFD failure until BFD is Up again. The adjacency must not be advertised meanwhile.
	AwaitsBFD bool `json:",omitzero"`
	// IsHeldDown is set while the card avoids an unstable link whose BFD is Up.
	IsHeldDown bool `json:",omitzero"`
	// ReverseMetric is that of the neighbor's latest hello.
	ReverseMetric uint32 `json:",omitzero"`
}

// IsUsable reports whether the adjacency is part of the topology.
func (a Adjacency) IsUsable() bool { return a.State == Up && !a.AwaitsBFD }
