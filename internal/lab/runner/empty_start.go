package runner

import (
	"context"

	"nsfr/internal/lab/topology"
)

// minPreferredCoverage is the sum of feed fractions from which random partial feeds cover most prefixes (86%).
const minPreferredCoverage = 2

// arePartialFeedsDecisive reports whether most best paths of a network come from its partial feeds, as under a carrier's policy.
func arePartialFeedsDecisive(network *topology.Topology) bool {
	var fullPreference uint32
	for _, neighbor := range network.Neighbors {
		if !isPartialFeed(neighbor) {
			fullPreference = max(fullPreference, neighbor.Feed.Preference)
		}
	}
	var coverage float64
	for _, neighbor := range network.Neighbors {
		if neighbor.Feed.Preference > fullPreference {
			coverage += neighbor.Feed.Fraction
		}
	}
	return coverage >= minPreferredCoverage
}

var emptyLaunchPass = startPass{
	description:   "started",
	countTables:   func(*Router) int { return 0 },
	minRouteCount: cpusPerLaunch * startingRoutesPerCPU,
	run:           (*Router).start,
}

// connectFeeds ends the silence of all partial feeds, or of all others.
func (l *Lab) connectFeeds(arePartial bool) {
	for _, neighbor := range l.Topology.GetNeighborsOn(l.options.Machine) {
		if isPartialFeed(neighbor) == arePartial {
			l.GetSpeaker(neighbor).SetBehavior(neighbor.Behavior)
		}
	}
}

// startEmpty is the cold start of a backbone whose partial feeds are decisive. It is collective. Each router that joins a loaded
// backbone, and each overload bit that ends, changes best paths everywhere (journal/backbone-of-120.md). So IS-IS and iBGP converge
// without routes, and all partial feeds then connect at once. The full feeds follow, and change almost no best path.
func (l *Lab) startEmpty(ctx context.Context) error {
	if err := l.runPass(ctx, l.Routers, emptyLaunchPass); err != nil {
		return err
	}
	if err := l.WaitUntilRecovered(ctx, l.options.StartTimeout); err != nil {
		return err
	}
	l.Logf("IS-IS and iBGP are up")
	l.connectFeeds(true)
	if err := l.WaitUntilQuiet(ctx, l.options.StartTimeout); err != nil {
		return err
	}
	l.Logf("the partial feeds have spread")
	l.connectFeeds(false)
	return nil
}
