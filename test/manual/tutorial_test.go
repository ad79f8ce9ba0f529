//go:build interop

package manual

import "testing"

// networkPrograms are those that the scripts in examples/networks need.
var networkPrograms = []string{"/usr/lib/frr/zebra", "vtysh", "ping"}

func TestTutorial(t *testing.T) {
	openShell(t, networkPrograms...).openPage("docs/tutorial.md").followToEnd()
}
