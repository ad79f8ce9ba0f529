package bgp

import (
	"encoding/binary"
	"fmt"
)

// AttributeType is the type code of a path attribute.
type AttributeType uint8

// The path attributes that this package recognizes.
const (
	AttributeOrigin              AttributeType = 1
	AttributeASPath              AttributeType = 2
	AttributeNextHop             AttributeType = 3
	AttributeMED                 AttributeType = 4
	AttributeLocalPreference     AttributeType = 5
	AttributeAtomicAggregate     AttributeType = 6
	AttributeAggregator          AttributeType = 7
	AttributeCommunities         AttributeType = 8
	AttributeOriginatorID        AttributeType = 9
	AttributeClusterList         AttributeType = 10
	AttributeMPReach             AttributeType = 14
	AttributeMPUnreach           AttributeType = 15
	AttributeExtendedCommunities AttributeType = 16
	AttributeAS4Path             AttributeType = 17
	AttributeAS4Aggregator       AttributeType = 18
	AttributeLargeCommunities    AttributeType = 32
	AttributeOnlyToCustomer      AttributeType = 35
)

// The attribute flags.
const (
	FlagOptional       = 0x80
	FlagTransitive     = 0x40
	FlagPartial        = 0x20
	FlagExtendedLength = 0x10

	optionalTransitive = FlagOptional | FlagTransitive
)

// The well-known communities of RFC 1997.
const (
	CommunityNoExport          uint32 = 0xffffff01
	CommunityNoAdvertise       uint32 = 0xffffff02
	CommunityNoExportSubconfed uint32 = 0xffffff03
)

// attributeDescriptor holds the rules of RFC 7606 section 7 for one attribute.
type attributeDescriptor struct {
	name string
	// flags holds the required optional and transitive bits. It is 0 for an
	// unrecognized attribute.
	flags byte
	// isDiscardable selects "attribute discard" instead of "treat-as-withdraw".
	isDiscardable bool
	// isInternal marks an attribute that is discarded on eBGP sessions.
	isInternal bool
}

var descriptors = [256]attributeDescriptor{
	AttributeOrigin:              {name: "ORIGIN", flags: FlagTransitive},
	AttributeASPath:              {name: "AS_PATH", flags: FlagTransitive},
	AttributeNextHop:             {name: "NEXT_HOP", flags: FlagTransitive},
	AttributeMED:                 {name: "MULTI_EXIT_DISC", flags: FlagOptional},
	AttributeLocalPreference:     {name: "LOCAL_PREF", flags: FlagTransitive, isInternal: true},
	AttributeAtomicAggregate:     {name: "ATOMIC_AGGREGATE", flags: FlagTransitive, isDiscardable: true},
	AttributeAggregator:          {name: "AGGREGATOR", flags: optionalTransitive, isDiscardable: true},
	AttributeCommunities:         {name: "COMMUNITIES", flags: optionalTransitive},
	AttributeOriginatorID:        {name: "ORIGINATOR_ID", flags: FlagOptional, isInternal: true},
	AttributeClusterList:         {name: "CLUSTER_LIST", flags: FlagOptional, isInternal: true},
	AttributeMPReach:             {name: "MP_REACH_NLRI", flags: FlagOptional},
	AttributeMPUnreach:           {name: "MP_UNREACH_NLRI", flags: FlagOptional},
	AttributeExtendedCommunities: {name: "EXTENDED_COMMUNITIES", flags: optionalTransitive},
	AttributeAS4Path:             {name: "AS4_PATH", flags: optionalTransitive, isDiscardable: true},
	AttributeAS4Aggregator:       {name: "AS4_AGGREGATOR", flags: optionalTransitive, isDiscardable: true},
	AttributeLargeCommunities:    {name: "LARGE_COMMUNITY", flags: optionalTransitive},
	AttributeOnlyToCustomer:      {name: "OTC", flags: optionalTransitive},
}

