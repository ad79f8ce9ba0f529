package fib

import (
	"fmt"
	"slices"

	"nsfr/internal/wire/route"
)

// ReplicaState is what the successor of a card needs besides a snapshot and the later batches.
type ReplicaState struct {
	status     Status
	directory  Directory
	expiryLog  expiryLog
	changeLogs [route.FamilyCount]changeLog
}

// Export shares memory with the replica, which must not change while the result is in use.
func (r *Replica) Export() ReplicaState {
	status := r.GetStatus()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := ReplicaState{status: status, directory: r.directory, expiryLog: slices.Clip(r.expiryLog)}
	if r.changeLogs != nil {
		state.changeLogs = *r.changeLogs
	}
	return state
}

// Import fails unless the replica has the routes and records of the exported one.
func (r *Replica) Import(state *ReplicaState) error {
	r.mutex.Lock()
	r.directory, r.expiryLog = state.directory.clone(), state.expiryLog
	if r.changeLogs != nil {
		r.setChangeLogs(state.changeLogs)
	}
	r.changeCount, r.expiredCount, r.nextHopChangeCount =
		state.status.ChangeCount, state.status.ExpiredCount, state.status.NextHopChangeCount
	r.mutex.Unlock()
	if status := r.GetStatus(); status != state.status {
		return fmt.Errorf("the FIB has the status %+v, expected %+v", status, state.status)
	}
	return nil
}
