package replication

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net/netip"
	"sync"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// Continued is an established connection that a successor has taken over.
type Continued struct {
	*HeldNeighbor
	Relay      *cardlink.RelayConn
	Watermarks Watermarks
	// IsLate is set if Watermarks are an assumption. ConfirmWatermarks must then precede the export.
	IsLate bool
	// NeedsKeepalive is set if the neighbor has been sent no UPDATE, and so may lack the handshake's KEEPALIVE too.
	NeedsKeepalive bool
	// LateInput is nil if the paths reflect all of the input that the card had read.
	LateInput    *rib.LateInput
	continuation *cardlink.Continuation
	state        *State
	// incompleteFamilies accompanies LateInput, and is that of the logReplay.
	incompleteFamilies route.FamilySet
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
	// IsNonstop allows connections to continue.
	IsNonstop bool
}

// logReplay applies the part of one neighbor's log that the cards hold.
type logReplay struct {
	Successor
	state *State
	// cardContexts has an element for each card, which ends if that card is late.
	cardContexts []context.Context
	Retained
	// isRemoved is set if the layout has removed the neighbor. Its connection continues only to get its Cease.
	isRemoved bool
	// continued is the attempt to continue the established connection, and continuationError its result.
	continued         Continued
	continuationError error
	// hasInput is set if the paths reflect all of that connection's input that the previous processor may have read.
	hasInput bool
	// incompleteFamilies holds those whose stale paths may lack input of a connection that has ended.
	incompleteFamilies route.FamilySet
}

var (
	errNotAttempted = errors.New("it is not protected")
	errLogIsGone    = errors.New("the cards lack part of the neighbor's log")
)

// TakeOver brings the state up to what the cards hold: the FIB, and each neighbor's log.
// The neighbors without a continued session leave their paths to ListRetained.
// After an error no connection continues, and the state is unusable.
func (s *State) TakeOver(ctx context.Context, successor Successor) (cardlink.Tail, []Continued, error) {
	cardCount := successor.Endpoint.MemberCount() - fabric.ProcessorCount
	cardContexts, cancelCards := make([]context.Context, cardCount), make([]context.CancelFunc, cardCount)
	for slot := range cardCount {
		cardContexts[slot], cancelCards[slot] = context.WithCancel(ctx)
		defer cancelCards[slot]()
	}
	// The input of the connection that the standby knows comes first in any log, so it need not wait for the records.
	var tasks sync.WaitGroup
	var replays []*logReplay
	for _, held := range s.neighbors {
		replay := &logReplay{Successor: successor, state: s, cardContexts: cardContexts, Retained: Retained{HeldNeighbor: held}}
		replay.isRemoved = held.Routes != s.Tables.FindRoutes(held.Neighbor)
		replays = append(replays, replay)
		if held.Stream != nil {
			tasks.Go(func() { replay.readConnection(true) })
		}
	}

	tail, err := successor.Programmer.ReadTail(s.Mirror)
	if err == nil {
		s.Tables.GetRIB().SetInstalledNextHops(successor.Programmer.GetDynamicNextHops().List())
		err = s.mirrorBatches(tail.Batches)
	}
	for slot, cancel := range cancelCards {
		if err != nil || !tail.FencedCards.Contains(fabric.CardMember(slot)) {
			cancel()
		}
	}
	tasks.Wait()
	if err != nil {
		for _, replay := range replays {
			replay.abandonContinuation()
		}
		return tail, nil, err
	}

	logs := map[netip.Addr]fib.PathLog{}
	for _, entry := range tail.Snapshot.Directory.Neighbors {
		logs[entry.Address] = entry.Log
		if entry.Log.Termination != "" {
			tasks.Go(func() { successor.finishTermination(cardContexts, entry) })
		}
	}
	for _, replay := range replays {
		missed, isComplete := replay.listMissedRecords(logs[replay.Neighbor])
		replay.lacksRecords = !isComplete || replay.isDamaged
		if !replay.lacksRecords && (len(missed) > 0 || replay.ID != 0 && !replay.IsEstablished) {
			tasks.Go(func() { replay.applyMissedRecords(missed) })
		}
	}
	tasks.Wait()

	var continued []Continued
	for _, replay := range replays {
		if replay.finish() {
			continued = append(continued, replay.continued)
		} else {
			s.retained = append(s.retained, replay.Retained)
		}
	}
	return tail, continued, nil
}

