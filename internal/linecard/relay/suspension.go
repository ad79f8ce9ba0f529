package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/inherit"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// A card passes its established connections to a successor process in the state of a relay whose fabric connection
// has broken. The processor resumes them with whichever process goes on.
//
// Invariant: in a frozen relay, each byte of a neighbor is in its socket, readAhead or the inputLog, and each byte
// of the processor is in the neighbor's socket or in connection.unsent. A connection whose neighbor cannot be
// established yet is closed. Any other state, and so every timer and goroutine, delays the handover.

// The request for a drain is repeated every drainRequestRoundCount polls, since a resumption in progress can undo it.
const drainPollInterval, drainRequestRoundCount = time.Millisecond, 50

// Suspension lasts from Suspend to Resume, or to the exit of the process.
type Suspension struct {
	relay       *Relay
	connections []*connection
}

// State is the state of a relay.
type State struct {
	neighbors     map[netip.Addr]Neighbor
	histories     map[netip.Addr]*neighborHistory
	inspections   map[netip.Addr]cardlink.Inspection
	connections   []connectionState
	ended         map[cardlink.ConnectionID]*connection
	rejectedCount uint64
}

type connectionState struct {
	connection   *connection
	outputOffset uint64
	// isLatest is set for neighborHistory.established.
	isLatest bool
}

func getSocketName(id cardlink.ConnectionID) string { return fmt.Sprintf("bgp %d", id) }

// Suspend stops the reads and writes of the established connections, unless the relay is not settled.
func (r *Relay) Suspend() (*Suspension, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	defer r.lockConnections()()
	if err := r.checkSettled(); err != nil {
		return nil, err
	}
	s := &Suspension{relay: r}
	for _, c := range r.connections {
		if c.parameters != nil {
			c.isSuspended, s.connections = true, append(s.connections, c)
			c.input.tailSize = max(c.input.tailSize, 2*maxReadSize) // One more read may precede the resumption.
			_ = c.neighborSide.SetWriteDeadline(time.Unix(1, 0))
		}
	}
	return s, nil
}

// lockConnections requires mutex.
func (r *Relay) lockConnections() (unlock func()) {
	connections := slices.Collect(maps.Values(r.connections))
	for _, c := range connections {
		c.mutex.Lock()
	}
	return func() {
		for _, c := range connections {
			c.mutex.Unlock()
		}
	}
}

// checkSettled requires mutex and lockConnections.
func (r *Relay) checkSettled() error {
	if r.revocationCount.Load() > 0 {
		return errors.New("a neighbor has yet to be told to delete the routes")
	}
	for address, history := range r.histories {
		if history.inspectionCount.Load() > 0 {
			return fmt.Errorf("the BFD failure of neighbor %s is being examined", address)
		}
	}
	for _, c := range r.connections {
		switch address := c.neighbor.Address; {
		case c.isEnding || !isEstablished(c.neighborSide) || !c.neighbor.isCompatible(r.neighbors[address]):
			return fmt.Errorf("a connection of neighbor %s is ending", address)
		case c.attached == nil || c.handover.timer != nil || c.silence.timer != nil || !c.settingsDeadline.IsZero():
			return fmt.Errorf("the connection of neighbor %s awaits a processor", address)
		case c.parameters == nil && c.opening.isOver:
			return fmt.Errorf("a connection of neighbor %s is completing its handshake", address)
		}
	}
	return nil
}

// Drain returns once no suspended connection reads, and the processor has ended their fabric connections.
// requestDrain is cardlink.Transfer.RequestDrain.
func (s *Suspension) Drain(ctx context.Context, requestDrain func([]cardlink.ConnectionID) error) error {
	for round := 0; ; round++ {
		pending := slices.DeleteFunc(slices.Clone(s.connections), (*connection).interruptRead)
		if len(pending) == 0 {
			return nil
		}
		if round%drainRequestRoundCount == 0 {
			var ids []cardlink.ConnectionID
			for _, c := range pending {
				ids = append(ids, c.id)
			}
			if err := requestDrain(ids); err != nil {
				return err
			}
		}
		if wait.Sleep(ctx, drainPollInterval) != nil {
			return fmt.Errorf("the processor has not drained the relay of neighbor %s in time", pending[0].neighbor.Address)
		}
	}
}

// interruptRead reports whether nothing remains to be waited for. It must be repeated, since a coalescer resets the deadline.
func (c *connection) interruptRead() (isDone bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isReading && !c.isEnding {
		c.isInterrupted = true
		_ = c.neighborSide.SetReadDeadline(time.Unix(1, 0))
	}
	return c.isEnding || c.attached == nil || c.isDrained()
}

// isDrained requires mutex and an attachment.
func (c *connection) isDrained() bool { return c.isSuspended && !c.isReading && c.attached.isBroken }

// beginRead waits for the end of a suspension. finishRead or forwardInput follows it.
func (c *connection) beginRead() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.isSuspended && !c.isEnding {
		c.changed.Wait()
	}
	c.isReading = true
}

