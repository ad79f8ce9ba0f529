package bfd

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"nsfr/internal/platform/monotonic"
)

var defaultParameters = Parameters{Interval: 50 * time.Millisecond, Multiplier: 3, ControlPlaneIndependent: true}

// simulatedLink connects two machines in virtual time, in steps of 1 ms.
type simulatedLink struct {
	timers    [2]transmitTimer
	now       monotonic.Time
	machines  [2]*Machine
	schedules [2]transmitSchedule
	// isLost decides whether a packet of the given sender is lost.
	isLost func(sender int, packet Packet) bool
}

func newEstablishedLink(t *testing.T, first, second Parameters) *simulatedLink {
	t.Helper()
	link := &simulatedLink{now: monotonic.Time(time.Second), isLost: func(int, Packet) bool { return false }}
	for side, parameters := range []Parameters{first, second} {
		link.machines[side] = NewMachine(parameters, uint32(side+1), link.now)
		link.schedules[side].random.Seed(1, uint64(side))
	}
	link.advance(2 * time.Second)
	link.expectStatus(t, 0, Up, false, 0)
	link.expectStatus(t, 1, Up, false, 0)
	return link
}

func (l *simulatedLink) advance(duration time.Duration) {
	for range duration / time.Millisecond {
		l.now = l.now.Add(time.Millisecond)
		for side, machine := range l.machines {
			machine.Expire(l.now)
			if l.schedules[side].advance(&l.timers[side], nil, machine.GetTransmitInterval(), machine.parameters.Multiplier, l.now) || machine.HasUrgentPacket() {
				if packet := machine.BuildPacket(); !l.isLost(side, packet) {
					l.machines[1-side].Receive(packet, l.now)
				}
			}
		}
	}
}

func (l *simulatedLink) expectStatus(t *testing.T, side int, state State, failed bool, failureCount uint64) {
	t.Helper()
	if status := l.machines[side].GetStatus(); status.State != state || status.Failed != failed || status.FailureCount != failureCount {
		t.Fatalf("side %d has %+v, expected state %s, failed %t and %d failures", side, status, state, failed, failureCount)
	}
}

func TestAsymmetricTimers(t *testing.T) {
	link := newEstablishedLink(t, defaultParameters, Parameters{Interval: 100 * time.Millisecond, Multiplier: 5})
	for side, detectionTime := range []time.Duration{500 * time.Millisecond, 300 * time.Millisecond} {
		status := link.machines[side].GetStatus()
		if status.TransmitInterval != 100*time.Millisecond || status.DetectionTime != detectionTime ||
			status.RemoteControlPlaneIndependent != (side == 1) {
			t.Errorf("side %d has %+v", side, status)
		}
	}
}

func TestOneWayCutIsDetectedAtTheDeadlineOnBothSides(t *testing.T) {
	link := newEstablishedLink(t, defaultParameters, defaultParameters)
	link.machines[0].Receive(link.machines[1].BuildPacket(), link.now)
	link.isLost = func(sender int, _ Packet) bool { return sender == 1 }
	link.advance(149 * time.Millisecond)
	link.expectStatus(t, 0, Up, false, 0)
	link.advance(time.Millisecond)
	link.expectStatus(t, 0, Down, true, 1)
	link.expectStatus(t, 1, Down, true, 1)
	if status := link.machines[0].GetStatus(); status.Diagnostic != DetectionTimeExpired || status.RemoteDiscriminator != 0 {
		t.Errorf("status after expiry is %+v", status)
	}

	link.isLost = func(int, Packet) bool { return false }
	link.advance(2 * time.Second)
	link.expectStatus(t, 0, Up, false, 1)
	link.expectStatus(t, 1, Up, false, 1)
}

func TestAdminDownIsNoFailure(t *testing.T) {
	link := newEstablishedLink(t, defaultParameters, defaultParameters)
	link.machines[1].SetMode(Disabled, link.now)
	link.advance(10 * time.Second)
	link.expectStatus(t, 0, Down, false, 0)
	link.expectStatus(t, 1, AdminDown, false, 0)
}

