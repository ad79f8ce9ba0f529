package workload

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// recording collects the routes and changes of MRT dumps. It numbers prefixes
// in order of appearance, until buildUniverse assigns their indexes.
type recording struct {
	prefixNumbers     map[route.Prefix]uint32
	peers             []*recordedPeer
	peersByKey        map[peerKey]*recordedPeer
	updates           []recordedUpdate
	replacedPathCount int
	block             []byte
}

type peerKey struct {
	address netip.Addr
	as      uint32
}

type recordedPeer struct {
	table      *recordedTable
	setNumbers map[string]uint32
	// initialSets is indexed by prefix number, and may be shorter.
	initialSets []uint32
	// entryCount counts the peer's routes and changes.
	entryCount int
}

type recordedUpdate struct {
	table  *recordedTable
	prefix route.Prefix
	set    uint32
}

func (p *recordedPeer) getInitialSet(prefixNumber uint32) uint32 {
	if int(prefixNumber) >= len(p.initialSets) {
		return 0
	}
	return p.initialSets[prefixNumber]
}

// intern registers a peer, a prefix and attributes, which are nil for a withdrawal.
func (r *recording) intern(key peerKey, prefix route.Prefix, attributes *bgp.Attributes) (peer *recordedPeer, prefixNumber, set uint32) {
	if peer = r.peersByKey[key]; peer == nil {
		table := &recordedTable{sets: [][]byte{nil}, peerAS: key.as, variantSets: map[groupVariant]uint32{}}
		peer = &recordedPeer{table: table, setNumbers: map[string]uint32{}}
		r.peers, r.peersByKey[key] = append(r.peers, peer), peer
	}
	peer.entryCount++
	prefixNumber, isKnown := r.prefixNumbers[prefix]
	if !isKnown {
		prefixNumber = uint32(len(r.prefixNumbers))
		r.prefixNumbers[prefix] = prefixNumber
	}
	if attributes == nil {
		return peer, prefixNumber, 0
	}
	r.block = attributes.Append(r.block[:0], true)
	if set = peer.setNumbers[string(r.block)]; set == 0 {
		set = uint32(len(peer.table.sets))
		peer.setNumbers[string(r.block)], peer.table.sets = set, append(peer.table.sets, slices.Clone(r.block))
	}
	return peer, prefixNumber, set
}

// addRoute adds an initial route. Of a peer's several paths for a prefix, the last counts.
func (r *recording) addRoute(key peerKey, prefix route.Prefix, attributes *bgp.Attributes) {
	peer, prefixNumber, set := r.intern(key, prefix, attributes)
	if missing := int(prefixNumber) + 1 - len(peer.initialSets); missing > 0 {
		peer.initialSets = append(peer.initialSets, make([]uint32, missing)...)
	}
	if peer.initialSets[prefixNumber] != 0 {
		r.replacedPathCount++
	}
	peer.initialSets[prefixNumber] = set
}

func (r *recording) addUpdate(key peerKey, prefix route.Prefix, attributes *bgp.Attributes) {
	peer, _, set := r.intern(key, prefix, attributes)
	r.updates = append(r.updates, recordedUpdate{peer.table, prefix, set})
}

// buildUniverse fills in the prefixes, groups, tables and changes of universe.
func (r *recording) buildUniverse(universe *Universe) error {
	slices.SortStableFunc(r.peers, func(a, b *recordedPeer) int { return cmp.Compare(b.entryCount, a.entryCount) })
	usedCount := min(len(r.peers), max(universe.Spec.FeedCount, 1))
	universe.addNote(len(r.peers)-usedCount, "peers of the dumps that no neighbor emulates")
	universe.addNote(r.replacedPathCount, "paths replaced by a later path of the same peer and prefix")
	r.peers = r.peers[:usedCount]
	for _, peer := range r.peers {
		universe.recorded = append(universe.recorded, peer.table)
	}
	sorted := slices.SortedFunc(maps.Keys(r.prefixNumbers), route.Prefix.Compare)
	for _, family := range route.Families {
		universe.appendFamily(family, universe.selectPrefixes(family, sorted))
	}
	if universe.Len() > MaxPrefixCount {
		return fmt.Errorf("the MRT dumps have %d prefixes, which exceeds the limit of %d", universe.Len(), MaxPrefixCount)
	}
	universe.index, universe.replayed = newPrefixIndex(universe.prefixes), NewBitset(universe.Len())
	for _, update := range r.updates {
		if index, found := universe.FindIndex(update.prefix); found {
			universe.replayed.Add(index)
		}
	}
	for _, family := range route.Families {
		r.partitionFamily(universe, family)
	}
	return r.listChanges(universe)
}

// partitionFamily groups the prefixes that have the same set at every peer. A
// prefix of the update dump has a group to itself.
func (r *recording) partitionFamily(universe *Universe, family route.Family) {
	groups := map[string]uint32{}
	sets := make([]uint32, len(r.peers))
	var key []byte
	for index, end := universe.GetRange(family); index < end; index++ {
		prefixNumber := r.prefixNumbers[universe.prefixes[index]]
		for position, peer := range r.peers {
			sets[position] = peer.getInitialSet(prefixNumber)
		}
		if key = appendNumbers(key[:0], sets); universe.replayed.Has(index) {
			key = appendNumbers(key, []uint32{index})
		}
		group, exists := groups[string(key)]
		if !exists {
			group = uint32(len(universe.roles))
			groups[string(key)] = group
			universe.roles = append(universe.roles, getRecordedRole(sets, universe.Spec.FeedCount, universe.replayed.Has(index)))
			for position, peer := range r.peers {
				peer.table.initialSets = append(peer.table.initialSets, sets[position])
			}
		}
		universe.groupOf = append(universe.groupOf, group)
	}
	universe.groupBounds[family+1] = uint32(len(universe.roles))
}

// getRecordedRole returns the role of a group that has sets[n] at the n-th peer.
func getRecordedRole(sets []uint32, feedCount int, isReplayed bool) role {
	result := reserveRole
	for position, set := range sets {
		hasSeveralFeeds := position+len(sets) < feedCount
		switch {
		case isReplayed || set != 0 && (hasSeveralFeeds || result != reserveRole):
			return sharedRole
		case set != 0:
			result = role(position)
		}
	}
	return result
}

// listChanges gives each distinct attribute set of a route a variant.
func (r *recording) listChanges(universe *Universe) error {
	variants, variantCounts := map[recordedUpdate]Variant{}, map[recordedUpdate]Variant{}
	for _, update := range r.updates {
		index, found := universe.FindIndex(update.prefix)
		if !found {
			continue
		}
		variant, isKnown := variants[update]
		if update.set == 0 {
			variant = Withdrawn
		} else if !isKnown {
			anySet := recordedUpdate{table: update.table, prefix: update.prefix}
			if variant = firstRecordedVariant + variantCounts[anySet]; variant == Withdrawn {
				return fmt.Errorf("%s gives %s more than %d attribute sets from one peer", universe.Spec.UpdateFile, update.prefix, variantCounts[anySet])
			}
			variantCounts[anySet]++
			variants[update], update.table.variantSets[groupVariant{universe.groupOf[index], variant}] = variant, update.set
		}
		universe.recordedChanges = append(universe.recordedChanges, recordedChange{update.table, index, variant})
	}
	return nil
}
