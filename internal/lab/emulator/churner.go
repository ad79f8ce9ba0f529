package emulator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

const (
	churnInterval = time.Millisecond
	// maxChurnBatch bounds the changes drawn at once by a churner that has fallen behind.
	maxChurnBatch = 16384
	// maxDrawCount bounds the draws under one lock. Among partial feeds, a draw can take hundreds of attempts.
	maxDrawCount = 64
	// minParallelBatch is the number of changes for one speaker that is worth a goroutine.
	minParallelBatch = 32
)

// Churner applies a workload.Churn to the speakers of one router. Its methods
// are safe for concurrent use.
type Churner struct {
	speakers []*Speaker
	// positions maps a feed ID to its position in speakers.
	positions map[uint16]int

	mutex sync.Mutex
	churn *workload.Churn
	// drawn holds the changes of DrawAhead that Run has not applied.
	drawn        []workload.Change
	batches      [][]workload.Change
	appliedCount atomic.Int64
}

// NewChurner returns a churner for speakers, whose feeds nothing else may change.
func NewChurner(speakers []*Speaker, seed uint64) *Churner {
	churner := &Churner{speakers: speakers, positions: map[uint16]int{}, batches: make([][]workload.Change, len(speakers))}
	feeds := make([]*workload.Feed, len(speakers))
	for position, speaker := range speakers {
		feeds[position] = speaker.config.Feed
		churner.positions[uint16(speaker.config.Feed.Spec.ID)] = position
	}
	if len(feeds) > 0 {
		churner.churn = workload.NewChurn(feeds, seed)
	}
	return churner
}

// Run applies changesPerSecond until ctx ends. The load is open-loop: it does
// not depend on how fast the router reads.
func (c *Churner) Run(ctx context.Context, changesPerSecond int) {
	if changesPerSecond <= 0 || c.churn == nil {
		<-ctx.Done()
		return
	}
	ticker := time.NewTicker(max(churnInterval, time.Second/time.Duration(changesPerSecond)))
	defer ticker.Stop()
	for start, drawnCount := time.Now(), 0; ctx.Err() == nil; {
		count := min(int(time.Since(start).Seconds()*float64(changesPerSecond))-drawnCount, maxChurnBatch)
		drawnCount += count
		c.applyNext(count)
		if count < maxChurnBatch {
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}
}

// DrawAhead draws the next count changes of Run in advance, since drawing takes
// 1 µs for each. Do not call WithdrawBestPaths until Run has applied them.
func (c *Churner) DrawAhead(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.drawn = slices.Grow(c.drawn, count)
	c.draw(count)
}

func (c *Churner) draw(count int) {
	for c.churn != nil && len(c.drawn) < count {
		change, found := c.churn.Next()
		if !found {
			return
		}
		c.drawn = append(c.drawn, change)
	}
}

func (c *Churner) applyNext(count int) {
	for drawnCount := maxDrawCount; drawnCount < count; drawnCount += maxDrawCount {
		c.mutex.Lock()
		c.draw(drawnCount)
		c.mutex.Unlock()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.draw(count)
	count = min(count, len(c.drawn))
	for _, change := range c.drawn[:count] {
		c.addToBatch(change)
	}
	c.drawn = dequeueChanges(c.drawn, count)
	c.applyBatches()
}

// WithdrawBestPaths withdraws up to count best paths, restores those of its last call, and returns these changes.
func (c *Churner) WithdrawBestPaths(count int) []workload.Change {
	if c.churn == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	changes := c.churn.WithdrawBestPaths(count)
	for _, change := range changes {
		c.addToBatch(change)
	}
	c.applyBatches()
	return changes
}

// ToggleMarker applies workload.Churn.ToggleMarker and returns the change with its time.
func (c *Churner) ToggleMarker() (change workload.Change, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.churn != nil {
		change, found = c.churn.ToggleMarker()
	}
	if found {
		change.Time = time.Now().UnixNano()
		c.addToBatch(change)
		c.applyBatches()
	}
	return change, found
}

// ReserveMarker applies workload.Churn.ReserveMarker for the speaker at position, and returns the prefix's index.
func (c *Churner) ReserveMarker(position int, family route.Family) (index uint32, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, change := range c.churn.ReserveMarker(position, family) {
		c.addToBatch(change)
		index, found = change.Index, true
	}
	c.applyBatches()
	return index, found
}

// MarkerChange holds the arguments of workload.Churn.SetMarker.
type MarkerChange struct {
	Position    int
	Index       uint32
	IsAnnounced bool
}

// SetMarkers applies changes at once. It waits for at most maxDrawCount draws of Run.
func (c *Churner) SetMarkers(changes []MarkerChange) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, change := range changes {
		c.addToBatch(c.churn.SetMarker(change.Position, change.Index, change.IsAnnounced))
	}
	c.applyBatches()
}

// GetAppliedCount returns the number of changes that any method has applied.
func (c *Churner) GetAppliedCount() int64 { return c.appliedCount.Load() }

// GetHistory returns the history of the changes drawn so far.
func (c *Churner) GetHistory() workload.History {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.churn == nil {
		return workload.History{}
	}
	return c.churn.GetHistory()
}

func (c *Churner) addToBatch(change workload.Change) {
	position := c.positions[change.Feed]
	c.batches[position] = append(c.batches[position], change)
}

func (c *Churner) applyBatches() {
	var group sync.WaitGroup
	for position, batch := range c.batches {
		c.appliedCount.Add(int64(len(batch)))
		if len(batch) >= minParallelBatch {
			group.Go(func() { c.speakers[position].Apply(batch) })
		} else if len(batch) > 0 {
			c.speakers[position].Apply(batch)
		}
		c.batches[position] = batch[:0]
	}
	group.Wait()
}
