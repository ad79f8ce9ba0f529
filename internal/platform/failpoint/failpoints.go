//go:build failpoints

package failpoint

import (
	"os"
	"syscall"
	"time"
)

// Available reports whether this binary contains failpoints.
const Available = true

var directory string

// SetDirectory names the state directory of this process. Call it once, before
// any goroutine checks a failpoint.
func SetDirectory(stateDirectory string) { directory = stateDirectory }

// IsEnabled reports whether the failpoint's file exists, or NSFR_FAILPOINT names it. It costs a system call.
func IsEnabled(name string) bool {
	_, err := os.Stat(GetPath(directory, name))
	return err == nil || os.Getenv("NSFR_FAILPOINT") == name
}

// CrashIfEnabled removes the failpoint's file, so that it fires once, and ends
// this process with SIGKILL.
func CrashIfEnabled(name string) {
	if os.Remove(GetPath(directory, name)) == nil {
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process may always signal itself.
		select {}
	}
}

// BlockWhileEnabled returns once the failpoint's file does not exist.
func BlockWhileEnabled(name string) {
	for IsEnabled(name) {
		time.Sleep(10 * time.Millisecond)
	}
}
