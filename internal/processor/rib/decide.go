package rib

import (
	"nsfr/internal/processor/policy"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Reason tells why a path is not the best one.
type Reason = string

// The reasons for which a path cannot be selected, followed by the steps of the
// decision process at which it can lose.
const (
	ReasonMartian       Reason = "martian prefix"
	ReasonLoop          Reason = policy.ReasonLoop
	ReasonLeak          Reason = policy.ReasonLeak
	ReasonFirstAS       Reason = "AS path does not start with the neighbor's AS"
	ReasonAttributeSize Reason = "attributes exceed 60 KiB"
	ReasonImportPolicy  Reason = "rejected by import policy"
	ReasonOffLink       Reason = "next hop is not on the neighbor's link"
	ReasonNextHop       Reason = "next hop unreachable"

	ReasonRecovery        Reason = "installed source kept during recovery"
	ReasonLocalRoute      Reason = "local route preferred"
	ReasonLocalPreference Reason = "lower local preference"
	ReasonPathLength      Reason = "longer AS path"
	ReasonOrigin          Reason = "higher origin"
	ReasonMED             Reason = "higher MED"
	ReasonInternal        Reason = "external path preferred"
	ReasonCost            Reason = "higher IGP cost"
	ReasonRouterID        Reason = "higher router ID"
	ReasonClusterList     Reason = "longer cluster list"
	ReasonNeighborAddress Reason = "higher neighbor address"
)

// candidate is a selectable path with the values that the decision process compares.
type candidate struct {
	decisionKey
	view    *adjRIBInView
	cell    uint32
	port    route.PortID
	isStale bool
	// unloaded has classHasMED if med is only known to be above 0, and
	// classHasForeignAS if neighborAS is unknown.
	unloaded classFlags
}

// setKey fills as much of the key as class and view tell.
func (c *candidate) setKey(class pathClass) {
	c.decisionKey, c.unloaded = c.view.regularKey, class.flags&(classHasMED|classHasForeignAS)
	c.rank, c.clusterListLength = widenPreference(class.preference), uint16(class.clusterListLength)
	c.med = uint32(countTrue(class.flags.has(classHasMED)))
	if class.flags.has(classHasOriginator) {
		c.routerID = c.view.details.At(getSetID(c.cell)).originatorID
	}
}

type decisionKey struct {
	rank            pathRank
	med, neighborAS uint32
	// routerID is ORIGINATOR_ID for a reflected path.
	routerID          uint32
	clusterListLength uint16
	isInternal        bool
}

func newDecisionKey(view *adjRIBInView, attributes *bgp.Attributes) decisionKey {
	key := decisionKey{
		rank:              makeRank(attributes),
		med:               attributes.MED,
		neighborAS:        attributes.FirstAS,
		routerID:          view.regularKey.routerID,
		clusterListLength: uint16(len(attributes.ClusterList) / 4),
		isInternal:        view.rules.isInternal(),
	}
	if attributes.Present.Has(bgp.AttributeOriginatorID) {
		key.routerID = attributes.OriginatorID
	}
	return key
}

// decision applies the decision order to the candidates that avoid excludedPort.
// Its result does not depend on their order.
type decision struct {
	candidates       []candidate
	excludedPort     route.PortID
	alwaysCompareMED bool
	// loader completes the keys of the candidates, which belong to the prefix id.
	loader *pathLoader
	id     uint32
	// dependsOnPrefix is set if the same cells may give another prefix another result.
	dependsOnPrefix bool
}

// selectBest returns nil if there is no candidate.
func (d *decision) selectBest() (best *candidate) {
	for index := range d.candidates {
		path := &d.candidates[index]
		if path.port != d.excludedPort && (best == nil || isBetterPath(path, best)) && !d.losesOnMED(path) {
			best = path
		}
	}
	return best
}

// explainLoss returns the step at which path loses to best.
func (d *decision) explainLoss(path, best *candidate) Reason {
	if path.rank == best.rank && d.losesOnMED(path) {
		return ReasonMED
	}
	return findDecidingStep(path, best)
}

// losesOnMED is step 4. MED compares only within one neighbor AS, so it is not
// transitive: it eliminates a path instead of ordering two.
func (d *decision) losesOnMED(path *candidate) bool {
	// The paths without a MED come first, because they can settle it with no load.
	return path.med != 0 && (d.hasLowerMED(path, false) || d.hasLowerMED(path, true))
}

// hasLowerMED searches the candidates with or without a MED for one that eliminates path.
func (d *decision) hasLowerMED(path *candidate, hasMED bool) bool {
	for index := range d.candidates {
		other := &d.candidates[index]
		if other == path || (other.med != 0) != hasMED || other.rank != path.rank || other.port == d.excludedPort {
			continue
		}
		if !d.alwaysCompareMED {
			if d.loadKeys(classHasForeignAS, path, other); other.neighborAS != path.neighborAS {
				continue
			}
		}
		if hasMED {
			d.loadKeys(classHasMED, path, other)
		}
		if other.med < path.med {
			return true
		}
	}
	return false
}

// loadKeys completes the keys that lack the value for which flag stands.
func (d *decision) loadKeys(flag classFlags, paths ...*candidate) {
	for _, path := range paths {
		if path.unloaded.has(flag) {
			d.loadKey(path)
		}
	}
}

func (d *decision) loadKey(path *candidate) {
	path.decisionKey, path.unloaded = d.loader.loadKey(path.view, d.id, path.cell), 0
	d.dependsOnPrefix = d.dependsOnPrefix || path.view.rules.policy.dependsOnPrefix()
}
