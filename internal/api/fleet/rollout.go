package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/platform/wait"
)

const (
	// checkConcurrency is the number of routers that are checked at once before the first change.
	checkConcurrency = 64
	// requestTimeout bounds one query, and stepTimeout one call of a Change.
	requestTimeout = 10 * time.Second
	stepTimeout    = 15 * time.Minute
	healthInterval = 500 * time.Millisecond
	// maximumListedCount bounds the lists in an error.
	maximumListedCount = 10
)

// Change is what a rollout does to each router. Every method may be repeated, also by a later process.
type Change interface {
	// Plan changes nothing. origin is that of an earlier attempt, which may have taken effect, or "".
	Plan(ctx context.Context, router Target, origin string) (Plan, error)
	// Apply makes the change to a router that was in the state origin.
	Apply(ctx context.Context, router Target, origin string) error
	// Keep follows an Apply after which the router is no worse.
	Keep(ctx context.Context, router Target, origin string) error
	// Undo returns the router to origin, whether or not Apply has taken effect. It fails if that would undo another change too.
	Undo(ctx context.Context, router Target, origin string) error
}

// Target is a router with its client.
type Target struct {
	Name string
	*api.Client
}

// Plan is the effect that a Change would have on one router.
type Plan struct {
	// Origin is the current state of the router, or the one before an earlier attempt that has taken
	// effect. It is empty if the router needs no change.
	Origin  string
	Summary string
	// IsDisruptive is set if the router is expected to get worse for a while.
	IsDisruptive bool
	// Warnings do not stop the rollout.
	Warnings []string
}

// Options set the pace of a rollout, and what counts as worse.
type Options struct {
	// The first CanaryCount routers change one at a time, and the others BatchSize at a time.
	CanaryCount int `json:"canary_count"`
	BatchSize   int `json:"batch_size"`
	// Wait is the time from a change until the router is judged. After a disruptive one it has RecoveryTimeout more to recover.
	Wait            time.Duration `json:"wait_nanoseconds"`
	RecoveryTimeout time.Duration `json:"recovery_timeout_nanoseconds"`
	// MaxRouteLoss is in percent.
	MaxRouteLoss float64 `json:"max_route_loss"`
}

// Rollout applies the change of a Record to routers, and saves the Record before and after each step.
type Rollout struct {
	Record *Record
	Path   string
	// Routers may be a part of those in Record. The others stay as they are.
	Routers []Router
	// Report gets one line for each step, from one goroutine at a time.
	Report func(line string)

	mutex sync.Mutex
}

// NewRecord returns the record of a rollout that has changed none of routers.
func NewRecord(routers []Router, options Options) *Record {
	record := &Record{StartedAt: time.Now(), Options: options}
	for _, router := range routers {
		record.Routers = append(record.Routers, Progress{Name: router.Name, Phase: PhasePending})
	}
	return record
}

// step is one router's part of a Rollout. Its goroutine alone writes progress, under Rollout.mutex.
type step struct {
	router   Router
	progress *Progress
	plan     Plan
	// err is the result of the last runSteps.
	err error
}

func (r *Rollout) listSteps(isIncluded func(*Progress) bool) (steps []*step) {
	routers := map[string]Router{}
	for _, router := range r.Routers {
		routers[router.Name] = router
	}
	for index := range r.Record.Routers {
		progress := &r.Record.Routers[index]
		if router, isSelected := routers[progress.Name]; isSelected && isIncluded(progress) {
			steps = append(steps, &step{router: router, progress: progress})
		}
	}
	return steps
}

// runSteps returns the errors of all steps, each with the name of its router.
func runSteps(steps []*step, concurrency int, run func(*step, Target) error) error {
	failures := make([]error, len(steps))
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index, s := range steps {
		group.Go(func() error {
			if s.err = s.router.useClient(func(client *api.Client) error { return run(s, Target{s.router.Name, client}) }); s.err != nil {
				failures[index] = fmt.Errorf("%s: %w", s.router.Name, s.err)
			}
			return nil
		})
	}
	_ = group.Wait() // failures has the errors.
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if omittedCount := len(failures) - maximumListedCount; omittedCount > 0 {
		failures = append(failures[:maximumListedCount], fmt.Errorf("%d more routers", omittedCount))
	}
	return errors.Join(failures...)
}

