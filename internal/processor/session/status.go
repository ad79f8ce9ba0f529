package session

import (
	"errors"
	"slices"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// State is the state of a session.
type State string

// The states of RFC 4271, and StateRestarting for a session that is up without
// an established connection.
const (
	StateIdle        State = "Idle"
	StateConnect     State = "Connect"
	StateActive      State = "Active"
	StateOpenSent    State = "OpenSent"
	StateOpenConfirm State = "OpenConfirm"
	StateEstablished State = "Established"
	StateRestarting  State = "Restarting"
)

// Status is a snapshot of a session.
type Status struct {
	State State
	Checkpoint
	Families [route.FamilyCount]FamilyStatus
	// IsOnTrial is set while a trial connection waits for its link. No other processor can continue it.
	IsOnTrial bool
	// LastEnding describes the end of the last established connection of this epoch.
	LastEnding Ending
}

// Ending tells who has closed a connection. At most one of Sent and Received is set.
type Ending struct {
	Sent, Received *bgp.Notification
	// IsLocal is set if this router has closed it, and not the neighbor or the network.
	IsLocal bool
}

// CheckGracefulClear returns an error if the neighbor of an established session would
// delete this router's routes in a graceful clear.
func (s *Status) CheckGracefulClear() error {
	owesEndOfRIB := slices.ContainsFunc(s.Families[:], func(f FamilyStatus) bool { return f.Up && !f.EndOfRIBSent })
	switch {
	case !s.Negotiated.GracefulRestart:
		return errors.New("graceful restart is not negotiated, so the session would go down")
	case owesEndOfRIB && s.RestartCount > 0 && !s.Negotiated.GracefulNotification: // RFC 4724 section 4.2
		return errors.New("the neighbor lacks the N bit and has not been sent End-of-RIB, so a second restart would delete its stale routes")
	default:
		return nil
	}
}

// Checkpoint is the part of Status that continues across a switchover.
type Checkpoint struct {
	// Since is when the session last came up or went down.
	Since time.Time `json:"since,omitzero"`
	// FlapCount counts the times that the session went down, and RestartCount
	// the times that it replaced its connection instead.
	FlapCount    uint64 `json:"flap_count"`
	RestartCount uint64 `json:"restart_count"`
	// LastError says why the last connection ended or failed.
	LastError string `json:"last_error,omitempty"`
	// RestartRefusal says why the last graceful restart was refused or aborted.
	RestartRefusal string `json:"restart_refusal,omitempty"`
	// Negotiated describes the last established connection.
	Negotiated Negotiated    `json:"negotiated,omitzero"`
	Received   MessageCounts `json:"received"`
	Sent       MessageCounts `json:"sent"`
}

// MessageCounts counts the messages of one direction.
type MessageCounts struct {
	MessageCount uint64 `json:"message_count"`
	UpdateCount  uint64 `json:"update_count"`
}

// FamilyStatus is the state of one address family of a session.
type FamilyStatus struct {
	// Up is set from Handler.Establish until Handler.Flush.
	Up bool
	// StaleDeadline is zero unless stale routes are retained.
	StaleDeadline time.Time
	// The End-of-RIB flags refer to the established connection.
	EndOfRIBReceived, EndOfRIBSent bool
}
