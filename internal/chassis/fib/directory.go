package fib

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"net/netip"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// Directory gives the IDs in a table their meaning and holds what a new
// processor must know about each neighbor.
type Directory struct {
	Ports     map[route.PortID]string     `json:"ports"`
	Neighbors map[route.SourceID]Neighbor `json:"neighbors"`
	// Histories has an element for each of Ports on which BFD has failed.
	Histories map[route.PortID]PortHistory `json:"histories,omitempty"`
	// SelectedRevision is the latest config revision under whose BGP rules every entry has been selected.
	SelectedRevision uint64 `json:"selected_revision,omitempty"`
	// RemovedPorts and RemovedSources hold the IDs that have left Ports and Neighbors
	// since SelectedRevision was set. Entries may still name them.
	RemovedPorts   map[route.PortID]string       `json:"removed_ports,omitempty"`
	RemovedSources map[route.SourceID]netip.Addr `json:"removed_sources,omitempty"`
	Anchors        Anchors                       `json:"anchors,omitempty"`
	// IGPDeadline is set from the loss of a processor until a later one has computed the IGP's routes.
	IGPDeadline Deadline `json:"igp_deadline,omitzero"`
}

func (d Directory) clone() Directory {
	neighbors := make(map[route.SourceID]Neighbor, len(d.Neighbors))
	maps.Copy(neighbors, d.Neighbors)
	d.Ports, d.Neighbors, d.Histories = maps.Clone(d.Ports), neighbors, maps.Clone(d.Histories)
	d.RemovedPorts, d.RemovedSources = maps.Clone(d.RemovedPorts), maps.Clone(d.RemovedSources)
	return d
}

func (d *Directory) setPorts(ports map[route.PortID]string) {
	for id, name := range d.Ports {
		if _, isKept := ports[id]; !isKept {
			recordRemoval(&d.RemovedPorts, id, name)
		}
	}
	for id := range ports {
		delete(d.RemovedPorts, id)
	}
	d.Ports = ports
}

func recordRemoval[ID comparable, Key any](removed *map[ID]Key, id ID, key Key) {
	if *removed == nil {
		*removed = map[ID]Key{}
	}
	(*removed)[id] = key
}

// Neighbor is the replicated state of one BGP neighbor.
type Neighbor struct {
	Address  netip.Addr                        `json:"address"`
	Families [route.FamilyCount]NeighborFamily `json:"families"`
	// ConnectionID names the latest established connection.
	ConnectionID uint64 `json:"connection_id,omitempty"`
	// SettingsHash identifies the session settings under which the routes were received, or is 0.
	SettingsHash uint64 `json:"settings_hash,omitempty"`
	// MaximumPrefixes holds the limits that have been applied to the routes, or 0 for none.
	MaximumPrefixes config.PrefixLimits `json:"maximum_prefixes,omitzero"`
	Log             PathLog             `json:"log,omitzero"`
	// Swept lists the families whose sweep has begun during that connection. A successor finishes it, even without tables.
	Swept route.FamilySet `json:"swept,omitzero"`
	// HasReturned is set from the establishment of a connection until the neighbor restarts or
	// the processor is lost. Entries without a mark may then have been resent.
	HasReturned bool `json:"has_returned,omitempty"`
	// A successor imports nothing from the neighbor before SuspectDeadline, and keeps
	// the session down until HoldDownDeadline. Both concern a fatal UPDATE.
	SuspectDeadline  Deadline `json:"suspect_deadline,omitzero"`
	HoldDownDeadline Deadline `json:"hold_down_deadline,omitzero"`

	Session SessionState `json:"session,omitzero"`
}

// PathLog is the part of a neighbor's log that the standby may lack, apart from the input, which
// the neighbor's card retains. The cards only keep it. Package replication defines the encodings.
type PathLog struct {
	ID uint64 `json:"id"`
	// Records holds the last ones of RecordCount.
	RecordCount uint64 `json:"record_count,omitempty"`
	Records     string `json:"records,omitempty"`
	// Termination is set while the neighbor's card may lack the NOTIFICATION that has ended a connection.
	Termination string `json:"termination,omitempty"`
}

