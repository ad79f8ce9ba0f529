package relay

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/chassis/withdrawallog"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

const (
	// minReadTimeout replaces a shorter hold time, or none, in the rule of withdrawalHistory.
	minReadTimeout = 90 * time.Second
	// maxUnreadSize exceeds the largest send and receive buffers of a default kernel together.
	maxUnreadSize = 64 << 20
)

// withdrawalHistory holds the withdrawals that a neighbor with graceful restart may not have read. It outlives
// the connections and both processors. A withdrawal counts as read once one of these holds:
//
//   - The neighbor has closed the connection in order, and acknowledged all output. A kernel
//     answers the close of a socket with unread input with a reset (RFC 1122 section 4.2.2.13).
//   - The neighbor's window has admitted all output at two instants after it, a hold time apart.
//     A neighbor that reads nothing for that long ends the session.
//   - More output has followed it than the sockets can buffer.
//   - The End-of-RIB of a later connection counts as read.
type withdrawalHistory struct {
	mutex sync.Mutex
	// earlier holds those of the earlier connections, until the latest one has accepted End-of-RIB.
	earlier [route.FamilyCount]withdrawallog.Log
	// reported holds further ones, which the processor of reportedEpoch has been given. It repeats
	// them across any number of connections, and the card logs each repetition.
	reported      [route.FamilyCount]withdrawallog.Log
	reportedEpoch fabric.Epoch
	// previous has no NLRI.
	previous withdrawallog.Unread
	latest   connectionWithdrawals
	// sentSequences holds, for each family, the FIB sequence up to which the card has accepted every withdrawal.
	// It is 0 before the first watermark, and that of an earlier connection until the latest has accepted End-of-RIB.
	sentSequences [route.FamilyCount]uint64
	// retentionTime, unless 0, is the longest for which the neighbor retains its routes after the end of the latest connection.
	retentionTime time.Duration
}

// connectionWithdrawals is the part of a withdrawalHistory that belongs to the latest established connection.
type connectionWithdrawals struct {
	id   cardlink.ConnectionID
	logs [route.FamilyCount]withdrawallog.Log
	// acceptedSizes is that of withdrawallog.Unread, for the processor of epoch.
	acceptedSizes [route.FamilyCount]uint64
	epoch         fabric.Epoch
	// outputSize counts the bytes since the logs rotated at rotationTime.
	outputSize   int
	rotationTime time.Time
	// isIncomplete is set during a write, and from a failure of the socket on.
	isIncomplete bool
	hasEndOfRIB  route.FamilySet
}

// beginConnection makes id the latest connection. It requires mutex.
func (h *withdrawalHistory) beginConnection(id cardlink.ConnectionID) {
	if h.latest.id == id {
		return
	}
	for family := range h.earlier {
		h.earlier[family].MoveFrom(&h.latest.logs[family])
	}
	h.previous = withdrawallog.Unread{ConnectionID: uint64(h.latest.id), AcceptedSizes: h.latest.acceptedSizes}
	h.latest = connectionWithdrawals{id: id}
}

func (h *withdrawalHistory) recordEstablishment(id cardlink.ConnectionID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.beginConnection(id)
}

// setRetentionTime adds to the router's Restart Time the time in which the neighbor notices the end of a connection.
func (h *withdrawalHistory) setRetentionTime(parameters *cardlink.SessionParameters) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.retentionTime = 0
	const minOpenSize = bgp.HeaderLength + 10
	if len(parameters.RevocationOpen) < minOpenSize || parameters.HoldTime == 0 {
		return
	}
	if open, err := bgp.ParseOpen(parameters.RevocationOpen); err == nil {
		h.retentionTime = open.GracefulRestart.RestartTime + parameters.HoldTime
	}
}

func (h *withdrawalHistory) getRetentionTime() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return cmp.Or(h.retentionTime, bgp.MaxRestartTime)
}

// editLatest calls edit, with mutex held, if id is the latest connection.
func (h *withdrawalHistory) editLatest(id cardlink.ConnectionID, edit func(*connectionWithdrawals)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.latest.id == id {
		edit(&h.latest)
	}
}

