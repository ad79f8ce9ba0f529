package redundancy

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/statefile"
)

// markerPrefix and a HistoryID name an empty file. Unlike the vote, it remains when
// a backup is copied into its directory, which tells a restore from a replaced disk.
const markerPrefix = "history-"

// HistoryID names the config history that a router began with one revision 1. Epochs and
// versions of different histories are not comparable. Format version 1 has the zero ID.
type HistoryID [16]byte

// IsZero reports whether id names no history.
func (id HistoryID) IsZero() bool { return id == HistoryID{} }

// String returns id in hexadecimal.
func (id HistoryID) String() string { return hex.EncodeToString(id[:]) }

// ConfigHistory tells a process which stored state is its router's. The zero value
// accepts any.
type ConfigHistory struct {
	ID HistoryID `json:"id"`
	// IncludesUnnamedVote is set if a stored vote with the zero ID belongs to ID.
	IncludesUnnamedVote bool `json:"includes_unnamed_vote"`
	// ExcludesStoredVote is set if the stored vote has diverged from the history whose ID it has.
	ExcludesStoredVote bool `json:"excludes_stored_vote"`
	// KnownRecord is one that the supervisor has found on the router's other machines.
	KnownRecord consensus.Record `json:"known_record,omitzero"`
}

// Includes reports whether vote belongs to the history.
func (h ConfigHistory) Includes(vote Vote) bool {
	return !h.ExcludesStoredVote && (h.ID.IsZero() || vote.HistoryID == h.ID || vote.HistoryID.IsZero() && h.IncludesUnnamedVote)
}

// MarkEmptyDisk creates the marker of id in the state directory of a process that has no
// vote, so that a backup is recognized however early the process is stopped.
func MarkEmptyDisk(stateDirectory string, id HistoryID, logger *slog.Logger) {
	if vote, err := ReadVote(stateDirectory); err == nil && vote.IsZero() {
		(&voteFile{path: filepath.Join(stateDirectory, DirectoryName, voteFileName), logger: logger, historyID: id}).createMarker()
	}
}

func getMarkerPath(directory string, id HistoryID) string {
	return filepath.Join(directory, markerPrefix+id.String())
}

// getArchivePath returns the directory that keeps the state of vote, which belongs to another history.
func getArchivePath(directory string, vote Vote) string {
	snapshot := vote.Version.Snapshot
	return fmt.Sprintf("%s-%.8s-%d-%.8s", directory, vote.HistoryID, snapshot.Revision, snapshot.Hash)
}

// removeForeignState removes the files of directory that came with a foreign vote and would affect current.
// Snapshots and texts stay, because only their hashes select them. It can be repeated after an interruption.
func removeForeignState(directory string, current HistoryID, isBackup bool) error {
	files, err := os.ReadDir(directory)
	for _, file := range files {
		name, path := file.Name(), filepath.Join(directory, file.Name())
		if strings.TrimSuffix(name, historyCopySuffix) == historyFileName || name == restoreFileName || strings.HasPrefix(name, markerPrefix) && path != getMarkerPath(directory, current) {
			err = errors.Join(err, os.Remove(path))
		}
	}
	switch votePath := filepath.Join(directory, voteFileName); {
	case err != nil:
		return err
	case isBackup:
		err = os.Rename(votePath, filepath.Join(directory, restoreFileName))
	default:
		err = os.Remove(votePath)
	}
	return errors.Join(err, atomicfile.SyncDirectory(directory))
}

// linkFiles durably gives each undamaged file of source a hard link in destination.
func linkFiles(source, destination string) error {
	if err := os.MkdirAll(destination, 0o700); err != nil {
		return err
	}
	files, err := os.ReadDir(source)
	if statefile.IsDamage(err) {
		err = nil
	}
	for _, file := range files {
		if !file.Type().IsRegular() {
			continue
		}
		linkError := os.Link(filepath.Join(source, file.Name()), filepath.Join(destination, file.Name()))
		if !errors.Is(linkError, fs.ErrExist) && !errors.Is(linkError, fs.ErrNotExist) && !statefile.IsDamage(linkError) {
			err = errors.Join(err, linkError)
		}
	}
	return errors.Join(err, atomicfile.SyncDirectory(destination), atomicfile.SyncDirectory(filepath.Dir(destination)))
}
