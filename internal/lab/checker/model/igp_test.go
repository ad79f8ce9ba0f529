package model

import (
	"fmt"
	"slices"
	"testing"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// Both exits originate one prefix. Only the IGP cost speaks for far, whose router ID is the higher.
const reflectedText = `
routers:
  - {name: client, as: 1}
  - {name: reflector, as: 1}
  - {name: near, as: 1, routes: [{prefix: 192.0.2.0/24, discard: true, originate: true}]}
  - {name: far, as: 1, routes: [{prefix: 192.0.2.0/24, discard: true, originate: true}]}
links:
  - {between: [client, reflector], metric: 10}
  - {between: [client, near], metric: 40}
  - {between: [reflector, near], metric: 30}
  - {between: [reflector, far], metric: 20}
sessions:
  - {between: [reflector, client], reflector: reflector}
  - {between: [reflector, near]}
  - {between: [reflector, far]}`

func listPorts(sessions []*Session) (ports []string) {
	for _, session := range sessions {
		ports = append(ports, session.Port)
	}
	return ports
}

func TestIGPFollowsLinksAndOverload(t *testing.T) {
	network := newNetwork(t, reflectedText)
	routers := network.Topology.Routers
	client, reflector, near, far := routers[0], routers[1], routers[2], routers[3]
	describe := func(state State) string {
		igp := network.NewModel(state).IGP
		return fmt.Sprint(igp.GetCost(client, near), listPorts(igp.ListFirstHops(client, near)),
			listPorts(igp.ListFirstHops(client, far)), listPorts(igp.ListLoopFreePorts(client, far)))
	}
	cut, overloaded := network.GetInitialState(), network.GetInitialState()
	cut.DownPorts = workload.NewBitset(len(network.Sessions))
	cut.DownPorts.Add(uint32(network.FindSession(near, "reflector").ID))
	overloaded.Configs[reflector.Index] = new(*reflector.Config)
	overloaded.Configs[reflector.Index].ISIS.Overload = true
	actual := []string{describe(network.GetInitialState()), describe(cut), describe(overloaded)}
	expected := []string{"40 [reflector near] [reflector] [reflector near]", "40 [near] [reflector] [reflector]", "40 [near] [] []"}
	if !slices.Equal(actual, expected) {
		t.Errorf("paths are %q, expected %q", actual, expected)
	}
}

func TestReflectorSelectsByCostAndKeepsTheNextHop(t *testing.T) {
	network := newNetwork(t, reflectedText)
	client, reflector, far := network.Topology.Routers[0], network.Topology.Routers[1], network.Topology.Routers[3]
	destination := network.FindDestination(route.PrefixFrom(far.Config.Routes[0].Prefix))
	solution := network.Initial.Solve(destination, nil)
	if selected := solution.GetRoute(client); selected.Port != "isis:10.255.0.4/32" || selected.Egress.Port != "loopback:reflector" {
		t.Errorf("route of client is %+v, expected one to far from reflector", selected)
	}
	if backup := solution.GetBackupPort(reflector); backup != "isis:10.255.0.3/32" {
		t.Errorf("backup of reflector is %q, expected the loopback of near", backup)
	}
	cut := network.GetInitialState()
	cut.DownPorts = workload.NewBitset(len(network.Sessions))
	cut.DownPorts.Add(uint32(network.FindSession(far, "reflector").ID))
	if selected := network.NewModel(cut).Solve(destination, nil).GetRoute(client); selected.Port != "isis:10.255.0.3/32" {
		t.Errorf("route of client is %+v while far is unreachable, expected one to near", selected)
	}
}
