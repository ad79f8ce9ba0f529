package emulator

import (
	"bytes"

	"nsfr/internal/bgp"
)

const (
	// blockPrefixCount is the number of prefixes at which a decodedBlock is finished.
	blockPrefixCount = 2048
	// lookupInterval sections are decoded after each cache miss. Churn repeats single
	// UPDATEs, and hits on those would break a new series into tiny blocks.
	lookupInterval = 32
)

// pendingUpdates are received UPDATEs that the Adj-RIB-In does not reflect yet.
// Either decoder or cached is empty.
type pendingUpdates struct {
	decoder decoder
	cached  sectionRun
	// update is scratch space.
	update bgp.Update
}

// processUpdate adds an UPDATE to pending. It requires four readable bytes behind message.
func (a *adjRIBIn) processUpdate(pending *pendingUpdates, message []byte) error {
	a.counters.UpdateCount++
	if pending.cached.extend(message, &a.nextHops) {
		return nil
	}
	a.lastUpdateAt = a.now
	if a.cache != nil && len(pending.decoder.block.sections)%lookupInterval == 0 {
		if found := a.cache.find(message); found.extend(message, &a.nextHops) {
			a.applyPending(pending)
			pending.cached = found
			return nil
		}
	}
	if pending.cached.block != nil || len(pending.decoder.batch.Prefixes) >= blockPrefixCount {
		a.applyPending(pending)
	}
	return a.decodeUpdate(&pending.decoder, &pending.update, message)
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
	if pending.cached.block != nil {
		a.applyRun(pending.cached)
		pending.cached = sectionRun{}
	} else if len(pending.decoder.block.sections) > 0 {
		block := pending.decoder.finishBlock(a.universe)
		if a.cache != nil {
			a.cache.add(&block)
		}
		a.applyRun(sectionRun{&block, 0, len(block.sections)})
	}
}
