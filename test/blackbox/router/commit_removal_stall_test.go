//go:build blackbox

package router

import (
	"net/netip"
	"strings"
	"testing"
	"time"
)

// checkRollbackOfRemoval leaves a commit of a costly import policy and an originated route unconfirmed.
func checkRollbackOfRemoval(t *testing.T, removesNeighbor bool) {
	r, observer, feeds := startCostlyPolicyRouter(t, 3000)
	if removesNeighbor {
		feeds[0].neighbor = nil
	}
	originated := netip.MustParsePrefix("172.16.0.0/24")
	r.config["routes"] = []fields{{"prefix": originated, "discard": true, "originate": true}}
	r.startCommit("--confirmed", "10s")
	time.Sleep(15 * time.Second)
	t.Log(r.findLogLines("revision"))
	assertEqual(t, "the presence of the originated route 7 s after the rollback was due", observer.getRoute(originated) != nil, false)
	assertEqual(t, "whether the first feed is established 7 s after the rollback was due", feeds[0].isEstablished(), true)
}

func TestRollbackOfRemovalDuringEvaluation(t *testing.T)        { checkRollbackOfRemoval(t, true) }
func TestRollbackOfRemovalDuringEvaluationControl(t *testing.T) { checkRollbackOfRemoval(t, false) }

// TestRemovalWithCostlyPolicyKeepsProcessor outlasts the timeout of 2 min for applying a config, with COSTLY_TABLE_SIZE=500000.
func TestRemovalWithCostlyPolicyKeepsProcessor(t *testing.T) {
	r, observer, feeds := startCostlyPolicyRouter(t, 3000)
	before := r.getRedundancy()
	feeds[0].neighbor = nil
	r.startCommit()
	pollCondition(150*time.Second, func() bool { time.Sleep(time.Second); return len(r.findLogLines("no progress")) > 0 })
	time.Sleep(5 * time.Second)
	t.Log(r.findLogLines("revision"))
	assertEqual(t, "the watchdog's log", strings.Join(r.findLogLines("no progress"), ""), "")
	assertEqual(t, "the observer's closed sessions", observer.countDisconnects(), 0)
	assertEqual(t, "the epoch", r.getRedundancy().Epoch.Counter, before.Epoch.Counter)
}
