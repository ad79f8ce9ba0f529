//go:build blackbox

package router

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// runPIDFileAfterRestart restarts the standby of a router that runs as an ordinary user, like the service.
// With isFull, root has used the reserved blocks of its ext4 disk, so a freed block is unavailable to that user.
// The runbooks of docs/operations.md read the pid file, so it must name the process, at the latest once space is free.
func runPIDFileAfterRestart(t *testing.T, isFull bool) {
	r := newRouter(t)
	statePath, imagePath := r.getStatePath(), filepath.Join(r.directory, "disk.img")
	binaryPath, wrapperPath := filepath.Join(r.directory, "nsfr"), filepath.Join(r.directory, "wrapper")
	script := fmt.Sprintf("#!/bin/sh\nexec setpriv --reuid 65534 --regid 65534 --clear-groups %q \"$@\"\n", binaryPath)
	if err := os.WriteFile(wrapperPath, []byte(script), 0o755); err != nil {
		t.Fatal(err)
	}
	runPrograms(t, []string{"cp", r.binary, binaryPath}, []string{"mkdir", statePath}, []string{"truncate", "-s", "64M", imagePath},
		[]string{"mkfs.ext4", "-q", "-b", "4096", imagePath}, []string{"mount", "-o", "loop", imagePath, statePath})
	t.Cleanup(func() { syscall.Unmount(statePath, syscall.MNT_DETACH) })
	runPrograms(t, []string{"chown", "65534", filepath.Dir(r.directory), r.directory, statePath, r.writeConfig()})
	r.binary = wrapperPath
	r.startRouter()
	standbyName := processorNames[1-r.getRedundancy().Slot]
	if isFull {
		r.runShell("", "cat /dev/zero > filler || true")
	}
	previousPID := r.signalProcess(standbyName, syscall.SIGKILL)
	time.Sleep(time.Second)
	r.waitUntilReady()
	r.runShell("", "rm -f filler; sync -f .")
	if !pollCondition(5*time.Second, func() bool { pid, err := r.readPID(standbyName); return err == nil && pid != previousPID }) {
		content, _ := os.ReadFile(r.getStatePath(standbyName, "pid"))
		t.Errorf("the pid file of %s contains %q\n%s", standbyName, content, r.describeCommand("show", "processes"))
	}
}

func TestPIDFileAfterRestartOnFullDisk(t *testing.T)        { runPIDFileAfterRestart(t, true) }
func TestPIDFileAfterRestartOnFullDiskControl(t *testing.T) { runPIDFileAfterRestart(t, false) }
