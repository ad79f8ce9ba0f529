package redundancy

import (
	"cmp"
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
	"nsfr/internal/platform/tcp"
)

// processorState is the part of a Node that cards lack.
type processorState struct {
	store     *configstore.Store
	initialID configstore.SnapshotID
	history   *switchoverHistory
	// commitSemaphore has capacity 1 and is never closed. It serializes commits,
	// rollbacks and planned switchovers.
	commitSemaphore chan struct{}
	// storeSemaphore has capacity 1 and is never closed. See changeStore.
	storeSemaphore chan struct{}
	// generationMutex serializes the renewals of the generation marker.
	generationMutex sync.Mutex
	// hadDamage is the last result of verifyStore, and belongs to its goroutine.
	hadDamage bool
	fetchLog  rate.Sometimes
	// found belongs to the goroutine of resolveFoundConfig.
	found foundConfig
	// startSnapshot is the one that the vote file named at the start of the process.
	startSnapshot configstore.SnapshotID

	// Guarded by Node.mutex.
	term        *activeTerm  // Nil unless this processor may route.
	followed    *standbyTerm // Nil unless the other processor is active and reachable.
	deliveredID configstore.SnapshotID
	delivered   configstore.Config
	checkpoint  Checkpoint
	rollback    pendingRollback
	// acceptedRollback is the latest automatic rollback that a majority has held in memory.
	acceptedRollback configstore.SnapshotID
	// restoreStatus is Status.Restore.
	restoreStatus string
}

// activeTerm is the runtime state of an epoch that this processor has won.
type activeTerm struct {
	Switchover
	ctx    context.Context
	cancel context.CancelCauseFunc

	// The remaining fields are guarded by Node.mutex.

	// proposal follows the machine, and keeps its outcome after the term.
	proposal consensus.Proposal
	// resignation is the argument of Node.Resign.
	resignation error
	// acknowledgedSequence is the sequence of the checkpoint on the standby.
	acknowledgedSequence uint64
	// checkpointCount is the number of published checkpoints.
	checkpointCount uint64
	// silenceTimeout is the one that has been announced.
	silenceTimeout time.Duration
}

