package launcher

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// killGroupAtExit makes the kernel send SIGKILL to the process group that this process
// leads when it exits, also if it is killed. The exit closes one end of a pipe, which
// raises the I/O signal of the other. A parent-death signal would miss the grandchildren.
func killGroupAtExit() error {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return fmt.Errorf("create the exit pipe: %w", err)
	}
	for _, descriptor := range pipe {
		for _, setting := range []struct{ command, value int }{
			{unix.F_SETOWN, -os.Getpid()}, {unix.F_SETSIG, int(unix.SIGKILL)}, {unix.F_SETFL, unix.O_ASYNC},
		} {
			if _, err := unix.FcntlInt(uintptr(descriptor), setting.command, setting.value); err != nil {
				return fmt.Errorf("fcntl %d on the exit pipe: %w", setting.command, err)
			}
		}
	}
	return nil
}
