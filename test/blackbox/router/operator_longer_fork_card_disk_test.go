//go:build blackbox

package router

import (
	"strings"
	"syscall"
	"testing"
)

// A card's disk names a later revision of an abandoned fork, whose snapshot no disk holds.
// A boot tolerates one bad disk with one or two cards, and two with four or eight.

func TestOneCardBootWithCardDiskOfLongerFork(t *testing.T) {
	runBootWithLaterDisks(t, 1, "card-0", generatePrefixes(0, 3)...)
}

func TestOneCardBootWithCardDiskOfLongerForkControl(t *testing.T) {
	runBootWithLaterDisks(t, 2, "card-0", generatePrefixes(0, 3)...)
}

func TestBootWithLongerForkWithoutFileTimes(t *testing.T) {
	runBootWithCopiedDisks(t, "cp -r", 1, "card-0", generatePrefixes(0, 3)...)
}

func TestFourCardBootWithCardDisksOfLongerFork(t *testing.T) {
	runBootWithLaterDisks(t, 4, "card-2 card-3", generatePrefixes(0, 3)...)
}

func TestFourCardBootWithCardDisksOfLongerForkControl(t *testing.T) {
	runBootWithLaterDisks(t, 8, "card-2 card-3", generatePrefixes(0, 3)...)
}

// The disks look like those of a longer fork, except that the card's vote is newer than the processors' revision.
// That revision must not replace the acknowledged one.
func TestOneCardBootWithTwoOldProcessorDisks(t *testing.T) {
	r := newRouter(t)
	startRouterWithHistory(r, 1, 0)
	olderPath := r.copyDisk(".")
	r.commitOriginatedPrefix(thirdPrefix)
	r.copyDisk("card-0") // It waits for the card's vote.
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell(olderPath, `rm -r processor-*; cp -a "$BACKUP"/processor-* .`)
	r.startSupervisor()
	waitUntil(t, defaultTimeout, "the report of the missing revision", func() bool {
		return strings.Contains(r.describeCommand("show", "redundancy"), "no reachable processor holds the committed config, revision 3")
	})
}
