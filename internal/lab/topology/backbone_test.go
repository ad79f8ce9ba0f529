package topology

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"nsfr/internal/config"
)

func expandBackbone(t *testing.T, backbone Backbone) *Topology {
	file, err := backbone.Generate()
	if err != nil {
		t.Fatal(err)
	}
	network, err := Expand(file, GetExamplePlacement(file))
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestBackboneOf400HasOneSiteOnEachMachine(t *testing.T) {
	network := expandBackbone(t, Backbone{Carrier: Carrier{RouterCount: 400, MachineCount: 20}})
	for _, router := range network.Routers {
		if count := len(router.Config.Neighbors); count != DefaultNeighborCount {
			t.Errorf("%s has %d sessions, expected %d", router.Name, count, DefaultNeighborCount)
		}
		site, _, _ := strings.Cut(router.Name, "-")
		first := network.GetRouter(site + "-core-0")
		if router.Machine != first.Machine || len(network.GetRoutersOn(router.Machine)) != 20 {
			t.Errorf("%s is on machine %d, expected one with the 20 routers of its site", router.Name, router.Machine)
		}
	}
	if count := slices.Max(network.HostPortCounts); count > 100 {
		t.Errorf("a machine needs %d host ports, expected at most 100", count)
	}
}

func TestBackboneSurvivesAnyOneLink(t *testing.T) {
	for siteCount := 1; siteCount <= 7; siteCount++ {
		network := expandBackbone(t, Backbone{Carrier: Carrier{RouterCount: 3*siteCount + 1, NeighborCount: 3}, SiteCount: siteCount})
		for _, cut := range network.Links {
			if components := network.FindComponents(func(link *Link) bool { return link != cut }); len(slices.Compact(components)) != 1 {
				t.Errorf("%d sites fall apart without %s/%s", siteCount, cut.Ends[0].Router.Name, cut.Ends[0].Port)
			}
		}
		components := network.FindComponents(func(*Link) bool { return false })
		if len(slices.Compact(components)) != len(network.Routers) {
			t.Errorf("routers without a link are in the components %v, expected one each", components)
		}
	}
}

func TestBackboneMetricsDependOnlyOnTheSeed(t *testing.T) {
	generate := func(seed uint64) []LinkSpec {
		file, err := Backbone{Carrier: Carrier{RouterCount: 20}, SiteCount: 4, MetricSeed: seed}.Generate()
		if err != nil {
			t.Fatal(err)
		}
		return file.Links
	}
	if first := generate(1); !reflect.DeepEqual(first, generate(1)) || reflect.DeepEqual(first, generate(2)) {
		t.Error("links differ for one seed, or are equal for two")
	}
}

func TestInvalidBackbonesAreRefused(t *testing.T) {
	const routers = "routers: [{name: a, as: 1}, {name: b, as: 1}, {name: c, as: 2}]\n"
	for expected, text := range map[string]string{
		"each need a link with a metric": routers + "sessions: [{between: [a, b]}]",
		"have two BGP sessions":          routers + "links: [{between: [a, b]}]\nsessions: [{between: [b, a]}]",
		"needs one AS":                   routers + "links: [{between: [a, c], metric: 1}]\nsessions: [{between: [a, c]}]",
		"has no BGP session":             routers + "links: [{between: [a, b], metric: 1, reflector: a}]",
		"outside 1 to 16777214":          routers + "links: [{between: [a, b], metric: 16777215}]",
		"is not defined":                 routers + "sessions: [{between: [a, d]}]",
	} {
		if _, err := Parse("file", []byte(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse of %q returned %v, expected %q", text, err, expected)
		}
	}
	for expected, backbone := range map[string]Backbone{
		"router count 8 is outside 9": {Carrier: Carrier{RouterCount: 8}, SiteCount: 4},
		"site count 2":                {Carrier: Carrier{RouterCount: 20, MachineCount: 3}, SiteCount: 2},
	} {
		if _, err := backbone.Generate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Generate of %+v returned %v, expected %q", backbone, err, expected)
		}
	}
}

func TestSessionsOfARouterWithAPeerOnAnotherMachineArePaced(t *testing.T) {
	file, err := Backbone{Carrier: Carrier{RouterCount: 8, MachineCount: 2, MachineLinkMbps: 60}}.Generate()
	if err != nil {
		t.Fatal(err)
	}
	network, err := Expand(file, GetExamplePlacement(file))
	if err != nil {
		t.Fatal(err)
	}
	// A core router has three sessions in the mesh and two clients.
	for name, expected := range map[string]float64{"site1-core-0": 5 * 60, "site1-edge-0": 0} {
		if bandwidth := network.GetRouter(name).Config.FindPort(config.LoopbackName).BGPBandwidthMbps; bandwidth != expected {
			t.Errorf("the loopback of %s has bgp_bandwidth_mbps %g, expected %g", name, bandwidth, expected)
		}
	}
}
