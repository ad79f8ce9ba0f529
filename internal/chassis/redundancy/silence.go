package redundancy

import (
	"cmp"
	"context"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/liveness"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// This file connects package liveness to the suspicions of package consensus.
const (
	// realTimeSilenceTimeout and ordinarySilenceTimeout are the defaults with and without real-time priority.
	realTimeSilenceTimeout, ordinarySilenceTimeout = 30 * time.Millisecond, 200 * time.Millisecond
	// Each needless takeover multiplies the silence timeout by backoffFactor for backoffDuration.
	backoffFactor, backoffDuration = 4, 10 * time.Minute
	// livenessDialDelay keeps the handshakes of a new processor away from its election or its copy of the tables.
	livenessDialDelay = 20 * time.Millisecond
)

// selectSilenceTimeout returns 0 if consensus.HeartbeatTimeout is no longer.
func selectSilenceTimeout(configured time.Duration, isRealTime bool, switchovers []Switchover, now time.Time) time.Duration {
	timeout := cmp.Or(configured, ordinarySilenceTimeout)
	if isRealTime {
		timeout = cmp.Or(configured, realTimeSilenceTimeout)
	}
	for _, switchover := range switchovers {
		if switchover.Needless && now.Sub(switchover.Time).Abs() < backoffDuration {
			timeout = min(timeout*backoffFactor, consensus.HeartbeatTimeout)
		}
	}
	if timeout >= consensus.HeartbeatTimeout {
		return 0
	}
	return timeout
}

// updateSilenceTimeout announces a silence timeout exactly if status shows that a takeover would be hitless, and
// returns it. It is called under the mutex only, on the active processor.
func (n *Node) updateSilenceTimeout(status *Status) (timeout time.Duration) {
	responder := n.options.Responder
	if responder == nil {
		return 0
	}
	if status.NonstopRoutingReady && status.SwitchoverError == nil {
		timeout = selectSilenceTimeout(status.Protection.SilenceTimeout, responder.IsRealTime(), status.Switchovers, time.Now())
	}
	n.announceSilenceTimeout(timeout)
	return timeout
}

// withdrawSilenceTimeout ends the announcement with the link to the standby for which it was made. The next process
// in that slot has no tables. It is called under the mutex only, before any message to that process.
func (n *Node) withdrawSilenceTimeout() {
	if n.processorState != nil && n.term != nil && n.machine.GetIncarnation(n.getOtherProcessor()) == 0 {
		n.announceSilenceTimeout(0)
	}
}

func (n *Node) announceSilenceTimeout(timeout time.Duration) {
	if timeout != n.term.silenceTimeout {
		n.term.silenceTimeout = timeout
		n.options.Responder.SetBeat(timeout)
		n.machine.SetSilenceTimeout(timeout)
		n.timer.Reset(0)
	}
}

// maintainSilenceTimeout updates the silence timeout of term at each heartbeat, when the process is awake anyway.
func (n *Node) maintainSilenceTimeout(term *activeTerm) {
	for {
		dueTime := time.Now().Add(consensus.HeartbeatInterval / 2)
		if n.waitUntil(term.ctx, func() bool { return time.Now().After(dueTime) }) != nil {
			return
		}
		n.GetStatus()
	}
}

// detectNeedlessTakeover marks the switchover of term if the silent processor returns before it would have timed out.
func (n *Node) detectNeedlessTakeover(term *activeTerm) {
	if term.Cause != consensus.CauseHeartbeatTimeout.String() || term.Vacancy >= consensus.HeartbeatTimeout {
		return
	}
	ctx, cancel := context.WithTimeout(term.ctx, consensus.HeartbeatTimeout-term.Vacancy)
	defer cancel()
	err := n.waitUntil(ctx, func() bool {
		other, isReachable := n.machine.GetMemberState(n.getOtherProcessor())
		return isReachable && other.Epoch == term.Epoch && other.Cause != consensus.CauseStart
	})
	if err == nil {
		n.logger.Warn("the takeover was needless, the silence timeout is raised", "epoch", term.Epoch.String(),
			"silence", (term.Vacancy + time.Since(term.Time)).String(), "factor", backoffFactor, "duration", backoffDuration.String())
		n.update(func() { n.history.amend(term.Epoch, func(record *Switchover) { record.Needless = true }) })
	}
}

// watchProcessor keeps the connections of package liveness to processor until ctx, that of their link, ends.
func (n *Node) watchProcessor(ctx context.Context, processor fabric.Member) {
	if responder := n.options.Responder; responder != nil {
		n.tasks.Go(func() {
			n.maintainConnection(ctx, processor, fabric.ServiceBeats, func(socket tcp.Conn) error {
				defer n.update(n.machine.WithdrawSuspicion)
				return responder.WatchBeats(ctx, socket, n.reportBeat)
			})
		})
	}
	n.maintainConnection(ctx, processor, fabric.ServiceLiveness, func(socket tcp.Conn) error {
		defer closeWithContext(ctx, socket)()
		return n.probeSuspicions(ctx, socket, processor)
	})
}

func (n *Node) maintainConnection(ctx context.Context, processor fabric.Member, service fabric.Service, use func(tcp.Conn) error) {
	for delay := livenessDialDelay; wait.Sleep(ctx, delay) == nil; delay = min(2*delay, consensus.HeartbeatTimeout) {
		if socket, err := liveness.Dial(ctx, n.endpoint, processor, service); err == nil {
			err = use(socket)
			n.logger.Debug("fabric connection closed", "peer", processor, "service", service, "error", err)
		}
	}
}

func (n *Node) reportBeat(isLate bool) {
	if !isLate {
		n.update(n.machine.WithdrawSuspicion)
		return
	}
	n.update(n.machine.Suspect)
	n.logger.Debug("a beat of the other processor is late")
}

// probeSuspicions returns when socket fails. A standby whose probe is answered needs no further opinion.
func (n *Node) probeSuspicions(ctx context.Context, socket tcp.Conn, processor fabric.Member) error {
	var probed consensus.Suspicion
	for {
		var timeout time.Duration
		var suspicion consensus.Suspicion
		err := n.waitUntil(ctx, func() bool {
			suspicion, timeout = n.machine.GetSuspicion(processor), n.machine.GetSilenceTimeout(processor)
			return suspicion != consensus.Suspicion{} && suspicion != probed
		})
		if err != nil {
			return err
		}
		probed = suspicion
		switch isAnswered, err := liveness.Probe(ctx, socket, timeout); {
		case err != nil:
			return err
		case !isAnswered:
			n.update(func() { n.machine.ConfirmSilence(suspicion) })
		case n.processorState != nil:
			n.update(n.machine.WithdrawSuspicion)
		}
	}
}
