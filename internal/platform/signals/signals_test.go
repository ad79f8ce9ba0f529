package signals

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// The handlers outlive a test, so each run has a process of its own.
func TestSignalEndsOnlyItsOwnContextAndStartsNoThread(t *testing.T) {
	const childVariable = "NSFR_TEST_SIGNALS"
	if os.Getenv(childVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name())
		command.Env = append(os.Environ(), childVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	terminated, stopTermination := NotifyContext(t.Context(), syscall.SIGINT, syscall.SIGTERM)
	defer stopTermination()
	shutDown, stopShutdown := NotifyContext(t.Context(), syscall.SIGUSR1)
	defer stopShutdown()
	sendSignal := func(number syscall.Signal) {
		if err := syscall.Kill(os.Getpid(), number); err != nil {
			t.Fatal(err)
		}
	}
	sendSignal(syscall.SIGUSR1)
	<-shutDown.Done()
	if terminated.Err() != nil {
		t.Error("SIGUSR1 has ended the context of SIGTERM")
	}
	for range 1000 {
		sendSignal(syscall.SIGTERM)
		runtime.Gosched()
	}
	<-terminated.Done()
	stacks := make([]byte, 1<<20)
	if runtime.GOARCH == "amd64" && strings.Contains(string(stacks[:runtime.Stack(stacks, true)]), "os/signal") {
		t.Error("package os/signal has a goroutine, and so its threads")
	}
}
