//go:build blackbox

package fleet

import "testing"

// The changes of a returning neighbor take effect within the checker's 10 s, although they follow its table.
func TestReturningNeighborOnSlowCore(t *testing.T) {
	path := writeLabFile(t, `seed: 38
router_cpu_count: 1
topology:
  workload: {ipv4_prefixes: 250000}
  policies: {prefer: [{set: {local_preference: 200}, action: accept}]}
  routers:
    - name: edge
      neighbors: [{name: primary, count: 30, feed: {preference: 200}, import: prefer}, {name: transit, count: 27}]
steps:
  - {churn: 20000}
  - {fault: saturate-cpu, target: edge, value: 12, for: 60s}
  - {fault: cut-link, target: edge/primary, for: 500ms}
  - {sleep: 60s}
  - {wait: recovered, timeout: 300s}
expect: {held: [BFD, Advertisements]}
`)
	if output, err := runLabCommand("run", path, "--nonstop-routing=false", "--quiet", "--directory", t.TempDir()); err != nil {
		t.Errorf("nsfr lab run: %v, expected a pass\n%s", err, output)
	}
}