// NeighborFamily is the replicated state of one address family of a session.
type NeighborFamily struct {
	// Up is set while the session is Established or Restarting. The neighbor
	// then owes the next processor an End-of-RIB marker.
	Up bool `json:"up,omitempty"`
	// StaleDeadline is set while the neighbor restarts. It bounds all of the
	// neighbor's routes or, once HasStaleMarks is set, those with Entry.Stale.
	StaleDeadline Deadline `json:"stale_deadline,omitzero"`
	HasStaleMarks bool     `json:"has_stale_marks,omitempty"`
	// StaleExtension is the time by which the neighbor's reconnection may move
	// StaleDeadline, from its Restart Time to the grace period.
	StaleExtension time.Duration `json:"stale_extension,omitempty"`
	// RecoveryDeadline is set from the loss of a processor until a later one
	// has swept this neighbor. It bounds all of the neighbor's routes or, once
	// HasRecoveryMarks is set, those with Entry.Stale. The next loss clears that.
	RecoveryDeadline Deadline `json:"recovery_deadline,omitzero"`
	HasRecoveryMarks bool     `json:"has_recovery_marks,omitempty"`
}

// GetNextDeadline returns the earlier deadline, or the zero time if none runs.
func (f NeighborFamily) GetNextDeadline() time.Time {
	return wait.GetEarlierDeadline(f.StaleDeadline.Time, f.RecoveryDeadline.Time)
}

// keepEarlierDeadlines returns n with no deadline later than previous allows.
func (n Neighbor) keepEarlierDeadlines(previous Neighbor) Neighbor {
	if n.Address == previous.Address {
		for family := range n.Families {
			limit := previous.Families[family].StaleDeadline
			if !limit.IsZero() {
				limit.Time = limit.Add(previous.Families[family].StaleExtension - n.Families[family].StaleExtension)
			}
			n.Families[family].StaleDeadline.limitTo(limit)
			n.Families[family].RecoveryDeadline.limitTo(previous.Families[family].RecoveryDeadline)
		}
	}
	return n
}

// dropUnrelatedDeadlines returns n without the deadlines that precede those of current by more
// than maxTransitTime. Outside the stream, a replica starts deadlines alone and misses the end of others.
func (n Neighbor) dropUnrelatedDeadlines(current Neighbor) Neighbor {
	const maxTransitTime = time.Second
	for family, adopted := range current.Families {
		state := &n.Families[family]
		if adopted.RecoveryDeadline.Sub(state.RecoveryDeadline.Time) > maxTransitTime {
			state.RecoveryDeadline = Deadline{}
		}
		if adopted.StaleDeadline.Sub(state.StaleDeadline.Time) > maxTransitTime {
			state.StaleDeadline = Deadline{}
		}
	}
	return n
}

// Deadline is a point on the monotonic clock. The zero value means none. It is
// encoded as the nanoseconds that remain, so a step of the wall clock has no
// effect on it.
type Deadline struct{ time.Time }

func (d *Deadline) limitTo(limit Deadline) {
	if !d.IsZero() {
		d.Time = wait.GetEarlierDeadline(d.Time, limit.Time)
	}
}

// HasExpired reports whether d is set, and at or before now.
func (d Deadline) HasExpired(now time.Time) bool {
	return !d.IsZero() && !now.Before(d.Time)
}

// AppendBinary implements encoding.BinaryAppender.
func (d Deadline) AppendBinary(buffer []byte) ([]byte, error) {
	return binary.AppendVarint(buffer, int64(time.Until(d.Time))), nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (d *Deadline) UnmarshalBinary(data []byte) error {
	remaining, size := binary.Varint(data)
	if size <= 0 {
		return fmt.Errorf("deadline %x is not a varint", data)
	}
	d.Time = time.Now().Add(time.Duration(remaining))
	return nil
}

// MarshalJSON implements json.Marshaler.
func (d Deadline) MarshalJSON() ([]byte, error) {
	return json.Marshal(time.Until(d.Time))
}

// UnmarshalJSON implements json.Unmarshaler.
func (d *Deadline) UnmarshalJSON(data []byte) error {
	var remaining time.Duration
	err := json.Unmarshal(data, &remaining)
	d.Time = time.Now().Add(remaining)
	return err
}
