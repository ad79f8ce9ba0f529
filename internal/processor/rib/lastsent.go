package rib

import (
	"nsfr/internal/chassis/withdrawallog"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

type sentRecord struct{}

// MarkConnectionStale is MarkAdvertisedStale for a neighbor whose Adj-RIB-Out may have been flushed.
func (n *Neighbor) MarkConnectionStale(family route.Family) {
	e := &n.rib.tables[family].export
	e.mutex.Lock()
	out := n.findAdjRIBOut(family)
	if out != nil {
		out.repeatLastWritten()
	}
	e.mutex.Unlock()
	if out == nil {
		n.MarkAdvertisedStale(family)
	}
}

// ForgetConnections has no effect, because Demote and Flush end what a neighbor retains.
func (n *Neighbor) ForgetConnections(family route.Family) {
	n.retainedPrefixes[family], n.lastSent[family] = nil, sentRecord{}
}

// repeatLastWritten stands in for RepeatWithdrawals, which the processor does not call.
func (out *adjRIBOut) repeatLastWritten() {
	const maxSize = 16 << 10
	nlri := out.lastWritten.ReadAfter(0)
	for len(nlri) > maxSize {
		nlri = nlri[bgp.GetPrefixSize(nlri[0]):]
	}
	out.repeats, out.lastWritten = append(out.repeats, nlri...), withdrawallog.Log{}
}
