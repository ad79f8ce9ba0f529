package runner

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/record/recordtest"
	"nsfr/internal/supervisor"
)

// lockedDirectoryVariable makes the test binary stand in for the process that owns a state directory.
const lockedDirectoryVariable = "NSFR_TEST_LOCKED_DIRECTORY"

func TestMain(m *testing.M) {
	directory := os.Getenv(lockedDirectoryVariable)
	if directory == "" {
		os.Exit(m.Run())
	}
	unlock, err := supervisor.LockDirectory(directory)
	if err != nil {
		panic(err)
	}
	defer unlock()
	_ = os.Stdout.Close()
	_, _ = io.Copy(io.Discard, os.Stdin)
}

// startLockingProcess returns once a child process has locked directory.
func startLockingProcess(t *testing.T, directory string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), lockedDirectoryVariable+"="+directory)
	_, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, os.MkdirAll(directory, 0o700), command.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The error reports the signal.
	_, _ = io.Copy(io.Discard, output)
}

// A supervisor polls a hold, so one that ends directly after the kill would still delay the respawn.
func TestOnlyAKillWithADurationHoldsBackTheRespawn(t *testing.T) {
	for duration, expectedHoldCount := range map[time.Duration]int{0: 0, time.Hour: 1} {
		empty := recordtest.New(t, "routers: [{name: edge, neighbors: [{count: 1}]}]")
		lab := &Lab{Recorder: recordtest.NewRecorder(empty, 0)}
		router := &Router{Router: empty.Topology.Routers[0], StateDirectory: t.TempDir()}
		router.lastRedundancy.Store(&api.Redundancy{})
		startLockingProcess(t, router.GetProcessDirectory(Process(fabric.CardMember(0))))

		var holds []string
		fault := Fault{Kind: "kill", Target: "edge/card-0", Duration: duration, SendSignal: func(pid int, signal syscall.Signal) error {
			holds, _ = filepath.Glob(filepath.Join(router.StateDirectory, "hold-*"))
			return syscall.Kill(pid, signal)
		}}
		if err := killProcesses(t.Context(), &injection{Fault: fault, lab: lab, router: router}); err != nil || len(holds) != expectedHoldCount {
			t.Errorf("a kill for %s has the holds %v and error %v, expected %d holds", duration, holds, err, expectedHoldCount)
		}
	}
}

func TestStandbyLossAfterAShortPauseIsNoControlOutage(t *testing.T) {
	empty := recordtest.New(t, "routers: [{name: edge, neighbors: [{count: 1}]}]")
	lab := &Lab{Recorder: recordtest.NewRecorder(empty, 0)}
	router := &Router{Router: empty.Topology.Routers[0], StateDirectory: t.TempDir()}
	router.lastRedundancy.Store(&api.Redundancy{PeerRole: api.RoleStandby})
	pause := &injection{Fault: Fault{Kind: "pause"}, lab: lab, router: router}
	pause.recordProcessLoss(0, record.Fault{})
	if err := pause.heal(); err != nil {
		t.Fatal(err)
	}
	(&injection{lab: lab, router: router}).recordProcessLoss(1, record.Fault{})
	if router.hasEffect("", record.ControlOutage) {
		t.Error("the loss is a control-outage, expected a standby-outage")
	}
}
