package rib

import (
	"cmp"
	"net/netip"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

// Reason tells why a path is not the best one.
type Reason = string

// The reasons for which a path cannot be selected, followed by those that precede the steps of package decision.
const (
	ReasonMartian       Reason = "martian prefix"
	ReasonLoop          Reason = policy.ReasonLoop
	ReasonLeak          Reason = policy.ReasonLeak
	ReasonFirstAS       Reason = "AS path does not start with the neighbor's AS"
	ReasonAttributeSize Reason = "attributes exceed 60 KiB"
	ReasonImportPolicy  Reason = "rejected by import policy"
	ReasonOffLink       Reason = "next hop is not on the neighbor's link"
	ReasonNextHop       Reason = "next hop unreachable"

	ReasonRecovery   Reason = "installed source kept during recovery"
	ReasonLocalRoute Reason = "local route preferred"
)

type (
	candidate       = decision.Candidate[*adjRIBInView]
	decisionProcess = decision.Process[*adjRIBInView]
)

// GetAddress implements decision.View.
func (v *adjRIBInView) GetAddress() netip.Addr { return v.neighbor.address }

// CompareCosts implements decision.View.
func (v *adjRIBInView) CompareCosts(port, other route.PortID) int {
	current := v.neighbor.rib.topology.Load()
	return cmp.Compare(current.getPort(port).Cost, current.getPort(other).Cost)
}

// setKey fills as much of the key of path, which is from this view, as its class tells.
func (v *adjRIBInView) setKey(path *candidate, class pathclass.Class) {
	path.SetKey(v.regularKey, class)
	if class.Flags.Has(pathclass.HasOriginator) {
		path.RouterID = v.details.At(pathclass.GetSetID(path.Cell)).originatorID
	}
}
