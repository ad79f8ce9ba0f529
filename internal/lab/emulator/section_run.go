package emulator

import (
	"bytes"
	"encoding/binary"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// comparedSectionCount is the number of UPDATEs in one comparison. It bounds the work that a mismatch wastes.
	comparedSectionCount = 128
	// maxSkippedSectionCount is the longest gap of appendMatches.
	maxSkippedSectionCount = 16
)

// encodedNextHops holds the next hop that a speaker expects for each family, or nil.
type encodedNextHops [route.FamilyCount][]byte

// sectionRun holds consecutive sections of a block.
type sectionRun struct {
	block    *decodedBlock
	sections []decodedSection
}

// getIndexes returns the prefix indexes of a nonempty run.
func (r sectionRun) getIndexes() []uint32 {
	return r.block.indexes[r.sections[0].indexes.start:r.sections[len(r.sections)-1].indexes.end]
}

// The remaining methods require the run of a segment.

// getMessages returns the UPDATEs of the run.
func (r sectionRun) getMessages() []byte {
	if len(r.sections) == 0 {
		return nil
	}
	return r.block.messages[r.sections[0].message.start:r.sections[len(r.sections)-1].message.end]
}

// appendMatches repeats matchMessages across short gaps, because a neighbor is not
// sent its own routes. It appends the nonempty results to matches, and returns their size in data.
func (r sectionRun) appendMatches(matches []sectionRun, data []byte, nextHops *encodedNextHops) (result []sectionRun, size int) {
	for skippedCount := 0; len(r.sections) > 0 && size < len(data) && skippedCount <= maxSkippedSectionCount; skippedCount++ {
		match := r.matchMessages(data[size:], nextHops)
		if len(match.sections) > 0 {
			matches, size, skippedCount = append(matches, match), size+len(match.getMessages()), 0
		} else if size == 0 {
			break
		}
		r.sections = r.sections[min(len(match.sections)+1, len(r.sections)):]
	}
	return matches, size
}

// matchMessages returns the longest prefix of the run whose UPDATEs, with
// nextHops, equal the start of data. It zeroes the next hops of those UPDATEs
// in data, so that one call of bytes.Equal covers many.
func (r sectionRun) matchMessages(data []byte, nextHops *encodedNextHops) sectionRun {
	count := 0
	for count < len(r.sections) {
		part := sectionRun{r.block, r.sections[count:min(count+comparedSectionCount, len(r.sections))]}
		part.sections = part.sections[:part.clearNextHops(data, nextHops)]
		rest, isEqual := bytes.CutPrefix(data, part.getMessages())
		if !isEqual {
			for bytes.HasPrefix(data, r.block.getMessage(&part.sections[0])) {
				data, part.sections = data[part.sections[0].message.getLength():], part.sections[1:]
				count++
			}
			part.restoreNextHops(data, nextHops)
			break
		}
		if data, count = rest, count+len(part.sections); len(part.sections) < comparedSectionCount {
			break
		}
	}
	return sectionRun{r.block, r.sections[:count]}
}

// clearNextHops zeroes the next hops in data for as long as its messages have
// the lengths of the run's and contain nextHops, and returns the number of those messages.
func (r sectionRun) clearNextHops(data []byte, nextHops *encodedNextHops) int {
	for position := range r.sections {
		section := &r.sections[position]
		length := section.message.getLength()
		if length > len(data) || bgp.GetMessageLength(data) != length {
			return position
		}
		actual, expected := section.getNextHop(data), nextHops[section.family]
		switch {
		case len(actual) == 4 && len(expected) == 4 && binary.NativeEndian.Uint32(actual) == binary.NativeEndian.Uint32(expected):
			binary.NativeEndian.PutUint32(actual, 0) // A fixed size needs no function call.
		case section.isWithdrawal:
		case bytes.Equal(actual, expected):
			clear(actual)
		default:
			return position
		}
		data = data[length:]
	}
	return len(r.sections)
}

// restoreNextHops reverses a call of clearNextHops that covered the whole run, and returns the data behind the run.
func (r sectionRun) restoreNextHops(data []byte, nextHops *encodedNextHops) []byte {
	for position := range r.sections {
		section := &r.sections[position]
		copy(section.getNextHop(data), nextHops[section.family])
		data = data[section.message.getLength():]
	}
	return data
}
