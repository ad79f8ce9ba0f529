// Package relay terminates the BGP TCP connections of one line card and relays
// their bytes to the active processor, over one fabric connection each.
//
//	neighbor <--- TCP (MD5, TTL security, pacing) ---> card <--- fabric ---> processor
//
// The relay never parses or writes a BGP message. Each relayed connection
// belongs to one epoch. When the card loses that epoch's processor or grants a
// newer epoch, the relay resets the connection, which the neighbor sees as the
// start of a graceful restart, and a fenced processor can reach it no more. A
// connection that arrives while no processor is active is held for the next.
package relay

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"

	"nsfr/internal/chassis/bandwidth"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
)

// Neighbor holds the transport settings of a BGP session.
type Neighbor struct {
	Address   netip.Addr
	Transport config.Transport
	// Password is the TCP MD5 key (RFC 2385), or empty.
	Password string
	// TTLSecurity drops segments that have crossed a router (RFC 5082).
	TTLSecurity bool
	// BytesPerSecond paces what is sent to the neighbor. 0 is unlimited.
	BytesPerSecond int
}

// isCompatible reports whether a connection that was opened with n's settings
// may continue under other's.
func (n Neighbor) isCompatible(other Neighbor) bool {
	n.BytesPerSecond = other.BytesPerSecond
	return n == other
}

// term is a period in which the card's epoch and its liveness do not change.
type term struct {
	epoch  fabric.Epoch
	isLive bool
	// ctx is canceled when the term ends.
	ctx    context.Context
	cancel context.CancelFunc
}

func newTerm(epoch fabric.Epoch, isLive bool) *term {
	ctx, cancel := context.WithCancel(context.Background())
	return &term{epoch: epoch, isLive: isLive, ctx: ctx, cancel: cancel}
}

// Relay serves the BGP connections of a card. It is safe for concurrent use.
type Relay struct {
	endpoint       *fabric.Endpoint
	logger         *slog.Logger
	rejectedCount  atomic.Uint64
	inputDelay     atomic.Int64
	inputBandwidth bandwidth.Limiter

	// mutex guards the fields below. It is never held while waiting for a peer.
	mutex     sync.Mutex
	term      *term
	neighbors map[netip.Addr]Neighbor
	// reconfigured is closed and replaced when neighbors changes.
	reconfigured chan struct{}
	listeners    map[netip.AddrPort]*listener
	// held has each neighbor's latest connection that no processor has taken yet.
	held        map[netip.Addr]*heldConnection
	connections map[*connection]struct{}
}

// New returns a relay without neighbors or a processor. The caller registers
// Serve as the handler of fabric.ServiceRelay on endpoint.
func New(endpoint *fabric.Endpoint, logger *slog.Logger) *Relay {
	return &Relay{
		endpoint:       endpoint,
		logger:         logger,
		inputBandwidth: bandwidth.NewLimiter(),
		term:           newTerm(fabric.Epoch{}, false),
		reconfigured:   make(chan struct{}),
		listeners:      map[netip.AddrPort]*listener{},
		held:           map[netip.Addr]*heldConnection{},
		connections:    map[*connection]struct{}{},
	}
}

// SetEpoch names the highest granted epoch and tells whether its processor is
// live. When it returns, no byte of another processor can reach a neighbor.
func (r *Relay) SetEpoch(epoch fabric.Epoch, isLive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if epoch == r.term.epoch && isLive == r.term.isLive {
		return
	}
	r.term.cancel()
	r.term = newTerm(epoch, isLive)
	for connection := range r.connections {
		connection.abort()
	}
	clear(r.connections)
}

// SetNeighbors replaces the card's neighbors. The connections of a neighbor
// whose transport is unchanged continue. An endpoint that cannot be opened is
// named in the error, and the next call tries it again.
func (r *Relay) SetNeighbors(neighbors []Neighbor) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.neighbors = make(map[netip.Addr]Neighbor, len(neighbors))
	for _, neighbor := range neighbors {
		r.neighbors[neighbor.Address] = neighbor
	}
	close(r.reconfigured)
	r.reconfigured = make(chan struct{})

	for address, held := range r.held {
		if !held.neighbor.isCompatible(r.neighbors[address]) {
			held.cancel()
		}
	}
	err := r.updateListeners(neighbors)
	for connection := range r.connections {
		err = errors.Join(err, r.reconfigure(connection))
	}
	return err
}

// GetRejectedCount returns the number of requests refused for their epoch.
func (r *Relay) GetRejectedCount() uint64 {
	return r.rejectedCount.Load()
}

// Close closes all listeners and connections.
func (r *Relay) Close() error {
	r.SetEpoch(fabric.Epoch{}, false)
	return r.SetNeighbors(nil)
}
