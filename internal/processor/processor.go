// Package processor is the route processor process. It connects the mechanisms
// and holds no routing logic of its own.
//
//	redundancy.Node --follows an epoch--> replication.Standby --> tables
//	                --wins an epoch-----> active
//	                                        |- tables               the standby's, or new ones
//	                                        |- cardlink.Programmer  FIB stream, card and port states
//	                                        |- replication.Sender   the next standby
//	                                        |- neighbor (each)      session.Peer <-> rib.Neighbor
//	                                        '- takeover             recovery.Machine for each family
//
// A cold start, a takeover and a return after a lost lease all run the same code
// (inherit.go). It continues each connection that the standby holds, and relearns
// the routes of every other neighbor.
package processor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/api"
	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/liveness"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/platform/buildinfo"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/importguard"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/rpki"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
)

// Options configure a route processor.
type Options struct {
	Slot           int
	StateDirectory string
	ConfigHistory  redundancy.ConfigHistory
	Chassis        config.Chassis
	// StartupConfig becomes revision 1 if the router has no committed config.
	StartupConfig []byte
	Credentials   fabric.Credentials
	Logger        *slog.Logger
	// CrashRecord, if set, is a file in memory that the other processor and this one's replacement also get.
	CrashRecord *os.File
	// FollowsKill is set if the previous process of this slot was killed from outside the router.
	FollowsKill bool
	// Shutdown is closed when the whole router stops. The sessions then end with a
	// Cease, whereas the end of the context lets the neighbors retain the routes.
	Shutdown <-chan struct{}
	// CheckSupervisor returns an error while no supervisor would replace a process.
	CheckSupervisor func() error
}

// compiledConfig is a committed config in the form that the active processor applies.
type compiledConfig struct {
	*config.Router
	revision uint64
	text     []byte
	policies *policy.Library
	// importRevision is the first of the consecutive revisions that are known to have this one's import rules.
	importRevision uint64
	// sessions is nil except in the config of a layout.
	sessions sessionIndex
}

type processor struct {
	slot      int
	logger    *slog.Logger
	endpoint  *fabric.Endpoint
	node      *redundancy.Node
	startTime time.Time
	guard     *importguard.Guard
	rpki      *rpki.Service
	// standby is used only by runStandby and runActive, which never overlap.
	standby replication.Standby
	// latestRIB is the RIB that was created last, for the watchdog.
	latestRIB       atomic.Pointer[rib.RIB]
	checkSupervisor func() error
	priority        priority
	management      managementState
	// parsed spares a commit from parsing its text and the previous one again.
	parsed config.Cache
	// view is the node's latest, and viewChanged is signaled when it changes.
	view        atomic.Pointer[redundancy.View]
	viewChanged wait.Signal

	// configMutex serializes config changes with the start and end of an epoch.
	configMutex sync.Mutex
	// compiled is the latest committed config. Readers need no lock.
	compiled atomic.Pointer[compiledConfig]
	// prepared is nil, or a config that this processor has compiled as the standby before its commit.
	prepared atomic.Pointer[compiledConfig]
	// rollback is nil, or the config of the pending automatic rollback.
	rollback atomic.Pointer[compiledConfig]
	// configError is set, and configFailed signaled, if a revision is invalid for this version.
	configError  error
	configFailed wait.Signal
	// active is nil unless this processor is active and has started its sessions.
	active atomic.Pointer[active]
}

// Run runs a route processor until ctx ends, the router shuts down or it fails.
func Run(ctx context.Context, options Options) (err error) {
	defer runtime.KeepAlive(tuneRuntime())
	member := fabric.ProcessorMember(options.Slot)
	threads, stopThreads, err := startHeartbeatThreads(member)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stopThreads()) }()
	if err := scheduling.LowerProcessPriority(scheduling.GetRankedNice(recoveryNice), threads.ids...); err != nil {
		return err
	}
	failpoint.SetDirectory(options.StateDirectory)
	return run(ctx, options, threads, func(ctx context.Context, backend api.Backend) error {
		server := api.ServerOptions{
			Chassis: options.Chassis, Member: member, Credentials: options.Credentials, Logger: options.Logger,
			StateDirectory: options.StateDirectory,
		}
		return api.Serve(ctx, server, api.NewProcessorHandler(backend))
	})
}

// RunVirtual is Run for the simulator (docs/simulator.md), which shares one operating system process with the
// other members. It starts no thread, and calls serve instead of the HTTP server.
func RunVirtual(ctx context.Context, options Options, serve func(context.Context, api.Backend) error) error {
	return run(ctx, options, heartbeatThreads{responder: liveness.StartVirtualResponder(ctx)}, serve)
}

