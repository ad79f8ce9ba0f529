package redundancy

import (
	"cmp"
	"context"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/liveness"
	"nsfr/internal/platform/wait"
)

// This file connects package liveness to the suspicions of package consensus.
const (
	// realTimeSilenceTimeout and ordinarySilenceTimeout are the defaults with and without real-time priority.
	realTimeSilenceTimeout, ordinarySilenceTimeout = 30 * time.Millisecond, 200 * time.Millisecond
	// Each needless takeover multiplies the silence timeout by backoffFactor for backoffDuration.
	backoffFactor, backoffDuration = 4, 10 * time.Minute
	// proberStartDelay keeps the handshakes of a new processor away from its election or its copy of the tables.
	proberStartDelay = 20 * time.Millisecond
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
	if timeout != n.term.silenceTimeout {
		n.term.silenceTimeout = timeout
		responder.SetBeat(timeout)
		n.machine.SetSilenceTimeout(timeout)
		n.timer.Reset(0)
	}
	return timeout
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

// watchProcessor keeps a prober connected to processor until ctx, that of their link, ends.
func (n *Node) watchProcessor(ctx context.Context, processor fabric.Member) {
	watch := n.probeSuspicions
	if n.processorState != nil {
		watch = n.watchBeats
	}
	for delay := proberStartDelay; wait.Sleep(ctx, delay) == nil; delay = min(2*delay, consensus.HeartbeatTimeout) {
		prober, err := liveness.Dial(ctx, n.endpoint, processor)
		if err == nil {
			stop := context.AfterFunc(ctx, prober.Close)
			err = watch(ctx, prober, processor)
			stop()
			prober.Close()
			n.logger.Debug("liveness connection closed", "peer", processor, "error", err)
		}
	}
}

// probeSuspicions runs on a card until the connection fails.
func (n *Node) probeSuspicions(ctx context.Context, prober *liveness.Prober, processor fabric.Member) error {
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
		if _, err := n.confirmSilence(ctx, prober, suspicion, timeout); err != nil {
			return err
		}
	}
}

func (n *Node) confirmSilence(
	ctx context.Context, prober *liveness.Prober, suspicion consensus.Suspicion, timeout time.Duration,
) (isSilent bool, err error) {
	isAnswered, err := prober.Probe(ctx, timeout)
	if err != nil || isAnswered {
		return false, err
	}
	n.update(func() { n.machine.ConfirmSilence(suspicion) })
	return true, nil
}

// watchBeats runs on a processor until the connection fails, and acts while that is the standby.
func (n *Node) watchBeats(ctx context.Context, prober *liveness.Prober, processor fabric.Member) (err error) {
	for err == nil {
		n.mutex.Lock()
		timeout := n.machine.GetSilenceTimeout(processor)
		n.mutex.Unlock()
		if timeout == 0 {
			err = n.waitUntil(ctx, func() bool { return n.machine.GetSilenceTimeout(processor) > 0 })
			continue
		}
		var hasArrived bool
		hasArrived, err = prober.WaitForBeat(timeout)
		if err == nil && !hasArrived {
			err = n.suspectProcessor(ctx, prober, processor)
		}
	}
	return err
}

// suspectProcessor returns once processor has sent anything, or the connection has failed.
func (n *Node) suspectProcessor(ctx context.Context, prober *liveness.Prober, processor fabric.Member) error {
	var timeout time.Duration
	var suspicion consensus.Suspicion
	n.update(func() {
		n.machine.Suspect()
		suspicion, timeout = n.machine.GetSuspicion(processor), n.machine.GetSilenceTimeout(processor)
	})
	if suspicion == (consensus.Suspicion{}) {
		return nil
	}
	n.logger.Debug("a beat of the active processor is late", "silence_timeout", timeout.String())
	defer n.update(n.machine.WithdrawSuspicion)
	isSilent, err := n.confirmSilence(ctx, prober, suspicion, timeout)
	if isSilent {
		return prober.WaitForInput()
	}
	return err
}
