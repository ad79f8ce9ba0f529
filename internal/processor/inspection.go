package processor

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/session"
)

// A card that does not answer is lost after cardlink.CutOffTimeout, and one that has
// fenced this epoch soon ends it. The attempts outlast both, also in a paused process.
const (
	inspectionInterval     = 50 * time.Millisecond
	inspectionAttemptCount = int(2 * cardlink.CutOffTimeout / inspectionInterval)
	inspectionTimeout      = 10 * time.Second
)

// inspectConnection is the session.Inspector.
func (n *neighbor) inspectConnection(ctx context.Context, socket net.Conn) session.Inspection {
	card, untilMove := n.getCard()
	ctx, cancel := joinContexts(ctx, untilMove)
	defer cancel()
	request := cardlink.RelayRequest{Epoch: n.active.epoch, Neighbor: n.address, Action: cardlink.RelayInspect}
	relay, isRelay := socket.(*cardlink.RelayConn)
	if isRelay && untilMove.Done() != nil && relay.GetCard() != card {
		return session.Inspection{IsResetLocally: true}
	}
	if isRelay {
		card, request.ID = relay.GetCard(), relay.Status.ID
	}
	for range inspectionAttemptCount {
		attemptContext, cancel := context.WithTimeout(ctx, inspectionTimeout)
		status, err := cardlink.CallRelay(attemptContext, n.active.endpoint, card, request)
		cancel()
		if result := status.Inspection; err == nil {
			n.waitForBFDFailures(ctx, status.BFDFailureCount)
			// Input that waits behind a stalled relay must not suspend the hold timer.
			isRelayDrained := isRelay && status.InputEnd <= relay.GetInputOffset()
			// An anchor that has restarted in place has ended the connection, like one that is still lost.
			hasLostAnchor := untilMove.Done() != nil && result.State == cardlink.ConnectionUnknown && !result.HasNeighborEndedSession
			return session.Inspection{
				IsOpen: result.State == cardlink.ConnectionOpen, IsResetLocally: result.State == cardlink.ConnectionReset || hasLostAnchor,
				HasUnreadInput:        status.HasUnreadInput && isRelayDrained,
				HasTimedOut:           result.State == cardlink.ConnectionTimedOut,
				WasClosedAtBFDFailure: !result.WasOpenAtBFDFailure, MayRestart: result.MayRestart,
				HasNeighborEndedSession: result.HasNeighborEndedSession, CloseAge: status.CloseAge,
			}
		}
		// A lack of descriptors can last, and must not delay the reaction to a link failure.
		if errors.Is(err, syscall.EMFILE) || wait.Sleep(ctx, inspectionInterval) != nil {
			break
		}
	}
	return session.Inspection{IsResetLocally: untilMove.Err() != nil}
}
