package signals

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// descriptors holds an eventfd for each signal that has the handler.
var descriptors [65]int32

// getHandlerAddress returns that of a C function which increments the eventfd of its signal.
func getHandlerAddress() uintptr

// signalAction is the kernel's struct sigaction.
type signalAction struct{ handler, flags, restorer, mask uintptr }

// installHandler returns a function that blocks until the first delivery of number.
func installHandler(number syscall.Signal) (waitForSignal func(), isInstalled bool) {
	// The Go runtime's own action has the restorer and the flags for the alternate stack that each of its threads has.
	var action signalAction
	if swapAction(unix.SIGSEGV, nil, &action) != 0 || action.flags&flagOnStack == 0 {
		return nil, false
	}
	descriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, false
	}
	descriptors[number], action.handler = int32(descriptor), getHandlerAddress()
	if swapAction(number, &action, nil) != 0 {
		_ = unix.Close(descriptor)
		return nil, false
	}
	files[number] = os.NewFile(uintptr(descriptor), "eventfd")
	return func() { _, _ = files[number].Read(make([]byte, 8)) }, true // An open eventfd cannot fail.
}

// files keeps descriptors open, because the handler stays.
var files [len(descriptors)]*os.File

// flagOnStack is SA_ONSTACK.
const flagOnStack = 0x08000000

func swapAction(number syscall.Signal, next, previous *signalAction) syscall.Errno {
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION,
		uintptr(number), uintptr(unsafe.Pointer(next)), uintptr(unsafe.Pointer(previous)), unsafe.Sizeof(next.mask), 0, 0)
	return errno
}