// String returns the name that the attribute's RFC uses.
func (t AttributeType) String() string {
	if name := descriptors[t].name; name != "" {
		return name
	}
	return fmt.Sprintf("attribute %d", uint8(t))
}

// AttributeSet is a set of recognized attribute types.
type AttributeSet uint64

// Has reports whether the set contains attributeType.
func (s AttributeSet) Has(attributeType AttributeType) bool { return s&(1<<attributeType) != 0 }

// Add inserts attributeType.
func (s *AttributeSet) Add(attributeType AttributeType) { *s |= 1 << attributeType }

// Remove deletes attributeType.
func (s *AttributeSet) Remove(attributeType AttributeType) { *s &^= 1 << attributeType }

// Origin is the value of the ORIGIN attribute. Lower values are preferred.
type Origin uint8

// The origins.
const (
	OriginIGP Origin = iota
	OriginEGP
	OriginIncomplete
)

// String returns "igp", "egp" or "incomplete".
func (o Origin) String() string {
	return [...]string{"igp", "egp", "incomplete"}[min(o, OriginIncomplete)]
}

// Attributes is a flat view of the path attributes of one UPDATE. Its slices
// hold attribute values in wire form with four-byte AS numbers, and an empty
// slice means an absent attribute. They point into the message or into the
// Parser, so replace them instead of writing through them.
type Attributes struct {
	// Present decides whether Append encodes MED, LOCAL_PREF, ATOMIC_AGGREGATE,
	// ORIGINATOR_ID and OTC.
	Present AttributeSet
	// Partial lists the recognized attributes that carry the Partial flag.
	Partial AttributeSet

	Origin                             Origin
	MED, LocalPreference, OriginatorID uint32

	// PathLength counts the AS numbers of ASPath, and 1 for each set.
	PathLength int
	// FirstAS is the neighbor AS for MED comparison. It is 0 if ASPath is empty
	// or starts with a set.
	FirstAS uint32
	// HasLoop reports that the received AS_PATH contains Parser.LocalAS.
	HasLoop bool
	// hasSet reports a set in the received AS_PATH or AS4_PATH.
	hasSet bool
	// OnlyToCustomer is the AS number in the OTC attribute (RFC 9234).
	OnlyToCustomer uint32

	ASPath              []byte
	Aggregator          []byte
	Communities         []byte
	ClusterList         []byte
	ExtendedCommunities []byte
	LargeCommunities    []byte
	// Unknown holds the unrecognized optional transitive attributes with their
	// headers, in ascending order and marked partial.
	Unknown []byte

	// NextHop, Reach and Unreach belong to the routes. Append omits them.
	NextHop        []byte
	Reach, Unreach Routes
}

// SetMED sets the MULTI_EXIT_DISC attribute.
func (a *Attributes) SetMED(value uint32) {
	a.MED = value
	a.Present.Add(AttributeMED)
}

// SetLocalPreference sets the LOCAL_PREF attribute.
func (a *Attributes) SetLocalPreference(value uint32) {
	a.LocalPreference = value
	a.Present.Add(AttributeLocalPreference)
}

// SetOriginatorID sets the ORIGINATOR_ID attribute.
func (a *Attributes) SetOriginatorID(value uint32) {
	a.OriginatorID = value
	a.Present.Add(AttributeOriginatorID)
}

// HasCluster reports whether CLUSTER_LIST contains clusterID.
func (a *Attributes) HasCluster(clusterID uint32) bool {
	return containsUint32(a.ClusterList, clusterID)
}

func containsUint32(list []byte, value uint32) bool {
	for ; len(list) >= 4; list = list[4:] {
		if binary.BigEndian.Uint32(list) == value {
			return true
		}
	}
	return false
}

