package consensus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
)

// Role is the part that a process plays in elections.
type Role uint8

// Cards are only ever learning or voters. A processor that is a voter is the standby.
const (
	RoleLearning Role = iota
	RoleVoter
	RoleCandidate
	RoleActive
)

var roleNames = [...]string{"learning", "voter", "candidate", "active"}

func (r Role) String() string { return roleNames[r] }

// Cause says how a process lost its last active processor.
type Cause uint8

// CauseStart is the cause in a process that has not had an active processor.
const (
	CauseStart Cause = iota
	CauseConnectionClosed
	CauseHeartbeatTimeout
	CausePlanned
	CauseLeaseLost
	CauseSuperseded
	CauseResigned
	CauseProcessExited
	CauseStarved
)

var causeNames = [...]string{
	"router start", "connection closed", "heartbeat timeout", "planned switchover", "lease lost", "superseded", "resigned", "process exited",
	"starved",
}

func (c Cause) String() string { return causeNames[c] }

// Version is a config snapshot and the epoch that published it.
type Version struct {
	Epoch    fabric.Epoch
	Snapshot configstore.SnapshotID
}

// Compare orders versions by epoch, then by revision, like cmp.Compare.
func (v Version) Compare(other Version) int {
	return cmp.Or(v.Epoch.Compare(other.Epoch), cmp.Compare(v.Snapshot.Revision, other.Snapshot.Revision))
}

// Record is the highest epoch and the highest config version that a process
// knows. It is all the durable state of a voter, and it only grows.
type Record struct {
	Epoch   fabric.Epoch
	Version Version
}

// Merge returns the maximum of each field.
func (r Record) Merge(other Record) Record {
	if other.Epoch.Compare(r.Epoch) > 0 {
		r.Epoch = other.Epoch
	}
	if other.Version.Compare(r.Version) > 0 {
		r.Version = other.Version
	}
	return r
}

// Health is what a process has observed about its resources.
type Health struct {
	// DiskStalled is set while an access to the disk is overdue.
	DiskStalled bool
	// OutOfDescriptors is set while the process cannot open a file or a socket.
	OutOfDescriptors bool
}

// State is everything that a process tells the others about itself.
type State struct {
	Record
	Health
	Role  Role
	Cause Cause
	// EpochDurable is the vote for Epoch, and VersionDurable the acknowledgement
	// of Version: the field has been fsynced.
	EpochDurable   bool
	VersionDurable bool
	// DiskFailed is set while the last write of Record, or a later probe, has failed.
	DiskFailed bool
	// HasIncumbent is set while the process is, or reaches, the active processor.
	HasIncumbent bool
	// Unbound is the pre-vote: the process has learned, and follows neither an
	// active processor nor a candidate.
	Unbound bool
	// Reachable holds the process and those that it exchanges heartbeats with, or expects after a handover.
	Reachable fabric.MemberSet
	// Capable holds those processors in Reachable that hold the config and could
	// serve most of the cards.
	Capable fabric.MemberSet
	// StandbyTimeout is a card's argument of SetStandbyTimeout.
	StandbyTimeout time.Duration
	// Starvation is a card's argument of ReportStarvation.
	Starvation Starvation

	// The remaining fields are set by processors only.

	// Claim is the epoch for which a candidate asks.
	Claim fabric.Epoch
	// Preempts is set while the standby asks the voters to leave the starved processor of Epoch.
	Preempts bool
	// SilenceTimeout is the active processor's argument of SetSilenceTimeout.
	SilenceTimeout time.Duration
	// Suspicion is set while the standby asks the voters to probe the processor of Epoch.
	Suspicion Suspicion
	// HoldsConfig is set if the snapshot of Version is on this processor's disk.
	HoldsConfig bool
	// Committed is set by the active processor once a majority holds Version.
	Committed bool
	// Routing is set by the active processor while it may route.
	Routing bool
	// Staged is the snapshot that the active processor asks the standby to store.
	// The standby repeats it once it has done so or, with StageFailed, has failed.
	Staged      configstore.SnapshotID
	StageFailed bool
}

// Stamp identifies a message by the start of its sender and the sender's clock.
type Stamp struct {
	Incarnation uint64
	Time        time.Duration
}

// Message is the only message of the protocol. It replaces every earlier
// message of its sender, so a transport may drop or reorder them.
type Message struct {
	State
	Stamp Stamp
	// Echo is the last Stamp that the sender received from the recipient. It
	// proves that State is more recent than that moment.
	Echo           Stamp
	ReplyRequested bool
	// Vacancy is the time since the sender lost the active processor, or 0.
	Vacancy time.Duration
	// Busy is the sender's argument of SetBusy. A change causes no message.
	Busy bool
	// HasHandedOver is set in the last message of a card whose successor is about to connect.
	HasHandedOver bool
	// Starved holds the members of Reachable that lack CPU time. Only the transport sets and reads it.
	Starved fabric.MemberSet
}

// Encode returns the fields of value in order, as big-endian integers.
func Encode[T Message | Record](value T) []byte {
	encoded, err := binary.Append(nil, binary.BigEndian, &value)
	if err != nil {
		panic(err) // Both types have a fixed size.
	}
	return encoded
}

// Decode is the inverse of Encode. It rejects values that are out of range.
func Decode[T interface {
	Message | Record
	isValid() bool
}](encoded []byte) (T, error) {
	var value, zero T
	if size, err := binary.Decode(encoded, binary.BigEndian, &value); err != nil || size != len(encoded) {
		return zero, fmt.Errorf("%T has %d bytes, expected %d", value, len(encoded), binary.Size(value))
	}
	if !value.isValid() {
		return zero, fmt.Errorf("%T has a slot, role or cause out of range: %x", value, encoded)
	}
	return value, nil
}

func (r Record) isValid() bool {
	return r.Epoch.Slot < fabric.ProcessorCount && r.Version.Epoch.Slot < fabric.ProcessorCount
}

func (m Message) isValid() bool {
	return m.Record.isValid() && m.Claim.Slot < fabric.ProcessorCount && int(m.Role) < len(roleNames) && int(m.Cause) < len(causeNames)
}
