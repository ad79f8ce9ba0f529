package rib

import (
	"strings"
	"testing"

	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/route"
)

// The encoded COMMUNITIES with only GRACEFUL_SHUTDOWN, and LOCAL_PREF 0.
const shutdownAttribute, lowestPreferenceAttribute = "c00804ffff0000", "40050400000000"

func TestGracefulShutdownCommunityMakesAPathTheLastResort(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		prefix, path := makePrefix(route.IPv4, 0), makePath(0, 1)
		path.communities = []uint32{1, bestpath.GracefulShutdownCommunity}
		r.sessions[0].announce(t, path, prefix)
		assertEqual(t, "port of the only path", r.getPort(prefix), r.ports[0].ID)
		r.announce(2, prefix)
		assertEqual(t, "port with a longer path", r.getPort(prefix), r.ports[2].ID)
	})
}

func TestDrainMarksTheRoutesInBothDirections(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		contested, own, reflected := makePrefix(route.IPv4, 0), makePrefix(route.IPv4, 1), makePrefix(route.IPv4, 2)
		r.setIGPPorts(makeIGPPort(0, 50, 32, 1))
		r.addLoopbackNeighbor(5).announce(t, testPath{port: 50}, reflected)
		client := r.addLoopbackNeighbor(6)
		r.announce(0, contested, own)
		r.announce(1, contested)
		assertMarks := func(session *testSession, prefix route.Prefix, hasCommunity, hasPreference bool) {
			t.Helper()
			waitUntilIdle()
			sent := session.receiver.getRoutes()[prefix]
			actual := [...]bool{sent != "", strings.Contains(sent, shutdownAttribute), strings.Contains(sent, lowestPreferenceAttribute)}
			assertEqual(t, "presence and marks of "+sent, actual, [...]bool{true, hasCommunity, hasPreference})
		}
		config := makeNeighborConfig(0)
		config.DrainsImport, config.DrainsExport = true, true
		r.neighbors[0].Reconfigure(config)
		assertEqual(t, "port while drained", r.getPort(contested), r.ports[1].ID)
		assertMarks(r.sessions[0], contested, true, false)
		assertMarks(client, own, true, true)
		assertMarks(client, contested, false, false)

		clientConfig := client.neighbor.config
		clientConfig.DrainsExport = true
		client.neighbor.Reconfigure(clientConfig)
		assertMarks(client, contested, true, true)
		assertMarks(client, reflected, false, false)

		r.neighbors[0].Reconfigure(makeNeighborConfig(0))
		assertEqual(t, "port afterwards", r.getPort(contested), r.ports[0].ID)
		assertMarks(r.sessions[0], reflected, false, false)
	})
}
