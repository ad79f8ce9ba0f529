package rib

import (
	"iter"
	"sync"
	"sync/atomic"

	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/wire/route"
)

const (
	// exportBatchSize is the number of prefixes above which a dirty set is split.
	exportBatchSize = 1 << 16
	// partCount is the number of parts into which attribute IDs divide such a set.
	partCount = 8
)

// exportTable is the part of a Loc-RIB that the cards hold, with the update
// groups that advertise it.
type exportTable struct {
	isHoldingWithdrawals atomic.Bool
	// hasExpiredRoutes is set by ExpediteSweeps, and overrides isHoldingWithdrawals.
	hasExpiredRoutes atomic.Bool
	// isRestarting is set while neighbors may hold routes from before the crash.
	isRestarting atomic.Bool
	// sharedByteCount is the total size of the batches encoded for several members.
	sharedByteCount atomic.Int64

	// mutex guards the following fields, every updateGroup, and the scheduling
	// state of every adjRIBOut.
	mutex        sync.Mutex
	attributeIDs paged.Array[uint32]
	// present holds the prefixes whose attribute ID is not 0.
	present bitset.Set
	// displaced holds the prefixes that lost the source they had at the crash.
	displaced    bitset.Set
	groups       map[groupKey]*updateGroup
	lastSequence uint64
}

// groupKey is everything that an encoded UPDATE depends on, except the local
// next hop.
type groupKey struct {
	local          identity
	policy         policy.Fingerprint
	maxMessageSize int
	hasFourByteAS  bool
	isInternal     bool
	isClient       bool
	keepsNextHop   bool
	// hasNextHop is false if the port has no local address in the family.
	hasNextHop bool
}

// updateGroup is a set of streams that get the same UPDATEs. The first member
// that runs out of work encodes the pending prefixes for all.
type updateGroup struct {
	key     groupKey
	policy  boundPolicy
	members []*adjRIBOut
	pending dirtySet
	// repaired holds displaced prefixes that no batch has contained yet. Their
	// batch may therefore overtake the queued table transfer.
	repaired dirtySet
}

// copyUnencoded adds the prefixes that await a batch to destination.
func (g *updateGroup) copyUnencoded(destination *bitset.Set) {
	destination.AddSet(&g.pending.Set)
	destination.AddSet(&g.repaired.Set)
}

// dirtySet holds prefixes whose current route must be sent.
type dirtySet struct {
	bitset.Set
	// nextPart rotates, so that no prefix starves.
	nextPart uint32
}

// exportBatch is a set of prefixes with the UPDATEs that announce them. It is
// immutable once encoded is closed.
type exportBatch struct {
	// sequence orders the batches by the time at which their routes were read.
	sequence uint64
	// startByteCount is exportTable.sharedByteCount at that time.
	startByteCount int64
	// isRepair is set for a batch from updateGroup.repaired.
	isRepair bool
	// isMissedRepair is set for a batch from copyDisplacedBacklog. It must not
	// overtake other batches, which can hold older routes of its prefixes.
	isMissedRepair bool
	// ids is in ascending order, and prefixes holds the same IDs.
	ids      []uint32
	prefixes bitset.Sparse
	// encoded is closed by the member that took the batch, after it has filled
	// the following fields.
	encoded chan struct{}

	// routes has one element for each of ids.
	routes   []batchRoute
	data     []byte
	messages []batchMessage
	// announced holds the prefixes that have a route.
	announced bitset.Sparse
	// sourceHeads links the routes of each source, by position plus 1.
	sourceHeads []int32
}

type batchRoute struct {
	// source is NoSource if the group has no route for the prefix.
	source       route.SourceID
	isDisplaced  bool
	nextOfSource int32
}

// indexRoutes fills announced and sourceHeads.
func (b *exportBatch) indexRoutes() {
	for position, id := range b.ids {
		indexed := &b.routes[position]
		if indexed.source != route.NoSource {
			b.announced.Append(id)
		}
		indexed.nextOfSource = b.getSourceHead(indexed.source)
		b.sourceHeads = setElement(b.sourceHeads, int(indexed.source), int32(position+1))
	}
}

