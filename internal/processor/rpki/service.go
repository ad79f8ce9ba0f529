package rpki

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/route"
)

// Options configure a Service.
type Options struct {
	// StateDirectory holds the file of records.
	StateDirectory string
	Logger         *slog.Logger
	// Dial connects to a cache.
	Dial func(ctx context.Context, cache netip.AddrPort) (net.Conn, error)
}

// Service holds the records of one processor in either role. It is safe for concurrent use.
type Service struct {
	path   string
	logger *slog.Logger
	dial   func(ctx context.Context, cache netip.AddrPort) (net.Conn, error)

	// updateSemaphore serializes the replacements of current, from their computation on.
	updateSemaphore chan struct{}
	// applyMutex guards apply. It is held from each change of current or caches until the RIB has the resulting table.
	applyMutex sync.Mutex
	apply      func(*Table)
	current    atomic.Pointer[snapshot]
	// applied has those records of current that belong to caches.
	applied atomic.Pointer[Table]

	// mutex guards the remaining fields. changed is closed and replaced after each change of caches, latest or sinks.
	mutex   sync.Mutex
	changed chan struct{}
	caches  []netip.AddrPort
	// latest is current, or the snapshot that will replace it once the sinks hold it.
	latest *snapshot
	sinks  map[*sink]bool
	// epochContext and clients are nil unless this processor is active.
	epochContext context.Context
	clients      map[netip.AddrPort]*client
}

// NewService loads the stored records. It logs and ignores a damaged file, because the caches replace it.
func NewService(options Options) *Service {
	s := &Service{
		path: filepath.Join(options.StateDirectory, FileName), logger: options.Logger, dial: options.Dial,
		apply: func(*Table) {}, changed: make(chan struct{}), sinks: map[*sink]bool{}, updateSemaphore: make(chan struct{}, 1),
	}
	s.latest = s.loadFile()
	s.current.Store(s.latest)
	s.applied.Store(new(Table))
	return s
}

// edit calls change with the mutex held, and wakes every waiter.
func (s *Service) edit(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
}

