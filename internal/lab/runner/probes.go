package runner

import (
	"context"
	"errors"
	"time"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/probe"
	"nsfr/internal/lab/record"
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

func (l *Lab) startProbeProcess() (err error) {
	l.probes, err = probe.Start(probe.Options{
		Command:  l.newSessionLeader(probe.CommandName),
		Links:    probe.ListLinks(l.Topology, l.options.Machine),
		Machine:  l.options.Machine,
		OnRecord: l.Recorder.Add,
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
