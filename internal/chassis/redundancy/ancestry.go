package redundancy

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"nsfr/internal/chassis/configstore"
)

// fileTimeResolution covers the coarse clock of a file system.
const fileTimeResolution = 100 * time.Millisecond

// StoredVote is the vote on the disk of a process, with what relates it to the votes on other disks.
type StoredVote struct {
	Vote Vote `json:"vote"`
	// StoreTime is when the process first stored the version. It is 0 if the vote file does not say.
	// FileTime is the modification time of that file, which a copy may have advanced. Both are Unix times in nanoseconds.
	StoreTime int64 `json:"store_time"`
	FileTime  int64 `json:"file_time"`
	// Snapshots lists the snapshot files on the disk.
	Snapshots []configstore.SnapshotID `json:"snapshots,omitempty"`
	// Lineage is that of the vote's snapshot, if the disk has it.
	Lineage Lineage `json:"lineage,omitempty"`
}

// Lineage has a fingerprint of each commit in the history of a snapshot, oldest first.
type Lineage []uint64

// GetLineage returns the lineage of snapshot.
func GetLineage(snapshot configstore.Snapshot) (lineage Lineage) {
	for _, entry := range snapshot.History {
		hash := fnv.New64a()
		fmt.Fprint(hash, entry.Revision, entry.TextHash, entry.Time.UnixNano())
		lineage = append(lineage, hash.Sum64())
	}
	return lineage
}

// ReadStoredVote inspects the state directory of a process, which may be running. The result is
// zero if the vote is unreadable, or is that of a backup, with which no process votes.
func ReadStoredVote(stateDirectory string) StoredVote {
	directory := filepath.Join(stateDirectory, DirectoryName)
	file := &voteFile{path: filepath.Join(directory, voteFileName), logger: slog.New(slog.DiscardHandler)}
	vote, readError := file.read()
	info, err := os.Stat(file.path)
	if cmp.Or(readError, err) != nil || hasBackup(directory) {
		return StoredVote{}
	}
	snapshot, _ := configstore.ReadSnapshot(directory, vote.Version.Snapshot) // An unreadable one has no entries.
	return StoredVote{
		Vote: vote, StoreTime: file.storeTime, FileTime: info.ModTime().UnixNano(),
		Snapshots: configstore.ListSnapshotFiles(directory), Lineage: GetLineage(snapshot),
	}
}

// WasStoredBefore reports whether the version of v is known to have been stored before that of other.
func (v StoredVote) WasStoredBefore(other StoredVote) bool {
	return other.StoreTime != 0 && time.Duration(other.StoreTime-cmp.Or(v.StoreTime, v.FileTime)) > fileTimeResolution
}

// IsForked reports whether snapshot id is known not to descend from snapshot ancestorID.
// lineages holds those that are known. A restore can replace revision 1 with any history.
func IsForked(id, ancestorID configstore.SnapshotID, lineages map[configstore.SnapshotID]Lineage) bool {
	if id == ancestorID || ancestorID.Revision <= 1 {
		return false
	}
	if id.Revision <= ancestorID.Revision {
		return true
	}
	lineage, ancestor, distance := lineages[id], lineages[ancestorID], id.Revision-ancestorID.Revision
	return len(ancestor) > 0 && distance < uint64(len(lineage)) && lineage[len(lineage)-1-int(distance)] != ancestor[len(ancestor)-1]
}
