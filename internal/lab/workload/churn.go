package workload

import (
	"cmp"
	"math"
	"slices"
)

// The mix of changes, as cumulative percentages.
const (
	newPrefixPercent       = 2
	restorationPercent     = newPrefixPercent + 20
	withdrawalPercent      = restorationPercent + 20
	newPathPercent         = withdrawalPercent + 30
	communityChangePercent = newPathPercent + 18
	// The remaining 10% are duplicates.
)

const (
	// The prefix of rank r changes with a probability proportional to 1/(r+zipfOffset).
	zipfOffset = 10
	// bestPathPercent of the changes go to the best path, and the others to any path.
	bestPathPercent = 50
	// maxDrawAttempts bounds the search for a route, since feeds may be empty.
	maxDrawAttempts = 1000
	// MaxMarkerCount bounds the routes that ToggleMarker cycles through.
	MaxMarkerCount = 128
	// With Spec.StationaryChurn, one route in routesPerDeviation has changed attributes.
	routesPerDeviation = 200
)

// feedRoute is the route of the feed at a position in Churn.feeds.
type feedRoute struct {
	index    uint32
	position uint16
	variant  Variant
}

// Churn draws changes for the feeds of one router: withdrawals and their later
// restoration, new paths, community changes, duplicates and new prefixes. The
// sequence depends only on the seed. It is not safe for concurrent use.
type Churn struct {
	universe     *Universe
	feeds        []*Feed
	random       stream
	ranking      permutation
	logRankRange float64
	// changed lists, by prefix index, the routes that are not at their Initial variant.
	changed map[uint32][]feedRoute
	// isUnannounced holds the prefixes for which a search found no route, until their next change.
	isUnannounced Bitset
	// withdrawn (by Next) and lastWithdrawn (by WithdrawBestPaths) are the routes that await restoration, oldest first.
	withdrawn, lastWithdrawn []feedRoute
	// deviations lists the routes that left their Initial attributes, oldest first, with Spec.StationaryChurn.
	deviations []feedRoute
	// markers are the routes of ToggleMarker, at their announced variants.
	markers     []feedRoute
	toggleCount int
	// isMarker holds the prefixes of ToggleMarker and ReserveMarker.
	isMarker Bitset
	// reserveGroups and ownedGroups are the reserve groups and the unstable single-homed groups of feeds.
	reserveGroups, ownedGroups []uint32
	// replay holds the changes of Spec.UpdateFile, and replayedCount how many Next has returned.
	replay        []feedRoute
	replayedCount int
	history       History

	// variants holds each feed's variant of the prefix being drawn.
	variants []Variant
}

// NewChurn returns a generator for feeds, which must not be empty and must share a universe.
func NewChurn(feeds []*Feed, seed uint64) *Churn {
	universe := feeds[0].Universe
	churn := &Churn{
		universe:      universe,
		history:       History{Seed: seed},
		feeds:         feeds,
		random:        stream(mix(seed)),
		ranking:       newPermutation(uint32(universe.Len()), seed),
		logRankRange:  math.Log1p(float64(universe.Len()) / zipfOffset),
		changed:       map[uint32][]feedRoute{},
		isUnannounced: NewBitset(universe.Len()),
		isMarker:      NewBitset(universe.Len()),
		variants:      make([]Variant, len(feeds)),
	}
	isOwner := map[role]bool{}
	for _, feed := range feeds {
		isOwner[role(feed.Spec.ID)] = true
	}
	for group, owner := range universe.roles {
		if owner == reserveRole {
			churn.reserveGroups = append(churn.reserveGroups, uint32(group))
		} else if owner != sharedRole && isOwner[owner] && !universe.IsStable(universe.GetMembers(uint32(group))[0]) {
			churn.ownedGroups = append(churn.ownedGroups, uint32(group))
		}
	}
	for _, change := range universe.recordedChanges {
		for position, feed := range feeds {
			if feed.recorded == change.table && feed.Carries(universe.GetFamily(change.index)) {
				churn.replay = append(churn.replay, feedRoute{change.index, uint16(position), change.variant})
			}
		}
	}
	return churn
}

