package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/tcp"
)

// refusalTimeout is how long a held connection waits for the end of a term in
// which its handover failed. A crashed processor refuses connections a moment
// before the card learns of the crash.
const refusalTimeout = time.Second

var (
	errUnknownSource = errors.New("no single neighbor has this source address")
	errDropped       = errors.New("the processor has dropped the connection in its handshake")
	errAbandoned     = errors.New("the neighbor has closed the connection")
)

// heldConnection is an accepted or reoffered connection that no processor has taken yet.
type heldConnection struct {
	*connection
	// cancel ends the handover.
	cancel context.CancelFunc
	// isClaimed is set by whichever of serveHeld and a revocation takes the connection.
	isClaimed atomic.Bool
}

// acceptConnection starts the handover of a connection that arrived at source.
// It replaces the neighbor's earlier held connection, which bounds their number.
func (r *Relay) acceptConnection(source *listener, neighborSide tcp.Conn) (Neighbor, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	remote, _ := neighborSide.RemoteAddr().(*net.TCPAddr)
	neighbor, found := source.findNeighbor(getEndpoint(remote))
	if !found {
		return neighbor, errUnknownSource
	}
	if r.isAnchoredElsewhere(neighbor) {
		return neighbor, errNotAnchor
	}
	err := configureConn(neighborSide, func(s socket) error {
		return errors.Join(s.setTTLSecurity(neighbor.Transport.Local.Addr(), neighbor.TTLSecurity), s.bindToDevice(neighbor.DeviceIndex))
	})
	if err != nil {
		return neighbor, err
	}
	if earlier := r.held[neighbor.Address]; earlier != nil {
		earlier.cancel()
	}
	r.hold(newConnection(neighbor, neighborSide))
	return neighbor, nil
}

// hold requires mutex.
func (r *Relay) hold(c *connection) {
	ctx, cancel := context.WithCancel(context.Background())
	held := &heldConnection{connection: c, cancel: cancel}
	r.held[c.neighbor.Address] = held
	go r.serveHeld(ctx, held)
}

func getEndpoint(address *net.TCPAddr) netip.AddrPort {
	return netip.AddrPortFrom(address.AddrPort().Addr().Unmap(), address.AddrPort().Port())
}

func (r *Relay) serveHeld(ctx context.Context, held *heldConnection) {
	defer held.cancel()
	owner, processorSide, err := r.waitForProcessor(ctx, held)
	wasClaimed := held.isClaimed.Swap(true)
	if err == nil && !wasClaimed {
		r.startConnection(owner, held.connection, processorSide)
		return
	}
	r.mutex.Lock()
	r.forgetHeld(held.connection)
	r.mutex.Unlock()
	if err == nil {
		_ = processorSide.Close() // The processor sees a failed attempt.
	} else if !wasClaimed {
		r.logger.Debug("incoming BGP connection closed", "neighbor", held.neighbor.Address, "reason", err)
		held.close()
	}
}

// forgetHeld requires mutex.
func (r *Relay) forgetHeld(c *connection) {
	if held := r.held[c.neighbor.Address]; held != nil && held.connection == c {
		delete(r.held, c.neighbor.Address)
	}
}

// waitForProcessor offers held to the processor of each live term, until one
// accepts it, one that stays live refuses it, or ctx ends.
func (r *Relay) waitForProcessor(ctx context.Context, held *heldConnection) (*term, net.Conn, error) {
	for {
		r.mutex.Lock()
		current := r.term
		r.mutex.Unlock()

		var err error
		var processorSide net.Conn
		var refused <-chan time.Time
		if current.isLive {
			if processorSide, err = r.offerToProcessor(ctx, current, held); err == nil {
				return current, processorSide, nil
			}
			refused = time.After(refusalTimeout)
		}
		select {
		case <-current.ctx.Done():
		case <-refused:
			return nil, nil, err
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
}

func (r *Relay) offerToProcessor(ctx context.Context, current *term, held *heldConnection) (net.Conn, error) {
	// The OPEN in an abandoned connection could replace a working session.
	if !isEstablished(held.neighborSide) {
		return nil, errAbandoned
	}
	if current.epoch == held.epoch {
		return nil, errDropped
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	request := cardlink.RelayRequest{
		Epoch: current.epoch, Neighbor: held.neighbor.Address, ID: held.id, BFDFailureCount: r.getBFDFailureCount(held.neighbor.Address),
		LacksRestartBit: held.opening.lacksRestartBit(), // Nothing changes the opening of a held connection.
	}
	processorSide, _, err := cardlink.SendRelayRequest(ctx, r.endpoint, current.epoch.Holder(), request)
	return processorSide, err
}
