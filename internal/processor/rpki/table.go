// Package rpki validates the origins of routes (RFC 6811) with the records of RPKI caches (RFC 8210).
//
//	cache --client (one for each, on the active processor)--> snapshot --+--> the standby's Service
//	                                                                     +--> a file
//	                                                                     '--> then the RIB
//
// The records of all caches form one immutable Table, and each remembers which caches have it. A cache's
// records stay until it replaces them or they expire, whatever happens to its connection or to a processor.
//
// There are two invariants:
//
//   - A RIB has the records of the caches of the revision whose policies it runs. Configure changes both in one step.
//   - No route follows records which the standby and the file lack, unless one of those has exceeded its timeout.
//     CheckStandby then fails until the standby has them. A successor therefore selects what its predecessor has installed.
package rpki

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"

	"nsfr/internal/config"
	"nsfr/internal/processor/prefixtree"
	"nsfr/internal/wire/route"
)

// Authorization is what a record allows for the subnets of its prefix. AS 0 allows nothing (RFC 6483 section 4).
type Authorization struct {
	AS        uint32
	MaxLength uint8
	// cacheMask has the bit of each slot of a snapshot whose cache has the record.
	cacheMask uint8
}

// Record is a validated ROA payload.
type Record = prefixtree.Entry[Authorization]

// compareRecords ignores the caches.
func compareRecords(a, b *Record) int {
	if a.Prefix != b.Prefix {
		return a.Prefix.Compare(b.Prefix)
	}
	return cmp.Compare(uint64(a.Value.AS)<<8|uint64(a.Value.MaxLength), uint64(b.Value.AS)<<8|uint64(b.Value.MaxLength))
}

// Digest identifies the records of a Table. That of an empty one is zero.
type Digest [sha256.Size]byte

// Table is an immutable set of records. The zero value is empty.
type Table struct {
	tree   prefixtree.Tree[Authorization]
	digest Digest
	// counts has the number of records in each family, and slotCounts that of each cache.
	counts     [route.FamilyCount]int
	slotCounts [config.MaximumCacheCount]int
}

// NewTable takes ownership of records, which are distinct.
func NewTable(records []Record) *Table {
	slices.SortFunc(records, func(a, b Record) int { return compareRecords(&a, &b) })
	return newSortedTable(records)
}

func newSortedTable(records []Record) *Table {
	const recordsPerWrite = 256
	t, hash := &Table{tree: prefixtree.New(records)}, sha256.New()
	var maskCounts [1 << config.MaximumCacheCount]int
	var encoded []byte
	for part := range slices.Chunk(records, recordsPerWrite) {
		encoded = encoded[:0]
		for index := range part {
			encoded = appendRecord(encoded, &part[index])
			t.counts[part[index].Prefix.Family]++
			maskCounts[part[index].Value.cacheMask]++
		}
		hash.Write(encoded)
	}
	for mask, count := range maskCounts {
		for slot := range t.slotCounts {
			t.slotCounts[slot] += count * (mask >> slot & 1)
		}
	}
	if len(records) > 0 {
		t.digest = Digest(hash.Sum(nil))
	}
	return t
}

// appendRecord appends all but the caches.
func appendRecord(buffer []byte, record *Record) []byte {
	prefix := record.Prefix
	buffer = binary.BigEndian.AppendUint32(append(buffer, byte(prefix.Family), prefix.Length, record.Value.MaxLength), record.Value.AS)
	if prefix.Family == route.IPv4 {
		return binary.BigEndian.AppendUint32(buffer, uint32(prefix.High>>32))
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, prefix.High), prefix.Low)
}

// GetDigest returns a value that is equal for tables with the same records.
func (t *Table) GetDigest() Digest { return t.digest }

// IterateCovering yields the records whose prefix covers prefix, the longest first.
func (t *Table) IterateCovering(prefix route.Prefix) iter.Seq[*Record] {
	return t.tree.IterateCovering(prefix)
}

