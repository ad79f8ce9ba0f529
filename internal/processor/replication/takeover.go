package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"sync"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

const (
	// lateTimeout ends the wait for a card that does not answer, or sends none of the retained input.
	// The session of a continued connection then reads that input like any other.
	lateTimeout = time.Second
	// drainTimeout ends the wait for the answer about a connection that does not continue.
	drainTimeout = 3 * time.Second
)

// Continued is a connection that a successor has taken over.
type Continued struct {
	*HeldSession
	Relay      *cardlink.RelayConn
	Watermarks Watermarks
	// LateInput is nil if the paths reflect all of the input that the card had read.
	LateInput    *rib.LateInput
	continuation *cardlink.Continuation
	// replayed is the input from start, which is where the standby was.
	start    session.InputState
	replayed []byte
}

// drainResult describes the replay of the input that a card has retained.
type drainResult struct {
	// isComplete is set if the paths reflect all input that the previous processor may have read.
	isComplete bool
	// wasOpen is set if the neighbor had not closed the connection when that processor was lost.
	wasOpen bool
}

// Successor holds what a standby needs to take over.
type Successor struct {
	Endpoint   *fabric.Endpoint
	Epoch      fabric.Epoch
	Programmer *cardlink.Programmer
	Logger     *slog.Logger
	// IsNonstop allows connections to continue.
	IsNonstop bool
	// SendCease ends a connection whose routes the previous processor has deleted. Its own
	// Cease may not have reached the card.
	SendCease func(*Continued)
}

// TakeOver brings the state up to what the cards hold: the FIB, and the input of
// each connection. Those that do not continue leave their paths to ListRetained.
// After an error no connection continues, and the state is unusable.
func (s *State) TakeOver(ctx context.Context, successor Successor) (cardlink.Tail, []Continued, error) {
	for id, held := range s.sessions {
		if held.Phase != PhaseSteady || !successor.IsNonstop {
			s.releaseSession(id)
		}
	}
	var attempts sync.WaitGroup
	retained, cancelReads := s.ListRetained(), map[netip.Addr]context.CancelFunc{}
	for index := range retained {
		readContext, cancel := context.WithCancel(ctx)
		defer cancel()
		cancelReads[retained[index].Neighbor] = cancel
		attempts.Go(func() { s.drainRetained(readContext, successor, &retained[index]) })
	}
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
		attempts.Go(func() {
			result.err = s.continueSession(attemptContext, successor, &result.Continued)
			if result.err != nil && !errors.Is(result.err, cardlink.ErrCardIsLate) {
				result.drained = s.replayEndedInput(attemptContext, successor, &result.Description, result.Stream)
			}
		})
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
	for index := range retained {
		if err != nil || !tail.FencedCards.Contains(retained[index].Card) {
			cancelReads[retained[index].Neighbor]()
		}
	}
	attempts.Wait()
	for _, drained := range retained {
		s.retained[drained.Neighbor] = drained
	}

	var continued []Continued
	for _, result := range results {
		if err == nil {
			result.err = s.admitLateCard(successor, &result.Continued, tail.Snapshot, result.err)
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
	request := cardlink.RelayRequest{
		Epoch: successor.Epoch, Neighbor: result.Neighbor, Action: cardlink.RelayContinue, ID: result.ID, InputOffset: result.Input.Offset,
	}
	result.continuation = successor.Programmer.ContinueRelay(result.Card, request, result.spare)
	result.Relay, result.spare, result.start = result.continuation.Relay, nil, result.Input
	ctx, cancel := wait.WithRunningTimeout(ctx, lateTimeout)
	defer cancel()
	if err := result.continuation.Wait(ctx); err != nil {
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
	importer := s.Tables.GuardImport(result.Neighbor, result.Stream)
	guarded := replacedImport{result.Stream, importer.Import}
	result.replayed, result.drained.isComplete, err = drainInput(result.Relay, &result.Input, guarded)
	switch {
	case err == nil:
		importer.ClearEarlierDeaths()
	case errors.Is(err, os.ErrDeadlineExceeded):
		result.LateInput, err = result.Routes.NewLateInput(), nil
	}
	return err
}

func (s *State) drainRetained(ctx context.Context, successor Successor, retained *Retained) {
	if retained.Phase != PhaseClosed && retained.Routes == s.Tables.FindRoutes(retained.Neighbor) {
		stream := OpenStream(retained.Routes, retained.Negotiated)
		defer stream.Close()
		retained.drained = s.replayEndedInput(ctx, successor, &retained.Description, stream)
	}
}

// replayEndedInput applies the retained input of a connection that does not continue.
func (s *State) replayEndedInput(ctx context.Context, successor Successor, description *Description, stream *rib.Stream) (result drainResult) {
	dialContext, cancel := wait.WithRunningTimeout(ctx, drainTimeout)
	defer cancel()
	relay, err := cardlink.DialRelay(dialContext, successor.Endpoint, description.Card, cardlink.RelayRequest{
		Epoch: successor.Epoch, Neighbor: description.Neighbor, Action: cardlink.RelayReadInput, ID: description.ID, InputOffset: description.Input.Offset,
	})
	if err == nil {
		defer relay.Close()
		defer context.AfterFunc(ctx, func() { _ = relay.Close() })()
		importer, state := s.Tables.GuardImport(description.Neighbor, stream), relay.Status.Inspection.State
		result.wasOpen = state == cardlink.ConnectionOpen || state == cardlink.ConnectionReset
		_, result.isComplete, err = drainInput(relay, &description.Input, replacedImport{stream, importer.Import})
		// After a connection that had ended, the fatal UPDATE may have come on the next one.
		if result.isComplete && result.wasOpen {
			importer.ClearEarlierDeaths()
		}
	}
	if err != nil {
		successor.Logger.Warn("cannot read the input that the standby lacks", "neighbor", description.Neighbor, "reason", err)
	}
	return result
}

// drainInput replays, from state, the input that the card had read when it answered. What it
// cannot apply is left for a session to read. isComplete is false if importer has refused an UPDATE.
func drainInput(relay *cardlink.RelayConn, state *session.InputState, importer session.Importer) (replayed []byte, isComplete bool, err error) {
	input := make([]byte, 0, min(relay.Status.InputEnd-state.Offset, cardlink.MaxRetainedInput))
	appliedSize, isComplete := 0, true
	checked := replacedImport{importer, func(updates []byte) error {
		err := importer.Import(updates)
		isComplete = isComplete && err == nil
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
