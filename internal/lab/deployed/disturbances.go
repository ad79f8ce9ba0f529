package deployed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/platform/wait"
)

const (
	maxNeighborDowntime = 500 * time.Millisecond
	commitRetryInterval = 50 * time.Millisecond
	commitTimeout       = 2 * time.Minute
)

// DisturbanceCounts says how often each kind of disturbance happened.
type DisturbanceCounts struct {
	LinkChangeCount, SessionEndCount, MetricChangeCount, CommitCount int
}

// Disturb cuts and restores links, ends sessions, changes a metric and commits policies at seeded
// random times, until ctx ends. It then restores all links. None of this changes a stable route's exit.
func (n *Network) Disturb(ctx context.Context) (counts DisturbanceCounts, err error) {
	group, ctx := errgroup.WithContext(ctx)
	for index, kind := range []struct {
		meanInterval time.Duration
		count        *int
		apply        func(context.Context, *rand.Rand) (hasApplied bool, err error)
	}{
		{2 * time.Second, &counts.LinkChangeCount, n.toggleLink},
		{500 * time.Millisecond, &counts.SessionEndCount, n.endSession},
		{500 * time.Millisecond, &counts.MetricChangeCount, n.changeMetric},
		{2 * time.Second, &counts.CommitCount, n.changePolicy},
	} {
		random := rand.New(rand.NewPCG(n.Universe.Spec.Seed, uint64(index)))
		group.Go(func() error {
			for wait.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(kind.meanInterval))) == nil {
				hasApplied, err := kind.apply(context.WithoutCancel(ctx), random)
				if err != nil {
					return err
				}
				if hasApplied {
					*kind.count++
				}
			}
			return nil
		})
	}
	err = group.Wait()
	for _, restored := range n.links {
		if restored.isCut {
			err = errors.Join(err, restored.toggle())
		}
	}
	return counts, err
}

// toggle changes the reflector's device, so the edge router loses or gains the carrier.
func (l *link) toggle() error {
	if l.isCut = !l.isCut; !l.isCut {
		l.restoreCount.Add(1)
	}
	return l.ends[1].Namespace.SetDeviceState(l.name, !l.isCut)
}

func (n *Network) toggleLink(_ context.Context, random *rand.Rand) (bool, error) {
	unstable := slices.DeleteFunc(slices.Clone(n.links), func(candidate *link) bool { return !candidate.isUnstable })
	return true, unstable[random.IntN(len(unstable))].toggle()
}

// endSession resets an unstable neighbor, restarts it or cuts its link. The session may still be in its table transfer.
func (n *Network) endSession(ctx context.Context, random *rand.Rand) (bool, error) {
	unstable := slices.DeleteFunc(slices.Clone(n.neighbors), func(candidate *neighbor) bool { return !candidate.isUnstable })
	position, choice := random.IntN(len(unstable)), random.IntN(4)
	chosen, downtime := unstable[position], time.Duration(random.Int64N(int64(maxNeighborDowntime)))
	if !chosen.speaker.GetStatus().Established || !n.probes.IsBFDUp(chosen.index) {
		return false, nil
	}
	switch {
	case choice == 0 && position < len(unstable)/2: // A link that keeps failing is held down, so the other sessions keep theirs.
		n.evidence.addLinkCut(chosen.index, record.Now())
		device := chosen.getDeviceName()
		return true, errors.Join(chosen.router.Namespace.SetDeviceState(device, false),
			wait.Sleep(ctx, maxNeighborDowntime+downtime), chosen.router.Namespace.SetDeviceState(device, true))
	case choice == 1:
		chosen.speaker.Restart(downtime)
	default:
		chosen.speaker.Reset(choice == 2)
	}
	return true, nil
}

// changeMetric makes a reflector flood an LSP. The link between the reflectors carries no probes.
func (n *Network) changeMetric(ctx context.Context, random *rand.Rand) (bool, error) {
	reflector := n.getReflectors()[random.IntN(2)]
	circuit := reflector.settings.Interfaces[0].ISIS
	circuit.Metric = defaultMetric + (circuit.Metric+1)%defaultMetric
	return true, reflector.commit(ctx)
}

// changePolicy changes an attribute that no decision uses: of every export, or of the first neighbor's routes.
func (n *Network) changePolicy(ctx context.Context, random *rand.Rand) (bool, error) {
	edge, first := n.getEdge(), n.neighbors[0]
	name := string([]config.PolicyChain{first.Export, first.Import}[random.IntN(2)])
	original, isDefined := n.options.Topology.Policies[name]
	if !isDefined {
		return false, nil
	}
	tag := config.Term{Set: config.Set{AddCommunities: []config.Community{64510<<16 | config.Community(random.IntN(1<<16))}}}
	edge.settings.Policies[name] = slices.Concat(config.Policy{tag}, original)
	return true, edge.commit(ctx)
}

// commit repeats one request until it is acknowledged, since a router without a standby refuses it.
func (r *router) commit(ctx context.Context) error {
	text, err := config.Marshal(&r.settings)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	request := api.CommitRequest{RequestID: fmt.Sprint("disturbance-", time.Now().UnixNano()), Text: string(text)}
	err = wait.Poll(ctx, commitRetryInterval, func() error {
		_, err := r.Client.Commit(ctx, request)
		return err
	})
	if err != nil {
		return fmt.Errorf("commit on %s: %w", r.Name, err)
	}
	return nil
}
