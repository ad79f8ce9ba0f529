package rib

import (
	"math"
	"net/netip"
	"sync"
	"sync/atomic"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/column"
	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/wire/route"
)

// adjRIBIn holds the routes of one family that one neighbor sent, including the
// rejected ones, so that a policy change needs no route refresh.
type adjRIBIn struct {
	table    *table
	neighbor *Neighbor

	// The counters are copies for readers that take no lock.
	publishedCounts struct {
		received, accepted, stale, attributeSize, attached atomic.Int64
		// hasGarbage is set if an attribute set may be unreferenced.
		hasGarbage atomic.Bool
	}

	// writerMutex serializes the writers, and alone guards this group. An
	// importer thus validates attributes while selection reads the paths.
	writerMutex sync.Mutex
	sets        intern.Store
	classes     pathclass.Table
	// details is indexed by set ID.
	details paged.Array[setDetails]
	ports   usedPorts
	// replacedCount bounds the number of unreferenced attribute sets.
	replacedCount int
	// receivedSetCount and hasRepeatedSets are the state of isFeedPacked.
	receivedSetCount int
	hasRepeatedSets  bool
	// hasThirdPartyNextHop is set if the class of a set may depend on other ports.
	hasThirdPartyNextHop bool
	// urgentIDs is the working memory of filterChanges.
	urgentIDs []uint32
	// While setPinCount is positive, no set ID is freed.
	setPinCount int
	// pinGeneration counts the revocations of all pins. Its writer also has exclusive access.
	pinGeneration int

	queries queryLog

	// Writers of the remaining fields hold both mutexes, and readers either.
	mutex sync.RWMutex
	paths column.Column
	view  adjRIBInView

	rules    *importRules
	routerID netip.Addr
	isClient bool
	// isHidden keeps the paths out of selection.
	isHidden bool

	acceptedCount int
	monitors      []*Monitor
	// unclassified holds the outdated prefixes whose cell may have a class index of earlier rules.
	unclassified bitset.Set

	// While staleCount is positive, a path is stale unless it is in refreshed.
	staleCount int
	refreshed  bitset.Set
	// hasMissedDeadline is set from MarkExpired until the next promotion with a LateInput.
	hasMissedDeadline atomic.Bool
	// spared holds the paths that only a takeover has made stale. ExpireStale keeps them.
	spared bitset.Set
	// publishesMarks is set from PublishStaleMarks until the sweep.
	publishesMarks bool
	// isExpiryImminent is set from PrepareExpiry until the sweep.
	isExpiryImminent bool
	resendState
	// withdrawn holds the prefixes that the neighbor withdrew while it was awaited.
	withdrawn bitset.Set
}

// adjRIBInView is what a reader needs to interpret the cells that it read under
// the same lock. A selection worker may use it after unlocking, because
// the memory of a view is freed only with the selection lock held.
type adjRIBInView struct {
	neighbor *Neighbor
	rules    *importRules
	sets     intern.View
	classes  []pathclass.Class
	// classFlags is the union of the flags of all paths.
	classFlags pathclass.Flags
	details    paged.Array[setDetails]
	// ports includes those of all classified paths.
	ports []route.PortID
	// regularKey is the key of a path whose class has no flags, except for its rank.
	regularKey decision.Key
	isClient   bool
	// generation changes with the meaning of a cell: when set IDs are freed, and with the rules or the router ID.
	generation uint16
}

// hasOverflowClass reports whether a cell may have pathclass.OverflowIndex.
func (v *adjRIBInView) hasOverflowClass() bool {
	return len(v.classes) == pathclass.MaxCount
}

func (v *adjRIBInView) getOrigin() bestpath.Origin {
	switch {
	case !v.rules.isInternal():
		return bestpath.Origin{Source: v.neighbor.source, Kind: bestpath.KindExternal}
	case v.isClient:
		return bestpath.Origin{RouterID: v.regularKey.RouterID, Source: v.neighbor.source, Kind: bestpath.KindClient}
	default:
		return bestpath.Origin{RouterID: v.regularKey.RouterID, Source: v.neighbor.source, Kind: bestpath.KindNonClient}
	}
}

func newAdjRIBIn(t *table, neighbor *Neighbor) *adjRIBIn {
	in := &adjRIBIn{
		table:    t,
		neighbor: neighbor,
		paths:    column.New(&t.rib.pool),
		sets:     intern.NewStore(&t.rib.pool),
		classes:  pathclass.NewTable(),
		details:  paged.NewArray[setDetails](&t.rib.pool, 0),
		rules:    newImportRules(t, &neighbor.config, newSetCodec(t, &neighbor.config)),
		isClient: neighbor.config.ReflectorClient,
	}
	in.publishState()
	return in
}