// recordOutput precedes the write of messages from the processor of epoch, and finishOutput follows it.
func (h *withdrawalHistory) recordOutput(id cardlink.ConnectionID, epoch fabric.Epoch, messages []byte) {
	h.editLatest(id, func(latest *connectionWithdrawals) {
		if latest.epoch != epoch {
			latest.epoch, latest.acceptedSizes = epoch, [route.FamilyCount]uint64{}
		}
		latest.outputSize += len(messages)
		latest.isIncomplete = true
		bgp.VisitWithdrawals(messages, func(family route.Family, nlri []byte) {
			if len(nlri) == 0 {
				latest.hasEndOfRIB[family] = true
				latest.logs[family].MoveFrom(&h.reported[family])
				latest.logs[family].MoveFrom(&h.earlier[family])
			}
			latest.logs[family].Append(nlri)
			latest.acceptedSizes[family] += uint64(len(nlri))
		})
	})
}

// recordWatermark follows the recordOutput of the messages that watermark covers. It accepts nil.
func (h *withdrawalHistory) recordWatermark(id cardlink.ConnectionID, watermark []byte) {
	h.editLatest(id, func(latest *connectionWithdrawals) {
		for _, family := range route.Families {
			sequence, isPresent := cardlink.GetWatermarkSequence(watermark, family)
			if isPresent && (latest.hasEndOfRIB[family] || h.sentSequences[family] == 0) {
				h.sentSequences[family] = sequence
			}
		}
	})
}

// getSentSequences precedes readUnread. It reports false if epoch has been given the removals after them.
func (h *withdrawalHistory) getSentSequences(epoch fabric.Epoch) (sequences [route.FamilyCount]uint64, isNewEpoch bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.sentSequences, epoch != h.reportedEpoch
}

func (h *withdrawalHistory) finishOutput(id cardlink.ConnectionID, err error) {
	h.editLatest(id, func(latest *connectionWithdrawals) { latest.isIncomplete = err != nil })
}

// forgetRead applies the rules of time and size. hasBacklog reports whether output waits for the neighbor's window.
func (h *withdrawalHistory) forgetRead(id cardlink.ConnectionID, now time.Time, holdTime time.Duration, hasBacklog func() bool) {
	h.editLatest(id, func(latest *connectionWithdrawals) {
		if latest.outputSize < maxUnreadSize && (now.Sub(latest.rotationTime) < max(holdTime, minReadTimeout) || hasBacklog()) {
			return
		}
		for family := range latest.logs {
			latest.logs[family].Rotate()
		}
		latest.outputSize, latest.rotationTime = 0, now
	})
}

// recordEndOfInput follows a read that has failed with err.
func (h *withdrawalHistory) recordEndOfInput(id cardlink.ConnectionID, err error, isOutputAcknowledged bool) {
	h.editLatest(id, func(latest *connectionWithdrawals) {
		latest.isIncomplete = latest.isIncomplete || !errors.Is(err, io.EOF)
		if !latest.isIncomplete && isOutputAcknowledged {
			latest.logs = [route.FamilyCount]withdrawallog.Log{}
		}
	})
}

// readUnread returns the withdrawals of the connections before id, which is established, that epoch has not been given.
func (h *withdrawalHistory) readUnread(id cardlink.ConnectionID, epoch fabric.Epoch) withdrawallog.Unread {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.beginConnection(id) // The request may overtake the session parameters.
	unread := h.previous
	for family := range unread.NLRI {
		if epoch != h.reportedEpoch {
			h.earlier[family].MoveFrom(&h.reported[family])
		}
		unread.NLRI[family] = h.earlier[family].ReadAfter(0)
		h.reported[family].MoveFrom(&h.earlier[family])
	}
	h.reportedEpoch = epoch
	return unread
}

