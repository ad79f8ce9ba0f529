package fleet

import (
	"fmt"
	"net/netip"
	"slices"

	"nsfr/internal/api"
)

// listRegressions says in which ways after is worse than before. It ignores the sessions that the config no longer
// enables. The routes may fall by maxRouteLoss percent, and unless that is 100, those of no session to 0.
func listRegressions(before, after *api.Health, maxRouteLoss float64) (regressions []string) {
	addIf := func(isWorse bool, format string, arguments ...any) {
		if isWorse {
			regressions = append(regressions, fmt.Sprintf(format, arguments...))
		}
	}
	hasCrashed := before.LastCrashTime != nil && after.LastCrashTime != nil && after.LastCrashTime.After(*before.LastCrashTime)
	addIf(hasCrashed || after.LastFailureTime.After(before.LastFailureTime), "a processor has failed")
	addIf(after.IsRecovering && !before.IsRecovering, "it is still recovering")
	addIf(before.Ready && !after.Ready, "it is not ready for a switchover: %s", after.Reason)
	addIf(after.Ready && after.UnprotectedCount > before.UnprotectedCount, "%d sessions are unprotected", after.UnprotectedCount)
	for _, slot := range after.UnsynchronizedCards {
		addIf(!slices.Contains(before.UnsynchronizedCards, slot), "card %d is not synchronized", slot)
	}
	adjacenciesBefore, adjacenciesAfter := before.AdjacencyCount, after.AdjacencyCount
	if before.UpCircuitCount != nil && after.UpCircuitCount != nil && adjacenciesAfter >= adjacenciesBefore {
		adjacenciesBefore, adjacenciesAfter = *before.UpCircuitCount, *after.UpCircuitCount
	}
	addIf(adjacenciesAfter < adjacenciesBefore, "IS-IS adjacencies fell from %d to %d", adjacenciesBefore, adjacenciesAfter)

	earlier := map[netip.Addr]api.SessionHealth{}
	for _, session := range before.Sessions {
		earlier[session.Neighbor] = session
	}
	var totalBefore, totalAfter api.SessionHealth
	for _, session := range after.Sessions {
		previous := earlier[session.Neighbor]
		addIf(previous.IsUp && !session.IsUp, "the session with %s is down", session.Neighbor)
		if !previous.IsUp || !session.IsUp {
			continue
		}
		totalBefore.AcceptedCount += previous.AcceptedCount
		totalAfter.AcceptedCount += session.AcceptedCount
		totalBefore.AdvertisedCount += previous.AdvertisedCount
		totalAfter.AdvertisedCount += session.AdvertisedCount
		if maxRouteLoss < 100 {
			addIf(previous.AcceptedCount > 0 && session.AcceptedCount == 0, "it accepts no route from %s", session.Neighbor)
			addIf(previous.AdvertisedCount > 0 && session.AdvertisedCount == 0, "it advertises no route to %s", session.Neighbor)
		}
	}
	addIfFell := func(name string, countBefore, countAfter int) {
		isWorse := float64(countBefore-countAfter)*100 > maxRouteLoss*float64(countBefore)
		addIf(isWorse, "%s fell from %d to %d", name, countBefore, countAfter)
	}
	addIfFell("prefixes in the FIB", before.PrefixCount, after.PrefixCount)
	addIfFell("accepted routes", totalBefore.AcceptedCount, totalAfter.AcceptedCount)
	addIfFell("advertised routes", totalBefore.AdvertisedCount, totalAfter.AdvertisedCount)
	return regressions
}
