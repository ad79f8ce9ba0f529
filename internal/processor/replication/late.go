package replication

import (
	"context"
	"errors"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/processor/rib"
)

// A late card costs its neighbors time and nothing else. The successor learns three things from the card, and can do without
// each until the card answers:
//
//   - The input that the standby lacks. The prefixes that it may have changed stay as they are (rib.LateInput).
//   - The watermark. The neighbor is assumed to hold the most that it can, and is sent nothing.
//   - The FIB batches that no other card has. Their prefixes are restated to the neighbor.

// admitContinuation returns the final error of a continuation whose attempt has ended with attemptError.
func (s *State) admitContinuation(successor Successor, result *Continued, attemptError error) error {
	switch {
	case attemptError == nil && !result.continuation.HasLostChanges():
		result.continuation.Release()
		return nil
	case errors.Is(attemptError, cardlink.ErrCardIsLate) && result.continuation.CanJoinLater():
		result.LateInput, result.NeedsKeepalive = result.Routes.NewLateInput(), true
	case attemptError != nil:
		return attemptError
	}
	successor.Logger.Warn("the card is late, and will join with its BGP connection", "card", result.Card, "neighbor", result.Neighbor)
	sequence := s.journalStart
	if result.owedSequence >= s.journalStart {
		sequence = 0
	}
	result.IsLate, result.Watermarks = true, result.Stream.AssumeLateWatermarks(sequence, s.exportRevision)
	return nil
}

// ConfirmWatermarks precedes the export of a late connection, and returns the card's watermarks. It waits for the late input of
// all, the continued connections on that card, so that the neighbor is sent no older route than it has. An error ends the connection.
func (c *Continued) ConfirmWatermarks(ctx context.Context, all []*Continued) (Watermarks, error) {
	defer c.continuation.Release()
	status, err := c.continuation.Wait(ctx)
	if err != nil {
		return Watermarks{}, err
	}
	watermarks, err := c.checkWatermarks(status)
	if err != nil {
		return watermarks, err
	}
	lostChanges, err := c.continuation.ReadLostChanges(ctx)
	if err != nil {
		return watermarks, err
	}
	FinishLateInputs(all, ctx.Done())
	if err := c.state.Tables.GetRIB().WaitSelected(ctx); err != nil {
		return watermarks, err
	}
	return watermarks, c.Stream.ConfirmWatermarks(watermarks, lostChanges)
}

// FinishLateInputs follows the promotion. It returns once each of the connections of one card has read its late input or has ended,
// or done is closed. A prefix that one of them released earlier could move to a path that another has replaced.
func FinishLateInputs(connections []*Continued, done <-chan struct{}) {
	var complete []*rib.LateInput
	for _, c := range connections {
		if c.LateInput == nil {
			continue
		}
		select {
		case <-c.continuation.CaughtUp():
			complete = append(complete, c.LateInput)
		case <-c.continuation.Ended(): // The sweep or flush that follows finishes the input.
		case <-done:
			return
		}
	}
	for _, input := range complete {
		input.Finish()
	}
}
