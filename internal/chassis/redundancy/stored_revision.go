package redundancy

import "nsfr/internal/chassis/configstore"

// ReadStoredRevision is GetRevision from this processor's own disk, in any role. It may not know of the latest commits.
func (n *Node) ReadStoredRevision(revision uint64) (configstore.Config, error) {
	n.mutex.Lock()
	id := n.getEffectiveSnapshot()
	n.mutex.Unlock()
	snapshot, err := n.store.Get(id)
	if err != nil {
		return configstore.Config{}, err
	}
	entry, err := snapshot.FindRetained(revision)
	if err != nil {
		return configstore.Config{}, err
	}
	return n.store.ReadConfig(entry)
}
