package isis

import (
	"slices"

	wire "nsfr/internal/wire/isis"
)

// A neighbor that has lost its FIB can have left an LSP that lists this router and has no overload bit. That LSP
// passes the two-way check as soon as this router lists the neighbor, and draws transit traffic until it is replaced.
//
// Invariant: a new adjacency enters the topology only if the neighbor's stored LSP draws no transit traffic over it,
// or once the neighbor has confirmed or replaced that LSP. See journal/isis-restart.md.

func (c *circuit) getNeighborLSPID() wire.LSPID { return c.adjacency.Neighbor.GetNodeID().GetLSPID(0) }

// isInTopology reports whether the own LSPs and the routes use the circuit.
func (c *circuit) isInTopology() bool { return c.adjacency.IsUsable() && !c.awaitsNeighborLSP }

// offersTransit reports whether the stored LSPs of the neighbor of c list this router and lack the overload bit.
func (i *Instance) offersTransit(c *circuit) bool {
	if first := i.database.entries[c.getNeighborLSPID()]; first == nil || first.IsPurge() || first.Overload {
		return false
	}
	isThisRouter := func(neighbor wire.Neighbor) bool { return neighbor.ID == i.config.SystemID.GetNodeID() }
	return slices.ContainsFunc(i.database.getSystemEntries(c.adjacency.Neighbor), func(stored *entry) bool {
		return slices.ContainsFunc(stored.Neighbors, isThisRouter)
	})
}

// requestNeighborLSP follows the CSNPs of c, which would otherwise acknowledge that LSP before the neighbor has sent it.
func (i *Instance) requestNeighborLSP(c *circuit, send func([]byte)) {
	if c.awaitsNeighborLSP {
		request := wire.Summary{ID: c.getNeighborLSPID(), Lifetime: 1}
		send((&wire.SNP{Source: i.config.SystemID, Entries: []wire.Summary{request}}).Encode(i.config.Key))
	}
}

// confirmNeighborLSP precedes the installation of lsp. Any router can supply a newer version, but only its originator confirms the same.
func (i *Instance) confirmNeighborLSP(source *circuit, lsp *wire.LSP) {
	order := 1
	if stored := i.database.entries[lsp.ID]; stored != nil {
		order = lsp.Compare(stored.Summary)
	}
	for _, current := range i.circuits {
		if current.awaitsNeighborLSP && lsp.ID == current.getNeighborLSPID() && (order > 0 || order == 0 && current == source) {
			current.awaitsNeighborLSP, i.origination.isRequested, i.computation.isRequested = false, true, true
		}
	}
}
