package lab

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"nsfr/internal/checker"
	"nsfr/internal/emulator"
	"nsfr/internal/probe"
	"nsfr/internal/record"
	"nsfr/internal/route"
	"nsfr/internal/scheduling"
	"nsfr/internal/topology"
)

// Probes describes the probe traffic that each machine sends.
type Probes struct {
	FlowCount int           `yaml:"flows,omitempty"`
	Interval  time.Duration `yaml:"interval,omitempty"`
	// SinglesPerSecond is the rate of single probes, sampled over the whole table.
	SinglesPerSecond int `yaml:"singles_per_second,omitempty"`
	// Through, unless empty, selects routers that most flows cross.
	Through Target `yaml:"through,omitempty"`
}

func (l *Lab) startNeighbors(context.Context) error {
	l.speakers = make([]*emulator.Speaker, len(l.Topology.Neighbors))
	caches := l.createUpdateCaches()
	for _, neighbor := range l.Topology.GetNeighborsOn(l.options.Machine) {
		behavior := neighbor.Behavior
		behavior.LinkCut = behavior.LinkCut || l.isDeferred(neighbor)
		speaker, err := emulator.Start(emulator.Config{
			Feed:             l.Universe.NewFeed(neighbor.Feed),
			RouterID:         neighbor.RouterID,
			PeerAS:           neighbor.Router.Config.AS,
			NextHops:         [route.FamilyCount]netip.Addr{neighbor.IPv4.Address, neighbor.IPv6.Address},
			PeerNextHops:     [route.FamilyCount]netip.Addr{neighbor.IPv4.Peer, neighbor.IPv6.Peer},
			Local:            neighbor.BGP.Local,
			RestartTime:      l.Topology.GracePeriod,
			DigestStride:     l.Recorder.GetSampling().DigestStride,
			RouteEventStride: int(l.Recorder.GetSampling().Stride),
			UpdateCache:      caches[neighbor],
			Behavior:         behavior,
		})
		if err != nil {
			return fmt.Errorf("start neighbor %s: %w", neighbor.Name, err)
		}
		l.speakers[neighbor.Index] = speaker
		l.addCleanup(func() error {
			speaker.Close()
			return nil
		})
	}
	return scheduling.RunOnReservedThread(func() error {
		if len(l.options.EmulatorCPUs) == 0 {
			return l.startProbeProcess()
		}
		return scheduling.RunWithAffinity(l.options.EmulatorCPUs, l.startProbeProcess)
	})
}

// createUpdateCaches returns one cache for each set of neighbors with the same router and export policy.
func (l *Lab) createUpdateCaches() map[*topology.Neighbor]*emulator.UpdateCache {
	caches := map[*topology.Neighbor]*emulator.UpdateCache{}
	for _, router := range l.Topology.GetRoutersOn(l.options.Machine) {
		firstByPolicy := map[string]*topology.Neighbor{}
		for _, neighbor := range router.Neighbors {
			policy := router.Config.FindNeighbor(neighbor.IPv4.Address).Export
			first := firstByPolicy[policy]
			if first == nil {
				firstByPolicy[policy] = neighbor
				continue
			}
			if caches[first] == nil {
				caches[first] = emulator.NewUpdateCache(l.Universe)
			}
			caches[neighbor] = caches[first]
		}
	}
	return caches
}

func (l *Lab) startProbeProcess() (err error) {
	l.probes, err = probe.Start(probe.Options{
		Command:  l.newSessionLeader(probe.CommandName),
		Topology: l.Topology,
		Machine:  l.options.Machine,
		Recorder: l.Recorder,
		OnBFD: func(event record.BFDEvent) {
			if event.Failed {
				l.Logf("%s: BFD down", l.Topology.Neighbors[event.Neighbor].Name)
				l.speakers[event.Neighbor].ReportBFDDown()
			}
		},
	})
	if err == nil {
		l.addCleanup(l.probes.Close)
	}
	return err
}

// StartProbes is collective. It starts the probe traffic.
func (l *Lab) StartProbes(ctx context.Context, probes Probes) error {
	options := checker.ProbeOptions{
		Machine: l.options.Machine, Seed: l.options.Seed,
		FlowCount: probes.FlowCount, Interval: probes.Interval, SinglesPerSecond: probes.SinglesPerSecond,
	}
	if probes.Through != "" {
		crossed, err := probes.Through.SelectRouters(l.Topology)
		if err != nil {
			return err
		}
		for _, router := range crossed {
			options.CrossedRouters = append(options.CrossedRouters, router.Name)
		}
	}
	plan := checker.PlanProbes(l.Topology, l.Universe, options)
	if err := l.WaitForMachines(ctx, "start probes"); err != nil {
		return err
	}
	l.Logf("%d probe flows, and %d single probes a second", probes.FlowCount, probes.SinglesPerSecond)
	return l.probes.StartProbes(plan)
}

// StopProbes is collective. It returns when no machine sends probes any more.
func (l *Lab) StopProbes(ctx context.Context) error {
	return errors.Join(l.probes.StopProbes(), l.WaitForMachines(ctx, "stop probes"))
}

func (l *Lab) setNeighborCut(neighbor *topology.Neighbor, cut bool) error {
	speaker := l.GetSpeaker(neighbor)
	behavior := speaker.GetBehavior()
	behavior.LinkCut = cut
	speaker.SetBehavior(behavior)
	return l.probes.SetLinkCut(neighbor.Index, cut)
}

func (r *Router) sumReceiveCounters() (sum emulator.ReceiveCounters) {
	for _, speaker := range r.Speakers {
		status := speaker.GetStatus()
		sum.UpdateCount += status.UpdateCount
		sum.WithdrawnCount += status.WithdrawnCount
	}
	return sum
}

func (r *Router) recordSpeakerLogs() {
	// Two concurrent calls would add their parts of a log out of order.
	r.logMutex.Lock()
	defer r.logMutex.Unlock()
	logs := make([]emulator.Log, len(r.Speakers))
	for index, speaker := range r.Speakers {
		logs[index] = speaker.TakeLog()
	}
	r.lab.Recorder.AddSpeakerLogs(r.Router, logs)
}
