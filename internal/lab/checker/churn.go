package checker

import (
	"cmp"
	"slices"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
)

// churnIndex is the churn log, grouped by prefix and then ordered by time.
type churnIndex struct {
	changes []record.Change
	// offsets[i] is the position in changes of the first change of prefix index i.
	offsets []uint32
	// periods covers every change.
	periods  intervalSet
	universe *workload.Universe
	// isIncomplete is set if the log of a machine is missing.
	isIncomplete bool
}

func newChurnIndex(saved *record.Record) *churnIndex {
	changes, prefixCount := saved.Changes, saved.Universe.Len()
	index := &churnIndex{
		changes: make([]record.Change, len(changes)), offsets: make([]uint32, prefixCount+1),
		universe: saved.Universe, isIncomplete: len(saved.Machines) < saved.Topology.File.GetMachineCount(),
	}
	for _, change := range changes {
		index.offsets[change.PrefixIndex+1]++
		if !index.periods.includes(change.Time) {
			index.periods.add(change.Time.Add(-stepDuration), change.Time.Add(stepDuration))
		}
	}
	for prefixIndex := range prefixCount {
		index.offsets[prefixIndex+1] += index.offsets[prefixIndex]
	}
	next := slices.Clone(index.offsets)
	for _, change := range changes {
		index.changes[next[change.PrefixIndex]] = change
		next[change.PrefixIndex]++
	}
	for prefixIndex := range uint32(prefixCount) {
		// The sort is stable because one neighbor's changes can have equal times.
		slices.SortStableFunc(index.getChanges(prefixIndex), func(left, right record.Change) int { return cmp.Compare(left.Time, right.Time) })
	}
	return index
}

func (c *churnIndex) getChanges(prefixIndex uint32) []record.Change {
	if prefixIndex == workload.NoIndex {
		return nil
	}
	return c.changes[c.offsets[prefixIndex]:c.offsets[prefixIndex+1]]
}

// split returns the changes of a prefix before instant, and the others.
func (c *churnIndex) split(prefixIndex uint32, instant record.Time) (earlier, later []record.Change) {
	changes := c.getChanges(prefixIndex)
	position, _ := slices.BinarySearchFunc(changes, instant, func(change record.Change, instant record.Time) int { return cmp.Compare(change.Time, instant) })
	return changes[:position], changes[position:]
}

// hasChange reports whether a prefix changed within window, or may have in a missing log.
func (c *churnIndex) hasChange(prefixIndex uint32, window interval) bool {
	if c.isIncomplete && prefixIndex != workload.NoIndex && !c.universe.IsStable(prefixIndex) {
		return true
	}
	_, later := c.split(prefixIndex, window.start)
	return len(later) > 0 && later[0].Time <= window.end
}

// getOverrides returns each neighbor's latest variant before instant.
func (c *churnIndex) getOverrides(prefixIndex uint32, instant record.Time) (overrides []model.Override) {
	earlier, _ := c.split(prefixIndex, instant)
	for _, change := range slices.Backward(earlier) {
		if !slices.ContainsFunc(overrides, func(override model.Override) bool { return override.Neighbor == change.Neighbor }) {
			overrides = append(overrides, model.Override{Neighbor: change.Neighbor, Variant: change.Variant})
		}
	}
	return overrides
}

// listCombinations returns the overrides of each way to choose, for every neighbor,
// one of the variants that it had within window. It returns nil for more than limit.
func (c *churnIndex) listCombinations(prefixIndex uint32, window interval, limit int) [][]model.Override {
	_, later := c.split(prefixIndex, window.start)
	combinations := [][]model.Override{c.getOverrides(prefixIndex, window.start)}
	for _, change := range later {
		if change.Time > window.end {
			break
		}
		for _, earlier := range combinations {
			changed := slices.DeleteFunc(slices.Clone(earlier), func(override model.Override) bool { return override.Neighbor == change.Neighbor })
			changed = append(changed, model.Override{Neighbor: change.Neighbor, Variant: change.Variant})
			slices.SortFunc(changed, func(left, right model.Override) int { return cmp.Compare(left.Neighbor, right.Neighbor) })
			if !slices.ContainsFunc(combinations, func(other []model.Override) bool { return slices.Equal(other, changed) }) {
				combinations = append(combinations, changed)
			}
		}
		if len(combinations) > limit {
			return nil
		}
	}
	return combinations
}
