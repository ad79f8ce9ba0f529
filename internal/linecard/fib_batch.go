package linecard

import (
	"net/netip"

	"nsfr/internal/api"
)

// LookupFIBBatch implements api.CardBackend. It copies the directory only once.
func (c *card) LookupFIBBatch(prefixes []netip.Prefix) []api.FIBEntry {
	entries, describer := make([]api.FIBEntry, len(prefixes)), newEntryDescriber(c.replica.GetDirectory(), c.replica)
	for index, prefix := range prefixes {
		if match, found := c.replica.LookupPrefix(prefix); found {
			entries[index] = describer.describeRoute(match)
		}
	}
	return entries
}
