package checker

import (
	"slices"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// adjRIBIn is the dumped table of a session.
type adjRIBIn struct {
	*record.AdjRIBIn
	session *sessionHistory
}

func (c *dumpCheck) listAdjRIBsIn() (tables []adjRIBIn) {
	for index := range c.dump.AdjRIBsIn {
		table := &c.dump.AdjRIBsIn[index]
		if session := c.network.FindSession(c.router.Router, table.Port); session != nil {
			tables = append(tables, adjRIBIn{table, c.sessions[session.ID]})
		}
	}
	return tables
}

func (c *dumpCheck) selectAdjRIBsIn() {
	c.adjRIBsIn = slices.DeleteFunc(c.listAdjRIBsIn(), func(table adjRIBIn) bool { return table.Digests == nil })
}

// checkPaths compares every path of a prefix that the dump holds, the non-best ones
// included, and returns their number.
func (c *dumpCheck) checkPaths(destination model.Destination, expected expectation) (comparedCount int) {
	if destination.IsForeign() {
		return 0
	}
	for _, table := range c.adjRIBsIn {
		session := table.session
		if len(expected) > 1 && (session.Reverse != nil || c.view.hasReconfiguration || session.routes[destination.Prefix.Family].possiblyDown.intersects(c.view.window)) {
			continue
		}
		comparedCount++
		var correct workload.Digest
		attributes := expected[0].GetReceived(session.Session)
		if attributes != nil {
			correct = record.GetPathDigest(attributes.Digest())
		}
		switch actual := table.Digests[destination.Index/c.dump.Stride]; {
		case actual == correct:
		case actual == 0:
			c.addWrongPaths(1, "%s lacks its path to %s", session, destination.Prefix)
		case correct == 0:
			c.addWrongPaths(1, "%s has a path to %s, expected none", session, destination.Prefix)
		default:
			c.addWrongPaths(1, "%s has a path to %s with other attributes than %+v", session, destination.Prefix, *attributes)
		}
	}
	return comparedCount
}

func (c *dumpCheck) addWrongPaths(count int, format string, arguments ...any) {
	c.addMeasurement(WrongPathCount, count)
	c.p3.addViolation(c.dump.Start, "the Adj-RIB-In of "+format, arguments...)
}

// checkPathCounts compares the size of each emulated neighbor's Adj-RIB-In with that of its feed.
func (c *dumpCheck) checkPathCounts() {
	// A router may drop an invalid path instead of storing it as rejected.
	if len(c.dump.AdjRIBsIn) == 0 || c.view.hasReconfiguration || c.record.Universe.Spec.KeepInvalidRoutes {
		return
	}
	expected, isCertain := c.countAnnouncements()
	for _, table := range c.listAdjRIBsIn() {
		session := table.session
		if !isCertain || session.Neighbor == nil || len(session.findBehaviorPeriods(func(behavior workload.Behavior) bool { return behavior.EchoRoutes })) > 0 {
			continue
		}
		for _, family := range route.Families {
			if !c.view.models[0].HasFamily(session.Session, family) || !session.Neighbor.Families[family] || session.routes[family].possiblyDown.intersects(c.view.window) {
				continue
			}
			if actual, correct := table.PathCounts[family], expected[session.ID][family]; actual != correct {
				c.addWrongPaths(max(actual-correct, correct-actual), "%s has %d %s paths, expected %d", session, actual, family, correct)
			}
		}
	}
}

// countAnnouncements returns how many routes each of the router's emulated neighbors
// announces, by session ID, unless a prefix changed within the window.
func (c *dumpCheck) countAnnouncements() (counts map[int]*[route.FamilyCount]int, isCertain bool) {
	universe, feeds := c.record.Universe, map[int]*workload.Feed{}
	counts = map[int]*[route.FamilyCount]int{}
	for _, neighbor := range c.router.Neighbors {
		feed, count := universe.NewFeed(neighbor.Feed), new([route.FamilyCount]int)
		for group := range uint32(universe.GetGroupCount()) {
			if members := universe.GetMembers(group); len(members) > 0 && feed.Announces(members[0], workload.Initial) {
				count[universe.GetFamily(members[0])] += len(members)
			}
		}
		feeds[neighbor.Index], counts[neighbor.Index] = feed, count
	}
	for index := range uint32(universe.Len()) {
		if c.churn.hasChange(index, c.view.window) {
			return nil, false
		}
		for _, override := range c.churn.getOverrides(index, c.view.window.start) {
			feed := feeds[int(override.Neighbor)]
			if feed == nil || feed.Announces(index, override.Variant) == feed.Announces(index, workload.Initial) {
				continue
			}
			if count := &counts[int(override.Neighbor)][universe.GetFamily(index)]; override.Variant == workload.Withdrawn {
				*count--
			} else {
				*count++
			}
		}
	}
	return counts, true
}
