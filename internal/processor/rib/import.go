package rib

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/processor/rib/setcodec"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// importBatchSize is the number of routes that pass each stage of import
// together. A stage is a short loop whose cache misses overlap.
const importBatchSize = 1024

// maxWithdrawalsPerPass is the high-water mark at which a stream waits for the
// running selection pass. A withdrawn prefix keeps its ID until it is selected,
// and MaximumPrefixes does not count it.
const maxWithdrawalsPerPass = 1 << 17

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

// importer is the reusable working memory of Import.
type importer struct {
	batches   [route.FamilyCount]routeBatch
	parser    bgp.Parser
	update    bgp.Update
	evaluator pathEvaluator
	// convertedSets backs the sets that could not be stored as received.
	convertedSets       []byte
	compactSets         setList
	ids, cells, scratch []uint32
	// setIDs has one element for each section.
	setIDs    []uint32
	listMasks []uint64
}

// setList is a reusable list of compact attribute sets.
type setList struct {
	sets [][]byte
	data []byte
}

// encode returns the compact form of each of plainSets that is not nil.
func (l *setList) encode(codec *setcodec.Codec, plainSets [][]byte) [][]byte {
	l.sets, l.data = resize(l.sets, len(plainSets)), l.data[:0]
	for index, plain := range plainSets {
		if l.sets[index] = nil; plain != nil {
			start := len(l.data)
			l.data = codec.AppendCompact(l.data, plain)
			l.sets[index] = l.data[start:]
		}
	}
	return l.sets
}

var importerPool = sync.Pool{New: func() any { return new(importer) }}

// Import applies a run of whole UPDATE messages whose headers are valid. It
// does not retain updates, and ignores End-of-RIB markers and families that were
// not negotiated. An error is ErrClosed or wraps the *bgp.Notification to send.
// Some of the messages before the faulty one may then be unapplied.
func (s *Stream) Import(updates []byte) error {
	if s.withdrawalCount >= maxWithdrawalsPerPass {
		s.rib.pass.Lock()
		s.withdrawalCount = 0
		s.rib.pass.Unlock()
	}
	var err error
	startRouteCount := s.routeCount
	for updates = slices.Clip(updates); len(updates) > 0 && err == nil; {
		if s.scattersIDs() {
			s.rib.grouping.wait()
		}
		updates, err = s.importBatches(updates)
	}
	if count := s.routeCount - startRouteCount; count >= importBatchSize {
		s.rib.importQuota.consume(count)
	}
	return err
}

// importBatches applies updates, or at least one batch of them if the stream scatters IDs.
func (s *Stream) importBatches(updates []byte) (remaining []byte, err error) {
	// Input without routes takes time too.
	const maxBytesPerRoute = 256
	startRouteCount, minCost := s.routeCount, uint64(len(updates)/maxBytesPerRoute+1)
	s.rib.importSlots.acquire(&s.slotUser)
	defer func() { s.rib.importSlots.release(&s.slotUser, max(s.routeCount-startRouteCount, minCost)) }()
	m := importerPool.Get().(*importer)
	defer importerPool.Put(m)
	for {
		if updates, err = m.importBatch(s, updates); err != nil || len(updates) == 0 || s.scattersIDs() {
			return updates, err
		}
		s.rib.bulkBatchCount.Add(1)
	}
}

// importBatch applies the first messages of updates.
func (m *importer) importBatch(s *Stream, updates []byte) (remaining []byte, err error) {
	defer m.reset()
	remaining, updateCount, err := m.decodeUpdates(s, updates)
	if err == nil {
		err = ErrClosed
		s.rib.runShared(func() { err = m.applyBatches(s) })
	}
	if errors.Is(err, errMixedEncoding) && !s.needsConversion {
		s.needsConversion = true
		return updates, nil
	}
	if err != nil {
		return nil, err
	}
	s.neighbor.receivedUpdateCount.Add(updateCount)
	s.updateCount += updateCount
	s.routeCount += uint64(m.batches[route.IPv4].keys.Len() + m.batches[route.IPv6].keys.Len())
	return remaining, nil
}

