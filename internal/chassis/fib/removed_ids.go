package fib

import (
	"maps"
	"net/netip"

	"nsfr/internal/wire/route"
)

// GetPrunedDirectory is GetDirectory without the removed IDs that no entry names. It reads the whole table.
func (r *Replica) GetPrunedDirectory() Directory {
	r.lockTable()
	defer r.mutex.Unlock()
	var isPortUsed [route.FirstRecursiveNextHop + 1]bool
	var isSourceUsed [MaxSource + 1]bool
	for _, family := range route.Families {
		r.table.walkValues(family, func(_ route.Prefix, value uint64) {
			entry := unpackEntry(value)
			isPortUsed[getFilterIndex(entry.Port)], isPortUsed[getFilterIndex(entry.Backup)] = true, true
			isSourceUsed[entry.Source&MaxSource] = true
		})
	}
	for _, hop := range r.nextHops.getDynamic().List() {
		for _, id := range append(hop.GetMembers(), hop.Port) {
			isPortUsed[getFilterIndex(id)] = true
		}
	}
	directory := r.directory.clone()
	maps.DeleteFunc(directory.RemovedPorts, func(id route.PortID, _ string) bool { return !isPortUsed[id&MaxPort] })
	maps.DeleteFunc(directory.RemovedSources, func(id route.SourceID, _ netip.Addr) bool { return !isSourceUsed[id&MaxSource] })
	return directory
}
