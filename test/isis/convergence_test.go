package isis

import (
	"testing"
	"time"

	"nsfr/internal/linecard/adjacency"
	"nsfr/internal/processor/isis"
	"nsfr/internal/testutil/simulation"
)

const (
	siteCount        = 50
	edgeCountPerSite = 18
)

// buildBackbone returns 1,000 routers: sites of two cores and their dual-homed edges, in two rings with chords.
// The first link is between sites.
func buildBackbone(s *simulation.Scheduler) *network {
	n := &network{Scheduler: s, maxStoreDelay: 2 * time.Millisecond}
	for range 2 * siteCount {
		n.addNode("secret")
	}
	for index, core := range n.nodes {
		for _, step := range []int{2, 14} {
			n.addLink(core, n.nodes[(index+step)%(2*siteCount)], uint32(1000+s.IntN(1000)), 5*time.Millisecond)
		}
	}
	for site := range siteCount {
		first, second := n.nodes[2*site], n.nodes[2*site+1]
		n.addLink(first, second, 10, 100*time.Microsecond)
		for range edgeCountPerSite {
			edge := n.addNode("secret")
			n.addLink(edge, first, 100, 100*time.Microsecond)
			n.addLink(edge, second, 100, 100*time.Microsecond)
		}
	}
	return n
}

// measureConvergence runs change, and returns the virtual time until the last computation that it causes is due.
func (n *network) measureConvergence(change func()) (duration time.Duration) {
	start := n.GetWallTime()
	change()
	for isChanging := true; isChanging; isChanging = n.GetWallTime().Sub(start) < duration+2*time.Second {
		n.RunFor(time.Second)
		for _, current := range n.nodes {
			duration = max(duration, current.SPFTime.Sub(start))
		}
	}
	return duration
}

// BenchmarkConvergence reports virtual times, which consist of link delays, storage and throttles.
// BenchmarkCompute in package spf has the CPU time that each router adds.
func BenchmarkConvergence(b *testing.B) {
	for b.Loop() {
		s := simulation.NewScheduler(1)
		n := buildBackbone(s)
		report := func(unit string, change func()) { b.ReportMetric(n.measureConvergence(change).Seconds()*1000, unit) }
		report("ms/cold-start", n.start)
		report("ms/link-cut", func() { n.links[0].setCondition(adjacency.LinkDown) })
		report("ms/link-repair", func() { n.links[0].setCondition(adjacency.LinkUp) })
		report("ms/core-restart", func() {
			n.nodes[0].LosePower()
			clear(n.nodes[0].sentVersions)
			n.nodes[0].StartProcessor()
		})
		start := time.Now()
		n.nodes[0].KillProcessor()
		n.nodes[0].StartProcessor()
		b.ReportMetric(time.Since(start).Seconds()*1000, "cpu-ms/takeover")
		b.ReportMetric(float64(countBytes(n.nodes[0].Records)), "record-bytes")
		n.checkConvergence()
		if s.Violation != nil {
			b.Fatal(s.Violation)
		}
	}
}

func countBytes(records map[string]isis.Record) (count int) {
	for key, record := range records {
		count += len(key) + len(record.Value)
	}
	return count
}
