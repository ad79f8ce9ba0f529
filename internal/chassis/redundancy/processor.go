package redundancy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/failpoint"
)

const (
	// fetchTimeout bounds one attempt. The texts that it stored are kept.
	fetchTimeout = 30 * time.Second
	// fetchLogInterval limits the reports of a fetch that keeps failing.
	fetchLogInterval = 10 * time.Second
)

// processorState is the part of a Node that cards lack.
type processorState struct {
	store     *configstore.Store
	initialID configstore.SnapshotID
	history   *switchoverHistory
	// commitSemaphore has capacity 1 and is never closed. It serializes commits,
	// rollbacks and planned switchovers.
	commitSemaphore chan struct{}
	fetchLog        rate.Sometimes

	// Guarded by Node.mutex.
	term        *activeTerm  // Nil unless the machine is serving.
	followed    *standbyTerm // Nil unless the other processor is active and reachable.
	deliveredID configstore.SnapshotID
	delivered   configstore.Config
	checkpoint  Checkpoint
}

// activeTerm is the runtime state of an epoch that this processor has won.
type activeTerm struct {
	Switchover
	ctx    context.Context
	cancel context.CancelCauseFunc

	// The remaining fields are guarded by Node.mutex.

	// proposal follows the machine, and keeps its outcome after the term.
	proposal consensus.Proposal
	// acknowledgedSequence is the sequence of the checkpoint on the standby.
	acknowledgedSequence uint64
	// checkpointCount is the number of published checkpoints.
	checkpointCount uint64
}

