package checker

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
)

const (
	// maxEqualCostCount is the number of ports that a resolution can have.
	maxEqualCostCount = 8
	// minLSPRefreshTime is less than the age at which a router renews an unchanged LSP.
	minLSPRefreshTime = 6 * time.Hour
)

// getFirstPort returns the port of a card's entry or, if that is recursive, the first of its resolution.
func (c *dumpCheck) getFirstPort(card *record.CardTable, destination model.Destination) string {
	port := c.getEntry(card, destination).Port
	prefix, err := netip.ParsePrefix(strings.TrimPrefix(port, api.RecursivePortPrefix))
	if paths := c.getResolutions(card)[prefix].Paths; err == nil && len(paths) > 0 {
		return paths[0].Port
	}
	return port
}

func (c *dumpCheck) getResolutions(card *record.CardTable) record.ResolutionTable {
	if card.ResolutionIndex >= len(c.dump.Resolutions) {
		return nil
	}
	return c.dump.Resolutions[card.ResolutionIndex]
}

func (t *timeline) listLoopbacks() (prefixes []netip.Prefix) {
	for _, router := range t.routers {
		prefixes = append(prefixes, router.Config.Loopback.ListPrefixes()...)
	}
	return prefixes
}

// checkResolutions compares each card's routes to the other loopbacks with the model's shortest paths.
func (c *dumpCheck) checkResolutions() {
	if len(c.view.igps) == 0 {
		return
	}
	for _, card := range c.cards {
		surplus, comparedCount := maps.Clone(c.getResolutions(card)), 0
		for _, destination := range c.record.Topology.Routers {
			if destination == c.router.Router {
				continue
			}
			ports, isCertain := c.view.listFirstHops(c.router.Router, destination)
			for _, prefix := range destination.Config.Loopback.ListPrefixes() {
				if isCertain {
					c.checkResolution(card, prefix, destination, listPortNames(ports))
					comparedCount++
				}
				delete(surplus, prefix)
			}
		}
		for prefix := range surplus {
			c.addWrongResolution(card, prefix, "although it is no other router's loopback")
		}
		c.addMeasurement(ComparedResolutionCount, comparedCount)
	}
}

func listPortNames(ports []*model.Session) (names []string) {
	for _, port := range ports {
		names = append(names, port.Port)
	}
	slices.Sort(names)
	return names
}

func (c *dumpCheck) checkResolution(card *record.CardTable, prefix netip.Prefix, destination *topology.Router, expectedPorts []string) {
	actual, igp := c.getResolutions(card)[prefix], c.view.igps[0]
	var ports []string
	for _, path := range actual.Paths {
		if slices.Contains(expectedPorts, path.Port) && !slices.Contains(ports, path.Port) {
			ports = append(ports, path.Port)
		}
	}
	switch cost := igp.GetCost(c.router.Router, destination); {
	case len(ports) != len(actual.Paths) || len(ports) != min(len(expectedPorts), maxEqualCostCount):
		c.addWrongResolution(card, prefix, "expected the ports %v", expectedPorts)
	case len(ports) == 0:
	case int(actual.Cost) != cost:
		c.addWrongResolution(card, prefix, "expected the cost %d", cost)
	case len(c.view.igps) == 1: // IGPs that agree on the shortest paths can differ in the alternates.
		// Another port of equal cost is preferred to a longer alternate.
		candidates := expectedPorts
		if len(expectedPorts) == 1 {
			candidates = listPortNames(igp.ListLoopFreePorts(c.router.Router, destination))
		}
		for _, path := range actual.Paths {
			backups := slices.DeleteFunc(slices.Clone(candidates), func(port string) bool { return port == path.Port })
			if !slices.Contains(backups, path.Backup) && (len(backups) > 0 || path.Backup != "") {
				c.addWrongResolution(card, prefix, "expected one of the loop-free ports %v as the backup of %s", backups, path.Port)
			}
		}
	}
}