// waitUntil calls isDone with the mutex held, and reports false if ctx ends first.
func (s *Service) waitUntil(ctx context.Context, isDone func() bool) bool {
	for {
		s.mutex.Lock()
		isSatisfied, changed := isDone(), s.changed
		s.mutex.Unlock()
		if isSatisfied {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// Configure sets the caches of a revision. commit must give the attached RIB the table and that revision's policies in one step.
func (s *Service) Configure(caches []netip.AddrPort, commit func(*Table)) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	if !slices.Equal(caches, s.getCaches()) {
		s.edit(func() { s.caches = caches })
		s.applied.Store(s.current.Load().selectRecords(caches).table)
	}
	commit(s.GetTable())
}

func (s *Service) getCaches() []netip.AddrPort {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.caches
}

// Attach calls apply with the current table, and then with each later one until the next call.
func (s *Service) Attach(apply func(*Table)) {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.apply = apply
	apply(s.GetTable())
}

// GetTable returns the records that routes follow.
func (s *Service) GetTable() *Table { return s.applied.Load() }

// update replaces the snapshot with the result of compute, unless the role that ctx stands for has ended.
func (s *Service) update(ctx context.Context, compute func(*snapshot) (*snapshot, error)) error {
	select {
	case s.updateSemaphore <- struct{}{}:
		defer func() { <-s.updateSemaphore }()
	case <-ctx.Done():
		return ctx.Err()
	}
	previous := s.current.Load()
	next, err := compute(previous)
	if err != nil || next == previous {
		return err
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	s.distribute(ctx, next)
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.current.Store(next)
	s.applied.Store(next.selectRecords(s.getCaches()).table)
	s.apply(s.GetTable())
	return nil
}

func (s *Service) applyResponse(ctx context.Context, received *response) error {
	return s.update(ctx, func(current *snapshot) (*snapshot, error) {
		caches := s.getCaches()
		if !slices.Contains(caches, received.Cache) {
			return current, nil
		}
		return current.applyResponse(received, caches)
	})
}

// prune returns the next time at which records expire, or the zero time.
func (s *Service) prune(ctx context.Context) (expiryTime time.Time) {
	_ = s.update(ctx, func(current *snapshot) (*snapshot, error) { // It fails only when ctx has ended.
		next := current.removeExpired(time.Now()).selectRecords(s.getCaches())
		for slot, version := range current.slots {
			if next.slots[slot] != version {
				s.logger.Warn("the records of an RPKI cache have expired or are no longer configured", "cache", version.Cache)
			}
			expiryTime = wait.GetEarlierDeadline(expiryTime, next.slots[slot].ExpiryTime)
		}
		return next, nil
	})
	return expiryTime
}

// maxConnectionDelay bounds the time for which a successor that has records leaves the CPUs to its recovery.
const maxConnectionDelay = 10 * time.Second

// RunActive follows the caches and serves the standby until ctx ends. settled is closed when the takeover no longer needs the CPUs.
func (s *Service) RunActive(ctx context.Context, settled <-chan struct{}) {
	s.edit(func() { s.epochContext, s.clients = ctx, map[netip.AddrPort]*client{} })
	defer s.edit(func() { s.epochContext, s.clients = nil, nil })
	if !s.prune(ctx).IsZero() {
		select {
		case <-settled:
		case <-time.After(maxConnectionDelay):
		case <-ctx.Done():
		}
	}
	var running sync.WaitGroup
	defer running.Wait()
	for ctx.Err() == nil {
		s.mutex.Lock()
		changed := s.changed
		s.adjustClients(ctx, &running)
		s.mutex.Unlock()
		var expired <-chan time.Time
		if expiryTime := s.prune(ctx); !expiryTime.IsZero() {
			expired = time.After(time.Until(expiryTime))
		}
		select {
		case <-changed:
		case <-expired:
		case <-ctx.Done():
		}
	}
}

// adjustClients needs the mutex.
func (s *Service) adjustClients(ctx context.Context, running *sync.WaitGroup) {
	for cache, existing := range s.clients {
		if !slices.Contains(s.caches, cache) {
			existing.stop()
			delete(s.clients, cache)
		}
	}
	for _, cache := range s.caches {
		if s.clients[cache] == nil {
			clientContext, stop := context.WithCancel(ctx)
			added := &client{service: s, cache: cache, stop: stop, status: ConnectionStatus{State: StateConnecting}}
			s.clients[cache] = added
			running.Go(func() { added.run(clientContext) })
		}
	}
}

// Status describes the records and the configured caches.
type Status struct {
	RecordCounts [route.FamilyCount]int
	Caches       []CacheStatus
}

// CacheStatus describes one cache. Its Version has only the address while the router holds no data of it.
type CacheStatus struct {
	Version
	ConnectionStatus
	RecordCount int
}

// GetStatus does not wait for an update.
func (s *Service) GetStatus() Status {
	current := s.current.Load()
	status := Status{RecordCounts: current.table.counts}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cache := range s.caches {
		described := CacheStatus{Version: Version{Cache: cache}, ConnectionStatus: ConnectionStatus{State: StateConnecting}}
		if slot := current.findSlot(cache); slot >= 0 {
			described.Version, described.RecordCount = current.slots[slot], current.table.slotCounts[slot]
		}
		if running := s.clients[cache]; running != nil {
			described.ConnectionStatus = running.getStatus()
		}
		status.Caches = append(status.Caches, described)
	}
	return status
}

// FindRecords calls visit for each record that covers prefix, the longest first, with the caches that have it.
func (s *Service) FindRecords(prefix route.Prefix, visit func(record *Record, caches []netip.AddrPort)) {
	current := s.current.Load()
	for record := range current.table.IterateCovering(prefix) {
		var caches []netip.AddrPort
		for slot, version := range current.slots {
			if record.Value.cacheMask>>slot&1 != 0 {
				caches = append(caches, version.Cache)
			}
		}
		visit(record, caches)
	}
}
