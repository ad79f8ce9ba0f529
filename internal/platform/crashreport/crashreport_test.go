package crashreport

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const deathVariable = "NSFR_TEST_DEATH"

var allocation []byte

// deaths end the test binary when it runs as a child.
var deaths = map[string]func(){
	"exit":        func() { RecordExit(nil) },
	"error":       func() { RecordExit(errors.New("port in use")); os.Exit(1) },
	"panic":       func() { panic("first line\nsecond line") },
	"nil":         func() { var pointer *int; *pointer = 1 },
	"fatal":       func() { new(sync.Mutex).Unlock() },
	"memory":      func() { allocation = make([]byte, 1<<47) },
	"stall":       func() { RecordStall(errors.New("selection is stuck")); os.Exit(1) },
	"SIGKILL":     func() { _ = syscall.Kill(os.Getpid(), syscall.SIGKILL); time.Sleep(time.Minute) },
	"SIGQUIT":     func() { _ = syscall.Kill(os.Getpid(), syscall.SIGQUIT); time.Sleep(time.Minute) },
	"exit status": func() { os.Exit(3) },
}

func TestMain(m *testing.M) {
	if die := deaths[os.Getenv(deathVariable)]; die != nil && Start() == nil {
		die()
		return
	}
	m.Run()
}

func TestExplainClassifiesRealDeaths(t *testing.T) {
	for _, test := range []struct {
		death         string
		exit          Exit
		cause         Cause
		detail, stack string
	}{
		{death: "exit"},
		{death: "error", cause: CauseError, detail: "port in use"},
		{death: "exit status", cause: CauseError, detail: "exit status 3"},
		{death: "panic", cause: CausePanic, detail: "first line", stack: "crashreport.TestMain"},
		{death: "nil", cause: CausePanic, detail: "nil pointer dereference", stack: "crashreport.TestMain"},
		{death: "fatal", cause: CausePanic, detail: "Mutex", stack: "crashreport.TestMain"},
		{death: "memory", cause: CauseOutOfMemory, stack: "runtime.makeslice"},
		{death: "stall", cause: CauseWatchdog, detail: "selection is stuck", stack: "crashreport.TestMain"},
		{death: "SIGQUIT", cause: CauseSignal, detail: "SIGQUIT", stack: "goroutine"},
		{death: "SIGKILL", cause: CauseSignal, detail: "SIGKILL"},
		{death: "SIGKILL", exit: Exit{FollowsOOMKill: true}, cause: CauseOutOfMemory},
		{death: "SIGKILL", exit: Exit{FollowsOOMKill: true, KillReason: "no heartbeat"}, cause: CauseWatchdog, detail: "no heartbeat"},
		{death: "panic", exit: Exit{FollowsOOMKill: true}, cause: CausePanic},
	} {
		command := exec.Command(os.Args[0])
		command.Env = append(os.Environ(), deathVariable+"="+test.death)
		output, err := AttachOutput(command)
		if err != nil {
			t.Fatal(err)
		}
		_ = command.Run() // The report has the status.
		test.exit.Status = new(command.ProcessState.Sys().(syscall.WaitStatus))
		report, hasCrashed := Explain(test.exit, output)
		output.Close()
		if hasCrashed != (test.cause != "") || report.Cause != test.cause || report.PID != command.Process.Pid || report.Version == "" ||
			!strings.Contains(report.Detail, test.detail) || !strings.Contains(report.Stack, test.stack) {
			t.Errorf("death %q with %+v: report = %+v, expected %q, %q", test.death, test.exit, report, test.cause, test.detail)
		}
	}
}

func TestCrashLoopDisplacesOnlyItsOwnReports(t *testing.T) {
	directory, start := t.TempDir(), time.Now()
	for index := range retainedCount + 5 {
		report := Report{Process: "card-1", PID: index, Time: start.Add(time.Duration(index) * time.Second)}
		if index == 0 {
			report.Process = "card-10"
		}
		if err := report.Save(directory); err != nil {
			t.Fatal(err)
		}
	}
	reports, err := Load(directory, "")
	if err != nil || len(reports) != retainedCount+1 || reports[0].PID != retainedCount+4 || reports[retainedCount].Process != "card-10" {
		t.Fatalf("Load = %+v, %v", reports, err)
	}
	if err := os.WriteFile(filepath.Join(directory, directoryName, "card-2_x.json"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if reports, err := Load(directory, "card-2"); err != nil || len(reports) != 1 || !strings.Contains(reports[0].Detail, "damaged") {
		t.Errorf("Load of a damaged file = %+v, %v", reports, err)
	}
}
