package checker

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/checker/model"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

const (
	// stepDuration is the resolution at which probes and route events are judged.
	stepDuration = 100 * time.Millisecond
	// fleetPropagationTime is how long a change may take to reach the probes and
	// neighbors of a fleet so large that its tables are sampled. No promise bounds it.
	fleetPropagationTime = 30 * time.Second
)

// oracle answers what the network must contain during any period. It is safe
// for concurrent use.
type oracle struct {
	*timeline
	churn                           *churnIndex
	certainOutages, possibleOutages outageIndex
	// localPrefixes lists the prefixes of the local routes of every recorded config.
	localPrefixes []netip.Prefix
	// propagationTime is the settle time of probes and route events.
	propagationTime time.Duration
	// coldStartEnd follows the first status of every router, which the lab
	// requests once the network has converged.
	coldStartEnd record.Time
	// dumpWindows lists the window of each dump, ordered by its end.
	dumpWindows []interval
	// models maps the text of a state to its *model.Model, and views an observation to its *view.
	models, views sync.Map
}

// view is the set of states that the network may be in during an observation.
type view struct {
	// window starts at the horizon: every earlier event has taken effect. It ends
	// with the observation.
	window interval
	// models holds the extremes, with all possibly down sessions up and with all
	// of them down, for each config in the window.
	models []*model.Model
	// hasReconfiguration is set if a commit that changes routing lies in the window.
	hasReconfiguration bool
	// igps holds the distinct IGPs of the extremes. For probes they cover only the last igpConvergenceLimit.
	igps []*model.IGP
}

func newOracle(saved *record.Record) (*oracle, error) {
	history, err := newTimeline(saved)
	if err != nil {
		return nil, err
	}
	created := &oracle{timeline: history, churn: newChurnIndex(saved), propagationTime: convergenceLimit}
	created.certainOutages = newOutageIndex(history.sessions, func(available availability) intervalSet { return available.certainlyDown })
	created.possibleOutages = newOutageIndex(history.sessions, func(available availability) intervalSet { return available.possiblyDown })
	if record.ChooseSampling(saved.Topology, saved.Universe.Len()).Stride > 1 {
		created.propagationTime = fleetPropagationTime
	}
	for _, router := range history.routers {
		if len(router.statuses) > 0 {
			created.coldStartEnd = max(created.coldStartEnd, router.statuses[0].Time+1)
		}
	}
	for index := range saved.Dumps {
		if dump := &saved.Dumps[index]; !dump.AtDeadline { // It says nothing about other routers.
			created.dumpWindows = append(created.dumpWindows, created.getDumpWindow(dump))
		}
	}
	created.dumpWindows = sortByTime(created.dumpWindows, func(window interval) record.Time { return window.end })
	created.localPrefixes = listLocalPrefixes(history.listConfigs())
	if len(saved.Flows) > 0 { // Otherwise all workers would compute the same views at once.
		first := getStep(max(saved.Start, created.coldStartEnd))
		runInParallel(int(getStep(saved.End)-first), func(step int) { created.getStepView(first + int64(step)) })
	}
	return created, nil
}

// listLocalPrefixes returns the distinct prefixes of the local routes in configs, sorted.
func listLocalPrefixes(configs []*config.Router) (prefixes []netip.Prefix) {
	for _, settings := range configs {
		for _, local := range settings.Routes {
			prefixes = append(prefixes, local.Prefix)
		}
	}
	slices.SortFunc(prefixes, netip.Prefix.Compare)
	return slices.Compact(prefixes)
}

// getWindow extends an observation back to its horizon. An event has settleTime
// to take effect, counted from the end of any restart that defers it.
func (o *oracle) getWindow(observation interval, settleTime time.Duration) interval {
	return o.extendWindow(observation, settleTime, o.deferrals)
}

func (o *oracle) extendWindow(observation interval, settleTime time.Duration, deferrals intervalSet) interval {
	// Saved changes are rounded down, which can only move them across the start.
	window := interval{observation.start.Add(-settleTime - o.getTimeUncertainty()), observation.end.Add(o.record.ClockUncertainty)}
	for {
		deferral, found := deferrals.find(window)
		if !found || deferral.start.Add(-settleTime) >= window.start {
			return interval{max(window.start, min(o.coldStartEnd, observation.start)), window.end}
		}
		window.start = deferral.start.Add(-settleTime)
	}
}

func (o *oracle) getDumpWindow(dump *record.Dump) interval {
	return o.getWindow(interval{dump.Start, dump.End}, min(cmp.Or(dump.SettleTime, convergenceLimit), convergenceLimit))
}

func getStep(instant record.Time) int64 { return int64(instant) / stepDuration.Microseconds() }

func getStepInterval(step int64) interval {
	start := record.Time(step * stepDuration.Microseconds())
	return interval{start, start.Add(stepDuration)}
}

// getStepView returns the view for the probes and route events of one step.
func (o *oracle) getStepView(step int64) *view { return o.getSpanView(step, step) }

