package redundancy

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/statefile"
)

const (
	voteFileName = "vote"
	// voteSlotSize is one file system block, so a torn write damages one slot.
	voteSlotSize  = 4096
	voteSlotCount = 2
	// storeTimeOffset is where a slot has a second envelope, with the storeTime of its version. It is optional.
	storeTimeOffset = 256
)

// Vote is the content of a vote file.
type Vote struct {
	HistoryID HistoryID
	consensus.Record
}

// IsZero reports whether the file is missing or has no intact slot.
func (v Vote) IsZero() bool { return v == Vote{} }

// ReadVote returns the vote in the state directory of a process, which may be running.
// A missing or damaged file is no error.
func ReadVote(stateDirectory string) (Vote, error) {
	return readVote(filepath.Join(stateDirectory, DirectoryName, voteFileName))
}

func readVote(path string) (Vote, error) {
	return (&voteFile{path: path, logger: slog.New(slog.DiscardHandler)}).read()
}

// voteFile stores a consensus.Record. The write is on the critical path of a
// takeover, so it overwrites the older of two slots in place.
type voteFile struct {
	path      string
	logger    *slog.Logger
	historyID HistoryID
	// allocated is set while the file has both slots, one of them is intact, and
	// none has another historyID.
	allocated bool
	// hasBothSlots is set if the file had its full size when it was opened.
	hasBothSlots bool
	nextSlot     int
	// version is the highest in the file. storeTime is the Unix time in nanoseconds of its first write, or 0 if that is unknown.
	version   consensus.Version
	storeTime int64
	// damage is the reason why the file was unreadable when it was opened.
	damage error

	// foreignVote is the vote of a backup, or of another history, that the file had when it was opened.
	foreignVote Vote
	// isBackup is set if foreignVote was copied into a directory of historyID.
	isBackup bool
	// needsArchive is set if foreignVote belongs to another history.
	needsArchive bool
	isArchived   bool
}

// openVoteFile returns the stored record of history, or the zero record. That of a backup is never
// returned: it would supersede the router's version without the checks of a commit (restore.go).
func openVoteFile(directory string, history ConfigHistory, logger *slog.Logger) (*voteFile, consensus.Record, error) {
	file := &voteFile{path: filepath.Join(directory, voteFileName), logger: logger, historyID: history.ID}
	vote, err := file.read()
	if err != nil {
		return nil, consensus.Record{}, err
	}
	if file.damage != nil {
		logger.Warn("the vote file is unreadable: this process relearns its state", "error", errors.Join(file.damage, file.replaceDirectory()))
	} else if damage := findDamagedInode(directory); damage != nil {
		logger.Warn("a file is unreadable: this process continues without it", "error", errors.Join(damage, file.replaceDirectory()))
	}
	file.historyID = cmp.Or(history.ID, vote.HistoryID)
	file.allocated = file.allocated && vote.HistoryID == file.historyID
	if vote.IsZero() || history.Includes(vote) && !hasBackup(directory) {
		if file.allocated {
			file.createMarker()
		}
		return file, vote.Record, nil
	}
	_, err = os.Stat(getMarkerPath(directory, history.ID))
	file.foreignVote, file.needsArchive, file.allocated, file.version = vote, !history.Includes(vote), false, consensus.Version{}
	file.isBackup = err == nil || !file.needsArchive
	if err = file.archiveForeignState(); file.needsArchive {
		logger.Warn("the stored state belongs to another router or config history: this process relearns its state",
			"revision", vote.Version.Snapshot.Revision, "archive", getArchivePath(directory, vote), "error", err)
	}
	return file, consensus.Record{}, nil
}

// read returns the highest intact vote. If a process has overwritten one slot of a
// file that was copied over its own, the result is the other slot.
func (f *voteFile) read() (highest Vote, err error) {
	content, err := os.ReadFile(f.path)
	if statefile.IsDamage(err) {
		f.damage = err
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Vote{}, err
	}
	isMixed := false
	for index, slot := range slices.Collect(slices.Chunk(content, voteSlotSize)) {
		vote, err := decodeVoteSlot(slot)
		if _, mismatch := errors.AsType[*statefile.VersionError](err); mismatch {
			return Vote{}, fmt.Errorf("%s: %w", f.path, err)
		}
		switch merged := (Vote{vote.HistoryID, highest.Merge(vote.Record)}); {
		case err != nil:
			f.logger.Warn("ignoring a slot of the vote file", "path", f.path, "slot", index, "error", err)
		case !highest.IsZero() && vote.HistoryID != highest.HistoryID:
			if isMixed = true; highest.HistoryID == f.historyID {
				highest = vote
			}
		case merged != highest:
			highest, f.nextSlot = merged, (index+1)%voteSlotCount
		}
		if err == nil && vote == highest {
			f.version, f.storeTime = vote.Version, decodeStoreTime(slot)
		}
	}
	f.hasBothSlots = len(content) == voteSlotCount*voteSlotSize
	f.allocated = !highest.IsZero() && !isMixed && f.hasBothSlots
	return highest, nil
}