// standbyTerm is a period in which this processor follows the other one.
type standbyTerm struct {
	epoch  fabric.Epoch
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func (n *Node) openProcessorState(directory string, record consensus.Record) error {
	store, err := configstore.Open(directory, n.logger)
	if err != nil {
		return err
	}
	history, err := openSwitchoverHistory(directory, n.logger)
	if err != nil {
		return err
	}
	if !n.voteFile.foreignVote.IsZero() {
		history.entries = nil // A read-only disk still has the file.
	}
	n.processorState = &processorState{
		store: store, history: history, fetchLog: rate.Sometimes{Interval: fetchLogInterval},
		commitSemaphore: make(chan struct{}, 1), storeSemaphore: make(chan struct{}, 1),
	}
	if n.initialID, _, err = configstore.NewInitialSnapshot(n.options.StartupConfig).Encode(); err != nil {
		return err
	}
	n.machine.SetInitialSnapshot(n.initialID)
	n.fetchSnapshot(n.initialID)
	return n.findOtherConfig(directory, record)
}

func (n *Node) startProcessor() {
	n.handle(fabric.ServiceConfig, n.serveStore)
	n.handle(fabric.ServiceCheckpoint, n.receiveCheckpoints)
	n.handle(fabric.ServiceRestore, n.serveRestore)
	n.handle(fabric.ServicePreparation, n.servePreparation)
	if n.options.Responder != nil {
		n.endpoint.Handle(fabric.ServiceLiveness, n.options.Responder.ServeProbes)
		n.endpoint.Handle(fabric.ServiceBeats, n.options.Responder.ServeBeats)
	}
	n.tasks.Go(n.resolveFoundConfig)
	n.tasks.Go(n.deliverConfigs)
	n.tasks.Go(n.maintainStore)
	n.tasks.Go(n.preemptStarvedProcessor)
	n.tasks.Go(func() { n.history.saveChanges(n.ctx) })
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

// CloseWithPeerProcess returns serve with connections that close once another process has replaced their peer.
// A machine that restarts closes no socket, and what its previous process has acknowledged is gone.
func (n *Node) CloseWithPeerProcess(serve fabric.Handler) fabric.Handler {
	return func(connection net.Conn, from fabric.Member) {
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		var first uint64
		isReplaced := func() bool {
			current := n.machine.GetIncarnation(from)
			first = cmp.Or(first, current)
			return current != 0 && current != first
		}
		go func() {
			if n.waitUntil(ctx, isReplaced) == nil {
				tcp.Unwrap(connection).Close()
			}
		}()
		serve(connection, from)
	}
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

// deliverConfigs passes each committed snapshot that is stored here to OnConfig.
func (n *Node) deliverConfigs() {
	for {
		var id configstore.SnapshotID
		var config configstore.Config
		err := n.waitUntil(n.ctx, func() (found bool) {
			if id = n.getEffectiveSnapshot(); id != n.deliveredID {
				config, found = n.store.GetConfig(id)
			}
			return found
		})
		if err != nil {
			return
		}
		stopWatch := n.Watch("applying the config", configTimeout, func() (uint64, bool) { return 0, true })
		rollback := n.findRollbackConfig(id)
		if rollback != nil && n.options.PrepareRollback != nil {
			n.options.PrepareRollback(rollback)
		}
		if n.options.OnConfig != nil {
			n.options.OnConfig(config)
		}
		if rollback == nil && n.options.PrepareRollback != nil {
			n.options.PrepareRollback(nil)
		}
		stopWatch()
		n.update(func() { n.deliveredID, n.delivered = id, config })
	}
}

// updateTerm makes n.term follow the machine. It is called under the mutex only.
func (n *Node) updateTerm() {
	n.store.SetCommitted(n.machine.GetCommitted().Snapshot)
	n.updateRollbackTime()
	if n.term != nil {
		n.term.proposal = n.machine.GetProposal()
	}
	switch mayRoute := n.machine.MayRoute(); {
	case n.term != nil && !mayRoute:
		if n.machine.GetState().Cause == consensus.CauseResigned {
			n.recordResignation(n.term.Epoch, cmp.Or(n.term.resignation, n.machine.CheckCapability()))
		}
		if n.term.silenceTimeout > 0 {
			n.options.Responder.SetBeat(0)
		}
		n.term.cancel(consensus.ErrEpochEnded)
		n.term = nil
	case n.term == nil && mayRoute:
		state := n.machine.GetState()
		term := &activeTerm{Switchover: Switchover{Epoch: state.Epoch, Time: time.Now(), Cause: state.Cause.String(), Vacancy: n.machine.GetLastVacancy()}}
		term.ctx, term.cancel = context.WithCancelCause(n.ctx)
		n.term = term
		n.history.merge([]Switchover{term.Switchover})
		n.tasks.Go(func() { n.replicateCheckpoints(term) })
		n.tasks.Go(func() { n.enforceConfirmations(term) })
		n.tasks.Go(func() { n.yieldOnDiskStall(term) })
		n.tasks.Go(func() { n.maintainSilenceTimeout(term) })
		n.tasks.Go(func() { n.detectNeedlessTakeover(term) })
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
func (n *Node) runTerms() (err error) {
	for err == nil {
		var term *activeTerm
		var followed *standbyTerm
		var config configstore.Config
		err = n.waitUntil(n.ctx, func() bool {
			term, followed, config = n.term, n.followed, n.delivered
			return term != nil && n.deliveredID == n.getEffectiveSnapshot() || followed != nil && !n.deliveredID.IsZero()
		})
		switch {
		case err != nil:
		case term != nil:
			err = n.runRole(term.ctx, term.Epoch, func() error { return n.options.RunActive(term.ctx, Term{Switchover: term.Switchover, Config: config}) })
		default:
			err = n.runRole(followed.ctx, followed.epoch, func() error { return n.options.RunStandby(followed.ctx, followed.epoch) })
		}
	}
	return err
}

// runRole calls run, which must return when ctx ends, and no earlier.
func (n *Node) runRole(ctx context.Context, epoch fabric.Epoch, run func() error) error {
	defer n.Watch("ending epoch "+epoch.String(), ProgressTimeout, func() (uint64, bool) { return 0, ctx.Err() != nil })()
	err := run()
	select {
	case <-ctx.Done():
		return nil
	default:
		return errors.Join(fmt.Errorf("the processor stopped before the end of epoch %s", epoch), err)
	}
}
