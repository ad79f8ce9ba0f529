//go:build blackbox

package fleet

import (
	"fmt"
	"testing"
)

// A correct router passes if it ends a session with another router at maximum_prefixes.
func TestLabLoweredPrefixLimitOnLink(t *testing.T) { runLinkChange(t, "maximum_prefixes: 10") }

func TestLabLoweredPrefixLimitOnLinkControl(t *testing.T) { runLinkChange(t, "disabled: true") }

func runLinkChange(t *testing.T, setting string) {
	requireScenarioPass(t, fmt.Sprintf(twoRouterTopology, 1, 0),
		fmt.Sprintf("{fault: commit, target: b, config: {sessions: [{ports: links, %s}]}}", setting), "{sleep: 1s}")
}
