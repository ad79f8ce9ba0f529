package rib

import (
	"sync"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/workload"
	"nsfr/internal/processor/rib/admission"
	"nsfr/internal/processor/rib/hotloop"
	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/processor/rib/setcodec"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// importBatchSize is the number of routes that pass each stage of import
	// together. A stage is a short loop whose cache misses overlap.
	importBatchSize = 1024
	// maxBatchUpdateCount ends a batch of messages that have no routes.
	maxBatchUpdateCount = importBatchSize
)

// routeBatch holds the routes of one family from consecutive UPDATEs. A section
// is a run of routes with the same attributes.
type routeBatch struct {
	keys prefixindex.Keys
	// sets holds each section's attributes in the form of appendAttributeSet, or
	// nil for withdrawals.
	sets [][]byte
	// sectionEnds holds the position in keys after each section's last route.
	sectionEnds []int
}

// importBatch is the reusable working memory of Import.
type importBatch struct {
	routes [route.FamilyCount]routeBatch
	// result sums up the batches of the current turn.
	result admission.TurnResult
	// malformedCount counts the UPDATEs that are treated as withdrawals, and
	// malformedCause is the error of the last one.
	malformedCount uint64
	malformedCause error

	parser    bgp.Parser
	update    bgp.Update
	evaluator pathEvaluator
	// convertedSets backs the sets that do not have their plain form as received.
	convertedSets       []byte
	compactSets         setcodec.List
	ids, cells, scratch []uint32
	// setIDs has one element for each section.
	setIDs    []uint32
	listMasks []uint64
}

var importBatchPool = sync.Pool{New: func() any { return new(importBatch) }}

// importMessages applies at most maxUpdateCount messages from the start of
// updates. After an error it returns updates.
func (b *importBatch) importMessages(s *Stream, updates []byte, maxUpdateCount uint64) (remaining []byte, err error) {
	defer b.reset()
	maxUpdateCount = min(maxUpdateCount, uint64(workload.LimitBatchSize(workload.Import, maxBatchUpdateCount)))
	remaining, updateCount, err := b.decodeUpdates(s, updates, maxUpdateCount)
	workload.Spend(workload.Import, int(updateCount))
	if err == nil {
		err = s.rib.tryShared(func() error { return b.applyRoutes(s) })
	}
	if err != nil {
		return updates, err
	}
	routeCount := b.routes[route.IPv4].keys.Len() + b.routes[route.IPv6].keys.Len()
	b.result.RouteCount += routeCount
	s.input.routeCount += uint64(routeCount)
	s.input.updateCount += updateCount
	s.neighbor.receivedUpdateCount.Add(updateCount)
	if b.malformedCount > 0 {
		b.reportMalformedUpdates(s, updates[:len(updates)-len(remaining)])
	}
	return remaining, nil
}

func (b *importBatch) reset() {
	b.convertedSets, b.malformedCount, b.malformedCause = b.convertedSets[:0], 0, nil
	for family := range b.routes {
		routes := &b.routes[family]
		routes.keys.Reset()
		clear(routes.sets)
		routes.sets, routes.sectionEnds = routes.sets[:0], routes.sectionEnds[:0]
	}
}

