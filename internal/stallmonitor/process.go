// Package stallmonitor measures the time that a machine's CPUs lose to a
// hypervisor or to the kernel, as evidence beside a violated promise.
//
// It runs in a child process, so that no garbage collection or goroutine of the
// lab delays it. Start is the parent's side and Serve the child's. The child
// writes one JSON record.MachineDelay on each line, and exits when its input closes.
package stallmonitor

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"

	"nsfr/internal/record"
	"nsfr/internal/scheduling"
)

const (
	// delayQueueCapacity covers the delays of several seconds, in case the parent does not read.
	delayQueueCapacity = 1 << 12
	// otherGoroutineCount counts the goroutines of the child that watch no CPU.
	otherGoroutineCount = 3
)

// Start starts command, which must run Serve on its standard input and output,
// and adds its delays to recorder until stop is called.
func Start(command *exec.Cmd, machine int, recorder *record.Recorder) (stop func() error, err error) {
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start stall monitor: %w", err)
	}
	exited := make(chan error, 1)
	go func() {
		for decoder := json.NewDecoder(output); ; {
			var delay record.MachineDelay
			if decoder.Decode(&delay) != nil {
				break
			}
			delay.Machine = machine
			recorder.Add(&record.Record{MachineDelays: []record.MachineDelay{delay}})
		}
		exited <- command.Wait()
	}()
	return func() error { return errors.Join(input.Close(), <-exited) }, nil
}

// Serve watches every CPU that this process may use. It returns when input ends,
// and the process must then exit.
func Serve(input io.Reader, output io.Writer) error {
	cpus, err := scheduling.GetAffinity()
	if err := errors.Join(err, scheduling.ElevateProcess()); err != nil {
		return err
	}
	// No thread that wakes has to wait for Go's scheduler.
	runtime.GOMAXPROCS(len(cpus) + otherGoroutineCount)
	delays := make(chan record.MachineDelay, delayQueueCapacity) // It is never closed.
	for _, cpu := range cpus {
		go watchCPU(cpu, delays)
	}
	go watchStealTime(cpus, delays)
	go func() {
		for encoder := json.NewEncoder(output); ; {
			_ = encoder.Encode(<-delays) // If the parent has exited, input ends too.
		}
	}()
	_, err = io.Copy(io.Discard, input)
	return err
}
