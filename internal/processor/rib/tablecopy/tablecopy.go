// Package tablecopy copies the Adj-RIBs-In of the active processor to its standby (journal/standby-copy.md).
//
// # Data flow
//
//	Source        one Adj-RIB-In of the active RIB
//	Writer        numbers the prefixes and attribute sets, and writes runs of equal paths
//	    | checksummed records (format.go)
//	Reader        validates the records, and assigns local IDs
//	Destination   one Adj-RIB-In of the standby's RIB
//
// A round has one section of prefixes, and then one section of paths for each neighbor, which may run concurrently.
// A copy is fuzzy: import continues, and each prefix has a state from some instant of WritePaths.
//
// # State and locks
//
// The package owns only the numberings of a round and pooled buffers, and has no lock. It touches the RIB's tables in short
// steps, inside Tables.RunStep or Destination.Write, and does its I/O between them. The RIB keeps the prefix IDs valid for the round.
package tablecopy

import (
	"nsfr/internal/processor/rib/column"
	"nsfr/internal/processor/rib/intern"
	"nsfr/internal/processor/rib/pathclass"
	"nsfr/internal/processor/rib/policycache"
	"nsfr/internal/processor/rib/prefixindex"
	"nsfr/internal/processor/rib/setcodec"
	"nsfr/internal/wire/route"
)

// Tables is the part of a RIB that all neighbors of a round share.
type Tables struct {
	Indexes [route.FamilyCount]*prefixindex.Index
	// BuildID identifies the executable, or is empty. Classes are copied only between equal ones.
	BuildID string
	// RunStep calls step with the right to use Indexes, or returns why the round must end.
	RunStep func(step func()) error
}

// Rules are the import rules of one Adj-RIB-In. They are immutable, and equal values give each path the same class.
type Rules interface {
	// GetCodec returns that of the stored attribute sets.
	GetCodec() *setcodec.Codec
	GetPolicy() *policycache.Bound
	ComputeDigest(buildID string) Digest
}

// Source is an Adj-RIB-In that a Writer reads.
type Source interface {
	IsEmpty() bool
	ReadMarks() Marks
	GetBaselinePathCount() uint32
	// Pin keeps every set ID and every View.Sets valid until Unpin, unless CheckPin fails.
	Pin()
	Unpin()
	// CheckPin and Read are called inside Tables.RunStep. No path changes while Read calls read.
	CheckPin() error
	Read(read func(View))
}

// View is the state of a Source. Paths is valid only inside Read.
type View struct {
	// Paths holds the cells of package pathclass, which refer to Sets and Classes.
	Paths   *column.Column
	Sets    intern.View
	Rules   Rules
	Classes []pathclass.Class
	// HasUnclassified is set if a cell may have a class index of earlier rules.
	HasUnclassified bool
}

// Destination is an Adj-RIB-In that a Reader fills. The other methods are called inside Write.
type Destination interface {
	// Write calls write with the right to modify the Adj-RIB-In and to use Tables.Indexes. It may skip the call.
	Write(write func() error) error
	IsNegotiated() bool
	GetRules() Rules
	SetBaselinePathCount(count uint32)
	// ReservePaths takes an estimate.
	ReservePaths(pathCount uint32)
	// StoreSets stores attribute sets in the form of Rules.GetCodec, and fills setIDs.
	StoreSets(sets [][]byte, setIDs []uint32) error
	// AdoptClasses stores in localIndexes the index in the Adj-RIB-In of each of classes. It leaves
	// pathclass.RejectedIndex for a class whose paths need ClassifyPaths.
	AdoptClasses(classes []pathclass.Class, localIndexes *[pathclass.MaxCount]uint8)
	// ClassifyPaths validates a set, and fills cells for the paths of ids that have it.
	ClassifyPaths(setID uint32, ids []uint32, listMasks []uint64, cells []uint32) error
	// StorePaths assigns cells to ids. scratch is twice as long. Without marksDirty, a full selection follows the round.
	StorePaths(ids, cells, scratch []uint32, marksDirty bool)
	HasPath(id uint32) bool
	// ReportUnused states that the prefix id may have been added without a path.
	ReportUnused(id uint32)
}
