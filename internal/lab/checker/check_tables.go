package checker

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"

	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/wire/route"
)

// sampleChunkSize is the number of sample positions in one unit of parallel work.
// The solutions of all units in progress must fit in the model's cache.
const sampleChunkSize = 32

// dumpCheck compares one dump with the oracle.
type dumpCheck struct {
	*checker
	dump   *record.Dump
	router *routerHistory
	view   *view
	// cards are those that no fault excludes.
	cards []*record.CardTable
	// neighbors are, by family, those that must have the router's current table.
	neighbors [route.FamilyCount][]*record.NeighborTable
	// adjRIBsIn are those of the dump that have digests.
	adjRIBsIn []adjRIBIn
	// recovery is the router's last restart, if the dump must reflect its end.
	recovery interval
	// comparedCount and excludedCount count FIB entries.
	comparedCount, excludedCount atomic.Int64
}

// dumpCounts are the measurements of one unit of work.
type dumpCounts struct {
	comparedEntryCount, excludedEntryCount, recoveredChangeCount, comparedRouteCount, comparedPathCount int
}

func (c *checker) checkDumps() {
	dumps := sortByTime(c.record.Dumps, func(dump record.Dump) record.Time { return dump.Start })
	// A round is a series of dumps of different routers with the same sample. Its
	// routers share each solution while that is in the model's cache.
	round := map[*routerHistory]*dumpCheck{}
	for index := range dumps {
		check := c.newDumpCheck(&dumps[index])
		if round[check.router] != nil || index > 0 && dumps[index].Offset != dumps[index-1].Offset {
			c.checkRound(round)
			clear(round)
		}
		round[check.router] = check
	}
	c.checkRound(round)
}

// checkConvergenceTime bounds the time at which the router reported its cards as
// converged. That report can only add a violation to what the dumps show.
func (c *checker) checkConvergenceTime(restart restart, convergedAt record.Time) {
	if restart.Kind == record.ControlOutage && restart.End > restart.settledAt {
		return // The router starts cold.
	}
	delay := convergedAt.Sub(restart.settledAt)
	c.raiseMeasurement(ConvergenceTime, delay.Seconds())
	if delay > convergenceLimit {
		c.p3.addViolation(convergedAt, "%s converged %s after the last End-of-RIB", restart.Router, delay)
	}
}

func (c *checker) newDumpCheck(dump *record.Dump) *dumpCheck {
	check := &dumpCheck{checker: c, dump: dump, router: c.getRouter(dump.Router), view: c.newView(c.getDumpWindow(dump))}
	for slot, outages := range check.router.cardOutages {
		index := slices.IndexFunc(dump.Cards, func(card record.CardTable) bool { return card.Slot == slot })
		switch {
		case outages.intersects(check.view.window):
		case index < 0:
			c.p3.addViolation(dump.Start, "%s card %d gave no table", dump.Router, slot)
		default:
			check.cards = append(check.cards, &dump.Cards[index])
		}
	}
	check.selectNeighbors()
	check.selectAdjRIBsIn()
	for _, restart := range check.router.restarts {
		if restart.settledAt <= check.view.window.start {
			check.recovery = interval{restart.Start, restart.settledAt}
		}
	}
	return check
}

// markExercised requires for P3 that most entries were compared.
func (c *dumpCheck) markExercised() {
	settled := interval{minTime, c.view.window.start}
	if first, found := c.deferrals.find(settled); found && settled.contains(first) && c.comparedCount.Load() > c.excludedCount.Load() {
		c.p3.isExercised.Store(true)
	}
	for _, expired := range c.expiries {
		if expired.session.router == c.router && expired.deadline <= settled.end && len(c.cards) > 0 {
			c.p5.isExercised.Store(true)
		}
	}
}

func (c *checker) checkRound(round map[*routerHistory]*dumpCheck) {
	checks := slices.Collect(maps.Values(round))
	if len(checks) == 0 {
		return
	}
	offset, stride := checks[0].dump.Offset, checks[0].dump.Stride
	prefixCount, chunkWidth := uint32(c.record.Universe.Len()), sampleChunkSize*stride
	runInParallel(int(prefixCount/chunkWidth+1), func(chunk int) {
		first := uint32(chunk) * chunkWidth
		for _, check := range checks {
			var counts dumpCounts
			for index := first + offset; index < min(first+chunkWidth, prefixCount); index += stride {
				if destination := c.network.GetDestination(index); !check.checkPrefix(destination, &counts) {
					check.checkLoop(round, destination)
				}
			}
			for index := first; offset != 0 && index < min(first+chunkWidth, prefixCount); index += stride {
				check.checkUnsampledAttributes(c.network.GetDestination(index))
			}
			check.addCounts(counts)
		}
	})
	runInParallel(len(checks), func(index int) {
		checks[index].checkForeignPrefixes()
		checks[index].checkWholeTables()
		checks[index].checkResolutions()
		checks[index].checkPathCounts()
		checks[index].markExercised()
	})
}