// publishState refreshes the view and the counters.
func (in *adjRIBIn) publishState() {
	key := decision.Key{NeighborAS: in.neighbor.as, RouterID: encodeIdentifier(in.routerID), IsInternal: in.rules.isInternal()}
	in.view = adjRIBInView{
		in.neighbor, in.rules, in.sets.View, in.classes.Classes, in.classes.Flags, in.details, in.ports.list,
		key, in.isClient, in.view.generation,
	}
	in.publishedCounts.received.Store(int64(in.paths.Len()))
	in.publishedCounts.accepted.Store(int64(in.acceptedCount))
	in.publishedCounts.stale.Store(int64(in.staleCount))
}

// modify calls action with both mutexes held, unless the RIB is closed. Methods
// of adjRIBIn that do not lock are called this way.
func (in *adjRIBIn) modify(action func()) {
	in.table.rib.runShared(func() {
		in.writerMutex.Lock()
		defer in.writerMutex.Unlock()
		in.excludeReaders(action)
		in.scheduleWork()
	})
}

// excludeReaders calls action with in.mutex held. The caller holds in.writerMutex.
func (in *adjRIBIn) excludeReaders(action func()) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	defer in.publishState()
	action()
}

// scheduleWork publishes the size of the attribute sets, and wakes the goroutines
// that a modification left work for. The caller holds in.writerMutex.
func (in *adjRIBIn) scheduleWork() {
	r := in.table.rib
	if size := int64(in.sets.GetSize()); size != in.publishedCounts.attributeSize.Load() {
		r.importer.limiter.attributeSize.Add(size - in.publishedCounts.attributeSize.Swap(size))
	}
	if count := int64(in.ports.attachedCount); count != in.publishedCounts.attached.Load() {
		r.importer.limiter.attachedCount.Add(count - in.publishedCounts.attached.Swap(count))
	}
	in.publishedCounts.hasGarbage.Store(in.replacedCount > 0)
	isWorthwhile := needsCompaction(in.replacedCount, in.sets.Len(), in.paths.Len()) ||
		in.replacedCount > 0 && (in.sets.HasLargeSizeDoubled() || in.paths.Len() == 0)
	if in.setPinCount == 0 && isWorthwhile {
		r.importer.compactor.request(in)
	}
	if in.table.hasDirty.Load() {
		r.selector.wake.Notify()
	}
}

func (in *adjRIBIn) setRouterID(routerID netip.Addr) {
	if in.routerID != routerID {
		in.routerID = routerID
		in.view.generation++
		in.markAllDirty()
	}
}

func (in *adjRIBIn) markCellDirty(id, cell uint32) {
	if in.unclassified.Has(id) {
		in.table.markDirty(id)
	} else {
		in.table.markPathDirty(id, in.neighbor.source, in.view.classes[pathclass.GetIndex(cell)].Preference)
	}
}

func (in *adjRIBIn) markAllDirty() {
	for id, cell := range in.paths.All() {
		in.markCellDirty(id, cell)
	}
}

// isFeedPacked reports whether the neighbor is in a first table transfer that
// sends each attribute set once, so that a search for equal sets is not worth
// its cache misses. A wrong answer costs at most one set for three routes.
func (in *adjRIBIn) isFeedPacked() bool {
	const sampleSize = 4096
	if in.hasRepeatedSets || in.receivedSetCount < sampleSize {
		return false
	}
	setCount := in.sets.Len()
	in.hasRepeatedSets = in.receivedSetCount-setCount > sampleSize/16 || setCount > in.paths.Len()/3 ||
		in.replacedCount > setCount/16 || in.staleCount > 0
	return !in.hasRepeatedSets
}

// storeSets stores the compact attribute sets of a batch and fills setIDs.
func (in *adjRIBIn) storeSets(sets [][]byte, setIDs []uint32) error {
	isPacked := in.isFeedPacked()
	for _, set := range sets {
		in.receivedSetCount += hotloop.CountTrue(set != nil)
	}
	if isPacked {
		return in.sets.AppendAll(sets, setIDs)
	}
	return in.sets.InternAll(sets, setIDs)
}

// classifySet returns the cell of a path with the given attribute set. The
// set's annotation caches the class index under its most recent list mask. set
// is the plain form, or nil if the caller does not have it.
func (in *adjRIBIn) classifySet(evaluator *pathEvaluator, setID uint32, set []byte, listMask uint64) (uint32, error) {
	const maxCachedListMask = 254
	annotation := in.sets.GetAnnotation(setID)
	if listMask <= maxCachedListMask && uint64(*annotation>>8) == listMask+1 {
		return pathclass.MakeCell(uint8(*annotation), setID), nil
	}
	if set == nil {
		set = evaluator.expandSet(in.rules, in.sets.Get(setID))
	}
	class, err := evaluator.evaluate(in.rules, set, listMask)
	if err != nil {
		return 0, err
	}
	in.hasThirdPartyNextHop = in.hasThirdPartyNextHop || evaluator.hasThirdPartyNextHop
	classIndex := in.classes.Intern(in.storeDetails(setID, class, evaluator.attributes.OriginatorID))
	if listMask <= maxCachedListMask {
		*annotation = uint16(listMask+1)<<8 | uint16(classIndex)
	}
	return pathclass.MakeCell(classIndex, setID), nil
}

