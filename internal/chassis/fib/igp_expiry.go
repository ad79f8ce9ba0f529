package fib

import (
	"strings"
	"time"
)

// The routes of the IGP are stale from the loss of a processor until a successor has computed them again.
// At Directory.IGPDeadline they end with all that depends on them, so a later processor starts IS-IS as after a power loss.

// ISISKeyPrefix starts the keys of the records that hold the LSPs and the adjacencies.
const ISISKeyPrefix = "isis/"

// startIGPDeadline requires mutex.
func (r *Replica) startIGPDeadline(deadline time.Time) {
	if r.directory.IGPDeadline.IsZero() && len(r.records.byKey) > len(r.nextHops.getDynamic().List()) {
		r.directory.IGPDeadline = Deadline{deadline}
	}
}

// GetIGPDeadline returns that of the directory.
func (r *Replica) GetIGPDeadline() Deadline {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.directory.IGPDeadline
}

// expireIGPRecords follows the removal of the entries that name a next hop, and returns the number
// of deleted records. The caller holds mutex.
func (r *Replica) expireIGPRecords() (recordCount int) {
	for key := range r.records.byKey {
		if strings.HasPrefix(key, ISISKeyPrefix) || strings.HasPrefix(key, nextHopKeyPrefix) {
			r.records.put(Record{Key: key})
			recordCount++
		}
	}
	r.publishNextHops(&nextHopTable{dynamic: r.nextHops.getDynamic()})
	r.directory.IGPDeadline = Deadline{}
	return recordCount
}