func TestStopIsAPlannedFailureUntilTheSessionIsUpOrDisabled(t *testing.T) {
	for mode, state := range map[Mode]State{Enabled: Up, Disabled: Down} {
		link := newEstablishedLink(t, defaultParameters, defaultParameters)
		link.machines[1].SetMode(Stopped, link.now)
		link.advance(10 * time.Second)
		if status := link.machines[0].GetStatus(); !status.HasPathFailed() || !status.IsFailurePlanned {
			t.Errorf("the neighbor of a stopped system has %+v", status)
		}
		link.machines[1] = NewMachine(defaultParameters, 3, link.now)
		link.machines[1].SetMode(mode, link.now)
		link.isLost = func(int, Packet) bool { return true }
		link.advance(5 * time.Second)
		link.isLost = func(int, Packet) bool { return false }
		link.advance(5 * time.Second)
		link.expectStatus(t, 0, state, false, 1)
	}
}

func TestAdminDownSurvivesTheLossOfItsFirstPacket(t *testing.T) {
	link := newEstablishedLink(t, defaultParameters, defaultParameters)
	sentCount := 0
	link.isLost = func(_ int, packet Packet) bool {
		if packet.State == AdminDown {
			sentCount++
		}
		return packet.State == AdminDown && sentCount == 1
	}
	link.machines[1].SetMode(Disabled, link.now)
	link.advance(10 * time.Second)
	link.expectStatus(t, 0, Down, false, 0)
	if sentCount > 20 {
		t.Errorf("%d packets in 10 s, expected a return to the slow rate", sentCount)
	}
}

func TestForcedDownIsAFailureUntilEnabled(t *testing.T) {
	link := newEstablishedLink(t, defaultParameters, defaultParameters)
	link.machines[1].SetMode(ForcedDown, link.now)
	link.advance(time.Millisecond)
	link.expectStatus(t, 0, Down, true, 1)
	link.advance(10 * time.Second)
	link.expectStatus(t, 0, Init, true, 1)
	link.machines[1].SetMode(Enabled, link.now)
	link.advance(2 * time.Second)
	link.expectStatus(t, 0, Up, false, 1)
}

func TestSessionThatNeverCameUpHasNotFailed(t *testing.T) {
	now := monotonic.Time(time.Second)
	machine := NewMachine(defaultParameters, 1, now)
	machine.Receive(NewMachine(defaultParameters, 2, now).BuildPacket(), now)
	machine.Expire(now.Add(time.Minute))
	if status := machine.GetStatus(); status.State != Down || status.Diagnostic != DetectionTimeExpired || status.Failed {
		t.Errorf("status is %+v", status)
	}
}

func TestUnknownDiscriminatorIsIgnored(t *testing.T) {
	link := newEstablishedLink(t, defaultParameters, defaultParameters)
	link.machines[0].Receive(Packet{State: Down, Multiplier: 3, MyDiscriminator: 2, YourDiscriminator: 99}, link.now)
	link.expectStatus(t, 0, Up, false, 0)
}

func TestPollRepeatsUntilFinalArrives(t *testing.T) {
	link := newEstablishedLink(t, defaultParameters, defaultParameters)
	lostCount := 0
	link.isLost = func(_ int, packet Packet) bool {
		if packet.Final && lostCount == 0 {
			lostCount++
			return true
		}
		return false
	}
	link.machines[0].SetParameters(Parameters{Interval: time.Second, Multiplier: 3})
	for lostCount == 0 {
		link.advance(time.Millisecond)
	}
	if interval := link.machines[0].GetTransmitInterval(); interval != defaultParameters.Interval {
		t.Errorf("transmit interval before Final is %s", interval)
	}
	link.advance(5 * time.Second)
	if interval := link.machines[0].GetTransmitInterval(); interval != time.Second {
		t.Errorf("transmit interval after Final is %s", interval)
	}
	link.expectStatus(t, 0, Up, false, 0)
	link.expectStatus(t, 1, Up, false, 0)
}

