package api

import (
	"iter"
	"net/netip"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/route"
)

// Role is the function of a processor.
type Role string

// The roles. A processor reports the other one as RoleUnreachable while it has no contact.
const (
	RoleActive      Role = "active"
	RoleStandby     Role = "standby"
	RoleStarting    Role = "starting"
	RoleUnreachable Role = "unreachable"
)

// ProcessorRole is the role of one processor and the highest epoch that it knows.
type ProcessorRole struct {
	Slot  int          `json:"slot"`
	Role  Role         `json:"role"`
	Epoch fabric.Epoch `json:"epoch"`
}

// Process identifies a running process. The server fills it in.
type Process struct {
	Name      string    `json:"name"`
	PID       int       `json:"pid"`
	Version   string    `json:"version"`
	StartedAt time.Time `json:"started_at"`
	// DroppedLogLines counts the lines lost because the log did not keep up.
	DroppedLogLines uint64 `json:"dropped_log_lines"`
}

// ReasonUnprotectable is the UnprotectedSession.Reason that lasts until a config changes.
const ReasonUnprotectable = "neither nonstop routing nor graceful restart is in use"

// Redundancy is the state of the chassis as the answering processor sees it.
type Redundancy struct {
	ProcessorRole
	// PeerRole is the role of the other processor.
	PeerRole       Role   `json:"peer_role"`
	ConfigRevision uint64 `json:"config_revision"`
	// FabricProtocol is the newest protocol version that all processes speak.
	FabricProtocol int `json:"fabric_protocol"`
	// StandbySynchronized reports whether the standby can take over after a crash.
	StandbySynchronized bool `json:"standby_synchronized"`
	// Ready reports whether a switchover would be hitless, which only the active
	// processor can tell. Reason says why not.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason"`
	// SupervisorLost reports that no supervisor would respawn a process.
	SupervisorLost bool `json:"supervisor_lost"`
	// Restore says what became of the last backup, or config of another history, with
	// which a processor started.
	Restore string `json:"restore,omitempty"`
	// NonstopRouting is the setting bgp.nonstop_routing.
	NonstopRouting bool `json:"nonstop_routing"`
	// NonstopRoutingReady reports whether NonstopRouting is set and the standby
	// could continue every established session. UnprotectedSessions lists the others.
	NonstopRoutingReady bool                 `json:"nonstop_routing_ready"`
	UnprotectedSessions []UnprotectedSession `json:"unprotected_sessions"`
	// SilenceTimeoutSeconds is the time after which this processor is replaced if it stops or is cut off. It is 0 on a standby.
	SilenceTimeoutSeconds float64 `json:"silence_timeout_seconds"`
	// CheckpointLag is the number of updates by which the standby's checkpoint trails.
	CheckpointLag uint64      `json:"checkpoint_lag"`
	Cards         []CardState `json:"cards"`
	// Recovery describes the start of the current epoch. It is nil on a standby.
	Recovery *Recovery `json:"recovery"`
	// Switchovers are the past changes of epoch, oldest first.
	Switchovers []Switchover `json:"switchovers"`
}

// UnprotectedSession is an established session that a switchover would not continue.
type UnprotectedSession struct {
	Neighbor netip.Addr `json:"neighbor"`
	Reason   string     `json:"reason"`
}

// CardState is a line card as a processor sees it.
type CardState struct {
	Slot      int  `json:"slot"`
	Reachable bool `json:"reachable"`
	// Synchronized reports whether the card follows this epoch's FIB stream.
	Synchronized bool `json:"synchronized"`
	// FIBLag is the number of FIB batches that the card has not acknowledged.
	FIBLag uint64 `json:"fib_lag"`
}

// Recovery is the progress of a takeover or a cold start.
type Recovery struct {
	// InProgress is false once selection has run and the cards hold its result.
	InProgress bool `json:"in_progress"`
	// Graceful reports whether the forwarding state was kept. Reason says why not.
	Graceful  bool      `json:"graceful"`
	Reason    string    `json:"reason"`
	StartedAt time.Time `json:"started_at"`
	EndedAt   time.Time `json:"ended_at,omitzero"`
	// Deadline is the end of the grace period.
	Deadline        time.Time         `json:"deadline,omitzero"`
	UnresolvedCount int               `json:"unresolved_count"`
	Pending         []PendingEndOfRIB `json:"owed"`
	// Timeline lists the steps reached so far, oldest first.
	Timeline []TimelineEvent `json:"timeline"`
}

// PendingEndOfRIB is an End-of-RIB marker that recovery still awaits.
type PendingEndOfRIB struct {
	Neighbor netip.Addr   `json:"neighbor"`
	Family   route.Family `json:"family"`
}

// TimelineEvent is one step of a takeover.
type TimelineEvent struct {
	Name string    `json:"name"`
	Time time.Time `json:"time"`
}

// The names of timeline events, in their usual order.
const (
	EventEpochWon            = "epoch_won"
	EventFIBReadBack         = "fib_read_back"
	EventSessionsEstablished = "sessions_established"
	EventEndOfRIBReceived    = "end_of_rib_received"
	EventFIBConverged        = "fib_converged"
	EventEndOfRIBSent        = "end_of_rib_sent"
)

// GetEventTime returns the time of the timeline event name, if it has happened.
func (r *Recovery) GetEventTime(name string) (time.Time, bool) {
	for _, event := range r.Timeline {
		if event.Name == name {
			return event.Time, true
		}
	}
	return time.Time{}, false
}

// GetDuration returns how long recovery took, or has taken until now.
func (r *Recovery) GetDuration(now time.Time) time.Duration {
	if !r.EndedAt.IsZero() {
		now = r.EndedAt
	}
	return now.Sub(r.StartedAt)
}

// Switchover records the start of an epoch.
type Switchover struct {
	Time  time.Time    `json:"time"`
	Epoch fabric.Epoch `json:"epoch"`
	Cause string       `json:"cause"`
	// Failure is false for a planned switchover and for the start of the router.
	Failure bool `json:"failure"`
	// Needless is set if the previous processor fell silent, and returned within 1 s.
	Needless bool `json:"needless"`
	// Detail says why the previous processor resigned, or how it exited.
	Detail string `json:"detail"`
	// VacancySeconds is the time without an active processor before this epoch.
	VacancySeconds float64 `json:"vacancy_seconds"`
	// DurationSeconds runs from the loss of the previous processor to the end of
	// recovery. It is 0 until then, and if it was not recorded.
	DurationSeconds float64 `json:"duration_seconds"`
	// ContinuedSessions kept their connections, RestartedSessions restarted
	// gracefully, and ResetSessions went down.
	ContinuedSessions []netip.Addr `json:"continued_sessions"`
	RestartedSessions []netip.Addr `json:"restarted_sessions"`
	ResetSessions     []netip.Addr `json:"reset_sessions"`
}

// ListOutcomes yields "continued", "restarted" and "reset" with their sessions.
func (s *Switchover) ListOutcomes() iter.Seq2[string, []netip.Addr] {
	return func(yield func(string, []netip.Addr) bool) {
		_ = yield("continued", s.ContinuedSessions) && yield("restarted", s.RestartedSessions) && yield("reset", s.ResetSessions)
	}
}
