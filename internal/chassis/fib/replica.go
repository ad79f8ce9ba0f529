package fib

import (
	"cmp"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/collector"
	"nsfr/internal/platform/rcu"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// maxRetiredCount bounds the replaced nodes that a descheduled lookup keeps in memory.
const maxRetiredCount = 1024

// largeBatchSize is the size from which the changes of a batch count as garbage of bulk work.
const largeBatchSize = 512 * ipv4ChangeSize

// Position identifies a batch. An epoch continues the sequence of the FIB that it took over.
type Position struct {
	Epoch    fabric.Epoch `json:"epoch"`
	Sequence uint64       `json:"sequence"`
}

// Compare orders positions by epoch, then by sequence.
func (p Position) Compare(other Position) int {
	return cmp.Or(p.Epoch.Compare(other.Epoch), cmp.Compare(p.Sequence, other.Sequence))
}

// GetNext returns the position of the batch that follows p in its epoch.
func (p Position) GetNext() Position {
	return Position{Epoch: p.Epoch, Sequence: p.Sequence + 1}
}

// Batch is one step of the update stream. Its parts apply in field order.
type Batch struct {
	// Ports replaces the directory's port names, unless it is nil.
	Ports     map[route.PortID]string `json:"ports,omitzero"`
	Neighbors []NeighborUpdate        `json:"neighbors,omitempty"`
	// Histories replaces those of the ports that it names.
	Histories map[route.PortID]PortHistory `json:"histories,omitempty"`
	// AdvertisedSequence states that the neighbors have been sent the replacements of
	// the routes that expired up to that batch.
	AdvertisedSequence uint64 `json:"advertised_sequence,omitempty"`
	// SelectedRevision replaces that of the directory and frees its removed IDs, unless it is 0.
	SelectedRevision uint64 `json:"selected_revision,omitempty"`
	// Anchors replaces those of the directory, unless it is nil.
	Anchors Anchors `json:"anchors,omitzero"`
	// IsIGPComputed clears Directory.IGPDeadline.
	IsIGPComputed bool        `json:"igp_computed,omitempty"`
	Records       Records     `json:"records,omitempty"`
	Routes        Changes     `json:"-"`
	Annotations   Annotations `json:"-"`
}

// NeighborUpdate replaces the directory entry of Source. A State without an
// address removes the entry.
type NeighborUpdate struct {
	Source route.SourceID `json:"source"`
	State  Neighbor       `json:"state"`
}

// Status summarizes a replica.
type Status struct {
	Position     Position               `json:"position"`
	Digest       uint64                 `json:"digest"`
	RouteCounts  [route.FamilyCount]int `json:"route_counts"`
	RecordDigest uint64                 `json:"record_digest,omitempty"`
	// ChangeCount counts the prefixes that were added, removed or moved to
	// another port or source.
	ChangeCount uint64 `json:"change_count"`
	// NextHopChangeCount counts the batches and snapshots that changed a recursive next hop.
	NextHopChangeCount uint64 `json:"next_hop_change_count,omitempty"`
	// ExpiredCount counts the routes that Expire removed or replaced.
	ExpiredCount uint64 `json:"expired_count"`
}

// Replica is a table with its directory and stream position. It is safe for
// concurrent use.
type Replica struct {
	// mutex serializes updates and whole-table reads. Forwarding never takes it.
	mutex sync.Mutex
	// published holds table for forwarding.
	published rcu.Pointer[Table]

	// table has only its counts and digest while builtTable, which yields its successor, is not nil.
	table      *Table
	builtTable chan *Table
	directory  Directory
	records    recordSet
	// nextHops has been decoded from records.
	nextHops           *nextHopTable
	nextHopsChanged    wait.Signal
	nextHopChangeCount uint64
	dynamic            atomic.Pointer[DynamicNextHops]
	dynamicChanged     wait.Signal
	position           Position
	changeCount        uint64
	expiredCount       uint64
	expiryLog          expiryLog
	// changeLogs and getSentSequences are nil before StartChangeLog.
	changeLogs       *[route.FamilyCount]changeLog
	getSentSequences func() SentSequences
	releaser         collector.Releaser
	neighborPorts    map[netip.Addr]route.PortID
	basePorts        map[route.PortID]route.PortID
	// expired is the working memory of newExpiryTest.
	expired expiredEntries
}

// NewReplica returns an empty replica at the zero position.
func NewReplica() *Replica {
	r := &Replica{directory: Directory{}.clone(), records: recordSet{byKey: map[string]Record{}}, nextHopsChanged: wait.NewSignal()}
	r.dynamicChanged = wait.NewSignal()
	r.replaceTable(newTable())
	return r
}

// AcquireTable returns the table for the lookups of one packet batch. It never
// waits. Only one goroutine at a time may hold the table, and only briefly.
func (r *Replica) AcquireTable() *Table { return r.published.Acquire() }

// ReleaseTable ends the access that AcquireTable began.
func (r *Replica) ReleaseTable() { r.published.Release() }

// LookupPrefix returns the longest route that covers all of prefix and has not expired.
func (r *Replica) LookupPrefix(prefix netip.Prefix) (match route.Change, found bool) {
	r.lockTable()
	defer r.mutex.Unlock()
	for length := prefix.Bits(); length >= 0; length-- {
		candidate := route.PrefixFrom(netip.PrefixFrom(prefix.Addr(), length))
		if entry := r.table.filter.Load().apply(candidate.Family, r.table.Get(candidate)); entry != (route.Entry{}) {
			return route.Change{Prefix: candidate, Entry: entry}, true
		}
	}
	return route.Change{}, false
}

// GetStatus returns the current summary.
func (r *Replica) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return Status{
		Position:     r.position,
		Digest:       r.table.digest,
		RouteCounts:  r.table.counts,
		RecordDigest: r.records.digest,
		ChangeCount:  r.changeCount,
		ExpiredCount: r.expiredCount,

		NextHopChangeCount: r.nextHopChangeCount,
	}
}

