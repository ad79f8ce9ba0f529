package api

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
)

// formatAttributes converts an attribute block with four-byte AS numbers to text.
func formatAttributes(block []byte) (Attributes, error) {
	if len(block) == 0 {
		return Attributes{}, nil
	}
	var view bgp.Attributes
	parser := bgp.Parser{FourByteAS: true}
	if err := parser.ParseAttributes(block, false, &view); err != nil {
		return Attributes{}, err
	}
	attributes := Attributes{
		Origin:            view.Origin.String(),
		ASPath:            string(bgp.AppendASPathText(nil, view.ASPath)),
		LocalPreference:   view.LocalPreference,
		NoLocalPreference: !view.Present.Has(bgp.AttributeLocalPreference),
		Communities:       formatList(view.Communities, 4, formatCommunity),
		LargeCommunities:  formatList(view.LargeCommunities, 12, formatLargeCommunity),
		ClusterList:       formatList(view.ClusterList, 4, formatIdentifier),
		AtomicAggregate:   view.Present.Has(bgp.AttributeAtomicAggregate),
		Other:             formatOtherAttributes(&view),
	}
	attributes.ExtendedCommunities = formatList(view.ExtendedCommunities, config.ExtendedCommunitySize, formatExtendedCommunity)
	attributes.OnlyToCustomer = view.OnlyToCustomer
	if view.Present.Has(bgp.AttributeMED) {
		attributes.MED = new(view.MED)
	}
	if view.Present.Has(bgp.AttributeOriginatorID) {
		attributes.OriginatorID = formatIdentifier(binary.BigEndian.AppendUint32(nil, view.OriginatorID))
	}
	if len(view.Aggregator) > 0 {
		attributes.Aggregator = fmt.Sprintf("%d %s", binary.BigEndian.Uint32(view.Aggregator), formatIdentifier(view.Aggregator[4:]))
	}
	return attributes, nil
}

func formatList(value []byte, itemSize int, format func([]byte) string) (items []string) {
	for item := range slices.Chunk(value, itemSize) {
		items = append(items, format(item))
	}
	return items
}

func formatCommunity(value []byte) string {
	return config.Community(binary.BigEndian.Uint32(value)).String()
}

func formatLargeCommunity(value []byte) string {
	return config.LargeCommunity{
		binary.BigEndian.Uint32(value), binary.BigEndian.Uint32(value[4:]), binary.BigEndian.Uint32(value[8:]),
	}.String()
}

func formatExtendedCommunity(value []byte) string {
	return config.DecodeExtendedCommunity(value).String()
}

func formatIdentifier(value []byte) string {
	return netip.AddrFrom4([4]byte(value)).String()
}

func formatOtherAttributes(view *bgp.Attributes) (other []string) {
	if len(view.ExtendedCommunities) > 0 {
		other = append(other, fmt.Sprintf("%d:%x", bgp.AttributeExtendedCommunities, view.ExtendedCommunities))
	}
	if view.Present.Has(bgp.AttributeOnlyToCustomer) {
		other = append(other, fmt.Sprintf("%d:%08x", bgp.AttributeOnlyToCustomer, view.OnlyToCustomer))
	}
	for attribute, rest, ok := bgp.CutAttribute(view.Unknown); ok; attribute, rest, ok = bgp.CutAttribute(rest) {
		other = append(other, fmt.Sprintf("%d:%x", attribute.Type, attribute.Value))
	}
	return other
}
