package replication

import (
	"context"
	"errors"

	"nsfr/internal/chassis/cardlink"
)

// A late card costs its neighbors time and nothing else. The successor learns three things from the card, and can do without
// each until the card answers:
//
//   - The input that the standby lacks. The prefixes that depend on it are frozen (rib.LateInput).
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
	if result.pendingSequence >= s.journalStart {
		sequence = 0
	}
	result.IsLate, result.Watermarks = true, result.Stream.AssumeLateWatermarks(sequence, s.exportRevision)
	return nil
}

// ConfirmWatermarks precedes the export of a late connection, and returns the card's watermarks. An error ends the connection.
func (c *Continued) ConfirmWatermarks(ctx context.Context) (Watermarks, error) {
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
	return watermarks, c.Stream.ConfirmWatermarks(watermarks, lostChanges)
}

// FinishLateInput follows the promotion, and needs a LateInput.
// It returns once the connection has read that input or has ended, or ctx is done.
func (c *Continued) FinishLateInput(ctx context.Context) {
	select {
	case <-c.continuation.CaughtUp():
		c.LateInput.FinishExcept(c.incompleteFamilies)
	case <-c.continuation.Ended():
		c.LateInput.Abandon()
	case <-ctx.Done():
	}
}
