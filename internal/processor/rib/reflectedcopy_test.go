package rib

import (
	"testing"

	"nsfr/internal/processor/rib/decision"
	"nsfr/internal/wire/route"
)

// reflectedNetwork adds to a testRouter two reflectors with a copy of one path each, and a client of its own.
type reflectedNetwork struct {
	*testRouter
	reflectors [2]*testSession
	client     *testSession
	prefixes   []route.Prefix
}

func makeReflectedPath(reflectorIndex int, communities ...uint32) testPath {
	path := makePath(0, 2)
	path.originator, path.clusterList, path.communities = 9, []uint32{uint32(20 + reflectorIndex)}, communities
	return path
}

// runWithReflectors starts with the copy of the first reflector as the best path of each prefix.
func runWithReflectors(t *testing.T, test func(*testing.T, *reflectedNetwork)) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		network := &reflectedNetwork{testRouter: r, client: r.addLoopbackNeighbor(5), prefixes: makePrefixes(0, 100)}
		for index := range network.reflectors {
			network.reflectors[index] = r.addLoopbackNeighbor(3 + index)
			network.reflectors[index].announce(t, makeReflectedPath(index), network.prefixes...)
			waitUntilIdle()
		}
		r.assertSent(len(network.prefixes), 0)
		test(t, network)
	})
}

func (n *reflectedNetwork) assertConverged() {
	n.t.Helper()
	for _, session := range append(n.reflectors[:], n.client, n.sessions[2]) {
		assertEqualMaps(n.t, session.neighbor.address.String(), session.receiver.getRoutes(), listAdvertised(session.neighbor))
	}
}

func TestLossAndReturnOfReflectorSendNothingToExternalNeighbors(t *testing.T) {
	runWithReflectors(t, func(t *testing.T, n *reflectedNetwork) {
		n.reflectors[0].neighbor.FlushReceived(route.IPv4)
		assertEqual(t, "source after the loss", n.getSourceIndex(n.prefixes[0]), 4)
		n.assertSent(len(n.prefixes), 0)
		n.assertConverged()
		n.reflectors[0].announce(t, makeReflectedPath(0), n.prefixes...)
		assertEqual(t, "source after the return", n.getSourceIndex(n.prefixes[0]), 3)
		n.assertSent(len(n.prefixes), 0)
		n.assertConverged()
		assertEqual(t, "announcement count of the client", n.client.receiver.announcementCount, 3*len(n.prefixes))
	})
}

func TestChangeThroughTwoReflectorsIsSentOnce(t *testing.T) {
	runWithReflectors(t, func(t *testing.T, n *reflectedNetwork) {
		for round, change := range []struct{ pathLength, firstIndex int }{{3, 0}, {4, 1}, {2, 0}, {1, 1}} {
			for _, index := range []int{change.firstIndex, 1 - change.firstIndex} {
				path := makeReflectedPath(index)
				path.asPath = makePath(0, change.pathLength).asPath
				n.reflectors[index].announce(t, path, n.prefixes...)
				waitUntilIdle()
			}
			n.assertSent((2+round)*len(n.prefixes), 0)
			n.assertConverged()
		}
	})
}

func TestDifferentPathOfOtherReflectorIsSent(t *testing.T) {
	runWithReflectors(t, func(t *testing.T, n *reflectedNetwork) {
		n.reflectors[1].announce(t, makeReflectedPath(1, 7), n.prefixes...)
		n.reflectors[0].withdraw(t, n.prefixes...)
		n.assertSent(2*len(n.prefixes), 0)
		n.assertConverged()
	})
}

func TestCopyLeavesChangePending(t *testing.T) {
	runWithReflectors(t, func(t *testing.T, n *reflectedNetwork) {
		n.sessions[2].receiver.setBlocked(true)
		for community := range uint32(3) {
			for index, reflector := range n.reflectors {
				reflector.announce(t, makeReflectedPath(index, 1+community), n.prefixes...)
			}
			waitUntilIdle()
		}
		n.reflectors[0].withdraw(t, n.prefixes...)
		waitUntilIdle()
		n.sessions[2].receiver.setBlocked(false)
		waitUntilIdle()
		n.assertConverged()
	})
}

func TestStaleCopyGivesWayBeforeItExpires(t *testing.T) {
	runWithReflectors(t, func(t *testing.T, n *reflectedNetwork) {
		first, copied, resent := n.reflectors[0], n.prefixes[0], n.prefixes[1]
		otherExit, longerList, uncopied := n.prefixes[2], n.prefixes[3], n.prefixes[4]
		path := makeReflectedPath(1)
		path.port++
		n.reflectors[1].announce(t, path, otherExit)
		path = makeReflectedPath(1)
		path.clusterList = append(path.clusterList, 20)
		n.reflectors[1].announce(t, path, longerList)
		n.reflectors[1].withdraw(t, uncopied)
		first.neighbor.MarkStale(route.IPv4)
		assertEqual(t, "source of a stale route", n.getSourceIndex(copied), 3)

		first.neighbor.PrepareExpiry(route.IPv4)
		assertEqual(t, "source before the route is resent", n.getSourceIndex(resent), 4)
		first.announce(t, makeReflectedPath(0), resent)
		for prefix, expectedIndex := range map[route.Prefix]int{copied: 4, resent: 3, otherExit: 3, longerList: 3, uncopied: 3} {
			assertEqual(t, "source of "+prefix.String(), n.getSourceIndex(prefix), expectedIndex)
		}
		found, _ := n.LookupExact(copied)
		assertEqual(t, "reason of the stale path", found.Paths[1].Reason, decision.ReasonExpiry)
		n.assertSent(len(n.prefixes), 0)
		n.assertConverged()

		first.neighbor.SweepStale(route.IPv4)
		first.neighbor.MarkStale(route.IPv4)
		n.reflectors[1].announce(t, makeReflectedPath(1, 7), resent)
		assertEqual(t, "source in the next restart", n.getSourceIndex(resent), 3)
	})
}
