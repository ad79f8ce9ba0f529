//go:build blackbox

package router

import (
	"net/netip"
	"testing"

	"nsfr/test/blackbox/wire"
)

type flaggedRoute struct {
	Paths []struct {
		Neighbor         netip.Addr
		Backup, Rejected bool
	}
}

// startThirdPartyNextHop gives one prefix a best path, a backup path, and a worst path from routeServer.
// With sharesNextHop, the worst path has the next hop of the backup path.
func startThirdPartyNextHop(t *testing.T, sharesNextHop bool) (r *router, backup, routeServer *speaker, prefix netip.Prefix) {
	r, prefix = newRouter(t), generatePrefixes(0, 1)[0]
	best := r.addSpeaker(64501, speakerOptions{})
	backup, routeServer = r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	routeServer.neighbor["enforce_link_next_hop"] = false
	best.announcePrefixes(prefix)
	backup.announceRoutes(backup.buildAttributes(wire.AFIIPv4, 1), prefix)
	attributes := routeServer.buildAttributes(wire.AFIIPv4, 1, 2)
	if sharesNextHop {
		attributes[wire.AttributeNextHop] = wire.Attribute{Flags: wire.FlagTransitive, Value: backup.link.peerIPv4.AsSlice()}
	}
	routeServer.announceRoutes(attributes, prefix)
	r.startRouter()
	waitUntil(t, defaultTimeout, "three paths and a backup port", func() bool {
		routes, entries := queryJSON[flaggedRoute](r, "show", "route"), queryJSON[fibEntry](r, "show", "fib", "--card", "0")
		return len(routes) == 1 && len(routes[0].Paths) == 3 && len(entries) == 1 && entries[0].Backup == backup.port["name"]
	})
	return r, backup, routeServer, prefix
}

func checkBackupFlagOfNeighborDump(t *testing.T, sharesNextHop bool) {
	r, _, routeServer, prefix := startThirdPartyNextHop(t, sharesNextHop)
	filtered := queryJSON[flaggedRoute](r, "show", "route", "--neighbor", routeServer.link.peerIPv4.String())[0].Paths[0]
	for _, path := range queryJSON[flaggedRoute](r, "show", "route", prefix.String())[0].Paths {
		if path.Neighbor == filtered.Neighbor {
			assertEqual(t, "`backup` of the worst path in the dump with --neighbor", filtered.Backup, path.Backup)
		}
	}
}

func TestBackupFlagOfNeighborDump(t *testing.T)        { checkBackupFlagOfNeighborDump(t, true) }
func TestBackupFlagOfNeighborDumpControl(t *testing.T) { checkBackupFlagOfNeighborDump(t, false) }

func checkAcceptedCountWithPortDown(t *testing.T, sharesNextHop bool) {
	r, backup, routeServer, _ := startThirdPartyNextHop(t, sharesNextHop)
	backup.port["disabled"] = true
	r.commitConfig()
	waitUntil(t, defaultTimeout, "the removal of the backup path", func() bool {
		return len(queryJSON[flaggedRoute](r, "show", "route")[0].Paths) == 2
	})
	address, expectedCount := routeServer.link.peerIPv4.String(), 1
	if queryJSON[flaggedRoute](r, "show", "route", "--neighbor", address)[0].Paths[0].Rejected {
		expectedCount = 0
	}
	waitForValue(t, "accepted_count", func() int {
		return queryJSON[struct {
			Families []struct {
				AcceptedCount int `json:"accepted_count"`
			}
		}](r, "show", "bgp", "neighbor", address)[0].Families[0].AcceptedCount
	}, expectedCount)
}

func TestAcceptedCountWithPortDown(t *testing.T)        { checkAcceptedCountWithPortDown(t, true) }
func TestAcceptedCountWithPortDownControl(t *testing.T) { checkAcceptedCountWithPortDown(t, false) }
