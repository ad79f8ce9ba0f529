//go:build blackbox

package router

import (
	"net/netip"
	"syscall"
	"testing"
)

// runForkedHistory starts a new state directory with one older disk of a processor, and commits.
// The standby then gets a disk that the router had used later, before it lost the directory.
func runForkedHistory(t *testing.T, startsWithOlderDisk bool) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	olderDiskPath := r.copyDisk("processor-0")
	for range 3 {
		r.waitUntilReady()
		r.runCommand("switchover", "--wait")
	}
	laterDiskPath := r.copyDisk("processor-1")
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell("", "rm -r *")
	if startsWithOlderDisk {
		r.runShell(olderDiskPath, `cp -a "$BACKUP" processor-0`)
	}
	r.startSupervisor()
	r.waitUntilReady()
	checkDiskReplacement(r, s, processorNames[1-r.getRedundancy().Slot], laterDiskPath)
}

func TestDiskOfForkedHistory(t *testing.T)        { runForkedHistory(t, true) }
func TestDiskOfForkedHistoryControl(t *testing.T) { runForkedHistory(t, false) }

// runBootWithLaterDisks returns all disks to an older copy, commits, and boots with the later disks of
// processNames. Those also hold a commit for each of laterPrefixes.
func runBootWithLaterDisks(t *testing.T, cardCount int, processNames string, laterPrefixes ...netip.Prefix) {
	runBootWithCopiedDisks(t, "cp -a", cardCount, processNames, laterPrefixes...)
}

// runBootWithCopiedDisks is runBootWithLaterDisks, with the command that copies those disks.
func runBootWithCopiedDisks(t *testing.T, copyCommand string, cardCount int, processNames string, laterPrefixes ...netip.Prefix) {
	r := newRouter(t)
	s := startRouterWithHistory(r, cardCount, 0)
	olderPath := r.copyDisk(".")
	for _, prefix := range laterPrefixes {
		r.commitOriginatedPrefix(prefix)
	}
	for range 3 {
		r.waitUntilReady()
		r.runCommand("switchover", "--wait")
	}
	laterPath := r.copyDisk(".")
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell(olderPath, `rm -r *; cp -a "$BACKUP"/. .`)
	r.startSupervisor()
	r.waitUntilReady()
	r.commitOriginatedPrefix(thirdPrefix)
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell(laterPath, `for name in `+processNames+`; do rm -r $name; `+copyCommand+` "$BACKUP/$name" .; done`)
	r.startSupervisor()
	assertRunningConfig(r, s, thirdPrefix)
}

func TestBootWithDiskOfForkedHistory(t *testing.T) { runBootWithLaterDisks(t, 8, "processor-1 card-7") }

func TestOneCardBootWithForkedDisk(t *testing.T)        { runBootWithLaterDisks(t, 1, "processor-1") }
func TestOneCardBootWithForkedDiskControl(t *testing.T) { runBootWithLaterDisks(t, 2, "processor-1") }

func TestOneCardBootWithForkedCardDisk(t *testing.T) { runBootWithLaterDisks(t, 1, "card-0") }

func TestOneCardBootWithLongerFork(t *testing.T) {
	runBootWithLaterDisks(t, 1, "processor-1", generatePrefixes(0, 3)...)
}