// writeAndLog is writeMessages for the output of a processor. The caller holds writeMutex.
func (c *connection) writeAndLog(messages []byte) {
	c.mutex.Lock()
	parameters, epoch := c.parameters, c.epoch
	c.mutex.Unlock()
	if parameters == nil || !parameters.GracefulRestart || len(messages) == 0 {
		_ = c.writeMessages(messages)
		return
	}
	withdrawals := &c.history.withdrawals
	withdrawals.forgetRead(c.id, time.Now(), parameters.HoldTime, func() bool {
		info, err := tcp.ReadInfo(c.neighborSide)
		return err != nil || info.Notsent_bytes > 0 || len(c.unsent) > 0
	})
	withdrawals.recordOutput(c.id, epoch, messages)
	withdrawals.finishOutput(c.id, c.writeMessages(messages))
}

// recordEndOfInput takes the result of the last read, which is nil or io.EOF after an orderly close.
func (c *connection) recordEndOfInput(err error) {
	const finSize = 1 // The neighbor may close before the card's own FIN arrives.
	isOutputAcknowledged := tcp.GetQueueSize(c.neighborSide, unix.SIOCOUTQ) <= finSize && c.ctx.Err() == nil
	c.history.withdrawals.recordEndOfInput(c.id, cmp.Or(err, io.EOF), isOutputAcknowledged)
	c.recordNeighborClose()
}

// ListRemovalsFunc has the signature of fib.Replica.ListRemovals.
type ListRemovalsFunc func(family route.Family, afterSequence uint64, exceptEpoch fabric.Epoch, receiver netip.Addr) iter.Seq[route.Prefix]

// SetRemovalSource gives the relay the removals of the card's FIB. It precedes Serve.
func (r *Relay) SetRemovalSource(listRemovals ListRemovalsFunc) { r.listRemovals = listRemovals }

// GetSentSequences returns withdrawalHistory.sentSequences for each neighbor that would retain its routes in a restart, or may be doing so.
func (r *Relay) GetSentSequences() fib.SentSequences {
	r.mutex.Lock()
	histories := maps.Clone(r.histories)
	r.mutex.Unlock()
	sequences := fib.SentSequences{}
	for neighbor, h := range histories {
		retentionTime := h.withdrawals.getRetentionTime()
		h.mutex.Lock()
		mayHoldRoutes := !h.lacksGracefulRestart && (h.established != nil || time.Since(h.endTime) < retentionTime)
		h.mutex.Unlock()
		if mayHoldRoutes {
			sequences[neighbor], _ = h.withdrawals.getSentSequences(fabric.Epoch{})
		}
	}
	return sequences
}

// encodeRemovals returns withdrawallog.Unread.Removed for the processor of epoch.
func (r *Relay) encodeRemovals(c *connection, epoch fabric.Epoch) (nlri [route.FamilyCount][]byte) {
	sequences, isNewEpoch := c.history.withdrawals.getSentSequences(epoch)
	if r.listRemovals == nil || !isNewEpoch {
		return nlri
	}
	for _, family := range route.Families {
		for prefix := range r.listRemovals(family, sequences[family], epoch, c.neighbor.Address) {
			nlri[family] = bgp.AppendPrefix(nlri[family], prefix)
		}
	}
	return nlri
}

func (r *Relay) serveReadWithdrawals(processorSide net.Conn, request cardlink.RelayRequest) error {
	var c *connection
	err := r.runWhenGranted(request, func(isGranted bool) (isDone bool, err error) {
		if isGranted {
			c, err = r.findConnection(request)
		}
		return isGranted, err
	})
	if err != nil {
		return err
	}
	if !c.isOpen() {
		return errors.New("the connection has ended")
	}
	removed := r.encodeRemovals(c, request.Epoch)
	unread := c.history.withdrawals.readUnread(c.id, request.Epoch)
	unread.Removed = removed
	_ = processorSide.SetWriteDeadline(time.Now().Add(cardlink.CutOffTimeout))
	// After a failure, the processor leaves those routes to End-of-RIB.
	_ = cardlink.AnswerWithUnreadWithdrawals(processorSide, unread)
	return processorSide.Close()
}
