//go:build blackbox

package router

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"
)

func runPrograms(t *testing.T, commands ...[]string) {
	t.Helper()
	for _, command := range commands {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", command, err, output)
		}
	}
}

// mountFreezableDisk mounts a new ext4 image at path. freezeDisk blocks its writes for at most 45 s.
func mountFreezableDisk(t *testing.T, path string) (freezeDisk func() (thawDisk func())) {
	image := filepath.Join(t.TempDir(), "disk.img")
	os.MkdirAll(path, 0o700)
	runPrograms(t, []string{"truncate", "-s", "64M", image}, []string{"mkfs.ext4", "-q", image}, []string{"mount", "-o", "loop", image, path})
	t.Cleanup(func() { syscall.Unmount(path, syscall.MNT_DETACH) })
	return func() func() {
		if output, err := exec.Command("fsfreeze", "--freeze", path).CombinedOutput(); err != nil {
			t.Fatalf("fsfreeze: %v: %s", err, output)
		}
		thawDisk := sync.OnceFunc(func() { exec.Command("fsfreeze", "--unfreeze", path).Run() })
		t.Cleanup(thawDisk)
		time.AfterFunc(45*time.Second, thawDisk)
		return thawDisk
	}
}

// runRollbackOnHungDisk freezes the file system of subdirectory while a revision awaits confirmation.
func runRollbackOnHungDisk(t *testing.T, subdirectory string) {
	r := newFullRouter(t)
	receiver := r.addSpeaker(64501, speakerOptions{})
	freezeDisk := mountFreezableDisk(t, r.getStatePath(subdirectory))
	r.startRouter()
	r.addDiscardRoute()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "3s")
	deadline := time.Now().Add(3 * time.Second)
	receiver.waitForRoute(staticPrefix)
	freezeDisk()
	if !pollCondition(time.Until(deadline)+maxRollbackDelay, func() bool { return receiver.getRoute(staticPrefix) == nil }) {
		t.Errorf("the unconfirmed route is still announced %v after the deadline", maxRollbackDelay)
	}
}

func TestRollbackOnHungDisk(t *testing.T) { runRollbackOnHungDisk(t, ".") }

func TestRollbackOnHungDiskControl(t *testing.T) { runRollbackOnHungDisk(t, "processor-0") }

func TestResignationOnHungDisk(t *testing.T) {
	r := newFullRouter(t)
	s := r.addSpeaker(64501, speakerOptions{})
	freezeDisk := mountFreezableDisk(t, r.getStatePath("processor-0"))
	r.startRouter()
	thawDisk, startTime := freezeDisk(), time.Now()
	r.addDiscardRoute()
	_, err := r.tryCommand("config", "commit", r.writeConfig())
	t.Logf("the commit ended after %v: %v", time.Since(startTime), err)
	assertEqual(t, "the active slot", r.getRedundancy().Slot, 1)
	thawDisk()
	r.waitUntilReady()
	assertEqual(t, "the presence of the route", s.getRoute(staticPrefix) != nil, err == nil)
	r.commitConfig()
	s.waitForRoute(staticPrefix)
	s.requireFirstSession()
}

func TestTakeoverOnHungDisk(t *testing.T) {
	r := newFullRouter(t)
	s := r.addSpeaker(64501, speakerOptions{})
	freezeDisk := mountFreezableDisk(t, r.getStatePath("processor-1"))
	r.startRouter()
	r.addDiscardRoute()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "5s")
	s.waitForRoute(staticPrefix)
	thawDisk := freezeDisk()
	t.Log(r.describeCommand("config", "confirm", "--timeout", "2s"))
	r.killProcesses("processor-0")
	s.waitForWithdrawal(staticPrefix)
	thawDisk()
	r.waitUntilReady()
	r.commitConfig()
	s.waitForRoute(staticPrefix)
	s.requireFirstSession()
}

func TestFullSharedDisk(t *testing.T) {
	r := newFullRouter(t)
	s := r.addSpeaker(64501, speakerOptions{})
	mountSmallDisk(t, r.getStatePath())
	r.startRouter()
	r.addDiscardRoute()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "4s")
	s.waitForRoute(staticPrefix)
	fillSmallDisk(r.getStatePath())
	r.forceTakeover()
	s.waitForWithdrawal(staticPrefix)
	for range 3 {
		fillSmallDisk(r.getStatePath())
		r.forceTakeover()
	}
	r.stopSupervisor(syscall.SIGTERM)
	fillSmallDisk(r.getStatePath())
	r.startSupervisor()
	r.waitUntilReady()
	assertEqual(t, "the config revision", r.getRedundancy().ConfigRevision, 3)
}

// runCorruptVoteFile stops the card of the neighbor's port, applies a debugfs command to its disk, and starts it again.
func runCorruptVoteFile(t *testing.T, debugfsCommand string) {
	r := newFullRouter(t)
	s := r.addSpeaker(64501, speakerOptions{})
	path, image := r.getStatePath("card-0"), filepath.Join(r.directory, "disk.img")
	os.MkdirAll(path, 0o700)
	runPrograms(t, []string{"truncate", "-s", "64M", image}, []string{"mkfs.ext4", "-q", "-b", "4096", image}, []string{"mount", "-o", "loop,errors=continue", image, path})
	t.Cleanup(func() { syscall.Unmount(path, syscall.MNT_DETACH) })
	r.startRouter()
	releaseHold := r.stopProcess("card-0")
	time.Sleep(time.Second)
	runPrograms(t, []string{"umount", path}, []string{"debugfs", "-w", "-R", debugfsCommand, image}, []string{"mount", "-o", "loop,errors=continue", image, path})
	releaseHold()
	if !pollCondition(20*time.Second, s.isEstablished) {
		text, _ := os.ReadFile(filepath.Join(path, "log"))
		t.Errorf("the card's session is down 20 s after its start. Its log ends with: %s", text[max(0, len(text)-400):])
	}
}

func TestUnreadableVoteFile(t *testing.T) { runCorruptVoteFile(t, "clri redundancy/vote") }

func TestUnreadableVoteFileControl(t *testing.T) {
	runCorruptVoteFile(t, "zap_block -f redundancy/vote 0")
}

// No process writes, so only the probes can notice that no vote could be stored.
func TestIdleRouterOnHungDiskIsNotReady(t *testing.T) {
	r := newRouter(t)
	freezeDisk := mountFreezableDisk(t, r.getStatePath())
	r.startRouter()
	time.Sleep(3 * time.Second) // The writes of the start end.
	thawDisk := freezeDisk()
	waitUntil(t, 20*time.Second, "the end of readiness", func() bool { return r.getRedundancy().Reason != "" })
	thawDisk()
	r.waitUntilReady()
	assertEqual(t, "the active slot", r.getRedundancy().Slot, 0)
}