// encodeVoteSlot returns the history ID, unless it is zero, and then the record.
func encodeVoteSlot(vote Vote, storeTime int64) []byte {
	version, payload := uint32(statefile.FirstFormatVersion), consensus.Encode(vote.Record)
	if !vote.HistoryID.IsZero() {
		version, payload = statefile.FormatVersion, slices.Concat(vote.HistoryID[:], payload)
	}
	slot := make([]byte, voteSlotSize)
	copy(slot, statefile.Encode(version, payload))
	copy(slot[storeTimeOffset:], statefile.Encode(version, binary.BigEndian.AppendUint64(nil, uint64(storeTime))))
	return slot
}

// decodeStoreTime returns 0 if slot has none.
func decodeStoreTime(slot []byte) (storeTime int64) {
	payload, _ := statefile.Decode(slot[min(storeTimeOffset, len(slot)):])
	_, _ = binary.Decode(payload, binary.BigEndian, &storeTime)
	return storeTime
}

func decodeVoteSlot(slot []byte) (vote Vote, err error) {
	payload, err := statefile.Decode(slot)
	if err != nil {
		return Vote{}, err
	}
	if statefile.GetVersion(slot) != statefile.FirstFormatVersion {
		payload = payload[copy(vote.HistoryID[:], payload):]
	}
	vote.Record, err = consensus.Decode[consensus.Record](payload)
	return vote, err
}

// archiveForeignState fails on a disk that is read-only or full, and each write retries it.
func (f *voteFile) archiveForeignState() (err error) {
	if f.foreignVote.IsZero() || f.isArchived {
		return nil
	}
	directory := filepath.Dir(f.path)
	if f.needsArchive {
		err = linkFiles(directory, getArchivePath(directory, f.foreignVote))
	}
	if err == nil {
		err = removeForeignState(directory, f.historyID, f.isBackup)
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	f.isArchived = err == nil
	return err
}

// write is not safe for concurrent use.
func (f *voteFile) write(record consensus.Record) error {
	if err := f.archiveForeignState(); err != nil {
		return err
	}
	if record.Version != f.version {
		f.version, f.storeTime = record.Version, time.Now().UnixNano()
	}
	slot := encodeVoteSlot(Vote{f.historyID, record}, f.storeTime)
	if f.allocated && f.overwriteNextSlot(slot) == nil {
		return nil
	}
	err := statefile.Write(f.path, slices.Repeat(slot, voteSlotCount))
	if errors.Is(err, unix.ENOSPC) && !f.allocated && f.hasBothSlots && f.foreignVote.IsZero() {
		// A full disk has no room for the new file that gives a vote its history ID.
		// After a crash between the two slots, read returns the previous vote.
		if err = f.overwriteNextSlot(slot); err == nil {
			err = f.overwriteNextSlot(slot)
		}
	}
	if err != nil {
		return err
	}
	f.allocated = true
	f.createMarker()
	return nil
}

func (f *voteFile) overwriteNextSlot(slot []byte) error {
	if err := statefile.Overwrite(f.path, int64(f.nextSlot*voteSlotSize), slot); err != nil {
		return err
	}
	f.nextSlot = (f.nextSlot + 1) % voteSlotCount
	return nil
}

// createMarker needs no fsync, because each start repeats it.
func (f *voteFile) createMarker() {
	path := getMarkerPath(filepath.Dir(f.path), f.historyID)
	if _, err := os.Stat(path); err == nil || f.historyID.IsZero() {
		return
	}
	if err := cmp.Or(statefile.CreateDirectory(filepath.Dir(path)), os.WriteFile(path, nil, 0o600)); err != nil {
		f.logger.Warn("cannot create the marker of the config history", "error", err)
	}
}

// findDamagedInode returns the error of the first file in directory that has one.
func findDamagedInode(directory string) error {
	files, _ := os.ReadDir(directory) // Reading the vote has reported any error.
	for _, file := range files {
		if _, err := file.Info(); statefile.IsDamage(err) {
			return err
		}
	}
	return nil
}

// replaceDirectory exchanges the directory for a copy without the damaged files, because
// a damaged inode can be neither replaced nor removed.
func (f *voteFile) replaceDirectory() error {
	directory := filepath.Dir(f.path)
	copyPath, err := os.MkdirTemp(filepath.Dir(directory), DirectoryName+"-damaged-")
	if err != nil {
		return err
	}
	if err = linkFiles(directory, copyPath); err == nil && f.damage != nil {
		err = os.RemoveAll(filepath.Join(copyPath, voteFileName))
	}
	if err == nil {
		err = unix.Renameat2(unix.AT_FDCWD, directory, unix.AT_FDCWD, copyPath, unix.RENAME_EXCHANGE)
	}
	if err != nil {
		return errors.Join(err, os.RemoveAll(copyPath))
	}
	return atomicfile.SyncDirectory(filepath.Dir(directory))
}

// probe checks that the file could be written. It is safe for concurrent use.
func (f *voteFile) probe(flushes bool) error { return statefile.Probe(f.path, flushes) }
