package export

import (
	"slices"

	"nsfr/internal/processor/rib/bitset"
	"nsfr/internal/processor/rib/paged"
)

// PartCount is the number of parts into which a large dirtySet is divided, by runs of partStride attribute IDs.
const PartCount, partStride = 8, 64

// priority orders the export of changes. Urgent ones go first, within the
// bounds of exportFairness.
type priority uint8

const (
	// priorityUrgent is for a prefix whose advertised route no longer exists.
	priorityUrgent priority = iota
	priorityBulk
	priorityCount
)

// exportPosition is a point in the history of an Table.
type exportPosition struct {
	// version counts the publications and the requests for a table transfer.
	version uint64
	// sequence is the FIB sequence number of the last publication.
	sequence uint64
}

func (p exportPosition) getEarlier(other exportPosition) exportPosition {
	return exportPosition{min(p.version, other.version), min(p.sequence, other.sequence)}
}

// dirtySet holds prefixes whose current route must be sent.
type dirtySet struct {
	bitset.Set
	// since precedes the reason for sending each prefix of the set.
	since exportPosition
	// A set that exceeds one batch is taken in rounds, so that since advances even
	// if it never becomes empty. round holds what the current one has left, and
	// laterSince is since for the other prefixes.
	round      bitset.Set
	laterSince exportPosition
	// background holds the prefixes whose last change came from a round of a long selection
	// pass. The others get every second batch, and hadForegroundTurn tells whether they had the last.
	background        bitset.Set
	hadForegroundTurn bool
	// hasNoWithdrawals is set from when claimWithdrawals has searched the set until its next addition.
	hasNoWithdrawals bool
}

// extend must precede the addition of prefixes that became dirty after since.
func (d *dirtySet) extend(since exportPosition) *bitset.Set {
	if d.Len() == 0 {
		d.since, d.laterSince, d.round, d.background = since, since, bitset.Set{}, bitset.Set{}
	}
	d.since, d.laterSince = d.since.getEarlier(since), d.laterSince.getEarlier(since)
	d.hasNoWithdrawals = false
	return &d.Set
}

// returnToRound adds ids, which the last batch has not sent, so that they precede the
// prefixes that have become dirty meanwhile. now is the table's position.
func (d *dirtySet) returnToRound(ids []uint32, since, now exportPosition) {
	d.extend(now).AddAll(ids)
	d.round.AddAll(ids)
	d.since = d.since.getEarlier(since)
}

func (d *dirtySet) addDirtySet(other *dirtySet) {
	if other.Len() > 0 {
		d.extend(other.since).AddSet(&other.Set)
	}
}

// limitPosition returns position, or since if the set is not empty and that is earlier.
func (d *dirtySet) limitPosition(position exportPosition) exportPosition {
	if d.Len() == 0 {
		return position
	}
	return position.getEarlier(d.since)
}

// appendNextBatch appends the prefixes to send next, in ascending order, and
// leaves their removal to the caller. now is the table's position.
func (d *dirtySet) appendNextBatch(ids []uint32, attributeIDs *paged.Array[uint32], now exportPosition, batchSize int) []uint32 {
	if foreground := d.takeForegroundTurn(batchSize); foreground != nil {
		return slices.AppendSeq(ids, foreground.All())
	}
	candidates := &d.Set
	d.round.IntersectSet(&d.Set)
	if d.round.Len() == 0 {
		d.since = d.laterSince
		if d.Len() > batchSize {
			d.round.AddSet(&d.Set)
			d.laterSince = now
		}
	}
	if d.round.Len() > 0 {
		candidates = &d.round
	}
	// The prefixes of one attribute set stay in one part, so that they share UPDATEs.
	// Those without a route belong to every part.
	isWhole, chosenPart := candidates.Len() <= batchSize, uint32(PartCount)
	for id := range candidates.All() {
		if !isWhole && *attributeIDs.At(id) != 0 {
			part := *attributeIDs.At(id) / partStride % PartCount
			if chosenPart == PartCount {
				chosenPart = part
			} else if part != chosenPart {
				continue
			}
		}
		d.round.Remove(id)
		ids = append(ids, id)
	}
	return ids
}

// classifyRoutes updates background after routes have been published.
func (d *dirtySet) classifyRoutes(routes []Route, isBackground bool) {
	if !isBackground && d.background.Len() == 0 {
		return
	}
	for index := range routes {
		if id := routes[index].ID; !isBackground {
			d.background.Remove(id)
		} else if d.Has(id) && !routes[index].Flags.Has(RouteIsUnchanged) {
			d.background.Add(id)
		}
	}
}

// takeForegroundTurn returns the prefixes outside background if they are the next batch, and otherwise nil.
func (d *dirtySet) takeForegroundTurn(batchSize int) *bitset.Set {
	if d.hadForegroundTurn || d.Len() <= batchSize || d.background.Len() == 0 {
		d.hadForegroundTurn = false
		return nil
	}
	var foreground bitset.Set
	foreground.AddSet(&d.Set)
	foreground.RemoveSet(&d.background)
	if foreground.Len() == 0 || foreground.Len() > batchSize {
		return nil
	}
	d.hadForegroundTurn = true
	d.round.RemoveSet(&foreground)
	return &foreground
}
