package configstore

import (
	"cmp"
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
	"sync/atomic"

	"nsfr/internal/platform/statefile"
)

const (
	snapshotSuffix = ".snapshot"
	textSuffix     = ".config"
)

// Store is the set of snapshots in one directory. It holds a snapshot while the
// files are intact that a processor needs to run it: the snapshot, its own text,
// and the same of its rollback. These are also in memory. The loss of an older text
// costs only that revision. A Store is safe for concurrent use, and readers never
// wait for a write.
type Store struct {
	directory string
	logger    *slog.Logger
	// committedID is nil until SetCommitted.
	committedID atomic.Pointer[SnapshotID]

	writeMutex sync.Mutex
	verified   map[string]verification // By path. Guarded by writeMutex.

	// A change of the remaining fields needs both mutexes.
	mutex     sync.Mutex
	snapshots map[SnapshotID]knownSnapshot
	// texts has the latest text of each snapshot, unless it was never readable.
	texts map[Hash][]byte
	held  []SnapshotID
}

// knownSnapshot is a snapshot whose files may have been damaged since it was read or written.
type knownSnapshot struct {
	Snapshot
	rollbackID SnapshotID // Zero without a Confirmation.
}

// TextSource supplies a text that the store lacks.
type TextSource func(Hash) ([]byte, error)

// Open verifies the files in directory, which need not exist, and changes none. It
// logs and ignores corrupt files, and fails on a file of another format version.
func Open(directory string, logger *slog.Logger) (*Store, error) {
	store := &Store{
		directory: directory, logger: logger,
		verified: map[string]verification{}, snapshots: map[SnapshotID]knownSnapshot{}, texts: map[Hash][]byte{},
	}
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !statefile.IsDamage(err) {
		return nil, err
	}
	for _, file := range files {
		id, isSnapshot := parseSnapshotName(file.Name())
		if !isSnapshot {
			continue
		}
		snapshot, err := store.readSnapshot(id)
		if _, mismatch := errors.AsType[*statefile.VersionError](err); mismatch {
			return nil, fmt.Errorf("%s: %w", store.getSnapshotPath(id), err)
		}
		if err == nil {
			_, err = store.add(snapshot)
		}
		if err != nil {
			logger.Warn("ignoring an unusable config snapshot", "path", store.getSnapshotPath(id), "error", err)
		}
	}
	store.verifyFiles()
	return store, nil
}

// ListSnapshotFiles returns the IDs that the files in the directory of a Store name. It verifies none.
func ListSnapshotFiles(directory string) (ids []SnapshotID) {
	files, _ := os.ReadDir(directory) // An unreadable directory has no snapshot.
	for _, file := range files {
		if id, isSnapshot := parseSnapshotName(file.Name()); isSnapshot {
			ids = append(ids, id)
		}
	}
	return ids
}

// ReadSnapshot reads snapshot id from the directory of a Store, which another process may have open.
func ReadSnapshot(directory string, id SnapshotID) (Snapshot, error) {
	return (&Store{directory: directory}).readSnapshot(id)
}

func (s *Store) readSnapshot(id SnapshotID) (Snapshot, error) {
	content, err := os.ReadFile(s.getSnapshotPath(id))
	if err != nil {
		return Snapshot{}, err
	}
	encoded, err := statefile.Decode(content)
	if err != nil {
		return Snapshot{}, err
	}
	return decodeSnapshot(id, encoded)
}

// add makes snapshot and its rollback known. verifyFiles decides whether they are held.
func (s *Store) add(snapshot Snapshot) (id SnapshotID, err error) {
	known := knownSnapshot{Snapshot: snapshot}
	if snapshot.Confirmation != nil {
		if known.rollbackID, err = s.add(snapshot.RollBack()); err != nil {
			return id, err
		}
	}
	if id, _, err = snapshot.Encode(); err != nil {
		return id, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots[id] = known
	return id, nil
}

// List returns the IDs of the held snapshots, in no particular order.
func (s *Store) List() []SnapshotID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.held)
}

// Get returns the snapshot id, which must not be modified. It reads no file.
func (s *Store) Get(id SnapshotID) (Snapshot, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	known, found := s.snapshots[id]
	if !found {
		return Snapshot{}, fmt.Errorf("%w: snapshot %s of revision %d is not stored", ErrUnknownRevision, id.Hash, id.Revision)
	}
	return known.Snapshot, nil
}

// GetRollbackID returns the ID of the rollback of snapshot id, or zero. It reads no file.
func (s *Store) GetRollbackID(id SnapshotID) SnapshotID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.snapshots[id].rollbackID
}

// GetConfig returns the latest config of snapshot id, if it is or was held. It reads no file.
func (s *Store) GetConfig(id SnapshotID) (config Config, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if known, isKnown := s.snapshots[id]; isKnown {
		config.Entry = known.GetLatest()
		config.Text, found = s.texts[config.TextHash]
	}
	return config, found
}

// ReadConfig returns the verified text of entry, or ErrUnknownRevision.
func (s *Store) ReadConfig(entry Entry) (Config, error) {
	text, err := s.getText(entry.TextHash)
	if err != nil {
		return Config{}, fmt.Errorf("%w: the text of revision %d is unreadable: %w", ErrUnknownRevision, entry.Revision, err)
	}
	return Config{Entry: entry, Text: text}, nil
}

func (s *Store) getText(hash Hash) ([]byte, error) {
	s.mutex.Lock()
	text, isCached := s.texts[hash]
	s.mutex.Unlock()
	if isCached {
		return text, nil
	}
	return s.readText(hash)
}

