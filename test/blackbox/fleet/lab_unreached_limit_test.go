//go:build blackbox

package fleet

import (
	"fmt"
	"testing"
)

// A maximum_prefixes that no feed reaches exempts no session from P1 and P2.
func TestLabJudgesSessionBelowItsLimit(t *testing.T)        { runTakeoverBelowLimit(t, 4999) }
func TestLabJudgesSessionBelowItsLimitControl(t *testing.T) { runTakeoverBelowLimit(t, 1_000_000) }

func runTakeoverBelowLimit(t *testing.T, maximumPrefixes int) {
	path := writeLabFile(t, fmt.Sprintf(`topology:
  workload: {ipv4_prefixes: 5000}
  routers: [{name: a, neighbors: [{name: p, count: 8, feed: {fraction: 0.5}}]}]
steps:
  - {fault: commit, target: a, config: {sessions: [{ports: p, maximum_prefixes: %d}]}}
  - {sleep: 1s}
  - {fault: kill, target: a/active}
  - {wait: recovered}
expect: {held: [P1, P2]}
`, maximumPrefixes))
	if output, err := runLabCommand("run", path, "--directory", t.TempDir()); err != nil {
		t.Errorf("nsfr lab run: %v, expected a pass\n%s", err, output)
	}
}
