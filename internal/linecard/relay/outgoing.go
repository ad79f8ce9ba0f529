package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
)

const (
	// grantTimeout bounds the wait for a request's epoch and neighbor, which
	// reach the card on other connections than the request.
	grantTimeout = 5 * time.Second
	// dialTimeout ends an attempt before the kernel's SYN backoff grows long.
	dialTimeout = 5 * time.Second
)

var errIncomingHeld = errors.New("the neighbor's own connection is being handed to the processor")

// Serve is the fabric.Handler of fabric.ServiceRelay. It dials the neighbor
// that the processor asks for.
func (r *Relay) Serve(processorSide net.Conn, from fabric.Member) {
	defer processorSide.Close()
	request, err := cardlink.ReadRelayRequest(processorSide)
	if err != nil {
		r.logger.Debug("cannot read relay request", "processor", from, "error", err)
		return
	}
	var neighborSide *net.TCPConn
	owner, neighbor, err := r.waitForGrant(request, from)
	if err == nil {
		neighborSide, err = dialNeighbor(owner.ctx, neighbor)
	}
	// If the answer cannot be written, the relayed connection ends at once.
	_ = cardlink.AnswerRelayRequest(processorSide, err)
	if err == nil {
		r.runConnection(owner, &connection{neighbor: neighbor, neighborSide: neighborSide, processorSide: processorSide})
	}
}

// waitForGrant waits until the request's epoch is live and its neighbor is configured.
func (r *Relay) waitForGrant(request cardlink.RelayRequest, from fabric.Member) (*term, Neighbor, error) {
	timeout := time.After(grantTimeout)
	for {
		r.mutex.Lock()
		current, reconfigured, held := r.term, r.reconfigured, r.held[request.Neighbor]
		neighbor, isConfigured := r.neighbors[request.Neighbor]
		r.mutex.Unlock()

		switch {
		case request.Epoch.Compare(current.epoch) < 0 || request.Epoch.Holder() != from:
			r.rejectedCount.Add(1)
			return nil, Neighbor{}, fmt.Errorf("epoch %s of %s is fenced, the granted epoch is %s", request.Epoch, from, current.epoch)
		case held != nil && isEstablished(held.neighborSide):
			// A second handshake could make one restart look like two.
			return nil, Neighbor{}, errIncomingHeld
		case request.Epoch == current.epoch && current.isLive && isConfigured:
			return current, neighbor, nil
		}
		select {
		case <-current.ctx.Done():
		case <-reconfigured:
		case <-timeout:
			return nil, Neighbor{}, fmt.Errorf("card has no neighbor %s in a live epoch %s after %s", request.Neighbor, request.Epoch, grantTimeout)
		}
	}
}

func dialNeighbor(ctx context.Context, neighbor Neighbor) (*net.TCPConn, error) {
	dialer := net.Dialer{
		Timeout:   dialTimeout,
		KeepAlive: -1, // BGP has its own keepalives.
		Control:   newControlFunction(func(s socket) error { return errors.Join(s.deferPortSelection(), s.protect(neighbor)) }),
	}
	return dialer.DialTCP(ctx, "tcp", netip.AddrPortFrom(neighbor.Transport.Local.Addr(), 0), neighbor.Transport.Remote)
}
