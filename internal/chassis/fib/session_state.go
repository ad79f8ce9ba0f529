package fib

import "time"

// SessionState is what a session has concluded from past events, apart from its routes. The
// cards only keep it, so that the next processor decides as the previous one would have.
type SessionState struct {
	// Link is a session.LinkState, and BFDFailureCount counts the failures that have taken effect.
	Link            uint8  `json:"link,omitempty"`
	BFDFailureCount uint64 `json:"bfd_failure_count,omitempty"`

	// These fields bound the time for which the session may be up while its link is not.
	ToleranceDeadline Deadline      `json:"tolerance_deadline,omitzero"`
	RestartEndTime    Deadline      `json:"restart_end_time,omitzero"`
	TrialTime         Deadline      `json:"trial_time,omitzero"`
	TrialDelay        time.Duration `json:"trial_delay,omitempty"`
	IsOnTrial         bool          `json:"on_trial,omitempty"`

	// These fields delay the next connection after an error.
	IdleDeadline   Deadline      `json:"idle_deadline,omitzero"`
	ErrorDelay     time.Duration `json:"error_delay,omitempty"`
	ConnectionTime Deadline      `json:"connection_time,omitzero"`
	// IsOverLimit is set if that error deleted the routes. It is published before their deletion.
	IsOverLimit bool `json:"over_limit,omitempty"`

	// HasForwardingBits is set between two connections if the router's next OPEN has the F bits. A neighbor that
	// is only a helper retains the router's routes, although none of its own families is up.
	HasForwardingBits bool `json:"forwarding_bits,omitempty"`

	// These fields decide whether the neighbor's next OPEN needs the F bit.
	IsLocalRestart     bool     `json:"local_restart,omitempty"`
	RestartBitDeadline Deadline `json:"restart_bit_deadline,omitzero"`
}
