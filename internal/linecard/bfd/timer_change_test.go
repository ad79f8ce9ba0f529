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
