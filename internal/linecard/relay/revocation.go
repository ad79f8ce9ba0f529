package relay

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/config"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/bgp"
)

// A successor without tables resets the connections that the card has kept for it, so their
// neighbors' restart timers start late. Unless a session replaces the connection by the card's
// deadline, the card then revokes the routes itself: it establishes a connection without the
// F bit, and ends it with a Cease.
const (
	revocationRetryInterval = 200 * time.Millisecond
	revocationDialTimeout   = time.Second
	revocationTimeout       = 5 * time.Second
	// A neighbor that a commit removes after a reset is dialed every removalRetryInterval, for removalRetryTimeout.
	removalRetryInterval = time.Second
	removalRetryTimeout  = 30 * time.Second
)

// retainingNeighbor is what the card needs to revoke the routes of a connection that it has reset.
type retainingNeighbor struct {
	Neighbor
	parameters *cardlink.SessionParameters
}

// scheduleRevocation precedes a reset of c by the card. The caller holds mutex.
func (c *connection) scheduleRevocation() {
	if c.parameters == nil || c.parameters.RevocationOpen == nil {
		return
	}
	c.history.mutex.Lock()
	untilEstablishment := c.history.dialContext
	if c.history.established == c {
		c.history.retainingNeighbor = &retainingNeighbor{c.neighbor, c.parameters}
	}
	c.history.mutex.Unlock()
	lossTime, timeout := c.handover.lossTime, c.succession.Load().timeout
	if lossTime.IsZero() || time.Since(lossTime) <= maxRestartDelay {
		return
	}
	ctx, cancel := context.WithTimeout(untilEstablishment, timeout) // The neighbor's own timer expires then.
	c.revocationCount.Add(1)
	go func(parameters *cardlink.SessionParameters) {
		defer c.revocationCount.Add(-1)
		defer cancel()
		for delay := time.Until(lossTime.Add(timeout)); wait.Sleep(ctx, delay) == nil && !c.tryRevocation(ctx, parameters); {
			delay = revocationRetryInterval
		}
	}(c.parameters)
}

// revokeRoutes makes one attempt, and reports whether no further one is needed.
func (r *Relay) revokeRoutes(ctx context.Context, neighbor Neighbor, parameters *cardlink.SessionParameters) (isDone bool) {
	r.mutex.Lock()
	isRemoved, isConnecting := !neighbor.isCompatible(r.neighbors[neighbor.Address]), false
	for _, c := range r.connections {
		isConnecting = isConnecting || c.neighbor.Address == neighbor.Address
	}
	held := r.held[neighbor.Address]
	r.mutex.Unlock()
	if isRemoved || isConnecting {
		return isRemoved
	}
	return r.sendRevocation(ctx, held.claim(), retainingNeighbor{neighbor, parameters}, "grace period expired")
}

// revokeRemovedNeighbors sends the Cease of a commit whose settings have reached
// the card only after it reset the neighbor's connection. It requires mutex.
func (r *Relay) revokeRemovedNeighbors() {
	for address, history := range r.histories {
		history.mutex.Lock()
		if neighbor := history.retainingNeighbor; neighbor != nil && r.isRemoved(neighbor.Neighbor) {
			history.retainingNeighbor = nil
			r.revocationCount.Add(1)
			go func(neighborSide tcp.Conn) {
				defer r.revocationCount.Add(-1)
				ctx, cancel := context.WithTimeout(context.Background(), removalRetryTimeout)
				defer cancel()
				for !r.sendRevocation(ctx, neighborSide, *neighbor, "neighbor removed") && wait.Sleep(ctx, removalRetryInterval) == nil && r.isRemoved(neighbor.Neighbor) {
					neighborSide = nil
				}
			}(r.held[address].claim())
		}
		history.mutex.Unlock()
	}
}

// SetRouterNeighbors names the neighbors on the enabled ports of all cards. It precedes SetSettingsHashes.
func (r *Relay) SetRouterNeighbors(neighbors []config.Neighbor) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.editSuccession(func(edited *succession) { edited.routerNeighbors = neighbors })
}

// isRemoved reports whether the settings have neither neighbor's address nor its endpoints. A
// speaker would take a connection between those as the replacement of the renumbered session.
func (r *Relay) isRemoved(neighbor Neighbor) bool {
	state := r.succession.Load()
	return state.settingsHashes[neighbor.Address] == 0 && !slices.ContainsFunc(state.routerNeighbors, func(other config.Neighbor) bool {
		return other.Transport.Remote == neighbor.Transport.Remote && other.Transport.Local.Addr() == neighbor.Transport.Local.Addr()
	})
}

// sendRevocation dials unless it is given neighborSide, and reports whether the neighbor was sent the Cease.
func (r *Relay) sendRevocation(ctx context.Context, neighborSide tcp.Conn, neighbor retainingNeighbor, reason string) bool {
	if neighborSide == nil {
		dialContext, cancel := context.WithTimeout(ctx, revocationDialTimeout)
		defer cancel()
		var err error
		if neighborSide, err = dialNeighbor(dialContext, neighbor.Neighbor); err != nil {
			return false
		}
	}
	defer neighborSide.Close()
	err := exchangeRevocation(neighborSide, neighbor.parameters)
	if err == nil {
		r.logger.Warn(reason+", the neighbor was told to delete the routes", "neighbor", neighbor.Address)
	}
	return err == nil
}

// claim takes the connection out of its handover. It returns nil if h is nil or a processor has it.
// It ends a reoffered connection instead, whose handshake has begun.
func (h *heldConnection) claim() tcp.Conn {
	if h != nil && h.isReused {
		h.cancel()
		return nil
	}
	if h == nil || !h.isClaimed.CompareAndSwap(false, true) {
		return nil
	}
	h.cancel()
	return h.neighborSide
}

func exchangeRevocation(neighborSide tcp.Conn, parameters *cardlink.SessionParameters) error {
	_ = neighborSide.SetDeadline(time.Now().Add(revocationTimeout)) // A failure shows in the first write.
	for _, step := range []struct {
		message []byte
		answer  bgp.MessageType
	}{{parameters.RevocationOpen, bgp.TypeOpen}, {bgp.AppendKeepalive(nil), bgp.TypeKeepalive}} {
		if _, err := neighborSide.Write(step.message); err != nil {
			return err
		}
		if messageType, _, err := bgp.ReadMessage(neighborSide, nil, bgp.MaxExtendedMessageLength); err != nil {
			return err
		} else if messageType != step.answer {
			return fmt.Errorf("message has type %d, expected %d", messageType, step.answer)
		}
	}
	if _, err := neighborSide.Write(parameters.ShutdownNotification); err != nil {
		return err
	}
	_ = neighborSide.CloseWrite()
	_, _ = io.Copy(io.Discard, neighborSide) // A close with unread input could discard the NOTIFICATION.
	return nil
}