// Next returns the next change, without its Time. It returns false if it finds no route to change.
func (c *Churn) Next() (Change, bool) {
	c.history.addCall(nextMethod, 0)
	if len(c.replay) > 0 {
		c.replayedCount++
		return c.apply(c.replay[(c.replayedCount-1)%len(c.replay)]), true
	}
	for attempt := 0; attempt < maxDrawAttempts && c.universe.Spec.UpdateFile == ""; attempt++ {
		if changed, found := c.drawChange(); found {
			return c.apply(changed), true
		}
	}
	return Change{}, false
}

// WithdrawBestPaths restores the routes that its last call withdrew, and withdraws up to
// count best paths. Up to half of them are the only path of their prefix.
func (c *Churn) WithdrawBestPaths(count int) []Change {
	c.history.addCall(withdrawBestPathsMethod, count)
	var changes []Change
	for _, restored := range c.lastWithdrawn {
		changes = append(changes, c.apply(restored))
	}
	c.lastWithdrawn = c.lastWithdrawn[:0]
	for attempt := 0; len(c.lastWithdrawn) < count && attempt < 10*count && c.universe.Len() > 0; attempt++ {
		index := c.random.drawBelow(uint32(c.universe.Len()))
		if attempt%3 == 0 && len(c.ownedGroups) > 0 {
			index = c.drawMember(c.ownedGroups)
		}
		if best, found := c.drawRoute(index, true); found {
			c.lastWithdrawn = append(c.lastWithdrawn, best)
			best.variant = Withdrawn
			changes = append(changes, c.apply(best))
		}
	}
	return changes
}

// ToggleMarker alternately withdraws a single-homed route and restores it. The
// first call draws these routes, and no other change touches them afterwards,
// so their presence in a FIB shows whether the router has processed the change.
func (c *Churn) ToggleMarker() (Change, bool) {
	c.history.addCall(toggleMarkerMethod, 0)
	if c.markers == nil {
		c.markers = []feedRoute{}
		for range min(len(c.ownedGroups), MaxMarkerCount) {
			if marker, found := c.drawRoute(c.drawMember(c.ownedGroups), true); found {
				c.markers = append(c.markers, marker)
				c.isMarker.Add(marker.index)
			}
		}
	}
	if len(c.markers) == 0 {
		return Change{}, false
	}
	marker := c.markers[c.toggleCount/2%len(c.markers)]
	if c.toggleCount%2 == 0 {
		marker.variant = Withdrawn
	}
	c.toggleCount++
	return c.apply(marker), true
}

// drawChange returns a route with its new variant.
func (c *Churn) drawChange() (feedRoute, bool) {
	kind := c.random.drawBelow(100)
	switch {
	case kind < newPrefixPercent:
		return c.toggleReservePrefix()
	case kind < restorationPercent:
		if len(c.withdrawn) == 0 {
			return feedRoute{}, false
		}
		oldest := c.withdrawn[0]
		c.withdrawn = c.withdrawn[1:]
		return oldest, true
	case kind >= withdrawalPercent && kind < newPathPercent && len(c.deviations) > c.universe.Len()*len(c.feeds)/routesPerDeviation:
		return c.revertOldestDeviation()
	}
	chosen, found := c.drawSkewedRoute()
	if c.universe.Spec.StationaryChurn && found && chosen.variant == Initial && kind >= withdrawalPercent && kind < communityChangePercent {
		c.deviations = append(c.deviations, chosen)
	}
	switch {
	case !found:
	case kind < withdrawalPercent:
		c.withdrawn = append(c.withdrawn, chosen)
		chosen.variant = Withdrawn
	case kind < newPathPercent:
		chosen.variant = c.drawOtherGeneration(chosen.variant>>8) << 8
	case kind < communityChangePercent:
		chosen.variant = chosen.variant&0xff00 | c.drawOtherGeneration(chosen.variant&0xff)
	}
	return chosen, found
}

// revertOldestDeviation postpones a route that is withdrawn.
func (c *Churn) revertOldestDeviation() (feedRoute, bool) {
	oldest := c.deviations[0]
	c.deviations = c.deviations[1:]
	if slices.Contains(c.changed[oldest.index], feedRoute{oldest.index, oldest.position, Withdrawn}) {
		c.deviations = append(c.deviations, oldest)
		return feedRoute{}, false
	}
	return oldest, !c.isMarker.Has(oldest.index)
}

