package failpoint

import (
	"os"
	"syscall"
)

// Crash ends this process with SIGKILL, and leaves every failpoint enabled. Call
// it only if IsEnabled reports true.
func Crash() {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // A process may always signal itself.
	select {}
}
