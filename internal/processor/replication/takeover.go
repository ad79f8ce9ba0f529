package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// drainTimeout ends the wait for a card that does not answer, or sends none of the retained input.
const drainTimeout = 3 * time.Second

// Continued is a connection that a successor has taken over, with all of the
// input that its card had read.
type Continued struct {
	*HeldSession
	Relay      *cardlink.RelayConn
	Watermarks Watermarks
	// replayed is the input from start, which is where the standby was.
	start    session.InputState
	replayed []byte
}

// Successor holds what a standby needs to take over.
type Successor struct {
	Endpoint   *fabric.Endpoint
	Epoch      fabric.Epoch
	Programmer *cardlink.Programmer
	Logger     *slog.Logger
	// SendCease ends a connection whose routes the previous processor has deleted. Its own
	// Cease may not have reached the card.
	SendCease func(*Continued)
}

// TakeOver brings the state up to what the cards hold: the FIB, and the input of
// each connection that can continue. The other sessions leave their paths to ListRetained.
// After an error no connection continues, and the state is unusable.
func (s *State) TakeOver(ctx context.Context, successor Successor) (cardlink.Tail, []Continued, error) {
	for id, held := range s.sessions {
		if held.Phase != PhaseSteady {
			s.releaseSession(id)
		}
	}
	var attempts sync.WaitGroup
	results := make([]struct {
		Continued
		cancel context.CancelFunc
		err    error
	}, len(s.sessions))
	index := 0
	for _, held := range s.sessions {
		result := &results[index]
		attemptContext, cancel := context.WithCancel(ctx)
		defer cancel()
		result.HeldSession, result.cancel, index = held, cancel, index+1
		attempts.Go(func() { result.err = s.continueSession(attemptContext, successor, &result.Continued) })
	}

	tail, err := successor.Programmer.ReadTail(s.Mirror)
	var changes []route.Change
	for _, batch := range tail.Batches {
		if err == nil {
			changes, err = s.mirrorBatch(batch, changes)
		}
	}
	for index := range results {
		if result := &results[index]; err != nil || !tail.FencedCards.Contains(result.Card) {
			result.cancel()
		}
	}
	attempts.Wait()

	var continued []Continued
	for _, result := range results {
		if result.err == nil && !tail.FencedCards.Contains(result.Card) {
			result.err = fmt.Errorf("%s has not reported its FIB", result.Card)
		}
		if result.err == nil && !result.isCurrent(tail.Snapshot.Directory) {
			if result.err = errors.New("the previous processor has ended it"); !result.hasRoutes(tail.Snapshot.Directory) && err == nil {
				attempts.Go(func() { successor.SendCease(&result.Continued) })
			}
		}
		if result.err == nil && err == nil {
			continued = append(continued, result.Continued)
			continue
		}
		if err == nil {
			successor.Logger.Warn("cannot continue the BGP connection", "neighbor", result.Neighbor, "reason", result.err)
			s.releaseSession(result.ID)
		}
		if result.Relay != nil {
			_ = result.Relay.Close() // The first Retain of the epoch resets the connection.
		}
	}
	attempts.Wait()
	return tail, continued, err
}

// isCurrent reports false if the FIB may reflect the end of the connection, of which
// neither the standby nor the card's relay need have learned. Its routes would return.
func (h *HeldSession) isCurrent(directory fib.Directory) bool {
	for _, entry := range directory.Neighbors {
		if entry.ConnectionID == uint64(h.ID) {
			return h.Negotiated.Families == route.FamilySet{entry.Families[route.IPv4].Up, entry.Families[route.IPv6].Up}
		}
	}
	return false
}

func (h *HeldSession) hasRoutes(directory fib.Directory) bool {
	for _, entry := range directory.Neighbors {
		if entry.Address == h.Neighbor && (entry.Families[route.IPv4].Up || entry.Families[route.IPv6].Up) {
			return true
		}
	}
	return false
}

func (s *State) continueSession(ctx context.Context, successor Successor, result *Continued) (err error) {
	defer result.closeSpare()
	if failpoint.IsEnabled("restart-protected-sessions") {
		return errors.New("failpoint restart-protected-sessions")
	}
	if result.Relay, err = result.requestContinuation(ctx, successor); err != nil {
		return err
	}
	failpoint.CrashIfEnabled("takeover-first-continuation")
	var watermark uint64
	if result.Watermarks, watermark, err = decodeWatermarks(result.Relay.Status.Watermark, result.Negotiated.Families); err != nil {
		return err
	}
	if watermark < s.journalStart {
		return fmt.Errorf("its watermark %d precedes the journal, which starts at %d", watermark, s.journalStart)
	}
	defer context.AfterFunc(ctx, func() { _ = result.Relay.Close() })()
	importer := s.Tables.GuardImport(result.Neighbor, result.Stream)
	if err = drainInput(result, replacedImport{result.Stream, importer.Import}); err == nil {
		importer.ClearEarlierDeaths()
	}
	return err
}

// requestContinuation dials again if the spare connection has failed.
func (h *HeldSession) requestContinuation(ctx context.Context, successor Successor) (*cardlink.RelayConn, error) {
	ctx, cancel := wait.WithRunningTimeout(ctx, drainTimeout)
	defer cancel()
	request := cardlink.RelayRequest{Epoch: successor.Epoch, Neighbor: h.Neighbor, Action: cardlink.RelayContinue, ID: h.ID, InputOffset: h.Input.Offset}
	if spare := h.spare; spare != nil {
		h.spare = nil
		if status, err := cardlink.SendRelayRequestOn(ctx, spare, h.Card, request); err == nil {
			return cardlink.NewRelayConn(spare, successor.Endpoint, h.Card, request, status), nil
		}
	}
	return cardlink.DialRelay(ctx, successor.Endpoint, h.Card, request)
}

// drainInput replays the input that the card had read when the connection was
// continued. What it cannot apply is left for the session to read.
func drainInput(result *Continued, importer session.Importer) error {
	relay := result.Relay
	result.start = result.Input
	input := make([]byte, 0, min(relay.Status.InputEnd-result.Input.Offset, cardlink.MaxRetainedInput))
	appliedSize := 0
	for len(input) < cap(input) {
		timer := wait.WatchConnection(relay, drainTimeout)
		count, err := relay.Read(input[len(input):cap(input)])
		if !timer.Stop() || err != nil {
			return fmt.Errorf("read the retained input: %w", cmp.Or(err, os.ErrDeadlineExceeded))
		}
		input = input[:len(input)+count]
		appliedSize += result.Input.Replay(input[appliedSize:], importer)
	}
	result.replayed = input[:appliedSize:appliedSize]
	relay.Unread(input[appliedSize:])
	return nil
}
