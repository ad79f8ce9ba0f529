package rib

import (
	"cmp"
	"fmt"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// CopyPendingPrefixes delays the neighbor's export for about the time in which it encodes them.
func (n *Neighbor) CopyPendingPrefixes() (copied PendingPrefixes) {
	n.mutex.Lock() // No stream opens or closes.
	defer n.mutex.Unlock()
	return n.output.CopyPendingPrefixes()
}

// LoadPendingPrefixes gives a standby the result of CopyPendingPrefixes. It replaces that of an earlier call for the same stream.
func (n *Neighbor) LoadPendingPrefixes(copied PendingPrefixes) (err error) {
	for _, t := range n.rib.tables {
		prefixes, decodeErr := bgp.DecodePrefixes(nil, t.family, copied.NLRI[t.family])
		excluded, exclusionErr := bgp.DecodePrefixes(nil, t.family, copied.ExcludedNLRI[t.family])
		decodeErr = cmp.Or(decodeErr, exclusionErr)
		if decodeErr != nil {
			return fmt.Errorf("decode the %s prefixes that are pending for %s: %w", t.family, n.address, decodeErr)
		}
		n.rib.runBetweenBatches(func() { err = n.loadPendingPrefixes(t, prefixes, excluded, &copied) })
		if err != nil {
			return err
		}
	}
	return nil
}

// loadPendingPrefixes needs the selection lock.
func (n *Neighbor) loadPendingPrefixes(t *table, prefixes, excluded []route.Prefix, copied *PendingPrefixes) error {
	if t.mirror == nil {
		return errNotStandby
	}
	var pending, excludedIDs bitset.Set
	addPrefixes := func(set *bitset.Set, added []route.Prefix) error {
		return visitPrefixes(t, added, func(prefix *route.Prefix) route.Prefix { return *prefix }, func(id uint32, _ *route.Prefix) {
			set.Add(id)
			if t.states.At(id).entry.Source == route.NoSource {
				t.markDirty(id) // Only a selection finds that an ID is unused.
			}
		})
	}
	err := cmp.Or(addPrefixes(&pending, prefixes), addPrefixes(&excludedIDs, excluded))
	n.output.LoadPendingPrefixes(t.family, copied, pending, excludedIDs, n.rib.newExportConfig(&n.config))
	return err
}
