package emulator

import (
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// EventKind identifies a session event.
type EventKind string

// The session events.
const (
	// OpenSent and OpenReceived carry Open.
	OpenSent     EventKind = "open_sent"
	OpenReceived EventKind = "open_received"
	// SessionEstablished carries the router's Open.
	SessionEstablished EventKind = "established"
	// ConnectionLost ends every established connection and carries Reason and Transfers.
	// RoutesRetained or SessionDown follows, except in the speaker's own restart.
	ConnectionLost EventKind = "connection_lost"
	// RoutesRetained carries Family, Deadline and the Count of stale routes.
	RoutesRetained EventKind = "routes_retained"
	// SessionDown is a flap: the session ended without retention, or retention
	// ended with no connection. It carries Reason.
	SessionDown EventKind = "session_down"
	// RoutesSwept carries Family, Reason and the Count of deleted routes, which may be 0.
	RoutesSwept EventKind = "routes_swept"
	// NotificationSent and NotificationReceived carry Code and Subcode.
	NotificationSent     EventKind = "notification_sent"
	NotificationReceived EventKind = "notification_received"
	// TableSent carries Family and ends the first table transfer of a session,
	// with or without End-of-RIB.
	TableSent EventKind = "table_sent"
	// EndOfRIBSent carries Family. Every earlier Change precedes the marker on the wire.
	EndOfRIBSent EventKind = "end_of_rib_sent"
	// EndOfRIBReceived carries Family and the Count of routes held after the sweep.
	EndOfRIBReceived EventKind = "end_of_rib_received"
	// RefreshSent carries Family, and precedes a ROUTE-REFRESH of the speaker.
	RefreshSent EventKind = "refresh_sent"
)

// Reason is the cause of a connection loss or a sweep.
type Reason string

// The reasons.
const (
	ReasonClosed       Reason = "connection_closed"
	ReasonReplaced     Reason = "connection_replaced"
	ReasonNotification Reason = "notification"
	ReasonHoldExpired  Reason = "hold_timer_expired"
	ReasonBFDDown      Reason = "bfd_down"
	ReasonOwnRestart   Reason = "own_restart"
	ReasonOwnReset     Reason = "own_reset"
	ReasonEndOfRIB     Reason = "end_of_rib"
	ReasonDeadline     Reason = "deadline"
	ReasonNoForwarding Reason = "forwarding_state_lost"
	ReasonSecondLoss   Reason = "second_loss"
)

// Event is one entry of a speaker's session log.
type Event struct {
	// Time and Deadline are in Unix nanoseconds.
	Time     int64        `json:"time"`
	Kind     EventKind    `json:"kind"`
	Family   route.Family `json:"family,omitempty"`
	Reason   Reason       `json:"reason,omitempty"`
	Count    int          `json:"count,omitempty"`
	Deadline int64        `json:"deadline,omitempty"`
	Code     uint8        `json:"code,omitempty"`
	Subcode  uint8        `json:"subcode,omitempty"`
	Open     *OpenFlags   `json:"open,omitempty"`
	// ResetCause is the code that a Hard Reset carries, or 0 if it carries none. It is nil for other events.
	ResetCause *bgp.ErrorCode `json:"reset_cause,omitempty"`
	// Transfers are the table transfers that a lost connection has left unfinished.
	Transfers []workload.TransferProgress `json:"transfers,omitempty"`
}

// OpenFlags is the graceful-restart content of an OPEN.
type OpenFlags struct {
	GracefulRestart bool            `json:"graceful_restart"`
	Restarted       bool            `json:"restarted"`
	Notification    bool            `json:"notification"`
	RestartTime     time.Duration   `json:"restart_time"`
	Families        route.FamilySet `json:"families"`
	Forwarding      route.FamilySet `json:"forwarding"`
}

// RouteAction says what happened to a received route.
type RouteAction uint8

// The route actions.
const (
	// RouteWithdrawn is an explicit withdrawal of a held route.
	RouteWithdrawn RouteAction = iota
	// RouteSwept is a deletion by the speaker. One sweep logs at most
	// MaxLoggedSweep routes, and its RoutesSwept event has the full count.
	RouteSwept
	// RouteAdded and RouteChanged are logged only for stable prefixes, which
	// churn never touches, and only after the first End-of-RIB of their family
	// and a call of WatchStableRoutes. RouteChanged means a different digest.
	RouteAdded
	RouteChanged
	// RouteRepeated is an announcement of a held route that is not stale, with an unchanged
	// digest. It is logged for every prefix whose digest is stored, after WatchStableRoutes.
	RouteRepeated
)

const (
	// MaxLoggedSweep bounds the RouteSwept entries of one sweep.
	MaxLoggedSweep = 1 << 14
	// MaxLoggedRoutes bounds the route events between two calls of TakeLog.
	MaxLoggedRoutes = 1 << 18
)

// RouteEvent is one entry of a speaker's route log.
type RouteEvent struct {
	// Time is in Unix nanoseconds.
	Time   int64
	Index  uint32
	Action RouteAction
}

// Log is what a speaker recorded. Each list is in time order.
type Log struct {
	Events []Event
	// Changes are the changes to the speaker's own feed.
	Changes []workload.Change
	// Routes are the events of received routes.
	Routes []RouteEvent
	// DroppedRouteCount counts the route events beyond MaxLoggedRoutes.
	DroppedRouteCount int
}

// Status is the current state of a speaker. Counters cover all its sessions.
type Status struct {
	Established bool `json:"established"`
	// Synchronized means that the session is established, the table is sent
	// and End-of-RIB has arrived for every negotiated family.
	Synchronized bool `json:"synchronized"`
	// HasGracefulRestart means that the speaker's OPEN of the current session had the capability.
	HasGracefulRestart bool `json:"has_graceful_restart"`
	SessionCount       int  `json:"session_count"`
	FlapCount          int  `json:"flap_count"`
	// These times belong to the current session, cover all its families, and
	// are zero until then.
	EstablishedAt      time.Time `json:"established_at,omitzero"`
	TableSentAt        time.Time `json:"table_sent_at,omitzero"`
	EndOfRIBReceivedAt time.Time `json:"end_of_rib_received_at,omitzero"`
	// LastUpdateAt is when the last UPDATE arrived.
	LastUpdateAt time.Time `json:"last_update_at,omitzero"`

	RouteCount int `json:"route_count"`
	StaleCount int `json:"stale_count"`
	// BacklogCount is the number of changes not yet written to the socket.
	BacklogCount int `json:"backlog_count"`
	// UnacknowledgedBytes are written to the socket, and the router's kernel has not acknowledged them.
	UnacknowledgedBytes int `json:"unacknowledged_bytes"`

	SentBytes int64 `json:"sent_bytes"`
	// SentTableBytes is the part of SentBytes that belongs to table transfers and route refreshes.
	SentTableBytes int64 `json:"sent_table_bytes"`
	ReceiveCounters
}

// ReceiveCounters count what a speaker received.
type ReceiveCounters struct {
	ReceivedBytes  int64 `json:"received_bytes"`
	UpdateCount    int64 `json:"update_count"`
	AnnouncedCount int64 `json:"announced_count"`
	// WithdrawnCount and SweptCount count only routes that were held.
	WithdrawnCount int64 `json:"withdrawn_count"`
	SweptCount     int64 `json:"swept_count"`
	// DuplicateCount counts the received routes that changed nothing: withdrawals of routes
	// that were not held, and announcements that repeat the digest of a route that was not stale.
	// Each announcement with a stored digest counts for Config.DigestStride of them.
	DuplicateCount int64 `json:"duplicate_count"`
	// WrongNextHopCount counts UPDATEs whose next hop is not in Config.PeerNextHops.
	WrongNextHopCount int64 `json:"wrong_next_hop_count"`
}

// Snapshot is a copy of the routes that a speaker holds.
type Snapshot struct {
	// Held and Stale are sets of prefix indexes. Stale is a subset of Held.
	Held, Stale workload.Bitset
	// Digests[i] belongs to prefix index i*DigestStride+DigestOffset, if that route is held.
	Digests                    []workload.Digest
	DigestStride, DigestOffset int
	// Foreign holds the routes whose prefix is outside the universe.
	Foreign map[route.Prefix]workload.Digest
}
