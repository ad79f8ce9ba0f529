package rib

import "nsfr/internal/route"

// CheckMaximumPrefixes returns the error of Import if the routes that are not
// stale exceed MaximumPrefixes, as they can after Reconfigure.
func (n *Neighbor) CheckMaximumPrefixes() error {
	n.mutex.Lock()
	limit := n.config.MaximumPrefixes
	n.mutex.Unlock()
	for family, counters := range n.GetCounters().Families {
		if limit > 0 && counters.Received-counters.Stale > limit {
			return newMaximumPrefixesError(route.Family(family), limit)
		}
	}
	return nil
}
