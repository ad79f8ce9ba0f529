package replication

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestSessionsThatCloseWithTheEpochAreNotDroppedOnTheStandby(t *testing.T) {
	ctx, endEpoch := context.WithCancel(t.Context())
	sender := NewSender(ctx, nil, nil, slog.New(slog.DiscardHandler))
	defer sender.Close()
	sender.SetLayout(Layout{}, true)
	closeHeldSession := func() (batch, error) {
		sender.AddContinuedSession(&Continued{HeldSession: &HeldSession{}}, nil).Close(nil)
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

func TestFeedEndsWithItsStreamBetweenTwoBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender := NewSender(t.Context(), nil, nil, slog.New(slog.DiscardHandler))
		defer sender.Close()
		connection, standbySide := net.Pipe()
		f, startTime := newFeed(sender, connection), time.Now()
		go f.readAcknowledgements(t.Context())
		standbySide.Close()
		if err := f.waitForWork(t.Context(), startTime.Add(maxBatchInterval), false); err == nil || time.Since(startTime) > 0 {
			t.Errorf("waitForWork returns %v after %s, expected an error at once", err, time.Since(startTime))
		}
	})
}