func (b *exportBatch) getSourceHead(source route.SourceID) int32 {
	if int(source) >= len(b.sourceHeads) {
		return 0
	}
	return b.sourceHeads[source]
}

// iterateWithheld yields the prefixes that the neighbor with the given source
// does not get, and whether each is displaced.
func (b *exportBatch) iterateWithheld(source route.SourceID) iter.Seq2[uint32, bool] {
	return func(yield func(id uint32, isDisplaced bool) bool) {
		for _, link := range [...]int32{b.getSourceHead(route.NoSource), b.getSourceHead(source)} {
			for ; link != 0; link = b.routes[link-1].nextOfSource {
				if !yield(b.ids[link-1], b.routes[link-1].isDisplaced) {
					return
				}
			}
		}
	}
}

type batchMessage struct {
	length uint16
	source route.SourceID
	// needsNextHop tells each member to write its own address into its copy.
	needsNextHop bool
}

// publish applies the table's publications. It locks once, because each turn
// can wait behind every encoder.
func (t *table) publish(queue []publication) {
	t.export.mutex.Lock()
	defer t.export.mutex.Unlock()
	for _, item := range queue {
		if item.table == t {
			t.export.publishRoutes(item.routes)
		}
	}
}

func (e *exportTable) publishRoutes(routes []publishedRoute) {
	for _, published := range routes {
		*e.attributeIDs.At(published.id) = published.attributeID
		if published.attributeID != 0 {
			e.present.Add(published.id)
		} else {
			e.present.Remove(published.id)
		}
		if published.isDisplaced {
			e.displaced.Add(published.id)
		}
	}
	for _, group := range e.groups {
		for _, published := range routes {
			if published.isDisplaced && published.wasUnresolved {
				group.repaired.Add(published.id)
			} else {
				group.pending.Add(published.id)
			}
		}
	}
}

func (e *exportTable) wakeMembers() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for member := range e.iterateMembers {
		member.wake.Notify()
	}
}

func (e *exportTable) iterateMembers(yield func(*adjRIBOut) bool) {
	for _, group := range e.groups {
		for _, member := range group.members {
			if !yield(member) {
				return
			}
		}
	}
}

// takeBatch moves prefixes from dirty to a new batch, and returns their
// attribute IDs in the storage of buffer. The caller holds e.mutex.
func (e *exportTable) takeBatch(dirty *dirtySet, buffer []uint32) (batch *exportBatch, attributeIDs []uint32) {
	count, isWhole := dirty.Len(), dirty.Len() <= exportBatchSize
	if !isWhole {
		// The parts differ in size.
		count, dirty.nextPart = count/(partCount-1), (dirty.nextPart+1)%partCount
	}
	e.lastSequence++
	batch = &exportBatch{
		sequence:       e.lastSequence,
		startByteCount: e.sharedByteCount.Load(),
		ids:            make([]uint32, 0, count),
		routes:         make([]batchRoute, 0, count),
		encoded:        make(chan struct{}),
	}
	attributeIDs = resize(buffer, count)[:0]
	for id := range dirty.All() {
		// Withdrawals belong to every part.
		if attributeID := *e.attributeIDs.At(id); isWhole || attributeID == 0 || getPart(attributeID) == dirty.nextPart {
			batch.prefixes.Append(id)
			attributeIDs = append(attributeIDs, attributeID)
			batch.ids = append(batch.ids, id)
			batch.routes = append(batch.routes, batchRoute{isDisplaced: e.displaced.Has(id)})
		}
	}
	dirty.RemoveSparse(&batch.prefixes)
	return batch, attributeIDs
}

// getPart keeps the prefixes of one attribute set in one batch, so that they
// share UPDATEs.
func getPart(attributeID uint32) uint32 {
	return attributeID / 64 % partCount
}