// VisitDirectory saves the copy of GetDirectory. visit must neither change nor keep the directory, nor use the replica.
func (r *Replica) VisitDirectory(visit func(*Directory)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	visit(&r.directory)
}

// GetDirectory returns a copy of the directory.
func (r *Replica) GetDirectory() Directory {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.directory.clone()
}

// Restore replaces the replica's state with snapshot. Forwarding uses the old
// table until the new one is complete. On error nothing changes.
func (r *Replica) Restore(snapshot Snapshot) error {
	table, err := buildAnnotatedTable(&snapshot)
	if err != nil {
		return err
	}
	r.lockTable()
	defer r.mutex.Unlock()
	if err := r.adoptRecords(&snapshot); err != nil {
		return err
	}
	r.replaceTable(table)
	r.nextHopsChanged.Notify()
	r.expiryLog = newExpiryLog(snapshot)
	r.rebase(snapshot.Position, snapshot.Directory)
	return nil
}

// RestoreInBackground is Restore for a replica that does not forward, and for a snapshot
// that has passed CountRoutes and AdoptRecords. Only the methods that read or change routes wait for it.
func (r *Replica) RestoreInBackground(snapshot Snapshot) {
	builtTable := make(chan *Table, 1)
	go func() {
		table, _ := buildAnnotatedTable(&snapshot) // CountRoutes has validated them.
		builtTable <- table
	}()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.table, r.builtTable = &Table{counts: snapshot.RouteCounts, digest: snapshot.digest}, builtTable
	r.expiryLog = newExpiryLog(snapshot)
	r.rebase(snapshot.Position, snapshot.Directory)
}

// lockTable acquires mutex for a caller that reads or changes routes.
func (r *Replica) lockTable() {
	r.mutex.Lock()
	if r.builtTable != nil {
		r.replaceTable(<-r.builtTable)
		r.builtTable = nil
	}
}

// Rebase is Restore for a replica that already holds the right routes.
func (r *Replica) Rebase(position Position, directory Directory) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rebase(position, directory)
}

func (r *Replica) rebase(position Position, directory Directory) {
	directory = directory.clone()
	for source, neighbor := range directory.Neighbors {
		directory.Neighbors[source] = neighbor.keepEarlierDeadlines(r.directory.Neighbors[source].dropUnrelatedDeadlines(neighbor))
	}
	r.position, r.directory = position, directory
	r.expiryLog.restartRetention()
}

