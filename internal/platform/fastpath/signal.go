package fastpath

import (
	"context"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Signal lets a Handler wake a goroutine. It is an eventfd.
type Signal struct {
	descriptor int
	file       *os.File
}

// NewSignal returns a signal that is not set.
func NewSignal() (*Signal, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	return &Signal{descriptor, os.NewFile(uintptr(descriptor), "eventfd")}, nil
}

// Notify sets the signal. It never blocks, and must not be called after Close.
func (s *Signal) Notify() {
	increment := uint64(1)
	// It fails only if the counter is full, and then the signal is set.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(s.descriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}

// Serve calls handle once after any number of Notify calls, until ctx is done.
func (s *Signal) Serve(ctx context.Context, handle func()) {
	defer context.AfterFunc(ctx, func() { _ = s.file.SetReadDeadline(time.Now()) })()
	for counter := make([]byte, 8); ; handle() {
		if _, err := s.file.Read(counter); err != nil {
			return
		}
	}
}

// Close releases the signal.
func (s *Signal) Close() error { return s.file.Close() }
