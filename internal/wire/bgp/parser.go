package bgp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"slices"

	"nsfr/internal/wire/route"
)

// AttributeError reports an attribute whose RFC 7606 action is
// "treat-as-withdraw". The session stays up.
type AttributeError struct {
	Type  AttributeType
	Cause string
}

// Error implements error.
func (e *AttributeError) Error() string {
	return fmt.Sprintf("%s %s: routes treated as withdrawn", e.Type, e.Cause)
}

var (
	errASSet      error = &AttributeError{AttributeASPath, "contains an AS_SET (RFC 9774)"}
	errPathLength error = &AttributeError{AttributeASPath, "is too long for four-byte AS numbers"}
	// errIPv6NextHop needs no reset: the lengths of RFC 8950 leave no doubt about the routes to withdraw.
	errIPv6NextHop error = &AttributeError{AttributeMPReach, "has an IPv6 next hop for IPv4 routes (RFC 8950), which is not negotiated"}
)

// IsTreatAsWithdraw reports whether err is an *AttributeError from a Parser.
func IsTreatAsWithdraw(err error) bool {
	_, isAttributeError := errors.AsType[*AttributeError](err)
	return isAttributeError
}

// Parser validates the path attributes received on one session. A view that it
// fills is valid until its next call. It is not safe for concurrent use.
//
// Parser{FourByteAS: true} reads back the output of Attributes.Append.
type Parser struct {
	// FourByteAS states whether the session negotiated that capability.
	FourByteAS bool
	// External makes the parser discard the attributes that only iBGP carries.
	External bool
	// LocalAS is the AS number of the receiving router. It sets
	// Attributes.HasLoop, and makes a path with a set an *AttributeError. It is 0
	// in a tool that only inspects routes.
	LocalAS uint32
	// PrefersLinkLocal selects the link-local address of an IPv6 next hop that has
	// two (RFC 2545 section 3). It suits a neighbor with a link-local address.
	PrefersLinkLocal bool
	// DiscardedCount counts the attributes handled by "attribute discard".
	DiscardedCount uint64

	unknown    []byte
	transition asTransition
}

// ParseAttributes validates an attribute block according to RFC 7606 and fills
// attributes. hasNLRI states whether the UPDATE's IPv4 NLRI section has routes.
//
// A *Notification resets the session. After an *AttributeError only the Family
// and NLRI of Reach and Unreach are valid.
func (p *Parser) ParseAttributes(block []byte, hasNLRI bool, attributes *Attributes) error {
	*attributes = Attributes{}
	if p.FourByteAS {
		block = attributes.decodeCommonStart(block, p.LocalAS)
	}
	return p.parseRemaining(block, hasNLRI, attributes)
}

// parseRemaining adds the attributes of block to those already decoded.
func (p *Parser) parseRemaining(block []byte, hasNLRI bool, attributes *Attributes) error {
	seen := attributes.Present
	var withdrawError error
	for len(block) > 0 {
		start, end := findAttributeValue(block)
		if end > len(block) {
			return newOverrunError(block)
		}
		flags, attributeType := block[0], AttributeType(block[1])
		descriptor := &descriptors[attributeType]
		// The first case covers nearly every attribute, and handleIrregular the rest.
		switch {
		case flags&^FlagExtendedLength == descriptor.flags && !seen.Has(attributeType) &&
			!p.isOutOfScope(descriptor) && p.decodeValue(attributeType, block[start:end], attributes):
			attributes.Present.Add(attributeType)
		case attributeType == AttributeNextHop && !hasNLRI: // RFC 4760 section 3 ignores it.
		default:
			err := p.handleIrregular(block[:end], block[start:end], seen, attributes)
			if IsTreatAsWithdraw(err) {
				withdrawError = err // A later attribute may still reset the session or carry routes.
			} else if err != nil {
				return err
			}
		}
		seen.Add(attributeType)
		block = block[end:]
	}
	if withdrawError != nil {
		return withdrawError
	}
	if reach := &attributes.Reach; len(reach.NLRI) > 0 && reach.Family == route.IPv4 && len(reach.NextHop) == ipv6AddressSize {
		return errIPv6NextHop
	}
	if !p.FourByteAS {
		if p.transition.merge(attributes, p.LocalAS); !fitsOneMessage(attributes) {
			return errPathLength
		}
	}
	if attributes.hasSet && p.LocalAS != 0 {
		return errASSet
	}
	return checkMandatory(attributes, hasNLRI)
}