func (c *dumpCheck) addCounts(counts dumpCounts) {
	c.addMeasurement(ComparedEntryCount, counts.comparedEntryCount)
	if !c.dump.AtDeadline { // Churn continues during such a dump.
		c.addMeasurement(ExcludedEntryCount, counts.excludedEntryCount)
		c.addMeasurement(FinalFIBMismatchCount, 0)
	}
	c.addMeasurement(ComparedPathCount, counts.comparedPathCount)
	c.addMeasurement(RecoveredChangeCount, counts.recoveredChangeCount)
	c.addMeasurement(ComparedRouteCount, counts.comparedRouteCount)
	c.comparedCount.Add(int64(counts.comparedEntryCount))
	c.excludedCount.Add(int64(counts.excludedEntryCount))
}

// checkForeignPrefixes checks the prefixes outside the workload that a table has or a config names.
func (c *dumpCheck) checkForeignPrefixes() {
	prefixes := slices.Clone(c.localPrefixes)
	for _, card := range c.cards {
		prefixes = slices.AppendSeq(prefixes, maps.Keys(card.Foreign))
	}
	for _, table := range c.dump.Neighbors {
		prefixes = slices.AppendSeq(prefixes, maps.Keys(table.Foreign))
	}
	prefixes = append(prefixes, c.listLoopbacks()...)
	slices.SortFunc(prefixes, netip.Prefix.Compare)
	var counts dumpCounts
	for _, prefix := range slices.Compact(prefixes) {
		if destination := c.network.FindDestination(route.PrefixFrom(prefix)); destination.IsForeign() {
			c.checkPrefix(destination, &counts)
		}
	}
	c.addCounts(counts)
}

// checkPrefix reports whether no card has a wrong entry.
func (c *dumpCheck) checkPrefix(destination model.Destination, counts *dumpCounts) (isCorrect bool) {
	expected := c.getExpectation(c.view, c.router.Router, destination)
	isCorrect = true
	for _, card := range c.cards {
		if entry := c.getEntry(card, destination); !c.checkEntry(card, destination, entry, expected) {
			isCorrect = false
		}
	}
	if expected == nil {
		counts.excludedEntryCount += len(c.cards)
		return isCorrect
	}
	counts.comparedEntryCount += len(c.cards)
	if c.churn.hasChange(destination.Index, c.recovery) {
		counts.recoveredChangeCount++
	}
	counts.comparedPathCount += c.checkPaths(destination, expected)
	for _, table := range c.neighbors[destination.Prefix.Family] {
		c.checkAdvertisement(table, destination, expected)
		counts.comparedRouteCount++
	}
	return isCorrect
}

func (c *dumpCheck) getEntry(card *record.CardTable, destination model.Destination) *record.Entry {
	if destination.IsForeign() {
		return &c.dump.Entries[card.Foreign[destination.Prefix.NetIP()]]
	}
	position := destination.Index / c.dump.Stride
	code, differs := card.Differences[position]
	if !differs {
		code = c.dump.Codes[position]
	}
	return &c.dump.Entries[code]
}

// checkEntry compares entry with expected, unless that is nil.
func (c *dumpCheck) checkEntry(card *record.CardTable, destination model.Destination, entry *record.Entry, expected expectation) (isCorrect bool) {
	correct := record.Entry{Backup: entry.Backup, Stale: entry.Stale}
	if expected != nil {
		correct.Port, correct.Source = expected[0].GetRoute(c.router.Router).Port, expected[0].GetSource(c.router.Router)
	}
	// Models that agree on the best path can differ in the backup.
	if len(expected) == 1 && c.dump.HasBackups {
		correct.Backup = expected[0].GetBackupPort(c.router.Router)
	}
	isCorrect = expected == nil || *entry == correct
	if !isCorrect {
		c.countMismatch()
		if c.dump.AtDeadline {
			c.extendTakeover(c.dump)
		}
		c.attributeRoute(expected, c.router.Router, c.dump.Start)
		c.p3.addViolation(c.dump.Start, "%s card %d has %s for %s, expected %s",
			c.router.Name, card.Slot, entryText(*entry), destination.Prefix, entryText{Port: correct.Port, Backup: correct.Backup, Source: correct.Source})
	}
	if (!isCorrect || entry.Stale) && c.isOverdue(entry, destination.Prefix.Family) {
		c.addMeasurement(OverdueRouteCount, 1)
		c.p5.addViolation(c.dump.Start, "%s card %d has %s for %s after its retention ended", c.router.Name, card.Slot, entryText(*entry), destination.Prefix)
	}
	return isCorrect
}

