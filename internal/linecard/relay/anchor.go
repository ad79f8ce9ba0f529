package relay

import (
	"errors"
	"fmt"
	"net"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
)

// A loopback neighbor belongs to no port. The active processor chooses its anchor, the card that owns its connections.
//
// All anchors listen on the same endpoint, with the keys of all its neighbors, and the kernel gives a connection to any
// of them. That card passes it to the neighbor's anchor. A card ends the connections of a neighbor that it no longer
// anchors without a NOTIFICATION, because the router still forwards and the session continues elsewhere.

var errNotAnchor = errors.New("another card anchors the neighbor")

// isAnchoredElsewhere reports whether the card only accepts the neighbor's connections.
func (r *Relay) isAnchoredElsewhere(neighbor Neighbor) bool {
	return neighbor.IsLoopback && neighbor.Anchor != r.endpoint.Self()
}

// updateHandoffListener listens while the card anchors a neighbor. The caller holds mutex.
func (r *Relay) updateHandoffListener() (err error) {
	isAnchor := false
	for _, neighbor := range r.neighbors {
		isAnchor = isAnchor || neighbor.IsLoopback
	}
	switch {
	case !isAnchor && r.handoffs != nil:
		err, r.handoffs = r.handoffs.Close(), nil
	case isAnchor && r.handoffs == nil:
		if r.handoffs, err = tcp.ListenForHandoffs(r.getHandoffName(r.endpoint.Self())); err != nil {
			return fmt.Errorf("listen for the BGP connections of other cards: %w", err)
		}
		go r.acceptConnections(r.handoffs, r.acceptHandoff)
	}
	return err
}

// getHandoffName is unique on the host, as is the router's first fabric endpoint.
func (r *Relay) getHandoffName(card fabric.Member) string {
	own := r.endpoint.GetAddress(r.endpoint.Self())
	return fmt.Sprintf("%s/%d/%s", own.Addr(), own.Port()-uint16(r.endpoint.Self()), card)
}

// acceptOrHandOff takes a connection from the kernel.
func (r *Relay) acceptOrHandOff(source *listener, neighborSide tcp.Conn) error {
	neighbor, err := r.acceptConnection(source, neighborSide)
	if errors.Is(err, errNotAnchor) && neighbor.Anchor != 0 {
		return tcp.HandOff(neighborSide, r.getHandoffName(neighbor.Anchor))
	}
	return err
}

// acceptHandoff takes a connection from another card. It passes none on, since the two may disagree about the anchor.
func (r *Relay) acceptHandoff(neighborSide tcp.Conn) error {
	local, _ := neighborSide.LocalAddr().(*net.TCPAddr)
	r.mutex.Lock()
	source := r.listeners[getEndpoint(local)]
	r.mutex.Unlock()
	if source == nil {
		return errNotAnchor
	}
	_, err := r.acceptConnection(source, neighborSide)
	return err
}

// release resets c, unless a NOTIFICATION is on its way. The card then leaves the neighbor's routes to its next anchor.
func (c *connection) release() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isEnding {
		c.isEnding = true // It prevents a revocation.
		c.abortLocked()
	}
}
