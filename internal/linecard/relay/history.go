package relay

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
)

// maxResetCount is above the number of connections that one session can have.
const maxResetCount = 16

// neighborHistory records how a neighbor's connections have ended, and in which order
// with its BFD failures. Only the card sees that order: the two reach the processor on
// different fabric connections, and a close waits behind unread input.
type neighborHistory struct {
	withdrawals withdrawalHistory
	// dialCount is the number of running dials, which the processor of dialEpoch has requested. Relay.mutex guards both.
	dialCount int
	dialEpoch fabric.Epoch

	mutex sync.Mutex
	// established is the latest established connection, or nil after its end. mayRestart outlasts it.
	established *connection `handover:"-"`
	mayRestart  bool
	// lacksGracefulRestart describes the same connection, and endTime is when it has ended.
	lacksGracefulRestart bool
	endTime              time.Time
	// retainingNeighbor is set from a reset by the card that makes the neighbor retain routes, until the next establishment.
	retainingNeighbor *retainingNeighbor
	// hasNeighborEndedSession is that of cardlink.Inspection.
	hasNeighborEndedSession bool
	// dialContext ends, and is replaced, when a connection is established.
	dialContext context.Context    `handover:"-"`
	cancelDials context.CancelFunc `handover:"-"`
	// resetIDs lists the latest connections that the card has reset while they were open.
	resetIDs []cardlink.ConnectionID
	// closes lists the latest connections whose input has ended.
	closes []connectionClose
	// timedOutID is the latest connection that the send hold timer has ended, or 0.
	timedOutID      cardlink.ConnectionID
	bfdFailureCount uint64
	// inspectBFDFailure waits for the fields that describe the latest failure.
	inspectBFDFailure func() cardlink.Inspection `handover:"-"`
	// inspectionCount counts the failures that are being examined.
	inspectionCount atomic.Int32
}

type connectionClose struct {
	id   cardlink.ConnectionID
	time time.Time
}

// getHistory requires mutex.
func (r *Relay) getHistory(neighbor netip.Addr) *neighborHistory {
	if r.histories[neighbor] == nil {
		h := &neighborHistory{inspectBFDFailure: func() (none cardlink.Inspection) { return none }}
		h.dialContext, h.cancelDials = context.WithCancel(context.Background())
		r.histories[neighbor] = h
	}
	return r.histories[neighbor]
}

func (h *neighborHistory) recordEstablishment(c *connection, mayRestart bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.established, h.mayRestart, h.hasNeighborEndedSession = c, mayRestart, false
	h.retainingNeighbor, h.lacksGracefulRestart = nil, !c.parameters.GracefulRestart
	h.cancelDials()
	h.dialContext, h.cancelDials = context.WithCancel(context.Background())
}

// getDialContext returns a context that ends with the next establishment. It reports
// false while the processor has an open established connection.
func (h *neighborHistory) getDialContext() (ctx context.Context, mayDial bool) {
	h.mutex.Lock()
	ctx, c := h.dialContext, h.established
	h.mutex.Unlock()
	return ctx, c == nil || !c.isOpen()
}

func (c *connection) isOpen() bool { return !c.isTerminating() && isEstablished(c.neighborSide) }

func (h *neighborHistory) recordSessionEnd(c *connection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasNeighborEndedSession = h.hasNeighborEndedSession || h.established == c && h.timedOutID != c.id
}

// recordConfirmation follows the processor's choice of a new connection, before which it has asked about the last one.
func (h *neighborHistory) recordConfirmation() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.hasNeighborEndedSession = false
}

func (h *neighborHistory) recordEnd(c *connection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.established == c {
		h.established, h.endTime = nil, time.Now()
	}
}

func (h *neighborHistory) recordReset(id cardlink.ConnectionID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.resetIDs = append(h.resetIDs[max(len(h.resetIDs)+1-maxResetCount, 0):], id)
}

func (h *neighborHistory) recordClose(id cardlink.ConnectionID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.closes = append(h.closes[max(len(h.closes)+1-maxResetCount, 0):], connectionClose{id, time.Now()})
}

// hasHadConnection is false if no connection has been established since the card's start, or none that retains routes.
func (h *neighborHistory) hasHadConnection() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.mayRestart || h.established != nil || len(h.closes)+len(h.resetIDs) > 0
}

func (h *neighborHistory) hasClose(id cardlink.ConnectionID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.ContainsFunc(h.closes, func(c connectionClose) bool { return c.id == id })
}

