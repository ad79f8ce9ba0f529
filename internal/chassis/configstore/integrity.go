package configstore

import (
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// rereadInterval bounds the time until damage is noticed that changes no metadata.
	rereadInterval       = time.Hour
	timestampGranularity = 20 * time.Millisecond
)

// verification records when a file was last found intact, and its metadata then.
type verification struct {
	metadata fileMetadata
	time     time.Time
}

type fileMetadata struct {
	inode      uint64
	size       int64
	changeTime unix.Timespec
}

// Verify updates List, and returns the sorted paths of the missing and damaged
// files. It reads only those that have changed or are due.
func (s *Store) Verify() (damagedPaths []string) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.verifyFiles()
}

// Repair rewrites the missing and damaged files, from memory or from source. The
// error concerns only the files without which a snapshot is not held.
func (s *Store) Repair(source TextSource) (err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	defer s.verifyFiles()
	for _, known := range s.snapshots {
		err = errors.Join(err, s.write(known.Snapshot, source))
	}
	return err
}

func (s *Store) verifyFiles() (damagedPaths []string) {
	isIntact, texts := map[string]bool{}, map[Hash][]byte{}
	for id, known := range s.snapshots {
		isIntact[s.getSnapshotPath(id)] = s.isSnapshotIntact(id)
		for _, entry := range known.listRetained() {
			if path := s.getTextPath(entry.TextHash); !isIntact[path] {
				isIntact[path] = s.isTextIntact(entry.TextHash)
			}
		}
		if text, err := s.getText(known.GetLatest().TextHash); err == nil {
			texts[known.GetLatest().TextHash] = text
		}
	}
	isRunnable := func(id SnapshotID) bool {
		known, isKnown := s.snapshots[id]
		return isKnown && isIntact[s.getSnapshotPath(id)] && isIntact[s.getTextPath(known.GetLatest().TextHash)]
	}
	var held []SnapshotID
	for id, known := range s.snapshots {
		if isRunnable(id) && (known.rollbackID.IsZero() || isRunnable(known.rollbackID)) {
			held = append(held, id)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.held, s.texts = held, texts
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isIntact)), func(path string) bool { return isIntact[path] })
}

func (s *Store) isSnapshotIntact(id SnapshotID) bool {
	return s.isFileIntact(s.getSnapshotPath(id), func() error {
		_, err := s.readSnapshot(id)
		return err
	})
}

func (s *Store) isTextIntact(hash Hash) bool {
	return s.isFileIntact(s.getTextPath(hash), func() error {
		_, err := s.readText(hash)
		return err
	})
}

func (s *Store) isFileIntact(path string, verifyContent func() error) bool {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return false
	}
	metadata := fileMetadata{inode: status.Ino, size: status.Size, changeTime: status.Ctim}
	if last := s.verified[path]; last.metadata == metadata && time.Since(last.time) < rereadInterval {
		return true
	}
	if verifyContent() != nil {
		return false
	}
	// A second change within one tick of the file system's clock keeps the metadata.
	if time.Since(time.Unix(status.Ctim.Unix())).Abs() > timestampGranularity {
		s.verified[path] = verification{metadata: metadata, time: time.Now()}
	}
	return true
}