// check plans the change for every unfinished router, and returns the steps of those that need it.
func (r *Rollout) check(ctx context.Context) ([]*step, error) {
	steps := r.listSteps(func(p *Progress) bool { return !p.isFinished() })
	err := runSteps(steps, checkConcurrency, func(s *step, router Target) error {
		health, err := getHealth(ctx, router)
		if err == nil {
			s.plan, err = r.plan(ctx, s, router)
		}
		if err == nil && s.plan.Origin != "" && !health.StandbySynchronized {
			return fmt.Errorf("it has no standby: %s", health.Reason)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("the check has failed, so no router was changed (--exclude leaves routers out):\n%w", err)
	}
	r.reportWarnings(steps)
	return slices.DeleteFunc(steps, func(s *step) bool {
		if s.plan.Origin == "" {
			*s.progress = Progress{Name: s.router.Name, Phase: PhaseUnchanged}
		}
		return s.plan.Origin == ""
	}), nil
}

// reportWarnings reports each distinct warning of the plans once.
func (r *Rollout) reportWarnings(steps []*step) {
	routerNames := map[string][]string{}
	for _, s := range steps {
		for _, warning := range s.plan.Warnings {
			routerNames[warning] = append(routerNames[warning], s.router.Name)
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(routerNames)) {
		names := routerNames[warning]
		r.Report(fmt.Sprintf("Warning on %d of %d routers, such as %s: %s", len(names), len(steps), names[0], warning))
	}
}

func (r *Rollout) plan(ctx context.Context, s *step, router Target) (Plan, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return r.Record.getChange().Plan(ctx, router, s.progress.Origin)
}

// Preview reports what Run would do, and changes nothing.
func (r *Rollout) Preview(ctx context.Context) error {
	steps, err := r.check(ctx)
	for _, s := range steps {
		r.Report(fmt.Sprintf("%s: %s", s.router.Name, s.plan.Summary))
	}
	return err
}

// Run checks all routers, and then changes them. It starts no further router after one has failed or got
// worse, and undoes the change of that one.
func (r *Rollout) Run(ctx context.Context) error {
	if r.Record.IsReversed {
		return errors.New("the rollout has been rolled back, so it cannot be resumed")
	}
	steps, err := r.check(ctx)
	if err != nil {
		return err
	}
	options := r.Record.Options
	r.Report(fmt.Sprintf("%d of %d routers need the change", len(steps), len(r.Record.Routers)))
	for len(steps) > 0 {
		size := min(options.BatchSize, len(steps))
		if r.Record.CountPhases()[PhaseChanged] < options.CanaryCount {
			size = 1
		}
		if err := runSteps(steps[:size], size, func(s *step, router Target) error { return r.changeRouter(ctx, s, router) }); err != nil {
			for _, s := range steps[:size] {
				if s.err != nil && s.progress.Phase != PhaseRolledBack {
					s.progress.Problem = s.err.Error()
				}
			}
			return errors.Join(fmt.Errorf("the rollout has stopped:\n%w", err), r.saveIfEffective())
		}
		steps = steps[size:]
	}
	return r.saveIfEffective()
}

// saveIfEffective lets a rollout without any effect leave the record of the previous one, which can still be rolled back.
func (r *Rollout) saveIfEffective() error {
	if slices.ContainsFunc(r.Record.Routers, func(p Progress) bool { return p.mayHaveChange() }) {
		return r.Record.save(r.Path)
	}
	return nil
}

// update saves the progress of s, and reports text.
func (r *Rollout) update(s *step, progress Progress, text string) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*s.progress = progress
	counts := r.Record.CountPhases()
	r.Report(fmt.Sprintf("[%d/%d] %s: %s", counts[PhaseChanged]+counts[PhaseUnchanged], len(r.Record.Routers), s.router.Name, text))
	return r.Record.save(r.Path)
}

func (r *Rollout) changeRouter(ctx context.Context, s *step, router Target) error {
	// The first plan may be an hour old.
	plan, err := r.plan(ctx, s, router)
	if err != nil {
		return err
	} else if plan.Origin == "" {
		return r.update(s, Progress{Name: router.Name, Phase: PhaseUnchanged}, "needs no change")
	}
	progress := *s.progress
	if progress.Phase != PhaseChanging || progress.Origin != plan.Origin {
		baseline, err := getHealth(ctx, router)
		if err != nil {
			return err
		}
		progress = Progress{
			Name: router.Name, Phase: PhaseChanging, Origin: plan.Origin, Baseline: &baseline, IsDisruptive: plan.IsDisruptive,
		}
	}
	if err := r.update(s, progress, plan.Summary); err != nil {
		return err
	}
	change := r.Record.getChange()
	if err = callChange(ctx, change.Apply, router, progress); err == nil {
		err = r.verify(ctx, router, progress)
	}
	if err == nil {
		err = callChange(ctx, change.Keep, router, progress)
	}
	switch {
	case err == nil:
		return r.update(s, Progress{Name: router.Name, Phase: PhaseChanged, Origin: progress.Origin}, "done")
	case ctx.Err() != nil:
		return errors.New("interrupted")
	}
	progress.Problem = err.Error()
	return errors.Join(err, r.undo(ctx, s, router, progress))
}

func callChange(ctx context.Context, method func(context.Context, Target, string) error, router Target, progress Progress) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	return method(ctx, router, progress.Origin)
}

// remainderError is the result of a Change.Undo that has done all it can, and says what has stayed.
type remainderError string

func (e remainderError) Error() string { return string(e) }

func (r *Rollout) undo(ctx context.Context, s *step, router Target, progress Progress) error {
	err := callChange(ctx, r.Record.getChange().Undo, router, progress)
	if _, hasRemainder := errors.AsType[remainderError](err); hasRemainder {
		err = fmt.Errorf("it was rolled back, but %w", err)
		problem := strings.TrimPrefix(progress.Problem+"; "+err.Error(), "; ")
		return errors.Join(err, r.update(s, Progress{Name: router.Name, Phase: PhaseRolledBack, Problem: problem}, "rolled back in part"))
	} else if err != nil {
		return errors.Join(fmt.Errorf("it was not rolled back: %w", err), r.update(s, progress, "not rolled back"))
	}
	return r.update(s, Progress{Name: router.Name, Phase: PhaseRolledBack, Problem: progress.Problem}, "rolled back")
}

func getHealth(ctx context.Context, router Target) (api.Health, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return router.GetHealth(ctx)
}

// verify returns an error if the router is worse than its baseline. Any router may be so for minimumTolerance,
// as while it protects a new session.
func (r *Rollout) verify(ctx context.Context, router Target, progress Progress) error {
	const minimumTolerance = 3 * time.Second
	options := r.Record.Options
	deadline := time.Now().Add(options.Wait + minimumTolerance)
	if progress.IsDisruptive {
		deadline = deadline.Add(options.RecoveryTimeout)
	}
	for delay := options.Wait; wait.Sleep(ctx, delay) == nil; delay = healthInterval {
		health, err := getHealth(ctx, router)
		if err == nil {
			regressions := listRegressions(progress.Baseline, &health, options.MaxRouteLoss)
			if len(regressions) == 0 {
				return nil
			}
			err = errors.New(strings.Join(regressions[:min(len(regressions), maximumListedCount)], "; "))
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("it got worse: %w", err)
		}
	}
	return ctx.Err()
}

// RollBack undoes the change of every router that may have it, the latest first. One that fails does not stop the others.
func (r *Rollout) RollBack(ctx context.Context) error {
	r.Record.IsReversed = true
	if err := r.Record.save(r.Path); err != nil {
		return err
	}
	steps := r.listSteps((*Progress).mayHaveChange)
	slices.Reverse(steps)
	return runSteps(steps, r.Record.Options.BatchSize, func(s *step, router Target) error { return r.undo(ctx, s, router, *s.progress) })
}