// Validate applies RFC 6811 section 2.
func (t *Table) Validate(prefix route.Prefix, originAS uint32) config.OriginState {
	state := config.OriginNotFound
	for record := range t.tree.IterateCovering(prefix) {
		if record.Value.AS == originAS && originAS != 0 && prefix.Length <= record.Value.MaxLength {
			return config.OriginValid
		}
		state = config.OriginInvalid
	}
	return state
}

// ExplainInvalid says why Validate returns config.OriginInvalid.
func (t *Table) ExplainInvalid(prefix route.Prefix, originAS uint32) string {
	const maxListedCount = 5
	var others []string
	var maxLength uint8
	hasOrigin := false
	for record := range t.tree.IterateCovering(prefix) {
		text := strconv.FormatUint(uint64(record.Value.AS), 10)
		switch {
		case record.Value.AS == originAS:
			hasOrigin, maxLength = true, max(maxLength, record.Value.MaxLength)
		case record.Value.AS != 0 && len(others) < maxListedCount && !slices.Contains(others, text):
			others = append(others, text)
		}
	}
	if hasOrigin {
		return fmt.Sprintf("the prefix is a /%d, but the ROA of AS %d allows at most /%d", prefix.Length, originAS, maxLength)
	}
	return fmt.Sprintf("the origin is %d, but the ROA allows %s", originAS, cmp.Or(strings.Join(others, " or "), "no AS"))
}

// Summary holds what the records say about one prefix, in a form that a caller can cache. It is never 0.
// Its halves are the AS numbers that may originate the prefix, or one of the constants.
type Summary uint64

const (
	// The first half of these is 0, which is no origin.
	summaryNotFound Summary = iota + 1
	summaryNoOrigin
	summaryManyOrigins
)

// Summarize returns the Summary of prefix.
func (t *Table) Summarize(prefix route.Prefix) Summary {
	var first, second uint32
	empty := summaryNotFound
	for record := range t.tree.IterateCovering(prefix) {
		switch as := record.Value.AS; {
		case as == 0 || prefix.Length > record.Value.MaxLength || as == first || as == second:
			empty = summaryNoOrigin
		case first == 0:
			first, second = as, as
		case first == second:
			second = as
		default:
			return summaryManyOrigins
		}
	}
	return cmp.Or(Summary(first)<<32|Summary(second), empty)
}

// NeedsOrigin reports whether the state depends on the origin AS.
func (s Summary) NeedsOrigin() bool { return s >= summaryManyOrigins }

// IsComplete reports false if only Table.Validate can tell the state.
func (s Summary) IsComplete() bool { return s != summaryManyOrigins }

// GetState is Table.Validate for a complete summary.
func (s Summary) GetState(originAS uint32) config.OriginState {
	switch {
	case s == summaryNotFound:
		return config.OriginNotFound
	case s != summaryNoOrigin && (uint32(s) == originAS || uint32(s>>32) == originAS):
		return config.OriginValid
	default:
		return config.OriginInvalid
	}
}

// FindChanges returns the prefixes of the records that only one of the tables has. No
// state differs between the two for a prefix that none of these covers.
func (t *Table) FindChanges(previous *Table) prefixtree.Tree[struct{}] {
	var changed []prefixtree.Entry[struct{}]
	before, after := previous.tree.GetEntries(), t.tree.GetEntries()
	for len(before)+len(after) > 0 {
		var prefix route.Prefix
		switch order := compareFirst(before, after); {
		case order == 0:
			before, after = before[1:], after[1:]
			continue
		case order < 0:
			prefix, before = before[0].Prefix, before[1:]
		default:
			prefix, after = after[0].Prefix, after[1:]
		}
		if len(changed) == 0 || !prefixtree.Covers(changed[len(changed)-1].Prefix, prefix) {
			changed = append(changed, prefixtree.Entry[struct{}]{Prefix: prefix})
		}
	}
	return prefixtree.New(changed)
}

// compareFirst compares the first records of two lists, of which one may be empty. That one then comes last.
func compareFirst(a, b []Record) int {
	if len(a) == 0 || len(b) == 0 {
		return len(b) - len(a)
	}
	return compareRecords(&a[0], &b[0])
}
