//go:build blackbox

package router

import (
	"strings"
	"testing"
	"time"
)

// TestHandoversDuringFullTableBursts also logs the pauses of the slow path, and the longest gap between two probes.
func TestHandoversDuringFullTableBursts(t *testing.T) {
	b := newHandoverBed(newSerialRouter(t), 1_000_000)
	b.startWithoutProbes()
	probes := b.startProber(b.receiver, time.Millisecond, b.prefixes[0])
	b.stopProbes = func() (sentCount, receivedCount int64) {
		probes.stopProbes()
		flow := probes.getStatistics(b.prefixes[0])
		return int64(flow.sentCount), int64(flow.receivedCount)
	}
	for _, isBurst := range []bool{false, true} {
		stopChurn := func() {}
		if isBurst {
			stopChurn = b.startChurn(0)
		}
		for round := range 8 {
			b.handOver(round % 2)
			time.Sleep(time.Duration(round%4) * 40 * time.Millisecond)
		}
		t.Logf("with a burst: %t, longest gap so far: %v", isBurst, probes.getStatistics(b.prefixes[0]).maxGap)
		stopChurn()
	}
	for _, line := range b.listLogLines("handover committed") {
		t.Log(line[strings.Index(line, "duration"):])
	}
	b.requireNoEffect()
}
