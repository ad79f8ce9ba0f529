package supervisor

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/statefile"
)

const (
	// historyFileName, in the router's state directory, holds the ID of its config history.
	historyFileName = "history-id"
	// historyVariable passes a redundancy.ConfigHistory to a process, whose disk may be read-only.
	historyVariable = "NSFR_CONFIG_HISTORY"
)

// historySelection is the config history that a router runs.
type historySelection struct {
	id redundancy.HistoryID
	// isNew is set if it has no revision yet.
	isNew bool
	// isMigrating is set if it began in format version 1, and no majority has stored id yet.
	isMigrating bool
	// startupConfig is the text of its revision 1. selectHistory does not set it.
	startupConfig []byte
	// knownRecord is the highest that the other machines have reported.
	knownRecord consensus.Record
}

// getMigratedHistoryID names the history that began in format version 1. It is derived,
// so that an interrupted migration continues with the same ID without having stored it.
func (f StartupFiles) getMigratedHistoryID() redundancy.HistoryID {
	hash := sha256.Sum256(f.Credentials.CertificatePEM)
	return redundancy.HistoryID(hash[:])
}

// selectHistory returns the history of a majority of the disks, or else the recorded one.
// It begins a new one if no disk has that history or, with isNewRequested, no majority.
func selectHistory(options Options, files StartupFiles, directories []processDirectory, isNewRequested bool) (historySelection, error) {
	id, err := loadHistoryID(options.StateDirectory)
	if err != nil {
		return historySelection{}, err
	}
	migratedID, majority := files.getMigratedHistoryID(), getMajority(files.Chassis)
	counts, migratedCount := map[redundancy.HistoryID]int{}, 0
	commonest := migratedID
	var readErrors []error
	for _, directory := range directories {
		voteID := directory.vote.HistoryID
		switch {
		case directory.readError != nil:
			readErrors = append(readErrors, directory.readError)
			continue
		case directory.vote.IsZero() || directory.belongsToOtherRouter(files):
			continue
		case voteID == migratedID:
			migratedCount++
		case voteID.IsZero():
			voteID = migratedID
		}
		if counts[voteID]++; counts[voteID] > counts[commonest] {
			commonest = voteID
		}
	}
	switch {
	case id.IsZero() && len(readErrors) > 0 && len(readErrors) >= counts[commonest]:
		return historySelection{}, fmt.Errorf("too few disks are readable to determine the config history: %w", errors.Join(readErrors...))
	case id.IsZero():
		id = commonest
	case id != commonest && counts[commonest] >= majority:
		options.Logger.Warn("most disks hold another config history than the recorded one: the router runs theirs", "disk_count", counts[commonest])
		id = commonest
	}
	remainingCount, runningIndex := counts[id]+len(readErrors), slices.IndexFunc(directories, processDirectory.hasProcess)
	switch {
	case !isNewRequested && (remainingCount > 0 || runningIndex >= 0), remainingCount >= majority:
		return historySelection{id: id, isMigrating: id == migratedID && migratedCount < majority}, nil
	case runningIndex >= 0:
		return historySelection{}, fmt.Errorf("a new config history cannot start while %s runs in the previous one", directories[runningIndex].member)
	}
	rand.Read(id[:])
	return historySelection{id: id, isNew: true}, nil
}

// loadHistoryID returns the zero ID if the file is missing or damaged.
func loadHistoryID(directory string) (id redundancy.HistoryID, err error) {
	path := filepath.Join(directory, historyFileName)
	content, _ := os.ReadFile(path) // The processes' votes replace an unreadable file.
	payload, err := statefile.Decode(content)
	if _, mismatch := errors.AsType[*statefile.VersionError](err); mismatch {
		return id, fmt.Errorf("%s: %w", path, err)
	}
	copy(id[:], payload)
	return id, nil
}

// save fails only for a new history, so that an existing one starts on a full or read-only disk.
func (s historySelection) save(options Options) error {
	if recorded, err := loadHistoryID(options.StateDirectory); err != nil || recorded == s.id {
		return err
	}
	err := statefile.Write(filepath.Join(options.StateDirectory, historyFileName), statefile.Encode(statefile.FormatVersion, s.id[:]))
	if err != nil && !s.isNew {
		options.Logger.Warn("cannot record the config history", "error", err)
		return nil
	}
	return err
}

// sharedHistory is the config history of a supervisor's children. It is safe for concurrent use.
type sharedHistory struct {
	// peers is nil in a router on one machine.
	peers *peers

	mutex        sync.Mutex
	selection    historySelection
	processCount int
	// hasStopped is set when the last process has exited. Only the disks then hold the history.
	hasStopped bool
}

// addProcess counts a process until removeProcess, and returns its history. If all
// processes have exited, it first passes the history to reselect, unless that is nil.
// It counts no process if reselect fails.
func (h *sharedHistory) addProcess(reselect func(historySelection) (historySelection, error)) (historySelection, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasStopped && reselect != nil {
		selection, err := reselect(h.selection)
		if err != nil {
			return selection, err
		}
		h.selection = selection
	}
	if h.peers != nil {
		h.peers.setRunningHistory(h.selection.id)
	}
	h.processCount++
	h.hasStopped = false
	return h.selection, nil
}

