package topology

import (
	"cmp"
	"fmt"
	"math/rand/v2"
)

// The metrics of a backbone. Any path within a site is shorter than any to another site, so that reflection follows the topology.
const (
	coreMetric = 10
	// An uplink and a link between sites have their minimum and a few random multiples of coreMetric,
	// so that some paths have equal cost.
	minUplinkMetric   = 100
	uplinkMetricCount = 3
	planeMetricCount  = 2
	// The distance between two sites is minSpanMetric and less than spanMetricCount multiples of spanMetricStep.
	minSpanMetric   = 1000
	spanMetricStep  = 100
	spanMetricCount = 10
	// minChordSiteCount is the size of the smallest ring in which two sites are not adjacent.
	minChordSiteCount = 4
)

// Backbone holds the parameters of a generated IS-IS network. A site has two core routers, and edge routers with a link to
// each. The sites form a ring with chords. iBGP runs between loopbacks: the core routers are fully meshed, and reflect for their site.
type Backbone struct {
	Carrier `yaml:",inline"`
	// SiteCount defaults to one for every 20 routers, and to at least MachineCount. A site is on one machine.
	SiteCount int `yaml:"site_count,omitempty"`
	// MetricSeed determines the metrics.
	MetricSeed uint64 `yaml:"metric_seed,omitempty"`
}

// Generate returns the topology file of the backbone.
func (b Backbone) Generate() (*File, error) {
	b.setDefaults()
	b.SiteCount = cmp.Or(b.SiteCount, max(b.countCorePairs(), b.MachineCount))
	if b.SiteCount < max(b.MachineCount, 1) || b.SiteCount > MaxRouterCount {
		return nil, fmt.Errorf("site count %d is outside the machine count %d to %d", b.SiteCount, b.MachineCount, MaxRouterCount)
	}
	coreCount := uplinkCount * b.SiteCount
	file, err := b.newFile("backbone", coreCount)
	if err != nil {
		return nil, err
	}
	generator := backboneGenerator{b, file, rand.New(rand.NewPCG(b.MetricSeed, 0))}
	for site := range b.SiteCount {
		generator.addSite(site)
	}
	generator.addSpans()
	for index, core := range file.Routers[:coreCount] {
		for _, earlier := range file.Routers[:index] {
			file.Sessions = append(file.Sessions, newSession(earlier.Name, core.Name))
		}
	}
	return b.completeFile(file)
}

type backboneGenerator struct {
	Backbone
	file   *File
	random *rand.Rand
}

// getCoreName takes site modulo SiteCount.
func (g *backboneGenerator) getCoreName(site, plane int) string {
	return fmt.Sprintf("site%d-core-%d", site%g.SiteCount, plane)
}

func (g *backboneGenerator) addCircuit(first, second string, metric int) {
	g.file.Links = append(g.file.Links, LinkSpec{SessionSpec: newSession(first, second), Metric: uint32(metric)})
}

// addSite takes every SiteCount-th edge router. The core routers of all sites precede those.
func (g *backboneGenerator) addSite(site int) {
	coreCount, machine, clientCount := uplinkCount*g.SiteCount, site%g.MachineCount, 0
	g.addCircuit(g.getCoreName(site, 0), g.getCoreName(site, 1), coreMetric)
	for index := site; coreCount+index < g.RouterCount; index += g.SiteCount {
		edge := g.generateEdge(index)
		edge.Name, edge.Machine = fmt.Sprintf("site%d-edge-%d", site, clientCount), machine
		g.file.Routers[coreCount+index] = edge
		clientCount++
		for plane := range uplinkCount {
			g.addCircuit(g.getCoreName(site, plane), edge.Name, minUplinkMetric+coreMetric*g.random.IntN(uplinkMetricCount))
			g.file.Sessions = append(g.file.Sessions, newClientSession(g.getCoreName(site, plane), edge.Name))
		}
	}
	// In a large mesh, a core router keeps coreSessionShortfall emulated neighbors, at which its bursts and markers enter.
	maxCountedSessions := coreCount - 1 + clientCount
	if g.NeighborCount >= DefaultNeighborCount {
		maxCountedSessions = g.NeighborCount - 2*coreSessionShortfall
	}
	for plane := range uplinkCount {
		g.file.Routers[uplinkCount*site+plane] = RouterSpec{
			Name: g.getCoreName(site, plane), Role: RoleCore, Machine: machine,
			Neighbors: g.generateCoreNeighbors(min(coreCount-1+clientCount, maxCountedSessions)),
		}
	}
}

// addSpans joins adjacent sites in both planes, and opposite sites by one link from one plane to the other.
func (g *backboneGenerator) addSpans() {
	drawSpanMetric := func() int { return minSpanMetric + spanMetricStep*g.random.IntN(spanMetricCount) }
	spanCount := g.SiteCount
	if g.SiteCount <= 2 {
		spanCount--
	}
	for site := range spanCount {
		metric := drawSpanMetric()
		for plane := range uplinkCount {
			g.addCircuit(g.getCoreName(site, plane), g.getCoreName(site+1, plane), metric+coreMetric*g.random.IntN(planeMetricCount))
		}
	}
	if g.SiteCount >= minChordSiteCount {
		for site := range g.SiteCount / 2 {
			plane := site % uplinkCount
			g.addCircuit(g.getCoreName(site, plane), g.getCoreName(site+g.SiteCount/2, 1-plane), drawSpanMetric())
		}
	}
}
