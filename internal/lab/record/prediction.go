package record

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
)

// SetChurnHistory lets Save store the changes of a router's neighbors as their
// difference from a replay of history, which leaves little more than their times.
// Saving and loading then take as long as drawing the changes did.
func (r *Recorder) SetChurnHistory(router *topology.Router, history workload.History) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(history.Calls) > 0 {
		r.churnHistories[router.Name] = history
	}
}

// xorPredictedChanges combines the prefix and variant of each neighbor's n-th
// change with those that the history of its router predicts. It is its own
// inverse, so a wrong prediction costs only space.
func (r *Record) xorPredictedChanges(histories map[string]workload.History) error {
	var replays errgroup.Group
	for name, history := range histories {
		replays.Go(func() error {
			router := r.Topology.GetRouter(name)
			if router == nil || len(router.Neighbors) == 0 {
				return fmt.Errorf("churn history names %q, which is no router with emulated neighbors", name)
			}
			return r.xorRouterChanges(router, history)
		})
	}
	return replays.Wait()
}

func (r *Record) xorRouterChanges(router *topology.Router, history workload.History) error {
	var feeds []*workload.Feed
	for _, neighbor := range router.Neighbors {
		feeds = append(feeds, r.Universe.NewFeed(neighbor.Feed))
	}
	firstIndex, queues := router.Neighbors[0].Index, make([][]*Change, len(feeds))
	for index := range r.Changes {
		if position := int(r.Changes[index].Neighbor) - firstIndex; position >= 0 && position < len(queues) {
			queues[position] = append(queues[position], &r.Changes[index])
		}
	}
	return history.Replay(feeds, func(predicted workload.Change) {
		if queue := &queues[int(predicted.Feed)-firstIndex]; len(*queue) > 0 {
			(*queue)[0].PrefixIndex ^= predicted.Index
			(*queue)[0].Variant ^= predicted.Variant
			*queue = (*queue)[1:]
		}
	})
}
