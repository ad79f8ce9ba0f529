// Package stallmonitor measures the time that a machine's CPUs lose to a
// hypervisor or to the kernel, and the stalls of its network, as evidence beside a
// violated promise.
//
// It runs in a child process, because the lab process lowers the priority of all
// its threads. Start is the parent's side and Serve the child's. The child reads
// its Settings, writes one JSON record.MachineDelay on each line, and exits when its
// input closes.
package stallmonitor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/record"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
)

// reportInterval is also the length of a sample of steal time.
const reportInterval = 250 * time.Millisecond

// Settings place a monitor among the machines of a lab.
type Settings struct {
	Machine int
	// Endpoints has the UDP endpoint of each machine's monitor. One machine needs none.
	Endpoints []netip.AddrPort
}

// Start starts command, which must run Serve on its standard input and output,
// and adds its delays to recorder until stop is called.
func Start(command *exec.Cmd, settings Settings, recorder *record.Recorder) (stop func() error, err error) {
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start stall monitor: %w", err)
	}
	_ = json.NewEncoder(input).Encode(settings) // If the child has exited, stop reports that.
	exited := make(chan error, 1)
	go func() {
		for decoder := json.NewDecoder(output); ; {
			var delay record.MachineDelay
			if decoder.Decode(&delay) != nil {
				break
			}
			delay.Machine = settings.Machine
			recorder.Add(&record.Record{MachineDelays: []record.MachineDelay{delay}})
		}
		exited <- command.Wait()
	}()
	return func() error { return errors.Join(input.Close(), <-exited) }, nil
}

// Serve watches every CPU that this process may use, until input ends.
func Serve(input io.Reader, output io.Writer) error {
	var settings Settings
	system, systemErr := procfs.NewDefaultFS()
	cpus, affinityErr := scheduling.GetAffinity()
	if err := errors.Join(systemErr, affinityErr, json.NewDecoder(input).Decode(&settings)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, input) // An error ends the input too.
		cancel()
	}()
	var watchers errgroup.Group
	sources := []func() []record.MachineDelay{(&stealWatcher{system: system, cpus: cpus}).takeDelays}
	if len(settings.Endpoints) > 1 {
		watcher, err := openLinkWatcher(settings)
		if err != nil {
			return err
		}
		sources = append(sources, watcher.takeDelays)
		watchers.Go(func() error { return watcher.run(ctx) })
	}
	for _, cpu := range cpus {
		watcher := &stallWatcher{cpu: cpu}
		sources = append(sources, watcher.takeDelays)
		watchers.Go(func() error { return watcher.run(ctx) })
	}
	for encoder := json.NewEncoder(output); wait.Sleep(ctx, reportInterval) == nil; {
		for _, takeDelays := range sources {
			for _, delay := range takeDelays() {
				_ = encoder.Encode(delay) // If the parent has exited, input ends too.
			}
		}
	}
	return watchers.Wait()
}