// decodeUpdates fills b.routes from the first messages of updates.
func (b *importBatch) decodeUpdates(s *Stream, updates []byte, maxUpdateCount uint64) (rest []byte, updateCount uint64, err error) {
	ipv4, ipv6 := &b.routes[route.IPv4], &b.routes[route.IPv6]
	// The input has left the cache while the stream waited for its turn.
	const prefetchDistance = 4 << 10
	needsConversion, minRestSize := s.input.needsConversion, max(len(updates)-admission.MaxTurnSize, 0)
	for unloaded := updates; len(updates) > minRestSize && ipv4.keys.Len()+ipv6.keys.Len() < importBatchSize &&
		updateCount < maxUpdateCount; updateCount++ {
		for len(unloaded) > max(len(updates)-prefetchDistance, paged.PrefetchSize) {
			paged.PrefetchBytes(unloaded)
			unloaded = unloaded[paged.PrefetchSize:]
		}
		length := bgp.GetMessageLength(updates)
		if failpoint.Available {
			triggerImportFailpoints(updates[:length])
		}
		withdrawn, block, nlri, err := bgp.SplitUpdate(updates[:length])
		switch {
		case err != nil:
		case len(withdrawn) == 0 && len(block) > 0 && len(nlri) > 0 && !needsConversion:
			// The block is validated later, and only if it is new.
			err = ipv4.addSection(route.IPv4, block, nlri)
		default:
			err = b.convertUpdate(s, updates[:length])
		}
		if err != nil {
			return nil, 0, err
		}
		updates = updates[length:]
	}
	return updates, updateCount, nil
}

// parseUpdate fills b.update.
func (b *importBatch) parseUpdate(s *Stream, message []byte) error {
	b.parser.FourByteAS, b.parser.LocalAS = s.parameters.FourByteAS, s.rib.topology.Load().settings.AS
	b.parser.External, b.parser.PrefersLinkLocal = s.neighbor.as != b.parser.LocalAS, s.neighbor.hasLinkLocalPeer.Load()
	return b.parser.ParseUpdate(message, &b.update)
}

// convertUpdate adds the routes of an UPDATE of any form.
func (b *importBatch) convertUpdate(s *Stream, message []byte) error {
	err := b.parseUpdate(s, message)
	isMalformed := err != nil
	if isMalformed && !b.tolerateError(err) {
		return err
	}
	for index := range b.update.Withdrawn {
		routes := &b.update.Withdrawn[index]
		if err := b.routes[routes.Family].addSection(routes.Family, nil, routes.NLRI); err != nil {
			return err
		}
	}
	for index := range b.update.Announced {
		routes := &b.update.Announced[index]
		var set []byte
		if !isMalformed && len(routes.NLRI) > 0 {
			start := len(b.convertedSets)
			b.convertedSets = appendAttributeSet(b.convertedSets, routes, &b.update.Attributes)
			set = b.convertedSets[start:]
		}
		if err := b.routes[routes.Family].addSection(routes.Family, set, routes.NLRI); err != nil {
			return err
		}
	}
	return nil
}

// tolerateError reports whether the action for err is treat-as-withdraw
// (RFC 7606), and if so records it.
func (b *importBatch) tolerateError(err error) bool {
	if !bgp.IsTreatAsWithdraw(err) {
		return false
	}
	b.malformedCount, b.malformedCause = b.malformedCount+1, err
	return true
}

func (r *routeBatch) addSection(family route.Family, set, nlri []byte) error {
	if len(nlri) == 0 {
		return nil
	}
	if !r.keys.AddNLRI(family, nlri) {
		return bgp.ErrInvalidNLRI
	}
	r.sets = append(r.sets, set)
	r.sectionEnds = append(r.sectionEnds, r.keys.Len())
	return nil
}

