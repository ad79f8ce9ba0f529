package rib

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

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
	// PartialExports, while Export is 0, holds the hashes of all rules under which the neighbor may hold routes.
	// If they are more, the last is unknownExport.
	PartialExports [maxPartialExportCount]uint64
}

const (
	maxPartialExportCount = 3
	unknownExport         = ^uint64(0)
)

// WatermarkWriter is an optional interface of the writer of Stream.Export. While
// Settings.NonstopRouting is set, Export uses it in place of Write at its start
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
	// earlierHashes holds the other values of exportHash since the last complete transfer.
	earlierHashes []uint64
	// replacedRules holds a standby's last rules before those of exportHash.
	replacedRules []hashedRules
}

type hashedRules struct {
	hash  uint64
	rules *exportRules
}

// recordReplacedRules precedes a change of exportHash.
func (p *transferProgress) recordReplacedRules(rules *exportRules, isStandby bool) {
	if isStandby {
		p.replacedRules = append(p.replacedRules[max(len(p.replacedRules)+1-maxPartialExportCount, 0):], hashedRules{p.exportHash, rules})
	} else if !slices.Contains(p.earlierHashes, p.exportHash) {
		p.earlierHashes = append(p.earlierHashes, p.exportHash)
	}
}

// findReplacedRules returns nil if the rules of hash are unknown.
func (p *transferProgress) findReplacedRules(hash uint64) *exportRules {
	for _, replaced := range p.replacedRules {
		if replaced.hash == hash {
			return replaced.rules
		}
	}
	return nil
}

func (p *transferProgress) listPartialExports() (hashes [maxPartialExportCount]uint64) {
	hashes[0] = p.exportHash
	if copy(hashes[1:], p.earlierHashes) < len(p.earlierHashes) {
		hashes[maxPartialExportCount-1] = unknownExport
	}
	return hashes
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
	e := &out.table.export
	e.mutex.Lock()
	defer e.mutex.Unlock()
	progress := &out.progress
	if out.group != nil && !e.isSuspended {
		position := out.held.limitPosition(out.getSentPosition())
		for replaced := range out.unchecked.iterateChain {
			position = replaced.limitPosition(position)
		}
		progress.watermark.Sequence, progress.watermark.Export = max(progress.watermark.Sequence, position.sequence), 0
		// A change of rules reaches a route that was unknown at the time only when that is resent.
		mayHoldEarlierExport := len(progress.earlierHashes) > 0 && len(out.presumedRules) > 0
		if position.version >= progress.transferVersion && !mayHoldEarlierExport {
			progress.watermark.Export, progress.watermark.Refresh = progress.exportHash, progress.refreshRequest
			progress.watermark.PartialExports, progress.earlierHashes = [maxPartialExportCount]uint64{}, nil
		} else {
			progress.watermark.PartialExports = progress.listPartialExports()
		}
	}
	return progress.watermark, !e.isSuspended
}

// RefreshFor is Refresh for the ROUTE-REFRESH at the input offset request, which
// increases. A standby only records request.
func (s *Stream) RefreshFor(family route.Family, request uint64) {
	out := s.findAdjRIBOut(family)
	if out == nil {
		return
	}
	out.table.export.mutex.Lock()
	defer out.table.export.mutex.Unlock()
	out.progress.refreshRequest = max(out.progress.refreshRequest, request)
	if out.group != nil && !s.rib.isStandby.Load() {
		out.scheduleTable()
	}
}

func (out *adjRIBOut) markEndOfRIBSent() {
	out.table.export.mutex.Lock()
	defer out.table.export.mutex.Unlock()
	out.progress.watermark.IsEndOfRIBSent = true
}
