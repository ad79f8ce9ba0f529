package workload

import (
	"encoding/binary"
	"net/netip"
	"sync"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Table is a feed with the changes applied so far, and encodes its routes for a
// peer that supports four-byte AS numbers. It stores only the changed routes.
// It is not safe for concurrent use.
type Table struct {
	feed     *Feed
	nextHops [route.FamilyCount]netip.Addr
	variants map[uint32]Variant
	// changed holds the keys of variants, and spares most map lookups.
	changed Bitset
	// containedGroups holds the groups of the feed, and changedGroups those that have ever had a variant.
	containedGroups, changedGroups Bitset

	// The remaining fields are scratch space.
	attributes               Attributes
	values, block, routeNLRI []byte
}

// prefixBuffers holds scratch space for the few groups that exceed one UPDATE. It is too large to keep in each Table.
var prefixBuffers = sync.Pool{New: func() any { return new([]route.Prefix) }}

// NewTable returns the table of feed with every route at its Initial variant.
func NewTable(feed *Feed, nextHops [route.FamilyCount]netip.Addr) *Table {
	table := &Table{feed: feed, nextHops: nextHops, containedGroups: NewBitset(feed.Universe.GetGroupCount())}
	for _, family := range route.Families {
		for group := feed.Universe.groupBounds[family]; group < feed.Universe.groupBounds[family+1] && feed.Carries(family); group++ {
			if feed.containsGroup(group) {
				table.containedGroups.Add(group)
			}
		}
	}
	return table
}

func (t *Table) mayHaveRoutes(group uint32) bool {
	return t.containedGroups.Has(group) || t.changedGroups.Has(group)
}

// GetVariant returns the current variant of a route.
func (t *Table) GetVariant(index uint32) Variant {
	if !t.changed.Has(index) {
		return Initial
	}
	return t.variants[index]
}

// SetVariant changes a route.
func (t *Table) SetVariant(index uint32, variant Variant) {
	if t.changed == nil {
		t.changed, t.variants = NewBitset(t.feed.Universe.Len()), map[uint32]Variant{}
		t.changedGroups = NewBitset(t.feed.Universe.GetGroupCount())
	}
	if variant == Initial {
		t.changed.Remove(index)
		delete(t.variants, index)
		return
	}
	t.changed.Add(index)
	t.changedGroups.Add(t.feed.Universe.groupOf[index])
	t.variants[index] = variant
}

// AppendRoute appends the UPDATE that announces or withdraws one route at variant.
func (t *Table) AppendRoute(buffer []byte, index uint32, variant Variant) []byte {
	universe := t.feed.Universe
	if !t.feed.Announces(index, variant) {
		return bgp.AppendWithdrawals(buffer, universe.prefixes[index:index+1], bgp.MaxMessageLength)
	}
	t.routeNLRI = bgp.AppendPrefix(t.routeNLRI[:0], universe.prefixes[index])
	return t.appendGroup(buffer, universe.GetFamily(index), universe.groupOf[index], variant, t.routeNLRI)
}

// appendGroup announces the prefixes in nlri, which all belong to group.
func (t *Table) appendGroup(buffer []byte, family route.Family, group uint32, variant Variant, nlri []byte) []byte {
	t.feed.getGroupAttributes(group, variant, &t.attributes)
	block := t.encodeAttributes(&t.attributes)
	if bgp.GetAnnouncementOverhead(family)+len(block)+len(nlri) <= bgp.MaxMessageLength {
		return bgp.AppendAnnouncement(buffer, family, t.nextHops[family].AsSlice(), block, nlri)
	}
	prefixes := prefixBuffers.Get().(*[]route.Prefix)
	defer prefixBuffers.Put(prefixes)
	*prefixes, _ = bgp.DecodePrefixes((*prefixes)[:0], family, nlri) // This package has encoded nlri.
	return bgp.AppendAnnouncements(buffer, t.nextHops[family], block, *prefixes, bgp.MaxMessageLength)
}

// AppendAnnouncements appends UPDATEs that announce prefixes of one family with
// the given attributes and the table's next hop.
func (t *Table) AppendAnnouncements(buffer []byte, attributes *Attributes, prefixes []route.Prefix) []byte {
	return bgp.AppendAnnouncements(buffer, t.nextHops[prefixes[0].Family], t.encodeAttributes(attributes), prefixes, bgp.MaxMessageLength)
}

// encodeAttributes returns a block that is valid until the next call.
func (t *Table) encodeAttributes(attributes *Attributes) []byte {
	values := bgp.AppendASSequence(t.values[:0], attributes.ASPath...)
	if len(attributes.ASSet) > 0 {
		values = appendNumbers(append(values, byte(bgp.SegmentSet), byte(len(attributes.ASSet))), attributes.ASSet)
	}
	pathEnd := len(values)
	values = appendNumbers(values, attributes.Communities)
	communitiesEnd := len(values)
	for _, community := range attributes.LargeCommunities {
		values = appendNumbers(values, community[:])
	}
	var view bgp.Attributes // It is no composite literal, for the reason that Attributes.reset gives.
	view.Origin, view.ASPath = bgp.Origin(attributes.Origin), values[:pathEnd]
	view.Communities, view.LargeCommunities = values[pathEnd:communitiesEnd], values[communitiesEnd:]
	view.Aggregator, view.ExtendedCommunities = attributes.Aggregator, attributes.ExtendedCommunities
	if attributes.HasMED {
		view.SetMED(attributes.MED)
	}
	if attributes.HasLocalPreference {
		view.SetLocalPreference(attributes.LocalPreference)
	}
	if attributes.AtomicAggregate {
		view.Present.Add(bgp.AttributeAtomicAggregate)
	}
	t.values, t.block = values, view.Append(t.block[:0], true)
	return t.block
}

func appendNumbers(buffer []byte, numbers []uint32) []byte {
	for _, number := range numbers {
		buffer = binary.BigEndian.AppendUint32(buffer, number)
	}
	return buffer
}

// HasNextHop reports whether the table can encode routes of family.
func (t *Table) HasNextHop(family route.Family) bool {
	return t.nextHops[family].IsValid()
}
