package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/wait"
)

// Fault describes one fault. docs/lab.md lists the kinds and their fields.
type Fault struct {
	Kind   string `yaml:"fault,omitempty"`
	Target Target `yaml:"target,omitempty"`
	// Duration, unless 0, is the time after which the fault heals by itself.
	Duration time.Duration `yaml:"for,omitempty"`
	// Value is the argument of the kinds that take one.
	Value string `yaml:"value,omitempty"`
	// Peer selects the processes at the other side of a fabric cut.
	Peer string `yaml:"peer,omitempty"`
	// OneWay limits a cut to the traffic that the target sends.
	OneWay bool `yaml:"one_way,omitempty"`
	// Every is the period of a flapping link.
	Every time.Duration `yaml:"every,omitempty"`
	// File is a key of stateFiles.
	File     string            `yaml:"file,omitempty"`
	Behavior workload.Behavior `yaml:"behavior,omitempty"`
	Config   ConfigChange      `yaml:"config,omitempty"`
	// Effect replaces the lab's own classification of the fault for the checker.
	Effect record.FaultKind `yaml:"effect,omitempty"`
	// SendSignal, if not nil, replaces syscall.Kill, so that a benchmark can act directly before and after the signal.
	SendSignal func(pid int, signal syscall.Signal) error `yaml:"-" json:"-"`
}

// TargetType says what the second half of a fault's Target selects.
type TargetType string

// The target types.
const (
	RouterTarget   TargetType = "ROUTER"
	ProcessTarget  TargetType = "ROUTER/PROCESS"
	PortTarget     TargetType = "ROUTER/PORT"
	NeighborTarget TargetType = "ROUTER/NEIGHBOR"
)

// FaultKind describes and implements one kind of fault. A new kind is a call of
// registerFaults in the init function of its file.
type FaultKind struct {
	Name    string
	Summary string
	Target  TargetType
	// Values, unless empty, lists the valid values of Fault.Value.
	Values []string
	// ValueName, unless empty, names a Fault.Value that is free text.
	ValueName string
	// validate, if not nil, checks the other fields before a lab starts.
	validate func(Fault, *topology.Router) error
	// prepare, if not nil, changes the topology file so that the fault can be injected into a router.
	prepare func(Fault, *topology.Topology, *topology.Router) error
	// inject applies the fault to one router of this machine.
	inject func(context.Context, *injection) error
}

var faultKinds = map[string]FaultKind{}

func registerFaults(kinds ...FaultKind) {
	for _, kind := range kinds {
		faultKinds[kind.Name] = kind
	}
}

// GetFaultKinds returns the kinds, sorted by name.
func GetFaultKinds() []FaultKind {
	return slices.SortedFunc(maps.Values(faultKinds), func(a, b FaultKind) int { return cmp.Compare(a.Name, b.Name) })
}

func getFaultKind(name string) (FaultKind, error) {
	kind, exists := faultKinds[strings.ToLower(name)]
	if !exists {
		return kind, fmt.Errorf("fault %q is not one of %s", name, strings.Join(slices.Sorted(maps.Keys(faultKinds)), ", "))
	}
	return kind, nil
}

var effects = []record.FaultKind{
	record.Takeover, record.ControlOutage, record.StandbyOutage, record.Redundant, record.CardOutage,
	record.LinkCut, record.NeighborFault, record.RouterOutage, record.Degradation,
}

// Validate checks the fault against a topology, with no lab running.
func (f Fault) Validate(network *topology.Topology) error {
	kind, err := getFaultKind(f.Kind)
	switch {
	case err != nil:
		return err
	case f.Target == "":
		return fmt.Errorf("fault %s needs a target, %s", kind.Name, kind.Target)
	case f.Duration < 0:
		return fmt.Errorf("duration %v is negative", f.Duration)
	case len(kind.Values) > 0 && !slices.Contains(kind.Values, strings.ToLower(f.Value)):
		return fmt.Errorf("value %q of fault %s is not one of %s", f.Value, kind.Name, strings.Join(kind.Values, ", "))
	case len(kind.Values) == 0 && kind.ValueName == "" && f.Value != "":
		return fmt.Errorf("fault %s takes no value, and %q is given", kind.Name, f.Value)
	case f.Effect != "" && !slices.Contains(effects, f.Effect):
		return fmt.Errorf("effect %q is not one of %v", f.Effect, effects)
	}
	routers, err := f.Target.SelectRouters(network)
	for _, router := range routers {
		switch kind.Target {
		case ProcessTarget:
			_, err = f.Target.resolveProcesses(router, 0)
		case PortTarget:
			_, err = f.Target.SelectPorts(router)
		case NeighborTarget:
			_, err = f.Target.SelectNeighbors(router)
		case RouterTarget:
			if _, parts := f.Target.Split(); parts != "" {
				err = fmt.Errorf("fault %s applies to whole routers, and target %q names a part of one", kind.Name, f.Target)
			}
		}
		if err == nil && kind.validate != nil {
			err = kind.validate(f, router)
		}
		if err != nil {
			break
		}
	}
	return err
}

// Prepare enables the proxies and log pipes that the fault needs, in the file from
// which network was expanded. The change applies when the file is expanded again.
func (f Fault) Prepare(network *topology.Topology) error {
	routers, err := f.Target.SelectRouters(network)
	for _, router := range routers {
		if prepare := faultKinds[strings.ToLower(f.Kind)].prepare; prepare != nil && err == nil {
			err = prepare(f, network, router)
		}
	}
	return err
}