func (p *Parser) isOutOfScope(descriptor *attributeDescriptor) bool {
	return descriptor.isInternal && p.External
}

// newOverrunError handles an attribute that exceeds the block (RFC 7606 section
// 4). Routes inside a truncated multiprotocol attribute cannot be withdrawn.
func newOverrunError(attribute []byte) error {
	var attributeType AttributeType
	if len(attribute) > 1 {
		attributeType = AttributeType(attribute[1])
	}
	if isMultiprotocol(attributeType) {
		return NewNotification(OptionalAttributeError, attribute...)
	}
	return &AttributeError{attributeType, "overruns the attribute block"}
}

func isMultiprotocol(attributeType AttributeType) bool {
	return attributeType == AttributeMPReach || attributeType == AttributeMPUnreach
}

// handleIrregular processes an attribute that is unknown, repeated, partial,
// out of scope or malformed.
func (p *Parser) handleIrregular(attribute, value []byte, seen AttributeSet, attributes *Attributes) error {
	flags, attributeType := attribute[0], AttributeType(attribute[1])
	descriptor := &descriptors[attributeType]
	switch {
	case descriptor.flags == 0:
		return p.handleUnknown(attribute, value, attributes)
	case seen.Has(attributeType) && isMultiprotocol(attributeType):
		return NewNotification(MalformedAttributeList)
	case seen.Has(attributeType), p.isOutOfScope(descriptor):
		p.DiscardedCount++
		return nil
	}
	isValid := p.decodeValue(attributeType, value, attributes)
	switch {
	case isMultiprotocol(attributeType) && (!isValid || flags&optionalTransitive != descriptor.flags): // RFC 7606 section 5.3
		return NewNotification(OptionalAttributeError, attribute...)
	case !isValid && descriptor.isDiscardable:
		p.DiscardedCount++
		return nil
	case !isValid:
		return &AttributeError{attributeType, fmt.Sprintf("has a malformed value of %d bytes", len(value))}
	case flags&optionalTransitive != descriptor.flags:
		return &AttributeError{attributeType, fmt.Sprintf("has flags %#02x, expected %#02x", flags, descriptor.flags)}
	}
	attributes.Present.Add(attributeType)
	if flags&FlagPartial != 0 && descriptor.flags == optionalTransitive {
		attributes.Partial.Add(attributeType)
	}
	return nil
}

// handleUnknown applies RFC 4271 section 5 to an unrecognized attribute.
func (p *Parser) handleUnknown(attribute, value []byte, attributes *Attributes) error {
	flags, attributeType := attribute[0], attribute[1]
	if flags&FlagOptional == 0 {
		return NewNotification(UnrecognizedAttribute, attribute...)
	}
	if flags&FlagTransitive == 0 {
		return nil
	}
	unknown := p.unknown[:len(attributes.Unknown)]
	offset := 0
	for offset < len(unknown) && unknown[offset+1] < attributeType {
		_, size := findAttributeValue(unknown[offset:])
		offset += size
	}
	if offset < len(unknown) && unknown[offset+1] == attributeType {
		p.DiscardedCount++
		return nil
	}
	var storage [4]byte
	header := appendAttributeHeader(storage[:0], optionalTransitive|FlagPartial, AttributeType(attributeType), len(value))
	p.unknown = slices.Insert(slices.Insert(unknown, offset, value...), offset, header...)
	attributes.Unknown = p.unknown
	return nil
}

