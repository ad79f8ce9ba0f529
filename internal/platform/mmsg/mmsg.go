// Package mmsg has the arguments of recvmmsg and sendmmsg in a form that the fast path
// of a line card can store (package fastpath).
package mmsg

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Vector is the kernel's struct iovec: an address and a number of elements.
//
// The address is an integer, so that storing it needs no write barrier. It must refer to heap
// memory, which does not move, and which its owner keeps alive through an ordinary reference.
// A constructor of such memory must not be inlined, or it could allocate on the caller's stack.
type Vector struct {
	Base, Length uintptr
}

// NewVector returns the vector of elements.
func NewVector[T any](elements []T) Vector {
	return Vector{uintptr(unsafe.Pointer(unsafe.SliceData(elements))), uintptr(len(elements))}
}

// Header is the kernel's struct mmsghdr.
type Header struct {
	Message
	Length uint32
}

// Message is the kernel's struct msghdr.
type Message struct {
	Address          unsafe.Pointer
	AddressSize      uint32
	Buffers, Control Vector
	Flags            int32
}

// Transfer calls recvmmsg or sendmmsg. The call cannot block, so it
// bypasses the scheduler, which would otherwise wake its monitor thread for
// each batch and start another thread whenever the kernel preempts this one.
func Transfer(trap uintptr, descriptor int, headers []Header) (int, unix.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(trap, uintptr(descriptor),
			uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
		if errno == 0 {
			return int(count), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