func (m *importer) reset() {
	m.convertedSets = m.convertedSets[:0]
	for family := range m.batches {
		batch := &m.batches[family]
		batch.keys.Reset()
		clear(batch.sets)
		batch.sets, batch.sectionEnds = batch.sets[:0], batch.sectionEnds[:0]
	}
}

// decodeUpdates fills m.batches from the first messages of updates.
func (m *importer) decodeUpdates(s *Stream, updates []byte) (rest []byte, updateCount uint64, err error) {
	ipv4, ipv6 := &m.batches[route.IPv4], &m.batches[route.IPv6]
	// The input has left the cache while the stream waited for its slot.
	const prefetchDistance = 4 << 10
	for unloaded := updates; len(updates) > 0 && ipv4.keys.Len()+ipv6.keys.Len() < importBatchSize; updateCount++ {
		for len(unloaded) > max(len(updates)-prefetchDistance, paged.PrefetchSize) {
			paged.PrefetchBytes(unloaded)
			unloaded = unloaded[paged.PrefetchSize:]
		}
		length := bgp.GetMessageLength(updates)
		withdrawn, block, nlri, err := bgp.SplitUpdate(updates[:length])
		switch {
		case err != nil:
		case len(withdrawn) == 0 && len(block) > 0 && len(nlri) > 0 && !s.needsConversion:
			// The block is validated later, and only if it is new.
			err = ipv4.addSection(route.IPv4, block, nlri)
		default:
			err = m.convertUpdate(s, updates[:length])
		}
		if err != nil {
			return nil, 0, err
		}
		updates = updates[length:]
	}
	return updates, updateCount, nil
}

// convertUpdate adds the routes of an UPDATE of any form.
func (m *importer) convertUpdate(s *Stream, message []byte) error {
	m.parser.FourByteAS = s.parameters.FourByteAS
	m.parser.LocalAS = s.rib.topology.Load().settings.AS
	m.parser.External, m.parser.PrefersLinkLocal = s.neighbor.as != m.parser.LocalAS, s.neighbor.hasLinkLocalPeer.Load()
	err := m.parser.ParseUpdate(message, &m.update)
	isMalformed := err != nil
	if isMalformed && !s.neighbor.tolerateError(err) {
		return err
	}
	for index := range m.update.Withdrawn {
		routes := &m.update.Withdrawn[index]
		if err := m.batches[routes.Family].addSection(routes.Family, nil, routes.NLRI); err != nil {
			return err
		}
	}
	for index := range m.update.Announced {
		routes := &m.update.Announced[index]
		var set []byte
		if !isMalformed && len(routes.NLRI) > 0 {
			start := len(m.convertedSets)
			m.convertedSets = appendAttributeSet(m.convertedSets, routes, &m.update.Attributes)
			set = m.convertedSets[start:]
		}
		if err := m.batches[routes.Family].addSection(routes.Family, set, routes.NLRI); err != nil {
			return err
		}
	}
	return nil
}

// tolerateError reports whether the action for err is treat-as-withdraw
// (RFC 7606), and if so records it.
func (n *Neighbor) tolerateError(err error) bool {
	if !bgp.IsTreatAsWithdraw(err) {
		return false
	}
	cause := err.Error()
	n.lastMalformedCause.Store(&cause)
	n.malformedUpdateCount.Add(1)
	return true
}

func (b *routeBatch) addSection(family route.Family, set, nlri []byte) error {
	if len(nlri) == 0 {
		return nil
	}
	if !b.keys.AddNLRI(family, nlri) {
		return bgp.ErrInvalidNLRI
	}
	b.sets = append(b.sets, set)
	b.sectionEnds = append(b.sectionEnds, b.keys.Len())
	return nil
}

// applyBatches stores m.batches. IPv4 goes first, so that errMixedEncoding
// occurs before any route is stored.
func (m *importer) applyBatches(s *Stream) error {
	for family, in := range s.neighbor.received {
		batch := &m.batches[family]
		if batch.keys.Len() == 0 || !s.parameters.Families[family] {
			continue
		}
		count := batch.keys.Len()
		m.ids, m.cells, m.scratch = resize(m.ids, count), resize(m.cells, count), resize(m.scratch, 2*count)
		m.listMasks = resize(m.listMasks, count)
		if err := in.table.index.Resolve(&batch.keys, m.ids); err != nil {
			return newResourceError(err)
		}
		if err := m.applyBatch(s, in, batch); err != nil {
			return err
		}
	}
	return nil
}