// drawOtherGeneration returns a value from 1 to 254 that differs from current.
func (c *Churn) drawOtherGeneration(current Variant) Variant {
	return (current+Variant(c.random.drawBelow(253)))%254 + 1
}

// toggleReservePrefix announces a reserve prefix, or withdraws it if it is announced.
func (c *Churn) toggleReservePrefix() (feedRoute, bool) {
	if len(c.reserveGroups) == 0 {
		return feedRoute{}, false
	}
	index := c.drawMember(c.reserveGroups)
	if announced, found := c.drawRoute(index, false); found {
		announced.variant = Withdrawn
		return announced, true
	}
	position := c.random.drawBelow(uint32(len(c.feeds)))
	announced := feedRoute{index, uint16(position), c.drawOtherGeneration(0) << 8}
	return announced, c.feeds[position].Carries(c.universe.GetFamily(index))
}

func (c *Churn) drawMember(groups []uint32) uint32 {
	members := c.universe.GetMembers(groups[c.random.drawBelow(uint32(len(groups)))])
	return members[c.random.drawBelow(uint32(len(members)))]
}

func (c *Churn) drawSkewedRoute() (feedRoute, bool) {
	size := float64(c.universe.Len())
	for attempt := 0; attempt < maxDrawAttempts/10 && size > 0; attempt++ {
		rank := min(zipfOffset*(math.Exp(c.random.drawFraction()*c.logRankRange)-1), size-1)
		if chosen, found := c.drawRoute(c.ranking.apply(uint32(rank)), c.random.drawPercent(bestPathPercent)); found {
			return chosen, true
		}
	}
	return feedRoute{}, false
}

// drawRoute returns the best or any announced route of an unstable prefix.
func (c *Churn) drawRoute(index uint32, isBest bool) (feedRoute, bool) {
	isUnannounced := c.isUnannounced.Has(index)
	if !isUnannounced && (c.universe.IsStable(index) || c.isMarker.Has(index)) {
		return feedRoute{}, false
	}
	// The sequence depends on this draw, even if there is no route.
	var start int
	if !isBest {
		start = int(c.random.drawBelow(uint32(len(c.feeds))))
	}
	if isUnannounced {
		return feedRoute{}, false
	}
	clear(c.variants)
	for _, changed := range c.changed[index] {
		c.variants[changed.position] = changed.variant
	}
	var position int
	if isBest {
		position = c.findBestFeed(index)
	} else {
		position = c.findAnnouncingFeed(index, start)
	}
	if position < 0 {
		c.isUnannounced.Add(index)
		return feedRoute{}, false
	}
	return feedRoute{index, uint16(position), c.variants[position]}, true
}

// findAnnouncingFeed returns the first feed from position start, cyclically, that
// announces the prefix at its entry in c.variants, or -1.
func (c *Churn) findAnnouncingFeed(index uint32, start int) int {
	for offset := range c.feeds {
		if position := (start + offset) % len(c.feeds); c.feeds[position].Announces(index, c.variants[position]) {
			return position
		}
	}
	return -1
}

// findBestFeed estimates the router's choice by preference, then path length,
// then position, or returns -1. It ignores MED and policies that match on routes.
func (c *Churn) findBestFeed(index uint32) int {
	group, best, bestScore := c.universe.groupOf[index], -1, math.MinInt
	for position, feed := range c.feeds {
		variant := c.variants[position]
		score := int(cmp.Or(feed.Spec.Preference, defaultLocalPreference))<<16 - feed.getPathLength(group, variant)
		if score > bestScore && feed.Announces(index, variant) {
			best, bestScore = position, score
		}
	}
	return best
}

func (f *Feed) getPathLength(group uint32, variant Variant) int {
	if block, _ := f.recorded.findSet(group, variant); block != nil {
		return parseRecordedSet(block).PathLength
	}
	return getPathLength(f.hashPath(group, variant))
}

func (c *Churn) apply(changed feedRoute) Change {
	routes := slices.DeleteFunc(c.changed[changed.index], func(other feedRoute) bool { return other.position == changed.position })
	if changed.variant != Initial {
		routes = append(routes, changed)
	}
	c.changed[changed.index] = routes
	c.isUnannounced.Remove(changed.index)
	c.history.addToChecksum(changed)
	return Change{Index: changed.index, Feed: uint16(c.feeds[changed.position].Spec.ID), Variant: changed.variant}
}
