package replication

import (
	"context"
	"errors"
	"log/slog"
	"testing"
)

func TestSessionsThatCloseWithTheEpochAreNotDroppedOnTheStandby(t *testing.T) {
	ctx, endEpoch := context.WithCancel(t.Context())
	sender := NewSender(ctx, nil, nil, slog.New(slog.DiscardHandler))
	defer sender.Close()
	sender.SetLayout(Layout{}, true)
	closeHeldSession := func() (batch, error) {
		sender.AddContinuedSession(&Continued{HeldSession: &HeldSession{}}, nil).Close()
		return newFeed(sender, nil).takeBatch()
	}
	if next, err := closeHeldSession(); err != nil || len(next.dropped) != 1 {
		t.Errorf("during the epoch the batch drops %v with error %v, expected one session", next.dropped, err)
	}
	endEpoch()
	if next, err := closeHeldSession(); !errors.Is(err, context.Canceled) {
		t.Errorf("after the epoch the batch drops %v with error %v, expected %v", next.dropped, err, context.Canceled)
	}
}