// Apply applies the batch at position, which must be the next one. After an
// error the replica needs a Restore.
func (r *Replica) Apply(position Position, batch Batch) error {
	if len(batch.Routes) > 0 {
		r.lockTable()
	} else {
		r.mutex.Lock()
	}
	defer r.mutex.Unlock()
	if expected := r.position.GetNext(); position != expected {
		return fmt.Errorf("FIB batch has position %v, expected %v", position, expected)
	}
	if batch.Ports != nil {
		r.directory.setPorts(batch.Ports)
	}
	for _, update := range batch.Neighbors {
		r.updateNeighbor(update)
	}
	if batch.Ports != nil || batch.Histories != nil {
		r.directory.setHistories(batch.Histories)
	}
	r.expiryLog.dropOldRecords(r.logExpired)
	if batch.AdvertisedSequence != 0 {
		r.expiryLog.dropReplacements(batch.AdvertisedSequence)
	}
	if batch.SelectedRevision != 0 {
		r.directory.SelectedRevision = batch.SelectedRevision
		r.directory.RemovedPorts, r.directory.RemovedSources = nil, nil
	}
	if batch.Anchors != nil {
		r.directory.Anchors = batch.Anchors
	}
	if batch.IsIGPComputed {
		r.directory.IGPDeadline = Deadline{}
	}
	if len(batch.Records) > 0 {
		if err := r.applyRecords(batch.Records); err != nil {
			return err
		}
	}
	if err := r.applyChanges(batch.Routes, batch.Annotations, r.newExpiryTest()); err != nil {
		return err
	}
	r.position = position
	return nil
}

// ApplyRoutes changes routes outside the order of the stream. A Rebase follows.
func (r *Replica) ApplyRoutes(changes Changes) error {
	return r.ApplyAnnotatedRoutes(changes, Annotations{})
}

// ListExpired returns the value of Snapshot.Expired.
func (r *Replica) ListExpired() Changes {
	r.lockTable()
	defer r.mutex.Unlock()
	return r.expiryLog.listPrefixes(r.table)
}

func (r *Replica) updateNeighbor(update NeighborUpdate) {
	if !update.State.Address.IsValid() {
		if previous, isListed := r.directory.Neighbors[update.Source]; isListed {
			recordRemoval(&r.directory.RemovedSources, update.Source, previous.Address)
		}
		delete(r.directory.Neighbors, update.Source)
		return
	}
	delete(r.directory.RemovedSources, update.Source)
	r.directory.Neighbors[update.Source] = update.State.keepEarlierDeadlines(r.directory.Neighbors[update.Source])
}

// applyChanges adds to the expiryLog each entry that loses its source, if isExpired is true for it, and each removal
// of a stale one, unless its mark is that of a recovery. The changeLogs get the other routes that are replaced.
func (r *Replica) applyChanges(changes Changes, annotations Annotations, isExpired func(route.Family, route.Entry) bool) error {
	expired, hasRecoveryMark := expiryRecord{sequence: r.position.Sequence}, r.newRecoveryMarkTest()
	var replaced [route.FamilyCount]Changes
	err := r.table.applyChanges(changes, annotations, func(prefix route.Prefix, previous, value uint64) {
		entry, next := unpackEntry(previous), unpackEntry(value)
		switch {
		case previous == 0 || entry.Source == next.Source && !r.table.arena.hasNewFingerprint:
		case value == 0 && (entry.Stale && !hasRecoveryMark(prefix.Family, entry.Source) || isExpired(prefix.Family, entry)):
			expired.removals = expired.removals.appendValue(prefix, 0)
		case value != 0 && entry.Source != next.Source && isExpired(prefix.Family, entry):
			expired.replacements = expired.replacements.appendValue(prefix, 0)
		case r.changeLogs != nil && !entry.IsIGPRoute():
			replaced[prefix.Family] = replaced[prefix.Family].appendValue(prefix, previous)
		}
		if entry.Source != next.Source || entry.Port != next.Port {
			r.changeCount++
		}
		if len(r.table.arena.retired)+len(r.table.pool.retired) > 0 {
			r.reclaimNodes()
		}
	})
	r.expiryLog.addRecord(expired)
	r.logChanges(r.position.GetNext(), replaced)
	if r.table.arena.isFragmented() {
		r.replaceTable(r.table.compact())
		r.releaser.AddGarbage(collector.MinReleaseSize)
	}
	if len(changes) >= largeBatchSize {
		r.releaser.AddGarbage(len(changes))
	}
	return err
}

// reclaimNodes frees the replaced nodes unless a lookup is in progress. It waits
// for that lookup only at maxRetiredCount.
func (r *Replica) reclaimNodes() {
	if len(r.table.arena.retired)+len(r.table.pool.retired) >= maxRetiredCount {
		r.published.Synchronize()
	} else if !r.published.IsQuiescent() {
		return
	}
	r.table.freeRetired()
}

func (r *Replica) replaceTable(table *Table) {
	if r.table != nil {
		table.filter.Store(r.table.filter.Load())
	}
	table.nextHops.Store(r.nextHops)
	r.table = table
	r.published.Replace(table)
}