// Inject applies fault to the selected routers of this machine, all at once. It
// returns the time just before the first effect, such as a signal.
func (l *Lab) Inject(ctx context.Context, fault Fault) (time.Time, error) {
	if err := fault.Validate(l.Topology); err != nil {
		return time.Time{}, err
	}
	fault.Kind = strings.ToLower(fault.Kind)
	kind := faultKinds[fault.Kind]
	if len(kind.Values) > 0 {
		fault.Value = strings.ToLower(fault.Value)
	}
	routers, err := l.SelectRouters(fault.Target)
	if err != nil {
		return time.Time{}, err
	}
	injections, failures := make([]*injection, len(routers)), make([]error, len(routers))
	var group sync.WaitGroup
	for index, router := range routers {
		injections[index] = &injection{Fault: fault, lab: l, router: router}
		group.Go(func() { failures[index] = injections[index].apply(ctx, kind) })
	}
	group.Wait()
	var first time.Time
	for _, applied := range injections {
		if first.IsZero() || !applied.start.IsZero() && applied.start.Before(first) {
			first = applied.start
		}
	}
	return first, errors.Join(failures...)
}

// injection is a Fault applied to one router.
type injection struct {
	Fault
	lab    *Lab
	router *Router
	start  time.Time
	// healTime is zero unless the fault heals by itself.
	healTime time.Time
	// respawnsAtOnce leaves a killed process to its supervisor, with no hold to wait for.
	respawnsAtOnce bool
	// When the fault heals, effectEnds run, and then repairs, last first.
	effectEnds []func()
	repairs    []func() error
	healOnce   sync.Once
}

// newPart returns an injection of the same fault that heals separately.
func (i *injection) newPart() *injection {
	return &injection{Fault: i.Fault, lab: i.lab, router: i.router}
}

func (i *injection) apply(ctx context.Context, kind FaultKind) error {
	if err := kind.inject(ctx, i); err != nil {
		return fmt.Errorf("%s %s: %w", i.Kind, i.Target.WithRouters(i.router.Router), errors.Join(err, i.heal()))
	}
	if len(i.repairs) == 0 && len(i.effectEnds) == 0 {
		return nil
	}
	if i.Duration > 0 {
		i.healTime = time.Now().Add(i.Duration)
	}
	i.router.mutex.Lock()
	i.router.injections = append(i.router.injections, i)
	i.router.mutex.Unlock()
	if i.Duration > 0 {
		i.lab.runInBackground(func(ctx context.Context) error {
			if err := wait.Sleep(ctx, i.Duration); err != nil {
				return err
			}
			i.lab.dumpMutex.RLock()
			defer i.lab.dumpMutex.RUnlock()
			return i.heal()
		})
	}
	return nil
}

// recordEffect tells the checker that effect starts now, so call it just
// before the action. The returned function records its end.
func (i *injection) recordEffect(effect record.Fault) (recordEnd func()) {
	now := time.Now()
	if effect.Start != 0 {
		now = effect.Start.ToTime()
	}
	if i.start.IsZero() {
		i.start = now
	}
	if i.Effect == record.Degradation && effect.Kind == record.CardOutage {
		effect.IsConfined, effect.ImpairedCards = true, effect.ImpairedCards.With(fabric.CardMember(effect.Card))
	} else if i.Effect != "" {
		effect.IsConfined, effect.ImpairedCards = false, 0
	}
	if i.Effect == record.Degradation {
		effect.Port = ""
	}
	effect.Start, effect.Kind = record.TimeOf(now), cmp.Or(i.Effect, effect.Kind)
	effect.NonstopRoutingReady = effect.NonstopRoutingReady && effect.Kind == record.Takeover
	return i.lab.recordFault(i.router, effect)
}

// recordLastingEffect is recordEffect for an effect that ends when the fault heals.
func (i *injection) recordLastingEffect(effect record.Fault) {
	i.effectEnds = append(i.effectEnds, i.recordEffect(effect))
}

// recordInstantEffect is recordEffect for an effect that needs no repair.
func (i *injection) recordInstantEffect(effect record.Fault) { i.recordEffect(effect)() }

func (i *injection) addRepair(repair func() error) { i.repairs = append(i.repairs, repair) }

// heal returns when the repairs are done, even if another goroutine runs them.
func (i *injection) heal() (err error) {
	i.healOnce.Do(func() {
		for _, recordEnd := range i.effectEnds {
			recordEnd()
		}
		for _, repair := range slices.Backward(i.repairs) {
			err = errors.Join(err, repair())
		}
		i.effectEnds, i.repairs = nil, nil
		i.router.mutex.Lock()
		defer i.router.mutex.Unlock()
		if index := slices.Index(i.router.injections, i); index >= 0 {
			i.router.injections = slices.Delete(i.router.injections, index, index+1)
			i.lab.Logf("%s: %s healed", i.router.Name, i.Kind)
		}
	})
	return err
}

func init() {
	registerFaults(FaultKind{
		Name: "heal", ValueName: "[KIND]", Target: RouterTarget,
		Summary: "end the router's lasting faults, or only those of one kind",
		validate: func(fault Fault, _ *topology.Router) error {
			_, err := getFaultKind(cmp.Or(fault.Value, fault.Kind))
			return err
		},
		inject: func(_ context.Context, i *injection) error { return i.router.healFaults(strings.ToLower(i.Value)) },
	})
}

// isAboutToHeal reports whether a timed fault ends within healLookahead.
func (r *Router) isAboutToHeal() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.ContainsFunc(r.injections, func(i *injection) bool { return !i.healTime.IsZero() && time.Until(i.healTime) < healLookahead })
}

// healFaults heals the faults of one kind, or all if kind is empty.
func (r *Router) healFaults(kind string) (err error) {
	r.mutex.Lock()
	injections := slices.Clone(r.injections)
	r.mutex.Unlock()
	for _, lasting := range slices.Backward(injections) {
		if kind == "" || lasting.Kind == kind {
			err = errors.Join(err, lasting.heal())
		}
	}
	return err
}
