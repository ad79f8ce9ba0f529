package export

import "nsfr/internal/wire/route"

// Restater makes a stream send the published state of single prefixes, even if that is a withdrawal of nothing.
// It is valid only inside Neighbor.Restate.
type Restater struct{ out *adjRIBOut }

// Restate calls edit if the neighbor has a stream for family. edit must call no other function of this package than
// those of its argument.
func (n *Neighbor) Restate(family route.Family, edit func(Restater)) {
	t := n.exporter.tables[family]
	n.exporter.access.Lock() // It keeps Export from using out.advertised.
	defer n.exporter.access.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if out := n.sent[family].Load(); out != nil && out.group != nil {
		edit(Restater{out})
		out.wake.Notify()
	}
}

// IsPublished reports whether attributeID, which may be 0, is the published route of the prefix id under the current config.
func (r Restater) IsPublished(id, attributeID uint32) bool {
	return attributeID == *r.out.table.attributeIDs.At(id) && !r.out.table.outdated.Has(id)
}

// IsSentAnyway reports whether the prefix id is advertised, or its withdrawal is pending.
func (r Restater) IsSentAnyway(id uint32) bool {
	out := r.out
	return !out.table.present.Has(id) && (out.earlier.Has(id) || out.getAdditions().Has(id)) || out.advertised.Has(id)
}

// Send makes the prefix id urgent. With isExempt, HoldWithdrawals does not apply to it.
func (r Restater) Send(id uint32, isExempt bool) {
	out := r.out
	out.advertised.Add(id)
	out.backlogs[priorityUrgent].extend(out.table.position).Add(id)
	if isExempt {
		out.table.hold.exemptPrefix(id)
	}
}
