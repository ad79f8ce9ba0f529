//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkLimitOfBackupPortNeighbor has a reflector send 100 backup paths whose next hop is a peer that itself
// sends 5 routes, with a limit of 10. The best paths are withdrawn during a recovery, and then trigger runs.
func checkLimitOfBackupPortNeighbor(t *testing.T, trigger func(*router)) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	best, reflector, peer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(routerAS, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	observer := r.addSpeaker(64504, speakerOptions{})
	peer.neighbor["maximum_prefixes"] = 10
	prefixes, peerPrefixes := generatePrefixes(0, 100), generatePrefixes(100, 5)
	attributes := reflector.buildAttributes(wire.AFIIPv4, 64503, 1, 2)
	attributes[wire.AttributeNextHop] = wire.Attribute{Flags: wire.FlagTransitive, Value: peer.link.peerIPv4.AsSlice()}
	best.announcePrefixes(prefixes...)
	reflector.announceRoutes(attributes, prefixes...)
	peer.announcePrefixes(peerPrefixes...)
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, 205)
	waitForValue(t, "the observer's route count", observer.countRoutes, 105)
	r.waitUntilReady()
	for _, s := range []*speaker{reflector, peer} {
		s.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	}
	r.killBothProcessors()
	waitUntil(t, defaultTimeout, "a standby and new sessions", func() bool {
		return r.findActive().StandbySynchronized && r.countPaths() == 100 && peer.countOpens() > 1 && peer.isEstablished()
	})
	best.withdrawPrefixes(prefixes...)
	time.Sleep(time.Second)
	trigger(r)
	time.Sleep(3 * time.Second)
	reflector.sendTable()
	peer.sendTable()
	time.Sleep(2 * time.Second)
	assertEqual(t, "the peer's NOTIFICATION count", peer.countNotifications(), 0)
	assertEqual(t, "the FIB port of the peer's prefix", r.getFIB()[peerPrefixes[0]], peer.port["name"].(string))
	assertEqual(t, "the observer's deletion count", observer.countDeletions(), 0)
	if t.Failed() {
		t.Log(r.describeCommand("show", "bgp", "neighbor", peer.link.peerIPv4.String()))
	}
}

func TestBackupEntriesExceedNoPrefixLimit(t *testing.T) {
	checkLimitOfBackupPortNeighbor(t, func(r *router) {
		r.config["routes"] = []fields{{"prefix": "172.16.0.0/24", "discard": true}}
		r.commitConfig()
	})
}

func TestBackupEntriesExceedNoPrefixLimitControl(t *testing.T) {
	checkLimitOfBackupPortNeighbor(t, func(*router) {})
}

func TestReloadedBackupEntriesExceedNoPrefixLimit(t *testing.T) {
	checkLimitOfBackupPortNeighbor(t, func(r *router) {
		r.killBothProcessors()
		waitUntil(r.t, defaultTimeout, "a standby", func() bool { return r.findActive().StandbySynchronized })
		time.Sleep(time.Second)
		assertEqual(r.t, "the FIB size after the second crash", r.countFIBEntries(), 105)
	})
}

func TestBackupEntriesExceedNoLowerPrefixLimit(t *testing.T) {
	checkLimitOfBackupPortNeighbor(t, func(r *router) {
		r.speakers[2].neighbor["maximum_prefixes"] = 9
		r.commitConfig()
	})
}
