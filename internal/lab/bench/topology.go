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
	preferredPreference = 300
)

//go:embed policies.yaml
var policiesText []byte

// buildTopology returns one router with a group for each neighbor, full feeds first.
func (o *Options) buildTopology() (*topology.File, error) {
	file := &topology.File{}
	if _, err := yamlfile.Decode("policies.yaml", policiesText, file); err != nil {
		return nil, err
	}
	router := topology.RouterSpec{Name: routerName}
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
		switch o.Policy {
		case NoPolicy:
			group.Import, group.Export, group.Feed.Preference = string(config.Accept), string(config.Accept), 0
		case PerNeighborPolicy:
			own := config.Term{Set: config.Set{MED: new(uint32(index)), AddCommunities: []config.Community{64511<<16 | config.Community(index)}}}
			file.Policies["to-"+group.Name] = slices.Concat(config.Policy{own}, file.Policies[group.Export])
			group.Export = "to-" + group.Name
		}
		router.Neighbors = append(router.Neighbors, group)
	}
	file.Name, file.Workload, file.Routers = "bench", o.Workload, []topology.RouterSpec{router}
	return file, nil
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
