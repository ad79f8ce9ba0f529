// Package bmp encodes the messages that a router sends in the BGP Monitoring Protocol, version 3 (RFC 7854).
//
// Every function appends one whole message to a buffer that the caller owns.
package bmp

import (
	"encoding/binary"
	"net/netip"
	"time"
)

const version = 3

// The message types of section 4.1.
const (
	typeRouteMonitoring byte = iota
	typeStatisticsReport
	typePeerDown
	typePeerUp
	typeInitiation
	typeTermination
)

// The flags of the per-peer header. Without the A flag, AS numbers have four bytes.
const (
	flagIPv6       = 0x80
	flagPostPolicy = 0x40
)

// Peer is the content of the per-peer header (section 4.2) of a peer in the global instance.
type Peer struct {
	Address  netip.Addr
	AS       uint32
	RouterID netip.Addr
	// IsPostPolicy is the L flag.
	IsPostPolicy bool
	// Time may be zero, for unknown.
	Time time.Time
}

// appendMessage sets the length after appendBody has run.
func appendMessage(buffer []byte, messageType byte, appendBody func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendBody(append(buffer, version, 0, 0, 0, 0, messageType))
	binary.BigEndian.PutUint32(buffer[start+1:], uint32(len(buffer)-start))
	return buffer
}

// appendAddress appends 16 bytes, which end with an IPv4 address.
func appendAddress(buffer []byte, address netip.Addr) []byte {
	field := address.As16()
	if address.Is4() {
		field[10], field[11] = 0, 0
	}
	return append(buffer, field[:]...)
}

func (p *Peer) appendHeader(buffer []byte) []byte {
	var flags byte
	if !p.Address.Is4() {
		flags |= flagIPv6
	}
	if p.IsPostPolicy {
		flags |= flagPostPolicy
	}
	buffer = binary.BigEndian.AppendUint64(append(buffer, 0, flags), 0) // The peer type and the distinguisher.
	buffer = binary.BigEndian.AppendUint32(appendAddress(buffer, p.Address), p.AS)
	routerID := p.RouterID.As16()
	buffer = append(buffer, routerID[12:]...)
	if p.Time.IsZero() {
		return binary.BigEndian.AppendUint64(buffer, 0)
	}
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(p.Time.Unix())), uint32(p.Time.Nanosecond()/1000))
}

func appendTLV(buffer []byte, tlvType uint16, value []byte) []byte {
	return append(binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(buffer, tlvType), uint16(len(value))), value...)
}

// AppendInitiation appends the first message of a connection (section 4.3).
func AppendInitiation(buffer []byte, systemName, systemDescription string) []byte {
	const tlvSystemDescription, tlvSystemName = 1, 2
	return appendMessage(buffer, typeInitiation, func(body []byte) []byte {
		return appendTLV(appendTLV(body, tlvSystemDescription, []byte(systemDescription)), tlvSystemName, []byte(systemName))
	})
}

// TerminationReason is that of section 4.5.
type TerminationReason uint16

// The reasons. After TerminationPermanent the router does not connect again.
const (
	TerminationAdministrative TerminationReason = 0
	TerminationPermanent      TerminationReason = 4
)

// AppendTermination appends the last message of a connection.
func AppendTermination(buffer []byte, reason TerminationReason) []byte {
	const tlvReason = 1
	return appendMessage(buffer, typeTermination, func(body []byte) []byte {
		return appendTLV(body, tlvReason, binary.BigEndian.AppendUint16(nil, uint16(reason)))
	})
}

// Connection describes an established BGP connection.
type Connection struct {
	Local      netip.AddrPort
	RemotePort uint16
	// SentOpen and ReceivedOpen are whole messages.
	SentOpen, ReceivedOpen []byte
}

// AppendPeerUp appends a Peer Up Notification (section 4.10).
func (p *Peer) AppendPeerUp(buffer []byte, connection Connection) []byte {
	return appendMessage(buffer, typePeerUp, func(body []byte) []byte {
		body = appendAddress(p.appendHeader(body), connection.Local.Addr())
		body = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(body, connection.Local.Port()), connection.RemotePort)
		return append(append(body, connection.SentOpen...), connection.ReceivedOpen...)
	})
}

// DownReason is that of section 4.9.
type DownReason byte

// The reasons.
const (
	DownLocalNotification DownReason = iota + 1
	DownLocalClose
	DownRemoteNotification
	DownRemoteClose
	DownDeconfigured
)

// AppendPeerDown appends a Peer Down Notification, which withdraws all routes of the peer. notification
// is the whole message for the two reasons that have one, and otherwise empty.
func (p *Peer) AppendPeerDown(buffer []byte, reason DownReason, notification []byte) []byte {
	return appendMessage(buffer, typePeerDown, func(body []byte) []byte {
		body = append(p.appendHeader(body), byte(reason))
		if reason == DownLocalClose {
			return append(body, 0, 0) // No event of the state machine is named.
		}
		return append(body, notification...)
	})
}

// AppendRouteMonitoring appends a message for one UPDATE (section 4.6).
func (p *Peer) AppendRouteMonitoring(buffer, update []byte) []byte {
	return appendMessage(buffer, typeRouteMonitoring, func(body []byte) []byte { return append(p.appendHeader(body), update...) })
}

// Statistics are the counters of section 4.8 that the router has.
type Statistics struct {
	// ReceivedCount is the number of routes in the Adj-RIBs-In.
	ReceivedCount uint64
	// MalformedUpdateCount counts the UPDATEs that were treated as withdrawals.
	MalformedUpdateCount uint32
}

// AppendStatistics appends a Statistics Report.
func (p *Peer) AppendStatistics(buffer []byte, statistics Statistics) []byte {
	const count, statisticReceived, statisticTreatAsWithdraw = 2, 7, 11
	return appendMessage(buffer, typeStatisticsReport, func(body []byte) []byte {
		body = binary.BigEndian.AppendUint32(p.appendHeader(body), count)
		body = appendTLV(body, statisticReceived, binary.BigEndian.AppendUint64(nil, statistics.ReceivedCount))
		return appendTLV(body, statisticTreatAsWithdraw, binary.BigEndian.AppendUint32(nil, statistics.MalformedUpdateCount))
	})
}