// Append appends the canonical attribute block, without NEXT_HOP and the
// multiprotocol attributes: recognized attributes in ascending order, then the
// unknown ones, all with the shortest header, and each large community once.
// Equal attributes give equal bytes.
// fourByteAS states whether the receiver has that capability.
func (a *Attributes) Append(buffer []byte, fourByteAS bool) []byte {
	buffer = append(buffer, FlagTransitive, byte(AttributeOrigin), 1, byte(a.Origin))
	if fourByteAS {
		buffer = AppendAttribute(buffer, FlagTransitive, AttributeASPath, a.ASPath)
	} else {
		buffer = appendTwoBytePath(buffer, a.ASPath)
	}
	buffer = a.appendInteger(buffer, AttributeMED, a.MED)
	buffer = a.appendInteger(buffer, AttributeLocalPreference, a.LocalPreference)
	if a.Present.Has(AttributeAtomicAggregate) {
		buffer = append(buffer, FlagTransitive, byte(AttributeAtomicAggregate), 0)
	}
	if fourByteAS {
		buffer = a.appendValue(buffer, AttributeAggregator, a.Aggregator)
	} else {
		buffer = a.appendTwoByteAggregator(buffer)
	}
	buffer = a.appendValue(buffer, AttributeCommunities, a.Communities)
	buffer = a.appendInteger(buffer, AttributeOriginatorID, a.OriginatorID)
	buffer = a.appendValue(buffer, AttributeClusterList, a.ClusterList)
	buffer = a.appendValue(buffer, AttributeExtendedCommunities, a.ExtendedCommunities)
	if !fourByteAS {
		buffer = a.appendAS4Attributes(buffer)
	}
	if len(a.LargeCommunities) > 0 {
		buffer = a.appendRecognized(buffer, AttributeLargeCommunities, removeDuplicateLargeCommunities(a.LargeCommunities))
	}
	if a.Present.Has(AttributeOnlyToCustomer) {
		var value [4]byte
		buffer = a.appendRecognized(buffer, AttributeOnlyToCustomer, binary.BigEndian.AppendUint32(value[:0], a.OnlyToCustomer))
	}
	return append(buffer, a.Unknown...)
}

func (a *Attributes) appendInteger(buffer []byte, attributeType AttributeType, value uint32) []byte {
	if !a.Present.Has(attributeType) {
		return buffer
	}
	return append(buffer, descriptors[attributeType].flags, byte(attributeType), 4,
		byte(value>>24), byte(value>>16), byte(value>>8), byte(value))
}

// appendValue is small enough to inline, so an absent attribute costs no call.
func (a *Attributes) appendValue(buffer []byte, attributeType AttributeType, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return a.appendRecognized(buffer, attributeType, value)
}

func (a *Attributes) appendRecognized(buffer []byte, attributeType AttributeType, value []byte) []byte {
	flags := descriptors[attributeType].flags
	if a.Partial.Has(attributeType) {
		flags |= FlagPartial
	}
	return AppendAttribute(buffer, flags, attributeType, value)
}

// AppendAttribute appends one path attribute with the shortest header.
func AppendAttribute(buffer []byte, flags byte, attributeType AttributeType, value []byte) []byte {
	return append(appendAttributeHeader(buffer, flags, attributeType, len(value)), value...)
}

func appendAttributeHeader(buffer []byte, flags byte, attributeType AttributeType, length int) []byte {
	if length > 255 {
		return append(buffer, flags|FlagExtendedLength, byte(attributeType), byte(length>>8), byte(length))
	}
	return append(buffer, flags&^FlagExtendedLength, byte(attributeType), byte(length))
}

// findAttributeValue returns the bounds of the value of the first attribute of
// block, which must not be empty. end exceeds len(block) if it is truncated.
func findAttributeValue(block []byte) (start, end int) {
	if block[0]&FlagExtendedLength == 0 && len(block) >= 3 {
		return 3, 3 + int(block[2])
	}
	if len(block) < 4 {
		return 4, 4
	}
	return 4, 4 + int(binary.BigEndian.Uint16(block[2:]))
}
