package runner

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/wait"
)

const (
	// pollInterval is the least time between two observations of all routers.
	// With many sessions, pollIntervalPerSession bounds the cost of observing.
	pollInterval           = 100 * time.Millisecond
	pollIntervalPerSession = 300 * time.Microsecond
	// confirmationCount is the number of successive good observations that end
	// a wait. One could miss an UPDATE in transit or a fault not yet detected.
	confirmationCount = 2
	// maxConfirmationDelay exceeds the longest interval between two exports of a router.
	maxConfirmationDelay = 600 * time.Millisecond
	// igpQuietTime without an LSP outlasts the delays with which a router originates the next one and runs SPF.
	igpQuietTime     = time.Second
	progressInterval = 5 * time.Second
	minimumTimeout   = 30 * time.Second
	// maxReasonCount bounds the routers that a progress line or a timeout names.
	maxReasonCount = 5
	// routesPerTimeoutSecond extends the default timeout for large tables.
	routesPerTimeoutSecond = 1_000_000
)

// condition is a set of the states for which a lab can wait.
type condition uint8

const (
	recovered condition = 1 << iota
	quiet
	noHealDue
)

// WaitUntilRecovered is collective. It waits until no router is recovering,
// every standby and card is synchronized, and every session has exchanged
// End-of-RIB, as far as the lasting faults allow. Churn may continue. A timeout
// of 0 selects one that grows with the topology.
func (l *Lab) WaitUntilRecovered(ctx context.Context, timeout time.Duration) error {
	return l.waitForRouters(ctx, l.Routers, timeout, recovered, l.agreeWithMachines)
}

// WaitUntilTargetRecovered is WaitUntilRecovered for the routers of target.
func (l *Lab) WaitUntilTargetRecovered(ctx context.Context, target Target, timeout time.Duration) error {
	routers, err := l.SelectRouters(target)
	if err != nil {
		return err
	}
	return l.waitForRouters(ctx, routers, timeout, recovered, l.agreeWithMachines)
}

// WaitUntilQuiet is WaitUntilRecovered, but also waits until no UPDATE or FIB
// batch is in transit. Churn must be off.
func (l *Lab) WaitUntilQuiet(ctx context.Context, timeout time.Duration) error {
	return l.waitForRouters(ctx, l.Routers, timeout, recovered|quiet, l.agreeWithMachines)
}

// WaitUntilRecovered is Lab.WaitUntilRecovered for one router. It is not collective.
func (r *Router) WaitUntilRecovered(ctx context.Context) error {
	agreeLocally := func(_ context.Context, _ string, ready bool) (bool, error) { return ready, nil }
	return r.lab.waitForRouters(ctx, []*Router{r}, 0, recovered, agreeLocally)
}

func (l *Lab) getDefaultTimeout() time.Duration {
	sessionCount := (len(l.Topology.Neighbors) + 2*len(l.Topology.Links)) / l.Topology.File.GetMachineCount()
	return minimumTimeout + l.Topology.GracePeriod + time.Duration(sessionCount*l.Universe.Len()/routesPerTimeoutSecond)*time.Second
}

func (l *Lab) waitForRouters(ctx context.Context, routers []*Router, timeout time.Duration, required condition,
	agree func(context.Context, string, bool) (bool, error),
) error {
	if timeout == 0 {
		timeout = l.GetWaitTimeout()
	}
	start, reportedAt := time.Now(), time.Now()
	observations := make([]observation, len(routers))
	// After a bad observation, goodCount is -1, and only the routers that failed are observed until they pass.
	for goodCount := 0; ; {
		slowPoll := time.AfterFunc(2*progressInterval, func() { l.Logf("a poll of the routers has taken %v: the machine is overloaded", 2*progressInterval) })
		reasons := findConvergenceErrors(ctx, routers, observations, required, goodCount < 0)
		slowPoll.Stop()
		ready, err := agree(ctx, "convergence", len(reasons) == 0)
		if err != nil {
			return err
		}
		if goodCount++; !ready {
			goodCount = -1
		}
		state := "other machines"
		if len(reasons) > 0 {
			state = fmt.Sprintf("%d of %d routers: %s", len(reasons), len(routers), strings.Join(reasons[:min(len(reasons), maxReasonCount)], "; "))
		}
		switch {
		case goodCount == confirmationCount:
			return nil
		case !ready && time.Since(start) > timeout:
			return fmt.Errorf("timeout after %v waiting for %s", timeout, state)
		case !ready && time.Since(reportedAt) > progressInterval:
			l.Logf("waiting for %s", state)
			reportedAt = time.Now()
		}
		if err := wait.Sleep(ctx, getNextPollDelay(routers, observations, ready)); err != nil {
			return err
		}
	}
}

