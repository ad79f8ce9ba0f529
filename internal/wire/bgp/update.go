package bgp

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"nsfr/internal/wire/route"
)

const (
	minUpdateLength = HeaderLength + 4
	// nextHopOverhead is the size of a NEXT_HOP attribute.
	nextHopOverhead = 3 + 4
	// reachOverhead is the size of an IPv6 MP_REACH_NLRI without its prefixes.
	reachOverhead   = 4 + 4 + ipv6AddressSize + 1
	ipv6AddressSize = 16
	// unreachOverhead is the size of an MP_UNREACH_NLRI without its prefixes.
	unreachOverhead = 4 + 3
)

// Routes is a run of encoded prefixes of one family.
type Routes struct {
	Family route.Family
	// NextHop has 4 or 16 bytes for announced routes. Of two IPv6 addresses it is
	// the link-local one if the other is "::" or Parser.PrefersLinkLocal is set.
	NextHop []byte
	// NLRI is not validated: see DecodePrefix.
	NLRI []byte
}

// Update is a view of an UPDATE message. Element 0 of each array is the IPv4
// section of RFC 4271, and element 1 is the multiprotocol attribute.
type Update struct {
	Withdrawn, Announced [2]Routes
	Attributes           Attributes
}

// SplitUpdate returns the three sections of an UPDATE whose header ParseHeader
// accepted.
func SplitUpdate(message []byte) (withdrawn, attributes, nlri []byte, err error) {
	const withdrawnStart = HeaderLength + 2
	withdrawnEnd := withdrawnStart + int(binary.BigEndian.Uint16(message[HeaderLength:]))
	if withdrawnEnd+2 > len(message) {
		return nil, nil, nil, NewNotification(MalformedAttributeList)
	}
	attributesEnd := withdrawnEnd + 2 + int(binary.BigEndian.Uint16(message[withdrawnEnd:]))
	if attributesEnd > len(message) {
		return nil, nil, nil, NewNotification(MalformedAttributeList)
	}
	return message[withdrawnStart:withdrawnEnd], message[withdrawnEnd+2 : attributesEnd], message[attributesEnd:], nil
}

// ParseUpdate splits an UPDATE and validates its attributes. After an
// *AttributeError the families and NLRI of update are valid, and the announced
// routes count as withdrawn.
func (p *Parser) ParseUpdate(message []byte, update *Update) error {
	withdrawn, block, nlri, err := SplitUpdate(message)
	if err != nil {
		return err
	}
	attributes := &update.Attributes
	err = p.ParseAttributes(block, len(nlri) > 0, attributes)
	if err != nil && len(nlri)+len(attributes.Reach.NLRI) == 0 && IsTreatAsWithdraw(err) {
		if !errors.Is(err, errASSet) && !errors.Is(err, errPathLength) {
			// The error may hide the routes to withdraw (RFC 7606 section 5.2).
			return NewNotification(MalformedAttributeList)
		}
	}
	update.Withdrawn[0].NLRI, update.Withdrawn[1] = withdrawn, attributes.Unreach
	update.Announced[0].NLRI, update.Announced[1] = nlri, attributes.Reach
	update.Announced[0].NextHop = attributes.NextHop
	return err
}

// MaxEndOfRIBLength is the length of the longest End-of-RIB marker.
const MaxEndOfRIBLength = minUpdateLength + unreachOverhead

// SkipUpdates returns the size and number of the whole UPDATEs at the start of
// data that have a valid header and are too long to be End-of-RIB.
func SkipUpdates(data []byte) (size int, updateCount uint64) {
	for ; size+HeaderLength <= len(data); updateCount++ {
		header := data[size : size+HeaderLength : size+HeaderLength]
		length := GetMessageLength(header)
		if !hasMarker(header) || GetMessageType(header) != TypeUpdate || length <= MaxEndOfRIBLength || size+length > len(data) {
			break
		}
		size += length
	}
	return size, updateCount
}

// ParseEndOfRIB reports whether an UPDATE is the End-of-RIB marker of a
// supported family (RFC 4724 section 2). It inspects the bytes as received, so
// an UPDATE that is empty only after error handling is no marker.
func ParseEndOfRIB(message []byte) (route.Family, bool) {
	if len(message) > MaxEndOfRIBLength {
		return 0, false
	}
	withdrawn, block, nlri, err := SplitUpdate(message)
	if err != nil || len(withdrawn)+len(nlri) > 0 {
		return 0, false
	}
	if len(block) == 0 {
		return route.IPv4, true
	}
	start, end := findAttributeValue(block)
	if end != len(block) || end-start != 3 || AttributeType(block[1]) != AttributeMPUnreach {
		return 0, false
	}
	return parseFamily(block[start:], block[start+2])
}

// AppendEndOfRIB appends the End-of-RIB marker of family.
func AppendEndOfRIB(buffer []byte, family route.Family) []byte {
	if family == route.IPv4 {
		return AppendUpdate(buffer, nil, nil, nil)
	}
	block := AppendAttribute(nil, FlagOptional, AttributeMPUnreach, append(appendAFI(nil, family), safiUnicast))
	return AppendUpdate(buffer, nil, block, nil)
}

// AppendUpdate appends an UPDATE made of three encoded sections.
func AppendUpdate(buffer, withdrawn, attributes, nlri []byte) []byte {
	buffer = AppendHeader(buffer, TypeUpdate, minUpdateLength+len(withdrawn)+len(attributes)+len(nlri))
	buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(withdrawn))), withdrawn...)
	buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(attributes))), attributes...)
	return append(buffer, nlri...)
}

// GetAnnouncementOverhead returns the length of a message of AppendAnnouncement
// without its attributes and prefixes, for a next hop of one address.
func GetAnnouncementOverhead(family route.Family) int {
	if family == route.IPv4 {
		return minUpdateLength + nextHopOverhead
	}
	return minUpdateLength + reachOverhead
}

