package configstore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"nsfr/internal/platform/statefile"
)

const (
	snapshotSuffix = ".snapshot"
	textSuffix     = ".config"
)

// Store is the set of snapshots in one directory. It holds a snapshot only
// together with its retained texts and its rollback. It is safe for concurrent
// use, and readers never wait for a write.
type Store struct {
	directory string

	writeMutex sync.Mutex
	texts      map[Hash]bool // The intact text files. Guarded by writeMutex.

	mutex     sync.Mutex
	snapshots map[SnapshotID]Snapshot
}

// TextSource supplies a text that the store lacks.
type TextSource func(Hash) ([]byte, error)

// Open verifies the files in directory, which need not exist. It logs and
// ignores corrupt files, and fails on a file of another format version.
func Open(directory string, logger *slog.Logger) (*Store, error) {
	store := &Store{directory: directory, texts: map[Hash]bool{}, snapshots: map[SnapshotID]Snapshot{}}
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		id, isSnapshot := parseSnapshotName(file.Name())
		if !isSnapshot {
			continue
		}
		err := store.load(id)
		if _, mismatch := errors.AsType[*statefile.VersionError](err); mismatch {
			return nil, fmt.Errorf("%s: %w", store.getSnapshotPath(id), err)
		}
		if err != nil {
			logger.Warn("ignoring an unusable config snapshot", "path", store.getSnapshotPath(id), "error", err)
		}
	}
	return store, nil
}

func (s *Store) load(id SnapshotID) error {
	content, err := os.ReadFile(s.getSnapshotPath(id))
	if err != nil {
		return err
	}
	encoded, err := statefile.Decode(content)
	if err != nil {
		return err
	}
	snapshot, err := decodeSnapshot(id, encoded)
	if err != nil {
		return err
	}
	for _, entry := range snapshot.listRetained() {
		if !s.texts[entry.TextHash] {
			if _, err := s.readText(entry.TextHash); err != nil {
				return err
			}
			s.texts[entry.TextHash] = true
		}
	}
	if snapshot.Confirmation != nil {
		rollbackID, _, err := snapshot.RollBack().Encode()
		if err = errors.Join(err, s.load(rollbackID)); err != nil {
			return err
		}
	}
	s.snapshots[id] = snapshot
	return nil
}

// List returns the IDs of the stored snapshots, in no particular order.
func (s *Store) List() []SnapshotID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.snapshots))
}

// Get returns the snapshot id, which must not be modified.
func (s *Store) Get(id SnapshotID) (Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	snapshot, found := s.snapshots[id]
	if !found {
		return Snapshot{}, fmt.Errorf("%w: snapshot %s of revision %d is not stored", ErrUnknownRevision, id.Hash, id.Revision)
	}
	return snapshot, nil
}

// ReadConfig reads and verifies the text of entry.
func (s *Store) ReadConfig(entry Entry) (Config, error) {
	text, err := s.readText(entry.TextHash)
	if err != nil {
		return Config{}, fmt.Errorf("read the text of revision %d: %w", entry.Revision, err)
	}
	return Config{Entry: entry, Text: text}, nil
}

func (s *Store) readText(hash Hash) ([]byte, error) {
	text, err := os.ReadFile(s.getTextPath(hash))
	if err != nil {
		return nil, err
	}
	return text, verifyHash(text, hash)
}

// Put stores snapshot durably. The revision before it is committed, or it would
// have no successor, so Put removes the snapshots that are older than that.
func (s *Store) Put(snapshot Snapshot, source TextSource) (SnapshotID, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if snapshot.Confirmation != nil {
		if _, err := s.write(snapshot.RollBack(), source); err != nil {
			return SnapshotID{}, err
		}
	}
	id, err := s.write(snapshot, source)
	if err != nil {
		return SnapshotID{}, err
	}
	s.removeSnapshots(func(other SnapshotID) bool { return other.Revision+1 < id.Revision })
	return id, nil
}

// Remove deletes a snapshot that was never published.
func (s *Store) Remove(id SnapshotID) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var rollbackID SnapshotID
	if snapshot, err := s.Get(id); err == nil && snapshot.Confirmation != nil {
		rollbackID, _, _ = snapshot.RollBack().Encode() // Put has encoded it before.
	}
	s.removeSnapshots(func(other SnapshotID) bool { return other == id || other == rollbackID })
}

func (s *Store) write(snapshot Snapshot, source TextSource) (SnapshotID, error) {
	id, encoded, err := snapshot.Encode()
	if err != nil || slices.Contains(s.List(), id) {
		return id, err
	}
	for _, entry := range snapshot.listRetained() {
		if err := s.writeText(entry.TextHash, source); err != nil {
			return id, fmt.Errorf("store the text of revision %d: %w", entry.Revision, err)
		}
	}
	if err := statefile.Write(s.getSnapshotPath(id), statefile.Encode(statefile.FormatVersion, encoded)); err != nil {
		return id, fmt.Errorf("store the snapshot of revision %d: %w", id.Revision, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots[id] = snapshot
	return id, nil
}

func (s *Store) writeText(hash Hash, source TextSource) error {
	if s.texts[hash] {
		return nil
	}
	text, err := source(hash)
	if err != nil {
		return err
	}
	if err := verifyHash(text, hash); err != nil {
		return err
	}
	if err := statefile.Write(s.getTextPath(hash), text); err != nil {
		return err
	}
	s.texts[hash] = true
	return nil
}

// removeSnapshots drops the obsolete snapshots, and every file that no
// remaining snapshot needs. The next call retries a failed removal.
func (s *Store) removeSnapshots(isObsolete func(SnapshotID) bool) {
	neededPaths := map[string]bool{}
	clear(s.texts)
	s.mutex.Lock()
	maps.DeleteFunc(s.snapshots, func(id SnapshotID, _ Snapshot) bool { return isObsolete(id) })
	for id, snapshot := range s.snapshots {
		neededPaths[s.getSnapshotPath(id)] = true
		for _, entry := range snapshot.listRetained() {
			neededPaths[s.getTextPath(entry.TextHash)] = true
			s.texts[entry.TextHash] = true
		}
	}
	s.mutex.Unlock()
	files, _ := os.ReadDir(s.directory)
	for _, file := range files {
		path := filepath.Join(s.directory, file.Name())
		if suffix := filepath.Ext(path); !neededPaths[path] && (suffix == snapshotSuffix || suffix == textSuffix) {
			os.Remove(path)
		}
	}
}

func (s *Store) getTextPath(hash Hash) string {
	return filepath.Join(s.directory, hash.String()+textSuffix)
}

func (s *Store) getSnapshotPath(id SnapshotID) string {
	return filepath.Join(s.directory, fmt.Sprintf("%d-%s%s", id.Revision, id.Hash, snapshotSuffix))
}

func parseSnapshotName(name string) (SnapshotID, bool) {
	stem, hasSuffix := strings.CutSuffix(name, snapshotSuffix)
	revisionText, hashText, _ := strings.Cut(stem, "-")
	revision, err := strconv.ParseUint(revisionText, 10, 64)
	var hash Hash
	err = errors.Join(err, hash.UnmarshalText([]byte(hashText)))
	return SnapshotID{Revision: revision, Hash: hash}, hasSuffix && err == nil
}