// standbyTerm is a period in which this processor follows the other one.
type standbyTerm struct {
	epoch  fabric.Epoch
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (n *Node) openProcessorState(directory string) error {
	store, err := configstore.Open(directory, n.logger)
	if err != nil {
		return err
	}
	history, err := openSwitchoverHistory(directory, n.logger)
	if err != nil {
		return err
	}
	n.processorState = &processorState{
		store: store, history: history, commitSemaphore: make(chan struct{}, 1), fetchLog: rate.Sometimes{Interval: fetchLogInterval},
	}
	if n.initialID, _, err = configstore.NewInitialSnapshot(n.options.StartupConfig).Encode(); err != nil {
		return err
	}
	n.machine.SetInitialSnapshot(n.initialID)
	n.fetchSnapshot(n.initialID)
	return nil
}

func (n *Node) startProcessor() {
	n.handle(fabric.ServiceConfig, func(connection net.Conn, from fabric.Member) {
		defer n.closeWithOtherProcessor(n.ctx, connection)()
		if err := n.store.Serve(connection); err != nil {
			n.logger.Debug("config transfer failed", "peer", from, "error", err)
		}
	})
	n.handle(fabric.ServiceCheckpoint, n.receiveCheckpoints)
	n.tasks.Go(func() { n.stop(n.deliverConfigs()) })
	n.tasks.Go(func() { n.stop(n.runTerms()) })
}

func (n *Node) getOtherProcessor() fabric.Member { return 1 - n.endpoint.Self() }

// withOtherProcessor returns a context that also ends when the other processor
// is unreachable, so that bulk transfers need no heartbeats of their own.
func (n *Node) withOtherProcessor(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	n.tasks.Go(func() {
		defer cancel()
		_ = n.waitUntil(ctx, func() bool { return !n.view.Reachable.Contains(n.getOtherProcessor()) }) // Either result ends ctx.
	})
	return ctx, cancel
}

func (n *Node) closeWithOtherProcessor(ctx context.Context, connection net.Conn) context.CancelFunc {
	ctx, cancel := n.withOtherProcessor(ctx)
	closeWithContext(ctx, connection)
	return cancel
}

// callOtherProcessor runs exchange on a new connection to service.
func (n *Node) callOtherProcessor(ctx context.Context, service fabric.Service, exchange func(context.Context, net.Conn) error) error {
	ctx, cancel := n.withOtherProcessor(ctx)
	defer cancel()
	connection, err := n.endpoint.Dial(ctx, n.getOtherProcessor(), service)
	if err != nil {
		return err
	}
	defer closeWithContext(ctx, connection)()
	return exchange(ctx, connection)
}

func (n *Node) copySnapshot(id configstore.SnapshotID) error {
	if text := n.options.StartupConfig; id == n.initialID {
		_, err := n.store.Put(configstore.NewInitialSnapshot(text), func(configstore.Hash) ([]byte, error) { return text, nil })
		return err
	}
	ctx, cancel := context.WithTimeout(n.ctx, fetchTimeout)
	defer cancel()
	return n.callOtherProcessor(ctx, fabric.ServiceConfig, func(_ context.Context, connection net.Conn) error {
		failpoint.CrashIfEnabled("standby-before-store")
		defer failpoint.CrashIfEnabled("standby-after-store")
		return n.store.Fetch(connection, id)
	})
}

func (n *Node) fetchSnapshot(id configstore.SnapshotID) {
	if err := n.copySnapshot(id); err != nil {
		n.fetchLog.Do(func() {
			n.logger.Warn("cannot obtain and store the config", "revision", id.Revision, "error", err)
		})
	}
	n.update(func() {
		n.machine.SetSnapshots(n.store.List())
		n.machine.FinishFetch(id)
	})
}

// deliverConfigs passes each committed snapshot that is stored here to OnConfig.
// A text that has become unreadable stops the node: the next start ignores it
// and fetches it again.
func (n *Node) deliverConfigs() error {
	for {
		var id configstore.SnapshotID
		var snapshot configstore.Snapshot
		err := n.waitUntil(n.ctx, func() bool {
			if id = n.machine.GetCommitted().Snapshot; id == n.deliveredID {
				return false
			}
			var err error
			snapshot, err = n.store.Get(id)
			return err == nil
		})
		if err != nil {
			return err
		}
		config, err := n.store.ReadConfig(snapshot.GetLatest())
		if err != nil {
			return err
		}
		if n.options.OnConfig != nil {
			n.options.OnConfig(config)
		}
		n.update(func() { n.deliveredID, n.delivered = id, config })
	}
}

// updateTerm makes n.term follow the machine. It is called under the mutex only.
func (n *Node) updateTerm() {
	if n.term != nil {
		n.term.proposal = n.machine.GetProposal()
	}
	switch serving := n.machine.IsServing(); {
	case n.term != nil && !serving:
		n.term.cancel(consensus.ErrEpochEnded)
		n.term = nil
	case n.term == nil && serving:
		state := n.machine.GetState()
		n.term = &activeTerm{Switchover: Switchover{Epoch: state.Epoch, Time: time.Now(), Cause: state.Cause.String()}}
		n.term.ctx, n.term.cancel = context.WithCancelCause(n.ctx)
		n.history.merge([]Switchover{n.term.Switchover})
	}
}

// updateStandbyTerm makes n.followed follow the view. It is called under the mutex only.
func (n *Node) updateStandbyTerm() {
	isStandby := n.view.ProcessorLive && n.view.Epoch.Holder() != n.endpoint.Self()
	if n.followed != nil && (!isStandby || n.followed.epoch != n.view.Epoch) {
		n.followed.cancel(consensus.ErrEpochEnded)
		n.followed = nil
	}
	if n.followed == nil && isStandby && n.options.RunStandby != nil {
		n.followed = &standbyTerm{epoch: n.view.Epoch}
		n.followed.ctx, n.followed.cancel = context.WithCancelCause(n.ctx)
	}
}

// runTerms calls RunActive or RunStandby for each term, one at a time.
func (n *Node) runTerms() error {
	for {
		var run func() error
		err := n.waitUntil(n.ctx, func() bool {
			switch term, followed, config := n.term, n.followed, n.delivered; {
			case term != nil && n.deliveredID == n.machine.GetCommitted().Snapshot:
				run = func() error { return n.runTerm(term, config) }
			case followed != nil && !n.deliveredID.IsZero():
				run = func() error {
					return checkEarlyReturn(followed.ctx, followed.epoch, n.options.RunStandby(followed.ctx, followed.epoch))
				}
			}
			return run != nil
		})
		if err == nil {
			err = run()
		}
		if err != nil {
			return err
		}
	}
}

func (n *Node) runTerm(term *activeTerm, config configstore.Config) error {
	n.tasks.Go(n.history.save)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer term.cancel(consensus.ErrEpochEnded)
	tasks.Go(func() { n.replicateCheckpoints(term) })
	tasks.Go(func() { n.enforceConfirmations(term) })
	return checkEarlyReturn(term.ctx, term.Epoch, n.options.RunActive(term.ctx, Term{Switchover: term.Switchover, Config: config}))
}

// checkEarlyReturn checks the result of a callback that must run until ctx ends.
func checkEarlyReturn(ctx context.Context, epoch fabric.Epoch, result error) error {
	select {
	case <-ctx.Done():
		return nil
	default:
		return errors.Join(fmt.Errorf("the processor stopped before the end of epoch %s", epoch), result)
	}
}
