//go:build blackbox

package router

import (
	"fmt"
	"testing"
)

// checkDrainAfterRename drains port-1, and commits a file without a drain key that renames both ports. The same link must stay drained.
func checkDrainAfterRename(t *testing.T, drainedName, otherName string) {
	r := newRouter(t)
	drained, other := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	r.startRouter()
	r.runCommand("drain", "port", "port-1")
	drained.port["name"], other.port["name"] = drainedName, otherName
	r.commitConfig()
	summary := queryJSON[struct{ Drains []struct{ Name string } }](r, "show", "bgp", "summary")[0]
	assertEqual(t, "the list of drained targets", fmt.Sprint(summary.Drains), "[{port "+drainedName+"}]")
}

func TestDrainFollowsRenameToUsedName(t *testing.T) {
	t.Run("shift", func(t *testing.T) { checkDrainAfterRename(t, "port-2", "port-3") })
	t.Run("swap", func(t *testing.T) { checkDrainAfterRename(t, "port-2", "port-1") })
}

func TestDrainFollowsRenameToUsedNameControl(t *testing.T) {
	checkDrainAfterRename(t, "port-3", "port-4")
}
