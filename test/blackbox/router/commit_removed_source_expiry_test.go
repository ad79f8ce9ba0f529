//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkRemovedSourceExpiry commits a costly import policy, and with removesNeighbor the removal of the best
// feed. Both processors then die. No route may outlive the grace period of 5 s (P5).
func checkRemovedSourceExpiry(t *testing.T, removesNeighbor bool) {
	r, _, feeds := startCostlyPolicyRouter(t, 3000)
	if removesNeighbor {
		feeds[0].neighbor = nil
	}
	r.commitConfig()
	time.Sleep(time.Second)
	r.setHeld(true, processorNames[:]...)
	r.killBothProcessors()
	time.Sleep(12 * time.Second)
	assertEqual(t, "the number of FIB entries 7 s after the deadline", r.countFIBEntries(), 0)
}

func TestRemovedSourceExpiresWithoutProcessor(t *testing.T) { checkRemovedSourceExpiry(t, true) }
func TestRemovedSourceExpiresWithoutProcessorControl(t *testing.T) {
	checkRemovedSourceExpiry(t, false)
}
