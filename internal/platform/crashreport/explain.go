package crashreport

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Exit is what a supervisor knows about the end of a process.
type Exit struct {
	Process string
	PID     int
	Time    time.Time
	// Status is nil unless the supervisor is the parent of the process.
	Status *syscall.WaitStatus
	// KillReason is set if the supervisor has killed the process.
	KillReason string
	// FollowsOOMKill is set if the kernel has just killed some process for lack of memory.
	FollowsOOMKill bool
}

var (
	signalLine = regexp.MustCompile(`^SIG[A-Z0-9]+: `)
	// thrower captures the function that has called a fatal error of the runtime. The runtime prints
	// the message of such an error before it starts to write to the Output.
	thrower = regexp.MustCompile(`(?m)^(?:runtime\.throw|(?:[\w/]+\.)fatal)\(.*\n.*\n(\S+)\(`)
	// allocator matches the functions of the runtime that fail when the kernel refuses memory.
	allocator = regexp.MustCompile(
		`^runtime\.(sysMap|sysUsed|persistentalloc|stackalloc|stackpoolalloc|newArenaMayUnlock|\(\*(mcache|mheap|pageAlloc)\)\.)`)
)

// Explain returns the report of exit, whose process has written output. hasCrashed is false for an exit on request.
func Explain(exit Exit, output *Output) (report Report, hasCrashed bool) {
	notes, stack := output.read()
	report = Report{
		Process: exit.Process, PID: cmp.Or(exit.PID, notes.PID), Time: exit.Time, StartedAt: notes.StartedAt, Version: notes.Version,
		Stack: stack,
	}
	wasKilled := exit.Status == nil || exit.Status.Signaled() && exit.Status.Signal() == syscall.SIGKILL
	switch {
	case notes.Stall != "":
		report.Cause, report.Detail = CauseWatchdog, notes.Stall
	case stack != "":
		report.Cause, report.Detail = explainStack(stack)
	case exit.KillReason != "":
		report.Cause, report.Detail = CauseWatchdog, exit.KillReason
	case notes.Error != "":
		report.Cause, report.Detail = CauseError, notes.Error
	case notes.HasExited, exit.Status != nil && exit.Status.ExitStatus() == 0:
		return report, false
	case wasKilled && exit.FollowsOOMKill:
		report.Cause, report.Detail = CauseOutOfMemory, "killed while the kernel's count of OOM kills rose"
	case exit.Status == nil:
		report.Cause, report.Detail = CauseUnknown, "no trace and no exit status, as after SIGKILL or a restart of the machine"
	case exit.Status.Signaled():
		report.Cause, report.Detail = CauseSignal, fmt.Sprintf("%s: %s", unix.SignalName(exit.Status.Signal()), exit.Status.Signal())
	default:
		report.Cause, report.Detail = CauseError, fmt.Sprintf("exit status %d", exit.Status.ExitStatus())
	}
	return report, true
}

func explainStack(stack string) (cause Cause, detail string) {
	firstLine, _, _ := strings.Cut(stack, "\n")
	message, isPanic := strings.CutPrefix(firstLine, "panic: ")
	match := thrower.FindStringSubmatch(stack)
	switch {
	case strings.Contains(firstLine, "out of memory"), strings.Contains(firstLine, syscall.ENOMEM.Error()):
		return CauseOutOfMemory, message
	case signalLine.MatchString(firstLine):
		return CauseSignal, firstLine
	case isPanic || match == nil:
		return CausePanic, message
	case allocator.MatchString(match[1]):
		return CauseOutOfMemory, "the kernel refused memory in " + match[1]
	default:
		return CausePanic, "fatal error in " + match[1]
	}
}
