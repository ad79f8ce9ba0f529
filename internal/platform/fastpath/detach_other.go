//go:build !(amd64 && !race && !asan && !msan && !nodetach && !go1.27)

package fastpath

// CanDetach tells whether RunDetached leaves the Go scheduler in this build.
const CanDetach = false

func runOutsideScheduler(*thread) { panic("this build cannot detach a thread") }
