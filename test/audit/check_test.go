//go:build audit

package audit

import (
	"fmt"
	"slices"
	"time"
)

// The limits in the promises.
const (
	maxOutage          = 50 * time.Millisecond
	maxWithdrawalDelay = 2 * time.Second
	maxConvergenceTime = 5 * time.Second
	// maxElectionTime follows the detection of a stopped processor.
	maxElectionTime = 500 * time.Millisecond
)

// verdict is the result of one check. It keeps the first few violations.
type verdict struct {
	violationCount int
	violations     []string
}

func (v *verdict) addViolation(format string, arguments ...any) {
	if v.violationCount++; v.violationCount <= 3 {
		v.violations = append(v.violations, fmt.Sprintf(format, arguments...))
	}
}

// checks maps each name to a function that adds violations and returns its measurement.
var checks = map[string]func(*record, *verdict) string{
	"P1 forwarding": checkForwarding,
	"P2 sessions":   checkSessions,
	"P2 routes":     checkRoutes,
	"P2 order":      checkOrder,
	"P2 continuity": checkContinuity,
	"P3 progress":   checkProgress,
	"P3 tables":     checkTables,
	"P4 epochs":     checkEpochs,
	"P4 timeout":    checkReplacement,
	"P4 commits":    checkCommits,
	"P5 expiry":     checkExpiry,
	"F3 BFD":        checkBFD,
	"iBGP":          checkInternalSessions,
	"IS-IS":         checkLinkState,
	"equal cost":    checkEqualCostPaths,
	"RPKI":          checkOrigins,
	"drain":         checkDrains,
}

// checkForwarding is stricter than P1: it accepts no lost probe at all. It also reports
// the longest interval between two probes of a flow, in which an outage would go unseen.
func checkForwarding(r *record, v *verdict) string {
	var probeCount, lostCount, misroutedCount int
	var slowest, lastLost probe
	var longestInterval time.Duration
	for _, f := range r.Flows {
		end := min(r.Allowances[f.Ingress].LinkFailureTime, r.Allowances[f.Owner].RerouteTime) - maxOutage
		if f.IsExclusive && r.Allowances[f.Owner].IsDrained {
			end = r.Allowances[f.Ingress].LinkFailureTime - maxOutage
		}
		for index, p := range f.Probes {
			if p.Sent >= end {
				break
			}
			if r.crossesBackbone(f.Ingress, f.Owner) && isWithin(r.Outages, p.Sent) {
				continue
			}
			longestInterval = max(longestInterval, p.Sent-f.Probes[max(index-1, 0)].Sent)
			if probeCount++; p.Delay > slowest.Delay {
				slowest = p
			}
			if p.Egress != f.Owner {
				if lostCount++; p.Sent > lastLost.Sent {
					lastLost = p
				}
				if p.Egress >= 0 {
					misroutedCount++
				}
			}
			if p.Egress != f.Owner || r.isLate(f, p) {
				v.addViolation("probe from neighbor %d to %d: %+v", f.Ingress, f.Owner, p)
			}
		}
	}
	var losses string
	if lostCount > 0 {
		losses = fmt.Sprintf(" (%d to another neighbor, the last at %s)", misroutedCount, roundTime(lastLost.Sent))
	}
	return fmt.Sprintf("%d of %d probes lost%s, longest delay %s at %s, longest interval between probes %s, hypervisor stalls of %s",
		lostCount, probeCount, losses, roundTime(slowest.Delay), roundTime(slowest.Sent), roundTime(longestInterval),
		roundTime(getStalledTime(r.Stalls, 0, never, r.ForwardingCPUs...)))
}

// isLate reports whether the router delayed p by more than maxOutage. The time in which the hypervisor had
// stopped the CPU of a card on its path is subtracted, but only if that is at least half of the delay.
func (r *record) isLate(f flow, p probe) bool {
	if p.Delay <= maxOutage {
		return false
	}
	var cpus []int
	for _, card := range f.Cards {
		cpus = append(cpus, r.ForwardingCPUs[card])
	}
	stalledTime := getStalledTime(r.Stalls, p.Sent, p.Sent+p.Delay, cpus...)
	return p.Delay-stalledTime > min(maxOutage, stalledTime)
}

