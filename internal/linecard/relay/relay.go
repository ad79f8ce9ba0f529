// Package relay terminates the BGP TCP connections of one line card and relays
// them to the active processor, over one fabric connection each.
//
//	neighbor <--- TCP (MD5, TTL security, pacing) ---> card <--- fabric ---> processor
//
// Input passes as bytes. Output is accepted in whole messages, so the card can
// add a KEEPALIVE or a NOTIFICATION, and another processor can carry on.
//
// The card retains the input that the standby lacks, even after the end of a connection. Such a
// connection is protected unless the processor says otherwise. Every connection waits for a silent processor to return. Once that
// is fenced or has closed the relay, a protected connection waits for a successor to
// continue it. Any other is reset, which the neighbor sees as the start of a graceful
// restart. A connection that arrives while no processor is active is held for the next.
//
// A live processor whose fabric connection has merely broken resumes the relay on a new one.
//
// Each connection has one goroutine for its input, one for the output of each
// processor, and one for late KEEPALIVEs.
package relay

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/bandwidth"
	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/collector"
)

// shutdownTimeout bounds the wait for the neighbors to read the Cease of Close.
const shutdownTimeout = 500 * time.Millisecond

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
	// SettingsHash is config.Router.HashSessionSettings, or 0 if unknown. A live processor applies a change itself.
	SettingsHash uint64
	// DeviceIndex names the only device on which the neighbor's segments may arrive, or is 0 for any.
	DeviceIndex int
	// IsLoopback is set if the neighbor has an Anchor instead of a port. That is 0 while none is known.
	IsLoopback bool
	Anchor     fabric.Member
}

// isCompatible reports whether a connection that was opened with n's settings
// may continue under other's.
func (n Neighbor) isCompatible(other Neighbor) bool {
	n.BytesPerSecond, n.SettingsHash = other.BytesPerSecond, other.SettingsHash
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
	startTime     time.Time
	endpoint      *fabric.Endpoint
	logger        *slog.Logger
	rejectedCount atomic.Uint64
	// revocationCount counts the goroutines that may yet revoke the routes of a neighbor.
	revocationCount atomic.Int32
	inputClock      inputClock
	isLiveElsewhere atomic.Bool
	succession      atomic.Pointer[succession]
	lastInputTime   atomic.Pointer[time.Time]
	inputBandwidth  bandwidth.Limiter
	releaser        collector.Releaser
	// listRemovals may be nil.
	listRemovals ListRemovalsFunc

	// mutex guards the fields below. It is never held while waiting for a peer.
	mutex     sync.Mutex
	term      *term
	neighbors map[netip.Addr]Neighbor
	// anchoredElsewhere holds the loopback neighbors that neighbors lacks.
	anchoredElsewhere map[netip.Addr]bool
	// handoffs is nil unless the card is an anchor.
	handoffs  net.Listener
	histories map[netip.Addr]*neighborHistory
	// changed is closed and replaced when term or neighbors changes, or a connection ends.
	changed   chan struct{}
	listeners map[netip.AddrPort]*listener
	// held has each neighbor's latest connection that no processor has taken yet.
	held        map[netip.Addr]*heldConnection
	connections map[cardlink.ConnectionID]*connection
	// ended has the former connections whose input the standby still lacks.
	ended map[cardlink.ConnectionID]*connection
}

// New returns a relay without neighbors or a processor. The caller registers
// Serve as the handler of fabric.ServiceRelay on endpoint.
func New(endpoint *fabric.Endpoint, logger *slog.Logger) *Relay {
	r := &Relay{
		endpoint:       endpoint,
		logger:         logger,
		startTime:      time.Now(),
		inputBandwidth: bandwidth.NewLimiter(),
		term:           newTerm(fabric.Epoch{}, false),
		changed:        make(chan struct{}),
		listeners:      map[netip.AddrPort]*listener{},
		histories:      map[netip.Addr]*neighborHistory{},
		held:           map[netip.Addr]*heldConnection{},
		connections:    map[cardlink.ConnectionID]*connection{},
		ended:          map[cardlink.ConnectionID]*connection{},
	}
	r.succession.Store(&succession{})
	return r
}

// SetEpoch names the highest granted epoch and tells whether its processor is
// live. When it returns, no further message of another epoch is accepted.
func (r *Relay) SetEpoch(epoch fabric.Epoch, isLive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if epoch == r.term.epoch && isLive == r.term.isLive {
		return
	}
	r.term.cancel()
	r.term = newTerm(epoch, isLive)
	r.editSuccession(func(edited *succession) { edited.epoch, edited.isLive = epoch, isLive })
	for _, connection := range r.connections {
		connection.applyTerm(epoch, isLive)
	}
	r.announceChange()
}

func (r *Relay) announceChange() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// SetNeighbors replaces the card's neighbors, and the loopback neighbors of all cards. The connections of a neighbor
// whose transport is unchanged continue. An endpoint that cannot be opened is
// named in the error, and the next call tries it again.
func (r *Relay) SetNeighbors(neighbors []Neighbor) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.neighbors, r.anchoredElsewhere = make(map[netip.Addr]Neighbor, len(neighbors)), map[netip.Addr]bool{}
	for _, neighbor := range neighbors {
		if r.isAnchoredElsewhere(neighbor) {
			r.anchoredElsewhere[neighbor.Address] = true
		} else {
			r.neighbors[neighbor.Address] = neighbor
		}
	}
	maps.DeleteFunc(r.histories, func(address netip.Addr, _ *neighborHistory) bool { return r.neighbors[address] == Neighbor{} })
	r.announceChange()

	for address, held := range r.held {
		if !held.neighbor.isCompatible(r.neighbors[address]) {
			held.cancel()
		}
	}
	err := errors.Join(r.updateListeners(neighbors), r.updateHandoffListener())
	for _, connection := range r.connections {
		if r.anchoredElsewhere[connection.neighbor.Address] {
			connection.release()
		} else {
			err = errors.Join(err, r.reconfigure(connection))
		}
	}
	return err
}

// GetRejectedCount returns the number of requests refused for their epoch.
func (r *Relay) GetRejectedCount() uint64 {
	return r.rejectedCount.Load()
}

// Close closes all listeners and connections. The neighbors of its ports get a Cease,
// because the card no longer forwards and they must not retain its routes.
func (r *Relay) Close() error {
	r.mutex.Lock()
	connections := slices.Collect(maps.Values(r.connections))
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	for _, c := range connections {
		if c.neighbor.IsLoopback {
			c.release()
		} else {
			go c.terminate(c.getShutdownNotification())
		}
	}
	for _, c := range connections {
		select {
		case <-c.ctx.Done():
		case <-ctx.Done():
			c.abandon()
		}
	}
	r.SetEpoch(fabric.Epoch{}, false)
	return r.SetNeighbors(nil)
}