// GetAnnouncementOverheadFor is GetAnnouncementOverhead for a result of EncodeNextHop.
func GetAnnouncementOverheadFor(family route.Family, nextHop []byte) int {
	return GetAnnouncementOverhead(family) + max(0, len(nextHop)-ipv6AddressSize)
}

// EncodeNextHop returns the next hop field for a local address. An IPv6
// link-local address belongs in the second half (RFC 2545 section 3). The first
// half repeats it, because some routers refuse "::" there.
func EncodeNextHop(address netip.Addr) []byte {
	if address.Is6() && address.IsLinkLocalUnicast() {
		return append(address.AsSlice(), address.AsSlice()...)
	}
	return address.AsSlice()
}

// GetNextHopOffset returns the offset of the next hop in a message of
// AppendAnnouncement, so that a copy for another neighbor can be patched.
func GetNextHopOffset(family route.Family) int {
	if family == route.IPv4 {
		return minUpdateLength + 3
	}
	return minUpdateLength + 8
}

// AppendAnnouncement appends one UPDATE that announces nlri. attributes is a
// block from Attributes.Append, and nextHop is from EncodeNextHop. The attribute
// with the next hop comes first (RFC 7606 section 5.1). The caller ensures that
// the message fits.
func AppendAnnouncement(buffer []byte, family route.Family, nextHop, attributes, nlri []byte) []byte {
	length := GetAnnouncementOverheadFor(family, nextHop) + len(attributes) + len(nlri)
	buffer = AppendHeader(buffer, TypeUpdate, length)
	if family == route.IPv4 {
		blockLength := nextHopOverhead + len(attributes)
		buffer = append(buffer, 0, 0, byte(blockLength>>8), byte(blockLength),
			FlagTransitive, byte(AttributeNextHop), 4, nextHop[0], nextHop[1], nextHop[2], nextHop[3])
		return append(append(buffer, attributes...), nlri...)
	}
	buffer = appendIPv6Start(buffer, length, AttributeMPReach, reachOverhead-ipv6AddressSize+len(nextHop)+len(nlri))
	buffer = append(append(append(buffer, byte(len(nextHop))), nextHop...), 0)
	return append(append(buffer, nlri...), attributes...)
}

// GetWithdrawalOverhead returns the length of a message of AppendWithdrawal
// without its prefixes.
func GetWithdrawalOverhead(family route.Family) int {
	if family == route.IPv4 {
		return minUpdateLength
	}
	return minUpdateLength + unreachOverhead
}

// AppendWithdrawal appends one UPDATE that withdraws nlri. The caller ensures
// that the message fits, and that nlri is not empty: that would be End-of-RIB.
func AppendWithdrawal(buffer []byte, family route.Family, nlri []byte) []byte {
	if family == route.IPv4 {
		return AppendUpdate(buffer, nlri, nil, nil)
	}
	length := GetWithdrawalOverhead(family) + len(nlri)
	buffer = AppendHeader(buffer, TypeUpdate, length)
	return append(appendIPv6Start(buffer, length, AttributeMPUnreach, unreachOverhead+len(nlri)), nlri...)
}

// appendIPv6Start appends the section lengths of an UPDATE that has only
// attributes, and its multiprotocol attribute as far as the SAFI.
func appendIPv6Start(buffer []byte, messageLength int, attributeType AttributeType, attributeSize int) []byte {
	blockLength, valueLength := messageLength-minUpdateLength, attributeSize-4
	return append(buffer, 0, 0, byte(blockLength>>8), byte(blockLength),
		FlagOptional|FlagExtendedLength, byte(attributeType), byte(valueLength>>8), byte(valueLength),
		0, afiIPv6, safiUnicast)
}

// AppendAnnouncements appends UPDATEs of at most maxLength bytes that announce
// prefixes, which have the family of nextHop. It withdraws the prefixes if the
// attributes leave no room for one (RFC 8654 section 4).
func AppendAnnouncements(buffer []byte, nextHop netip.Addr, attributes []byte, prefixes []route.Prefix, maxLength int) []byte {
	family, field := route.FamilyOf(nextHop), EncodeNextHop(nextHop)
	capacity := maxLength - GetAnnouncementOverheadFor(family, field) - len(attributes)
	if capacity < GetPrefixSize(family.MaxLength()) {
		return AppendWithdrawals(buffer, prefixes, maxLength)
	}
	nlri := make([]byte, 0, 256)
	for len(prefixes) > 0 {
		nlri, prefixes = appendFittingPrefixes(nlri[:0], prefixes, capacity)
		buffer = AppendAnnouncement(buffer, family, field, attributes, nlri)
	}
	return buffer
}

// AppendWithdrawals appends UPDATEs of at most maxLength bytes that withdraw
// prefixes, which are of one family.
func AppendWithdrawals(buffer []byte, prefixes []route.Prefix, maxLength int) []byte {
	nlri := make([]byte, 0, 256)
	for len(prefixes) > 0 {
		family := prefixes[0].Family
		nlri, prefixes = appendFittingPrefixes(nlri[:0], prefixes, maxLength-GetWithdrawalOverhead(family))
		buffer = AppendWithdrawal(buffer, family, nlri)
	}
	return buffer
}

func appendFittingPrefixes(nlri []byte, prefixes []route.Prefix, capacity int) (encoded []byte, rest []route.Prefix) {
	for len(prefixes) > 0 && len(nlri)+GetPrefixSize(prefixes[0].Length) <= capacity {
		nlri, prefixes = AppendPrefix(nlri, prefixes[0]), prefixes[1:]
	}
	return nlri, prefixes
}