// applyRoutes stores b.routes. Only IPv4 has sets that are not yet validated. It
// goes first, so that their errors occur before any route is stored.
func (b *importBatch) applyRoutes(s *Stream) error {
	for family, in := range s.neighbor.received {
		if routes := &b.routes[family]; routes.keys.Len() > 0 && s.parameters.Families[family] {
			if err := b.applyFamily(s, in, routes); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *importBatch) applyFamily(s *Stream, in *adjRIBIn, routes *routeBatch) error {
	count := routes.keys.Len()
	b.ids, b.cells, b.scratch = hotloop.Resize(b.ids, count), hotloop.Resize(b.cells, count), hotloop.Resize(b.scratch, 2*count)
	b.listMasks = hotloop.Resize(b.listMasks, count)
	if err := in.table.index.Resolve(&routes.keys, b.ids); err != nil {
		return newResourceError(err)
	}
	b.result.NewIDCount += routes.keys.GetInsertedCount()
	isStored := false
	defer func() {
		if !isStored {
			in.table.markEachDirty(b.ids, b.scratch) // Only a selection finds that an ID is unused.
			s.rib.selector.wake.Notify()
		}
	}()
	return s.writeAdjRIBIn(in, func() error {
		if s.output.IsDetached() {
			return nil
		}
		err := b.classifyRoutes(in, routes)
		if err == nil && s.rib.isStandby.Load() {
			// Old input over a newer copy can exceed MaximumPrefixes. A successor checks the result.
			in.excludeReaders(func() { in.storePaths(b.ids, b.cells, b.scratch) })
		} else if err == nil {
			in.excludeReaders(func() { err = in.storeWithinLimit(b.ids, b.cells, b.scratch) })
		}
		isStored = err == nil
		if !isStored {
			in.replacedCount += len(routes.sets)
		}
		return err
	})
}

// classifyRoutes stores the attribute sets of routes and fills b.cells.
func (b *importBatch) classifyRoutes(in *adjRIBIn, routes *routeBatch) error {
	cells, listMasks := b.cells, b.listMasks[:len(b.cells)]
	if err := b.storeSets(in, routes); err != nil {
		return newResourceError(err)
	}
	in.rules.policy.GetListMasks(b.ids, listMasks, b.scratch)
	position, prefetchedCount := 0, 0
	for sectionIndex, set := range routes.sets {
		end := routes.sectionEnds[sectionIndex]
		// What storePaths needs loads while the attributes are validated.
		for prefetchedCount < end {
			const step = 16
			ids := b.ids[prefetchedCount:min(prefetchedCount+step, len(b.ids))]
			in.paths.Prefetch(ids, b.scratch)
			if in.staleCount == 0 { // An unchanged path needs no filter.
				in.table.filters.Prefetch(ids)
			}
			prefetchedCount += step
		}
		setID, ids := b.setIDs[sectionIndex], b.ids[position:end]
		if set != nil && !in.reuseClasses(setID, ids, cells[position:end]) {
			if err := in.classifyPaths(&b.evaluator, setID, set, ids, listMasks[position:end], cells[position:end]); err != nil {
				if !b.tolerateError(err) {
					return err
				}
				in.replacedCount++
				set = nil
			}
		}
		if set == nil {
			clear(cells[position:end])
			b.result.WithdrawalCount += end - position
		}
		position = end
	}
	in.rejectMartians(b.ids, cells)
	return nil
}

// reuseClasses reports whether it has filled cells with those that ids already have for setID. A set of a standby's
// copy has no cached class, so a restarting neighbor's table would otherwise pass the policy again.
func (in *adjRIBIn) reuseClasses(setID uint32, ids, cells []uint32) bool {
	if in.staleCount == 0 || *in.sets.GetAnnotation(setID) != 0 || in.unclassified.Len() > 0 || in.rules.policy.Origins != nil {
		return false
	}
	for position, id := range ids {
		cells[position] = in.paths.Get(id)
		if pathclass.GetSetID(cells[position]) != setID {
			return false
		}
	}
	return true
}

// storeSets fills b.setIDs. A restarting neighbor resends nearly every route as it was, so its sets are first
// compared with those of the stale paths, which takes neither a hash nor the cache miss of a bucket.
func (b *importBatch) storeSets(in *adjRIBIn, routes *routeBatch) error {
	sets := b.compactSets.Encode(&in.rules.codec, routes.sets)
	b.setIDs = hotloop.Resize(b.setIDs, len(sets))
	if in.staleCount == 0 {
		return in.storeSets(sets, b.setIDs)
	}
	lastIDs := b.scratch[:len(sets)]
	for index, end := range routes.sectionEnds {
		lastIDs[index] = b.ids[end-1]
	}
	in.paths.Prefetch(lastIDs, b.setIDs)
	for index, id := range lastIDs {
		b.setIDs[index] = pathclass.GetSetID(in.paths.Get(id))
	}
	return in.sets.InternChanged(sets, b.setIDs)
}
