package mrt

import (
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/netip"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Path is one route to write.
type Path struct {
	// Peer is the Address of a peer that was passed to NewWriter.
	Peer    netip.Addr
	NextHop netip.Addr
	// Attributes is a block with four-byte AS numbers and without a next hop.
	Attributes []byte
}

// Writer streams a TABLE_DUMP_V2 RIB dump. It writes an invalid address, as a
// local route has for its peer and next hop, as the unspecified address.
type Writer struct {
	destination io.Writer
	seconds     uint32
	indexByPeer map[netip.Addr]uint16
	sequence    uint32
	record      []byte
}

// NewWriter writes the PEER_INDEX_TABLE of a dump taken at now.
func NewWriter(destination io.Writer, now time.Time, collectorID netip.Addr, peers []Peer) (*Writer, error) {
	if len(peers) > math.MaxUint16 {
		return nil, fmt.Errorf("%d peers exceed the MRT limit of %d", len(peers), math.MaxUint16)
	}
	w := &Writer{destination: destination, seconds: uint32(now.Unix()), indexByPeer: make(map[netip.Addr]uint16, len(peers))}
	record := appendAddress(w.startRecord(subtypePeerIndexTable), collectorID, route.IPv4)
	record = binary.BigEndian.AppendUint16(record, 0) // Length of the view name.
	record = binary.BigEndian.AppendUint16(record, uint16(len(peers)))
	for index, peer := range peers {
		w.indexByPeer[peer.Address] = uint16(index)
		flags := byte(peerFlagFourByteAS)
		if peer.Address.Is6() {
			flags |= peerFlagIPv6
		}
		record = appendAddress(append(record, flags), peer.RouterID, route.IPv4)
		record = appendAddress(record, peer.Address, route.IPv4)
		record = binary.BigEndian.AppendUint32(record, peer.AS)
	}
	return w, w.finishRecord(record)
}

// WriteRoutes writes the RIB record of prefix.
func (w *Writer) WriteRoutes(prefix route.Prefix, paths []Path) error {
	record := w.startRecord([route.FamilyCount]uint16{subtypeRIBIPv4, subtypeRIBIPv6}[prefix.Family])
	record = bgp.AppendPrefix(binary.BigEndian.AppendUint32(record, w.sequence), prefix)
	record = binary.BigEndian.AppendUint16(record, uint16(len(paths)))
	for _, path := range paths {
		peerIndex, isKnown := w.indexByPeer[path.Peer]
		if !isKnown {
			return fmt.Errorf("peer %s of %s is not in the dump's peer table", path.Peer, prefix)
		}
		record = binary.BigEndian.AppendUint16(record, peerIndex)
		record = append(binary.BigEndian.AppendUint32(record, w.seconds), 0, 0)
		start := len(record)
		record = appendNextHop(append(record, path.Attributes...), path.NextHop, prefix.Family)
		if len(record)-start > math.MaxUint16 {
			return fmt.Errorf("the attributes of %s from %s exceed %d bytes", prefix, path.Peer, math.MaxUint16)
		}
		binary.BigEndian.PutUint16(record[start-2:], uint16(len(record)-start))
	}
	w.sequence++
	return w.finishRecord(record)
}

func (w *Writer) startRecord(subtype uint16) []byte {
	record := binary.BigEndian.AppendUint32(w.record[:0], w.seconds)
	record = binary.BigEndian.AppendUint16(record, typeTableDumpV2)
	return append(binary.BigEndian.AppendUint16(record, subtype), 0, 0, 0, 0)
}

func (w *Writer) finishRecord(record []byte) error {
	binary.BigEndian.PutUint32(record[headerSize-4:], uint32(len(record)-headerSize))
	w.record = record
	_, err := w.destination.Write(record)
	return err
}

func appendAddress(buffer []byte, address netip.Addr, familyIfInvalid route.Family) []byte {
	if !address.IsValid() {
		return append(buffer, make([]byte, familyIfInvalid.MaxLength()/8)...)
	}
	return append(buffer, address.AsSlice()...)
}

// appendNextHop abbreviates MP_REACH_NLRI as RFC 6396 section 4.3.4 requires.
func appendNextHop(buffer []byte, nextHop netip.Addr, family route.Family) []byte {
	value := appendAddress(make([]byte, 1, 17), nextHop, family)
	if family == route.IPv4 && !nextHop.Is6() {
		return bgp.AppendAttribute(buffer, bgp.FlagTransitive, bgp.AttributeNextHop, value[1:])
	}
	value[0] = byte(len(value) - 1)
	return bgp.AppendAttribute(buffer, bgp.FlagOptional, bgp.AttributeMPReach, value)
}