func run(ctx context.Context, options Options, threads heartbeatThreads, serve func(context.Context, api.Backend) error) error {
	endpoint, err := fabric.Listen(options.Chassis, fabric.ProcessorMember(options.Slot), options.Credentials)
	if err != nil {
		return err
	}
	defer endpoint.Close()

	p := &processor{
		slot: options.Slot, startTime: time.Now(), logger: options.Logger, endpoint: endpoint,
		priority:    priority{logger: options.Logger, exemptThreadIDs: threads.ids},
		viewChanged: wait.NewSignal(), configFailed: wait.NewSignal(), checkSupervisor: options.CheckSupervisor,
	}
	if p.guard, err = importguard.Open(options.CrashRecord, options.Slot); err != nil {
		return err
	}
	// The SIGKILL of the failpoint stands for one of the OOM killer.
	if options.FollowsKill && !failpoint.IsEnabled("die-on-marked-update") {
		p.guard.ClearPreviousDeath()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.startRPKI(ctx, options.StateDirectory)
	p.standby = replication.Standby{
		GetFatalNeighbor: p.getFatalNeighbor, OnCopy: p.priority.setCopying,
		Endpoint: endpoint, Logger: options.Logger, NewTables: func() replication.Tables { return p.newTables(rib.Options{Standby: true}) },
	}
	p.node, err = redundancy.NewNode(redundancy.Options{
		Endpoint:        endpoint,
		StateDirectory:  options.StateDirectory,
		Logger:          options.Logger,
		OnView:          p.setView,
		HeartbeatSender: threads.sender,
		Responder:       threads.responder,
		AnnouncesExit:   true,
		StartupConfig:   options.StartupConfig,
		PrepareConfig:   p.prepareRevision,
		PrepareRollback: p.prepareRollback,
		ConfigHistory:   options.ConfigHistory,
		CheckRestore:    p.checkRestore,
		OnConfig:        p.applyRevision,
		RunActive:       p.runActive,
		RunStandby:      p.runStandby,
		GetProtection:   func() redundancy.Protection { return p.addTrialConnections(p.getProtection()) },
		CheckSwitchover: p.checkSwitchover,
		PauseRouting:    p.pauseRouting,
	})
	if err != nil {
		return err
	}

	defer p.node.Watch("route selection", selectionTimeout, p.getSelectionProgress)()
	defer p.node.Watch("import or export", stepTimeout, p.getStepProgress)()
	endpoint.Handle(fabric.ServiceRelay, p.acceptRelay)
	endpoint.Handle(fabric.ServiceReplication, p.node.CloseWithPeerProcess(p.serveStandby))
	p.handleRPKIServices()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return p.waitForExit(ctx, options.Shutdown) })
	group.Go(func() error { return p.node.Run(ctx) })
	group.Go(func() error { return serve(ctx, p) })
	return group.Wait()
}

func (p *processor) setView(view redundancy.View) {
	p.view.Store(&view)
	p.viewChanged.Notify()
}

// waitForExit fails on a config that this version cannot run, so that the standby
// never looks ready for a takeover that would fail.
func (p *processor) waitForExit(ctx context.Context, shutdown <-chan struct{}) error {
	select {
	case <-ctx.Done():
		return nil
	case <-p.configFailed:
		p.configMutex.Lock()
		defer p.configMutex.Unlock()
		return p.configError
	case <-shutdown:
		if active := p.active.Load(); active != nil {
			active.endSessions(func(peer *session.Peer) { peer.Shutdown(bgp.AdministrativeShutdown) })
		}
		return context.Canceled
	}
}

// prepareRevision compiles a config before its commit, so that no takeover waits for that.
func (p *processor) prepareRevision(revision configstore.Config) {
	if compiled, err := p.compileConfig(revision); err == nil { // applyRevision reports an error.
		p.prepared.Store(&compiled)
	}
}

// prepareRollback keeps the config of an automatic rollback compiled, so that neither the rollback nor a takeover waits for that.
func (p *processor) prepareRollback(revision *configstore.Config) {
	if revision == nil {
		p.rollback.Store(nil)
	} else if compiled, err := p.compileConfig(*revision); err == nil {
		p.rollback.Store(&compiled)
	}
}

// applyRevision compiles a committed config, and applies it if this processor is active.
func (p *processor) applyRevision(revision configstore.Config) {
	p.configMutex.Lock()
	defer p.configMutex.Unlock()
	compiled, err := p.compileConfig(revision)
	if err != nil {
		p.configError = fmt.Errorf("version %s cannot run the committed config: %w", buildinfo.GetVersion(), err)
		p.configFailed.Notify()
		return
	}
	if err := compiled.CheckNew(); err != nil {
		p.logger.Warn("a commit of this config would be refused, it runs with the safe meaning", "revision", revision.Revision, "error", err)
	}
	compiled.inheritImportRevision(p.compiled.Load())
	p.compiled.Store(&compiled)
	p.management.publish(&compiled)
	if active := p.active.Load(); active != nil {
		active.applyConfig(compiled)
		active.configApplied.Notify()
	}
}

func (p *processor) compileConfig(revision configstore.Config) (compiledConfig, error) {
	latest := p.compiled.Load()
	for _, known := range []*compiledConfig{latest, p.prepared.Load(), p.rollback.Load()} {
		if known != nil && bytes.Equal(known.text, revision.Text) {
			compiled := *known
			compiled.revision = revision.Revision
			return compiled, nil
		}
	}
	var previous *policy.Library
	if latest != nil {
		previous = latest.policies
	}
	router, err := p.ParseConfig(fmt.Sprintf("revision %d", revision.Revision), revision.Text)
	if err != nil {
		return compiledConfig{}, err
	}
	policies, err := policy.Compile(router, previous)
	return compiledConfig{Router: router, revision: revision.Revision, text: revision.Text, policies: policies}, err
}
