//go:build blackbox

package router

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// runBootAfterLossOfActive removes the power of the active machine, and after the takeover that of the other two. The first one and
// the cards' machine then boot with intact disks, and must route. With failsInCommit, the first machine has stored its vote for a
// commit that no other process has heard of.
func runBootAfterLossOfActive(t *testing.T, failsInCommit bool) {
	c := newMachineCluster(newRouter(t))
	c.useHeartbeatTimeout()
	freezeByMachine := map[*hostMachine]func() func(){}
	for _, m := range c.machines[:2] {
		freezeByMachine[m] = mountFreezableDisk(t, m.getStatePath())
	}
	s := c.addSpeaker(64501, speakerOptions{})
	c.setOriginatedPrefix(firstPrefix)
	c.startMachines()
	c.commitOriginatedPrefix(secondPrefix)
	active, standby := c.getProcessorMachines()
	if failsInCommit {
		cutOffBeforePublication(c, active, standby, freezeByMachine[standby])
	}
	active.powerOff()
	waitUntil(t, defaultTimeout, "the previous revision from the successor", func() bool {
		return strings.Contains(c.describeCommand("config", "show"), secondPrefix.String())
	})
	standby.powerOff()
	c.cards.powerOff()
	c.healNetwork()
	active.startSupervisor()
	c.cards.startSupervisor()
	time.Sleep(5 * time.Second) // Two machines wait up to 5 s for the third.
	assertRunningConfig(c.router, s, secondPrefix)
}

// cutOffBeforePublication starts a commit, and drops the packets from active while standby stores the snapshot.
// It returns once active has stored its vote for that commit.
func cutOffBeforePublication(c *machineCluster, active, standby *hostMachine, freezeStandbyDisk func() func()) {
	time.Sleep(500 * time.Millisecond) // Every process stores its previous vote.
	directory := active.getStatePath(active.name, "redundancy")
	readVote := func() []byte {
		content, _ := os.ReadFile(filepath.Join(directory, "vote"))
		return content
	}
	countConfigs := func() int {
		paths, _ := filepath.Glob(filepath.Join(directory, "*.config"))
		return len(paths)
	}
	previousVote, previousCount := readVote(), countConfigs()
	c.setOriginatedPrefix(thirdPrefix)
	thawDisk := freezeStandbyDisk()
	commit := c.startObservedCommand("config", "commit", c.writeConfig())
	waitUntil(c.t, defaultTimeout, "the new text on the active machine", func() bool { return countConfigs() > previousCount })
	time.Sleep(200 * time.Millisecond) // The standby receives it.
	c.dropPackets(active, standby, c.cards)
	defer func() { _ = commit.process.Kill() }() // It would otherwise retry.
	thawDisk()
	waitUntil(c.t, defaultTimeout, "the new vote on the active machine", func() bool { return !bytes.Equal(readVote(), previousVote) })
}

func TestBootAfterLossOfActiveInCommit(t *testing.T)        { runBootAfterLossOfActive(t, true) }
func TestBootAfterLossOfActiveInCommitControl(t *testing.T) { runBootAfterLossOfActive(t, false) }
