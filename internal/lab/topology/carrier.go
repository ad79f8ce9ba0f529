package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"nsfr/internal/lab/workload"
)

// The roles of the routers of a carrier topology.
const (
	RoleCore = "core"
	// RoleEdge has the typical mix: a few full feeds and many partial ones.
	RoleEdge = "edge"
	// RoleFullEdge receives the full table from every neighbor.
	RoleFullEdge = "full-edge"
)

// The values of Carrier.Policy.
const (
	// FullPolicy exports every best route to every neighbor.
	FullPolicy = "full"
	// CarrierPolicy gives each neighbor a Relationship.
	CarrierPolicy = "carrier"
)

// DefaultNeighborCount is the default of Carrier.NeighborCount.
const DefaultNeighborCount = 60

const (
	carrierAS = 64500
	// routersPerCorePair makes a tenth of the routers core routers.
	routersPerCorePair  = 20
	uplinkCount         = 2
	transitCount        = 4
	partialFeedFraction = 0.01
	// coreSessionShortfall is by how many sessions a core router of the
	// 400-router fleet (57) stays below an edge router (60).
	coreSessionShortfall = 3
	// customerTableFraction is the sum of the feed fractions of a fleet's customers. With
	// feeds of partialFeedFraction, every best route of a large fleet would be a customer's.
	customerTableFraction = 0.3
	// fullEdgeCustomerCount customers are added to the full feeds of RoleFullEdge.
	fullEdgeCustomerCount = 4
)

// Carrier holds the parameters of a generated carrier network: one AS, whose
// core routers form a full iBGP mesh and whose edge routers are each a
// route-reflector client of one pair of core routers.
type Carrier struct {
	RouterCount  int `yaml:"router_count"`
	MachineCount int `yaml:"machine_count,omitempty"`
	// NeighborCount is the number of sessions of an edge router, uplinks
	// included. Core routers get partial feeds until they have about as many.
	NeighborCount int `yaml:"neighbor_count,omitempty"`
	// FullEdgeCount is the number of edge routers with RoleFullEdge.
	FullEdgeCount   int           `yaml:"full_edge_count,omitempty"`
	CardCount       int           `yaml:"card_count,omitempty"`
	GracePeriod     time.Duration `yaml:"grace_period,omitempty"`
	GracefulRestart *bool         `yaml:"graceful_restart,omitempty"`
	NonstopRouting  *bool         `yaml:"nonstop_routing,omitempty"`
	MachineLinkMbps float64       `yaml:"machine_link_mbps,omitempty"`
	RouterTotalMbps float64       `yaml:"router_total_mbps,omitempty"`
	CardInputMbps   float64       `yaml:"card_input_mbps,omitempty"`
	Workload        workload.Spec `yaml:"workload,omitempty"`
	// Policy is FullPolicy, the default, or CarrierPolicy.
	Policy string `yaml:"policy,omitempty"`
}

// Generate returns the topology file of the carrier network.
func (c Carrier) Generate() (*File, error) {
	c.setDefaults()
	coreCount := uplinkCount * c.countCorePairs()
	file, err := c.newFile("carrier", coreCount)
	if err != nil {
		return nil, err
	}
	cores, edges := file.Routers[:coreCount], file.Routers[coreCount:]
	for index := range cores {
		cores[index] = RouterSpec{Name: fmt.Sprintf("core-%d", index), Role: RoleCore}
		for _, earlier := range cores[:index] {
			file.Links = append(file.Links, LinkSpec{SessionSpec: newSession(earlier.Name, cores[index].Name)})
		}
	}
	clientCounts := make([]int, coreCount)
	for index := range edges {
		edges[index] = c.generateEdge(index)
		for uplink := range uplinkCount {
			// Ties go to the link that is listed first, so the clients of a
			// pair alternate the order, and both reflectors carry traffic.
			core := uplinkCount*index%coreCount + (uplink+uplinkCount*index/coreCount)%uplinkCount
			clientCounts[core]++
			file.Links = append(file.Links, LinkSpec{SessionSpec: newClientSession(cores[core].Name, edges[index].Name)})
		}
	}
	for index := range cores {
		cores[index].Neighbors = c.generateCoreNeighbors(coreCount - 1 + clientCounts[index])
	}
	for position, index := range c.getPlacementOrder(coreCount) {
		file.Routers[index].Machine = position % c.MachineCount
	}
	return c.completeFile(file)
}

func (c *Carrier) setDefaults() {
	c.MachineCount, c.NeighborCount = cmp.Or(c.MachineCount, 1), cmp.Or(c.NeighborCount, DefaultNeighborCount)
}

func (c Carrier) countCorePairs() int {
	return max(1, (c.RouterCount+routersPerCorePair/2)/routersPerCorePair)
}

