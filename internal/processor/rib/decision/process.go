// Package decision is the decision process of RFC 4271 section 9.1.2.2 and RFC 4456 section 9, with deterministic MED.
//
// The caller lists the selectable paths of one prefix as Candidates, and a Process returns the best one or the step at which
// another loses. Most keys are filled from a pathclass.Class alone. The Process asks its Loader for the attributes of a path
// only if they can change the result. The package has no shared state and takes no lock.
package decision

import (
	"cmp"
	"net/netip"

	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Reason tells why a path is not the best one.
type Reason = string

// The steps at which a path can lose.
const (
	ReasonLocalPreference Reason = "lower local preference"
	ReasonPathLength      Reason = "longer AS path"
	ReasonOrigin          Reason = "higher origin"
	ReasonMED             Reason = "higher MED"
	ReasonInternal        Reason = "external path preferred"
	ReasonCost            Reason = "higher IGP cost"
	ReasonRouterID        Reason = "higher router ID"
	ReasonClusterList     Reason = "longer cluster list"
	ReasonNeighborAddress Reason = "higher neighbor address"
	ReasonExpiry          Reason = "stale copy about to expire"
)

// View is the neighbor from which a path came.
type View interface {
	GetAddress() netip.Addr
	// CompareCosts compares the IGP costs of two next hops like cmp.Compare.
	CompareCosts(port, other route.PortID) int
}

// Loader reads the attributes of a path whose class does not settle a comparison.
type Loader[V View] interface {
	// LoadKey returns the exact key of the path of the prefix id. dependsOnPrefix is set if another prefix may have another one.
	LoadKey(view V, id, cell uint32) (key Key, dependsOnPrefix bool)
}

// Candidate is a selectable path with the values that the decision process compares.
type Candidate[V View] struct {
	Key
	View V
	Cell uint32
	Port route.PortID
	// Link is needed only with Process.ExcludedLink.
	Link    route.PortID
	IsStale bool
	// IsAboutToExpire makes the path lose to a copy: another one through Port that ties up to the neighbor address.
	IsAboutToExpire bool
	// unloaded has pathclass.HasMED if med is only known to be above 0, and
	// pathclass.HasForeignAS if neighborAS is unknown.
	unloaded pathclass.Flags
}

// SetKey fills as much of the key as class tells. regularKey is that of the neighbor's paths whose class has no flags,
// except for its rank. The caller sets RouterID if class has pathclass.HasOriginator.
func (c *Candidate[V]) SetKey(regularKey Key, class pathclass.Class) {
	c.Key, c.unloaded = regularKey, class.Flags&(pathclass.HasMED|pathclass.HasForeignAS)
	c.rank, c.clusterListLength = widenPreference(class.Preference), uint16(class.ClusterListLength)
	c.MED = uint32(hotloop.CountTrue(class.Flags.Has(pathclass.HasMED)))
}

// Key holds the values that the decision process compares.
type Key struct {
	rank            pathRank
	MED, NeighborAS uint32
	// RouterID is ORIGINATOR_ID for a reflected path.
	RouterID          uint32
	clusterListLength uint16
	IsInternal        bool
}

// NewKey returns the exact key of a path from the neighbor with regularKey.
func NewKey(regularKey Key, attributes *bgp.Attributes) Key {
	key := Key{
		rank:              makeRank(attributes),
		MED:               attributes.MED,
		NeighborAS:        attributes.FirstAS,
		RouterID:          regularKey.RouterID,
		clusterListLength: uint16(len(attributes.ClusterList) / 4),
		IsInternal:        regularKey.IsInternal,
	}
	if attributes.Present.Has(bgp.AttributeOriginatorID) {
		key.RouterID = attributes.OriginatorID
	}
	return key
}

// Process applies the decision order to the candidates that avoid ExcludedPort and, unless it is route.NoPort, ExcludedLink.
// Its result does not depend on their order.
type Process[V View] struct {
	Candidates       []Candidate[V]
	ExcludedPort     route.PortID
	ExcludedLink     route.PortID
	AlwaysCompareMED bool
	// Loader completes the keys of the candidates, which belong to the prefix ID.
	Loader Loader[V]
	ID     uint32
	// DependsOnPrefix is set if the same cells may give another prefix another result.
	DependsOnPrefix bool
}

// SelectBest returns nil if there is no candidate.
func (d *Process[V]) SelectBest() (best *Candidate[V]) {
	for index := range d.Candidates {
		path := &d.Candidates[index]
		if !d.isExcluded(path) && (best == nil || IsBetterPath(path, best)) && !d.losesOnMED(path) {
			best = path
		}
	}
	if best != nil && best.IsAboutToExpire {
		return cmp.Or(d.findLastingCopy(best), best)
	}
	return best
}

func (d *Process[V]) isExcluded(path *Candidate[V]) bool {
	return path.Port == d.ExcludedPort || d.ExcludedLink != route.NoPort && path.Link == d.ExcludedLink
}

// findLastingCopy returns nil unless best has a copy that is not about to expire. A longer CLUSTER_LIST makes
// no copy, because two reflectors would then each prefer the other's reflection of their own stale path.
func (d *Process[V]) findLastingCopy(best *Candidate[V]) (lasting *Candidate[V]) {
	for index := range d.Candidates {
		path := &d.Candidates[index]
		if !path.IsAboutToExpire && isCopy(path, best) && (lasting == nil || IsBetterPath(path, lasting)) && !d.losesOnMED(path) {
			lasting = path
		}
	}
	return lasting
}

func isCopy[V View](path, other *Candidate[V]) bool {
	return path.Port == other.Port && path.rank == other.rank && path.getTieRank() == other.getTieRank()
}

// ExplainLoss returns the step at which path loses to best.
func (d *Process[V]) ExplainLoss(path, best *Candidate[V]) Reason {
	if path.rank == best.rank && d.losesOnMED(path) {
		return ReasonMED
	}
	if path.IsAboutToExpire && IsBetterPath(path, best) {
		return ReasonExpiry
	}
	return findDecidingStep(path, best)
}

// TiesWithBest reports whether path has another port than best, which is external, and may share its traffic.
func (d *Process[V]) TiesWithBest(path, best *Candidate[V]) bool {
	if path.IsInternal || path.rank != best.rank || path.Port == best.Port || path.Port == route.DiscardPort {
		return false
	}
	d.loadKeys(pathclass.HasForeignAS, path, best)
	return path.NeighborAS == best.NeighborAS && !d.losesOnMED(path)
}

// losesOnMED is step 4. MED compares only within one neighbor AS, so it is not
// transitive: it eliminates a path instead of ordering two.
func (d *Process[V]) losesOnMED(path *Candidate[V]) bool {
	// The paths without a MED come first, because they can settle it with no load.
	return path.MED != 0 && (d.hasLowerMED(path, false) || d.hasLowerMED(path, true))
}

// hasLowerMED searches the candidates with or without a MED for one that eliminates path.
func (d *Process[V]) hasLowerMED(path *Candidate[V], hasMED bool) bool {
	for index := range d.Candidates {
		other := &d.Candidates[index]
		if other == path || (other.MED != 0) != hasMED || other.rank != path.rank || d.isExcluded(other) {
			continue
		}
		if !d.AlwaysCompareMED {
			d.loadKeys(pathclass.HasForeignAS, path, other)
			if other.NeighborAS != path.NeighborAS {
				continue
			}
		}
		if hasMED {
			d.loadKeys(pathclass.HasMED, path, other)
		}
		if other.MED < path.MED {
			return true
		}
	}
	return false
}

// loadKeys completes the keys that lack the value for which flag stands.
func (d *Process[V]) loadKeys(flag pathclass.Flags, paths ...*Candidate[V]) {
	for _, path := range paths {
		if path.unloaded.Has(flag) {
			d.LoadKey(path)
		}
	}
}

// LoadKey replaces the key of path by the exact one.
func (d *Process[V]) LoadKey(path *Candidate[V]) {
	key, dependsOnPrefix := d.Loader.LoadKey(path.View, d.ID, path.Cell)
	path.Key, path.unloaded, d.DependsOnPrefix = key, 0, d.DependsOnPrefix || dependsOnPrefix
}
