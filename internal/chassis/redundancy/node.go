// Package redundancy runs the election and config replication of package
// consensus on real sockets and disks. Every process of a router has one Node.
//
// The node's mutex guards the state machine. Whichever goroutine has an event
// applies it through Node.update, which never blocks: sockets and disks are
// served by other goroutines, so a slow fsync delays no heartbeat.
//
//	every process  one timer; a reader for each peer and a watcher of each
//	               processor's exit (links.go); at most one write of the vote file
//	               (votefile.go); the watchdog and the disk probe (health.go);
//	               the reaction to a starved processor (preemption.go) and to a
//	               silent one (silence.go)
//	processors     delivery of configs and the current role (processor.go); at most
//	               one snapshot fetch, and the repair of files (storage.go); the
//	               receiver of checkpoints; the writer of the history (history.go);
//	               the restore of a backup (restore.go)
//	while active   the checkpoint sender (checkpoint.go); the rollback timer
//	               and the callers of Commit, one at a time (commit.go)
package redundancy

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/exitnotify"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/watchdog"
)

// DirectoryName is the subdirectory of a state directory that a Node owns. A card has only the first two of its files:
//
//	history-ID              empty; beside a vote of another history, it marks that vote as a copied backup
//	vote                    the history ID, and the highest epoch and version, in two slots (votefile.go)
//	generation-RANDOM       empty; a second one marks the vote as a copied backup (generation.go)
//	REVISION-HASH.snapshot  a configstore.Snapshot as JSON
//	HASH.config             a config text, unmodified and named by its SHA-256 hash
//	restore                 the vote of a backup, until it is restored or refused
//	switchovers             past elections as JSON; an unreadable one is renamed to switchovers.damaged
//	switchovers.copy        the same, written first
//
// All but the texts and the empty files have the envelope of package statefile.
const DirectoryName = "redundancy"

// Node is one process's part in elections and commits. It is safe for
// concurrent use. The config, switchover and checkpoint methods are for
// processors only.
type Node struct {
	options  Options
	endpoint *fabric.Endpoint
	logger   *slog.Logger
	voteFile *voteFile
	watchdog watchdog.Watchdog
	// starvation is indexed by member.
	starvation []starvationClock
	// ctx ends when Run stops, and tasks counts the goroutines that Run awaits.
	ctx   context.Context
	stop  context.CancelCauseFunc
	tasks sync.WaitGroup

	mutex     sync.Mutex
	machine   *consensus.Machine
	startTime time.Time
	timer     *time.Timer // Nil until Run starts.
	links     []*link     // Indexed by member. Nil without a connection.
	view      View
	waiters   []*waiter // A map would order them by address, which a simulation cannot replay.
	health    consensus.Health
	cpuSample cpuSample
	// stalledAccessCount is the number of calls of accessDisk that are overdue.
	stalledAccessCount int
	// watchedNotifiers has, for each member, the exit notifier that was watched last.
	watchedNotifiers [fabric.ProcessorCount + fabric.MaximumCardCount]exitnotify.ID

	*processorState // Nil on a card.
}

// waiter is a goroutine that is blocked in waitUntil.
type waiter struct {
	condition func() bool
	satisfied chan struct{} // Closed by Node.advance.
}

// NewNode loads the durable state. Missing or corrupt state is relearned from
// the other processes; state of another format version is an error.
func NewNode(options Options) (*Node, error) {
	node := &Node{
		options: options, endpoint: options.Endpoint, logger: options.Logger,
		links:      make([]*link, options.Endpoint.MemberCount()),
		starvation: make([]starvationClock, options.Endpoint.MemberCount()),
	}
	if node.logger == nil {
		node.logger = slog.Default()
	}
	directory := filepath.Join(options.StateDirectory, DirectoryName)
	voteFile, record, err := openVoteFile(directory, options.ConfigHistory, node.logger)
	if err != nil {
		return nil, err
	}
	node.voteFile = voteFile
	node.machine = consensus.New(node.endpoint.Self(), node.endpoint.MemberCount(), rand.Uint64()|1, record)
	node.machine.LearnRecord(options.ConfigHistory.KnownRecord)
	node.machine.InheritView(options.InheritedView)
	node.view = options.InheritedView
	if node.endpoint.Self().IsProcessor() {
		if err := node.openProcessorState(directory, record); err != nil {
			return nil, err
		}
	}
	node.endpoint.SetStarvationClock(node.GetStarvedTime)
	node.ctx, node.stop = context.WithCancelCause(context.Background())
	return node, nil
}

