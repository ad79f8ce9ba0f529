package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/wait"
)

// Random draws faults from the seed, in rounds. A round injects one fault into
// each of several routers at once, and lasts until the network has recovered.
type Random struct {
	Count int `yaml:"count"`
	// Concurrency is the number of faults in a round. It defaults to 1.
	Concurrency int `yaml:"concurrency,omitempty"`
	// Faults names entries of randomFaults. It defaults to all.
	Faults []string `yaml:"faults,omitempty"`
	// RoundsPerDump is the number of rounds between two dumps. It defaults to 10.
	RoundsPerDump int `yaml:"rounds_per_dump,omitempty"`
}

const (
	defaultRoundsPerDump = 10
	// Durations lie on both sides of the fabric's 1 s heartbeat timeout.
	minimumFaultDuration = 200 * time.Millisecond
	maximumFaultDuration = 2 * time.Second
	// maximumFaultDelay spreads a round, so that faults also meet a recovery in progress.
	maximumFaultDelay = 300 * time.Millisecond
	// clockUncertaintyMargin follows a dump. On several machines the checker must
	// excuse the entries that a fault within the clocks' uncertainty could change.
	clockUncertaintyMargin = 50 * time.Millisecond
	// drawnDuration stands for a random duration in randomFaults.
	drawnDuration = time.Second
)

// randomFaults are templates. A target or peer may be a placeholder of
// expandPlaceholder, and a value lists alternatives.
var randomFaults = map[string]runner.Fault{
	"kill-active":      {Kind: "kill", Target: "active"},
	"kill-standby":     {Kind: "kill", Target: "standby"},
	"kill-processors":  {Kind: "kill", Target: "processors", Duration: drawnDuration},
	"kill-card":        {Kind: "kill", Target: "CARD"},
	"kill-supervisor":  {Kind: "kill", Target: "supervisor", Duration: drawnDuration},
	"pause-active":     {Kind: "pause", Target: "active", Duration: drawnDuration},
	"pause-standby":    {Kind: "pause", Target: "standby", Duration: drawnDuration},
	"pause-card":       {Kind: "pause", Target: "CARD", Duration: drawnDuration},
	"switchover":       {Kind: "switchover"},
	"isolate-active":   {Kind: "cut-fabric", Target: "active", Duration: drawnDuration},
	"isolate-card":     {Kind: "cut-fabric", Target: "CARD", Duration: drawnDuration},
	"cut-processors":   {Kind: "cut-fabric", Target: "active", Peer: "standby", Duration: drawnDuration},
	"cut-to-card":      {Kind: "cut-fabric", Target: "active", Peer: "CARD", OneWay: true, Duration: drawnDuration},
	"cut-from-card":    {Kind: "cut-fabric", Target: "CARD", Peer: "active", OneWay: true, Duration: drawnDuration},
	"cut-link":         {Kind: "cut-link", Target: "LOCAL_PORT", Duration: drawnDuration},
	"disk-active":      {Kind: "disk", Target: "active", Value: "old|empty|corrupt"},
	"disk-standby":     {Kind: "disk", Target: "standby", Value: "old|empty|corrupt"},
	"disk-card":        {Kind: "disk", Target: "CARD", Value: "old|empty|corrupt"},
	"restart-neighbor": {Kind: "restart-neighbor", Target: "NEIGHBOR", Duration: drawnDuration},
	"reset-neighbor":   {Kind: "reset-neighbor", Target: "NEIGHBOR", Value: "graceful|hard"},
	"clear":            {Kind: "clear", Target: "PORT", Value: "soft|graceful|hard"},
}

func (r *Random) getFaultNames() []string {
	if len(r.Faults) > 0 {
		return r.Faults
	}
	return slices.Sorted(maps.Keys(randomFaults))
}

// expandPlaceholder returns the parts of router that name can stand for. A
// LOCAL_PORT does not lead to another machine, so the lab can cut its link.
func expandPlaceholder(name string, router *topology.Router) (parts []string) {
	switch name {
	case "CARD":
		for slot := range router.Config.Chassis.CardCount {
			parts = append(parts, fabric.CardMember(slot).String())
		}
	case "NEIGHBOR":
		for _, neighbor := range router.Neighbors {
			parts = append(parts, neighbor.Port)
		}
	case "PORT", "LOCAL_PORT":
		parts = expandPlaceholder("NEIGHBOR", router)
		for _, link := range router.Links {
			if near, far := link.GetEnds(router); name == "PORT" || far.Router.Machine == router.Machine {
				parts = append(parts, near.Port)
			}
		}
	default:
		parts = []string{name}
	}
	return parts
}

