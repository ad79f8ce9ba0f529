package emulator

import (
	"bytes"

	"nsfr/internal/wire/bgp"
)

const (
	// blockPrefixCount is the number of prefixes at which a decodedBlock is finished.
	blockPrefixCount = 2048
	// lookupInterval is the number of sections between cache lookups, once a
	// series of misses is long enough to be cached.
	lookupInterval = 32
	// minInterruptingRunLength is the number of cached UPDATEs that ends a series of misses.
	// Churn repeats single UPDATEs, and a neighbor is not sent its own routes, so what it
	// caches has gaps. Hits on either would break a new series into tiny runs for all later readers.
	minInterruptingRunLength = 32
)

// pendingUpdates are decoded UPDATEs that the Adj-RIB-In does not reflect yet.
type pendingUpdates struct {
	decoder decoder
	// The remaining fields are scratch space.
	update       bgp.Update
	cacheScratch cacheScratch
	matches      []sectionRun
}

// processUpdates handles the UPDATE data[:length] and any cached ones behind it, and returns
// their total size. It may overwrite those, and requires four readable bytes behind data.
func (a *adjRIBIn) processUpdates(pending *pendingUpdates, data []byte, length int) (size int, err error) {
	a.lastUpdateAt = a.now
	if missCount := len(pending.decoder.block.sections); a.cache != nil && (missCount < minCachedSectionCount || missCount%lookupInterval == 0) {
		a.cache.visitCandidate(data[:length], func(run sectionRun) { size = a.applyIfMatching(pending, run, data) })
		if size > 0 {
			return size, nil
		}
	}
	if len(pending.decoder.batch.Prefixes) >= blockPrefixCount {
		a.applyPending(pending)
	}
	a.counters.UpdateCount++
	return length, a.decodeUpdate(&pending.decoder, &pending.update, data[:length])
}

// applyIfMatching applies the UPDATEs of candidate with which data starts, and returns their size or 0.
func (a *adjRIBIn) applyIfMatching(pending *pendingUpdates, candidate sectionRun, data []byte) int {
	matches, size := candidate.appendMatches(pending.matches[:0], data, &a.nextHops)
	pending.matches = matches
	// A match that ends with data or with a cached block does not show a gap in the cache.
	updateCount, endsAtMismatch := 0, size < len(data)
	for _, match := range matches {
		updateCount += len(match.sections)
		endsAtMismatch = endsAtMismatch && !match.sections[len(match.sections)-1].isLast
	}
	if size == 0 || len(pending.decoder.block.sections) > 0 && updateCount < minInterruptingRunLength && endsAtMismatch {
		for _, match := range matches {
			data = match.restoreNextHops(data, &a.nextHops)
		}
		return 0
	}
	a.applyPending(pending)
	for _, match := range matches {
		a.applyRun(match)
	}
	a.counters.UpdateCount += int64(updateCount)
	return size
}

// decodeUpdate makes any error reset the session, because the router must send no malformed attribute.
func (a *adjRIBIn) decodeUpdate(decoded *decoder, update *bgp.Update, message []byte) error {
	if err := a.parser.ParseUpdate(message, update); err != nil {
		if bgp.IsTreatAsWithdraw(err) {
			return bgp.NewNotification(bgp.MalformedAttributeList)
		}
		return err
	}
	previousCount := len(decoded.block.sections)
	for section := range update.Withdrawn {
		if routes := &update.Withdrawn[section]; len(routes.NLRI) > 0 {
			if err := decoded.addSection(routes, nil); err != nil {
				return err
			}
		}
	}
	var nextHop []byte
	for section := range update.Announced {
		if routes := &update.Announced[section]; len(routes.NLRI) > 0 {
			if nextHop = routes.NextHop; a.nextHops[routes.Family] != nil && !bytes.Equal(nextHop, a.nextHops[routes.Family]) {
				a.counters.WrongNextHopCount++
			}
			if err := decoded.addSection(routes, &update.Attributes); err != nil {
				return err
			}
		}
	}
	if a.cache != nil && len(decoded.block.sections) == previousCount+1 {
		decoded.keepMessage(message, nextHop)
	}
	return nil
}

// applyPending applies and empties pending.
func (a *adjRIBIn) applyPending(pending *pendingUpdates) {
	if len(pending.decoder.block.sections) == 0 {
		return
	}
	block := pending.decoder.finishBlock(a.universe)
	if a.cache != nil {
		a.cache.add(block, &pending.cacheScratch)
	}
	a.applyRun(sectionRun{block, block.sections})
	pending.decoder.resetBlock()
}
