package rib

import (
	"crypto/sha256"
	"fmt"
	"io"

	"nsfr/internal/processor/rib/policycache"
	"nsfr/internal/processor/rib/setcodec"
	"nsfr/internal/processor/rib/tablecopy"
	"nsfr/internal/wire/route"
)

// Copier writes one round of copies of Adj-RIBs-In for a CopyLoader.
//
// A copy is fuzzy: import continues, and each prefix has a state from some
// instant of WritePaths. Replaying the input from before that call makes it exact.
type Copier struct {
	rib       *RIB
	prefixPin *prefixPin
	writer    *tablecopy.Writer
}

// NewCopier starts a round for neighbors. No prefix ID is freed until Close,
// unless import needs the unused ones. The round then fails.
func (r *RIB) NewCopier(neighbors []*Neighbor) *Copier {
	c := &Copier{rib: r, prefixPin: r.importer.limiter.copierPins.addPin(r)}
	var pathCounts [route.FamilyCount]int
	for _, neighbor := range neighbors {
		for family, in := range neighbor.received {
			pathCounts[family] += int(in.publishedCounts.received.Load())
		}
	}
	c.writer = tablecopy.NewWriter(r.getCopiedTables(c.prefixPin.runIfPinned), pathCounts)
	return c
}

// Close ends the round.
func (c *Copier) Close() {
	c.rib.importer.limiter.copierPins.releasePin(c.prefixPin)
}

// getCopiedTables takes a function that runs each step of the copy inside runShared.
func (r *RIB) getCopiedTables(runStep func(step func()) error) tablecopy.Tables {
	tables := tablecopy.Tables{
		BuildID: r.buildID,
		RunStep: func(step func()) error { return r.tryShared(func() error { return runStep(step) }) },
	}
	for family, t := range r.tables {
		tables.Indexes[family] = t.index
	}
	return tables
}

// WritePrefixes writes the prefixes that the neighbors share. Call it once,
// before WritePaths. It writes almost nothing if the neighbors have few paths.
func (c *Copier) WritePrefixes(output io.Writer) error { return c.writer.WritePrefixes(output) }

// WritePaths writes the paths of a neighbor, with their stale marks. The copy
// reflects every Import that returned before the call. Calls for different
// neighbors may run concurrently, and hold no lock during a Write.
func (c *Copier) WritePaths(n *Neighbor, output io.Writer) error {
	var sources [route.FamilyCount]tablecopy.Source
	for family, in := range n.received {
		sources[family] = &copySource{in: in}
	}
	return c.writer.WritePaths(sources, output)
}

// copySource implements tablecopy.Source.
type copySource struct {
	in  *adjRIBIn
	pin setPin
}

func (s *copySource) ReadMarks() tablecopy.Marks { return s.in.readMarks() }
func (s *copySource) IsEmpty() bool              { return s.in.publishedCounts.received.Load() == 0 }
func (s *copySource) Pin()                       { s.pin = s.in.pinSets() }
func (s *copySource) Unpin()                     { s.pin.release() }

func (s *copySource) CheckPin() error {
	if s.pin.isRevoked() {
		return errPinRevoked
	}
	return nil
}

func (s *copySource) Read(read func(tablecopy.View)) {
	in := s.in
	in.mutex.RLock()
	defer in.mutex.RUnlock()
	read(tablecopy.View{
		Paths: &in.paths, Sets: in.view.sets, Rules: in.view.rules, Classes: in.view.classes, HasUnclassified: in.unclassified.Len() > 0,
	})
}

func (s *copySource) GetBaselinePathCount() uint32 {
	return uint32(s.in.neighbor.baselinePathCounts[s.in.table.family].Load())
}

// GetCodec implements tablecopy.Rules.
func (r *importRules) GetCodec() *setcodec.Codec { return &r.codec }

// GetPolicy implements tablecopy.Rules.
func (r *importRules) GetPolicy() *policycache.Bound { return &r.policy }

// ComputeDigest implements tablecopy.Rules.
func (r *importRules) ComputeDigest(buildID string) tablecopy.Digest {
	return sha256.Sum256(fmt.Appendf(nil, "%q %d %d %v", buildID, r.family, r.neighborAS, r.getClassKey()))
}
