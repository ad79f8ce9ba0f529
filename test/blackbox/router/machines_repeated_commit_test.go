//go:build blackbox

package router

import (
	"strings"
	"testing"
	"time"
)

// runRepeatedCommitAfterStandbyFailure repeats a commit as a new command, and then boots with an old disk of the cards' machine and
// without the machine that was active. With failsInCommit, the standby's machine loses power in the last step of the first
// command, and otherwise just after it. The revision must survive if the second command has succeeded.
func runRepeatedCommitAfterStandbyFailure(t *testing.T, failsInCommit bool) {
	c := newMachineCluster(newRouter(t))
	s := c.addSpeaker(64501, speakerOptions{})
	c.setOriginatedPrefix(firstPrefix)
	c.startMachines()
	c.commitOriginatedPrefix(secondPrefix)
	oldDiskPath := c.cards.saveDisk()
	active, standby := c.getProcessorMachines()
	time.Sleep(500 * time.Millisecond) // Every process stores its previous vote.
	c.setOriginatedPrefix(thirdPrefix)
	configPath := c.writeConfig()
	delayWrites(t, standby.getStatePath(standby.name, "redundancy", "vote"), 2*time.Second)
	first := c.startObservedCommand("config", "commit", configPath)
	if failsInCommit {
		waitUntil(t, defaultTimeout, "the new revision", func() bool {
			return strings.Contains(c.describeCommand("config", "show"), thirdPrefix.String())
		})
		_ = first.process.Kill() // It would otherwise fail with an unknown outcome after 30 s.
	} else {
		first.requireSuccess()
	}
	standby.powerOff()
	second := c.startObservedCommand("config", "commit", configPath)
	select {
	case <-second.exited:
	case <-time.After(5 * time.Second):
		_ = second.process.Kill() // It may retry until the standby returns.
	}
	if second.waitForExit().err != nil && failsInCommit {
		return // Only an acknowledged commit must survive.
	}
	t.Logf("the second command has the result %v and the output %q", second.err, second.getOutput())
	for _, m := range c.machines {
		m.powerOff()
	}
	c.cards.replaceDisk(oldDiskPath)
	c.healNetwork()
	standby.startSupervisor()
	c.cards.startSupervisor()
	time.Sleep(7 * time.Second) // Two machines wait up to 5 s for the third.
	active.startSupervisor()
	c.waitUntilReady()
	assertRunningConfig(c.router, s, thirdPrefix)
}

func TestRepeatedCommitAfterStandbyFailure(t *testing.T) {
	runRepeatedCommitAfterStandbyFailure(t, true)
}

func TestRepeatedCommitAfterStandbyFailureControl(t *testing.T) {
	runRepeatedCommitAfterStandbyFailure(t, false)
}