// decodeValue stores the value of a recognized attribute and reports whether it
// is well formed. It is idempotent.
func (p *Parser) decodeValue(attributeType AttributeType, value []byte, attributes *Attributes) bool {
	switch attributeType {
	case AttributeOrigin:
		return decodeOrigin(&attributes.Origin, value)
	case AttributeASPath:
		if !p.FourByteAS {
			return p.transition.decodePath(value, attributes, p.LocalAS)
		}
		return attributes.decodePath(value, p.LocalAS)
	case AttributeNextHop:
		return decodeFixed(&attributes.NextHop, value, 4)
	case AttributeMED:
		return decodeInteger(&attributes.MED, value)
	case AttributeLocalPreference:
		return decodeInteger(&attributes.LocalPreference, value)
	case AttributeAtomicAggregate:
		return len(value) == 0
	case AttributeAggregator:
		if !p.FourByteAS {
			value = p.transition.widenAggregator(value)
		}
		return decodeAggregator(&attributes.Aggregator, value)
	case AttributeCommunities:
		return decodeList(&attributes.Communities, value, 4)
	case AttributeOriginatorID:
		return decodeInteger(&attributes.OriginatorID, value)
	case AttributeClusterList:
		return decodeList(&attributes.ClusterList, value, 4)
	case AttributeMPReach:
		return decodeReach(&attributes.Reach, value, p.PrefersLinkLocal)
	case AttributeMPUnreach:
		return decodeUnreach(&attributes.Unreach, value)
	case AttributeExtendedCommunities:
		return decodeList(&attributes.ExtendedCommunities, value, 8)
	case AttributeAS4Path:
		return !p.FourByteAS && p.transition.decodeAS4Path(value)
	case AttributeAS4Aggregator:
		return !p.FourByteAS && decodeAggregator(&p.transition.as4Aggregator, value)
	case AttributeLargeCommunities:
		return decodeList(&attributes.LargeCommunities, value, largeCommunitySize)
	case AttributeOnlyToCustomer:
		return decodeInteger(&attributes.OnlyToCustomer, value)
	default:
		return false
	}
}

func decodeOrigin(field *Origin, value []byte) bool {
	if len(value) != 1 {
		return false
	}
	*field = Origin(value[0])
	return *field <= OriginIncomplete
}

func decodeInteger(field *uint32, value []byte) bool {
	if len(value) != 4 {
		return false
	}
	*field = binary.BigEndian.Uint32(value)
	return true
}

func decodeFixed(field *[]byte, value []byte, size int) bool {
	return len(value) == size && decodeList(field, value, size)
}

func decodeList(field *[]byte, value []byte, elementSize int) bool {
	if len(value) == 0 || len(value)%elementSize != 0 {
		return false
	}
	*field = value
	return true
}

// decodeAggregator also rejects AS 0 (RFC 7607).
func decodeAggregator(field *[]byte, value []byte) bool {
	return len(value) == 8 && binary.BigEndian.Uint32(value) != 0 && decodeFixed(field, value, 8)
}

// decodeReach leaves routes empty for an unsupported family.
func decodeReach(routes *Routes, value []byte, prefersLinkLocal bool) bool {
	if len(value) < 5 || len(value) < 5+int(value[3]) {
		return false
	}
	family, isSupported := parseFamily(value, value[2])
	if !isSupported {
		return true
	}
	nextHopLength, addressSize := int(value[3]), int(family.MaxLength()/8)
	hasLinkLocal := nextHopLength == 2*ipv6AddressSize
	if hasLinkLocal || nextHopLength == ipv6AddressSize {
		addressSize = ipv6AddressSize
	} else if nextHopLength != addressSize {
		return false
	}
	*routes = Routes{Family: family, NextHop: value[4 : 4+addressSize], NLRI: value[5+nextHopLength:]}
	if hasLinkLocal {
		second := value[4+addressSize : 4+nextHopLength]
		if netip.AddrFrom16([16]byte(second)).IsLinkLocalUnicast() && (prefersLinkLocal || [16]byte(routes.NextHop) == [16]byte{}) {
			routes.NextHop = second
		}
	}
	return true
}

// decodeUnreach leaves routes empty for an unsupported family.
func decodeUnreach(routes *Routes, value []byte) bool {
	if len(value) < 3 {
		return false
	}
	if family, isSupported := parseFamily(value, value[2]); isSupported {
		*routes = Routes{Family: family, NLRI: value[3:]}
	}
	return true
}

// checkMandatory applies RFC 7606 section 3 (d) to an UPDATE that announces routes.
func checkMandatory(attributes *Attributes, hasNLRI bool) error {
	var required AttributeSet
	if hasNLRI {
		required = 1<<AttributeOrigin | 1<<AttributeASPath | 1<<AttributeNextHop
	} else if len(attributes.Reach.NLRI) > 0 {
		required = 1<<AttributeOrigin | 1<<AttributeASPath
	}
	if missing := required &^ attributes.Present; missing != 0 {
		return &AttributeError{AttributeType(bits.TrailingZeros64(uint64(missing))), "is missing"}
	}
	return nil
}
