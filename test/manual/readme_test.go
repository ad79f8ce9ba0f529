//go:build interop

package manual

import (
	"slices"
	"strings"
	"testing"
)

// TestREADME runs the block of commands that starts the two example routers.
func TestREADME(t *testing.T) {
	p := openShell(t).openPage("README.md")
	blockLineNumber := p.examples[p.findExample("examples/neighbor.yaml")].BlockLineNumber
	p.examples = slices.DeleteFunc(p.examples, func(example Example) bool { return example.BlockLineNumber != blockLineNumber })
	if !strings.HasPrefix(p.examples[0].Text, "go build") { // An earlier block builds it.
		p.run("go " + buildArguments)
	}
	p.run("set -m") // Job control is on in the reader's interactive shell.
	p.followUntil("switchover")
	// The page's sleep does not bound the start on a busy machine.
	const options = " --config examples/router.yaml"
	p.run("bin/nsfr show bgp summary"+options, "1 of 1 sessions up", "1 protected")
	p.run("bin/nsfr show redundancy"+options, "Switchover: ready")
	p.followUntil("kill")
	p.run("bin/nsfr show redundancy"+options, "Recovery completed ... with nonstop routing")
	p.followToEnd()
	p.run("wait; while grep -qsx nsfr /proc/[0-9]*/comm; do sleep 0.1; done")
}