func TestRandomTimerChangesCauseNoFailure(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	link := newEstablishedLink(t, defaultParameters, defaultParameters)
	for range 2000 {
		interval := []time.Duration{10, 50, 300, 2000}[random.IntN(4)] * time.Millisecond
		link.machines[random.IntN(2)].SetParameters(Parameters{Interval: interval, Multiplier: uint8(2 + random.IntN(4))})
		link.advance(time.Duration(random.IntN(500)) * time.Millisecond)
		link.expectStatus(t, 0, Up, false, 0)
		link.expectStatus(t, 1, Up, false, 0)
	}
}

func TestNeighborCanStopPeriodicPackets(t *testing.T) {
	for name, modify := range map[string]func(*Packet){
		"required receive interval 0": func(packet *Packet) { packet.RequiredReceiveInterval = 0 },
		"Demand mode":                 func(packet *Packet) { packet.Demand = true },
	} {
		link := newEstablishedLink(t, defaultParameters, defaultParameters)
		packet := link.machines[1].BuildPacket()
		modify(&packet)
		link.machines[0].Receive(packet, link.now)
		if interval := link.machines[0].GetTransmitInterval(); interval != 0 {
			t.Errorf("%s: transmit interval is %s", name, interval)
		}
	}
}

func TestEverySessionKeepsItsIntervalAndEqualTimersShareCycles(t *testing.T) {
	const groupCount = 20
	var schedule transmitSchedule
	var timers []*transmitTimer
	var sentAt [2 * groupCount]monotonic.Time
	for now := monotonic.Time(1); now < 10_000; now++ {
		if now%7 == 0 && len(timers) < len(sentAt) {
			timers = append(timers, &transmitTimer{})
		}
		for index, timer := range timers {
			interval := time.Duration(100 + 4*(index%groupCount))
			if !schedule.advance(timer, timers, interval, 3, now) {
				continue
			}
			if gap := now.Sub(sentAt[index]); sentAt[index] != 0 && (gap < interval*3/4 || gap > interval) {
				t.Fatalf("session %d with interval %s transmits after %s", index, interval, gap)
			}
			sentAt[index] = now
		}
	}
	if !slices.Equal(sentAt[:groupCount], sentAt[groupCount:]) {
		t.Errorf("sessions with equal timers last transmitted at %v", sentAt)
	}
}

func TestJitterRange(t *testing.T) {
	for _, test := range []struct {
		random     float64
		multiplier uint8
		expected   time.Duration
	}{{0, 3, 750}, {1, 3, 1000}, {0, 1, 750}, {1, 1, 900}} {
		if actual := applyJitter(1000, test.multiplier, test.random); actual != test.expected {
			t.Errorf("%+v: interval is %s", test, actual)
		}
	}
}

func TestAdminDownEndsAFailureWhileTheSessionIsForcedDown(t *testing.T) {
	m := NewMachine(defaultParameters, 1, 1)
	m.Receive(Packet{State: Init, Multiplier: 3}, 2)
	m.SetMode(ForcedDown, 3)
	m.Receive(Packet{State: AdminDown, Multiplier: 3}, 4)
	later := monotonic.Time(time.Minute)
	m.Expire(later)
	if m.SetMode(Enabled, later); m.GetStatus().Failed {
		t.Error("the session counts as failed after the neighbor's AdminDown")
	}
}

func TestTimeoutThatTheNeighborSignalsIsAPathFailureWithoutTheCBit(t *testing.T) {
	for diagnostic, expected := range map[Diagnostic]bool{DetectionTimeExpired: true, NoDiagnostic: false} {
		m := NewMachine(defaultParameters, 1, 1)
		m.Receive(Packet{State: Init, Multiplier: 3}, 2)
		if m.Receive(Packet{State: Down, Diagnostic: diagnostic, Multiplier: 3}, 3); m.GetStatus().HasPathFailed() != expected {
			t.Errorf("diagnostic %s: the status is %+v, expected a path failure: %t", diagnostic, m.GetStatus(), expected)
		}
	}
}
