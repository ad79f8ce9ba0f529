package bench

import (
	_ "embed"
	"fmt"
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/yamlfile"
	"nsfr/internal/wire/route"
)

const (
	routerName = "router"
	// partialFeedFraction is the share of the table that a peer announces.
	partialFeedFraction = 0.02
	// The local preferences of the policies from-peer and from-preferred.
	peerPreference      = 200
	preferredPreference = 400
)

//go:embed policies.yaml
var policiesText []byte

// buildTopology returns one router with a group for each neighbor, full feeds first.
func (o *Options) buildTopology() (*topology.File, error) {
	file := &topology.File{}
	if _, err := yamlfile.Decode("policies.yaml", policiesText, file); err != nil {
		return nil, err
	}
	if o.Policy == CarrierPolicy {
		addCarrierPolicies(file)
	}
	if o.DisableNonstopRouting {
		file.NonstopRouting = new(false)
	}
	router := topology.RouterSpec{Name: routerName}
	if o.BMPStation.IsValid() {
		router.BMP.Stations = []config.Station{{Address: o.BMPStation, Monitor: []config.RouteView{config.PrePolicy, config.PostPolicy}}}
	}
	for index := range o.NeighborCount {
		group := topology.NeighborGroup{
			Name:    fmt.Sprintf("transit%d", index),
			Feed:    topology.Feed{Style: o.Style},
			Peering: config.Peering{Families: o.getFamilies(), Import: "from-transit", Export: "to-neighbor"},
		}
		if index >= o.NeighborCount-o.PartialFeedCount {
			group.Name, group.Import = fmt.Sprintf("peer%d", index), "from-peer"
			group.Feed.Fraction, group.Feed.Preference = partialFeedFraction, peerPreference
		}
		// These neighbors are spread evenly, over relationships and feed sizes too. The first is the last to be one.
		group.Behavior.NoGracefulRestart = (index+1)*o.NoGracefulRestartCount/o.NeighborCount > index*o.NoGracefulRestartCount/o.NeighborCount
		switch o.Policy {
		case CarrierPolicy:
			relationship := o.getRelationship(index)
			group.Name = fmt.Sprintf("%s%d", relationship, index)
			group.SetRelationship(relationship)
		case NoPolicy:
			group.Import, group.Export, group.Feed.Preference = config.PolicyChain(config.Accept), config.PolicyChain(config.Accept), 0
		case PerNeighborPolicy:
			own := config.Term{Set: config.Set{MED: new(uint32(index)), AddCommunities: []config.Community{64511<<16 | config.Community(index)}}}
			file.Policies["to-"+group.Name] = slices.Concat(config.Policy{own}, file.Policies[string(group.Export)])
			group.Export = config.PolicyChain("to-" + group.Name)
		}
		router.Neighbors = append(router.Neighbors, group)
	}
	file.Name, file.Workload, file.Routers = "bench", o.Workload, []topology.RouterSpec{router}
	return file, nil
}

// addCarrierPolicies replaces the last term of the realistic import and export policy with each relationship's.
func addCarrierPolicies(file *topology.File) {
	dropLastTerm := func(policy config.Policy) config.Policy { return policy[:len(policy)-1] }
	importTerms, exportTerms := dropLastTerm(file.Policies["from-peer"]), dropLastTerm(file.Policies["to-neighbor"])
	policies := topology.GetCarrierPolicies()
	for _, relationship := range []topology.Relationship{topology.Customer, topology.Peer, topology.Transit} {
		importName, exportName := relationship.GetImportName(), relationship.GetExportName()
		file.Policies[importName] = slices.Concat(importTerms, policies[importName])
		file.Policies[exportName] = slices.Concat(exportTerms, policies[exportName])
	}
}

// getRelationship makes the last third of the neighbors customers, and up to the
// first third transits, if they have full feeds. The others are peers.
func (o *Options) getRelationship(index int) topology.Relationship {
	third := max(o.NeighborCount/3, 1)
	switch {
	case index >= o.NeighborCount-third:
		return topology.Customer
	case index < min(third, o.NeighborCount-o.PartialFeedCount):
		return topology.Transit
	default:
		return topology.Peer
	}
}

// getFamilies includes IPv6 if the workload may have IPv6 prefixes.
func (o *Options) getFamilies() []route.Family {
	if o.Workload.IPv6Prefixes > 0 || o.Workload.IPv4Prefixes == 0 {
		return route.Families[:]
	}
	return []route.Family{route.IPv4}
}

// preferFirstNeighbor makes the first neighbor the source of nearly all best paths.
func preferFirstNeighbor(file *topology.File) {
	first := &file.Routers[0].Neighbors[0]
	first.Import, first.Feed.Preference = "from-preferred", preferredPreference
}