// newFile validates the parameters, and returns a file whose routers have yet to be filled in.
func (c Carrier) newFile(name string, coreCount int) (*File, error) {
	edgeCount := c.RouterCount - coreCount
	switch {
	case edgeCount < 1 || c.RouterCount > MaxRouterCount:
		return nil, fmt.Errorf("router count %d is outside %d to %d", c.RouterCount, coreCount+1, MaxRouterCount)
	case c.MachineCount < 1 || c.MachineCount > c.RouterCount:
		return nil, fmt.Errorf("machine count %d is outside 1 to %d", c.MachineCount, c.RouterCount)
	case c.NeighborCount <= uplinkCount:
		return nil, fmt.Errorf("neighbor count %d leaves no external neighbor beside the %d uplinks", c.NeighborCount, uplinkCount)
	case c.FullEdgeCount < 0 || c.FullEdgeCount > edgeCount:
		return nil, fmt.Errorf("full edge count %d is outside 0 to %d", c.FullEdgeCount, edgeCount)
	case !slices.Contains([]string{"", FullPolicy, CarrierPolicy}, strings.ToLower(c.Policy)):
		return nil, fmt.Errorf("policy %q is neither %s nor %s", c.Policy, FullPolicy, CarrierPolicy)
	}
	return &File{
		Name:             fmt.Sprintf("%s-%d", name, c.RouterCount),
		MachineCount:     c.MachineCount,
		GracePeriod:      c.GracePeriod,
		GracefulRestart:  c.GracefulRestart,
		NonstopRouting:   c.NonstopRouting,
		AlwaysCompareMED: true,
		MachineLinkMbps:  c.MachineLinkMbps,
		RouterTotalMbps:  c.RouterTotalMbps,
		CardInputMbps:    c.CardInputMbps,
		Workload:         c.Workload,
		Routers:          make([]RouterSpec, c.RouterCount),
	}, nil
}

func newSession(first, second string) SessionSpec {
	return SessionSpec{Between: []string{first, second}}
}

func newClientSession(reflector, client string) SessionSpec {
	return SessionSpec{Between: []string{reflector, client}, Reflector: reflector}
}

// generateCoreNeighbors returns the partial feeds of a core router that has internalCount iBGP sessions.
func (c Carrier) generateCoreNeighbors(internalCount int) []NeighborGroup {
	if count := c.NeighborCount - coreSessionShortfall - internalCount; count > 0 {
		return []NeighborGroup{generatePartialGroup(count)}
	}
	return nil
}

// completeFile adds the settings that all routers share.
func (c Carrier) completeFile(file *File) (*File, error) {
	for index := range file.Routers {
		file.Routers[index].AS, file.Routers[index].CardCount = carrierAS, c.CardCount
	}
	if strings.EqualFold(c.Policy, CarrierPolicy) {
		applyCarrierPolicy(file)
	}
	return file, file.Validate()
}

// applyCarrierPolicy turns half of the partial feeds of each router into customers.
func applyCarrierPolicy(file *File) {
	file.Policies = GetCarrierPolicies()
	var customerGroups []*NeighborGroup
	totalCount := 0
	for index := range file.Routers {
		router, count := &file.Routers[index], 0
		if router.Role == RoleFullEdge {
			count = fullEdgeCustomerCount
		}
		for position := range router.Neighbors {
			group := &router.Neighbors[position]
			if group.SetRelationship(Relationship(group.Name)); group.Name == string(Peer) {
				count = group.Count / 2
				group.Count -= count
			}
		}
		if totalCount += count; count > 0 {
			router.Neighbors = append(router.Neighbors, NeighborGroup{Name: string(Customer), Count: count})
			customerGroups = append(customerGroups, &router.Neighbors[len(router.Neighbors)-1])
		}
	}
	for _, group := range customerGroups {
		group.SetRelationship(Customer)
		group.Feed.Fraction = customerTableFraction / float64(totalCount)
	}
}

// getPlacementOrder returns the router indexes in the order in which they go to
// the machines, round robin: by role, and the typical edge routers by reflector
// pair. The helpers of one reflector thus work on different machines.
func (c Carrier) getPlacementOrder(coreCount int) []int {
	order := make([]int, c.RouterCount)
	for index := range order {
		order[index] = index
	}
	pairCount := coreCount / uplinkCount
	slices.SortStableFunc(order[coreCount+c.FullEdgeCount:], func(a, b int) int { return a%pairCount - b%pairCount })
	return order
}

func (c Carrier) generateEdge(index int) RouterSpec {
	edge := RouterSpec{Name: fmt.Sprintf("edge-%d", index), Role: RoleEdge}
	externalCount := c.NeighborCount - uplinkCount
	fullCount := min(transitCount, externalCount)
	if index < c.FullEdgeCount {
		edge.Role, fullCount = RoleFullEdge, externalCount
	}
	edge.Neighbors = []NeighborGroup{{Name: string(Transit), Count: fullCount}}
	if fullCount < externalCount {
		edge.Neighbors = append(edge.Neighbors, generatePartialGroup(externalCount-fullCount))
	}
	return edge
}

func generatePartialGroup(count int) NeighborGroup {
	return NeighborGroup{Name: string(Peer), Count: count, Feed: Feed{Fraction: partialFeedFraction}}
}