func (s *Store) readText(hash Hash) ([]byte, error) {
	text, err := os.ReadFile(s.getTextPath(hash))
	if err != nil {
		return nil, err
	}
	return text, verifyHash(text, hash)
}

// SetCommitted names the snapshot that the router runs, which Put must keep. It waits for no write.
func (s *Store) SetCommitted(id SnapshotID) { s.committedID.Store(&id) }

// Put stores snapshot durably, and removes the snapshots before its predecessor. The committed one and
// its rollback stay, since a restored snapshot can be many revisions ahead of them, and may yet be refused.
func (s *Store) Put(snapshot Snapshot, source TextSource) (SnapshotID, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.verifyFiles()
	if err := s.write(snapshot, source); err != nil {
		return SnapshotID{}, err
	}
	id, err := s.add(snapshot)
	if err == nil {
		committedID := *cmp.Or(s.committedID.Load(), &SnapshotID{})
		rollbackID := s.snapshots[committedID].rollbackID
		s.removeSnapshots(func(other SnapshotID) bool {
			return other.Revision+1 < id.Revision && other != committedID && other != rollbackID
		})
	}
	return id, err
}

// Remove deletes a snapshot that was never published.
func (s *Store) Remove(id SnapshotID) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.verifyFiles()
	rollbackID := s.snapshots[id].rollbackID
	s.removeSnapshots(func(other SnapshotID) bool { return other == id || other == rollbackID })
}

// write creates or replaces every file of snapshot and its rollback that is not intact.
func (s *Store) write(snapshot Snapshot, source TextSource) error {
	if snapshot.Confirmation != nil {
		if err := s.write(snapshot.RollBack(), source); err != nil {
			return err
		}
	}
	id, encoded, err := snapshot.Encode()
	if err != nil {
		return err
	}
	for _, entry := range snapshot.listRetained() {
		// Verify reports an older text that is still missing.
		if err := s.writeText(entry.TextHash, source); err != nil && entry.Revision == id.Revision {
			return fmt.Errorf("store the text of revision %d: %w", entry.Revision, err)
		}
	}
	if s.isSnapshotIntact(id) {
		return nil
	}
	if err := statefile.Write(s.getSnapshotPath(id), statefile.Encode(snapshot.getFormatVersion(), encoded)); err != nil {
		return fmt.Errorf("store the snapshot of revision %d: %w", id.Revision, err)
	}
	return nil
}

func (s *Store) writeText(hash Hash, source TextSource) (err error) {
	if s.isTextIntact(hash) {
		return nil
	}
	text, isCached := s.texts[hash]
	if !isCached {
		if text, err = source(hash); err != nil {
			return err
		}
	}
	if err := verifyHash(text, hash); err != nil {
		return err
	}
	return statefile.Write(s.getTextPath(hash), text)
}

// removeSnapshots deletes the obsolete snapshots and then, if there was one, the
// texts that no other retains. It keeps every text while a snapshot is unreadable.
// The next call retries a failed removal.
func (s *Store) removeSnapshots(isObsolete func(SnapshotID) bool) {
	s.mutex.Lock()
	maps.DeleteFunc(s.snapshots, func(id SnapshotID, _ knownSnapshot) bool { return isObsolete(id) })
	s.mutex.Unlock()
	retainedPaths := map[string]bool{}
	for _, snapshot := range s.snapshots {
		for _, entry := range snapshot.listRetained() {
			retainedPaths[s.getTextPath(entry.TextHash)] = true
		}
	}
	var obsoletePaths, unusedTextPaths []string
	hasUnreadable := false
	files, err := os.ReadDir(s.directory)
	for _, file := range files {
		path := filepath.Join(s.directory, file.Name())
		switch id, isSnapshot := parseSnapshotName(file.Name()); {
		case isSnapshot && isObsolete(id):
			obsoletePaths = append(obsoletePaths, path)
		case isSnapshot && s.snapshots[id].History == nil:
			hasUnreadable = true
		case filepath.Ext(path) == textSuffix && !retainedPaths[path]:
			unusedTextPaths = append(unusedTextPaths, path)
		}
	}
	if err == nil && len(obsoletePaths) > 0 && !hasUnreadable {
		obsoletePaths = append(obsoletePaths, unusedTextPaths...)
	}
	for _, path := range obsoletePaths {
		delete(s.verified, path)
		err = errors.Join(err, os.Remove(path))
	}
	if err != nil {
		s.logger.Warn("cannot remove obsolete config files", "error", err)
	}
}

func (s *Store) getTextPath(hash Hash) string {
	return filepath.Join(s.directory, hash.String()+textSuffix)
}

func (s *Store) getSnapshotPath(id SnapshotID) string {
	return filepath.Join(s.directory, id.GetFileName())
}

// GetFileName returns the name of the snapshot's file in the directory of a Store.
func (id SnapshotID) GetFileName() string {
	return fmt.Sprintf("%d-%s%s", id.Revision, id.Hash, snapshotSuffix)
}

func parseSnapshotName(name string) (SnapshotID, bool) {
	stem, hasSuffix := strings.CutSuffix(name, snapshotSuffix)
	revisionText, hashText, _ := strings.Cut(stem, "-")
	revision, err := strconv.ParseUint(revisionText, 10, 64)
	var hash Hash
	err = errors.Join(err, hash.UnmarshalText([]byte(hashText)))
	return SnapshotID{Revision: revision, Hash: hash}, hasSuffix && err == nil
}
