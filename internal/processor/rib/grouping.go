package rib

import (
	"sync/atomic"
	"time"

	"nsfr/internal/wire/route"
)

const (
	// groupingIdleTimePerPrefix limits the time that WaitForPrefixes spends while
	// no session has a backlog. groupingCPUTimePerPrefix, which the cores share, and
	// maxGroupingTime limit its whole time, because withdrawals wait for it.
	groupingIdleTimePerPrefix = 200 * time.Nanosecond
	groupingCPUTimePerPrefix  = 4 * time.Microsecond
	maxGroupingTime           = 2 * time.Second
	groupingPollInterval      = 5 * time.Millisecond
)

// groupingPhase is the time of WaitForPrefixes, in which only the feeds that are
// packed by attributes assign prefix IDs.
type groupingPhase struct {
	// ended is nil outside the phase, and is closed at its end.
	ended        atomic.Pointer[chan struct{}]
	waitingCount atomic.Int64
}

func (g *groupingPhase) wait(cancelled <-chan struct{}) {
	if ended := g.ended.Load(); ended != nil {
		g.waitingCount.Add(1)
		defer g.waitingCount.Add(-1)
		select {
		case <-*ended:
		case <-cancelled:
		}
	}
}

// scattersIDs reports whether the stream must wait for the end of the grouping phase.
func (s *Stream) scattersIDs() bool {
	const minUpdateCount, minRoutesPerUpdate = 256, 3
	return s.input.updateCount >= minUpdateCount && s.input.routeCount < minRoutesPerUpdate*s.input.updateCount &&
		s.rib.importer.grouping.ended.Load() != nil
}

// WaitForPrefixes returns once the sessions have imported nearly the expected
// number of distinct prefixes in the larger family, or are not going to soon.
//
// Calling it before LoadInstalled is an optimization. IDs are assigned in order
// of arrival, and prefixes that share attributes in one feed tend to share them
// in the others. An UPDATE then touches few cache lines of each array.
func (r *RIB) WaitForPrefixes(expectedCounts [route.FamilyCount]int) {
	ended := make(chan struct{})
	defer close(ended)
	r.importer.grouping.ended.Store(&ended)
	defer r.importer.grouping.ended.Store(nil)
	larger := route.IPv4
	for _, family := range route.Families {
		r.runShared(func() { r.tables[family].index.Reserve(expectedCounts[family]) })
		if expectedCounts[family] > expectedCounts[larger] {
			larger = family
		}
	}
	idleTime := time.Duration(expectedCounts[larger]) * groupingIdleTimePerPrefix
	busyTime := time.Duration(expectedCounts[larger]/r.coreCount) * groupingCPUTimePerPrefix
	deadline := time.Now().Add(min(max(idleTime, busyTime), maxGroupingTime))
	for idleTime > groupingPollInterval && time.Now().Before(deadline) && !r.isGrouped(larger, expectedCounts[larger]) {
		if !r.observeBacklog(groupingPollInterval) {
			idleTime -= groupingPollInterval
		}
	}
}

// isGrouped reports whether further packed feeds would add few prefixes.
func (r *RIB) isGrouped(family route.Family, expectedCount int) bool {
	// Four tables' worth of paths in random order contain 98% of the prefixes.
	const maxPathsPerPrefix, sufficientPercent = 4, 97
	var neighborCount, pathCount int64
	for neighbor := range r.topology.Load().iterateNeighbors {
		neighborCount++
		pathCount += neighbor.received[family].publishedCounts.received.Load()
	}
	return r.tables[family].index.Len() >= expectedCount*sufficientPercent/100 ||
		pathCount >= int64(maxPathsPerPrefix*expectedCount) || r.importer.grouping.waitingCount.Load() >= neighborCount
}

// observeBacklog sleeps for duration, and reports whether a session had a backlog meanwhile.
func (r *RIB) observeBacklog(duration time.Duration) bool {
	count := r.importer.bulkBatchCount.Load()
	time.Sleep(duration)
	return r.importer.bulkBatchCount.Load() != count
}
