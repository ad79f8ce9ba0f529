package redundancy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/wait"
)

// restoreFileName holds the vote of a backup until the active processor has restored or refused it.
const restoreFileName = "restore"

// The processor with a foundConfig sends it, and the active one answers with a restoreReply.
const frameRestore fabric.FrameType = 1

// foundConfig is a config on a processor's disk that a backup brought, or that no vote of the router's history names.
type foundConfig struct {
	Snapshot configstore.SnapshotID `json:"snapshot"`
	// Latest is zero if the snapshot is unreadable.
	Latest configstore.Entry `json:"latest"`
	// Rollback is the automatic rollback that follows Latest, or zero.
	Rollback configstore.Entry `json:"rollback"`
	// Ancestor is the snapshot's entry with the number of the router's current revision, or zero.
	Ancestor configstore.Entry `json:"ancestor"`
	// IsBackup is set if an operator has copied it there.
	IsBackup bool `json:"is_backup"`
	// Objection, unless empty, is why that processor does not offer it for a restore.
	Objection string `json:"objection,omitempty"`

	directory string
	vote      Vote
}

type restoreReply struct {
	// Outcome is empty if there is nothing to report. It is final only without Error.
	Outcome string `json:"outcome,omitempty"`
	// Error, unless empty, means that the attempt must be repeated.
	Error string `json:"error,omitempty"`
}

// ReadStoredConfig returns the text that vote names in the state directory of a processor, or nil.
func ReadStoredConfig(stateDirectory string, vote Vote) []byte {
	store, err := configstore.Open(filepath.Join(stateDirectory, DirectoryName), slog.New(slog.DiscardHandler))
	if err != nil {
		return nil
	}
	config, _ := store.GetConfig(vote.Version.Snapshot)
	return config.Text
}

