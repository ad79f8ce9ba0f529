package deployed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/probe"
	"nsfr/internal/lab/record"
	"nsfr/internal/platform/wait"
)

const (
	probeInterval       = 5 * time.Millisecond
	observationInterval = 100 * time.Millisecond
	// maxDrawsPerFlow bounds the search for destinations.
	maxDrawsPerFlow = 1000
)

// evidence is what the probe process and the disturbances report. Its methods are safe for concurrent use.
type evidence struct {
	mutex    sync.Mutex
	probes   record.Record
	linkCuts map[int][]record.Time
}

func (e *evidence) addProbeRecord(added *record.Record) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.probes.Flows = append(e.probes.Flows, added.Flows...)
	e.probes.Arrivals = append(e.probes.Arrivals, added.Arrivals...)
	e.probes.BFDEvents = append(e.probes.BFDEvents, added.BFDEvents...)
}

func (e *evidence) addLinkCut(neighborIndex int, at record.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.linkCuts == nil {
		e.linkCuts = map[int][]record.Time{}
	}
	e.linkCuts[neighborIndex] = append(e.linkCuts[neighborIndex], at)
}

// Observation is the result of Observe.
type Observation struct {
	// Effects is in time order.
	Effects       []Effect
	ProbeCount    int64
	LongestOutage time.Duration
}

// observer collects the evidence of one call of Observe.
type observer struct {
	*Network
	Observation
	start     record.Time
	histories []sessionHistory
	// resetCounts holds what the reflectors have counted for each session and adjacency, less the restorations of its link.
	resetCounts map[string]int64
}

// Observe sends flowCount flows of probes while it runs function, and returns what was noticed meanwhile. The network must be quiet.
func (n *Network) Observe(ctx context.Context, flowCount int, function func(context.Context) error) (Observation, error) {
	o := &observer{Network: n, start: record.Now(), resetCounts: map[string]int64{}}
	for _, observed := range n.neighbors {
		observed.speaker.TakeLog()
		o.histories = append(o.histories, sessionHistory{name: observed.Name})
	}
	targets, err := n.drawTargets(flowCount)
	if err == nil {
		err = errors.Join(o.poll(ctx), n.probes.StartProbes(probe.Plan{Flows: targets, Interval: probeInterval}))
	}
	if err != nil {
		return Observation{}, err
	}
	running, stop := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for wait.Sleep(running, observationInterval) == nil {
			if err := o.poll(ctx); err != nil {
				stop(err)
			}
		}
	})
	err = errors.Join(function(running), context.Cause(running))
	stop(nil)
	group.Wait()
	err = errors.Join(err, o.poll(ctx), n.probes.StopProbes(), n.probes.Collect())
	o.judge()
	return o.Observation, err
}

// isUnchanged reports whether neither churn nor a disturbance changes the best path of the prefix with index.
func (n *Network) isUnchanged(index uint32) bool {
	owner, isSingleHomed := n.Universe.GetOwner(index)
	return n.Universe.IsStable(index) && (!isSingleHomed || !n.neighbors[owner].isUnstable)
}

// drawTargets returns flows to unchanged prefixes that the network routes and that contain no other prefix.
// One in four enters at the remote router, and each passes the edge router.
func (n *Network) drawTargets(flowCount int) (targets []probe.Target, err error) {
	random := rand.New(rand.NewPCG(n.Universe.Spec.Seed, 0))
	stableCount, remote := len(n.neighbors)-AddedFeedCount, n.neighbors[len(n.neighbors)-remoteNeighborCount:]
	routed := remote[0].speaker.GetSnapshot().Held
	for drawCount := 0; len(targets) < flowCount; drawCount++ {
		if drawCount == maxDrawsPerFlow*flowCount {
			return nil, fmt.Errorf("the table has destinations for only %d of %d flows", len(targets), flowCount)
		}
		index := uint32(random.IntN(n.Universe.Len() - 1))
		prefix := n.Universe.GetPrefix(index).NetIP()
		if !n.isUnchanged(index) || !routed.Has(index) || prefix.Overlaps(n.Universe.GetPrefix(index+1).NetIP()) {
			continue
		}
		target := probe.Target{Ingress: len(targets) % stableCount, Destination: prefix.Addr()}
		isBehindRemote := slices.ContainsFunc(remote, func(exit *neighbor) bool { return exit.speaker.IsAnnouncing(index) })
		if !isBehindRemote && random.IntN(3) == 0 {
			target.Ingress = remote[0].index
		}
		targets = append(targets, target)
	}
	return targets, nil
}