// finishRead reports whether the read has failed only because of interruptRead.
func (c *connection) finishRead(err error) (wasInterrupted bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.endRead() && errors.Is(err, os.ErrDeadlineExceeded)
}

// endRead removes the deadline of interruptRead, and reports whether there was one. It requires mutex.
func (c *connection) endRead() (wasInterrupted bool) {
	if c.isInterrupted {
		_ = c.neighborSide.SetReadDeadline(time.Time{})
	}
	wasInterrupted, c.isReading, c.isInterrupted = c.isInterrupted, false, false
	return wasInterrupted
}

// Freeze follows Drain. It blocks the relay until thaw is called, and fails unless it can be exported.
func (s *Suspension) Freeze() (thaw func(), err error) {
	for _, c := range s.connections {
		c.writeMutex.Lock() // No write blocks. That of an ending connection has room in the socket.
	}
	r := s.relay
	r.mutex.Lock()
	unlockConnections := r.lockConnections()
	thaw = func() {
		unlockConnections()
		r.mutex.Unlock()
		for _, c := range s.connections {
			c.writeMutex.Unlock()
		}
	}
	err = r.checkSettled()
	for _, c := range r.connections {
		if err == nil && c.parameters != nil && !c.isDrained() {
			err = fmt.Errorf("the relay of neighbor %s has just started", c.neighbor.Address)
		}
	}
	return thaw, err
}

// Export requires a successful Freeze, as does any use of its results.
func (s *Suspension) Export() (state State, sockets []inherit.Descriptor, err error) {
	r := s.relay
	state = State{
		neighbors: r.neighbors, histories: r.histories, inspections: map[netip.Addr]cardlink.Inspection{}, ended: r.ended,
		rejectedCount: r.rejectedCount.Load(),
	}
	for address, history := range r.histories {
		state.inspections[address] = history.inspectBFDFailure()
	}
	for _, c := range r.connections {
		if c.parameters == nil {
			continue
		}
		state.connections = append(state.connections, connectionState{c, c.attached.outputOffset, c.history.established == c})
		err = cmp.Or(err, configureConn(c.neighborSide, func(s socket) error {
			sockets = append(sockets, inherit.Descriptor{Name: getSocketName(c.id), Number: int(s)})
			return nil
		}))
	}
	return state, sockets, err
}

// Resume follows any thaw.
func (s *Suspension) Resume() {
	for _, c := range s.connections {
		c.resume()
	}
}

func (c *connection) resume() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isSuspended = false
	c.changed.Broadcast()
	if c.isEnding {
		return
	}
	_ = c.neighborSide.SetWriteDeadline(time.Time{})
	go func() {
		c.writeMutex.Lock()
		defer c.writeMutex.Unlock()
		if len(c.unsent) > 0 {
			c.history.withdrawals.finishOutput(c.id, c.writeMessages(nil))
		}
	}()
}

// Import fills a new relay that has the epoch. It neither reads, writes nor closes a socket. start does, and precedes Serve.
func (r *Relay) Import(state *State) (start func(), err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.neighbors = state.neighbors
	r.rejectedCount.Store(state.rejectedCount)
	for address, history := range state.histories {
		inspection := state.inspections[address]
		history.inspectBFDFailure = func() cardlink.Inspection { return inspection }
		history.dialContext, history.cancelDials = context.WithCancel(context.Background())
		r.histories[address] = history
	}
	for id, c := range state.ended {
		c.isEnding, c.history, r.ended[id] = true, cmp.Or(r.histories[c.neighbor.Address], new(neighborHistory)), c
	}
	for _, inherited := range state.connections {
		c := inherited.connection
		number, isFound := inherit.Take(getSocketName(c.id))
		if !isFound {
			return nil, fmt.Errorf("the connection of neighbor %s has no socket", c.neighbor.Address)
		}
		neighborSide, err := tcp.OpenDescriptor(number)
		if err != nil {
			return nil, fmt.Errorf("the connection of neighbor %s: %w", c.neighbor.Address, err)
		}
		c.setSocket(neighborSide)
	}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, inherited := range state.connections {
			r.startInherited(inherited)
		}
	}, nil
}

// startInherited requires mutex.
func (r *Relay) startInherited(inherited connectionState) {
	c := inherited.connection
	r.bindConnection(c)
	if inherited.isLatest {
		c.history.established = c
	}
	_ = r.reconfigure(c) // The socket has these settings already.
	setLowWaterMark(c.neighborSide, 1)
	broken, _ := net.Pipe()
	c.attached = &attachment{Conn: broken, socket: broken, ready: make(chan struct{}), outputOffset: inherited.outputOffset}
	close(c.attached.ready)
	c.mutex.Lock()
	c.awaitResumption()
	c.mutex.Unlock()
	c.resume()
	c.startKeepalives()
	r.runConnection(c)
}
