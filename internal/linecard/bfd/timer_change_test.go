package bfd

import (
	"testing"
	"time"

	"nsfr/internal/platform/monotonic"
)

func TestJoiningAnotherGroupDoesNotDelayTheNextPacket(t *testing.T) {
	const interval = 1000
	var schedule transmitSchedule
	changed := &transmitTimer{interval: interval, multiplier: 1, dueAt: 900}
	timers := []*transmitTimer{changed, {interval: interval, multiplier: 3, dueAt: 1700}}
	for now := monotonic.Time(800); !schedule.advance(changed, timers, interval, 3, now); now++ {
		if now >= 900 {
			t.Fatal("the packet that was due at 900 has not been sent")
		}
	}
}

func TestShorterIntervalOfTheNeighborCountsAfterItsPollSequence(t *testing.T) {
	const short, long = 15 * time.Millisecond, 50 * time.Millisecond
	m := NewMachine(Parameters{Interval: short, Multiplier: 3}, 1, 1)
	for _, step := range []struct {
		interval, expected time.Duration
		isPoll, isFinal    bool
	}{
		{long, long, false, false}, {short, long, true, false}, {short, long, false, true}, {short, short, false, false}, {long, long, true, false},
	} {
		m.Receive(Packet{State: Init, Multiplier: 3, DesiredTransmitInterval: step.interval, Poll: step.isPoll, Final: step.isFinal}, 2)
		if actual := m.GetStatus().DetectionTime; actual != 3*step.expected {
			t.Errorf("%+v: the detection time is %s, expected %s", step, actual, 3*step.expected)
		}
	}
}

func TestHandshakeIsNotSlowedByALongInterval(t *testing.T) {
	packet := NewMachine(Parameters{Interval: time.Minute, Multiplier: 3}, 1, 1).BuildPacket()
	if packet.DesiredTransmitInterval != time.Second || packet.RequiredReceiveInterval != time.Second {
		t.Errorf("a session that is Down sends %+v, expected intervals of 1 s", packet)
	}
}

func TestLateFinalDoesNotEndTheNextPollSequence(t *testing.T) {
	fast, slow := Parameters{Interval: 50 * time.Millisecond, Multiplier: 3}, Parameters{Interval: time.Second, Multiplier: 3}
	m := NewMachine(fast, 1, 1)
	receive := func(milliseconds time.Duration, isFinal bool) {
		m.Receive(Packet{State: Init, Multiplier: 3, Final: isFinal}, monotonic.Time(milliseconds*time.Millisecond))
	}
	receive(1, false)
	receive(2, true)
	receive(1000, false)
	m.SetParameters(slow)
	m.SetParameters(fast)
	// With a round trip of 300 ms, answers to the first sequence arrive until 1600 ms.
	receive(1300, true)
	receive(1310, false)
	receive(1600, true)
	if actual := m.GetStatus().DetectionTime; actual != 3*slow.Interval {
		t.Errorf("the detection time is %s before the neighbor knows the shorter interval", actual)
	}
}