// Run takes part in the router until ctx ends, and then returns nil once every
// callback has returned. It may be called once.
func (n *Node) Run(ctx context.Context) error {
	n.update(func() {
		n.startTime = time.Now()
		n.timer = time.AfterFunc(consensus.HeartbeatInterval, func() { n.update(func() {}) })
		n.startLinks()
		n.startHealthChecks()
		if n.processorState != nil {
			n.startProcessor()
		} else if n.options.JudgeStarvation != nil {
			n.tasks.Go(n.reportStarvation)
		}
	})
	var err error
	select {
	case <-ctx.Done():
	case <-n.ctx.Done():
		err = context.Cause(n.ctx)
	}
	n.update(func() {
		if n.options.AnnouncesExit && n.ctx.Err() == nil && n.machine.GetState().Role == consensus.RoleActive {
			n.machine.Resign(consensus.CauseProcessExited)
			n.advance()
			for _, link := range n.links {
				if link != nil {
					link.flush()
				}
			}
		}
		n.stop(nil)
		n.timer.Stop()
	})
	n.tasks.Wait()
	return err
}

// GetView returns the view that OnView received last.
func (n *Node) GetView() View {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.view
}

// update runs event under the mutex, then advances the machine if it is running.
func (n *Node) update(event func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	event()
	if n.timer != nil && n.ctx.Err() == nil {
		n.advance()
	}
}

func (n *Node) advance() {
	wasStaging := n.machine.GetProposal().Phase == consensus.PhaseStaging
	for member := range n.machine.GetOverdue().All() {
		if n.links[member].hasRecentInput() {
			n.machine.NoteInput(member)
		}
	}
	now := time.Since(n.startTime)
	n.updateBusyState(now)
	n.withdrawSilenceTimeout()
	actions := n.machine.Advance(now)
	if wasStaging && n.machine.GetProposal().Phase == consensus.PhasePublished {
		failpoint.CrashIfEnabled("commit-after-standby")
	}
	n.timer.Reset(actions.Deadline - now)

	// Local fencing comes before any message that reveals the new state.
	if n.processorState != nil {
		n.updateTerm()
	}
	n.publishView()
	if n.processorState != nil {
		n.updateStandbyTerm()
	}

	for member := range actions.Close.All() {
		n.logger.Warn("heartbeat timeout", "peer", member)
		n.closeLink(member)
	}
	starvedPeers := n.updateStarvation(time.Now())
	for _, envelope := range actions.Messages {
		envelope.Message.Starved = starvedPeers
		n.links[envelope.To].send(envelope.Message)
	}
	if record := actions.Store; record != nil {
		n.tasks.Go(func() { n.storeRecord(*record) })
	}
	if id := actions.Fetch; !id.IsZero() {
		n.tasks.Go(func() { n.fetchSnapshot(id) })
	}
	n.waiters = slices.DeleteFunc(n.waiters, func(blocked *waiter) bool {
		isSatisfied := blocked.condition()
		if isSatisfied {
			close(blocked.satisfied)
		}
		return isSatisfied
	})
}

func (n *Node) publishView() {
	previous := n.view
	if n.view = n.machine.GetView(); n.view == previous {
		return
	}
	if n.options.OnView != nil {
		n.options.OnView(n.view)
	}
	switch {
	case n.view.ProcessorLive && (!previous.ProcessorLive || previous.Epoch != n.view.Epoch):
		n.logger.Info("processor is active", "processor", n.view.Epoch.Holder(), "epoch", n.view.Epoch.String())
	case previous.ProcessorLive && !n.view.ProcessorLive:
		cause := n.machine.GetState().Cause.String()
		if n.view.Epoch != previous.Epoch {
			cause = "newer epoch" // A vote request can overtake the loss of the connection.
		}
		n.logger.Warn("no processor is active", "epoch", previous.Epoch.String(), "cause", cause)
	}
}

func (n *Node) storeRecord(record consensus.Record) {
	failpoint.CrashIfEnabled("vote-before-store")
	err := n.accessDisk(func() error { return n.voteFile.write(record) })
	failpoint.CrashIfEnabled("vote-after-store")
	n.update(func() {
		if err != nil {
			n.logDiskFailure(err)
		}
		n.machine.FinishStore(record, err == nil)
	})
}

// waitUntil blocks until condition has held once. condition runs under the
// mutex after every event, so it may capture a consistent state.
func (n *Node) waitUntil(ctx context.Context, condition func() bool) error {
	blocked := &waiter{condition: condition, satisfied: make(chan struct{})}
	n.update(func() { n.waiters = append(n.waiters, blocked) })
	var err error
	select {
	case <-blocked.satisfied:
		return nil
	case <-ctx.Done():
		err = context.Cause(ctx)
	case <-n.ctx.Done():
		err = context.Cause(n.ctx)
	}
	n.update(func() {
		n.waiters = slices.DeleteFunc(n.waiters, func(other *waiter) bool { return other == blocked })
	})
	return err
}

// handle serves each connection of service as a task of Run.
func (n *Node) handle(service fabric.Service, serve fabric.Handler) {
	n.endpoint.Handle(service, func(connection net.Conn, from fabric.Member) {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		if n.ctx.Err() != nil {
			connection.Close()
			return
		}
		n.tasks.Go(func() {
			defer closeWithContext(n.ctx, connection)()
			serve(connection, from)
		})
	})
}

// closeWithContext closes connection when ctx ends or the result is called.
func closeWithContext(ctx context.Context, connection net.Conn) func() {
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	return func() {
		stop()
		connection.Close()
	}
}
