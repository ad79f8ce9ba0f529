package model

// ExplainRecursiveBackup reports whether a card may have a recursive next hop as the backup of prefix in a recovery.
// An entry does not name the source of its backup, so any of the first loopbackCount neighbors may have supplied it.
func (m *Model) ExplainRecursiveBackup(prefix, loopbackCount int, expiryHorizon Time) bool {
	for index := range loopbackCount {
		if m.listUnknown(prefix, m.settledTime).Has(index) || m.ExplainBackup(prefix, index, expiryHorizon) {
			return true
		}
	}
	return false
}
