//go:build audit

package audit

import (
	"encoding/binary"
	"fmt"
	"sync"
	"time"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

const (
	tcpFIN, tcpSYN, tcpRST = 1, 2, 4
	// tappedProbeMask selects every eighth probe of a flow.
	tappedProbeMask = 7
	// minRefreshInterval is the age from which an LSP may be replaced with the same content.
	minRefreshInterval = 5 * time.Minute
)

// tapFilter passes IS-IS, the IPv4 segments that open or close a TCP connection, and some probes.
var tapFilter = []bpf.Instruction{
	bpf.LoadAbsolute{Off: ethernetHeaderSize, Size: 2},
	bpf.JumpIf{Val: 0xfefe, SkipTrue: 14}, // The LLC header of IS-IS
	bpf.LoadAbsolute{Off: 12, Size: 2},
	bpf.JumpIf{Val: etherTypeIPv4, SkipFalse: 7},
	bpf.LoadAbsolute{Off: ethernetHeaderSize + 9, Size: 1},
	bpf.JumpIf{Val: unix.IPPROTO_TCP, SkipFalse: 2},
	bpf.LoadAbsolute{Off: ethernetHeaderSize + ipv4HeaderSize + 13, Size: 1},
	bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: tcpFIN | tcpSYN | tcpRST, SkipTrue: 8, SkipFalse: 9},
	bpf.JumpIf{Val: probeProtocol, SkipFalse: 8},
	bpf.LoadAbsolute{Off: ethernetHeaderSize + ipv4HeaderSize + 8, Size: 4},
	bpf.Jump{Skip: 4},
	bpf.JumpIf{Val: etherTypeIPv6, SkipFalse: 5},
	bpf.LoadAbsolute{Off: ethernetHeaderSize + 6, Size: 1},
	bpf.JumpIf{Val: probeProtocol, SkipFalse: 3},
	bpf.LoadAbsolute{Off: ethernetHeaderSize + ipv6HeaderSize + 8, Size: 4},
	bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: tappedProbeMask, SkipTrue: 1},
	acceptFrame,
	rejectFrame,
}

// linkObserver turns the frames on the links between the routers into events.
type linkObserver struct {
	events   recorder[linkEvent]
	transits *recorder[arrival]

	mutex sync.Mutex
	lsps  map[[8]byte]observedLSP
}

type observedLSP struct {
	sequence uint32
	content  string
	time     time.Duration
}

// runTap reads the frames that router receives from peer.
func (o *linkObserver) runTap(socket *ethernetSocket, router, peer int) {
	for {
		frame, arrivalTime, err := socket.receiveFrame()
		if err != nil {
			return
		}
		switch packet := frame[ethernetHeaderSize:]; {
		case packet[0] == 0xfe:
			o.observePDU(packet[3:], arrivalTime, [2]int{peer, router})
		case packet[0]>>4 == 4 && packet[9] == unix.IPPROTO_TCP:
			detail := fmt.Sprintf("TCP flags %#x", packet[ipv4HeaderSize+13])
			o.events.add(linkEvent{arrivalTime, connectionChanged, [2]int{int(packet[15]) - 1, int(packet[19]) - 1}, detail})
		case !isReflector(peer):
			o.transits.add(decodeProbe(trimProbe(frame)[ethernetHeaderSize:], router, arrivalTime))
		}
	}
}

// observePDU records a hello whose adjacency is not Up (RFC 5303), and each new version of an LSP.
func (o *linkObserver) observePDU(pdu []byte, arrivalTime time.Duration, link [2]int) {
	const pointToPointHello, level2LSP, authenticationTLV, adjacencyTLV = 17, 20, 10, 240
	switch pdu[4] & 0x1f {
	case pointToPointHello:
		for tlvs := pdu[pdu[1]:binary.BigEndian.Uint16(pdu[17:])]; len(tlvs) > 0; tlvs = tlvs[2+int(tlvs[1]):] {
			if tlvs[0] == adjacencyTLV && tlvs[2] != 0 {
				o.events.add(linkEvent{arrivalTime, adjacencyChanged, link, fmt.Sprintf("three-way state %d", tlvs[2])})
			}
		}
	case level2LSP:
		id, next := [8]byte(pdu[12:]), observedLSP{binary.BigEndian.Uint32(pdu[20:]), string(pdu[26:27]), arrivalTime}
		for tlvs := pdu[pdu[1]:binary.BigEndian.Uint16(pdu[8:])]; len(tlvs) > 0; tlvs = tlvs[2+int(tlvs[1]):] {
			if tlvs[0] != authenticationTLV {
				next.content += string(tlvs[:2+int(tlvs[1])])
			}
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if previous := o.lsps[id]; next.sequence > previous.sequence {
			if o.lsps[id] = next; next.content != previous.content || arrivalTime-previous.time < minRefreshInterval {
				origin := int(id[5]>>4*10+id[5]&15) - 1 // The system ID has decimal digits.
				detail := fmt.Sprintf("sequence %d, overload bit %t", next.sequence, pdu[26]&4 != 0)
				o.events.add(linkEvent{arrivalTime, lspChanged, [2]int{origin, origin}, detail})
			}
		}
	}
}
