package workload

import (
	"encoding/binary"
	"math"

	"nsfr/internal/wire/bgp"
)

// firstRecordedVariant numbers the attribute sets that an update dump gives to
// one route. Lower variants stay community changes of the initial route.
const firstRecordedVariant Variant = 0x100

// recordedTable holds the routes of one peer of the MRT dumps.
type recordedTable struct {
	// sets lists attribute blocks in canonical form. Set 0 is nil and means no route.
	sets [][]byte
	// peerAS is replaced by the emulated neighbor's AS at the start of a path.
	peerAS uint32
	// initialSets is indexed by group.
	initialSets []uint32
	variantSets map[groupVariant]uint32
}

type groupVariant struct {
	group   uint32
	variant Variant
}

// recordedChange is a change of the update dump.
type recordedChange struct {
	table   *recordedTable
	index   uint32
	variant Variant
}

// findSet returns the recorded attribute block of a route, or nil if the route
// is generated. isExact reports that the block needs no community change.
func (r *recordedTable) findSet(group uint32, variant Variant) (block []byte, isExact bool) {
	switch {
	case r == nil:
		return nil, false
	case variant < firstRecordedVariant:
		return r.sets[r.initialSets[group]], false
	default:
		block = r.sets[r.variantSets[groupVariant{group, variant}]]
		return block, block != nil
	}
}

func parseRecordedSet(block []byte) (view bgp.Attributes) {
	parser := bgp.Parser{FourByteAS: true}
	_ = parser.ParseAttributes(block, false, &view) // The block is the output of bgp.Attributes.Append.
	return view
}

// addAttributes completes attributes, which hold only what the emulated
// neighbor adds. All AS_SET segments merge into one at the end of the path.
func (r *recordedTable) addAttributes(block []byte, attributes *Attributes) {
	view := parseRecordedSet(block)
	attributes.Origin, attributes.AtomicAggregate = uint8(view.Origin), view.Present.Has(bgp.AttributeAtomicAggregate)
	attributes.MED, attributes.HasMED = view.MED, view.Present.Has(bgp.AttributeMED)
	startsWithPeer := view.FirstAS == r.peerAS && view.FirstAS != 0
	for segmentType, numbers := range bgp.IterateSegments(view.ASPath) {
		if startsWithPeer {
			numbers, startsWithPeer = numbers[4:], false
		}
		if segmentType == bgp.SegmentSequence {
			attributes.ASPath = decodeNumbers(attributes.ASPath, numbers)
		} else {
			attributes.ASSet = decodeNumbers(attributes.ASSet, numbers)
		}
	}
	attributes.ASSet = attributes.ASSet[:min(len(attributes.ASSet), math.MaxUint8)]
	attributes.Communities = decodeNumbers(attributes.Communities, view.Communities)
	for values := view.LargeCommunities; len(values) > 0; values = values[12:] {
		attributes.LargeCommunities = append(attributes.LargeCommunities, decodeLargeCommunity(values))
	}
	attributes.Aggregator = append(attributes.Aggregator, view.Aggregator...)
	attributes.ExtendedCommunities = append(attributes.ExtendedCommunities, view.ExtendedCommunities...)
}

func decodeNumbers(numbers []uint32, encoded []byte) []uint32 {
	for ; len(encoded) > 0; encoded = encoded[4:] {
		numbers = append(numbers, binary.BigEndian.Uint32(encoded))
	}
	return numbers
}
