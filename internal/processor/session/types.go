package session

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// ErrHoldDown in the error that ends a connection makes that a hard reset, after
// which the session stays down for a while.
var ErrHoldDown = errors.New("the session is held down")

// Config holds the settings of one session.
type Config struct {
	LocalAS, NeighborAS uint32
	RouterID            netip.Addr
	Families            route.FamilySet
	HoldTime            time.Duration
	Passive             bool
	// GracefulRestart enables both roles.
	GracefulRestart bool
	// GracePeriod is the Restart Time sent, and the limit for a neighbor's restart.
	GracePeriod time.Duration
	// Role is this router's (RFC 9234). RequiresRole refuses a neighbor that announces none.
	Role         bgp.Role
	RequiresRole bool
	// SettingsHash also covers the settings that only the card and the RIB apply.
	SettingsHash uint64
	// IsDisabled keeps the session down, after a Cease with ShutdownMessage (RFC 9003).
	IsDisabled      bool
	ShutdownMessage string
}

// NewConfig extracts the session settings of a neighbor of a complete router.
func NewConfig(router *config.Router, neighbor *config.Neighbor, settingsHash uint64) Config {
	return Config{
		LocalAS:         cmp.Or(neighbor.LocalAS, router.AS),
		NeighborAS:      neighbor.AS,
		RouterID:        router.RouterID,
		Families:        route.NewFamilySet(neighbor.Families...),
		HoldTime:        *neighbor.HoldTime,
		Passive:         *neighbor.Passive,
		GracefulRestart: *neighbor.GracefulRestart,
		GracePeriod:     router.BGP.GracePeriod,
		Role:            neighbor.Role,
		RequiresRole:    config.IsEnabled(neighbor.RequireRole),
		SettingsHash:    settingsHash,
		IsDisabled:      neighbor.Disabled,
		ShutdownMessage: neighbor.ShutdownMessage,
	}
}

// Options configure a new Peer.
type Options struct {
	Config  Config
	Handler Handler
	// Dial connects to the neighbor. ctx must not affect the returned connection.
	Dial    func(ctx context.Context) (net.Conn, error)
	Link    LinkState
	Adopted Adoption
	// IsFenced, unless nil, reports that another processor may be continuing the
	// connection. The peer then acts on no further event, and stops.
	IsFenced func() bool
	// Inspect may be nil if the sockets are the neighbor's own TCP connections.
	Inspect Inspector
	// SaveState, unless nil, gets each new Adoption.State. It is called like a method of Handler.
	SaveState func(fib.SessionState)
	// AnnounceSweeps, unless nil, gets the families of all calls of Handler.SweepStale that
	// one event causes, before the first. It is called like a method of Handler.
	AnnounceSweeps func(route.FamilySet)
	// Confirm, unless nil, precedes the KEEPALIVE that confirms the neighbor's OPEN, which ends at inputOffset.
	// A session has one such connection at a time. It is called like a method of Handler.
	Confirm func(negotiated Negotiated, socket net.Conn, inputOffset uint64) Confirmation
	// CountRoutes, unless nil, shows the progress of a table transfer. It is called like a method of Handler.
	CountRoutes func() RouteCounts
	// Logger may be nil.
	Logger *slog.Logger
}

// Adoption is the state that a session takes over from the previous processor.
// The zero value is a cold start.
type Adoption struct {
	// Checkpoint may be outdated or empty. It affects only Status.
	Checkpoint Checkpoint
	// Up lists the families that were Established or Restarting. Each is flushed
	// if the neighbor has not reconnected by RecoveryDeadline.
	Up               route.FamilySet
	RecoveryDeadline time.Time
	// StaleDeadlines is set for the families in which the neighbor was itself
	// restarting. Handler.RetainStale is not called for them.
	StaleDeadlines [route.FamilyCount]time.Time
	// StaleExtensions holds the extension of each of those deadlines.
	StaleExtensions [route.FamilyCount]time.Duration
	// HasStaleMarks lists those of these families in which the neighbor had reconnected.
	// The deadline spares the routes that it has resent.
	HasStaleMarks route.FamilySet
	// HoldDownDeadline, unless zero, keeps the session down until then, or until a clear.
	HoldDownDeadline time.Time
	// State is the last one that Options.SaveState was given.
	State fib.SessionState
	// Continued may be nil. If it is established, it replaces all of the above but StaleDeadlines and State.
	Continued *Continuation
}

// Continuation is a connection of the previous processor.
type Continuation struct {
	// Socket reads from Input.Offset.
	Socket     net.Conn
	Negotiated Negotiated
	Input      InputState
	// InputAge is the part of the hold time of an established connection that has passed.
	InputAge time.Duration
	// IsEndOfRIBSent lists the families whose marker the neighbor has been sent.
	IsEndOfRIBSent route.FamilySet
	// IsHandshake is set if the connection is not established. Socket then reads from the end of the neighbor's OPEN.
	IsHandshake bool
	// NeedsKeepalive is set if the neighbor of an established connection may still wait for the handshake's KEEPALIVE.
	NeedsKeepalive bool
	// Confirmation may be nil. A handshake gets its own from Options.Confirm.
	Confirmation Confirmation
}