func (h *sharedHistory) getSelection() historySelection {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.selection
}

func (h *sharedHistory) removeProcess() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.processCount--
	h.hasStopped = h.processCount == 0
}

// joinHistory calls addProcess for the process that c starts next. It must precede the
// save of the startup files, which reveal a disk of another router.
func (c *child) joinHistory(ctx context.Context) (redundancy.ConfigHistory, error) {
	directory := inspectProcessDirectory(c.member, c.directory)
	selection, err := c.history.addProcess(func(current historySelection) (historySelection, error) {
		if c.getConfigHistory(current, directory).Includes(directory.vote) {
			current.knownRecord = consensus.Record{} // The other machines may have returned to older copies since.
			return current, nil
		}
		return c.reselectHistory(ctx, current)
	})
	if err != nil {
		return redundancy.ConfigHistory{}, err
	}
	if c.member.IsProcessor() {
		c.files.StartupConfig = selection.startupConfig
	}
	history := c.getConfigHistory(selection, directory)
	if history.Includes(directory.vote) {
		history.ExcludesStoredVote, err = c.hasDiverged(ctx, selection)
	}
	if err = cmp.Or(ctx.Err(), err); err != nil {
		c.history.removeProcess()
	}
	return history, err
}

// waitForSimultaneousExits delays a restart while no disk has a vote. If all processes have died with
// their disks, the first restart would otherwise precede the last exit, and the history would seem alive.
func (c *child) waitForSimultaneousExits(ctx context.Context) {
	const exitTimeout = time.Second // A killed processor first frees its memory.
	if vote, _ := redundancy.ReadVote(c.directory); !vote.IsZero() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, exitTimeout)
	defer cancel()
	readRespondingDisks(ctx, c.options.StateDirectory, c.listOtherMembers(), func(member fabric.Member) {
		if vote, _ := redundancy.ReadVote(GetProcessDirectory(c.options.StateDirectory, member)); !vote.IsZero() {
			cancel()
		}
	})
	<-ctx.Done()
}

// reselectHistory handles disks that were all wiped or replaced while the supervisor ran.
// A new history begins with the config file as it is now, and no process starts while that is invalid.
func (c *child) reselectHistory(ctx context.Context, current historySelection) (historySelection, error) {
	options, files := c.options, c.files
	var selection historySelection
	var err error
	if peers := c.history.peers; peers != nil {
		if selection, err = peers.reselectHistory(ctx, files); err != nil {
			return current, err
		}
	} else if selection, err = selectHistory(options, files, inspectProcessDirectories(options.StateDirectory), false); err != nil {
		c.logger.Error("cannot check the config history of the disks", "error", err)
		return current, nil
	}
	if selection.startupConfig = current.startupConfig; !selection.isNew {
		return selection, selection.save(options)
	}
	options.ReloadConfig(&options)
	if err := checkNewHistory(options, files.Chassis); err != nil {
		return current, err
	}
	c.logger.Warn("no disk holds the config history: a new one starts from the config file")
	selection.startupConfig, files.StartupConfig = options.StartupConfig, options.StartupConfig
	return selection, errors.Join(files.save(options.StateDirectory), selection.save(options))
}

// recordOwnVote attributes a vote of format version 1, which names no history, to a migrating
// one only if it is the first that the supervisor finds. A later one came with another disk.
func (c *child) recordOwnVote(selection historySelection, directory processDirectory) {
	if c.ownVote == nil && selection.isMigrating && directory.readError == nil {
		if c.ownVote = &directory.vote; directory.belongsToOtherRouter(c.files) {
			c.ownVote = new(redundancy.Vote)
		}
	}
}

func (c *child) getConfigHistory(selection historySelection, directory processDirectory) redundancy.ConfigHistory {
	c.recordOwnVote(selection, directory)
	isOwn := c.ownVote != nil && *c.ownVote == directory.vote && !directory.vote.IsZero()
	return redundancy.ConfigHistory{ID: selection.id, IncludesUnnamedVote: isOwn, KnownRecord: selection.knownRecord}
}

func passConfigHistory(command *exec.Cmd, history redundancy.ConfigHistory) error {
	encoded, err := json.Marshal(history)
	command.Env = append(command.Environ(), historyVariable+"="+string(encoded))
	return err
}

// GetConfigHistory returns the history that the supervisor has passed to this process,
// or the zero value.
func GetConfigHistory() (history redundancy.ConfigHistory, err error) {
	if encoded := os.Getenv(historyVariable); encoded != "" {
		if err := json.Unmarshal([]byte(encoded), &history); err != nil {
			return history, fmt.Errorf("environment variable %s: %w", historyVariable, err)
		}
	}
	return history, nil
}
