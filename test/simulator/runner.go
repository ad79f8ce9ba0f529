package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/test/simulator/overlay"
	"nsfr/test/simulator/schedule"
)

// workerTimeout is real time. A seed takes less than a second, unless a goroutine spins or waits outside virtual time.
const workerTimeout = 2 * time.Minute

// runner builds the worker and runs seeds with it.
type runner struct {
	detectsRaces, omitsOverlay bool
	frequentEvent              string
	// directory holds the overlay, and the worker unless workerPath names one.
	directory, workerPath string
}

func (r *runner) runGo(arguments ...string) (string, error) {
	command := exec.Command("go", arguments...)
	if !r.detectsRaces {
		command.Env = append(os.Environ(), "CGO_ENABLED=0") // The worker must not depend on the host's C compiler.
	}
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("go %s: %w\n%s", strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output)), nil
}

// build writes a notice to warnings if the toolchain does not take the overlay.
func (r *runner) build(warnings io.Writer) error {
	if r.workerPath == "" {
		r.workerPath = filepath.Join(r.directory, "worker")
	}
	// These flags override GOFLAGS, so that one commit gives the same worker in every checkout.
	arguments := []string{"build", "-trimpath", "-buildvcs=false", "-tags=", "-race=" + strconv.FormatBool(r.detectsRaces)}
	arguments = append(arguments, "-o", r.workerPath)
	const worker = "nsfr/test/simulator/worker"
	if r.omitsOverlay {
		_, err := r.runGo(append(arguments, worker)...)
		return err
	}
	goRoot, rootErr := r.runGo("env", "GOROOT")
	virtualDirectory, listErr := r.runGo("list", "-f", "{{.Dir}}", "nsfr/test/simulator/virtual")
	if err := errors.Join(rootErr, listErr); err != nil {
		return err
	}
	overlayPath, err := overlay.Generate(goRoot, virtualDirectory, r.directory)
	if err == nil {
		_, err = r.runGo(append(arguments, "-overlay", overlayPath, worker)...)
	}
	if err == nil {
		return nil
	}
	r.omitsOverlay = true
	if plainErr := r.build(warnings); plainErr != nil {
		return plainErr // The overlay is not the cause.
	}
	_, err = fmt.Fprintf(warnings, "Running without delays, pauses or replay, because the overlay has failed: %v\n", err)
	return err
}

// runSeed reports a panic, a data race or a hang of the worker as a violation. Its output is then the trace.
func (r *runner) runSeed(seed uint64, hasTrace bool) (result schedule.Result, err error) {
	// The router flushes its files, which costs nothing in memory.
	stateDirectory, err := os.MkdirTemp("/dev/shm", "nsfr-simulator-")
	if err != nil {
		if stateDirectory, err = os.MkdirTemp(r.directory, "state-"); err != nil {
			return result, err
		}
	}
	defer os.RemoveAll(stateDirectory)
	ctx, cancel := context.WithTimeout(context.Background(), workerTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, r.workerPath, "-seed", strconv.FormatUint(seed, 10), "-directory", stateDirectory,
		"-event="+r.frequentEvent, "-trace="+strconv.FormatBool(hasTrace))
	command.Env = []string{
		"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=2GiB", "GODEBUG=asyncpreemptoff=1", "GORACE=halt_on_error=1 atexit_sleep_ms=0",
	}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) } // It prints the goroutines.
	var trace bytes.Buffer
	command.Stderr = &trace
	output, runErr := command.Output()
	if runErr != nil || json.Unmarshal(output, &result) != nil {
		result.Check, result.Violation = "crash", fmt.Sprintf("%v: %.200s", runErr, strings.TrimLeft(trace.String(), "=\n"))
	}
	result.Trace = trace.Bytes()
	return result, nil
}

// runSeeds calls onResult from one goroutine at a time, in any order of the seeds, until it returns false.
func (r *runner) runSeeds(first, last uint64, jobCount int, onResult func(seed uint64, result schedule.Result) bool) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(jobCount)
	turn, errStopped := make(chan struct{}, 1), errors.New("stopped")
	for seed := first; seed <= last && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			result, err := r.runSeed(seed, false)
			turn <- struct{}{}
			defer func() { <-turn }()
			if err == nil && !onResult(seed, result) {
				return errStopped
			}
			return err
		})
	}
	if err := group.Wait(); !errors.Is(err, errStopped) {
		return err
	}
	return nil
}