func (o *observer) poll(ctx context.Context) (err error) {
	for index, polled := range o.neighbors {
		log := polled.speaker.TakeLog()
		if log.DroppedRouteCount > 0 && !polled.isUnstable {
			o.Effects = append(o.Effects, newEffect(record.Now(), Withdrawal, "%s lost more routes than it can log", polled.Name))
		}
		o.histories[index].events = append(o.histories[index].events, log.Events...)
		withdrawals := slices.DeleteFunc(log.Routes, func(event emulator.RouteEvent) bool {
			return event.Action != emulator.RouteWithdrawn || !o.isUnchanged(event.Index)
		})
		if len(withdrawals) > 0 {
			first := withdrawals[0]
			o.Effects = append(o.Effects, newEffect(record.TimeOf(time.Unix(0, first.Time)), Withdrawal,
				"%s lost %d unchanged routes, such as %s", polled.Name, len(withdrawals), o.Universe.GetPrefix(first.Index)))
		}
	}
	for _, reflector := range o.getReflectors() {
		err = errors.Join(err, o.pollReflector(ctx, reflector))
	}
	return err
}

func (o *observer) pollReflector(ctx context.Context, reflector *router) error {
	session, err := reflector.Client.GetNeighbor(ctx, o.getEdge().settings.RouterID)
	if err != nil {
		return fmt.Errorf("ask %s: %w", reflector.Name, err)
	}
	o.updateResetCount("the session of "+reflector.Name, int64(session.FlapCount+session.RestartCount), ConnectionReset, session.LastError)
	adjacencies, err := reflector.listAdjacencies(ctx)
	for _, adjacency := range adjacencies {
		o.checkAdjacency(adjacency)
	}
	return err
}

// checkAdjacency notices a reset when the adjacency has come up again. If it stays down, the network does not become quiet.
func (o *observer) checkAdjacency(adjacency api.ISISAdjacency) {
	for _, checked := range o.links {
		if checked.ends[0] == o.getEdge() && strings.HasPrefix(adjacency.Port, checked.name+"/") {
			count := int64(adjacency.UpCount) - checked.restoreCount.Load()
			o.updateResetCount("the adjacency "+checked.name, count, AdjacencyReset, adjacency.Reason)
		}
	}
}

func (o *observer) updateResetCount(subject string, count int64, kind EffectKind, reason string) {
	previous, isKnown := o.resetCounts[subject]
	if isKnown && count > previous {
		o.Effects = append(o.Effects, newEffect(record.Now(), kind, "%s was reset: %s", subject, reason))
	}
	o.resetCounts[subject] = max(count, previous)
}

func (o *observer) judge() {
	o.evidence.mutex.Lock()
	defer o.evidence.mutex.Unlock()
	for _, event := range o.evidence.probes.BFDEvents {
		if event.Time >= o.start {
			o.histories[event.Neighbor].bfdEvents = append(o.histories[event.Neighbor].bfdEvents, event)
		}
	}
	for index, history := range o.histories {
		history.linkCuts = o.evidence.linkCuts[index]
		o.Effects = append(o.Effects, history.findEffects()...)
	}
	arrivals := map[record.FlowID][]record.Arrival{}
	for _, arrival := range o.evidence.probes.Arrivals {
		arrivals[arrival.Flow] = append(arrivals[arrival.Flow], arrival)
	}
	for _, flow := range o.evidence.probes.Flows {
		o.ProbeCount += int64(flow.SentCount)
		for _, found := range findOutages(flow, arrivals[flow.ID]) {
			if o.LongestOutage = max(o.LongestOutage, found.duration); found.duration > MaxOutage {
				o.Effects = append(o.Effects, newEffect(found.end, TrafficLoss, "traffic from %s to %s stopped for %s",
					o.neighbors[flow.Ingress].Name, flow.Destination, found.duration.Round(time.Millisecond)))
			}
		}
	}
	slices.SortStableFunc(o.Effects, func(a, b Effect) int { return a.Time.Compare(b.Time) })
}