func (m *importer) applyBatch(s *Stream, in *adjRIBIn, batch *routeBatch) error {
	in.writerMutex.Lock()
	defer in.writerMutex.Unlock()
	defer in.scheduleWork()
	err := ErrClosed
	if !s.isClosed() {
		err = m.classifyRoutes(s, in, batch)
	}
	if err == nil {
		in.excludeReaders(func() { err = m.storeWithinLimit(in) })
	}
	if err != nil {
		// Let reclamation find the IDs and the attribute sets that stay unused.
		in.replacedCount += len(batch.sets)
		for _, id := range m.ids {
			in.table.markDirty(id)
		}
	}
	return err
}

// classifyRoutes stores the attribute sets of batch and fills m.cells.
func (m *importer) classifyRoutes(s *Stream, in *adjRIBIn, batch *routeBatch) error {
	cells, listMasks := m.cells, m.listMasks[:len(m.cells)]
	m.setIDs = resize(m.setIDs, len(batch.sets))
	if err := in.storeSets(m.compactSets.encode(&in.rules.codec, batch.sets), m.setIDs); err != nil {
		return newResourceError(err)
	}
	in.rules.policy.getListMasks(m.ids, listMasks, m.scratch)
	position, prefetchedCount := 0, 0
	for sectionIndex, set := range batch.sets {
		end := batch.sectionEnds[sectionIndex]
		// What storePaths needs loads while the attributes are validated.
		for prefetchedCount < end {
			const step = 16
			ids := m.ids[prefetchedCount:min(prefetchedCount+step, len(m.ids))]
			in.paths.Prefetch(ids, m.scratch)
			in.table.filters.Prefetch(ids)
			prefetchedCount += step
		}
		if set != nil {
			if err := in.classifyRun(&m.evaluator, m.setIDs[sectionIndex], set, listMasks[position:end], cells[position:end]); err != nil {
				if !in.neighbor.tolerateError(err) {
					return err
				}
				in.replacedCount++
				set = nil
			}
		}
		if set == nil {
			clear(cells[position:end])
			s.withdrawalCount += end - position
		}
		position = end
	}
	in.rejectMartians(m.ids, cells)
	return nil
}

// storeWithinLimit stores m.cells up to the first route that would exceed the
// neighbor's maximum number of prefixes. With the stale routes, which repeated
// restarts accumulate, the limit is twice that.
func (m *importer) storeWithinLimit(in *adjRIBIn) error {
	for ids, cells := m.ids, m.cells; len(ids) > 0; {
		count := len(ids)
		if in.maximumPrefixes > 0 {
			refreshable := in.maximumPrefixes - (in.paths.Len() - in.staleCount)
			available := refreshable - max(0, in.staleCount-in.maximumPrefixes)
			if cells[0] != 0 && (available <= 0 && in.paths.Get(ids[0]) == 0 || refreshable <= 0 && in.isStale(ids[0])) {
				return newMaximumPrefixesError(in.table.family, in.maximumPrefixes)
			}
			count = min(count, max(available, 1))
		}
		in.storePaths(ids[:count], cells, m.scratch)
		ids, cells = ids[count:], cells[count:]
	}
	return nil
}

// newMaximumPrefixesError returns the Cease of RFC 4486 section 4, whose data is
// the AFI, the SAFI and the limit.
func newMaximumPrefixesError(family route.Family, limit int) error {
	data := binary.BigEndian.AppendUint32([]byte{0, byte(family) + 1, 1}, uint32(limit))
	return fmt.Errorf("%s routes exceed maximum_prefixes %d: %w", family, limit, bgp.NewNotification(bgp.MaximumPrefixesReached, data...))
}

func newResourceError(cause error) error {
	return fmt.Errorf("%w: %w", cause, bgp.NewNotification(bgp.OutOfResources))
}