func checkSessions(r *record, v *verdict) string {
	lossCounts := make([]int, len(r.Allowances))
	var recoveryTime time.Duration
	for _, e := range r.Events {
		allowed := r.Allowances[e.Neighbor]
		switch {
		case e.Time >= allowed.ResetTime:
		case e.Kind == sessionDropped, e.Kind == endOfRIBRepeated, e.Kind == connectionOpened && allowed.keepsConnection():
			v.addViolation("%+v", e)
		case e.Kind == staleTimerExpired && e.Time < allowed.ExportChangeTime && !r.HasAbsentHelper:
			v.addViolation("%+v before the router's End-of-RIB", e)
		case e.Kind == connectionLost:
			if lossCounts[e.Neighbor]++; lossCounts[e.Neighbor] > allowed.ConnectionLossCount {
				v.addViolation("%+v, expected at most %d losses", e, allowed.ConnectionLossCount)
			}
		case e.Kind == endOfRIBReceived && r.FaultTime != 0:
			recoveryTime = max(recoveryTime, e.Time-r.FaultTime)
		}
	}
	return fmt.Sprintf("at most %d reconnections, last End-of-RIB %s after the takeover", slices.Max(lossCounts), roundTime(recoveryTime))
}

func checkRoutes(r *record, v *verdict) string {
	for _, e := range r.Events {
		for owner, allowed := range r.Allowances {
			if e.Kind == routeChanged && e.Owners.contains(owner) && e.Time < min(allowed.RerouteTime, r.Allowances[e.Neighbor].ExportChangeTime) {
				v.addViolation("owner %d: %+v", owner, e)
			}
		}
	}
	return fmt.Sprintf("%d unexpected changes of stable routes", v.violationCount)
}

// checkOrder accepts no return to an older state, whatever the fault, unless the route can come from the other reflector.
func checkOrder(r *record, v *verdict) string {
	for _, e := range r.Events {
		if e.Kind == routeRegressed && !r.mayChangeReflector(e) {
			v.addViolation("%+v", e)
		}
	}
	return fmt.Sprintf("%d returns to an older state", v.violationCount)
}

// checkContinuity requires that a neighbor whose connection survives is sent only
// real changes. The routes of a source that reconnects may be sent again. A fallback path
// at another router does not count, because a router learns only its reflectors' best paths.
func checkContinuity(r *record, v *verdict) string {
	for _, e := range r.Events {
		receiver := r.Allowances[e.Neighbor]
		for owner, source := range r.Allowances {
			if e.Kind == sharedRouteLost && e.Owners.contains(owner) && receiver.keepsConnection() && source.keepsConnection() &&
				e.Time < min(source.RerouteTime, receiver.ExportChangeTime) && !r.crossesBackbone(owner, e.Neighbor) {
				v.addViolation("fallback source %d: %+v", owner, e)
			}
		}
	}
	hasSameSources := !slices.ContainsFunc(r.Allowances, func(a allowance) bool { return !a.keepsConnection() || a.RerouteTime != never })
	var updateCount, repeatedCount int
	for neighbor, received := range r.Receptions {
		updateCount, repeatedCount = updateCount+received.UpdateCount, repeatedCount+received.RepeatedCount
		if allowed := r.Allowances[neighbor]; hasSameSources && allowed.ExportChangeTime == never && !allowed.IsRefreshing &&
			(received.RepeatedCount > 0 || r.IsQuiet && received.UpdateCount > 0) {
			v.addViolation("neighbor %d read %d UPDATEs with %d unchanged routes", neighbor, received.UpdateCount, received.RepeatedCount)
		}
	}
	return fmt.Sprintf("%d UPDATEs read, with %d unchanged routes", updateCount, repeatedCount)
}

