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

func TestOnlyAPunctualProcessorThatIsNotBusyFinishesItsWork(t *testing.T) {
	const inputTime = 4 * time.Second
	isEverySecond := func(elapsed time.Duration) bool { return elapsed%time.Second == 0 }
	isBefore := func(end time.Duration) func(time.Duration) bool {
		return func(elapsed time.Duration) bool { return elapsed < end }
	}
	always, never := isBefore(time.Hour), isBefore(0)
	for name, test := range map[string]struct {
		// The argument of both is the time since the input.
		reads, isBusy func(elapsed time.Duration) bool
		expected      bool
	}{
		"punctual":                 {always, never, true},
		"busy, and then idle":      {always, isBefore(5 * time.Second), true},
		"starved from the input":   {never, never, false},
		"starved after two echoes": {isBefore(2 * HeartbeatInterval), never, false},
		"starved with rare echoes": {isEverySecond, never, false},
		"busy, and then starved":   {isBefore(6 * time.Second), isBefore(5 * time.Second), false},
		"busy":                     {always, isEverySecond, false},
	} {
		card := New(fabric.CardMember(0), 3, 1, Record{})
		card.Connect(0)
		message := Message{State: State{Role: RoleActive, Record: Record{Epoch: fabric.Epoch{Counter: 1}}}, Echo: Stamp{Incarnation: 1}}
		for now := HeartbeatInterval; now < inputTime+10*time.Second; now += HeartbeatInterval {
			card.Advance(now)
			if now < inputTime || test.reads(now-inputTime) {
				message.Stamp.Time, message.Echo.Time, message.Busy = now, now, now >= inputTime && test.isBusy(now-inputTime)
			}
			card.Receive(0, &message)
		}
		if idleTime := card.GetIdleTime(); idleTime == 0 || idleTime >= inputTime != test.expected {
			t.Errorf("%s: GetIdleTime returned %s for input at %s", name, idleTime, inputTime)
		}
	}
}
