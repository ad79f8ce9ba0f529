package workload

import (
	"slices"

	"nsfr/internal/wire/route"
)

// MarkerVariant is the variant at which any feed can announce a marker.
const MarkerVariant Variant = 1 << 8

// ReserveMarker takes an unstable prefix of family out of the churn, and returns the
// changes after which only the feed at position announces it. The last of them is that
// announcement. The caller may then withdraw and announce the route, and its presence in a
// table shows whether the router has processed the change. The result is empty if no
// prefix is left.
//
// ReserveMarker must precede the other methods, and a History cannot replay it.
func (c *Churn) ReserveMarker(position int, family route.Family) (changes []Change) {
	index, found := c.findMarkerPrefix(position, family, false)
	if !found {
		if index, found = c.findMarkerPrefix(position, family, true); !found {
			return nil
		}
		c.replay = slices.DeleteFunc(c.replay, func(change feedRoute) bool { return change.index == index })
	}
	c.isMarker.Add(index)
	for other, feed := range c.feeds {
		if other != position && feed.Announces(index, Initial) {
			changes = append(changes, c.apply(feedRoute{index, uint16(other), Withdrawn}))
		}
	}
	return append(changes, c.apply(feedRoute{index, uint16(position), MarkerVariant}))
}

// findMarkerPrefix searches in random order, among the prefixes of the update dump or among the others.
func (c *Churn) findMarkerPrefix(position int, family route.Family, isReplayed bool) (index uint32, found bool) {
	universe := c.universe
	first, end := universe.GetRange(family)
	order := newPermutation(end-first, c.random.next())
	for rank := range end - first {
		index = first + order.apply(rank)
		owner := universe.roles[universe.groupOf[index]]
		mayAnnounce := owner == sharedRole || int(owner) == c.feeds[position].Spec.ID
		if mayAnnounce && !universe.IsStable(index) && !c.isMarker.Has(index) && universe.replayed.Has(index) == isReplayed {
			return index, true
		}
	}
	return 0, false
}

// ListMarkers returns the indexes of the Spec.MarkerCount marker prefixes.
func (u *Universe) ListMarkers() (indexes []uint32) {
	for group, owner := range u.roles {
		if owner == markerRole {
			indexes = append(indexes, u.GetMembers(uint32(group))...)
		}
	}
	return indexes
}

// SetMarker makes the feed at position announce or withdraw a prefix of Universe.ListMarkers.
func (c *Churn) SetMarker(position int, index uint32, isAnnounced bool) Change {
	method, variant := withdrawMarkerMethod, Withdrawn
	if isAnnounced {
		method, variant = announceMarkerMethod, MarkerVariant
	}
	c.history.addCall(method, position<<indexBits|int(index))
	c.isMarker.Add(index)
	return c.apply(feedRoute{index, uint16(position), variant})
}
