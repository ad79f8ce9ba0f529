// Package workload marks the work whose duration and batch size the simulator varies
// (docs/simulator.md). In virtual time, code without such a mark takes no time at all.
// In the router, each call costs one comparison.
package workload

// Stage names a kind of work.
type Stage int

// The stages of a route's way through a processor.
const (
	Import Stage = iota
	Selection
	// Reevaluation is the background work of a commit.
	Reevaluation
	Export
	StageCount
)

// Model decides what work costs.
type Model interface {
	// Spend blocks for the time that stage needs for itemCount items.
	Spend(stage Stage, itemCount int)
	// GetMaxBatchSize returns a positive limit for the batches of stage.
	GetMaxBatchSize(stage Stage) int
}

var model Model

// SetModel must precede the start of any processor. Only the simulator calls it.
func SetModel(replacement Model) { model = replacement }

// IsSimulated reports whether time is virtual, so that a loop on the CPU takes none.
func IsSimulated() bool { return model != nil }

// Spend marks work on itemCount items. The caller may hold locks.
func Spend(stage Stage, itemCount int) {
	if model != nil {
		model.Spend(stage, itemCount)
	}
}

// LimitBatchSize returns size, or less in the simulator, whose tables are smaller than one real batch.
func LimitBatchSize(stage Stage, size int) int {
	if model != nil {
		return min(size, model.GetMaxBatchSize(stage))
	}
	return size
}
