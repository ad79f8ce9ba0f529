package record

import (
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/workload"
)

// FaultKind classifies a fault by its effect, which decides what the checker
// requires of the network.
type FaultKind string

// The fault kinds.
const (
	// Takeover is the loss of the active processor while the standby can
	// replace it: a kill, a pause, an isolation or a planned switchover.
	Takeover FaultKind = "takeover"
	// ControlOutage leaves the router with no active processor until End.
	ControlOutage FaultKind = "control-outage"
	// StandbyOutage keeps the standby dead, paused or cut off from the active
	// processor until End, so that no commit may be acknowledged.
	StandbyOutage FaultKind = "standby-outage"
	// Redundant affects neither routing nor forwarding, such as a restart of the
	// standby or the loss of the supervisor.
	Redundant FaultKind = "redundant"
	// CardOutage kills, pauses or isolates Card until End.
	CardOutage FaultKind = "card-outage"
	// LinkCut drops everything on the link of Port until End.
	LinkCut FaultKind = "link-cut"
	// NeighborFault is a restart, a reset or a protocol error that the lab
	// causes on the session of Port.
	NeighborFault FaultKind = "neighbor"
	// BehaviorChange gives the emulated neighbor on Port a new Behavior.
	BehaviorChange FaultKind = "behavior"
	// RouterOutage stops or isolates the whole router until End.
	RouterOutage FaultKind = "router-outage"
	// Degradation may take processes or ports out of service until End, as an arbitrary
	// fabric cut does. It concerns the whole router, unless it has a Port or IsConfined.
	Degradation FaultKind = "degradation"
)

// FailsActiveProcessor reports whether the kind is Takeover or ControlOutage.
func (k FaultKind) FailsActiveProcessor() bool { return k == Takeover || k == ControlOutage }

// Fault is one fault that the lab injected.
type Fault struct {
	Kind   FaultKind `json:"kind"`
	Router string    `json:"router"`
	// Description is for people, such as "SIGKILL processor-0".
	Description string            `json:"description,omitempty"`
	Card        int               `json:"card,omitempty"`
	Port        string            `json:"port,omitempty"`
	Behavior    workload.Behavior `json:"behavior,omitzero"`
	// NonstopRoutingReady is what the router reported directly before a Takeover.
	NonstopRoutingReady bool `json:"nonstop_routing_ready,omitempty"`
	// Downtime is how long the neighbor of a NeighborFault stays away. It is nil in the records of release 0.4.0 and earlier.
	Downtime *time.Duration `json:"downtime,omitempty"`
	// IsResignation marks a Takeover that the active processor began because of a Degradation.
	IsResignation bool `json:"is_resignation,omitempty"`
	// IsConfined marks a Degradation that by itself takes no card out of service but ImpairedCards.
	IsConfined    bool             `json:"is_confined,omitempty"`
	ImpairedCards fabric.MemberSet `json:"impaired_cards,omitempty"`
	// ResendsTable marks a soft reset of the session on Port.
	ResendsTable bool `json:"resends_table,omitempty"`
	// StarvesCPU marks a fault that takes CPU time from the routers of its machine until End.
	StarvesCPU bool `json:"starves_cpu,omitempty"`
	// Start is read just before the injection. End is read just before the
	// repair, and is 0 for a fault that was never repaired. Takeover, Redundant,
	// NeighborFault and BehaviorChange need no End.
	Start Time `json:"start"`
	End   Time `json:"end,omitempty"`
}

// Outcome is the result of a config operation as its client saw it.
type Outcome string

// The outcomes of a config operation.
const (
	Acknowledged Outcome = "acknowledged"
	// Refused means that the router stated that it applied nothing.
	Refused Outcome = "refused"
	// Unknown covers timeouts, lost connections and "outcome unknown".
	Unknown Outcome = "unknown"
)

// ConfigOperation is one commit attempt or read of a config client. Every
// commit of a run must be recorded, each retry separately.
type ConfigOperation struct {
	Router string `json:"router"`
	Client int    `json:"client"`
	// RequestID identifies a commit and its retries. It is empty for a read.
	RequestID string `json:"request_id,omitempty"`
	// Value identifies the config text that was written or read.
	Value string `json:"value,omitempty"`
	// ExpectedRevision, unless 0, is the precondition of the commit.
	ExpectedRevision uint64  `json:"expected_revision,omitempty"`
	Start            Time    `json:"start"`
	End              Time    `json:"end"`
	Outcome          Outcome `json:"outcome"`
	// Revision is the revision in an acknowledgement.
	Revision uint64 `json:"revision,omitempty"`
	Error    string `json:"error,omitempty"`
}

// Reconfiguration is a commit that changes routing. It took effect between
// Start and End.
type Reconfiguration struct {
	Router     string `json:"router"`
	Start      Time   `json:"start"`
	End        Time   `json:"end"`
	ConfigText string `json:"config_text"`
}

// The names of the Measurements of one takeover by markers, whose Time is the Start of the Fault.
const (
	ObservedRecoveryTime = "observed_recovery_seconds"
	// LocalRecoveryTime leaves out the other routers, which may be short of CPU time themselves.
	LocalRecoveryTime = "local_recovery_seconds"
)

// Measurement is a named value that the lab read, such as "checkpoint_lag" just
// before a kill, or "pss_bytes". The checker reports the maximum of each name.
type Measurement struct {
	Name   string  `json:"name"`
	Router string  `json:"router,omitempty"`
	Time   Time    `json:"time"`
	Value  float64 `json:"value"`
}