// getTemplates returns the selected templates that apply to router.
func (r *Random) getTemplates(router *topology.Router) (templates []runner.Fault) {
	for _, name := range r.getFaultNames() {
		if template := randomFaults[name]; len(expandPlaceholder(string(template.Target), router)) > 0 {
			templates = append(templates, template)
		}
	}
	return templates
}

func (r *Random) validate(v *validator, routers []*topology.Router) error {
	if r.Count < 1 || r.Concurrency < 0 || r.Concurrency > len(routers) || r.RoundsPerDump < 0 {
		return fmt.Errorf("count %d and rounds_per_dump %d must be positive, and concurrency %d between 1 and the %d routers",
			r.Count, r.RoundsPerDump, r.Concurrency, len(routers))
	}
	for _, name := range r.Faults {
		if _, exists := randomFaults[name]; !exists {
			return fmt.Errorf("random fault %q is not one of %s", name, strings.Join(new(Random).getFaultNames(), ", "))
		}
	}
	for _, router := range routers {
		templates := r.getTemplates(router)
		if len(templates) == 0 {
			return fmt.Errorf("none of the faults %v applies to router %s", r.Faults, router.Name)
		}
		for _, template := range templates {
			template.Target = runner.Target("/" + strings.Join(expandPlaceholder(string(template.Target), router), ",")).WithRouters(router)
			if err := template.EnableProxies(v.network); err != nil {
				return err
			}
		}
	}
	return nil
}

func drawElement[T any](random *rand.Rand, candidates []T) T {
	return candidates[random.IntN(len(candidates))]
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return (minimum + time.Duration(random.Int64N(int64(maximum-minimum)))).Round(time.Millisecond)
}

func (r *Random) drawFault(random *rand.Rand, router *topology.Router) runner.Fault {
	fault := drawElement(random, r.getTemplates(router))
	fault.Target = runner.Target("/" + drawElement(random, expandPlaceholder(string(fault.Target), router))).WithRouters(router)
	fault.Peer = drawElement(random, expandPlaceholder(fault.Peer, router))
	fault.Value = drawElement(random, strings.Split(fault.Value, "|"))
	if fault.Duration == drawnDuration {
		fault.Duration = drawDuration(random, minimumFaultDuration, maximumFaultDuration)
	}
	return fault
}

func (r *execution) injectRandomFaults(ctx context.Context, spec *Random, routers []*topology.Router) error {
	for round, doneCount := 1, 0; doneCount < spec.Count; round++ {
		selected := r.drawRouters(routers, min(max(1, spec.Concurrency), spec.Count-doneCount))
		r.lab.Logf("round %d: faults %d to %d of %d", round, doneCount+1, doneCount+len(selected), spec.Count)
		doneCount += len(selected)
		failures := make([]error, len(selected))
		var group sync.WaitGroup
		for index, router := range selected {
			fault, delay := spec.drawFault(r.random, router), drawDuration(r.random, 0, maximumFaultDelay)
			group.Go(func() { failures[index] = r.injectAndHeal(ctx, router, fault, delay) })
		}
		group.Wait()
		if err := errors.Join(failures...); err != nil {
			return err
		}
		if err := r.lab.WaitUntilRecovered(ctx, 0); err != nil {
			return err
		}
		if round%cmp.Or(spec.RoundsPerDump, defaultRoundsPerDump) == 0 {
			if err := r.dumpConvergedTables(ctx); err != nil {
				return err
			}
			time.Sleep(clockUncertaintyMargin)
		}
	}
	return nil
}

func (r *execution) injectAndHeal(ctx context.Context, router *topology.Router, fault runner.Fault, delay time.Duration) error {
	if err := wait.Sleep(ctx, delay); err != nil {
		return err
	}
	if _, err := r.lab.Inject(ctx, fault); err != nil {
		return err
	}
	if err := wait.Sleep(ctx, fault.Duration); err != nil {
		return err
	}
	_, err := r.lab.Inject(ctx, runner.Fault{Kind: "heal", Target: runner.Target(router.Name)})
	return err
}
