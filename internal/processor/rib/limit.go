package rib

import "nsfr/internal/wire/route"

// CheckMaximumPrefixes returns the error of Import if the routes that are not
// stale exceed limit, a value for MaximumPrefixes.
func (n *Neighbor) CheckMaximumPrefixes(limit int) error {
	for family, counters := range n.GetCounters().Families {
		if limit > 0 && counters.Received-counters.Stale > limit {
			return newMaximumPrefixesError(route.Family(family), limit)
		}
	}
	return nil
}
