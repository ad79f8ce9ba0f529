//go:build blackbox

package router

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

const mebibyte = 1 << 20

// measureResidentBytes returns the resident set size of a process, or 0 if it does not run.
func (r *router) measureResidentBytes(processName string) int {
	pid, err := r.readPID(processName)
	if err != nil {
		return 0
	}
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var totalPages, residentPages int
	fmt.Sscan(string(text), &totalPages, &residentPages)
	return residentPages * os.Getpagesize()
}

// measurePeakResidentBytes returns the peak resident set size of the process with pid, which must still run.
func (r *router) measurePeakResidentBytes(pid int) int {
	r.t.Helper()
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		r.t.Fatalf("process %d has exited, expected it to run: %v", pid, err)
	}
	_, value, _ := strings.Cut(string(text), "VmHWM:")
	var peakKiB int
	if _, err := fmt.Sscan(value, &peakKiB); err != nil {
		r.t.Fatalf("parse VmHWM of process %d: %v", pid, err)
	}
	return peakKiB << 10
}

// enforceMemoryLimit fails the test and kills the router once its processors and cards together exceed limitMiB.
func (r *router) enforceMemoryLimit(limitMiB int) {
	processNames := append([]string{}, processorNames[:]...)
	for slot := range defaultCardCount {
		processNames = append(processNames, fmt.Sprintf("card-%d", slot))
	}
	var watchdog sync.WaitGroup
	r.t.Cleanup(watchdog.Wait)
	watchdog.Go(func() {
		peakMiB := 0
		for ; r.t.Context().Err() == nil; time.Sleep(50 * time.Millisecond) {
			byteCount := 0
			for _, name := range processNames {
				byteCount += r.measureResidentBytes(name)
			}
			if peakMiB = max(peakMiB, byteCount/mebibyte); peakMiB > limitMiB {
				r.t.Errorf("killed the router at %d MiB of resident memory, expected at most %d MiB", peakMiB, limitMiB)
				r.killAllProcesses()
				return
			}
		}
		r.t.Logf("peak resident memory: %d MiB", peakMiB)
	})
}
