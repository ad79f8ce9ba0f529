package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"nsfr/internal/lab/record"
)

// The measurements that every Result has. docs/checker.md defines them.
const (
	MaxProbeGap             = "max_probe_gap_ms"
	LostProbeCount          = "lost_probe_count"
	JudgedProbeCount        = "judged_probe_count"
	CrossingFlowCount       = "crossing_flow_count"
	TotalJudgedProbeCount   = "total_judged_probe_count"
	TotalLostProbeCount     = "total_lost_probe_count"
	LoopCount               = "loop_count"
	RetainedSessionCount    = "retained_session_count"
	ContinuedSessionCount   = "continued_session_count"
	ReconnectedSessionCount = "reconnected_session_count"
	SessionDropCount        = "session_drop_count"
	WithdrawnRouteCount     = "withdrawn_route_count"
	ComparedEntryCount      = "compared_entry_count"
	ExcludedEntryCount      = "excused_entry_count"
	RecoveredChangeCount    = "recovered_change_count"
	FIBMismatchCount        = "fib_mismatch_count"
	FinalFIBMismatchCount   = "final_fib_mismatch_count"
	ComparedPathCount       = "compared_path_count"
	WrongPathCount          = "wrong_path_count"
	EpochChangeCount        = "epoch_change_count"
	AcknowledgedCommitCount = "acknowledged_commit_count"
	RefusedCommitCount      = "refused_commit_count"
	UnknownCommitCount      = "unknown_commit_count"
	ExpiryCount             = "expiry_count"
	OverdueRouteCount       = "overdue_route_count"
	RefusalCount            = "refusal_count"
	BFDDownCount            = "bfd_down_count"
	LabBFDDownCount         = "lab_bfd_down_count"
	ComparedRouteCount      = "compared_route_count"
	WrongRouteCount         = "wrong_route_count"
	SpuriousUpdateCount     = "spurious_update_count"
	DuplicateUpdateCount    = "duplicate_update_count"
	StableRouteEventCount   = "stable_route_event_count"
	StableProbeFailureCount = "stable_probe_failure_count"
	StableLostProbeCount    = "stable_lost_probe_count"
	GapAfterTakeoverCount   = "gap_after_takeover_count"
	UnexplainedResetCount   = "unexplained_reset_count"

	UnattributedViolationCount = "unattributed_violation_count"
	MaxLinkResetCount          = "max_link_reset_count"
	QuietTime                  = "quiet_seconds"
)

// The measurements that a Result has only if the run contains their event.
const (
	RecoveryTime         = "recovery_seconds"
	ConvergenceTime      = "convergence_seconds"
	ExpiryWithdrawalTime = "expiry_withdrawal_seconds"
	LinkCutDetectionTime = "link_cut_detection_ms"
	RerouteTime          = "reroute_ms"
	MaxProberStall       = "max_prober_stall_ms"
	MaxMachineStall      = "max_machine_stall_ms"
	MaxLinkStall         = "max_link_stall_ms"
	RejectedMessageCount = "rejected_message_count"
	// UnobservedTakeoverCount counts, in a workload with markers, the takeovers that they did not time.
	UnobservedTakeoverCount = "unobserved_takeover_count"
)

// The measurements that a Result has only for a network with IS-IS.
const (
	ComparedResolutionCount = "compared_resolution_count"
	WrongResolutionCount    = "wrong_resolution_count"
	IGPChangeCount          = "igp_change_count"
	IGPTakeoverCount        = "igp_takeover_count"
)

// MeasurementNames lists the constants above, and the measurements of package record.
var MeasurementNames = []string{
	MaxProbeGap, LostProbeCount, JudgedProbeCount, CrossingFlowCount, TotalJudgedProbeCount, TotalLostProbeCount, LoopCount,
	RetainedSessionCount, ContinuedSessionCount, ReconnectedSessionCount, SessionDropCount, WithdrawnRouteCount, ComparedEntryCount,
	ExcludedEntryCount, RecoveredChangeCount, FIBMismatchCount, FinalFIBMismatchCount, ComparedPathCount, WrongPathCount,
	EpochChangeCount, AcknowledgedCommitCount, RefusedCommitCount, UnknownCommitCount, ExpiryCount, OverdueRouteCount, RefusalCount,
	BFDDownCount, LabBFDDownCount, ComparedRouteCount, WrongRouteCount, SpuriousUpdateCount, DuplicateUpdateCount, StableRouteEventCount,
	StableProbeFailureCount, StableLostProbeCount, UnexplainedResetCount, UnattributedViolationCount, MaxLinkResetCount, QuietTime,
	RecoveryTime, ConvergenceTime, ExpiryWithdrawalTime, LinkCutDetectionTime, RerouteTime, MaxProberStall, MaxMachineStall, MaxLinkStall,
	RejectedMessageCount, GapAfterTakeoverCount, record.DroppedRouteEventCount,
	record.ObservedRecoveryTime, record.LocalRecoveryTime, UnobservedTakeoverCount,
	ComparedResolutionCount, WrongResolutionCount, IGPChangeCount, IGPTakeoverCount,
}

// VerdictNames lists the names that a Verdict can have.
var VerdictNames = []string{"P1", "P2", "P3", "P4", "P5", "BFD", "Forwarding", "Advertisements", "IGP", "Record"}

const maxEvidenceCount = 8

// verdictCounter accumulates one verdict. It is safe for concurrent use.
type verdictCounter struct {
	isExercised atomic.Bool

	mutex          sync.Mutex
	violationCount int
	earliest       []violation
}

