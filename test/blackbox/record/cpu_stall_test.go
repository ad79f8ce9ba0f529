//go:build blackbox

package record

import (
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// cpuMonitorPriority is above that of the router's real-time threads, so that those cannot delay a monitor.
	cpuMonitorPriority = "50"
	// cpuMonitorScript writes a byte every 10 ms until its input closes. A goroutine would
	// also wait for the scheduler of the test process, and so report a stall whenever that is busy.
	cpuMonitorScript = `while read -t 0.01; (($? > 128)); do printf .; done`
	minCPUStall      = 40 * time.Millisecond
)

// cpuMonitor is a real-time process on one CPU. It writes nothing if it cannot get its priority.
type cpuMonitor struct {
	input  io.Closer
	output *os.File
}

// getCPUMonitors starts a monitor on each CPU of the test.
var getCPUMonitors = sync.OnceValue(func() (monitors []cpuMonitor) {
	var cpus unix.CPUSet
	unix.SchedGetaffinity(0, &cpus)
	for cpu := range getLastCPU() + 1 {
		if cpus.IsSet(cpu) {
			monitors = append(monitors, startCPUMonitor(cpu))
		}
	}
	return monitors
})

func startCPUMonitor(cpu int) (monitor cpuMonitor) {
	descriptor, err := unix.MemfdCreate("cpu-monitor", unix.MFD_CLOEXEC)
	if err != nil {
		panic(err)
	}
	monitor.output = os.NewFile(uintptr(descriptor), "cpu-monitor")
	command := exec.Command("taskset", "-c", strconv.Itoa(cpu), "chrt", "--fifo", cpuMonitorPriority, "bash", "-c", cpuMonitorScript)
	command.Stdout = monitor.output
	monitor.input, _ = command.StdinPipe() // Start then fails too.
	if err := command.Start(); err != nil {
		panic(err)
	}
	return monitor
}

// areAllCPUsRunning is false while a hypervisor has stopped a CPU, on which a card's BFD thread may be pinned.
func areAllCPUsRunning() bool {
	for _, monitor := range getCPUMonitors() {
		info, err := monitor.output.Stat()
		if err == nil && info.Size() > 0 && time.Since(info.ModTime()) > minCPUStall {
			return false
		}
	}
	return true
}
