package replication

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// redialInterval separates the attempts to reach the active processor.
const redialInterval = 20 * time.Millisecond

// Tables are a standby's RIB with the config that it runs.
type Tables interface {
	GetRIB() *rib.RIB
	ApplyLayout(Layout) error
	// FindRoutes returns nil for an address that the layout lacks.
	FindRoutes(neighbor netip.Addr) *rib.Neighbor
	// GuardImport returns stream.Import for UPDATEs that no processor has survived yet.
	GuardImport(neighbor netip.Addr, stream *rib.Stream) func(updates []byte) error
}

// State is what a standby holds.
type State struct {
	Tables Tables
	Mirror cardlink.Mirror
	// isUsable is set from the first whole batch until one cannot be applied.
	isUsable     bool
	journalStart uint64
	sessions     map[cardlink.ConnectionID]*HeldSession
}

// HeldSession is a standby's copy of an established connection.
type HeldSession struct {
	Description
	Routes *rib.Neighbor
	Stream *rib.Stream
	// spare is nil, or an unused connection to the card, which saves a successor the handshake.
	spare net.Conn
}

// Drop deletes the session's routes.
func (h *HeldSession) Drop() {
	h.closeSpare()
	h.Stream.Close()
	for _, family := range route.Families {
		h.Routes.Flush(family)
	}
}

// replacedImport is a stream with another Import.
type replacedImport struct {
	session.Importer
	importUpdates func(updates []byte) error
}

func (r replacedImport) Import(updates []byte) error { return r.importUpdates(updates) }

func (h *HeldSession) closeSpare() {
	if h.spare != nil {
		_ = tcp.Unwrap(h.spare).Close()
		h.spare = nil
	}
}

// Standby is a standby processor's end of replication. Its methods must not overlap.
type Standby struct {
	Endpoint *fabric.Endpoint
	Logger   *slog.Logger
	// NewTables returns empty tables in the standby role.
	NewTables func() Tables

	// state is nil before the first stream.
	state *State
}

// Follow applies the stream of the processor of epoch until ctx ends. It keeps
// what it holds after a stream has ended, until another one starts.
func (s *Standby) Follow(ctx context.Context, epoch fabric.Epoch) {
	var retryDelay time.Duration
	for {
		previous, startTime := s.state, time.Now()
		err := s.followStream(ctx, epoch)
		delay := redialInterval
		if s.state != previous && ctx.Err() == nil {
			// Each stream starts with a copy of every table.
			if time.Since(startTime) > 2*maxRetryDelay {
				retryDelay = 0
			}
			retryDelay = min(max(2*retryDelay, minRetryDelay), maxRetryDelay)
			delay = retryDelay
			s.Logger.Info("replication from the active processor ended", "reason", err)
		}
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// TakeState passes what the standby holds to the caller, or returns nil.
func (s *Standby) TakeState() (state *State) {
	if s.state != nil && s.state.isUsable {
		state, s.state = s.state, nil
	}
	s.Discard()
	return state
}

// Discard frees what the standby holds.
func (s *Standby) Discard() {
	if s.state != nil {
		for _, held := range s.state.sessions {
			held.closeSpare()
		}
		s.state.Tables.GetRIB().Close()
		s.state = nil
	}
}

// dial returns a connection that closes when ctx ends.
func (s *Standby) dial(ctx context.Context, sent request) (net.Conn, error) {
	connection, err := s.Endpoint.Dial(ctx, sent.Epoch.Holder(), fabric.ServiceReplication)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { tcp.Unwrap(connection).Close() })
	return connection, fabric.WriteJSONFrame(connection, frameRequest, sent)
}

func (s *Standby) followStream(ctx context.Context, epoch fabric.Epoch) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, err := s.dial(ctx, request{Epoch: epoch})
	if err != nil {
		return err
	}
	var started start
	if err := fabric.ReadJSONFrame(connection, frameStart, &started); err != nil {
		return err
	}
	s.Discard()
	s.state = &State{
		Tables: s.NewTables(), Mirror: cardlink.Mirror{Replica: fib.NewReplica(), Position: fib.Position{Epoch: epoch}},
		sessions: map[cardlink.ConnectionID]*HeldSession{},
	}
	s.state.Tables.GetRIB().Prefault(started.TableBytes)
	stream := follower{standby: s, State: s.state, epoch: epoch, connection: connection, reader: bufio.NewReaderSize(connection, streamBufferSize)}
	if err = stream.run(ctx); errors.Is(err, errDisabled) {
		s.Discard()
	}
	return err
}
