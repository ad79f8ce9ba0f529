package processor

import (
	"maps"
	"net/netip"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/rib"
)

// A neighbor that has not finished a commit holds routes under earlier export rules, and a successor needs those to tell which.
// The standby keeps the layouts that it has run for that long, and compiles the others from its disk before it follows any log.

// maxEarlierRevisionCount bounds the memory and the compilations. The rules of an older revision are presumed to pass every route.
const maxEarlierRevisionCount = 8

// KeepRevisions implements replication.Tables.
func (t *tables) KeepRevisions(first uint64) {
	current := t.layout.config.revision
	first = max(first, current-min(current, maxEarlierRevisionCount))
	maps.DeleteFunc(t.earlierLayouts, func(revision uint64, _ *layout) bool { return revision < first })
	for revision := first; revision < current; revision++ {
		t.findEarlierLayout(revision)
	}
}

// findEarlierLayout returns nil if revision is too old or cannot be read.
func (t *tables) findEarlierLayout(revision uint64) *layout {
	earlier, isKnown := t.earlierLayouts[revision]
	if isKnown || revision+maxEarlierRevisionCount < t.layout.config.revision {
		return earlier
	}
	stored, err := t.processor.node.ReadStoredRevision(revision)
	var compiled compiledConfig
	if err == nil {
		compiled, err = t.processor.compileConfig(stored)
	}
	if err == nil {
		earlier = assignLayout(compiled, fib.Directory{}, nil) // Export rules do not depend on the IDs.
	} else {
		t.processor.logger.Warn("cannot read an earlier config", "revision", revision, "error", err)
	}
	t.earlierLayouts[revision] = earlier
	return earlier
}

// findEarlierConfig is a rib.FindConfigFunc.
func (t *tables) findEarlierConfig(neighbor netip.Addr, revision uint64) *rib.NeighborConfig {
	earlier := t.findEarlierLayout(revision)
	if earlier == nil {
		return nil
	}
	configured := earlier.config.FindNeighbor(neighbor)
	if configured == nil { // The connection is younger than the revision.
		earlier, configured = t.layout, t.layout.config.FindNeighbor(neighbor)
	}
	return new(earlier.getRIBConfig(configured))
}
