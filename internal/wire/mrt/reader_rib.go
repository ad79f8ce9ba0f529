package mrt

import (
	"fmt"
	"net/netip"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// decodeTableDump implements RFC 6396 section 4.2.
func (r *reader) decodeTableDump(subtype uint16, body *cursor) error {
	family, isSupported := familyByAFI[subtype]
	if !isSupported {
		return errUnsupported
	}
	body.readBytes(4) // View and sequence numbers.
	prefix := netip.PrefixFrom(body.readAddress(family), int(body.readUint8()))
	body.readBytes(5) // Status and originated time.
	r.entry.Peer = Peer{Address: body.readAddress(family), AS: body.readAS(false)}
	if !prefix.IsValid() {
		return fmt.Errorf("the prefix length of %s is too large", prefix.Addr())
	}
	r.entry.Prefix = route.PrefixFrom(prefix)
	r.parser.FourByteAS = false
	return r.decodeRIBAttributes(body)
}

// decodeTableDumpV2 implements RFC 6396 section 4.3.
func (r *reader) decodeTableDumpV2(subtype uint16, body *cursor) error {
	switch subtype {
	case subtypePeerIndexTable:
		r.decodePeerIndexTable(body)
		return nil
	case subtypeRIBIPv4, subtypeRIBIPv4AddPath:
		return r.decodeRIB(route.IPv4, subtype == subtypeRIBIPv4AddPath, body)
	case subtypeRIBIPv6, subtypeRIBIPv6AddPath:
		return r.decodeRIB(route.IPv6, subtype == subtypeRIBIPv6AddPath, body)
	default:
		return errUnsupported
	}
}

func (r *reader) decodePeerIndexTable(body *cursor) {
	body.readUint32()                      // Collector identifier.
	body.readBytes(int(body.readUint16())) // View name.
	r.peers = r.peers[:0]
	for count := body.readUint16(); count > 0 && !body.hasFailed; count-- {
		flags, family := body.readUint8(), route.IPv4
		if flags&peerFlagIPv6 != 0 {
			family = route.IPv6
		}
		r.peers = append(r.peers, Peer{
			RouterID: body.readAddress(route.IPv4),
			Address:  body.readAddress(family),
			AS:       body.readAS(flags&peerFlagFourByteAS != 0),
		})
	}
}

func (r *reader) decodeRIB(family route.Family, hasPathIDs bool, body *cursor) error {
	body.readUint32() // Sequence number.
	r.entry.Prefix = body.readPrefix(family)
	r.parser.FourByteAS = true
	for count := body.readUint16(); count > 0 && !body.hasFailed; count-- {
		peerIndex := int(body.readUint16())
		if peerIndex >= len(r.peers) {
			return fmt.Errorf("peer index %d is beyond the %d peers of PEER_INDEX_TABLE", peerIndex, len(r.peers))
		}
		r.entry.Peer = r.peers[peerIndex]
		body.readUint32() // Originated time.
		if hasPathIDs {
			r.entry.PathID = body.readUint32()
		}
		if err := r.decodeRIBAttributes(body); err != nil {
			return err
		}
	}
	return nil
}

// decodeRIBAttributes completes r.entry and emits it. It takes the next hop out
// of the block first, because a dump abbreviates MP_REACH_NLRI.
func (r *reader) decodeRIBAttributes(body *cursor) error {
	attribute, rest, ok := bgp.CutAttribute(body.readBytes(int(body.readUint16())))
	if body.hasFailed {
		return nil
	}
	r.block, r.entry.NextHop = r.block[:0], netip.Addr{}
	for ; ok; attribute, rest, ok = bgp.CutAttribute(rest) {
		switch {
		case attribute.Type == bgp.AttributeMPReach:
			r.entry.NextHop = decodeMultiprotocolNextHop(attribute.Value)
		case attribute.Type != bgp.AttributeNextHop:
			r.block = bgp.AppendAttribute(r.block, attribute.Flags&^bgp.FlagExtendedLength, attribute.Type, attribute.Value)
		case !r.entry.NextHop.IsValid():
			r.entry.NextHop, _ = netip.AddrFromSlice(attribute.Value)
		}
	}
	r.block, r.entry.Attributes = append(r.block, rest...), &r.update.Attributes
	if err := r.parser.ParseAttributes(r.block, false, r.entry.Attributes); err != nil {
		r.addNote("skipped routes with malformed attributes (%v)", err)
		return nil
	}
	return r.emitEntry(RIBRoute)
}

// decodeMultiprotocolNextHop accepts the abbreviated form of RFC 6396 section
// 4.3.4, and the full form that Quagga writes, whose AFI starts with a zero byte.
func decodeMultiprotocolNextHop(value []byte) netip.Addr {
	fields := cursor{data: value}
	if len(value) > 0 && value[0] == 0 {
		fields.readBytes(3)
	}
	nextHops := fields.readBytes(int(fields.readUint8()))
	if fields.hasFailed {
		return netip.Addr{}
	}
	address, _ := netip.AddrFromSlice(nextHops[:min(len(nextHops), 16)])
	return address
}
