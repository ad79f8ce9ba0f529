// Package stack spares a new goroutine the repeated growth of its stack.
package stack

// reservedSize makes the stack 8 KiB, which holds the import or the export of a session.
const reservedSize = 4 << 10

// Reserve grows the stack in one step, while it has few frames to adjust. The runtime otherwise doubles it
// several times in deep calls, which took a twentieth of a takeover's CPU time. A collection may shrink it again.
//
//go:noinline
func Reserve() {
	var frame [reservedSize]byte
	keep(&frame)
}

//go:noinline
func keep(*[reservedSize]byte) {}
