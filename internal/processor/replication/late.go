package replication

import (
	"errors"
	"fmt"
	"slices"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/rib"
)

// admitLateCard returns the final error of a continuation whose attempt has ended with attemptError. start is the cards' state.
func (s *State) admitLateCard(successor Successor, result *Continued, start fib.Snapshot, attemptError error) error {
	switch {
	case attemptError == nil:
		return result.continuation.CheckPosition(start.Position)
	case !errors.Is(attemptError, cardlink.ErrCardIsLate) || !result.continuation.CanJoinLater():
		return attemptError
	}
	successor.Logger.Warn("the card is late, and will join with its BGP connection", "card", result.Card, "neighbor", result.Neighbor)
	s.joinLater(result, start.Position)
	return nil
}

// joinLater continues a connection whose card has not answered. The neighbor is assumed to have been sent only
// the changes up to the start of the journal, which is the least that any protected connection has been sent.
func (s *State) joinLater(result *Continued, start fib.Position) {
	assumed, families := result.Stream.AssumeWatermarks(s.journalStart), result.Negotiated.Families
	result.Watermarks, result.LateInput = assumed, result.Routes.NewLateInput()
	result.continuation.JoinLater(start, func(status cardlink.RelayStatus) error {
		actual, _, err := decodeWatermarks(status.Watermark, families)
		if err == nil && !slices.EqualFunc(actual[:], assumed[:], rib.Watermark.Covers) {
			return fmt.Errorf("the watermarks are %+v, expected at least %+v", actual, assumed)
		}
		return err
	})
}

// FinishLateInput follows the promotion. It returns once the session has read the late input, or the epoch has ended.
func (c *Continued) FinishLateInput(epochEnded <-chan struct{}) {
	select {
	case <-c.continuation.CaughtUp():
		c.LateInput.Finish()
	case <-epochEnded:
	}
}
