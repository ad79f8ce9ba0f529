package bfd

import (
	"encoding/binary"
	"errors"
	"time"
)

// State is a session state, with the values of RFC 5880 section 4.1.
type State uint8

// The session states.
const (
	AdminDown State = iota
	Down
	Init
	Up
)

// String returns "AdminDown", "Down", "Init" or "Up".
func (s State) String() string {
	return [...]string{"AdminDown", "Down", "Init", "Up"}[s]
}

// Diagnostic is the reason for a session's latest change of state.
type Diagnostic uint8

// The diagnostic codes that a card sends or shows.
const (
	NoDiagnostic         Diagnostic = 0
	DetectionTimeExpired Diagnostic = 1
	EchoFunctionFailed   Diagnostic = 2
	NeighborSignaledDown Diagnostic = 3
	PathDown             Diagnostic = 5
	AdministrativelyDown Diagnostic = 7
)

var diagnosticNames = [...]string{
	"none", "detection time expired", "echo function failed", "neighbor signaled down", "forwarding plane reset",
	"path down", "concatenated path down", "administratively down", "reverse concatenated path down",
}

// String returns the name that RFC 5880 section 4.1 gives the code.
func (d Diagnostic) String() string {
	if int(d) < len(diagnosticNames) {
		return diagnosticNames[d]
	}
	return "reserved"
}

// PacketSize is the size of a control packet without authentication.
const PacketSize = 24

const (
	version                 = 1
	yourDiscriminatorOffset = 8

	flagPoll                    = 0x20
	flagFinal                   = 0x10
	flagControlPlaneIndependent = 0x08
	flagAuthentication          = 0x04
	flagDemand                  = 0x02
	flagMultipoint              = 0x01
)

// Reasons to discard a packet. They carry no values, because a flood of
// malformed packets must not allocate.
var (
	errLength        = errors.New("BFD length field is below 24 or exceeds the datagram")
	errVersion       = errors.New("BFD version is not 1")
	errMultiplier    = errors.New("BFD detect multiplier is 0")
	errFlags         = errors.New("BFD Multipoint or Authentication bit is set")
	errDiscriminator = errors.New("BFD discriminator is 0 in a state that requires one")
)

// Packet is a BFD control packet (RFC 5880 section 4.1). No session invites
// echo packets, so the required minimum echo interval is always sent as 0.
type Packet struct {
	State                   State
	Diagnostic              Diagnostic
	Poll, Final, Demand     bool
	ControlPlaneIndependent bool
	Multiplier              uint8
	MyDiscriminator         uint32
	YourDiscriminator       uint32
	DesiredTransmitInterval time.Duration
	RequiredReceiveInterval time.Duration
}

// ParsePacket decodes a control packet. It applies the checks of RFC 5880
// section 6.8.6 that do not depend on a session.
func ParsePacket(data []byte) (Packet, error) {
	switch {
	case len(data) < PacketSize || data[3] < PacketSize || int(data[3]) > len(data):
		return Packet{}, errLength
	case data[0]>>5 != version:
		return Packet{}, errVersion
	case data[2] == 0:
		return Packet{}, errMultiplier
	case data[1]&(flagMultipoint|flagAuthentication) != 0:
		return Packet{}, errFlags
	}
	packet := Packet{
		State:                   State(data[1] >> 6),
		Diagnostic:              Diagnostic(data[0] & 0x1f),
		Poll:                    data[1]&flagPoll != 0,
		Final:                   data[1]&flagFinal != 0,
		Demand:                  data[1]&flagDemand != 0,
		ControlPlaneIndependent: data[1]&flagControlPlaneIndependent != 0,
		Multiplier:              data[2],
		MyDiscriminator:         binary.BigEndian.Uint32(data[4:]),
		YourDiscriminator:       binary.BigEndian.Uint32(data[yourDiscriminatorOffset:]),
		DesiredTransmitInterval: time.Duration(binary.BigEndian.Uint32(data[12:])) * time.Microsecond,
		RequiredReceiveInterval: time.Duration(binary.BigEndian.Uint32(data[16:])) * time.Microsecond,
	}
	if packet.MyDiscriminator == 0 || packet.YourDiscriminator == 0 && packet.State >= Init {
		return Packet{}, errDiscriminator
	}
	return packet, nil
}

// disablesSession reports whether the sender has turned BFD off, and says nothing about the path.
func (p Packet) disablesSession() bool {
	return p.State == AdminDown && p.Diagnostic != PathDown
}

// Encode returns the packet's wire form.
func (p Packet) Encode() [PacketSize]byte {
	flags := encodeFlag(p.Poll, flagPoll) | encodeFlag(p.Final, flagFinal) | encodeFlag(p.Demand, flagDemand) |
		encodeFlag(p.ControlPlaneIndependent, flagControlPlaneIndependent)
	encoded := [PacketSize]byte{version<<5 | byte(p.Diagnostic), byte(p.State)<<6 | flags, p.Multiplier, PacketSize}
	binary.BigEndian.PutUint32(encoded[4:], p.MyDiscriminator)
	binary.BigEndian.PutUint32(encoded[yourDiscriminatorOffset:], p.YourDiscriminator)
	binary.BigEndian.PutUint32(encoded[12:], uint32(p.DesiredTransmitInterval.Microseconds()))
	binary.BigEndian.PutUint32(encoded[16:], uint32(p.RequiredReceiveInterval.Microseconds()))
	return encoded
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}