// classifyRun is classifySet for paths with one attribute set and the given list masks.
func (in *adjRIBIn) classifyRun(evaluator *pathEvaluator, setID uint32, set []byte, listMasks []uint64, cells []uint32) error {
	cells = cells[:len(listMasks)]
	for position := 0; position < len(listMasks); {
		listMask := listMasks[position]
		cell, err := in.classifySet(evaluator, setID, set, listMask)
		if err != nil {
			return err
		}
		for ; position < len(listMasks) && listMasks[position] == listMask; position++ {
			cells[position] = cell
		}
	}
	return nil
}

// rejectMartians gives the paths of martian prefixes the rejected class.
func (in *adjRIBIn) rejectMartians(ids, cells []uint32) {
	if index := in.table.index; index.HasMartians() {
		index.PrefetchPrefixes(ids)
		for position, id := range ids {
			if index.GetPrefix(id).IsMartian() {
				cells[position] = pathclass.MakeCell(pathclass.RejectedIndex, pathclass.GetSetID(cells[position]))
			}
		}
	}
}

// countAccepted returns 1 for the cell of an accepted path and otherwise 0.
func countAccepted(cell uint32) int {
	return hotloop.CountTrue(pathclass.GetIndex(cell) != pathclass.RejectedIndex)
}

func sumAccepted(cells []uint32) (acceptedCount int) {
	for _, cell := range cells {
		acceptedCount += countAccepted(cell)
	}
	return acceptedCount
}

// storePaths assigns cells to ids in order, and schedules the selections that
// this requires. scratch is twice as long as ids.
func (in *adjRIBIn) storePaths(ids, cells, scratch []uint32) {
	cells, previous := cells[:len(ids)], scratch[:len(ids)]
	in.swapCells(ids, cells, previous)
	in.reportChanges(ids)
	if in.staleCount > 0 {
		in.refreshPaths(ids, previous)
	}
	if in.isAwaited {
		for position, cell := range cells {
			if cell == 0 {
				in.withdrawn.Add(ids[position])
			}
		}
	}
	in.countChanges(cells, previous)
	passing, urgent := in.filterChanges(ids, cells, previous, scratch[len(ids):])
	in.table.markEachDirty(passing, previous)
	if len(urgent) > 0 {
		in.table.urgent.Add(in.neighbor.source, urgent)
	}
}

func (in *adjRIBIn) countChanges(cells, previous []uint32) {
	previous = previous[:len(cells)]
	acceptedCount, replacedCount, changeCount := 0, 0, 0
	for position, cell := range cells {
		if oldCell := previous[position]; cell != oldCell {
			changeCount++
			acceptedCount += countAccepted(cell)
			if oldCell != 0 {
				replacedCount++
				acceptedCount -= countAccepted(oldCell)
			}
		}
	}
	in.acceptedCount += acceptedCount
	in.replacedCount += replacedCount
	in.neighbor.routeChangeCount.Add(uint64(changeCount))
}

// filterChanges returns, in reused storage, the ids whose change from
// previous to cells can affect selection, and those of them for the fairqueue.Queue.
func (in *adjRIBIn) filterChanges(ids, cells, previous, buffer []uint32) (passing, urgent []uint32) {
	cells, previous, passing, urgent = cells[:len(ids)], previous[:len(ids)], buffer[:len(ids)], in.urgentIDs[:0]
	filters, source, preferences, count := &in.table.filters, in.neighbor.source, &in.classes.Preferences, 0
	_, tieBreak := in.view.regularKey.GetTieBreakBounds()
	if in.table.rib.topology.Load().sharesAS[source] || in.classes.Flags.Has(pathclass.HasForeignAS) {
		tieBreak = math.MaxUint32 // The path may eliminate the winner of a tie by its MED.
	}
	for position, id := range ids {
		cell, oldCell := cells[position], previous[position]
		if cell == oldCell && cell != 0 { // The withdrawal of an absent path may resolve an entry or leave an unused ID.
			continue
		}
		// The old path counts too: it may have eliminated another by its MED.
		filter, preference := filters.At(id).Load(), max(preferences[pathclass.GetIndex(cell)], preferences[pathclass.GetIndex(oldCell)])
		if passesFilter(filter, source, preference) && !in.table.losesTie(id, filter, preference, tieBreak) {
			passing[count] = id
			count++
			if isUrgentChange(filter, oldCell, cell, len(ids)) {
				urgent = append(urgent, id)
			}
		}
	}
	in.urgentIDs = urgent
	return passing[:count], urgent
}
