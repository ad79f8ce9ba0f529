//go:build blackbox

package router

import (
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// runLossOfAllDisks deletes the state of every process while none runs. The config file has secondPrefix,
// and the config of the first start had firstPrefix.
func runLossOfAllDisks(t *testing.T, keepsSupervisor bool) {
	r := newRouter(t)
	s := startRouterWithHistory(r, 2, 0)
	s.waitForWithdrawal(firstPrefix)
	r.runShell("", `for name in processor-? card-?; do touch hold-$name; kill $(cat $name/pid); flock $name/pid true; done`)
	if !keepsSupervisor {
		r.stopSupervisor(syscall.SIGTERM)
	}
	r.runShell("", `sleep 0.5; remove_live */redundancy startup-config.yaml; rm hold-*`)
	if !keepsSupervisor {
		r.startSupervisor()
	}
	assertRunningConfig(r, s, secondPrefix)
}

func TestNewHistoryUnderRunningSupervisor(t *testing.T)        { runLossOfAllDisks(t, true) }
func TestNewHistoryUnderRunningSupervisorControl(t *testing.T) { runLossOfAllDisks(t, false) }

// runPIDFileAfterRemoval requires that the pid file, which every runbook reads, names the running standby.
func runPIDFileAfterRemoval(t *testing.T, removedPath string, replacesSupervisor bool) {
	r := newRouter(t)
	r.startRouter()
	expected, _ := r.readPID("processor-1")
	r.runShell("", "remove_live "+removedPath)
	time.Sleep(2 * time.Second)
	if replacesSupervisor {
		r.stopSupervisor(syscall.SIGKILL)
		r.startSupervisor()
	}
	time.Sleep(6 * time.Second)
	r.waitUntilReady()
	content, _ := os.ReadFile(r.getStatePath("processor-1", "pid"))
	assertEqual(t, "the content of processor-1/pid", strings.TrimSpace(string(content)), strconv.Itoa(expected))
}

func TestPIDFileOfRemovedDirectory(t *testing.T) { runPIDFileAfterRemoval(t, "processor-1", false) }
func TestPIDFileOfRemovedDirectoryControl(t *testing.T) {
	runPIDFileAfterRemoval(t, "processor-1/redundancy", true)
}

// runAdoptionAfterRemoval removes files of a running router, and then replaces its supervisor.
func runAdoptionAfterRemoval(t *testing.T, removedPaths string) {
	r := newRouter(t)
	r.startRouter()
	r.runShell("", "remove_live "+removedPaths)
	time.Sleep(6 * time.Second)
	r.stopSupervisor(syscall.SIGKILL)
	r.startSupervisor()
	if pollCondition(3*time.Second, r.getSupervisor().hasExited) {
		t.Fatalf("the new supervisor has exited, and nothing supervises the running processes\n%s", r.describeCommand("show", "processes"))
	}
	r.waitUntilReady()
}

func TestAdoptionAfterLossOfStateDirectory(t *testing.T) { runAdoptionAfterRemoval(t, "*") }
func TestAdoptionAfterLossOfStateDirectoryControl(t *testing.T) {
	runAdoptionAfterRemoval(t, "*/redundancy")
}

// runNewHistoryWithStandbyDisk starts a new config history, and requires that processor 1 starts.
func runNewHistoryWithStandbyDisk(t *testing.T, isReadOnly bool) {
	r := newRouter(t)
	startRouterWithHistory(r, 4, 0)
	r.stopSupervisor(syscall.SIGTERM)
	if isReadOnly {
		makeReadOnly(t, r.getStatePath("processor-1"))
	}
	r.runShell("", "rm -r */redundancy startup-config.yaml || true")
	r.startSupervisor()
	if !pollCondition(5*time.Second, func() bool {
		return strings.Contains(r.describeCommand("show", "processes", "--json"), `"processor-1"`)
	}) {
		t.Errorf("processor-1 does not start\n%s", r.describeCommand("show", "processes"))
	}
}

func TestNewHistoryWithReadOnlyStandbyDisk(t *testing.T) { runNewHistoryWithStandbyDisk(t, true) }
func TestNewHistoryWithReadOnlyStandbyDiskControl(t *testing.T) {
	runNewHistoryWithStandbyDisk(t, false)
}

// runConfigShowToFullDisk requires that `config show` fails if it cannot write its output.
func runConfigShowToFullDisk(t *testing.T, flags ...string) {
	r := newRouter(t)
	r.startRouter()
	output, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	command := exec.Command(r.binary, append([]string{"config", "show", "--state-directory", r.getStatePath()}, flags...)...)
	command.Stdout = output
	command.Run()
	assertEqual(t, "the exit status", command.ProcessState.ExitCode(), 1)
}

func TestConfigShowToFullDisk(t *testing.T)        { runConfigShowToFullDisk(t) }
func TestConfigShowToFullDiskControl(t *testing.T) { runConfigShowToFullDisk(t, "--json") }
