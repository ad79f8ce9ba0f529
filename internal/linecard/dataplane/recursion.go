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

// resolveSources replaces the next hops in the routes to the sources of packets from link with ports. The backup
// becomes any one on link: a packet may arrive over each path of the port and of the backup, and over their alternates.
func (t *egressTable) resolveSources(routes *fib.Table, link *ethernetLink, entries []route.Entry) {
	for index, entry := range entries {
		if (entry.Port | entry.Backup).IsPort() {
			continue
		}
		entries[index] = routes.ResolveEntry(entry, 0)
		if port := t.findPortOnLink(routes, link, entry.Port); port != route.NoPort {
			entries[index].Backup = port
		} else if port = t.findPortOnLink(routes, link, entry.Backup); port != route.NoPort {
			entries[index].Backup = port
		}
	}
}

// findPortOnLink takes a next hop of any kind. It returns route.NoPort if that does not lead to link.
func (t *egressTable) findPortOnLink(routes *fib.Table, link *ethernetLink, id route.PortID) route.PortID {
	if t.leadsToLink(id, link) {
		return id
	}
	for _, member := range routes.GetMembers(id) {
		if t.leadsToLink(member, link) {
			return member
		}
	}
	for _, path := range routes.GetPaths(id) {
		if t.leadsToLink(path.Port, link) {
			return path.Port
		}
		if t.leadsToLink(path.Backup, link) {
			return path.Backup
		}
	}
	return route.NoPort
}
