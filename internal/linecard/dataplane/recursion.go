package dataplane

import (
	"crypto/sha256"
	"encoding/binary"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/route"
)

// deriveFlowSeed returns the same value on all cards of a router, also after a restart, so a flow keeps its path.
// Routers differ in it, or the flows that one sends over a link would all take the same link at the next.
func deriveFlowSeed(token string) uint64 {
	sum := sha256.Sum256([]byte("nsfr flow hash " + token))
	return binary.BigEndian.Uint64(sum[:])
}

// lookUpAdmitted fills f.entries for the admitted packets, and resolves their recursive next hops and multipath sets.
func (f *forwarder) lookUpAdmitted(table *egressTable, routes *fib.Table) {
	routes.LookupBatch(f.destinations[:f.admittedCount], f.entries[:])
	for index, entry := range f.entries[:f.admittedCount] {
		if (entry.Port | entry.Backup).IsPort() {
			continue
		}
		if members := routes.GetMembers(entry.Backup); len(members) > 0 {
			f.entries[index].Port, f.entries[index].Backup = table.selectMembers(members, f.hashFlow(index), f.destinations[index].Family)
		} else {
			f.entries[index] = routes.ResolveEntry(entry, f.hashFlow(index))
		}
	}
}

// hashFlow takes the index of an admitted packet.
func (f *forwarder) hashFlow(index int) uint32 {
	span := f.admitted[index]
	hash := (uint64(frame(f.memory[span.start:span.end]).getPacket().HashFlow()) ^ f.flowSeed) * 0x9e3779b97f4a7c15
	return uint32((hash ^ hash>>32) * 0x9e3779b97f4a7c15 >> 32)
}

// resolveSources replaces the recursive next hops and multipath sets in the routes to the sources of packets from link.
// A packet may arrive over any of the equal-cost paths and their alternates.
func (t *egressTable) resolveSources(routes *fib.Table, link *ethernetLink, entries []route.Entry) {
	for index, entry := range entries {
		entries[index] = routes.ResolveEntry(entry, 0)
		for _, member := range routes.GetMembers(entry.Backup) {
			if t.leadsToLink(member, link) {
				entries[index].Backup = member
			}
		}
		for _, path := range routes.GetPaths(entry.Port) {
			if t.leadsToLink(path.Port, link) || t.leadsToLink(path.Backup, link) {
				entries[index].Port, entries[index].Backup = path.Port, path.Backup
			}
		}
	}
}
