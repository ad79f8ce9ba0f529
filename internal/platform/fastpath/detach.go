//go:build amd64 && !race && !asan && !msan && !nodetach && !go1.27

package fastpath

import _ "unsafe" // For go:linkname.

// CanDetach tells whether RunDetached leaves the Go scheduler in this build.
//
// This file depends on the runtime. Before admitting another Go release in its
// build constraint, read that release's entersyscallblock and exitsyscall, and
// run the tests of this package.
const CanDetach = true

// The runtime keeps these two linkable, with these signatures (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

// stackGuardSize exceeds the runtime's stackGuard, the reserve for nosplit functions.
const stackGuardSize = 2048

// setStackGuard sets the calling goroutine's stack limit to reserve bytes above
// the end of its stack. entersyscallblock has set a limit at which every function
// prologue fails.
func setStackGuard(reserve uintptr)

// runOnOwnThread calls t.run in the state of a blocking system call.
func runOnOwnThread(t *thread) {
	growStack(0)
	runInSyscallState(t)
}

// growStack grows the stack to more than twice StackSize, since the garbage
// collector may halve it before it is detached. It cannot move afterwards.
//
//go:noinline
func growStack(index int) byte {
	var frame [2 * StackSize]byte
	frame[index] = 1
	return frame[index/2]
}

//go:nosplit
//go:noinline
func runInSyscallState(t *thread) {
	entersyscallblock()
	setStackGuard(stackGuardSize)
	t.run()
	exitsyscall()
}
