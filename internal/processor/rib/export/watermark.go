package export

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"nsfr/internal/wire/route"
)

// Watermark tells a successor what one connection has been sent in one family.
type Watermark struct {
	// Sequence is a FIB sequence number. Every prefix whose last change is at or
	// before it has been written, or needs no message. It never decreases.
	Sequence uint64
	// Export is a hash of the export rules and the next hop under which the whole
	// table has been written. It is 0 from before the first message of a first
	// transfer, a refresh or a policy change until after its last.
	Export uint64
	// Refresh is the request of the last RefreshFor whose table has been written.
	Refresh        uint64
	IsEndOfRIBSent bool
	// Revision is the earliest config revision under whose export rules the neighbor may hold a route.
	Revision uint64
}

// WatermarkWriter is an optional interface of the writer of Stream.Export. While
// Host.TracksSequences is true, Export uses it in place of Write at its start
// and whenever a watermark has changed.
type WatermarkWriter interface {
	// WriteWithWatermarks writes messages, which may be empty, and then the watermarks
	// that cover them. It may append to messages. A family that is not negotiated has
	// the zero value.
	WriteWithWatermarks(messages []byte, watermarks [route.FamilyCount]Watermark) error
}

// transferProgress is the state from which an adjRIBOut derives its Watermark.
type transferProgress struct {
	exportHash uint64
	// transferVersion is the version that the last request for a transfer created.
	transferVersion uint64
	refreshRequest  uint64
	watermark       Watermark
	// hasEarlierRules is set if the rules have changed since the last complete transfer.
	hasEarlierRules bool
}

// isCoveredBy reports whether a connection with watermark has been sent the whole table that it needs now.
func (p *transferProgress) isCoveredBy(watermark Watermark) bool {
	return watermark.Export == p.exportHash && watermark.Refresh >= p.refreshRequest
}

// SetRevision follows the Commit of a config revision.
func (x *Exporter) SetRevision(revision uint64) {
	for _, t := range x.tables {
		t.mutex.Lock()
		t.revision = revision
		t.mutex.Unlock()
		t.WakeMembers()
	}
}

// GetLowestRevision returns the lowest Watermark.Revision of all streams, or the current revision.
func (x *Exporter) GetLowestRevision() uint64 {
	revision := uint64(math.MaxUint64)
	for _, t := range x.tables {
		t.mutex.Lock()
		revision = min(revision, t.revision)
		for member := range t.iterateMembers {
			if !member.isAbsent {
				revision = min(revision, member.progress.watermark.Revision)
			}
		}
		t.mutex.Unlock()
	}
	return revision
}

// hashExport returns Watermark.Export. If another software version computes
// another value, its takeover repeats the table.
func hashExport(key groupKey, nextHop []byte) uint64 {
	hash := sha256.Sum256(fmt.Appendf(nil, "%v %x", key, nextHop))
	return max(binary.LittleEndian.Uint64(hash[:]), 1)
}

// advanceWatermark returns the watermark that follows the output of every finished
// task. It reports false while the export is suspended.
func (out *adjRIBOut) advanceWatermark() (Watermark, bool) {
	t := out.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	progress := &out.progress
	if out.group != nil && !t.isSuspended {
		position := out.heldWithdrawals.limitPosition(out.getSentPosition())
		for replaced := range out.history.iterateChain {
			position = replaced.limitPosition(position)
		}
		progress.watermark.Sequence, progress.watermark.Export = max(progress.watermark.Sequence, position.sequence), 0
		// A change of rules reaches a route that was unknown at the time only when that is resent.
		mayHoldEarlierExport := progress.hasEarlierRules && len(out.presumedRules) > 0
		if position.version >= progress.transferVersion && !mayHoldEarlierExport {
			progress.watermark.Export, progress.watermark.Refresh = progress.exportHash, progress.refreshRequest
			progress.watermark.Revision, progress.hasEarlierRules = t.revision, false
		}
	}
	return progress.watermark, !t.isSuspended
}

// RefreshFor sends every route of family again (RFC 2918), for the ROUTE-REFRESH at the input offset request, which
// increases. A standby only records request.
func (s *Stream) RefreshFor(family route.Family, request uint64) {
	out := s.findAdjRIBOut(family)
	if out == nil {
		return
	}
	out.table.mutex.Lock()
	defer out.table.mutex.Unlock()
	out.progress.refreshRequest = max(out.progress.refreshRequest, request)
	if out.group != nil && !s.exporter.host.IsStandby() {
		out.scheduleTable()
	}
}

func (out *adjRIBOut) markEndOfRIBSent() {
	out.table.mutex.Lock()
	defer out.table.mutex.Unlock()
	out.progress.watermark.IsEndOfRIBSent = true
}

// GetInitialWatermarks returns the watermarks of a stream whose Export has not started.
func (s *Stream) GetInitialWatermarks() (watermarks [route.FamilyCount]Watermark) {
	for _, out := range s.sent {
		watermarks[out.table.family], _ = out.advanceWatermark() // During a promotion it is that of joinGroup.
	}
	return watermarks
}
