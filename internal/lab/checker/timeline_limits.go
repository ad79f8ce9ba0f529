package checker

import (
	"slices"

	"nsfr/internal/config"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// addLimitFaults lets a session be down from a Cease that its limits in change explain,
// until the router's next reconfiguration in later.
func (t *timeline) addLimitFaults(change reconfiguration, later []reconfiguration) {
	period := interval{change.start, maxTime}
	if index := slices.IndexFunc(later, func(next reconfiguration) bool { return next.router == change.router }); index >= 0 {
		period.end = later[index].end
	}
	for _, neighbor := range change.config.Neighbors {
		found := t.network.FindSession(change.router.Router, change.router.GetSessionName(neighbor.Port, neighbor.Address))
		if found == nil {
			continue
		}
		session := t.sessions[found.ID]
		ceasedAt := session.findCease(period, func(code bgp.ErrorCode) bool {
			return code == bgp.MaximumPrefixesReached && t.mayExceedPrefixLimit(session, neighbor.MaximumPrefixes) ||
				code == bgp.OutOfResources && neighbor.MaximumAttributeBytes < config.DefaultMaximumAttributeBytes
		})
		if ceasedAt != maxTime {
			// The router can delete the routes before the neighbor reads the Cease, or the lab the status.
			t.addLinkFault(session, interval{max(period.start, ceasedAt.Add(-convergenceLimit)), period.end}, maxTime)
		}
	}
}

// findCease returns when the router first ended the session, within period, with a code
// for which isExplained is true, or maxTime.
func (s *sessionHistory) findCease(period interval, isExplained func(bgp.ErrorCode) bool) record.Time {
	if s.Neighbor == nil {
		for _, status := range s.router.getStatusesFrom(period.start) {
			if code, found := status.LimitCeases[s.Port]; found && status.Time <= period.end && isExplained(code) {
				return status.Time
			}
		}
		return maxTime
	}
	for _, event := range s.getEventsFrom(period.start) {
		if event.Kind == emulator.NotificationReceived && event.Time <= period.end && slices.ContainsFunc(listPossibleCauses(event), isExplained) {
			return event.Time
		}
	}
	return maxTime
}

// listPossibleCauses returns the code of a NOTIFICATION, or the one that a Hard Reset carries.
// If the record omits that, it returns the code of each limit.
func listPossibleCauses(event record.SessionEvent) []bgp.ErrorCode {
	switch code := getErrorCode(event); {
	case code != bgp.HardReset:
		return []bgp.ErrorCode{code}
	case event.ResetCause != nil:
		return []bgp.ErrorCode{*event.ResetCause}
	}
	return []bgp.ErrorCode{bgp.MaximumPrefixesReached, bgp.OutOfResources}
}

// mayExceedPrefixLimit reports whether session can have been sent more prefixes of one family
// than its limit during the run. Another router can send those of every emulated neighbor and every config.
func (t *timeline) mayExceedPrefixLimit(session *sessionHistory, limits config.PrefixLimits) bool {
	universe, sources := t.record.Universe, []*topology.Neighbor{session.Neighbor}
	var counts [route.FamilyCount]int
	if session.Neighbor == nil {
		sources = t.record.Topology.Neighbors
		for _, prefix := range listLocalPrefixes(t.listConfigs()) {
			counts[route.FamilyOf(prefix.Addr())]++
		}
	}
	isAnnounced := make([]bool, universe.Len())
	for _, change := range t.record.Changes {
		if change.Variant != workload.Withdrawn && (session.Neighbor == nil || int(change.Neighbor) == session.ID) {
			isAnnounced[change.PrefixIndex] = true
		}
	}
	echoesRoutes := func(behavior workload.Behavior) bool { return behavior.EchoRoutes }
	for _, source := range sources {
		feed, mayEcho := universe.NewFeed(source.Feed), len(t.sessions[source.Index].findBehaviorPeriods(echoesRoutes)) > 0
		for index := range isAnnounced {
			isAnnounced[index] = isAnnounced[index] || mayEcho || feed.Announces(uint32(index), workload.Initial)
		}
	}
	for index := range isAnnounced {
		if isAnnounced[index] {
			counts[universe.GetFamily(uint32(index))]++
		}
	}
	return counts[route.IPv4] > limits.IPv4 || counts[route.IPv6] > limits.IPv6
}

// listConfigs returns the initial config of each router, and every committed one.
func (t *timeline) listConfigs() []*config.Router {
	configs := t.network.GetInitialState().Configs
	for _, change := range t.reconfigurations {
		configs = append(configs, change.config)
	}
	return configs
}