// findOtherConfig sets n.found at the start of a processor whose stored record is record.
func (n *Node) findOtherConfig(directory string, record consensus.Record) (err error) {
	found := foundConfig{directory: directory, vote: n.voteFile.foreignVote, IsBackup: n.voteFile.isBackup}
	if found.vote.IsZero() {
		if found.vote, err = readVote(filepath.Join(directory, restoreFileName)); err != nil {
			return err
		}
		found.IsBackup = !found.vote.IsZero()
	}
	if err = errors.Join(err, renewGenerationMarker(directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.logger.Warn("cannot record whether a backup was copied into the directory", "error", err)
	}
	held := n.store.List()
	switch others := slices.DeleteFunc(n.store.List(), func(id configstore.SnapshotID) bool { return id == n.initialID }); {
	case found.vote.IsZero() && record == consensus.Record{} && len(others) > 0:
		found.vote.Version.Snapshot = slices.MaxFunc(others, func(a, b configstore.SnapshotID) int { return cmp.Compare(a.Revision, b.Revision) })
		found.Objection = "its vote file is missing or damaged, so it may never have been committed"
	case !found.IsBackup:
		found.Objection = "it came with a disk of another router or config history, whereas a restore copies a backup into the existing directory"
	case !slices.Contains(held, found.vote.Version.Snapshot):
		found.Objection = "its snapshot or its text is missing or damaged"
	}
	found.Snapshot = found.vote.Version.Snapshot
	if snapshot, err := n.store.Get(found.Snapshot); err == nil {
		if found.Latest = snapshot.GetLatest(); snapshot.Confirmation != nil {
			found.Rollback = snapshot.RollBack().GetLatest()
		}
	}
	n.found, n.startSnapshot = found, record.Version.Snapshot
	if found.IsBackup && found.vote.HistoryID == n.voteFile.historyID {
		n.startSnapshot = cmp.Or(n.startSnapshot, found.Snapshot)
	}
	return nil
}

// resolveFoundConfig submits n.found to the active processor until it has an outcome.
func (n *Node) resolveFoundConfig() {
	if n.found.Snapshot.IsZero() {
		return
	}
	outcome, err := n.submitFoundConfig(&n.found)
	for ; err != nil; outcome, err = n.submitFoundConfig(&n.found) {
		n.reportPendingRestore(n.endpoint.Self(), n.found, outcome, err)
		if wait.Sleep(n.ctx, consensus.HeartbeatInterval) != nil {
			return
		}
	}
	switch directory := n.found.directory; {
	case n.found.IsBackup:
		unlock := n.excludeBackups()
		err = errors.Join(os.Remove(filepath.Join(directory, restoreFileName)), atomicfile.SyncDirectory(directory))
		unlock()
	case outcome != "" && n.voteFile.foreignVote.IsZero():
		err = linkFiles(directory, getArchivePath(directory, n.found.vote))
	}
	if err != nil {
		n.logger.Warn("cannot store the outcome of a restore", "error", err)
	}
	n.reportRestore(n.endpoint.Self(), n.found, outcome)
}

func (n *Node) submitFoundConfig(found *foundConfig) (outcome string, err error) {
	n.mutex.Lock()
	current, isActive, err := n.delivered, n.term != nil, n.machine.CheckStandby()
	n.mutex.Unlock()
	if current.Revision == 0 {
		return "", cmp.Or(err, consensus.ErrStandbyBehind)
	}
	if backup, _ := n.store.GetConfig(found.Snapshot); found.Objection == "" && n.options.CheckRestore != nil {
		if err := n.options.CheckRestore(current.Text, backup.Text); err != nil {
			found.Objection = err.Error()
		}
	}
	if snapshot, err := n.store.Get(found.Snapshot); err == nil {
		if index := slices.IndexFunc(snapshot.History, func(entry configstore.Entry) bool { return entry.Revision == current.Revision }); index >= 0 {
			found.Ancestor = snapshot.History[index]
		}
	}
	if isActive {
		return n.restoreConfig(*found)
	}
	var reply restoreReply
	err = n.callOtherProcessor(n.ctx, fabric.ServiceRestore, func(_ context.Context, connection net.Conn) error {
		if err := fabric.WriteJSONFrame(connection, frameRestore, found); err != nil {
			return err
		}
		return fabric.ReadJSONFrame(connection, frameRestore, &reply)
	})
	if reply.Error != "" {
		err = errors.New(reply.Error)
	}
	return reply.Outcome, err
}

func (n *Node) serveRestore(connection net.Conn, from fabric.Member) {
	defer n.closeWithOtherProcessor(n.ctx, connection)()
	var found foundConfig
	var reply restoreReply
	err := fabric.ReadJSONFrame(connection, frameRestore, &found)
	if err == nil {
		reply.Outcome, err = n.restoreConfig(found)
	}
	if err != nil {
		reply.Error = err.Error()
		n.reportPendingRestore(from, found, reply.Outcome, err)
	} else {
		n.reportRestore(from, found, reply.Outcome)
	}
	_ = fabric.WriteJSONFrame(connection, frameRestore, reply) // The sender repeats an unanswered request.
}

func isSameCommit(a, b configstore.Entry) bool {
	return a.Revision == b.Revision && a.TextHash == b.TextHash && a.Time.Equal(b.Time)
}

// restoreConfig commits found, with its history, if the current revision is the startup
// config or is in that history. An error means that the outcome is not final.
func (n *Node) restoreConfig(found foundConfig) (outcome string, err error) {
	const restored, refused = "is restored", "is not restored: "
	err = n.runExclusive(n.ctx, func(point readPoint) error {
		latest := point.snapshot.GetLatest()
		isInHistory := slices.ContainsFunc(point.snapshot.History, func(entry configstore.Entry) bool {
			return isSameCommit(entry, found.Latest)
		})
		isCurrent := latest.TextHash == found.Latest.TextHash && (isInHistory || found.Snapshot.Revision == 1) || isSameCommit(latest, found.Rollback)
		switch {
		case isInHistory && !found.IsBackup:
		case found.Objection != "":
			outcome = refused + found.Objection
		case isCurrent:
			outcome = restored
		case latest.Revision > 1 && !isSameCommit(latest, found.Ancestor):
			outcome = refused + fmt.Sprintf("it would replace the committed revision %d: start a new config history, and repeat the restore", latest.Revision)
		case point.standbyError != nil:
			return point.standbyError
		default:
			if err := n.commitBackup(point, found.Snapshot); err != nil {
				return err
			}
			outcome = restored
		}
		return nil
	})
	if outcome == restored {
		n.mutex.Lock()
		revision := n.machine.GetCommitted().Snapshot.Revision
		n.mutex.Unlock()
		err = n.waitForProcessorVotes(n.ctx, revision)
	}
	return outcome, err
}

// commitBackup makes snapshot id, which one of the processors holds, the successor of the current revision.
func (n *Node) commitBackup(point readPoint, id configstore.SnapshotID) error {
	ctx := point.term.ctx
	stagingContext, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	if !slices.Contains(n.store.List(), id) {
		if err := n.changeStore(stagingContext, func() error { return n.copySnapshot(id) }); err != nil {
			return err
		}
	}
	if snapshot, err := n.store.Get(id); err == nil && snapshot.Confirmation != nil && snapshot.GetTimeUntilRollback(time.Now()) <= 0 {
		id = n.store.GetRollbackID(id) // The expired revision must not take effect again, even briefly.
	}
	if id.Revision > 1 {
		return n.replicate(ctx, stagingContext, point.term, id, n.machine.Propose)
	}
	backup, _ := n.store.GetConfig(id)
	next, _, err := point.snapshot.Apply(configstore.Request{Text: backup.Text, Comment: "restored from a backup"}, time.Now())
	if err != nil {
		return err
	}
	return n.commitSnapshot(ctx, point, next, backup.Text)
}

func describeRestore(holder fabric.Member, found foundConfig, outcome string) string {
	if outcome == "" {
		return ""
	}
	return fmt.Sprintf("revision %d, found on %s, %s", found.Snapshot.Revision, holder, outcome)
}

// reportPendingRestore shows err, which has prevented a final outcome so far, in the status.
func (n *Node) reportPendingRestore(holder fabric.Member, found foundConfig, outcome string, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if outcome != "" {
		n.restoreStatus = describeRestore(holder, found, "is in use, but not on both processors yet")
	} else if !found.Snapshot.IsZero() {
		n.restoreStatus = describeRestore(holder, found, "is not in use: "+cmp.Or(found.Objection, err.Error()))
	}
}

func (n *Node) reportRestore(holder fabric.Member, found foundConfig, outcome string) {
	status := describeRestore(holder, found, outcome)
	if status != "" {
		n.logger.Warn("a processor has started with a backup, or a config of another history", "outcome", status)
	}
	n.update(func() { n.restoreStatus = status })
}

// getRestoreStatus also reports a backup of the current history that is too old to
// replace lost disks. It is called under the mutex only.
func (n *Node) getRestoreStatus() string {
	state, stored := n.machine.GetState(), n.startSnapshot
	if committed := state.Version.Snapshot.Revision; !state.HasIncumbent && !state.HoldsConfig && !stored.IsZero() && stored.Revision < committed {
		return describeRestore(n.endpoint.Self(), foundConfig{Snapshot: stored}, fmt.Sprintf("is not in use: it is older than the committed revision %d", committed))
	}
	return n.restoreStatus
}