// checkProgress requires changes to pass between the neighbors that the fault does not affect.
func checkProgress(r *record, v *verdict) string {
	var longestDelay time.Duration
	for neighbor, received := range r.Receptions {
		for owner, source := range r.Allowances {
			if delay := received.Delays[owner]; source == noAllowance && r.Allowances[neighbor] == noAllowance &&
				(!r.crossesBackbone(owner, neighbor) || !r.hasReflectorRestart()) {
				if longestDelay = max(longestDelay, delay); delay > r.DetectionTime+maxConvergenceTime {
					v.addViolation("a change took %s from neighbor %d to %d", delay, owner, neighbor)
				}
			}
		}
	}
	return fmt.Sprintf("a change between unaffected neighbors took at most %s", roundTime(longestDelay))
}

// checkTables relies on the samples to show that the compared FIBs were final in time.
func checkTables(r *record, v *verdict) string {
	for _, difference := range r.Differences {
		v.addViolation("%s", difference)
	}
	var convergenceTime time.Duration
	isQuiet := r.IsQuiet && !slices.ContainsFunc(r.Allowances, func(allowed allowance) bool { return allowed.LinkFailureTime != never })
	for card, samples := range r.CardSamples {
		if len(samples) < 2 {
			v.addViolation("card %d answered %d status requests", card, len(samples))
		}
		for index := 1; index < len(samples); index++ {
			if samples[index].fibSummary != samples[index-1].fibSummary {
				convergenceTime = max(convergenceTime, samples[index].Time-r.SettleTime)
			}
			if isQuiet && samples[index].FIBChangeCount != samples[index-1].FIBChangeCount {
				v.addViolation("card %d changed its FIB in a quiet network: %+v", card, samples[index])
			}
		}
	}
	if convergenceTime > maxConvergenceTime {
		v.addViolation("a FIB changed %s after the last End-of-RIB or deadline", convergenceTime)
	}
	return fmt.Sprintf("%d tables differ, FIBs final after %s", len(r.Differences), roundTime(convergenceTime))
}

func checkEpochs(r *record, v *verdict) string {
	var previous cardSample
	for card, samples := range r.CardSamples {
		previous = cardSample{}
		for _, sample := range samples {
			if hasRestarted := !sample.Ready && sample.FIBEpoch == (epoch{}); hasRestarted {
				continue
			}
			wasFenced := previous.FIBEpoch.isBefore(previous.Epoch) && sample.FIBEpoch == previous.FIBEpoch
			if sample.Epoch.isBefore(previous.Epoch) || sample.FIBEpoch.isBefore(previous.FIBEpoch) ||
				wasFenced && sample.FIBSequence != previous.FIBSequence {
				v.addViolation("card %d went from %+v to %+v", card, previous, sample)
			}
			previous = sample
		}
	}
	return fmt.Sprintf("ends in epoch %d.%d", previous.Epoch.Counter, previous.Epoch.Slot)
}

// checkReplacement requires every card to fence a stopped processor in time.
func checkReplacement(r *record, v *verdict) string {
	if r.StopTime == 0 {
		return "no active processor was stopped"
	}
	maxReplacementTime := r.DetectionTime + maxElectionTime
	var longestDelay time.Duration
	for card, samples := range r.CardSamples {
		if len(samples) > 0 && samples[0].Router != r.StoppedRouter {
			continue
		}
		delay := never
		if index := slices.IndexFunc(samples, func(sample cardSample) bool { return r.StoppedEpoch.isBefore(sample.Epoch) }); index >= 0 {
			delay = samples[index].Time - r.StopTime
		}
		if longestDelay = max(longestDelay, delay); delay > maxReplacementTime {
			v.addViolation("card %d kept the epoch of a stopped processor for more than %s", card, maxReplacementTime)
		}
	}
	return fmt.Sprintf("every card had a new epoch %s after the stop", roundTime(longestDelay))
}

