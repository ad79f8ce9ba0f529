package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"nsfr/internal/lab/launcher"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/wait"
)

const defaultFlapPeriod = time.Second

func init() {
	registerFaults(
		FaultKind{Name: "cut-link", Target: PortTarget, inject: cutLinks, prepare: enableLinkProxies,
			Summary: "drop BGP, BFD and packets on the link until healed"},
		FaultKind{Name: "flap-link", ValueName: "OUTAGE[-OUTAGE]", Target: PortTarget, inject: flapLinks, prepare: enableLinkProxies,
			Summary: "cut the link for a duration in this range, once in every period (default 1s), until healed",
			validate: func(fault Fault, _ *topology.Router) error {
				_, _, err := fault.getOutageRange()
				return err
			}},
	)
}

func enableLinkProxies(fault Fault, network *topology.Topology, router *topology.Router) error {
	ports, err := fault.Target.SelectLinks(router)
	for _, port := range ports {
		if port.Link != nil {
			network.File.Links[slices.Index(network.Links, port.Link)].Proxied = true
		}
	}
	return err
}

func (f Fault) getDirection() string {
	if f.OneWay {
		return "->"
	}
	return "<->"
}

// impairPaths applies impairment to proxied paths, each a sender and a receiver, until the fault heals.
func (i *injection) impairPaths(paths [][2]string, impairment launcher.Impairment) error {
	var impairments []launcher.Impairment
	for _, path := range paths {
		impairment.From, impairment.To = path[0], path[1]
		if impairments = append(impairments, impairment); !i.OneWay {
			impairment.From, impairment.To = path[1], path[0]
			impairments = append(impairments, impairment)
		}
	}
	heal, err := i.lab.launcher.Impair(impairments)
	if err == nil {
		i.addRepair(heal)
	}
	return err
}

func cutLinks(_ context.Context, i *injection) error {
	ports, err := i.Target.SelectLinks(i.router.Router)
	if err != nil {
		return err
	}
	var paths [][2]string
	for _, port := range ports {
		i.recordLastingEffect(record.Fault{
			Kind: record.LinkCut, Port: port.Name, Description: fmt.Sprintf("cut link %s %s", i.getDirection(), port.Name),
		})
		switch {
		case port.Link != nil:
			paths = append(paths, [2]string{i.router.Name, port.Name})
		case i.OneWay:
			return fmt.Errorf("one_way needs a link between two routers, and %s is an emulated neighbor", port.Name)
		default:
			i.addRepair(func() error { return i.lab.setNeighborCut(port.Neighbor, false) })
			if err := i.lab.setNeighborCut(port.Neighbor, true); err != nil {
				return err
			}
		}
	}
	return i.impairPaths(paths, launcher.Impairment{DropsDatagrams: true, WithholdsStreams: true})
}

func (f Fault) getFlapPeriod() time.Duration { return cmp.Or(f.Every, defaultFlapPeriod) }

func (f Fault) getOutageRange() (minimum, maximum time.Duration, err error) {
	first, last, _ := strings.Cut(strings.ReplaceAll(f.Value, " ", ""), "-")
	minimum, minimumErr := time.ParseDuration(first)
	maximum, maximumErr := time.ParseDuration(cmp.Or(last, first))
	if minimumErr != nil || maximumErr != nil || minimum <= 0 || minimum > maximum || maximum >= f.getFlapPeriod() {
		err = fmt.Errorf("value %q of fault %s is not a duration or a range, such as 100ms-350ms, above 0 and below the period of %v",
			f.Value, f.Kind, f.getFlapPeriod())
	}
	return minimum, maximum, err
}

// flapLinks draws the same outages for every router of the target, as when their machine stalls.
func flapLinks(ctx context.Context, i *injection) error {
	minimum, maximum, err := i.getOutageRange()
	if err != nil {
		return err
	}
	random, outage := rand.New(rand.NewPCG(i.lab.options.Seed, 0)), i.newPart()
	if err := cutLinks(ctx, outage); err != nil {
		return errors.Join(err, outage.heal())
	}
	i.start = outage.start
	stop := i.lab.runInBackground(func(ctx context.Context) error {
		for start := i.start.Add(i.getFlapPeriod()); ; start = start.Add(i.getFlapPeriod()) {
			sleepErr := wait.Sleep(ctx, minimum+time.Duration(random.Int64N(int64(maximum-minimum)+1)))
			if err := errors.Join(sleepErr, outage.heal(), wait.Sleep(ctx, time.Until(start))); err != nil {
				return err
			}
			outage = i.newPart()
			if err := cutLinks(ctx, outage); err != nil {
				return err
			}
		}
	})
	i.addRepair(func() error {
		stop()
		return outage.heal()
	})
	return nil
}