// applyMissedRecords applies records with the input between them, and continues the last connection if it is open.
func (r *logReplay) applyMissedRecords(records []Record) {
	for index, record := range records {
		later := records[index+1:]
		if record.Kind == recordClose && r.IsEstablished {
			r.closeConnection(record, later)
		}
		if r.isRemoved {
			r.applyConnectionRecord(record)
		} else {
			r.applyRecord(record)
		}
		// The input of a session that is down may be over a limit, or fatal.
		if record.Kind == recordEstablish && !flushesFamilies(later, r.Negotiated.Families) {
			r.readConnection(!hasClose(later))
		}
	}
	if r.ID != 0 && !r.IsEstablished && r.IsNonstop {
		r.continueHandshake()
	}
}

// closeConnection precedes record, which closes the established connection, and the later records.
func (r *logReplay) closeConnection(record Record, later []Record) {
	if hasInput := r.hasInput || record.InputOffset != 0 && r.Input.Offset >= record.InputOffset; !hasInput {
		r.isCardLate = r.isCardLate || errors.Is(r.continuationError, cardlink.ErrCardIsLate)
		for family, isNegotiated := range r.Negotiated.Families {
			r.incompleteFamilies[family] = r.incompleteFamilies[family] || isNegotiated
		}
	}
	r.abandonContinuation()
	r.incompleteFamilies = excludeFamilies(r.incompleteFamilies, later, RecordFlush, RecordFlushReceived, RecordSweepStale)
	r.lacksInput, r.wasOpen = r.incompleteFamilies != route.FamilySet{}, false
}

// finish reports whether the established connection continues.
func (r *logReplay) finish() (isContinued bool) {
	if !r.IsEstablished || r.Stream == nil {
		return false
	}
	err := errLogIsGone
	// The prefixes that depend on a late card are frozen in any case, and can stay so until the neighbor resends them.
	if !r.lacksRecords && (!r.lacksInput || errors.Is(r.continuationError, cardlink.ErrCardIsLate)) {
		r.continued.incompleteFamilies = r.incompleteFamilies
		err = r.state.admitContinuation(r.Successor, &r.continued, r.continuationError)
	}
	if err == nil {
		return true
	}
	if r.IsNonstop {
		r.Logger.Warn("cannot continue the BGP connection", "neighbor", r.Neighbor, "reason", err)
	}
	r.isCardLate = r.isCardLate || errors.Is(r.continuationError, cardlink.ErrCardIsLate)
	r.abandonContinuation()
	r.closeStream()
	r.lacksInput = r.lacksInput || !r.hasInput
	return false
}

func (r *logReplay) abandonContinuation() {
	if r.continued.Relay != nil {
		_ = r.continued.Relay.Close() // The first Retain of the epoch resets the connection.
	}
	r.continued, r.continuationError = Continued{}, errNotAttempted
}

// finishTermination sends the NOTIFICATION that the previous processor may not have passed to the card.
// A mere reset would let the neighbor retain the routes.
func (s Successor) finishTermination(cardContexts []context.Context, entry fib.Neighbor) {
	var pending termination
	err := json.Unmarshal([]byte(entry.Log.Termination), &pending)
	if slot := int(pending.Card) - fabric.ProcessorCount; err == nil && slot >= 0 && slot < len(cardContexts) {
		ctx, cancel := wait.WithRunningTimeout(cardContexts[slot], lateTimeout)
		defer cancel()
		_, err = cardlink.CallRelay(ctx, s.Endpoint, pending.Card, cardlink.RelayRequest{
			Epoch: s.Epoch, Neighbor: entry.Address, Action: cardlink.RelayTerminate, ID: pending.ID, Notification: pending.Notification,
		})
	}
	s.Logger.Info("the takeover finishes the reset of a session", "neighbor", entry.Address, "error", err)
}
