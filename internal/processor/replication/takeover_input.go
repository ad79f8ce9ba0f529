package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/stack"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/session"
)

const (
	// lateTimeout ends the wait for a card that does not answer, or sends none of the retained input.
	// The session of a continued connection then reads that input like any other.
	lateTimeout = time.Second
	// drainTimeout ends the wait for the answer about a connection that does not continue.
	drainTimeout = 3 * time.Second
)

// readConnection applies the input of the established connection that its card retains.
func (r *logReplay) readConnection(mayContinue bool) {
	stack.Reserve()
	r.continued, r.continuationError, r.hasInput = Continued{HeldNeighbor: r.HeldNeighbor, state: r.state}, errNotAttempted, false
	if mayContinue && r.IsNonstop && (!r.lacksInput || r.isCardLate) {
		r.continuationError = r.continueSession()
	}
	r.closeSpare()
	if r.continuationError != nil && !errors.Is(r.continuationError, cardlink.ErrCardIsLate) {
		r.replayEndedInput()
	}
}

func (r *logReplay) getCardContext() context.Context {
	return r.cardContexts[r.Card-fabric.ProcessorCount]
}

func (r *logReplay) newRequest(action cardlink.RelayAction) cardlink.RelayRequest {
	return cardlink.RelayRequest{Epoch: r.Epoch, Neighbor: r.Neighbor, Action: action, ID: r.ID, InputOffset: r.Input.Offset}
}

// selectImporter returns the stream with importUpdates, or one that discards the input of a removed neighbor.
func (r *logReplay) selectImporter(importUpdates func([]byte) error) session.Importer {
	if r.isRemoved {
		return discardingImporter{}
	}
	return replacedImport{r.Stream, importUpdates}
}

func (r *logReplay) continueSession() (err error) {
	if failpoint.IsEnabled("restart-protected-sessions") {
		return errors.New("failpoint restart-protected-sessions")
	}
	result := &r.continued
	result.continuation = r.Programmer.ContinueRelay(r.Card, r.newRequest(cardlink.RelayContinue), r.spare)
	result.Relay, result.start, r.spare = result.continuation.Relay, r.Input, nil
	result.Relay.SetResendBuffer(r.resendBuffer)
	r.resendBuffer = nil
	ctx, cancel := wait.WithRunningTimeout(r.getCardContext(), lateTimeout)
	defer cancel()
	status, err := result.continuation.Wait(ctx)
	if err != nil {
		return err
	}
	failpoint.CrashIfEnabled("takeover-first-continuation")
	result.NeedsKeepalive = len(status.Watermark) == 0
	result.Watermarks, err = result.checkWatermarks(status)
	if err != nil {
		return err
	}
	importer := r.state.Tables.GuardImport(r.Neighbor, r.Stream)
	result.replayed, r.hasInput, err = drainInput(result.Relay, status.InputEnd, &r.Input, r.selectImporter(importer.Import))
	switch {
	case err == nil:
		importer.ClearEarlierDeaths()
	case errors.Is(err, os.ErrDeadlineExceeded):
		result.LateInput, err = r.Routes.NewLateInput(), nil
	}
	return err
}

// checkWatermarks returns the watermarks of status, if the standby knows every change after them or what is pending for the neighbor.
func (c *Continued) checkWatermarks(status cardlink.RelayStatus) (watermarks Watermarks, err error) {
	journalStart := c.state.journalStart
	if len(status.Watermark) == 0 { // The neighbor has been sent no UPDATE.
		for family := range watermarks {
			watermarks[family].Sequence, watermarks[family].Revision = journalStart, math.MaxUint64
		}
		return watermarks, nil
	}
	watermarks, lowest, err := decodeWatermarks(status, c.state.Mirror.Position.Epoch, c.Negotiated.Families)
	if err == nil && max(lowest.Sequence, c.pendingSequence) < journalStart {
		err = fmt.Errorf("its watermark %d precedes the journal, which starts at %d", lowest.Sequence, journalStart)
	}
	return watermarks, err
}

// continueHandshake leaves all of the input after the neighbor's OPEN to the session.
func (r *logReplay) continueHandshake() {
	ctx, cancel := wait.WithRunningTimeout(r.getCardContext(), lateTimeout)
	defer cancel()
	relay, err := cardlink.DialRelay(ctx, r.Endpoint, r.Card, r.newRequest(cardlink.RelayContinue))
	switch {
	case err != nil:
		r.Logger.Debug("cannot continue the BGP handshake", "neighbor", r.Neighbor, "reason", err)
	case len(relay.Status.Watermark) > 0:
		_ = relay.Close() // The export has begun, and the first Retain of the epoch resets the connection.
	default:
		r.Handshake = relay
	}
}

// replayEndedInput applies the retained input of a connection that does not continue.
func (r *logReplay) replayEndedInput() {
	ctx := r.getCardContext()
	dialContext, cancel := wait.WithRunningTimeout(ctx, drainTimeout)
	defer cancel()
	relay, err := cardlink.DialRelay(dialContext, r.Endpoint, r.Card, r.newRequest(cardlink.RelayReadInput))
	if err == nil {
		defer relay.Close()
		defer context.AfterFunc(ctx, func() { _ = relay.Close() })()
		importer, state := r.state.Tables.GuardImport(r.Neighbor, r.Stream), relay.Status.Inspection.State
		r.wasOpen = state == cardlink.ConnectionOpen || state == cardlink.ConnectionReset
		_, r.hasInput, err = drainInput(relay, relay.Status.InputEnd, &r.Input, r.selectImporter(importer.Import))
		// After a connection that had ended, the fatal UPDATE may have come on the next one.
		if r.hasInput && r.wasOpen {
			importer.ClearEarlierDeaths()
		}
	}
	if err != nil {
		r.isCardLate = ctx.Err() != nil
		r.Logger.Warn("cannot read the input that the standby lacks", "neighbor", r.Neighbor, "reason", err)
	}
}

// drainInput replays, from state, the input up to inputEnd, which the card had read when it answered. What it
// cannot apply is left for a session to read. isComplete is false if importer has refused a valid UPDATE.
func drainInput(
	relay *cardlink.RelayConn, inputEnd uint64, state *session.InputState, importer session.Importer,
) (replayed []byte, isComplete bool, err error) {
	input := make([]byte, 0, min(inputEnd-state.Offset, cardlink.MaxRetainedInput))
	appliedSize, isComplete := 0, true
	checked := replacedImport{importer, func(updates []byte) error {
		err := importer.Import(updates)
		isComplete = isComplete && (err == nil || isMalformedInput(err))
		return err
	}}
	for len(input) < cap(input) && err == nil {
		timer := wait.AfterRunning(lateTimeout, func() { _ = relay.SetReadDeadline(time.Now()) }) // Only a closed socket fails.
		count, readError := relay.Read(input[len(input):cap(input)])
		if !timer.Stop() || readError != nil {
			isComplete, err = false, fmt.Errorf("read the retained input: %w", cmp.Or(readError, os.ErrDeadlineExceeded))
		}
		input = input[:len(input)+count]
		appliedSize += state.Replay(input[appliedSize:], checked)
	}
	relay.Unread(input[appliedSize:])
	return input[:appliedSize:appliedSize], isComplete, err
}
