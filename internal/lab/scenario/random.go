package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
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
	// Faults holds glob patterns for the names of basicFaults and extendedFaults. It defaults to basicFaults.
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
	// drawnDuration stands for a random duration in a template.
	drawnDuration = time.Second
)

// basicFaults are templates. A target or peer may be a placeholder of expandPlaceholder,
// and a value or file lists alternatives. A new entry would change every seeded schedule.
var basicFaults = map[string]runner.Fault{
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

const fileDamages = "missing|truncated|flipped"

// extendedFaults are the templates that Random.Faults must name.
var extendedFaults = map[string]runner.Fault{
	"block-log":           {Kind: "block-log", Duration: drawnDuration},
	"hang-disk-active":    {Kind: "hang-disk", Target: "active", Duration: drawnDuration},
	"hang-disk-standby":   {Kind: "hang-disk", Target: "standby", Duration: drawnDuration},
	"hang-disk-card":      {Kind: "hang-disk", Target: "CARD", Duration: drawnDuration},
	"descriptors-active":  {Kind: "limit-descriptors", Target: "active", Duration: drawnDuration},
	"descriptors-standby": {Kind: "limit-descriptors", Target: "standby", Duration: drawnDuration},
	"descriptors-card":    {Kind: "limit-descriptors", Target: "CARD", Duration: drawnDuration},
	"half-open-fib":       {Kind: "half-open-fabric", Target: "CARD", Peer: "active", Value: string(fabric.ServiceCardControl), Duration: drawnDuration},
	"half-open-standby":   {Kind: "half-open-fabric", Target: "standby", Duration: drawnDuration},
	"slow-card":           {Kind: "slow-fabric", Target: "CARD", Value: "20000", Duration: drawnDuration},
	"slow-standby":        {Kind: "slow-fabric", Target: "standby", Value: "20000", Duration: drawnDuration},
	"cut-to-standby":      {Kind: "cut-fabric", Target: "cards", Peer: "standby", OneWay: true, Duration: drawnDuration},
	"cut-from-standby":    {Kind: "cut-fabric", Target: "standby", OneWay: true, Duration: drawnDuration},
	"flap-link":           {Kind: "flap-link", Target: "LOCAL_PORT", Value: "100ms-350ms", Every: 500 * time.Millisecond, Duration: drawnDuration},
	"file-active":         {Kind: "disk", Target: "active", Value: fileDamages, File: "vote|snapshot|config"},
	"file-standby":        {Kind: "disk", Target: "standby", Value: fileDamages, File: "vote|snapshot|config"},
	"file-processors":     {Kind: "disk", Target: "processors", Value: fileDamages, File: "vote|obsolete-config"},
	"file-card":           {Kind: "disk", Target: "CARD", Value: fileDamages, File: "vote"},
}

// selectTemplates returns the templates that Faults selects, in the order of its patterns and then by name.
func (r *Random) selectTemplates() (templates []runner.Fault, err error) {
	candidates, patterns := maps.Clone(basicFaults), r.Faults
	if len(patterns) == 0 {
		patterns = []string{"*"}
	} else {
		maps.Copy(candidates, extendedFaults)
	}
	names := slices.Sorted(maps.Keys(candidates))
	for _, pattern := range patterns {
		previousCount := len(templates)
		for _, name := range names {
			if matches, _ := path.Match(pattern, name); matches { // A malformed pattern matches nothing.
				templates = append(templates, candidates[name])
			}
		}
		if len(templates) == previousCount {
			return nil, fmt.Errorf("random fault %q is not one of %s", pattern, strings.Join(names, ", "))
		}
	}
	return templates, nil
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
			near, far := link.GetEnds(router)
			canBeCut := link.Kind.HasPort() && far.Router.Machine == router.Machine
			if name == "PORT" && link.Kind.HasSession() || name == "LOCAL_PORT" && canBeCut {
				parts = append(parts, near.Port)
			}
		}
	default:
		parts = []string{name}
	}
	return parts
}

// getTemplates returns the selected templates that apply to router.
func (r *Random) getTemplates(router *topology.Router) []runner.Fault {
	templates, _ := r.selectTemplates() // validate reports the error.
	return slices.DeleteFunc(templates, func(template runner.Fault) bool { return len(expandPlaceholder(string(template.Target), router)) == 0 })
}

func (r *Random) validate(v *validator, routers []*topology.Router) error {
	if r.Count < 1 || r.Concurrency < 0 || r.Concurrency > len(routers) || r.RoundsPerDump < 0 {
		return fmt.Errorf("count %d and rounds_per_dump %d must be positive, and concurrency %d between 1 and the %d routers",
			r.Count, r.RoundsPerDump, r.Concurrency, len(routers))
	}
	if _, err := r.selectTemplates(); err != nil {
		return err
	}
	for _, router := range routers {
		templates := r.getTemplates(router)
		if len(templates) == 0 {
			return fmt.Errorf("none of the faults %v applies to router %s", r.Faults, router.Name)
		}
		for _, template := range templates {
			example := drawVariant(rand.New(rand.NewPCG(0, 0)), template, router)
			example.Target = runner.Target("/" + strings.Join(expandPlaceholder(string(template.Target), router), ",")).WithRouters(router)
			if err := v.validateFault(example); err != nil {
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
	return drawVariant(random, drawElement(random, r.getTemplates(router)), router)
}

// drawVariant resolves the placeholders and alternatives of the template fault.
func drawVariant(random *rand.Rand, fault runner.Fault, router *topology.Router) runner.Fault {
	fault.Target = runner.Target("/" + drawElement(random, expandPlaceholder(string(fault.Target), router))).WithRouters(router)
	fault.Peer = drawElement(random, expandPlaceholder(fault.Peer, router))
	fault.Value = drawElement(random, strings.Split(fault.Value, "|"))
	if fault.File != "" {
		fault.File = drawElement(random, strings.Split(fault.File, "|"))
	}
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