// recordSocketError takes the result of a read or write, since the kernel reports a timeout to only one.
func (h *neighborHistory) recordSocketError(id cardlink.ConnectionID, err error) {
	if errors.Is(err, syscall.ETIMEDOUT) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.timedOutID = id
	}
}

// setBFDFailureCount examines the established connection if count shows a new failure.
func (h *neighborHistory) setBFDFailureCount(count uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if c, mayRestart := h.established, h.mayRestart; count > h.bfdFailureCount {
		isOpen := c != nil && isEstablished(c.neighborSide)
		h.inspectionCount.Add(1)
		h.inspectBFDFailure = sync.OnceValue(func() cardlink.Inspection {
			defer h.inspectionCount.Add(-1)
			return cardlink.Inspection{WasOpenAtBFDFailure: isOpen && (!mayRestart || !c.findQueuedClose()), MayRestart: mayRestart}
		})
		go h.inspectBFDFailure()
	}
	h.bfdFailureCount = count
}

// inspect calls isOpen for the connection id once the latest BFD failure has been examined.
func (h *neighborHistory) inspect(id cardlink.ConnectionID, isOpen func() bool) cardlink.RelayStatus {
	h.mutex.Lock()
	failureCount, inspectBFDFailure := h.bfdFailureCount, h.inspectBFDFailure
	h.mutex.Unlock()
	inspection := inspectBFDFailure()
	if isOpen() {
		inspection.State = cardlink.ConnectionOpen
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	inspection.HasNeighborEndedSession = h.hasNeighborEndedSession
	if slices.Contains(h.resetIDs, id) {
		inspection.State = cardlink.ConnectionReset
	} else if id != 0 && id == h.timedOutID {
		inspection.State = cardlink.ConnectionTimedOut
	}
	status := cardlink.RelayStatus{BFDFailureCount: failureCount, Inspection: inspection}
	if index := slices.IndexFunc(h.closes, func(c connectionClose) bool { return c.id == id }); index >= 0 {
		status.CloseAge = time.Since(h.closes[index].time)
	}
	return status
}

// SetBFDFailureCounts sets the cardlink.RelayStatus.BFDFailureCount of each neighbor.
// Call it at each failure, before the processor is told.
func (r *Relay) SetBFDFailureCounts(counts map[netip.Addr]uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for neighbor := range r.neighbors {
		r.getHistory(neighbor).setBFDFailureCount(counts[neighbor])
	}
}

// MayBeRestarting reports whether a neighbor that can restart gracefully has no open
// established connection, and whether its close is still being searched for.
func (r *Relay) MayBeRestarting(neighbor netip.Addr) (isClosed, isInspecting bool) {
	r.mutex.Lock()
	h := r.getHistory(neighbor)
	r.mutex.Unlock()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isInspecting = h.mayRestart && h.inspectionCount.Load() > 0 // A search that ends later may still find the close.
	return h.mayRestart && (h.established == nil || !isEstablished(h.established.neighborSide)), isInspecting
}

func (r *Relay) getBFDFailureCount(neighbor netip.Addr) uint64 {
	r.mutex.Lock() // SetBFDFailureCounts holds it too.
	defer r.mutex.Unlock()
	return r.getHistory(neighbor).bfdFailureCount
}

// serveInspect answers only a live epoch, so that a fenced processor acts on nothing.
func (r *Relay) serveInspect(processorSide net.Conn, request cardlink.RelayRequest) error {
	var history *neighborHistory
	var c *connection
	err := r.runWhenGranted(request, func(isGranted bool) (bool, error) {
		history = r.getHistory(request.Neighbor)
		c, _ = r.findConnection(request) // It may have ended.
		if isGranted && request.ID == 0 {
			r.endEarlierConnections(request.Neighbor) // The session continues none, and their last input counts.
		}
		return isGranted, nil
	})
	if err != nil {
		return err
	}
	if c != nil {
		c.recordNeighborClose()
	}
	isOpen := func() bool { return c != nil && c.isOpen() }
	status := history.inspect(request.ID, isOpen)
	if c != nil {
		status.HasUnreadInput = getQueueSize(c.neighborSide, unix.SIOCINQ) > 0
		c.mutex.Lock()
		status.InputEnd = c.input.end
		c.mutex.Unlock()
	} else if request.ID != 0 && status.Inspection.State == cardlink.ConnectionClosed && !history.hasClose(request.ID) {
		status.Inspection.State = cardlink.ConnectionUnknown
		if !history.hasHadConnection() { // The connection has ended with the card's previous process.
			status.CloseAge = time.Since(r.startTime)
		}
	}
	_ = cardlink.AnswerRelayRequest(processorSide, status, nil) // The processor asks again.
	return processorSide.Close()
}
