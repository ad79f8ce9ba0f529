package redundancy

import (
	"path/filepath"

	"nsfr/internal/chassis/configstore"
)

// ReadEntry returns the entry of revision in snapshot id, from the state directory of a processor.
// It is zero if the snapshot is unreadable or lacks that revision.
func ReadEntry(stateDirectory string, id configstore.SnapshotID, revision uint64) configstore.Entry {
	snapshot, _ := configstore.ReadSnapshot(filepath.Join(stateDirectory, DirectoryName), id) // An unreadable one has no entries.
	for _, entry := range snapshot.History {
		if entry.Revision == revision {
			return entry
		}
	}
	return configstore.Entry{}
}

// IsForkedFromEntry is IsForked for an ancestor on another machine, whose latest entry is ancestor or is unknown and zero.
func IsForkedFromEntry(id, ancestorID configstore.SnapshotID, ancestor configstore.Entry, stateDirectory string) bool {
	if id == ancestorID || ancestorID.Revision <= 1 {
		return false
	}
	actual := ReadEntry(stateDirectory, id, ancestorID.Revision)
	return id.Revision <= ancestorID.Revision || ancestor.Revision != 0 && actual.Revision != 0 && !isSameCommit(ancestor, actual)
}