func (c *dumpCheck) addWrongResolution(card *record.CardTable, prefix netip.Prefix, format string, arguments ...any) {
	c.addMeasurement(WrongResolutionCount, 1)
	c.p3.addViolation(c.dump.Start, "%s card %d resolves %s to %+v, "+format,
		append([]any{c.router.Name, card.Slot, prefix, c.getResolutions(card)[prefix]}, arguments...)...)
}

// checkIGPStability requires a change of the topology behind every change of an adjacency, an own LSP or a
// resolution. A takeover is none.
func (c *checker) checkIGPStability() {
	for _, router := range c.routers {
		if len(router.circuits) > 0 {
			c.checkOwnLSPs(router)
		}
	}
	c.visitCardStatuses(func(router *routerHistory, previous, current *record.CardStatus) {
		if len(router.circuits) == 0 || previous.LastTime == 0 {
			return
		}
		window := c.getIGPWindow(interval{previous.LastTime, current.End})
		if router.cardOutages[current.Slot].intersects(window) {
			return
		}
		for _, circuit := range router.circuits {
			before, after := previous.Adjacencies[circuit.Port], current.Adjacencies[circuit.Port]
			if before != after && !circuit.port.possiblyDown.intersects(window) {
				c.addIGPChange(current.End, "the adjacency of %s changed from %+v to %+v on a working link", circuit, before, after)
			}
		}
		if current.NextHopChangeCount != previous.NextHopChangeCount && !c.igpChanges.intersects(window) {
			c.addIGPChange(current.End, "%s card %d changed a resolution, although the topology did not change", router.Name, current.Slot)
		}
	})
}

func (c *checker) checkOwnLSPs(router *routerHistory) {
	mayChange := func(period interval) bool {
		window := c.getIGPWindow(period)
		return router.lspCommits.intersects(window) ||
			slices.ContainsFunc(router.circuits, func(circuit *sessionHistory) bool { return circuit.port.possiblyDown.intersects(window) })
	}
	var previous *record.Status
	var originatedAt record.Time
	for index := range router.statuses {
		current := &router.statuses[index]
		if current.Unreachable {
			continue
		}
		originatedAt = cmp.Or(originatedAt, current.Time)
		if previous != nil && !mayChange(getPeriodBetween(previous, current)) {
			if current.Epoch != previous.Epoch {
				c.igp.isExercised.Store(true)
				c.addMeasurement(IGPTakeoverCount, 1)
			}
			if current.LSPSequence != previous.LSPSequence && current.Time.Sub(originatedAt) < minLSPRefreshTime {
				c.addIGPChange(current.Time, "the LSP of %s went from sequence number %d to %d, although none of its links changed",
					router.Name, previous.LSPSequence, current.LSPSequence)
			}
		}
		if previous != nil && current.LSPSequence != previous.LSPSequence {
			originatedAt = current.Time
		}
		previous = current
	}
}

// getIGPWindow returns the period in which a change of the topology can explain what happened between two samples.
func (c *checker) getIGPWindow(betweenSamples interval) interval {
	window := c.extendWindow(betweenSamples, convergenceLimit, c.igpDeferrals)
	for _, converged := range c.convergences {
		if converged.start < betweenSamples.start {
			window.start = max(window.start, converged.start+1)
		}
	}
	return window
}

// getPeriodBetween returns the period in which a router's answer can have changed from previous to current.
func getPeriodBetween(previous, current *record.Status) interval {
	return interval{previous.LastTime, max(current.Time, current.AnsweredAt)}
}

func (c *checker) addIGPChange(instant record.Time, format string, arguments ...any) {
	c.addMeasurement(IGPChangeCount, 1)
	c.igp.addViolation(instant, format, arguments...)
}

// checkPathStability requires that a flow stays on one of its paths of equal cost, as far as its exit and TTL show that.
func (c *flowCheck) checkPathStability(known segment) {
	var previous *record.Arrival
	for index := range c.arrivals {
		current := &c.arrivals[index]
		if !known.isExpected(*current) || !known.intersects(interval{current.Start, current.End}) {
			continue
		}
		if previous != nil && (current.Egress != previous.Egress || current.TTL != previous.TTL) {
			c.addIGPChange(current.Start, "probes %s moved to another path %s", c, known.trace)
		}
		previous = current
	}
}
