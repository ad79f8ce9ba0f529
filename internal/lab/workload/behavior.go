package workload

import (
	"fmt"
	"time"
)

// Behavior lists departures from a fast and correct neighbor. It can change at
// run time. Fields that shape the OPEN or the table transfer apply from the
// next session.
type Behavior struct {
	// RoutesPerSecond limits the table transfer. 0 is unlimited.
	RoutesPerSecond int `yaml:"routes_per_second,omitempty" json:"routes_per_second,omitempty"`
	// ReadBytesPerSecond limits reading. 0 is unlimited.
	ReadBytesPerSecond int `yaml:"read_bytes_per_second,omitempty" json:"read_bytes_per_second,omitempty"`
	// SplitUpdates, unless 0, is a pause in the middle of the last UPDATE of each write.
	SplitUpdates time.Duration `yaml:"split_updates,omitempty" json:"split_updates,omitempty"`
	// StopReading leaves received bytes in the socket. Keepalives are still sent.
	StopReading bool `yaml:"stop_reading,omitempty" json:"stop_reading,omitempty"`
	// NeverReconnect leaves connections unanswered after the first session. An established session stays.
	NeverReconnect bool `yaml:"never_reconnect,omitempty" json:"never_reconnect,omitempty"`
	// ReconnectDelay leaves new connections unanswered for this long after a session loss.
	ReconnectDelay time.Duration `yaml:"reconnect_delay,omitempty" json:"reconnect_delay,omitempty"`
	// AcceptAndClose closes new connections for this long after a session loss.
	AcceptAndClose time.Duration `yaml:"accept_and_close,omitempty" json:"accept_and_close,omitempty"`
	// OmitEndOfRIB withholds End-of-RIB until it is cleared.
	OmitEndOfRIB bool `yaml:"omit_end_of_rib,omitempty" json:"omit_end_of_rib,omitempty"`
	// NoGracefulRestart omits the capability and End-of-RIB, and retains no routes.
	NoGracefulRestart bool `yaml:"no_graceful_restart,omitempty" json:"no_graceful_restart,omitempty"`
	// NoNotificationBit clears the N bit (RFC 8538).
	NoNotificationBit bool `yaml:"no_notification_bit,omitempty" json:"no_notification_bit,omitempty"`
	// AlwaysRestartBit sets the R bit without a restart, as OpenBGPD does.
	AlwaysRestartBit bool `yaml:"always_restart_bit,omitempty" json:"always_restart_bit,omitempty"`
	// NoForwardingBit clears the F bit of every family.
	NoForwardingBit bool `yaml:"no_forwarding_bit,omitempty" json:"no_forwarding_bit,omitempty"`
	// EchoRoutes returns received prefixes that the feed does not announce,
	// with the router's AS in the path, as FRR does with stale routes.
	EchoRoutes bool `yaml:"echo_routes,omitempty" json:"echo_routes,omitempty"`
	// MalformedUpdate starts every session with UPDATEs that RFC 7606 treats as
	// withdrawals, for a prefix outside the workload.
	MalformedUpdate bool `yaml:"malformed_update,omitempty" json:"malformed_update,omitempty"`
	// UnparsableUpdate starts every session with an UPDATE that requires a reset.
	UnparsableUpdate bool `yaml:"unparsable_update,omitempty" json:"unparsable_update,omitempty"`
	// LinkCut makes the speaker silent: it reads, writes and answers nothing.
	LinkCut bool `yaml:"link_cut,omitempty" json:"link_cut,omitempty"`
}

// Validate checks the values of the behavior.
func (b Behavior) Validate() error {
	switch {
	case b.RoutesPerSecond < 0:
		return fmt.Errorf("routes_per_second %d is negative", b.RoutesPerSecond)
	case b.ReadBytesPerSecond < 0:
		return fmt.Errorf("read_bytes_per_second %d is negative", b.ReadBytesPerSecond)
	case b.SplitUpdates < 0:
		return fmt.Errorf("split_updates %s is negative", b.SplitUpdates)
	case b.ReconnectDelay < 0:
		return fmt.Errorf("reconnect_delay %s is negative", b.ReconnectDelay)
	case b.AcceptAndClose < 0:
		return fmt.Errorf("accept_and_close %s is negative", b.AcceptAndClose)
	}
	return nil
}