// checkCommits needs no search for a linearization, because revisions give the order.
func checkCommits(r *record, v *verdict) string {
	revisions := map[string]int{"request-0": 1}
	for _, entry := range r.History {
		if revisions[entry.RequestID] != 0 {
			v.addViolation("%+v was applied twice", entry)
		}
		revisions[entry.RequestID] = entry.Revision
	}
	if count := len(r.PreviousHistory); count > 0 && !slices.Contains(r.History, r.PreviousHistory[count-1]) {
		v.addViolation("the history has lost %+v", r.PreviousHistory[count-1])
	}
	counts := map[outcome]int{}
	var longestCommit time.Duration
	for _, o := range r.Operations {
		textRevision := o.Revision
		for o.Outcome == read && slices.Contains(r.DrainRevisions, textRevision) { // A drain keeps the request ID in the text.
			textRevision--
		}
		if counts[o.Outcome]++; o.Outcome != unknown && revisions[o.RequestID] != textRevision {
			v.addViolation("%+v has revision %d in the history", o, revisions[o.RequestID])
		}
		observed := o.Revision
		if o.Outcome == acknowledged {
			observed, longestCommit = o.Revision-1, max(longestCommit, o.End-o.Start)
			isDuring := func(absence [2]time.Duration) bool { return absence[0] < o.Start && o.End < absence[1] }
			if observed != o.ExpectedRevision || slices.ContainsFunc(r.StandbyAbsences, isDuring) {
				v.addViolation("%+v ignored expected_revision or a dead standby", o)
			}
		}
		isNewer := func(earlier operation) bool { return earlier.End < o.Start && earlier.Revision > observed }
		if o.Revision != 0 && slices.ContainsFunc(r.Operations, isNewer) {
			v.addViolation("%+v missed a revision that an earlier operation saw", o)
		}
	}
	return fmt.Sprintf("%d reads; %d commits acknowledged, %d rejected, %d unknown; longest %s",
		counts[read], counts[acknowledged], counts[rejected], counts[unknown], roundTime(longestCommit))
}

// checkExpiry covers P5 and the second half of P2. checkTables shows that no withdrawal is missing.
func checkExpiry(r *record, v *verdict) string {
	if !slices.ContainsFunc(r.Allowances, func(allowed allowance) bool { return allowed.ExpiryTime != never }) {
		return "no deadline was missed"
	}
	var forwardingTime, withdrawalTime time.Duration
	for _, f := range r.Flows {
		for _, p := range f.Probes {
			if p.Egress == f.Owner {
				forwardingTime = max(forwardingTime, p.Sent-r.Allowances[f.Owner].ExpiryTime)
			}
		}
	}
	if forwardingTime > maxWithdrawalDelay {
		v.addViolation("a stale route forwarded a probe %s after its deadline", forwardingTime)
	}
	for _, e := range r.Events {
		for owner, allowed := range r.Allowances {
			if delay := e.Time - allowed.ExpiryTime; e.Kind == routeChanged && e.Owners.contains(owner) && e.Time < r.Allowances[e.Neighbor].ExportChangeTime {
				if withdrawalTime = max(withdrawalTime, delay); delay > maxWithdrawalDelay {
					v.addViolation("%s after the deadline of neighbor %d: %+v", delay, owner, e)
				}
			}
		}
	}
	return fmt.Sprintf("forwarding ended %s and withdrawals %s after the deadline", roundTime(forwardingTime), roundTime(withdrawalTime))
}

func roundTime(duration time.Duration) time.Duration { return duration.Round(100 * time.Microsecond) }

func checkBFD(r *record, v *verdict) string {
	for _, e := range r.Events {
		if e.Kind == bfdFailed && e.Time < r.Allowances[e.Neighbor].LinkFailureTime {
			v.addViolation("%+v", e)
		}
	}
	var longestGap time.Duration
	for neighbor, gap := range r.BFDGaps {
		if r.Allowances[neighbor].LinkFailureTime == never {
			longestGap = max(longestGap, gap)
		}
	}
	return fmt.Sprintf("%d false failures, longest gap %s", v.violationCount, roundTime(longestGap))
}
