package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
)

// dialTimeout ends an attempt before the kernel's SYN backoff grows long.
const dialTimeout = 5 * time.Second

var errIncomingHeld = errors.New("the neighbor's own connection is being handed to the processor")

// serveOpen dials the neighbor that the processor asks for. The dial outlives that processor's epoch, because the neighbor
// may already have accepted it. A successor's request waits for its result.
func (r *Relay) serveOpen(processorSide net.Conn, request cardlink.RelayRequest) error {
	var owner *term
	var neighbor Neighbor
	var history *neighborHistory
	err := r.runWhenGranted(request, func(isGranted bool) (isDone bool, err error) {
		if held := r.held[request.Neighbor]; held != nil && isEstablished(held.neighborSide) || r.hasInheritedHandshake(request.Neighbor) {
			return true, errIncomingHeld // A second handshake could make one restart look like two.
		}
		owner, history = r.term, r.getHistory(request.Neighbor)
		neighbor, isDone = r.neighbors[request.Neighbor]
		isDone = isGranted && isDone && r.endEarlierConnections(request.Neighbor) && history.beginDial(owner.epoch)
		return isDone, nil
	})
	if err != nil {
		return err
	}
	defer r.endDial(history)
	// The neighbor would take a late SYN for a restart, and close the established connection.
	ctx, mayDial := history.getDialContext()
	if !mayDial {
		return errors.New("the neighbor has an established connection")
	}
	neighborSide, err := dialNeighbor(ctx, neighbor)
	if err != nil {
		return err
	}
	c := newConnection(neighbor, neighborSide)
	// If the answer cannot be written, the relayed connection ends at once.
	_ = cardlink.AnswerRelayRequest(processorSide, cardlink.RelayStatus{ID: c.id, BFDFailureCount: r.getBFDFailureCount(neighbor.Address)}, nil)
	r.startConnection(owner, c, processorSide)
	return nil
}

// beginDial counts a dial of epoch, and reports false while one of an earlier epoch runs. It requires Relay.mutex.
func (h *neighborHistory) beginDial(epoch fabric.Epoch) bool {
	if h.dialCount > 0 && h.dialEpoch != epoch {
		return false
	}
	h.dialEpoch, h.dialCount = epoch, h.dialCount+1
	return true
}

func (r *Relay) endDial(history *neighborHistory) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	history.dialCount--
	r.announceChange()
}

// endEarlierConnections resets the neighbor's connections that no processor has
// continued. It reports false while one may still deliver a NOTIFICATION, which
// a new connection would turn into a graceful restart. The caller holds mutex.
func (r *Relay) endEarlierConnections(address netip.Addr) (haveEnded bool) {
	haveEnded = true
	for _, c := range r.connections {
		if c.neighbor.Address == address {
			c.abortIfDetached()
			haveEnded = haveEnded && (!c.isTerminating() || c.isDeliveryStalled.Load())
		}
	}
	return haveEnded
}

func dialNeighbor(ctx context.Context, neighbor Neighbor) (tcp.Conn, error) {
	dialer := net.Dialer{
		Timeout:   dialTimeout,
		KeepAlive: -1, // BGP has its own keepalives.
		Control:   newControlFunction(func(s socket) error { return errors.Join(s.deferPortSelection(), s.protect(neighbor)) }),
	}
	local := netip.AddrPortFrom(neighbor.Transport.Local.Addr(), 0)
	return tcp.Dial(ctx, &dialer, resolveZone(local), resolveZone(neighbor.Transport.Remote))
}