// getNextPollDelay grows with the routers that the next poll observes. Confirmations are few, so their delay is bounded.
func getNextPollDelay(routers []*Router, observations []observation, isConfirmation bool) time.Duration {
	if isConfirmation {
		return min(getPollInterval(routers), maxConfirmationDelay)
	}
	var pending []*Router
	for index, observed := range observations {
		if observed.err != nil {
			pending = append(pending, routers[index])
		}
	}
	return getPollInterval(pending)
}

func getPollInterval(routers []*Router) time.Duration {
	var interval time.Duration
	for _, router := range routers {
		interval += time.Duration(len(router.Config.Neighbors)) * pollIntervalPerSession
	}
	return max(pollInterval, interval)
}

// observation is what a wait last saw of one router.
type observation struct {
	// err is nil if the router had converged.
	err      error
	activity uint64
	// lspCount counts the received and originated LSPs, and was first seen at lspCountTime.
	lspCount     uint64
	lspCountTime time.Time
}

// findConvergenceErrors updates observations, and returns one reason for each router that has not converged.
func findConvergenceErrors(ctx context.Context, routers []*Router, observations []observation, required condition, skipsConverged bool) (reasons []string) {
	var group sync.WaitGroup
	for index, router := range routers {
		if observed := &observations[index]; observed.err != nil || !skipsConverged {
			group.Go(func() { observed.err = router.checkConverged(ctx, required, observed) })
		}
	}
	group.Wait()
	for index, observed := range observations {
		if observed.err != nil {
			reasons = append(reasons, fmt.Sprintf("%s: %v", routers[index].Name, observed.err))
		}
	}
	return reasons
}

func (r *Router) checkConverged(ctx context.Context, required condition, last *observation) error {
	if required&noHealDue != 0 && r.isAboutToHeal() {
		return errors.New("a timed fault is about to heal")
	}
	if r.IsOutOfService() {
		return nil
	}
	status, err := r.GetStatus(ctx)
	if err == nil && required&recovered != 0 {
		err = r.checkRecovered(status)
	}
	if err == nil && required&quiet != 0 {
		err = r.checkQuiet(status, last)
	}
	return err
}

func (r *Router) checkRecovered(status Status) error {
	redundancy := status.Redundancy
	if redundancy.Recovery == nil {
		return errors.New("the active processor is starting")
	}
	if redundancy.Recovery.InProgress {
		return fmt.Errorf("recovering, %d End-of-RIB markers pending", len(redundancy.Recovery.Pending))
	}
	if !r.isAsReadyAsPossible(redundancy) && !r.hasEffect("", record.Takeover, record.StandbyOutage, record.Redundant, record.CardOutage) {
		return fmt.Errorf("not ready for a switchover: %s", redundancy.Reason)
	}
	for _, card := range redundancy.Cards {
		if (!card.Reachable || !card.Synchronized) && !r.isCardDisabled(card.Slot) {
			return fmt.Errorf("card %d is not synchronized", card.Slot)
		}
	}
	sessions := map[netip.Addr]api.Neighbor{}
	for _, session := range status.BGP.Neighbors {
		sessions[session.Address] = session
	}
	pendingCircuits := record.ListPendingCircuits(r.Router, status.ISIS)
	for _, port := range listPorts(r.Router) {
		if port.getKind() == topology.Circuit {
			if slices.Contains(pendingCircuits, port.Name) && r.expectsSession(port) {
				return fmt.Errorf("IS-IS sends no transit traffic over link %s", port.Name)
			}
			continue
		}
		if err := r.checkSession(port, sessions[r.GetPeerAddress(port)]); err != nil && r.expectsSession(port) {
			return fmt.Errorf("session %s: %w", port.Name, err)
		}
	}
	return nil
}

// isAsReadyAsPossible disregards the sessions that no standby can protect.
func (r *Router) isAsReadyAsPossible(redundancy api.Redundancy) bool {
	if redundancy.Ready || !redundancy.StandbySynchronized || len(redundancy.UnprotectedSessions) == 0 {
		return redundancy.Ready
	}
	return !slices.ContainsFunc(listPorts(r.Router), func(port Port) bool {
		return slices.ContainsFunc(listProtectableSessions(redundancy), func(session api.UnprotectedSession) bool {
			return session.Neighbor == r.GetPeerAddress(port)
		}) && r.expectsSession(port)
	})
}

// expectsSession reports whether the faults, behaviors and configs in force let
// the session or the adjacency of port converge.
func (r *Router) expectsSession(port Port) bool {
	if port.Neighbor != nil {
		behavior := r.lab.GetSpeaker(port.Neighbor).GetBehavior()
		isAbnormal := behavior.NeverReconnect || behavior.OmitEndOfRIB || behavior.StopReading || behavior.UnparsableUpdate || behavior.LinkCut
		return !isAbnormal && r.isPortUsable(port)
	}
	return r.lab.isLinkUsable(port.Link) && (port.Link.Kind != topology.LoopbackSession || r.lab.areConnected(port.Link.Ends))
}

