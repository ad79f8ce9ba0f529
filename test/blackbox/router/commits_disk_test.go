//go:build blackbox

package router

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// maxRollbackDelay is the time by which an automatic rollback may follow its confirmation deadline.
const maxRollbackDelay = 10 * time.Second

// makeReadOnly covers directory with a read-only bind mount of itself.
func makeReadOnly(t *testing.T, directory string) (makeWritable func()) {
	for _, flags := range []uintptr{syscall.MS_BIND, syscall.MS_BIND | syscall.MS_REMOUNT | syscall.MS_RDONLY} {
		if err := syscall.Mount(directory, directory, "", flags, ""); err != nil {
			t.Fatal(err)
		}
	}
	makeWritable = func() { syscall.Unmount(directory, syscall.MNT_DETACH) }
	t.Cleanup(makeWritable)
	return makeWritable
}

// runRollbackWithoutDisk makes parts of the state directory read-only while a revision awaits confirmation.
func runRollbackWithoutDisk(t *testing.T, subdirectories ...string) {
	r := newFullRouter(t)
	receiver := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.addDiscardRoute()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "3s")
	deadline := time.Now().Add(3 * time.Second)
	receiver.waitForRoute(staticPrefix)
	for _, subdirectory := range subdirectories {
		makeReadOnly(t, r.getStatePath(subdirectory))
	}
	if !pollCondition(time.Until(deadline)+maxRollbackDelay, func() bool { return receiver.getRoute(staticPrefix) == nil }) {
		t.Errorf("the unconfirmed route is still announced %v after the deadline\n%s%s", maxRollbackDelay,
			r.describeCommand("config", "history"), r.describeCommand("config", "rollback", "1", "--timeout", "3s"))
	}
}

func TestRollbackOnReadOnlyDisk(t *testing.T) { runRollbackWithoutDisk(t, ".") }

func TestRollbackOnReadOnlyDiskControl(t *testing.T) { runRollbackWithoutDisk(t, processorNames[:]...) }

// runOldCardDisk restarts one card with a copy of its disk from before a restart of the router.
// With startsNewHistory, that restart follows the runbook for a new config history.
func runOldCardDisk(t *testing.T, startsNewHistory bool) {
	r := newFullRouter(t)
	receiver := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.addDiscardRoute()
	r.commitConfig()
	r.forceTakeover()
	time.Sleep(time.Second)
	cardDirectory, copyDirectory := r.getStatePath("card-7", "redundancy"), filepath.Join(r.directory, "old-disk")
	exec.Command("cp", "-a", cardDirectory, copyDirectory).Run()
	r.stopSupervisor(syscall.SIGTERM)
	if startsNewHistory {
		paths, _ := filepath.Glob(r.getStatePath("*", "redundancy"))
		for _, path := range append(paths, r.getStatePath("startup-config.yaml")) {
			os.RemoveAll(path)
		}
	}
	r.startSupervisor()
	r.waitUntilReady()
	for _, name := range []string{"second", "third"} {
		r.config["name"] = name
		r.commitConfig()
	}
	waitUntil(t, time.Minute, "the route in a new session", func() bool { return receiver.isEstablished() && receiver.countNonStaleRoutes() == 1 })
	revision, configText := r.getRedundancy().ConfigRevision, string(r.runCommand("config", "show"))
	disconnectCount, deletionCount := receiver.countDisconnects(), receiver.countDeletions()

	releaseHold := r.stopProcess("card-7")
	os.RemoveAll(cardDirectory)
	os.Rename(copyDirectory, cardDirectory)
	releaseHold()
	time.Sleep(10 * time.Second)
	assertEqual(t, "the number of closed sessions", receiver.countDisconnects()-disconnectCount, 0)
	assertEqual(t, "the number of routes that the receiver deleted", receiver.countDeletions()-deletionCount, 0)
	output, err := r.tryCommand("config", "show")
	if err != nil {
		t.Errorf("10 s after the start of card-7 (session established: %v): %v\n%s", receiver.isEstablished(), err, r.describeCommand("show", "redundancy"))
		r.stopSupervisor(syscall.SIGTERM)
		os.RemoveAll(cardDirectory)
		r.startSupervisor()
		time.Sleep(5 * time.Second)
		t.Logf("after a restart of the router with an empty disk in card-7: %s", r.describeCommand("config", "history"))
		return
	}
	assertEqual(t, "the config revision", r.getRedundancy().ConfigRevision, revision)
	assertEqual(t, "the output of config show", string(output), configText)
}

func TestCardDiskOfEarlierHistory(t *testing.T)        { runOldCardDisk(t, true) }
func TestCardDiskOfEarlierHistoryControl(t *testing.T) { runOldCardDisk(t, false) }

// runRemovedFiles removes a directory of the running standby, which must rewrite its config files.
func runRemovedFiles(t *testing.T, subdirectory string) {
	r := newFullRouter(t)
	r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.addDiscardRoute()
	r.commitConfig()
	os.RemoveAll(r.getStatePath(subdirectory))
	time.Sleep(2 * time.Second)
	if !pollCondition(30*time.Second, func() bool { return r.getRedundancy().Ready }) {
		t.Errorf("the files are not repaired after 30 s: %s", r.getRedundancy().Reason)
	}
}

func TestRemovedProcessorDirectory(t *testing.T)        { runRemovedFiles(t, "processor-1") }
func TestRemovedProcessorDirectoryControl(t *testing.T) { runRemovedFiles(t, "processor-1/redundancy") }
