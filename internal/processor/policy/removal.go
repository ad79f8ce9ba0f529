package policy

import "nsfr/internal/wire/bgp"

// typeSet has one bit for each attribute type.
type typeSet [4]uint64

func newTypeSet(codes []int) (set typeSet) {
	for _, code := range codes {
		set[uint8(code)/64] |= 1 << (code % 64)
	}
	return set
}

func (s *typeSet) has(attributeType bgp.AttributeType) bool {
	return s[attributeType/64]>>(attributeType%64)&1 != 0
}

// removeAttributes removes all of types but MED, on which selection depends.
func (e *Evaluator) removeAttributes(types *typeSet, attributes *bgp.Attributes) {
	if types.has(bgp.AttributeAtomicAggregate) {
		attributes.Present.Remove(bgp.AttributeAtomicAggregate)
	}
	removeValue := func(attributeType bgp.AttributeType, value *[]byte) {
		if types.has(attributeType) {
			*value = nil
			attributes.Partial.Remove(attributeType)
		}
	}
	removeValue(bgp.AttributeAggregator, &attributes.Aggregator)
	removeValue(bgp.AttributeCommunities, &attributes.Communities)
	removeValue(bgp.AttributeExtendedCommunities, &attributes.ExtendedCommunities)
	removeValue(bgp.AttributeLargeCommunities, &attributes.LargeCommunities)
	start := len(e.scratch)
	for attribute, rest, ok := bgp.CutAttribute(attributes.Unknown); ok; attribute, rest, ok = bgp.CutAttribute(rest) {
		if !types.has(attribute.Type) {
			e.scratch = bgp.AppendAttribute(e.scratch, attribute.Flags, attribute.Type, attribute.Value)
		}
	}
	attributes.Unknown = e.scratch[start:]
}
