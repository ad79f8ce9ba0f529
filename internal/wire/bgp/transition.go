package bgp

import (
	"encoding/binary"
	"math"
)

// asTransition converts the attributes of a neighbor without the four-byte AS
// capability to four-byte form (RFC 6793 section 4.2).
type asTransition struct {
	widenedPath, mergedPath []byte
	widenedAggregator       [8]byte

	// The following fields are valid if Attributes.Present lists their attribute.
	as4Path       []byte
	as4PathLength int
	as4PathHasSet bool
	as4Aggregator []byte
}

func (t *asTransition) decodePath(value []byte, attributes *Attributes, localAS uint32) bool {
	path := t.widenedPath[:0]
	for len(value) > 0 {
		if len(value) < 2 || len(value) < 2+2*int(value[1]) {
			return false
		}
		end := 2 + 2*int(value[1])
		path = append(path, value[:2]...)
		for offset := 2; offset < end; offset += 2 {
			path = append(path, 0, 0, value[offset], value[offset+1])
		}
		value = value[end:]
	}
	t.widenedPath = path
	return attributes.decodePath(path, localAS)
}

// widenAggregator returns nil if value is malformed.
func (t *asTransition) widenAggregator(value []byte) []byte {
	if len(value) != 6 {
		return nil
	}
	copy(t.widenedAggregator[2:], value)
	return t.widenedAggregator[:]
}

// decodeAS4Path discards confederation segments (RFC 6793 section 6).
func (t *asTransition) decodeAS4Path(value []byte) bool {
	path, hasConfederationSet := t.as4Path[:0], false
	for len(value) > 0 {
		if len(value) < 2 || value[1] == 0 || len(value) < 2+4*int(value[1]) {
			return false
		}
		end := 2 + 4*int(value[1])
		switch SegmentType(value[0]) {
		case segmentConfederationSequence:
		case segmentConfederationSet:
			hasConfederationSet = true
		default:
			path = append(path, value[:end]...)
		}
		value = value[end:]
	}
	var decoded Attributes
	isValid := decoded.decodePath(path, 0)
	t.as4Path, t.as4PathLength, t.as4PathHasSet = path, decoded.PathLength, decoded.hasSet || hasConfederationSet
	return isValid
}

// fitsOneMessage reports whether the attributes, whose AS_PATH has doubled in
// size, can still be encoded in an extended message.
func fitsOneMessage(a *Attributes) bool {
	const overhead = 192 // It exceeds all headers, fixed-size attributes and one prefix.
	size := len(a.ASPath) + len(a.Communities) + len(a.ClusterList) + len(a.ExtendedCommunities) + len(a.LargeCommunities) + len(a.Unknown)
	return size+overhead <= MaxExtendedMessageLength
}

// merge reconstructs AS_PATH and AGGREGATOR (RFC 6793 section 4.2.3).
func (t *asTransition) merge(attributes *Attributes, localAS uint32) {
	hasAS4Path := attributes.Present.Has(AttributeAS4Path)
	hasAS4Aggregator := attributes.Present.Has(AttributeAS4Aggregator)
	attributes.Present.Remove(AttributeAS4Path)
	attributes.Present.Remove(AttributeAS4Aggregator)
	if hasAS4Aggregator && len(attributes.Aggregator) > 0 {
		if binary.BigEndian.Uint32(attributes.Aggregator) != ASTrans {
			return // A two-byte speaker aggregated last, so both AS4 attributes are outdated.
		}
		attributes.Aggregator = t.as4Aggregator
	}
	if hasAS4Path && attributes.PathLength >= t.as4PathLength {
		t.mergedPath = appendPathStart(t.mergedPath[:0], attributes.ASPath, attributes.PathLength-t.as4PathLength)
		t.mergedPath = append(t.mergedPath, t.as4Path...)
		hasSet := attributes.hasSet || t.as4PathHasSet
		attributes.decodePath(t.mergedPath, localAS)
		attributes.hasSet = hasSet
	}
}

// appendPathStart appends the leading part of path whose path length is length.
func appendPathStart(buffer, path []byte, length int) []byte {
	for segmentType, members := range IterateSegments(path) {
		if length == 0 {
			break
		}
		count := len(members) / 4
		if segmentType == SegmentSequence {
			count = min(count, length)
			length -= count
		} else {
			length--
		}
		buffer = append(append(buffer, byte(segmentType), byte(count)), members[:4*count]...)
	}
	return buffer
}

func appendTwoBytePath(buffer, path []byte) []byte {
	length := 0
	for _, members := range IterateSegments(path) {
		length += 2 + len(members)/2
	}
	buffer = appendAttributeHeader(buffer, FlagTransitive, AttributeASPath, length)
	for segmentType, members := range IterateSegments(path) {
		buffer = append(buffer, byte(segmentType), byte(len(members)/4))
		for ; len(members) > 0; members = members[4:] {
			buffer = binary.BigEndian.AppendUint16(buffer, narrowAS(binary.BigEndian.Uint32(members)))
		}
	}
	return buffer
}

func (a *Attributes) appendTwoByteAggregator(buffer []byte) []byte {
	if len(a.Aggregator) == 0 {
		return buffer
	}
	var value [6]byte
	binary.BigEndian.PutUint16(value[:], narrowAS(binary.BigEndian.Uint32(a.Aggregator)))
	copy(value[2:], a.Aggregator[4:])
	return a.appendRecognized(buffer, AttributeAggregator, value[:])
}

// appendAS4Attributes appends AS4_PATH and AS4_AGGREGATOR where the two-byte
// attribute contains AS_TRANS in place of a larger number.
func (a *Attributes) appendAS4Attributes(buffer []byte) []byte {
	for _, members := range IterateSegments(a.ASPath) {
		if containsFourByteAS(members) {
			buffer = a.appendRecognized(buffer, AttributeAS4Path, a.ASPath)
			break
		}
	}
	if len(a.Aggregator) > 0 && containsFourByteAS(a.Aggregator[:4]) {
		buffer = a.appendRecognized(buffer, AttributeAS4Aggregator, a.Aggregator)
	}
	return buffer
}

func containsFourByteAS(members []byte) bool {
	for ; len(members) > 0; members = members[4:] {
		if binary.BigEndian.Uint32(members) > math.MaxUint16 {
			return true
		}
	}
	return false
}
