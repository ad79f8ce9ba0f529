package dataplane

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"nsfr/internal/wire/route"
)

// Between two cards, this header precedes each IP packet:
//
//	authenticator (16) | version (1) | hop count (1) | sender (1) | kind (1) | port (2) | backup port (2)
//
// A probe and its reply are a header alone, whose ports hold the low 32 bits of the sender's FIB sequence.
// The top bit of sender is the detour flag.
// From the second hop of a detour on, a search follows the header:
//
//	visited (8) | stack (8)
const (
	// headerVersion changes only with the header. A card may send a later one once every card accepts it: see fabric.Versions.
	headerVersion = 4
	headerSize    = 24
	searchSize    = 16
	flagDetour    = 0x80
)

// authenticator shows that the sender of a datagram knows the router's token,
// without revealing the token. It is the same in every datagram, so it does not
// protect against someone who can capture the fabric's traffic.
type authenticator [2]uint64

func deriveAuthenticator(token string) authenticator {
	mac := hmac.New(sha256.New, []byte(token))
	mac.Write([]byte("nsfr card-to-card packets"))
	sum := mac.Sum(nil)
	return authenticator{binary.BigEndian.Uint64(sum), binary.BigEndian.Uint64(sum[8:])}
}

// headerKind tells what follows a header.
type headerKind uint8

const (
	kindPacket headerKind = iota
	kindProbe
	kindReply
	// kindProgrammedReply comes from a card that follows a processor's FIB stream.
	kindProgrammedReply
	// kindSearch is kindPacket with a search.
	kindSearch
)

// search is the state of a detour that more than one card has failed to deliver. It is zero otherwise.
type search struct {
	// visited has a bit for each slot. stack has the last ten slots of the way back, each plus 1.
	visited, stack uint64
}

const stackEntryBits, stackBits = 6, 60

func (s *search) pushCard(slot int) {
	s.stack = (s.stack<<stackEntryBits | uint64(slot+1)) % (1 << stackBits)
}

// popCard returns noCard for an empty stack.
func (s *search) popCard() (slot int) {
	slot, s.stack = int(s.stack%(1<<stackEntryBits))-1, s.stack>>stackEntryBits
	return slot
}

func (s search) encode(buffer []byte) {
	binary.BigEndian.PutUint64(buffer, s.visited)
	binary.BigEndian.PutUint64(buffer[8:], s.stack)
}

func decodeSearch(buffer []byte) search {
	return search{binary.BigEndian.Uint64(buffer), binary.BigEndian.Uint64(buffer[8:])}
}

// header is the forwarding decision that travels with a packet.
type header struct {
	port, backup route.PortID
	hopCount     uint8
	// sender is the slot of the card that has sent this datagram.
	sender uint8
	kind   headerKind
	// isDetour is set if the receiving card was chosen only to pass the packet on.
	isDetour bool
	search   search
}

func (h header) withSequence(sequence uint32) header {
	h.port, h.backup = route.PortID(sequence>>16), route.PortID(sequence)
	return h
}

func (h header) getSequence() uint32 { return uint32(h.port)<<16 | uint32(h.backup) }

func (h header) encode(buffer *[headerSize]byte, key authenticator) {
	sender := h.sender
	if h.isDetour {
		sender |= flagDetour
	}
	binary.BigEndian.PutUint64(buffer[0:], key[0])
	binary.BigEndian.PutUint64(buffer[8:], key[1])
	buffer[16], buffer[17] = headerVersion, h.hopCount
	buffer[18], buffer[19] = sender, uint8(h.kind)
	binary.BigEndian.PutUint16(buffer[20:], uint16(h.port))
	binary.BigEndian.PutUint16(buffer[22:], uint16(h.backup))
}

// decodeHeader reports false unless datagram starts with key and this version.
func decodeHeader(datagram []byte, key authenticator) (header, bool) {
	if len(datagram) < headerSize {
		return header{}, false
	}
	// Both words are compared at once, in constant time.
	difference := (binary.BigEndian.Uint64(datagram) ^ key[0]) | (binary.BigEndian.Uint64(datagram[8:]) ^ key[1])
	return header{
		hopCount: datagram[17],
		sender:   datagram[18] &^ flagDetour,
		isDetour: datagram[18]&flagDetour != 0,
		kind:     headerKind(datagram[19]),
		port:     route.PortID(binary.BigEndian.Uint16(datagram[20:])),
		backup:   route.PortID(binary.BigEndian.Uint16(datagram[22:])),
	}, difference == 0 && datagram[16] == headerVersion
}
