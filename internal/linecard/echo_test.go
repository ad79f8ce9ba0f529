package linecard

import (
	"testing"
	"time"

	"nsfr/internal/linecard/bfd"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/monotonic"
)

// echoScenario has times from the start of a BFD session, which is Up until echoFailureTime.
type echoScenario struct {
	// The neighbor forwards the echoes that are sent from forwardingStart until forwardingEnd.
	forwardingStart, forwardingEnd time.Duration
	roundTrip, detectionTime       time.Duration
	hasCBit                        bool
	// The card does not run from stallStart for a minute, and its buffers overflow until overflowEnd.
	stallStart, overflowEnd time.Duration
}

const echoFailureTime, echoEndTime = 100 * time.Second, 300 * time.Second

// runEchoScenario returns when the failure was confirmed, or 0, and how many echoes were sent while BFD was Up.
func runEchoScenario(scenario echoScenario) (confirmationTime time.Duration, idleCount int) {
	var monitor echoMonitor
	var inFlight []dataplane.EchoReturn
	var returned dataplane.EchoReturn
	for elapsed := time.Second; elapsed < echoEndTime; elapsed += 10 * time.Millisecond {
		if elapsed == scenario.stallStart {
			elapsed += time.Minute
		}
		now := monotonic.Time(elapsed)
		for len(inFlight) > 0 && now.Sub(inFlight[0].SendTime) >= scenario.roundTrip {
			returned, inFlight = inFlight[0], inFlight[1:]
		}
		status := bfd.Status{State: bfd.Up, DetectionTime: scenario.detectionTime, RemoteControlPlaneIndependent: scenario.hasCBit}
		if elapsed >= echoFailureTime {
			status.State, status.Failed = bfd.Down, true
		}
		isDue := monitor.update(echoEvent{
			status: status, getReturn: func() dataplane.EchoReturn { return returned },
			countOverflowDrops: func() uint64 { return uint64(min(elapsed, scenario.overflowEnd)) },
		}, now)
		if isDue && !status.Failed {
			idleCount++
		}
		if isDue && elapsed >= scenario.forwardingStart && elapsed < scenario.forwardingEnd {
			inFlight = append(inFlight, dataplane.EchoReturn{SendTime: now, RoundTrip: scenario.roundTrip})
		}
		if monitor.phase == echoLost {
			return elapsed, idleCount
		}
	}
	return 0, idleCount
}

func TestEchoLossConfirmsAFailureOnlyIfEchoesReturnedBefore(t *testing.T) {
	const second, lossTime = time.Second, maxLostEchoCount * echoInterval
	const lateCut = 200 * second
	for name, test := range map[string]struct {
		scenario echoScenario
		expected time.Duration
	}{
		"the neighbor forwards":   {echoScenario{forwardingEnd: echoEndTime}, 0},
		"the link is cut":         {echoScenario{forwardingEnd: echoFailureTime}, echoFailureTime + lossTime},
		"the link is cut later":   {echoScenario{forwardingEnd: lateCut}, lateCut + lossTime},
		"BFD fails late":          {echoScenario{forwardingEnd: 70 * second, detectionTime: 30 * second}, echoFailureTime + lossTime},
		"first echoes are lost":   {echoScenario{forwardingStart: 50 * second, forwardingEnd: lateCut}, lateCut + lossTime},
		"it never forwards":       {echoScenario{}, 0},
		"it filters echoes early": {echoScenario{forwardingEnd: 70 * second}, 0},
		"the round trip is long":  {echoScenario{forwardingEnd: echoEndTime, roundTrip: 3 * second}, 0},
		"the card stalls":         {echoScenario{forwardingEnd: echoEndTime, stallStart: 150 * second}, 0},
		"its buffers overflow":    {echoScenario{forwardingEnd: echoFailureTime, overflowEnd: lateCut}, lateCut + lossTime},
	} {
		actual, idleCount := runEchoScenario(test.scenario)
		if actual != test.expected {
			t.Errorf("%s: the failure was confirmed at %v, expected %v", name, actual, test.expected)
		}
		if limit := int(echoFailureTime/idleEchoInterval) + 8; idleCount > limit {
			t.Errorf("%s: %d echoes were sent while BFD was Up, expected at most %d", name, idleCount, limit)
		}
	}
}

func TestNeighborWithCBitGetsNoEcho(t *testing.T) {
	if confirmationTime, idleCount := runEchoScenario(echoScenario{hasCBit: true}); confirmationTime != 0 || idleCount != 0 {
		t.Errorf("confirmationTime is %v and idleCount %d, expected 0", confirmationTime, idleCount)
	}
}
