package redundancy

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/liveness"
	"nsfr/internal/platform/heartbeat"
)

// Every error of Commit and Switchover matches one of these with errors.Is.
var (
	// ErrNotActive means that nothing happened, and that the request belongs on
	// the other processor or after the election in progress.
	ErrNotActive = errors.New("this processor is not active")
	// ErrRefused means that this attempt had no effect and never will.
	ErrRefused = errors.New("refused")
	// ErrOutcomeUnknown means that the request may have taken effect. A commit
	// can be retried safely with the same request ID.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Options configure a Node.
type Options struct {
	// Endpoint identifies the process. The node handles ServiceRedundancy,
	// ServiceConfig, ServiceRestore and ServiceCheckpoint on it, and does not close it.
	Endpoint       *fabric.Endpoint
	StateDirectory string
	ConfigHistory  ConfigHistory
	Logger         *slog.Logger
	// OnView, if set, receives every change of the View, in order. It returns
	// before the node votes for a new epoch, so a card fences the previous epoch
	// in it. It runs under the node's lock: it must not block or call the node.
	OnView func(View)
	// InheritedView is zero, except in the successor of a card, which has applied it already.
	InheritedView View
	// HeartbeatSender, if set, keeps the links open while this process waits for a CPU.
	HeartbeatSender *heartbeat.Sender
	// AnnouncesExit is set if the process exits after Run. Its links close before the
	// others can see that exit, so an active processor tells them first.
	AnnouncesExit bool
	// OnStall, if set, replaces the exit of a process with stalled work: see Node.Watch.
	OnStall func(error)
	// JudgeStarvation, if set on a card, is polled without the node's lock while the active processor
	// has lacked CPU time since startTime. It has finished the work from before idleTime. The result is not consensus.StarvationNone.
	JudgeStarvation func(startTime, idleTime time.Time) consensus.Starvation

	// The remaining fields apply to processors only.

	// Responder, if set, lets the standby replace this processor soon after it falls silent: see silence.go.
	Responder liveness.Responder
	// StartupConfig becomes revision 1 if the router has no committed config.
	StartupConfig []byte
	// CheckRestore, if set, returns why the text of a backup cannot replace the current one.
	CheckRestore func(current, backup []byte) error
	// PrepareConfig, if set, receives a config that the standby has stored for a commit, which
	// may still fail. The commit waits for it to return, for at most preparationTimeout.
	// For a confirmed commit, a call with only the text may precede that one.
	PrepareConfig func(configstore.Config)
	// PrepareRollback, if set, receives the config of an automatic rollback before OnConfig receives the
	// unconfirmed one. It receives nil after OnConfig has received a config without a rollback.
	PrepareRollback func(*configstore.Config)
	// OnConfig, if set, receives committed configs in order, from one goroutine.
	// On the active processor it returns before Commit does, and before RunActive
	// starts with that config. A standby receives the current config at its start
	// and each later one when it is committed, but may skip superseded revisions.
	OnConfig func(configstore.Config)
	// RunActive does the work of the active processor for one epoch. Its context
	// is canceled when the processor resigns or loses its lease. Calls never
	// overlap. If it returns before the cancellation, Node.Run fails.
	RunActive func(ctx context.Context, term Term) error
	// RunStandby, if set, follows the other processor while that one is active in
	// epoch and reachable. It starts after OnConfig has returned once. It never
	// overlaps with RunActive, so a takeover waits for it to return after the
	// cancellation of its context. If it returns earlier, Node.Run fails.
	RunStandby func(ctx context.Context, epoch fabric.Epoch) error
	// GetProtection, if set, is called by GetStatus and Switchover without the
	// node's lock. It must not block.
	GetProtection func() Protection
	// CheckSwitchover, if set, is called like GetProtection. It returns any further
	// reason for which a switchover would not be hitless.
	CheckSwitchover func() error
	// PauseRouting, if set, precedes the checks of a planned switchover. Their result must
	// stay true until resume is called, which follows the resignation or the refusal.
	PauseRouting func() (resume func())
}

// Protection says which BGP sessions the standby would continue in a takeover.
type Protection struct {
	// Enabled reports whether nonstop routing is configured.
	Enabled bool
	// SilenceTimeout is the configured one, or 0 for the default.
	SilenceTimeout time.Duration
	// Unprotected lists the established sessions that would not continue or, if
	// nonstop routing is disabled, that would be reset.
	Unprotected []UnprotectedSession
}

// UnprotectedSession is an established session that the standby does not hold.
type UnprotectedSession struct {
	Neighbor netip.Addr
	Reason   string
}

// View is what one process knows about the router.
type View = consensus.View

// Term describes the start of an epoch to the processor that won it.
type Term struct {
	Switchover
	Config configstore.Config
}

// Switchover records one election. Epoch.Holder() won it.
type Switchover struct {
	Epoch fabric.Epoch `json:"epoch"`
	Time  time.Time    `json:"time"`
	// Cause says how the previous epoch ended: a consensus.Cause as text.
	Cause string `json:"cause"`
	// Vacancy is the time from the last message of the previous active processor to
	// Time. It is 0 at the start of the router.
	Vacancy time.Duration `json:"vacancy_nanoseconds,omitempty"`
	// RecoveryDuration runs from Time to the call of Node.RecordRecoveryEnd.
	RecoveryDuration time.Duration `json:"recovery_nanoseconds,omitempty"`
	// Sessions is empty until the winner has called Node.RecordSessions.
	Sessions TakeoverSessions `json:"sessions,omitzero"`
	// ResignationReason is set if the winner has ended Epoch because it could not serve.
	ResignationReason string `json:"resignation_reason,omitempty"`
	// Needless is set if the previous processor was silent, and returned within consensus.HeartbeatTimeout.
	Needless bool `json:"needless,omitempty"`
	// UpdateCount orders the copies of this record. Only the winner changes it.
	UpdateCount uint64 `json:"update_count,omitempty"`
}

// TakeoverSessions lists the neighbors by what a takeover did to their sessions.
type TakeoverSessions struct {
	// Continued sessions kept their connections, Restarted ones reconnected with
	// graceful restart, and Reset ones reconnected without it.
	Continued []netip.Addr `json:"continued,omitempty"`
	Restarted []netip.Addr `json:"restarted,omitempty"`
	Reset     []netip.Addr `json:"reset,omitempty"`
}

// Checkpoint is the state that the active processor replicates asynchronously.
type Checkpoint struct {
	Epoch    fabric.Epoch `json:"epoch"`
	Sequence uint64       `json:"sequence"`
	Data     []byte       `json:"data"`
}

// Status is a local snapshot for operators. It involves no other process.
type Status struct {
	View
	Self fabric.Member
	// Role is "learning", "standby", "candidate" or "active" on a processor, and
	// "learning" or "voter" on a card.
	Role string
	// Members has one element for each process, including this one.
	Members []MemberStatus
	// StandbyReady reports whether the standby could take over and commits are
	// accepted. If not, StandbyReason says why.
	StandbyReady  bool
	StandbyReason string
	// SwitchoverError is nil if a switchover would be hitless, and otherwise the reason.
	SwitchoverError error
	// Protection is the result of Options.GetProtection. NonstopRoutingReady is
	// set if it is enabled, lists no session, and the standby is ready.
	Protection          Protection
	NonstopRoutingReady bool
	// SilenceTimeout is the silence after which the active processor would be replaced. It is 0 on any other process.
	SilenceTimeout time.Duration
	// ConfigRevision is the latest revision known here to be committed.
	ConfigRevision uint64
	// Confirmation is not nil while that revision awaits confirmation.
	Confirmation *configstore.Confirmation
	// Restore, unless empty, says what became of the last backup or config of another
	// history with which a processor started.
	Restore string
	// CheckpointSequence is the sequence of the latest checkpoint on this
	// processor. CheckpointLag is how far the standby is behind the active
	// processor, and is 0 on the standby.
	CheckpointSequence uint64
	CheckpointLag      uint64
	// Switchovers lists the latest elections, oldest first.
	Switchovers []Switchover
}

// MemberStatus is the last state that one process reported.
type MemberStatus struct {
	Member    fabric.Member
	Reachable bool
	// Role is as in Status, or "unreachable".
	Role           string
	Epoch          fabric.Epoch
	ConfigRevision uint64
	// DiskFailed is set while the process cannot write its votes.
	DiskFailed bool
}
