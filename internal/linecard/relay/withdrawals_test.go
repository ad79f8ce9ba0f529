package relay

import (
	"bytes"
	"io"
	"testing"
	"time"

	"nsfr/internal/testutil"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

var (
	withdrawnNLRI     = []byte{16, 10, 1}
	withdrawalMessage = bgp.AppendWithdrawal(nil, route.IPv6, withdrawnNLRI)
)

func TestCardReportsWithdrawalsUnlessTheNeighborHasReadThem(t *testing.T) {
	for name, isRead := range map[string]bool{"read": true, "unread": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCard(t)
			neighborEnd, first, _ := c.connectWithParameters(restartParameters)
			c.write(first, string(withdrawalMessage))
			expected := withdrawnNLRI
			if isRead {
				c.expectText(neighborEnd, string(withdrawalMessage))
				expected = nil
			} else {
				c.expectText(neighborEnd, string(withdrawalMessage[:1]))
			}
			testutil.WaitUntil(c, "the write has ended", func() bool {
				c.relay.mutex.Lock()
				connection := c.relay.connections[first.Status.ID]
				c.relay.mutex.Unlock()
				if !connection.writeMutex.TryLock() {
					return false
				}
				connection.writeMutex.Unlock()
				return true
			})
			c.check(neighborEnd.Close())
			_, _ = io.Copy(io.Discard, first) // It ends once the card has seen the close.
			c.check(first.Terminate(nil))

			_, second, _ := c.connectWithParameters(restartParameters)
			unread, err := second.ReadUnreadWithdrawals(t.Context())
			c.check(err)
			if !bytes.Equal(unread.NLRI[route.IPv6], expected) || len(unread.NLRI[route.IPv4]) > 0 {
				t.Errorf("the unread NLRI is %v, expected %v in IPv6", unread.NLRI, expected)
			}
			if unread.ConnectionID != uint64(first.Status.ID) || unread.AcceptedSizes[route.IPv6] != uint64(len(withdrawnNLRI)) {
				t.Errorf("the card reports %+v, expected %d accepted bytes of connection %d", unread, len(withdrawnNLRI), first.Status.ID)
			}
		})
	}
}

func TestWithdrawalCountsAsReadOnlyByItsRules(t *testing.T) {
	const holdTime = 2 * minReadTimeout
	now, keepalive := time.Now(), bgp.AppendKeepalive(nil)
	passTime := func(step time.Duration, hasBacklog bool) func(*withdrawalHistory) {
		return func(h *withdrawalHistory) {
			for range 2 {
				now = now.Add(step)
				h.forgetRead(h.latest.id, now, holdTime, func() bool { return hasBacklog })
			}
		}
	}
	reconnect := func(messages []byte) func(*withdrawalHistory) {
		return func(h *withdrawalHistory) {
			h.recordEstablishment(2)
			h.recordOutput(2, firstEpoch, messages)
			passTime(holdTime, false)(h)
		}
	}
	for name, test := range map[string]struct {
		event  func(*withdrawalHistory)
		isRead bool
	}{
		"open window for a hold time": {passTime(holdTime, false), true},
		"open window for less":        {passTime(holdTime/2, false), false},
		"closed window":               {passTime(100*holdTime, true), false},
		"next transfer unfinished":    {reconnect(bgp.AppendEndOfRIB(keepalive, route.IPv4)), false},
		"next End-of-RIB read":        {reconnect(bgp.AppendEndOfRIB(nil, route.IPv6)), true},
		"given to this epoch":         {func(h *withdrawalHistory) { h.readUnread(2, firstEpoch) }, true},
		"given to another epoch":      {func(h *withdrawalHistory) { h.readUnread(2, secondEpoch) }, false},
		"close before the ACK":        {func(h *withdrawalHistory) { h.recordEndOfInput(1, io.EOF, false) }, false},
		"close after a reset": {func(h *withdrawalHistory) {
			h.recordEndOfInput(1, io.ErrClosedPipe, true)
			h.recordEndOfInput(1, io.EOF, true)
		}, false},
		"more output than the buffers hold": {func(h *withdrawalHistory) {
			for range 2 {
				h.latest.outputSize = maxUnreadSize
				passTime(0, true)(h)
			}
		}, true},
	} {
		var h withdrawalHistory
		h.recordEstablishment(1)
		passTime(0, false)(&h)
		h.recordOutput(1, firstEpoch, withdrawalMessage)
		h.finishOutput(1, nil)
		test.event(&h)
		if nlri := h.readUnread(3, firstEpoch).NLRI[route.IPv6]; (len(nlri) == 0) != test.isRead {
			t.Errorf("%s: the unread NLRI is %v, expected isRead = %t", name, nlri, test.isRead)
		}
	}
}
