//go:build blackbox

package router

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// startForkOfSameEpoch returns the router to an older image of its state directory, and commits thirdPrefix as
// revision 3. laterPath is a copy of the abandoned directory, which has firstPrefix as revision 5 of the same epoch.
func startForkOfSameEpoch(r *router) (s *speaker, laterPath string) {
	s = startEightCardRouter(r, 0)
	imagePath := r.copyDisk(".")
	for range 4 {
		r.waitUntilReady()
		r.runCommand("switchover", "--wait")
	}
	r.commitOriginatedPrefix(firstPrefix)
	r.commitOriginatedPrefix(secondPrefix)
	r.commitOriginatedPrefix(firstPrefix)
	later := r.getRedundancy()
	laterPath = r.copyDisk(".")
	for range 10 { // Either processor can win the election of a start.
		r.stopSupervisor(syscall.SIGTERM)
		r.runShell(imagePath, `rm -r *; cp -a "$BACKUP"/. .`)
		markerCount := s.countEndOfRIBs()
		r.startSupervisor()
		// The router is also ready before the neighbor has connected, but not while it connects.
		waitUntil(r.t, defaultTimeout, "the new session's End-of-RIB", func() bool { return s.countEndOfRIBs() > markerCount })
		for r.waitUntilReady(); r.getRedundancy().Epoch.Counter < later.Epoch.Counter; r.waitUntilReady() {
			r.runCommand("switchover", "--wait")
		}
		if status := r.getRedundancy(); status.Epoch == later.Epoch && status.Slot == later.Slot {
			r.commitOriginatedPrefix(thirdPrefix)
			time.Sleep(500 * time.Millisecond) // Every process stores its vote.
			return s, laterPath
		}
	}
	r.t.Fatalf("the router has not reached the epoch %d.%d", later.Epoch.Counter, later.Slot)
	return nil, ""
}

// runReplacementWithForkedDisks follows the runbook for one disk at a time, and then kills the active processor.
func runReplacementWithForkedDisks(t *testing.T, processNames ...string) {
	r := newRouter(t)
	s, laterPath := startForkOfSameEpoch(r)
	for _, name := range processNames {
		r.replaceDisk(name, filepath.Join(laterPath, name))
		time.Sleep(2 * time.Second)
		r.waitUntilReady()
	}
	if _, err := r.tryCommand("config", "show"); err != nil {
		t.Error(err)
	}
	r.killProcesses(r.getActiveProcessorName())
	assertRunningConfig(r, s, thirdPrefix)
}

func TestSuccessiveForkedDisks(t *testing.T) {
	runReplacementWithForkedDisks(t, "processor-1", "card-7")
}

func TestSuccessiveForkedDisksControl(t *testing.T) { runReplacementWithForkedDisks(t, "card-7") }

// runBootWithForkedDisksOfSameEpoch boots with the abandoned disks of processNames.
func runBootWithForkedDisksOfSameEpoch(t *testing.T, processNames string) {
	r := newRouter(t)
	s, laterPath := startForkOfSameEpoch(r)
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell(laterPath, `for name in `+processNames+`; do rm -r $name; cp -a "$BACKUP/$name" .; done`)
	r.startSupervisor()
	assertRunningConfig(r, s, thirdPrefix)
}

func TestBootWithTwoForkedDisks(t *testing.T) {
	runBootWithForkedDisksOfSameEpoch(t, "processor-1 card-7")
}

func TestBootWithTwoForkedCardDisks(t *testing.T) {
	runBootWithForkedDisksOfSameEpoch(t, "card-6 card-7")
}

func TestBootWithTwoForkedDisksControl(t *testing.T) { runBootWithForkedDisksOfSameEpoch(t, "card-7") }

func TestBootWithTwoForkedCardDisksControl(t *testing.T) {
	runBootWithForkedDisksOfSameEpoch(t, "card-6")
}

// runBootWithOneForkedCardDisk returns to an older image, commits revision 3, stops the router in the middle of an
// election, and boots with one abandoned card disk that has revision 2 in the claimed epoch. An ordinary stop
// sometimes leaves such a claim on the disks. Here four briefly read-only disks keep the election from finishing.
func runBootWithOneForkedCardDisk(t *testing.T, isWiped bool) {
	r := newRouter(t)
	s := startEightCardRouter(r, 0)
	imagePath, diskPathByEpoch := r.copyDisk("."), map[int]string{}
	for range 4 {
		r.waitUntilReady()
		r.runCommand("switchover", "--wait")
		diskPathByEpoch[r.getRedundancy().Epoch.Counter] = r.copyDisk("card-7")
	}
	for range 10 { // The slot of the next epoch must be that of the abandoned disk: 1 for an even counter.
		r.stopSupervisor(syscall.SIGTERM)
		r.runShell(imagePath, `rm -r *; cp -a "$BACKUP"/. .`)
		r.startSupervisor()
		if r.waitUntilReady(); (r.getRedundancy().Epoch.Counter+r.getRedundancy().Slot)%2 == 1 {
			break
		}
	}
	r.commitOriginatedPrefix(thirdPrefix)
	time.Sleep(500 * time.Millisecond) // Every process stores its vote.
	diskPath, activeName := diskPathByEpoch[r.getRedundancy().Epoch.Counter+1], r.getActiveProcessorName()
	var unmounts []func()
	for _, name := range []string{"card-4", "card-5", "card-6", "card-7"} {
		unmounts = append(unmounts, makeReadOnly(t, r.getStatePath(name)))
	}
	r.setHeld(true, activeName)
	r.killProcesses(activeName)
	time.Sleep(500 * time.Millisecond)
	r.stopSupervisor(syscall.SIGTERM)
	r.setHeld(false, activeName)
	for _, unmount := range unmounts {
		unmount()
	}
	if isWiped {
		diskPath = ""
	}
	r.runShell(diskPath, `rm -r card-7; if [ -n "$BACKUP" ]; then cp -a "$BACKUP" card-7; fi`)
	r.startSupervisor()
	assertRunningConfig(r, s, thirdPrefix)
}

func TestBootWithOneForkedCardDisk(t *testing.T)        { runBootWithOneForkedCardDisk(t, false) }
func TestBootWithOneForkedCardDiskControl(t *testing.T) { runBootWithOneForkedCardDisk(t, true) }
