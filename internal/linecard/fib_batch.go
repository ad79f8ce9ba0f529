package linecard

import (
	"net/netip"

	"nsfr/internal/api"
)

// LookupFIBBatch implements api.CardBackend. It copies the directory only once.
func (c *card) LookupFIBBatch(prefixes []netip.Prefix) []api.FIBEntry {
	entries, directory := make([]api.FIBEntry, len(prefixes)), c.replica.GetDirectory()
	for index, prefix := range prefixes {
		if match, found := c.replica.LookupPrefix(prefix); found {
			entries[index] = describeRoute(match, directory, c.replica.FindNextHop)
		}
	}
	return entries
}
