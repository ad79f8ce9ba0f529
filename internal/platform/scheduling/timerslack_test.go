package scheduling

import (
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestRunWithTimerSlackAppliesOnlyToTheChild(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	var output strings.Builder
	command := exec.CommandContext(t.Context(), "cat", "/proc/self/timerslack_ns")
	command.Stdout = &output
	if err := RunWithTimerSlack(3*time.Millisecond, command.Run); err != nil {
		t.Fatal(err)
	}
	if output.String() != "3000000\n" {
		t.Errorf("child has timer slack %q, expected 3000000 ns", &output)
	}
	if current, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); current != original {
		t.Errorf("own timer slack is %d ns, expected %d", current, original)
	}
}
