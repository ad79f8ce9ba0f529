package scenario

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/runner"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/wait"
)

const (
	queryTimeout       = 5 * time.Second
	throughoutInterval = 50 * time.Millisecond
)

// execution executes steps. Each branch of a parallel step has its own.
type execution struct {
	lab    *runner.Lab
	random *rand.Rand
	// saved maps a name to a []reading, and churnRates a *runner.Router to an int.
	saved, churnRates *sync.Map
}

func (r *execution) runSteps(ctx context.Context, path string, steps []Step, scope []*topology.Router) error {
	for index, step := range steps {
		if err := r.runStep(ctx, fmt.Sprintf("%s[%d]", path, index), step, scope); err != nil {
			return err
		}
	}
	return nil
}

func (r *execution) runStep(ctx context.Context, path string, step Step, scope []*topology.Router) error {
	switch {
	case !step.Mode.includes(r.lab.Topology.File.HasNonstopRouting()):
		return nil
	case step.Steps != nil:
		return r.runBlock(ctx, path, step, scope)
	case step.Parallel != nil:
		group, ctx := errgroup.WithContext(ctx)
		for index, branchStep := range step.Parallel {
			branch := *r
			branch.random = rand.New(rand.NewPCG(r.random.Uint64(), 0))
			group.Go(func() error {
				return branch.runStep(ctx, fmt.Sprintf("%s.parallel[%d]", path, index), branchStep, scope)
			})
		}
		return group.Wait()
	}
	err := r.lab.WaitForMachines(ctx, path)
	if err == nil {
		err = r.runAction(ctx, step, scope)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (r *execution) runBlock(ctx context.Context, path string, block Step, scope []*topology.Router) error {
	if block.Target == "" && scope != nil {
		block.Target = "$"
	}
	for range cmp.Or(block.Repeat, 1) {
		routers, err := r.selectRouters(block, scope)
		if err != nil {
			return err
		}
		for batch := range slices.Chunk(routers, cmp.Or(block.Batch, len(routers))) {
			if err := r.runSteps(ctx, path+".steps", block.Steps, batch); err != nil {
				return err
			}
		}
	}
	return nil
}

// selectRouters returns the step's routers on all machines.
func (r *execution) selectRouters(step Step, scope []*topology.Router) ([]*topology.Router, error) {
	target, err := bindTarget(step.Target, scope)
	if err != nil {
		return nil, err
	}
	routers, err := target.SelectRouters(r.lab.Topology)
	if step.Pick > 0 {
		routers = r.drawRouters(routers, step.Pick)
	}
	return routers, err
}

func (r *execution) drawRouters(routers []*topology.Router, count int) []*topology.Router {
	shuffled := slices.Clone(routers)
	r.random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
	return shuffled[:min(count, len(shuffled))]
}

func (r *execution) runAction(ctx context.Context, step Step, scope []*topology.Router) error {
	routers, err := r.selectRouters(step, scope)
	if err != nil {
		return err
	}
	hasTarget := step.Target != ""
	step.Target = step.Target.WithRouters(routers...)
	switch {
	case step.Kind != "":
		return r.injectFault(ctx, step)
	case step.Churn != nil:
		return r.setChurn(routers, *step.Churn)
	case strings.EqualFold(step.Wait, waitQuiet):
		return r.lab.WaitUntilQuiet(ctx, step.Timeout)
	case strings.EqualFold(step.Wait, waitProtected):
		return r.forEachLocalRouter(step.Target, func(router *runner.Router) error { return router.WaitUntilProtected(ctx, step.Timeout) })
	case step.Wait != "":
		return r.waitUntilRecovered(ctx, step, hasTarget)
	case strings.EqualFold(step.Dump, dumpConverged):
		return r.dumpConvergedTables(ctx)
	case step.Dump != "":
		return r.forEachLocalRouter(step.Target, func(router *runner.Router) error { return router.DumpTables(ctx, 0) })
	case step.Expect != "":
		return r.expectCondition(ctx, step)
	case step.Save != "":
		return r.saveValues(ctx, step)
	case step.Random != nil:
		return r.injectRandomFaults(ctx, step.Random, routers)
	case step.Detach:
		r.lab.Logf("machines continue independently")
		return r.lab.LeaveMachines(ctx)
	default:
		return wait.Sleep(ctx, step.Sleep)
	}
}

func (r *execution) forEachLocalRouter(target runner.Target, visit func(*runner.Router) error) error {
	routers, err := r.lab.SelectRouters(target)
	for _, router := range routers {
		if err := visit(router); err != nil {
			return err
		}
	}
	return err
}

func (r *execution) injectFault(ctx context.Context, step Step) error {
	_, err := r.lab.Inject(ctx, step.Fault)
	routers, _ := r.lab.SelectRouters(step.Target) // Inject reports a bad target.
	switch {
	case step.Error == "" || len(routers) == 0:
		return err
	case err == nil:
		return fmt.Errorf("%s succeeded, expected an error that matches %q", step.Kind, step.Error)
	case !regexp.MustCompile(step.Error).MatchString(err.Error()):
		return fmt.Errorf("expected an error that matches %q: %w", step.Error, err)
	}
	r.lab.Logf("as expected: %v", err)
	return nil
}

func (r *execution) waitUntilRecovered(ctx context.Context, step Step, hasTarget bool) error {
	if err := r.lab.WaitUntilTargetRecovered(ctx, step.Target, step.Timeout); err != nil {
		return err
	}
	if !hasTarget {
		step.Target = "network"
	}
	r.lab.Logf("%s recovered", step.Target)
	return nil
}

func (r *execution) setChurn(routers []*topology.Router, rate int) error {
	entries := make([]*topology.Router, len(routers))
	for index, router := range routers {
		entries[index] = findChurnEntry(router)
	}
	return r.forEachLocalRouter(runner.Target("").WithRouters(entries...), func(router *runner.Router) error {
		if previous, _ := r.churnRates.Swap(router, rate); previous != rate && (previous != nil || rate > 0) {
			r.lab.Logf("%s: churn of %d changes/s", router.Name, rate)
		}
		router.SetChurn(rate)
		return nil
	})
}

// findChurnEntry returns router if it has an emulated neighbor, and otherwise
// the first adjacent router that has one.
func findChurnEntry(router *topology.Router) *topology.Router {
	for _, link := range router.Links {
		if _, far := link.GetEnds(router); len(router.Neighbors) == 0 && len(far.Router.Neighbors) > 0 {
			return far.Router
		}
	}
	return router
}

// dumpConvergedTables suspends churn for the dump.
func (r *execution) dumpConvergedTables(ctx context.Context) error {
	if err := r.lab.DumpTables(ctx); err != nil {
		return err
	}
	for router, rate := range r.churnRates.Range {
		router.(*runner.Router).SetChurn(rate.(int))
	}
	return nil
}

func (r *execution) readValues(ctx context.Context, parsed query, target runner.Target) (readings []reading, err error) {
	err = r.forEachLocalRouter(target, func(router *runner.Router) error {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		defer cancel()
		added, err := parsed.read(ctx, router, target)
		readings = append(readings, added...)
		return err
	})
	return readings, err
}

func (r *execution) saveValues(ctx context.Context, step Step) error {
	parsed, err := parseQuery(step.Save)
	if err != nil {
		return err
	}
	readings, err := r.readValues(ctx, parsed, step.Target)
	r.saved.Store(step.As, readings)
	return err
}

func (r *execution) expectCondition(ctx context.Context, step Step) error {
	parsed, err := parseCondition(step.Expect)
	if err != nil {
		return err
	}
	stored, _ := r.saved.Load(parsed.savedName)
	saved, _ := stored.([]reading)
	check := func(ctx context.Context) error {
		readings, err := r.readValues(ctx, parsed.query, step.Target)
		if err != nil {
			return err
		}
		return parsed.check(readings, saved, step.Any)
	}
	err = wait.Retry(ctx, step.Within, check)
	for end := time.Now().Add(step.Throughout); err == nil && time.Now().Before(end); {
		if err = check(ctx); err == nil {
			err = wait.Sleep(ctx, throughoutInterval)
		}
	}
	if err == nil {
		r.lab.Logf("as expected: %s", step.Expect)
	}
	return err
}
