package runner

import (
	"fmt"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

func expandCarrier(t *testing.T) *topology.Topology {
	return expandNetwork(t, topology.Carrier{RouterCount: 4, NeighborCount: 8, CardCount: 3})
}

func expandNetwork(t *testing.T, carrier topology.Carrier) *topology.Topology {
	t.Helper()
	file, err := carrier.Generate()
	if err != nil {
		t.Fatal(err)
	}
	network, err := topology.Expand(file, topology.GetExamplePlacement(file))
	if err != nil {
		t.Fatal(err)
	}
	return network
}

func TestTargetSelectsRoutersAndPorts(t *testing.T) {
	network := expandCarrier(t)
	for target, expected := range map[Target]string{
		"edge-1/peer":                "[edge-1/peer-0 edge-1/peer-1]",
		"role=core/edge-0":           "[core-0/edge-0 core-1/edge-0]",
		"edge-1, edge-*/core-1":      "[edge-0/core-1 edge-1/core-1]",
		"edge-0/transit-[01],core-0": "[edge-0/transit-0 edge-0/transit-1 edge-0/core-0]",
	} {
		var names []string
		routers, _ := target.SelectRouters(network)
		for _, router := range routers {
			ports, _ := target.SelectPorts(router)
			for _, port := range ports {
				names = append(names, router.Name+"/"+port.Name)
			}
		}
		if fmt.Sprint(names) != expected {
			t.Errorf("%s selects %v, expected %s", target, names, expected)
		}
	}
}

func TestGroupsPutTheActiveProcessorAfterTheStandby(t *testing.T) {
	processes, err := Target("/processors,Card-2,active").resolveProcesses(expandCarrier(t).Routers[0], 0)
	if expected := "[processor-1 processor-0 card-2]"; err != nil || fmt.Sprint(processes) != expected {
		t.Errorf("processes are %v with error %v, expected %s", processes, err, expected)
	}
}

func TestClassifyFabricCut(t *testing.T) {
	const active, standby, card0, card1, card2 = 1, 0, 2, 3, 4
	newDegradation := func(cards ...Process) record.Fault {
		fault := record.Fault{Kind: record.Degradation, IsConfined: true}
		for _, card := range cards {
			fault.ImpairedCards = fault.ImpairedCards.With(card.GetMember())
		}
		return fault
	}
	for _, test := range []struct {
		pairs    [][2]Process
		expected record.Fault
	}{
		{[][2]Process{{standby, card0}}, record.Fault{Kind: record.Redundant}},
		{[][2]Process{{active, standby}}, record.Fault{Kind: record.StandbyOutage}},
		{[][2]Process{{active, standby}, {active, card0}, {active, card1}, {active, card2}}, record.Fault{Kind: record.Takeover}},
		{[][2]Process{{card1, active}, {card1, card0}, {card1, card2}}, record.Fault{Kind: record.CardOutage, Card: 1}},
		{[][2]Process{{card0, card2}}, newDegradation(card0, card2)},
		{[][2]Process{{card0, card1}, {card0, card2}}, newDegradation(card0)},
		{[][2]Process{{active, card1}, {standby, card2}}, newDegradation(card1)},
		{[][2]Process{{card1, active}, {card1, card0}, {card1, card2}, {card0, card2}}, newDegradation(card0, card1, card2)},
	} {
		if actual := classifyFabricCut(test.pairs, active, 3); actual != test.expected {
			t.Errorf("cut of %v is %+v, expected %+v", test.pairs, actual, test.expected)
		}
	}
}

func TestConfigChangeEditsOnlyWhatItNames(t *testing.T) {
	router := expandCarrier(t).GetRouter("edge-0")
	edited, err := ConfigChange{Sessions: []SessionChange{
		{Ports: "transit-0", Peering: config.Peering{Import: "reject", HoldTime: new(9 * time.Second)}},
		{Ports: "peer", Removed: new(true)},
		{Ports: "peer-1", Removed: new(false)},
	}}.apply(router, router.Config)
	if err != nil {
		t.Fatal(err)
	}
	before, after := router.Config.Neighbors[0], edited.Neighbors[0]
	if after.Import != "reject" || *after.HoldTime != 9*time.Second || after.AS != before.AS || after.Export != "accept" {
		t.Errorf("edited neighbor is %+v", after)
	}
	if before.Import != "accept" || *before.HoldTime == *after.HoldTime {
		t.Errorf("the original neighbor changed to %+v", before)
	}
	if edited.FindPort("peer-0") != nil || edited.FindPort("peer-1") == nil {
		t.Errorf("ports are %+v, expected peer-1 and no peer-0", edited.Ports)
	}
}
