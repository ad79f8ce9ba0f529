//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

func TestDumpOfPausedCardTimesOut(t *testing.T) {
	r := newRouter(t)
	r.startRouter()
	pid, _ := r.readPID("card-0")
	syscall.Kill(pid, syscall.SIGSTOP)
	defer syscall.Kill(pid, syscall.SIGCONT)
	startTime := time.Now()
	if _, err := r.tryCommand("show", "fib", "--timeout", "500ms"); err == nil || time.Since(startTime) > 5*time.Second {
		t.Errorf("show fib ends after %v with error %v, expected a timeout after 500 ms", time.Since(startTime), err)
	}
}
