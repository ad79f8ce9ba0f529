package replication

import (
	"bufio"
	"context"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/importguard"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/route"
)

// redialInterval separates the attempts to reach the active processor.
const redialInterval = 20 * time.Millisecond

// Tables are a standby's RIB with the config that it runs.
type Tables interface {
	GetRIB() *rib.RIB
	ApplyLayout(Layout) error
	// KeepRevisions states that a promotion may need the export rules of each revision from first on.
	KeepRevisions(first uint64)
	// FindRoutes returns nil for an address that the layout lacks.
	FindRoutes(neighbor netip.Addr) *rib.Neighbor
	// GuardImport returns the importer of stream for UPDATEs that no processor has survived yet.
	GuardImport(neighbor netip.Addr, stream *rib.Stream) *importguard.Importer
}

// State is what a standby holds.
type State struct {
	Tables Tables
	Mirror cardlink.Mirror
	// isUsable is set from the first whole batch until one cannot be applied.
	isUsable bool
	// demoted is nil unless the tables are those of this processor's own epoch. It has
	// their established connections until the first stream.
	demoted map[cardlink.ConnectionID]*rib.Neighbor
	// These two are from the last position.
	journalStart, exportRevision uint64
	// changes is the working memory of mirrorBatches.
	changes []route.Change
	// neighbors and logs have the same values.
	neighbors map[netip.Addr]*HeldNeighbor
	logs      map[LogID]*HeldNeighbor
	// retained is set by TakeOver.
	retained []Retained
}

// Standby is a standby processor's end of replication. Its methods must not overlap.
type Standby struct {
	Endpoint *fabric.Endpoint
	Logger   *slog.Logger
	// NewTables returns empty tables in the standby role.
	NewTables func() Tables
	// GetFatalNeighbor, unless nil, returns what the active processor is told of a fatal UPDATE.
	GetFatalNeighbor func() netip.Addr
	OnCopy           CopyObserver

	// state is nil before the first stream.
	state *State
}

// Follow applies the stream of the processor of epoch until ctx ends. It keeps
// what it holds after a stream has ended, until another one starts.
func (s *Standby) Follow(ctx context.Context, epoch fabric.Epoch) {
	var retryDelay time.Duration
	for {
		startTime := time.Now()
		hasStarted, err := s.followStream(ctx, epoch)
		delay := redialInterval
		if hasStarted && ctx.Err() == nil {
			// A stream may start with a copy of every table.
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

// PrepareTakeover calls PreparePromotion on the tables that a takeover would use.
func (s *Standby) PrepareTakeover() {
	if s.state != nil && s.state.isUsable {
		s.state.Tables.GetRIB().PreparePromotion()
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

// Keep makes tables, whose RIB has been demoted, those of the standby. routes has
// the connections that were established until the end of the epoch.
func (s *Standby) Keep(tables Tables, routes map[cardlink.ConnectionID]*rib.Neighbor) {
	s.Discard()
	s.state = newState(tables)
	s.state.demoted = routes
}

func newState(tables Tables) *State {
	return &State{
		Tables: tables, Mirror: cardlink.Mirror{Replica: fib.NewReplica()},
		neighbors: map[netip.Addr]*HeldNeighbor{}, logs: map[LogID]*HeldNeighbor{},
	}
}

// Discard frees what the standby holds.
func (s *Standby) Discard() {
	if s.state != nil {
		for _, held := range s.state.neighbors {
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

func (s *Standby) followStream(ctx context.Context, epoch fabric.Epoch) (hasStarted bool, err error) {
	epochEnd := ctx.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sent := request{Epoch: epoch}
	if s.GetFatalNeighbor != nil {
		sent.FatalNeighbor = s.GetFatalNeighbor()
	}
	isResumable := s.state != nil && (s.state.demoted != nil || s.state.isUsable && s.state.Mirror.Position.Epoch == epoch)
	if isResumable {
		s.state.describeTables(&sent)
	}
	connection, err := s.dial(ctx, sent)
	if err != nil {
		return false, err
	}
	var started start
	if err := fabric.ReadJSONFrame(connection, frameStart, &started); err != nil {
		return false, err
	}
	if !isResumable || !started.KeepsTables {
		s.Discard()
		s.state = newState(s.NewTables())
		s.state.Tables.GetRIB().Prefault(started.TableBytes)
		for _, family := range route.Families {
			s.state.Tables.GetRIB().ReservePrefixes(family, started.PrefixCounts[family])
		}
	}
	s.state.Mirror.Position.Epoch = epoch
	s.state.Tables.GetRIB().SetFollowedEpochEnd(epochEnd)
	stream := follower{standby: s, State: s.state, epoch: epoch, connection: connection, reader: bufio.NewReaderSize(connection, streamBufferSize)}
	stream.reportsProgress = started.AcceptsProgress
	stream.resumeLogs(ctx, started)
	return true, stream.run(ctx)
}

// describeTables adds what the state holds to a request that resumes it.
func (s *State) describeTables(sent *request) {
	if s.demoted != nil {
		sent.Sessions = slices.Collect(maps.Keys(s.demoted))
		return
	}
	sent.Mirror = &position{Sequence: s.Mirror.Position.Sequence, JournalStart: s.journalStart}
	for id, held := range s.logs {
		if !held.isDamaged {
			sent.Logs = append(sent.Logs, id)
		}
	}
}
