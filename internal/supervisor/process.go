package supervisor

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// process is a pidfd, which names one process whatever happens to its pid or its directory.
type process struct {
	pid  int
	file *os.File
	raw  syscall.RawConn
}

func openProcess(pid int) (*process, error) {
	descriptor, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	file := os.NewFile(uintptr(descriptor), "pidfd")
	raw, err := file.SyscallConn()
	return &process{pid: pid, file: file, raw: raw}, err
}

func (p *process) close() { p.file.Close() }

// waitForExit reports whether the process exits within timeout. It waits in the
// network poller, whereas a wait system call would occupy a thread for each child.
func (p *process) waitForExit(timeout time.Duration) (hasExited bool) {
	poll := func(descriptor uintptr) bool {
		count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0) // The next call repeats an interrupted one.
		hasExited = count > 0
		return hasExited
	}
	if p.file.SetReadDeadline(time.Now().Add(timeout)) != nil || p.raw.Read(poll) != nil {
		_ = p.raw.Control(func(descriptor uintptr) { poll(descriptor) }) // The file is open.
	}
	return hasExited
}

// signal has no effect once the process has exited or p is closed.
func (p *process) signal(signal syscall.Signal) {
	_ = p.raw.Control(func(descriptor uintptr) { _ = unix.PidfdSendSignal(int(descriptor), signal, nil, 0) })
}
