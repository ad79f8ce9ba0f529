package bfd

import (
	"net/netip"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/monotonic"
)

// BenchmarkIdleCycle reports the CPU time of one session in one cycle. It sleeps
// between cycles as a card does, since cache misses are most of the cost.
func BenchmarkIdleCycle(b *testing.B) {
	const sessionCount = 8
	for name, selectLocal := range map[string]func(shared netip.AddrPort) netip.AddrPort{
		"shared endpoint":    func(shared netip.AddrPort) netip.AddrPort { return shared },
		"standard endpoints": func(netip.AddrPort) netip.AddrPort { return drawEndpoint(StandardPort) },
	} {
		b.Run(name, func(b *testing.B) {
			card, neighbors, shared := newManualEngine(), startEngine(b), drawEndpoint(13784)
			defer card.Close()
			for range sessionCount {
				local := selectLocal(shared)
				remote := drawEndpoint(local.Port())
				addSession(b, card, local, remote, nil)
				addSession(b, neighbors, remote, local, nil)
			}
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			runCycle := func() (cpuTime time.Duration) {
				start := readThreadCPUTime()
				next, _ := card.RunCycle()
				cpuTime = readThreadCPUTime() - start
				time.Sleep(next.Sub(monotonic.Now()))
				return cpuTime
			}
			for range 20 { // The handshakes end.
				runCycle()
			}
			var total time.Duration
			for b.Loop() {
				total += runCycle()
			}
			b.ReportMetric(float64(total)/float64(b.N*sessionCount), "cpu-ns/session")
		})
	}
}

func readThreadCPUTime() time.Duration {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // It cannot fail for this clock.
	return time.Duration(reading.Nano())
}