type violation struct {
	time        record.Time
	description string
}

func (t *verdictCounter) addViolation(instant record.Time, format string, arguments ...any) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.violationCount++
	position, _ := slices.BinarySearchFunc(t.earliest, instant+1, func(kept violation, next record.Time) int { return cmp.Compare(kept.time, next) })
	if position < maxEvidenceCount {
		t.earliest = slices.Insert(t.earliest, position, violation{instant, fmt.Sprintf(format, arguments...)})
		t.earliest = t.earliest[:min(len(t.earliest), maxEvidenceCount)]
	}
}

func (c *checker) getVerdicts() []Verdict {
	verdicts := []Verdict{
		c.newVerdict(&c.p1, "P1", "Unchanged destinations lose traffic for at most 50 ms",
			c.summarize("longest probe gap %.1f ms, %.0f of %.0f probes lost, %.0f flows through a failed processor's router",
				MaxProbeGap, LostProbeCount, JudgedProbeCount, CrossingFlowCount)),
		c.newVerdict(&c.p2, "P2", "Neighbors keep sessions and routes for the grace period, and withdraw within 2 s after it",
			c.summarize("%.0f sessions continued, %.0f reconnected, %.0f retained, %.0f dropped, %.0f routes withdrawn",
				ContinuedSessionCount, ReconnectedSessionCount, RetainedSessionCount, SessionDropCount, WithdrawnRouteCount)+
				c.summarizeNonzero("; expired routes withdrawn within %.2f s", ExpiryWithdrawalTime)),
		c.newVerdict(&c.p3, "P3", "Every card matches a cold start within 5 s after End-of-RIB",
			c.summarize("%.0f of %.0f FIB entries and %.0f of %.0f paths differ from a cold start (%.0f prefixes changed during recovery)",
				FIBMismatchCount, ComparedEntryCount, WrongPathCount, ComparedPathCount, RecoveredChangeCount)+
				c.summarizeNonzero("; converged %.2f s after End-of-RIB", ConvergenceTime)),
		c.newVerdict(&c.p4, "P4", "Cards follow one epoch, and acknowledged config survives",
			c.summarize("%.0f epoch changes on cards; commits: %.0f acknowledged, %.0f refused, %.0f unknown",
				EpochChangeCount, AcknowledgedCommitCount, RefusedCommitCount, UnknownCommitCount)),
		c.newVerdict(&c.p5, "P5", "No stale route outlives the grace period",
			c.summarize("%.0f routes kept past %.0f expired grace periods, %.0f refused restarts", OverdueRouteCount, ExpiryCount, RefusalCount)),
		c.newVerdict(&c.bfd, "BFD", "BFD fails only when forwarding does",
			c.summarize("%.0f false failures", BFDDownCount)+
				c.summarizeNonzero(", %.0f of them during a stall of the probe process", LabBFDDownCount)+
				c.summarizeNonzero(", cuts detected within %.0f ms", LinkCutDetectionTime)+
				c.summarizeNonzero(", traffic rerouted within %.0f ms", RerouteTime)),
		c.newVerdict(&c.forwarding, "Forwarding", "Probes follow the model's path during the whole run",
			c.summarize("%.0f of %.0f probes lost, %.0f loops", TotalLostProbeCount, TotalJudgedProbeCount, LoopCount)),
		c.newVerdict(&c.advertisements, "Advertisements", "Neighbors are sent the model's routes, and no UPDATE without a change",
			c.summarize("%.0f of %.0f routes differ, %.0f UPDATEs without a change, %.0f duplicates",
				WrongRouteCount, ComparedRouteCount, SpuriousUpdateCount, DuplicateUpdateCount)),
	}
	if c.record.Topology.HasISIS() {
		verdicts[slices.Index(VerdictNames, "P3")].Summary +=
			c.summarize("; %.0f of %.0f resolutions differ", WrongResolutionCount, ComparedResolutionCount)
		verdicts = append(verdicts, c.newVerdict(&c.igp, "IGP", "Adjacencies, own LSPs and resolutions change only with the topology",
			c.summarize("%.0f changes without a cause, %.0f takeovers on unchanged links", IGPChangeCount, IGPTakeoverCount)))
	}
	if c.recording.violationCount > 0 {
		verdicts = append(verdicts, c.newVerdict(&c.recording, "Record", "Every machine's record is present",
			fmt.Sprintf("%d of %d machines", len(c.record.Machines), c.record.Topology.File.GetMachineCount())))
	}
	return verdicts
}

// summarize formats measurements, and sets those that are missing to 0.
func (c *checker) summarize(format string, names ...string) string {
	var values []any
	for _, name := range names {
		c.addMeasurement(name, 0)
		values = append(values, c.measurements[name])
	}
	return message.NewPrinter(language.English).Sprintf(format, values...)
}

func (c *checker) summarizeNonzero(format, name string) string {
	if c.measurements[name] == 0 {
		return ""
	}
	return c.summarize(format, name)
}

func (c *checker) newVerdict(counted *verdictCounter, name, title, summary string) Verdict {
	verdict := Verdict{Name: name, Title: title, Outcome: NotExercised, Summary: summary, ViolationCount: counted.violationCount}
	if counted.violationCount > 0 {
		verdict.Outcome = Violated
	} else if counted.isExercised.Load() {
		verdict.Outcome = Held
	}
	for _, kept := range counted.earliest {
		verdict.Evidence = append(verdict.Evidence, fmt.Sprintf("at %s: %s", c.formatTime(kept.time), kept.description))
	}
	return verdict
}
