//go:build !(amd64 && !race && !asan && !msan && !nodetach && !go1.27)

package fastpath

import "runtime"

// CanDetach tells whether RunDetached leaves the Go scheduler in this build.
const CanDetach = false

// runOnOwnThread calls t.run on a locked thread. The runtime creates no thread from
// such a one, so none inherits its priority.
func runOnOwnThread(t *thread) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	t.run()
}
