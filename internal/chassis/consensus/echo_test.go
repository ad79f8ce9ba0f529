package consensus

import (
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
)

func TestOnlyAProcessorThatReadsLateAndIsNotBusyIsStarved(t *testing.T) {
	for _, test := range []struct{ reads, sends, isBusy, expected bool }{
		{reads: true, sends: true},
		{sends: true, expected: true},
		{sends: true, isBusy: true},
		{isBusy: true, expected: true},
	} {
		card := New(fabric.CardMember(0), 3, 1, Record{})
		card.Connect(0)
		message := Message{State: State{Role: RoleActive, Record: Record{Epoch: fabric.Epoch{Counter: 1}}}, Busy: test.isBusy}
		message.Stamp.Time, message.Echo = 1, Stamp{Incarnation: 1, Time: 1}
		for now := time.Duration(0); now < 2*HeartbeatTimeout; now += HeartbeatInterval {
			if test.sends {
				message.Stamp.Time++
			}
			if test.reads {
				message.Echo.Time = now + 1
			}
			card.Receive(0, &message)
			card.Advance(now)
		}
		if duration := card.GetUnreadDuration(); duration > 0 != test.expected {
			t.Errorf("%+v: GetUnreadDuration returned %s", test, duration)
		}
	}
}