// getSpanView returns the view for an observation that spans several steps.
func (o *oracle) getSpanView(firstStep, lastStep int64) *view {
	observation := interval{getStepInterval(firstStep).start, getStepInterval(lastStep).end}
	if cached, found := o.views.Load(observation); found {
		return cached.(*view)
	}
	window := o.getWindow(observation, o.propagationTime)
	// What an earlier dump had to reflect stays in effect.
	count, _ := slices.BinarySearchFunc(o.dumpWindows, observation.start, func(dumped interval, start record.Time) int { return cmp.Compare(dumped.end, start) })
	if count > 0 {
		window.start = max(window.start, o.dumpWindows[count-1].start)
	}
	created := o.newView(window)
	if len(created.igps) > 1 {
		recent := o.extendWindow(observation, igpConvergenceLimit, o.igpDeferrals)
		created.igps = o.newView(interval{max(recent.start, window.start), window.end}).igps
	}
	cached, _ := o.views.LoadOrStore(observation, created)
	return cached.(*view)
}

func (o *oracle) newView(window interval) *view {
	states := []model.State{
		o.certainOutages.getState(window, interval.contains),
		o.possibleOutages.getState(window, interval.intersects),
	}
	created, configs := &view{window: window}, o.network.GetInitialState().Configs
	addModels := func(appliedCount int) {
		for _, state := range states {
			key := fmt.Sprint(appliedCount, state.DownSessions, state.DownPorts)
			cached, found := o.models.Load(key)
			if !found {
				state.Configs = slices.Clone(configs)
				cached, _ = o.models.LoadOrStore(key, o.network.NewModel(state))
			}
			if !slices.Contains(created.models, cached.(*model.Model)) {
				created.models = append(created.models, cached.(*model.Model))
			}
		}
	}
	appliedCount := 0
	for _, change := range o.reconfigurations {
		if change.start > window.end {
			break
		}
		if change.intersects(window) {
			created.hasReconfiguration = true
			addModels(appliedCount)
		}
		configs[change.router.Index] = change.config
		appliedCount++
	}
	addModels(appliedCount)
	for _, extreme := range created.models {
		if extreme.IGP != nil && !slices.Contains(created.igps, extreme.IGP) {
			created.igps = append(created.igps, extreme.IGP)
		}
	}
	return created
}

// hasRecentChange excludes the probes and route events of a prefix for longer than
// its FIB entry. They are judged for promises about unchanged destinations only.
func (o *oracle) hasRecentChange(current *view, destination model.Destination) bool {
	return o.churn.hasChange(destination.Index, o.getChangeWindow(current))
}

func (o *oracle) getChangeWindow(current *view) interval {
	return interval{current.window.start.Add(-o.propagationTime), current.window.end}
}

// newFixedView returns the view in which the network has one state.
func newFixedView(state *model.Model) *view {
	return &view{models: []*model.Model{state}, igps: []*model.IGP{state.IGP}}
}

// listFirstHops returns the ports on the shortest paths, and whether every IGP of the view has those, at the same cost.
func (v *view) listFirstHops(source, destination *topology.Router) (ports []*model.Session, isCertain bool) {
	ports, cost := v.igps[0].ListFirstHops(source, destination), v.igps[0].GetCost(source, destination)
	return ports, !slices.ContainsFunc(v.igps[1:], func(other *model.IGP) bool {
		return other.GetCost(source, destination) != cost || !slices.Equal(other.ListFirstHops(source, destination), ports)
	})
}

// expectation holds the solution of one prefix in each model of a view. They
// agree on the route of one router.
type expectation []*model.Solution

// getExpectation returns what router must hold for destination. It returns nil
// if the prefix changed within the window, or if the models disagree.
func (o *oracle) getExpectation(current *view, router *topology.Router, destination model.Destination) expectation {
	if o.churn.hasChange(destination.Index, current.window) {
		return nil
	}
	overrides := o.churn.getOverrides(destination.Index, current.window.start)
	solutions := make(expectation, len(current.models))
	for index, candidate := range current.models {
		solutions[index] = candidate.Solve(destination, overrides)
		if solutions[index].Oscillates || index > 0 && !solutions[0].AgreesAt(solutions[index], router) {
			return nil
		}
	}
	return solutions
}

// isAdvertised reports whether the router advertises the prefix to an emulated
// neighbor, and whether that is certain.
func (e expectation) isAdvertised(neighbor *topology.Neighbor) (isAdvertised, isCertain bool) {
	position, count := uint32(neighbor.Index-neighbor.Router.Neighbors[0].Index), 0
	for _, solution := range e {
		if solution.GetRecipients(neighbor.Router).Has(position) {
			count++
		}
	}
	return count > 0, count == 0 || count == len(e)
}

// getAdvertisement returns the attributes that an emulated neighbor is sent in
// every model, or nil.
func (e expectation) getAdvertisement(neighbor *topology.Neighbor) *workload.Attributes {
	first := e[0].GetAdvertisement(neighbor)
	for _, solution := range e[1:] {
		if other := solution.GetAdvertisement(neighbor); first == nil || other == nil || other.Digest() != first.Digest() {
			return nil
		}
	}
	return first
}
