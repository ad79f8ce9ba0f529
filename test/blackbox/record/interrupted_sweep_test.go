//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P1: a pause of the active processor during the sweep of a full feed is hitless.
func TestPauseDuringExpirySweep(t *testing.T)        { runPauseDuringSweep(t, 450*time.Millisecond) }
func TestPauseDuringExpirySweepControl(t *testing.T) { runPauseDuringSweep(t, -300*time.Millisecond) }

func runPauseDuringSweep(t *testing.T, delayAfterDeadline time.Duration) {
	if !runInNamespace(t) {
		return
	}
	prefixCount := getIntegerVariable("RECORD_PREFIXES", 1_000_000)
	r := newRouter(t, true, 120*time.Second, prefixCount+1)
	r.initialSettings.UsesHeartbeatTimeout = true
	r.minRequestTimeout = time.Second
	expiring, alternative := r.addSpeaker(speakerOptions{restartSeconds: 3}), r.addSpeaker(speakerOptions{card: 1})
	receiver := r.addSpeaker(speakerOptions{card: 2, noGracefulRestart: true})
	expiring.addStableRoutes(0, prefixCount, 1)
	alternative.addStableRoutes(0, prefixCount+1, 3)
	r.startRouter()
	r.waitUntil(time.Minute, "the tables", func() bool {
		time.Sleep(200 * time.Millisecond)
		return alternative.isIdle() && receiver.countRoutesFrom(expiring.index) == prefixCount && r.isReady()
	})
	time.Sleep(3 * time.Second)
	r.startProbes([]*flow{{ingress: receiver, prefixIndex: prefixCount - 1}})
	slot := r.findActive()
	expiring.goOffline(false)
	time.Sleep(3*time.Second + delayAfterDeadline)
	r.pauseMember(slot)
	time.Sleep(12 * time.Second)
	for _, s := range []*speaker{alternative, receiver} {
		if _, disconnects := s.takeEvents(); len(disconnects) > 0 {
			t.Errorf("speaker %d lost its connection: %s", s.index, disconnects[0].cause)
		}
	}
	outages, _ := r.prober.takeOutages(func(_ *flow, egress uint8) bool { return egress != notReceived })
	for _, found := range outages {
		t.Errorf("a prefix with a valid alternative lost its probes for %v, expected at most 50 ms", found.duration)
	}
}

func TestPauseDuringExpirySweepWithSilenceTimeout(t *testing.T) {
	TestPauseDuringExpirySweep(t)
}
