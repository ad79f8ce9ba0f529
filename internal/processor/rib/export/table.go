package export

import (
	"iter"
	"net/netip"
	"sync"
	"sync/atomic"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/fairqueue"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/policycache"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/wire/route"
)

// LocRIB is the table of selected routes that a Table exports.
type LocRIB interface {
	// GetRecords returns the records of package bestpath. They are valid while Options.RecordLock is held shared.
	GetRecords() intern.View
	// HasEntry reports whether the prefix id has a FIB entry.
	HasEntry(id uint32) bool
	// IsImportChanged reports whether a restricted route of source has passed other import rules than the installed one.
	IsImportChanged(source route.SourceID) bool
	// GetTopology returns a snapshot of the neighbors.
	GetTopology() Topology
	// ExpediteSelection schedules the selection of the outdated prefixes ids, and ExpediteUrgentSelection
	// does so ahead of a long pass. Export calls them with the Table's mutex held.
	ExpediteSelection(ids iter.Seq[uint32])
	ExpediteUrgentSelection(ids iter.Seq[uint32])
}

// maxExpeditedCount is the number of outdated prefixes up to which a bulk change expedites their selection.
const maxExpeditedCount = fairqueue.Capacity

// Table is the part of a Loc-RIB that the cards hold, with the update
// groups that advertise it.
type Table struct {
	exporter *Exporter
	family   route.Family
	locRIB   LocRIB
	index    *prefixindex.Index
	policies *policycache.Registry

	// sharedByteCount is the total size of the batches encoded for several members.
	sharedByteCount atomic.Int64
	// hasOutdated is set while outdated is not empty.
	hasOutdated atomic.Bool
	// defaultID is nil unless a neighbor has default_originate: see SetDefaultID.
	defaultID atomic.Pointer[uint32]

	// mutex guards the following fields, every updateGroup, and the scheduling
	// state of every adjRIBOut.
	mutex        sync.Mutex
	position     exportPosition
	attributeIDs paged.Array[uint32]
	// present holds the prefixes whose attribute ID is not 0.
	present bitset.Set
	// outdated holds the prefixes whose selection under configVersion, which counts the commits,
	// is unpublished and may differ. Only StartCommit writes configVersion.
	outdated       bitset.Set
	configVersion  uint32
	outdatedRoutes outdatedRoutes
	// reexportVersion, unless 0, is the version of the last publication that was part of a re-export.
	reexportVersion uint64
	// inheritedChanges holds, during a promotion, the latest route changes that a neighbor may lack.
	inheritedChanges []uint32
	// postponedEntries is the argument of PreparePromotion.
	postponedEntries bitset.Set
	// revision is the argument of SetRevision.
	revision uint64
	// replacedExports holds each element of a chain commitState.history. None is empty.
	replacedExports []*replacedExport
	// getEarlierPolicies is nil unless the routes are restricted: see SetEarlierPolicies.
	getEarlierPolicies func(neighbor netip.Addr) []*policy.Policy
	// inherited holds the prefixes that were outdated, unknown or unrecorded at a promotion, and
	// which every resumed stream had been sent, until their routes change.
	inherited bitset.Set
	// unknown holds the prefixes whose routes a promotion has not known, until their publication, the last at knownVersion.
	unknown      bitset.Set
	knownVersion uint64
	groups       map[groupID]*updateGroup
	hold         withdrawalHold
	// isPromoted is set if the Adj-RIBs-Out come from a standby.
	isPromoted bool
	// isSuspended stops every stream from a promotion until its differences are published.
	isSuspended bool
}

// NewTable returns the export of one Loc-RIB. SetIndex must follow.
func (x *Exporter) NewTable(family route.Family, locRIB LocRIB, policies *policycache.Registry, pool *paged.Pool) *Table {
	x.tables[family] = &Table{
		exporter: x, family: family, locRIB: locRIB, policies: policies,
		attributeIDs: paged.NewSharedArray[uint32](pool, prefixindex.Capacity), groups: make(map[groupID]*updateGroup),
	}
	return x.tables[family]
}

// SetIndex takes the index of the prefix IDs, which calls Grow.
func (t *Table) SetIndex(index *prefixindex.Index) { t.index = index }

// Grow precedes the use of the prefix IDs below idCount.
func (t *Table) Grow(idCount int) { t.attributeIDs.Grow(idCount) }

func (t *Table) setRoute(id, attributeID uint32) {
	*t.attributeIDs.At(id) = attributeID
	if attributeID != 0 {
		t.present.Add(id)
	} else {
		t.present.Remove(id)
	}
}

// WakeMembers makes every stream look for work, and write its watermarks if they have changed.
func (t *Table) WakeMembers() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for member := range t.iterateMembers {
		if !t.isSuspended {
			member.wake.Notify()
		}
	}
}

func (t *Table) iterateMembers(yield func(*adjRIBOut) bool) {
	for _, group := range t.groups {
		for _, member := range group.members {
			if !yield(member) {
				return
			}
		}
	}
}
