//go:build blackbox

package router

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

// hangDisk covers the directory of a process with a FUSE file system whose server never answers.
// Reads block as well as writes, as on a hung device or network file system.
func (r *router) hangDisk(processName string) {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if os.IsNotExist(err) {
		r.t.Skip(err)
	} else if err != nil {
		r.t.Fatal(err)
	}
	path, options := r.getStatePath(processName), fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", device.Fd())
	if err := syscall.Mount("hung", path, "fuse", 0, options); err != nil {
		r.t.Fatal(err)
	}
	r.t.Cleanup(func() {
		syscall.Unmount(path, syscall.MNT_FORCE|syscall.MNT_DETACH)
		device.Close()
	})
}

// startRouterWithHungDisk returns once card 2, which has no port, has blocked on its disk.
func startRouterWithHungDisk(t *testing.T, isHung bool) *router {
	r := newRouter(t)
	r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	if isHung {
		r.hangDisk("card-2")
	}
	time.Sleep(7 * time.Second) // A card probes its disk every 5 s.
	return r
}

func (r *router) restartCard(processName string) {
	pid := r.signalProcess(processName, syscall.SIGKILL)
	waitUntil(r.t, defaultTimeout, "the restart of "+processName, func() bool {
		newPID, err := r.readPID(processName)
		return err == nil && newPID != pid
	})
	time.Sleep(time.Second)
}

// runSupervisorExitWithHungDisk ends the supervisor with signal, and starts another, as systemd does.
// restartsCard makes the supervisor replace a card with a healthy disk before that.
func runSupervisorExitWithHungDisk(t *testing.T, signal syscall.Signal, restartsCard bool) {
	r := startRouterWithHungDisk(t, true)
	if restartsCard {
		r.restartCard("card-1")
	}
	supervisor := r.getSupervisor()
	if !supervisor.stopWithSignal(signal) && !pollCondition(5*time.Second, supervisor.hasExited) {
		t.Errorf("the supervisor has not exited 15 s after the signal %q", signal)
	}
	r.startSupervisor()
	if pollCondition(8*time.Second, r.getSupervisor().hasExited) {
		t.Fatalf("the next supervisor has exited\n%s", r.describeCommand("show", "processes"))
	}
	r.restartCard("card-0")
}

func TestSupervisorCrashWithHungDisk(t *testing.T) {
	runSupervisorExitWithHungDisk(t, syscall.SIGKILL, true)
}

func TestSupervisorCrashWithHungDiskControl(t *testing.T) {
	runSupervisorExitWithHungDisk(t, syscall.SIGKILL, false)
}

// runStopAfterAdoption replaces the supervisor, and requires that the new one stops every process.
func runStopAfterAdoption(t *testing.T, isHung bool) {
	r := startRouterWithHungDisk(t, isHung)
	r.stopSupervisor(syscall.SIGKILL)
	r.startSupervisor()
	time.Sleep(12 * time.Second)
	r.getSupervisor().command.Process.Signal(syscall.SIGTERM)
	time.Sleep(14 * time.Second)
	if output := r.describeCommand("show", "processes"); !strings.Contains(output, "none of the") {
		t.Errorf("a process still answers 14 s after SIGTERM to the supervisor\n%s", output)
	}
}

func TestStopAfterAdoptionWithHungDisk(t *testing.T)        { runStopAfterAdoption(t, true) }
func TestStopAfterAdoptionWithHungDiskControl(t *testing.T) { runStopAfterAdoption(t, false) }
