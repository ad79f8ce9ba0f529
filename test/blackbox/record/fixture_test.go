//go:build blackbox

package record

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// startConverged starts the router, waits for convergence and readiness, and clears the record.
func (r *router) startConverged() {
	r.t.Helper()
	r.startRouter()
	r.requireConvergence("the cold start")
	r.waitUntil(time.Minute, "readiness", r.isReady)
	for _, s := range r.speakers {
		s.takeEvents()
	}
}

func (r *router) requireConvergence(description string) {
	r.t.Helper()
	if r.checkConvergence(); r.flushViolations(description) {
		r.t.FailNow()
	}
}

func (r *router) killActive() { r.signalMember(r.findActive(), syscall.SIGKILL) }

// assertNoRouteEvents fails if a speaker has lost or changed a stable route. It returns the number of closed sessions.
func (r *router) assertNoRouteEvents(speakers ...*speaker) (disconnectCount int) {
	r.t.Helper()
	for _, s := range speakers {
		routeEvents, disconnects := s.takeEvents()
		counts := map[string]int{}
		for _, event := range routeEvents {
			counts[event.cause]++
		}
		if disconnectCount += len(disconnects); len(counts) > 0 {
			r.t.Errorf("speaker %d has lost or changed routes, by cause %v, expected none", s.index, counts)
		}
	}
	return disconnectCount
}

func (r *router) assertHitless() {
	r.t.Helper()
	if disconnectCount := r.assertNoRouteEvents(r.speakers...); disconnectCount > 0 {
		r.t.Errorf("%d BGP connections were closed, expected 0", disconnectCount)
	}
}

func (r *router) countFIBEntries(card int, source *speaker) int {
	r.t.Helper()
	entries, err := getValues[fibEntry](r, 2+card, "/v1/fib", 10*time.Second)
	if err != nil {
		r.t.Fatal(err)
	}
	return len(slices.DeleteFunc(entries, func(entry fibEntry) bool { return entry.Source != source.peerIPv4 }))
}

func (s *speaker) hasRoute(prefixIndex int) bool {
	s.Mutex.Lock()
	defer s.Mutex.Unlock()
	return s.received.Routes[prefixIndex].isPresent
}

// measureDelay returns the time until condition holds, at most timeout.
func measureDelay(timeout time.Duration, condition func() bool) time.Duration {
	startTime := time.Now()
	pollCondition(timeout, condition)
	return time.Since(startTime).Round(time.Millisecond)
}

// controlProxy forwards a fabric path. It can impair the card-control service and no other.
type controlProxy struct {
	isInputStalled       atomic.Bool
	outputBytesPerSecond atomic.Int64
}

func (r *router) addControlProxy(slot, card int) *controlProxy {
	proxy := &controlProxy{}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		r.t.Fatal(err)
	}
	context.AfterFunc(r.ctx, func() { listener.Close() })
	r.proxiedPaths[[2]int{slot, 2 + card}] = listener.Addr().String()
	copyStream := func(destination, source net.Conn, beforeWrite func([]byte)) {
		defer destination.Close()
		for buffer := make([]byte, 4096); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			beforeWrite(buffer[:size])
			destination.Write(buffer[:size])
		}
	}
	go func() {
		for {
			processorSide, err := listener.Accept()
			if err != nil {
				return
			}
			cardSide, err := net.Dial("tcp4", fmt.Sprintf("127.0.0.1:%d", fabricPort+2+card))
			if err != nil {
				processorSide.Close()
				continue
			}
			var isControl atomic.Bool
			go copyStream(cardSide, processorSide, func(data []byte) {
				isControl.CompareAndSwap(false, bytes.Contains(data, []byte(`"card-control"`)))
				pollCondition(time.Minute, func() bool { return !isControl.Load() || !proxy.isInputStalled.Load() })
			})
			go copyStream(processorSide, cardSide, func(data []byte) {
				if bytesPerSecond := proxy.outputBytesPerSecond.Load(); isControl.Load() && bytesPerSecond > 0 {
					time.Sleep(time.Duration(len(data)) * time.Second / time.Duration(bytesPerSecond))
				}
			})
		}
	}()
	return proxy
}

// getLastCPU returns the highest CPU in the affinity of the test process.
func getLastCPU() (lastCPU int) {
	var cpus unix.CPUSet
	unix.SchedGetaffinity(0, &cpus)
	for cpu := range 1024 {
		if cpus.IsSet(cpu) {
			lastCPU = cpu
		}
	}
	return lastCPU
}

// startBusyLoop runs a busy process on getLastCPU for at most timeout.
func (r *router) startBusyLoop(niceValue int, timeout time.Duration) (stop func()) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	command := exec.CommandContext(ctx, "taskset", "-c", strconv.Itoa(getLastCPU()), "nice", "-n", strconv.Itoa(niceValue), "sh", "-c", "while :; do :; done")
	if err := command.Start(); err != nil {
		r.t.Fatal(err)
	}
	return func() { cancel(); command.Wait() }
}

// starveMember moves the member's threads, except the real-time ones, to the CPU of a busy process with niceValue.
func (r *router) starveMember(member, niceValue int, timeout time.Duration) (stop func()) {
	pid := r.signalMember(member, syscall.SIGCONT)
	var cpus unix.CPUSet
	cpus.Set(getLastCPU())
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy != unix.SCHED_FIFO {
			unix.SchedSetaffinity(threadID, &cpus)
			unix.Setpriority(unix.PRIO_PROCESS, threadID, 19)
		}
	}
	return r.startBusyLoop(niceValue, timeout)
}

func (r *router) assertNoProbeLoss(expectedEgress *speaker) {
	r.t.Helper()
	outages, probeCount := r.prober.takeOutages(func(_ *flow, egress uint8) bool { return int(egress) == expectedEgress.index })
	for _, found := range outages {
		r.t.Errorf("%d of %d probes were lost or misrouted in %v, expected at most 50 ms", found.probeCount, probeCount, found.duration.Round(time.Millisecond))
	}
}
