package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

const (
	topologySize = 460
	// A ring with more nodes than maxLabeledCount names them in tooltips only.
	maxLabeledCount = 16
	// On two rings, so few nodes would be collinear and hide their links.
	maxSingleRingCount = 6
)

// node is a router, or an emulated neighbor of a lab's only router.
type node struct {
	name, class, tooltip string
	peers                []*node
	angle                float64
	point
}

// drawTopology puts the nodes with more links than average on an inner ring, and
// the others on an outer ring, each near its first peer.
func drawTopology(saved *record.Record) *drawing {
	nodes, linkEndCount := listNodes(saved), 0
	for _, current := range nodes {
		linkEndCount += len(current.peers)
	}
	var inner, outer []*node
	for _, current := range nodes {
		if len(current.peers)*len(nodes) > linkEndCount {
			inner = append(inner, current)
		} else {
			outer = append(outer, current)
		}
	}
	if len(inner) > 1 && len(nodes) <= maxSingleRingCount {
		inner, outer = nil, nodes
	}
	image := &drawing{Description: "Topology", Width: topologySize, Height: topologySize}
	image.addRing(inner, 0.21*topologySize)
	if len(inner) > 1 {
		slices.SortStableFunc(outer, func(left, right *node) int { return cmp.Compare(left.getPeerAngle(), right.getPeerAngle()) })
	}
	image.addRing(outer, 0.43*topologySize)
	class := "link"
	if linkEndCount > 400 {
		class = "link dense"
	}
	for _, current := range nodes {
		for _, peer := range current.peers {
			if current.name < peer.name {
				image.addLine(class, current.point, peer.point)
			}
		}
	}
	return image
}

func (n *node) getPeerAngle() float64 {
	if len(n.peers) == 0 {
		return 0
	}
	return n.peers[0].angle
}

func connectNodes(left, right *node) {
	left.peers, right.peers = append(left.peers, right), append(right.peers, left)
}

func listNodes(saved *record.Record) (nodes []*node) {
	faultCounts := map[string]int{}
	for _, fault := range saved.Faults {
		faultCounts[fault.Router]++
	}
	for _, router := range saved.Topology.Routers {
		added := &node{name: router.Name, class: "router", tooltip: fmt.Sprintf("%s: AS %d, machine %d, %d links, %d emulated neighbors, %d faults",
			router.Name, router.Config.AS, router.Machine, router.CountLinks(topology.LinkKind.HasPort),
			len(router.Neighbors), faultCounts[router.Name])}
		if faultCounts[router.Name] > 0 {
			added.class = "router faulted"
		}
		nodes = append(nodes, added)
	}
	for _, link := range saved.Topology.Links {
		if link.Kind.HasPort() {
			connectNodes(nodes[link.Ends[0].Router.Index], nodes[link.Ends[1].Router.Index])
		}
	}
	if len(nodes) == 1 {
		for _, neighbor := range saved.Topology.Neighbors {
			added := &node{name: neighbor.Port, class: "neighbor", tooltip: fmt.Sprintf("%s: AS %d, card %d", neighbor.Port, neighbor.AS, neighbor.Card)}
			connectNodes(nodes[0], added)
			nodes = append(nodes, added)
		}
	}
	return nodes
}

func (d *drawing) addRing(nodes []*node, radius float64) {
	count := float64(len(nodes))
	dotRadius := min(max(0.4*2*math.Pi*radius/count, 2.5), 9)
	if len(nodes) == 1 && len(d.Dots) == 0 {
		radius = 0
	}
	// Dots that do not fit on one circle alternate between several.
	circleCount := max(int(math.Ceil(count*dotRadius/(math.Pi*max(radius, dotRadius)))), 1)
	for index, current := range nodes {
		distance := radius + float64(index%circleCount)*2.4*dotRadius
		current.angle = 2 * math.Pi * (float64(index) + 0.5) / count
		current.point = point{d.Width/2 - distance*math.Sin(current.angle), d.Height/2 - distance*math.Cos(current.angle)}
		d.Dots = append(d.Dots, dot{current.point, dotRadius, current.class, current.tooltip})
		if len(nodes) <= maxLabeledCount {
			d.addLabel("middle name", point{current.X, current.Y + dotRadius + 13}, current.name)
		}
	}
}