// Confirmation tells another processor of a connection that the neighbor may regard as established.
// Establish and Close are called like methods of Handler.
type Confirmation interface {
	// Protect follows the router's OPEN on writer, to which it may write the socket's own control
	// messages. The KEEPALIVE waits for it. It returns when ctx ends, if not earlier.
	Protect(ctx context.Context, writer io.Writer)
	// Establish precedes Handler.Establish. Only KEEPALIVEs lie between inputOffset and the first input of the Stream.
	Establish(inputOffset uint64)
	// Close follows the last call of the Stream, and is omitted by Stop. Unless notification
	// is empty, finish is called once a Terminator has taken that or has failed.
	Close(notification []byte) (finish func())
}

// Terminator is a socket that outlives its Close, and can end out of band.
type Terminator interface {
	// Terminate discards unsent messages, sends notification unless it is empty,
	// and closes the neighbor's connection.
	Terminate(notification []byte) error
}

// Handler connects a session to the routing tables. Its methods are called one
// at a time on the event loop, and must not call Stop or Shutdown. No
// Stream.Import of an earlier connection runs during or after a call.
type Handler interface {
	// GetRestartFlags is called for each OPEN.
	GetRestartFlags() RestartFlags
	// Establish starts the exchange of routes on a new or continued connection. Each
	// negotiated family is up from then until Flush.
	Establish(negotiated Negotiated, socket net.Conn) Stream
	// RetainStale marks every route of family as stale. A reconnection may move
	// deadline by extension. During one restart, their sum stays the same.
	RetainStale(family route.Family, deadline time.Time, extension time.Duration)
	// ExtendStale moves the deadline by its whole extension.
	ExtendStale(family route.Family, deadline time.Time)
	// ReceiveEndOfRIB deletes the stale routes of family, if any, and ends its
	// deadline. It is called at most once per connection and family, after all
	// earlier UPDATEs are imported.
	ReceiveEndOfRIB(family route.Family)
	// SweepStale deletes the stale routes of family without an End-of-RIB
	// marker, and ends its deadline. The family stays up.
	SweepStale(family route.Family, reason string)
	// Flush deletes every route of family, which is then down.
	Flush(family route.Family, reason string)
}

// RestartFlags holds the R and F bits of an OPEN. Once a Peer has been
// established it sets the F bits regardless (RFC 8538 section 4).
type RestartFlags struct {
	Restarted  bool
	Forwarding route.FamilySet
}

// Stream exchanges the UPDATEs of one established connection.
type Stream interface {
	Importer
	// RecordInput follows the effects of whole messages, which it must not retain. state includes
	// them. It follows each successful Import, also if the connection has been closed meanwhile.
	RecordInput(messages []byte, state InputState)
	// HidePaths keeps the neighbor's paths out of selection until it is called with false.
	HidePaths(isHidden bool)
	// Export writes UPDATEs and End-of-RIB markers until ctx ends or a Write
	// fails. Each Write holds whole messages, which may include the socket's own
	// control messages.
	Export(ctx context.Context, writer io.Writer) error
	// Close is called once, possibly during Import or Export.
	Close()
}

// Negotiated holds the parameters of an established connection.
type Negotiated struct {
	// Open is the neighbor's OPEN message.
	Open     bgp.Open        `json:"open"`
	Families route.FamilySet `json:"families"`
	HoldTime time.Duration   `json:"hold_time"`
	// MaxMessageLength limits the messages sent to the neighbor.
	MaxMessageLength int `json:"max_message_length"`
	// GracefulRestart is set if both sides sent the capability, and
	// GracefulNotification if both set its N bit.
	GracefulRestart      bool `json:"graceful_restart"`
	GracefulNotification bool `json:"graceful_notification"`
	// SettingsHash is that of the Config with which the connection was opened.
	SettingsHash uint64 `json:"settings_hash"`
}

// MayRestart reports whether any routes are retained when the neighbor closes the connection.
func (n *Negotiated) MayRestart() bool {
	return slices.ContainsFunc(route.Families[:], func(family route.Family) bool {
		return n.Families[family] && getRefusal(n, termination{}, family) == ""
	})
}

// ListCapabilities names the capabilities that both sides announced.
func (n *Negotiated) ListCapabilities() []string {
	var names []string
	addIf := func(isNegotiated bool, name string) {
		if isNegotiated {
			names = append(names, name)
		}
	}
	addIf(n.Open.FourByteAS, "four-byte-as")
	addIf(n.Open.RouteRefresh, "route-refresh")
	addIf(n.Open.ExtendedMessage, "extended-message")
	addIf(n.GracefulRestart, "graceful-restart")
	addIf(n.GracefulNotification, "graceful-notification")
	return names
}

// ClearMode selects how Peer.Clear resets a session.
type ClearMode string

// The clear modes.
const (
	// ClearSoft requests a route refresh and resends every route.
	ClearSoft ClearMode = "soft"
	// ClearGraceful replaces the connection while both sides retain routes.
	ClearGraceful ClearMode = "graceful"
	// ClearHard resets the session and deletes its routes on both sides.
	ClearHard ClearMode = "hard"
)