// isLinkUsable does not know the faults of another machine's router.
func (l *Lab) isLinkUsable(link *topology.Link) bool {
	return !slices.ContainsFunc(link.Ends[:], func(end topology.LinkEnd) bool {
		router := l.routers[end.Router.Index]
		return router != nil && !router.isPortUsable(Port{Name: end.Port, Card: end.Card, Link: link})
	})
}

// areConnected reports whether usable IS-IS links join the routers of ends.
func (l *Lab) areConnected(ends [2]topology.LinkEnd) bool {
	components := l.Topology.FindComponents(l.isLinkUsable)
	return components[ends[0].Router.Index] == components[ends[1].Router.Index]
}

func (r *Router) isPortUsable(port Port) bool { return r.isPortEnabled(port) && !r.IsOutOfService() }

// isPortEnabled reports whether the config, the link and the card let a session or an adjacency be up.
func (r *Router) isPortEnabled(port Port) bool {
	committed, name := r.configs.committed.Load(), port.Name
	if port.getKind() == topology.LoopbackSession {
		name = config.LoopbackName
	}
	hasPort := slices.ContainsFunc(committed.Ports, func(configured config.Port) bool {
		return configured.Name == name && !configured.Disabled && (configured.IsLoopback || !r.isCardDisabled(configured.Card))
	})
	// A session with a lowered limit may rightly be down.
	hasSession := !port.getKind().HasSession() || slices.ContainsFunc(committed.Neighbors, func(neighbor config.Neighbor) bool {
		return r.GetSessionName(neighbor.Port, neighbor.Address) == port.Name &&
			neighbor.HasDefaultPrefixLimit() && neighbor.MaximumAttributeBytes >= config.DefaultMaximumAttributeBytes
	})
	return hasPort && hasSession && !r.hasEffect(port.Name, record.LinkCut, record.Degradation)
}

// IsOutOfService reports whether a lasting fault may keep the router from routing.
func (r *Router) IsOutOfService() bool {
	return r.hasEffect("", record.ControlOutage, record.RouterOutage, record.Degradation)
}

func (r *Router) checkSession(port Port, session api.Neighbor) error {
	if session.State != api.StateEstablished {
		return fmt.Errorf("state %q, last error %q", session.State, session.LastError)
	}
	if session.StateReason != "" {
		return errors.New(session.StateReason)
	}
	sendsEndOfRIB := true
	if port.Neighbor != nil {
		speaker := r.lab.GetSpeaker(port.Neighbor).GetStatus()
		if !speaker.Synchronized {
			return errors.New("the neighbor has not exchanged tables")
		}
		if !port.Neighbor.BFDDisabled && !r.lab.probes.IsBFDUp(port.Neighbor.Index) {
			return errors.New("BFD is not up")
		}
		sendsEndOfRIB = speaker.HasGracefulRestart
	}
	for _, family := range session.Families {
		if family.NotNegotiated {
			continue
		}
		if !family.EndOfRIBSent || sendsEndOfRIB && !family.EndOfRIBReceived || family.StaleCount > 0 {
			return fmt.Errorf("%s End-of-RIB sent %t, received %t, %d stale routes",
				family.Family, family.EndOfRIBSent, family.EndOfRIBReceived, family.StaleCount)
		}
	}
	return nil
}

func (r *Router) checkQuiet(status Status, last *observation) (err error) {
	if count := status.ISIS.ReceivedCount + status.ISIS.OriginatedCount; count != last.lspCount {
		last.lspCount, last.lspCountTime = count, time.Now()
	}
	if time.Since(last.lspCountTime) < igpQuietTime {
		err = errors.New("IS-IS is converging")
	}
	var activity uint64
	for _, session := range status.BGP.Neighbors {
		activity += session.Received.UpdateCount + session.Sent.UpdateCount
	}
	for _, card := range status.Redundancy.Cards {
		if card.FIBLag > 0 && !r.isCardDisabled(card.Slot) {
			err = fmt.Errorf("card %d is %d FIB batches behind", card.Slot, card.FIBLag)
		}
	}
	for _, port := range listPorts(r.Router) {
		if port.Neighbor == nil {
			continue
		}
		progress := r.lab.GetSpeaker(port.Neighbor).GetStatus()
		activity += uint64(progress.UpdateCount)
		if (progress.BacklogCount > 0 || progress.UnacknowledgedBytes > 0) && r.expectsSession(port) {
			err = fmt.Errorf("neighbor %s has yet to deliver its changes", port.Name)
		}
	}
	if r.isAboutToExpire() {
		err = errors.New("a grace period is about to end")
	}
	if activity != last.activity || status.BGP.HasPendingChanges {
		err = errors.New("UPDATEs are in transit")
	}
	last.activity = activity
	return err
}