func (c *dumpCheck) countMismatch() {
	c.addMeasurement(FIBMismatchCount, 1)
	if !c.dump.AtDeadline {
		c.addMeasurement(FinalFIBMismatchCount, 1)
	}
}

// isOverdue reports whether the retention of an entry's source has ended, although
// the entry is still stale or the source has not returned.
func (c *dumpCheck) isOverdue(entry *record.Entry, family route.Family) bool {
	source := c.network.FindSession(c.router.Router, entry.Port)
	if !entry.Source.IsValid() {
		return false
	}
	if source == nil { // The port is recursive.
		source = c.network.FindSource(c.router.Router, entry.Source)
	}
	if source == nil {
		return false
	}
	session := c.sessions[source.ID]
	if session.routes[family].certainlyDown.contains(c.view.window) {
		return true
	}
	return entry.Stale && !c.mayHoldStaleRoutes(session, family)
}

func (c *dumpCheck) mayHoldStaleRoutes(session *sessionHistory, family route.Family) bool {
	recent := interval{max(c.view.window.start, c.dump.Start.Add(-convergenceLimit)), c.dump.End.Add(timerTolerance)}
	return session.retentions[family].intersects(recent) || session.routes[family].possiblyDown.intersects(recent)
}

// checkWholeTables uses the digests and counts, which also cover the prefixes outside the sample.
func (c *dumpCheck) checkWholeTables() {
	if c.dump.Stride == 1 {
		return
	}
	mayBeStale := slices.ContainsFunc(c.router.sessions, func(session *sessionHistory) bool {
		return c.mayHoldStaleRoutes(session, route.IPv4) || c.mayHoldStaleRoutes(session, route.IPv6)
	})
	isQuiet := len(c.view.models) == 1 && !c.deferrals.intersects(c.view.window) && !c.churn.periods.intersects(c.view.window)
	for _, card := range c.cards {
		if first := c.cards[0]; card.Digest != first.Digest && (isQuiet || card.Position == first.Position && !mayBeStale) {
			c.countMismatch()
			c.p3.addViolation(c.dump.Start, "%s card %d (%d routes) differs from card %d (%d routes)",
				c.router.Name, card.Slot, card.RouteCount, first.Slot, first.RouteCount)
		}
		if card.StaleCount > 0 && !mayBeStale {
			c.addMeasurement(OverdueRouteCount, card.StaleCount)
			c.p5.addViolation(c.dump.Start, "%s card %d has %d stale routes, and no neighbor is restarting", c.router.Name, card.Slot, card.StaleCount)
		}
	}
}

// checkLoop follows the first card's entry from router to router. The model has
// no loops, so only a wrong entry can start one.
func (c *dumpCheck) checkLoop(round map[*routerHistory]*dumpCheck, destination model.Destination) {
	var names []string
	for current := c; current != nil && len(current.cards) > 0 && len(names) < len(round); {
		names = append(names, current.router.Name)
		egress := c.network.FindSession(current.router.Router, current.getFirstPort(current.cards[0], destination))
		if egress == nil || egress.Reverse == nil {
			return
		}
		if current = round[c.routers[egress.Reverse.Router.Index]]; current == c {
			c.addMeasurement(LoopCount, 1)
			c.forwarding.addViolation(c.dump.Start, "%s loops through %v", destination.Prefix, names)
			return
		}
	}
}

// entryText formats an entry only if its violation is kept as evidence.
type entryText record.Entry

func (e entryText) String() string {
	if backup := e.Backup; backup != "" {
		e.Backup = ""
		return fmt.Sprintf("%s with backup %s", e.String(), backup)
	}
	switch {
	case e.Port == "":
		return "no route"
	case !e.Source.IsValid():
		return fmt.Sprintf("a local route to %s", e.Port)
	case e.Stale:
		return fmt.Sprintf("a stale route to %s from %s", e.Port, e.Source)
	}
	return fmt.Sprintf("a route to %s from %s", e.Port, e.Source)
}
