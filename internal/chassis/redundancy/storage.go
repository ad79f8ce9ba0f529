package redundancy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
)

const (
	// transferTimeout bounds one attempt to store a snapshot, here or on the standby.
	// The texts that it stored are kept.
	transferTimeout = 30 * time.Second
	// Options.PrepareConfig may take 1/confirmationTimeDivisor of the time that is left for a confirmation.
	confirmationTimeDivisor = 10
	// preparationTimeout keeps a slow Options.PrepareConfig from failing the commit.
	preparationTimeout = transferTimeout / 3
	// fetchLogInterval limits the reports of a fetch that keeps failing.
	fetchLogInterval = 10 * time.Second
	verifyInterval   = time.Second
	// repairInterval separates the attempts to repair the same files.
	repairInterval = 10 * time.Second
)

func (n *Node) serveStore(connection net.Conn, from fabric.Member) {
	defer n.closeWithOtherProcessor(n.ctx, connection)()
	if err := n.store.Serve(connection); err != nil {
		n.logger.Debug("config transfer failed", "peer", from, "error", err)
	}
}

func (n *Node) callOtherStore(exchange func(net.Conn) error) error {
	ctx, cancel := context.WithTimeout(n.ctx, transferTimeout)
	defer cancel()
	return n.callOtherProcessor(ctx, fabric.ServiceConfig, func(_ context.Context, connection net.Conn) error { return exchange(connection) })
}

func (n *Node) copySnapshot(id configstore.SnapshotID) error {
	defer n.excludeBackups()()
	if text := n.options.StartupConfig; id == n.initialID {
		_, err := n.store.Put(configstore.NewInitialSnapshot(text), configstore.NewLocalSource(text))
		return err
	}
	defer n.renewGeneration()
	return n.callOtherStore(func(connection net.Conn) error {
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
	} else if id != n.initialID {
		n.prepareConfig(id)
	}
	n.update(func() {
		n.machine.SetSnapshots(n.store.List())
		n.machine.FinishFetch(id)
	})
}

// prepareConfig passes a stored snapshot to Options.PrepareConfig, unless it is committed already.
func (n *Node) prepareConfig(id configstore.SnapshotID) {
	n.mutex.Lock()
	isCommitted := n.machine.GetState().Version.Snapshot == id
	n.mutex.Unlock()
	config, found := n.store.GetConfig(id)
	snapshot, err := n.store.Get(id)
	if err != nil || isCommitted || !found {
		return
	}
	timeout := preparationTimeout
	if snapshot.Confirmation != nil { // Its timeout runs already.
		timeout = min(timeout, time.Until(snapshot.Confirmation.Deadline)/confirmationTimeDivisor)
	}
	n.runPreparation(config, timeout)
}

// changeStore returns when change has run or ctx ends, so that a disk that hangs
// blocks no caller. At most one abandoned change is still running.
func (n *Node) changeStore(ctx context.Context, change func() error) error {
	result := make(chan error, 1)
	select {
	case n.storeSemaphore <- struct{}{}:
		n.update(func() {
			if n.ctx.Err() == nil {
				n.tasks.Go(func() {
					defer func() { <-n.storeSemaphore }()
					result <- n.accessDisk(change)
				})
			}
		})
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		n.update(func() { n.machine.SetSnapshots(n.store.List()) })
		return err
	case <-ctx.Done():
		return fmt.Errorf("%s has not finished writing to its disk: %w", n.endpoint.Self(), context.Cause(ctx))
	case <-n.ctx.Done():
		return context.Cause(n.ctx)
	}
}

// maintainStore notices damaged files, so that the machine stops counting on them,
// and repairs them. It also keeps exactly one generation marker.
func (n *Node) maintainStore() {
	var remaining []string
	var lastAttempt time.Time
	for wait.Sleep(n.ctx, verifyInterval) == nil {
		if len(listGenerationMarkers(n.found.directory)) != 1 {
			unlock := n.excludeBackups()
			n.renewGeneration()
			unlock()
		}
		damaged := n.verifyStore()
		isKnown := slices.Equal(damaged, remaining)
		if len(damaged) == 0 || isKnown && time.Since(lastAttempt) < repairInterval {
			remaining = damaged
			continue
		}
		unlock := n.excludeBackups()
		err := n.store.Repair(configstore.NewLocalSource(n.options.StartupConfig))
		if remaining = n.verifyStore(); len(remaining) > 0 {
			err = errors.Join(err, n.callOtherStore(func(connection net.Conn) error { return n.store.Repair(configstore.NewRemoteSource(connection)) }))
			remaining = n.verifyStore()
		}
		unlock()
		switch lastAttempt = time.Now(); {
		case len(remaining) == 0:
			n.logger.Warn("repaired damaged config files", "paths", damaged)
		case !isKnown:
			n.logger.Error("cannot repair damaged config files", "paths", remaining, "error", err)
		}
	}
}

func (n *Node) verifyStore() (damagedPaths []string) {
	if damagedPaths = n.store.Verify(); len(damagedPaths) > 0 || n.hadDamage {
		n.update(func() { n.machine.SetSnapshots(n.store.List()) })
	}
	n.hadDamage = len(damagedPaths) > 0
	return damagedPaths
}
