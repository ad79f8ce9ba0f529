package control

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"nsfr/internal/lab/runner"
	"nsfr/internal/platform/wait"
	"nsfr/internal/platform/yamlfile"
)

const (
	// LogName receives the progress lines of a lab in the background.
	LogName      = "lab.log"
	pollInterval = 100 * time.Millisecond
	stopTimeout  = 2 * time.Minute
)

// Client addresses the lab that runs in Directory.
type Client struct {
	Directory string
}

// Find returns the lab that runs in directory or, if that is empty, the only
// one that runs under runner.RunsDirectory.
func Find(directory string) (Client, error) {
	candidates := []string{directory}
	if directory == "" {
		directory = runner.RunsDirectory
		candidates, _ = filepath.Glob(filepath.Join(directory, "*")) // The pattern is well-formed.
	}
	candidates = slices.DeleteFunc(candidates, func(candidate string) bool { return !Client{candidate}.IsRunning() })
	switch len(candidates) {
	case 0:
		return Client{}, fmt.Errorf("no lab is running in %s: start one with \"nsfr lab up\"", directory)
	case 1:
		return Client{candidates[0]}, nil
	default:
		return Client{}, fmt.Errorf("%d labs are running; choose one with --directory: %s", len(candidates), strings.Join(candidates, ", "))
	}
}

// IsRunning reports whether the lab accepts connections.
func (c Client) IsRunning() bool {
	connection, err := withSocketPath(c.Directory, net.Dial)
	return err == nil && connection.Close() == nil
}

func (c Client) callMethod(ctx context.Context, method string, argument, result any) error {
	client, err := withSocketPath(c.Directory, rpc.Dial)
	if err != nil {
		return fmt.Errorf("connect to the lab in %s: %w", c.Directory, err)
	}
	defer client.Close()
	defer context.AfterFunc(ctx, func() { client.Close() })()
	return client.Call(serviceName+"."+method, argument, result)
}

// GetStatus returns the state of each router of the machine.
func (c Client) GetStatus(ctx context.Context) (summaries []runner.Summary, err error) {
	err = c.callMethod(ctx, "GetStatus", struct{}{}, &summaries)
	return summaries, err
}

// Inject injects fault.
func (c Client) Inject(ctx context.Context, fault runner.Fault) error {
	text, err := yamlfile.Marshal(fault)
	if err != nil {
		return err
	}
	return c.callMethod(ctx, "Inject", text, nil)
}

// SaveRecord makes the lab dump every table and save its record so far.
func (c Client) SaveRecord(ctx context.Context) error {
	return c.callMethod(ctx, "SaveRecord", struct{}{}, nil)
}

// Stop ends the lab and returns when its routers and probes have exited.
func (c Client) Stop(ctx context.Context) error {
	if err := c.callMethod(ctx, "Stop", struct{}{}, nil); err != nil {
		return err
	}
	return wait.Retry(ctx, stopTimeout, func(context.Context) error {
		if c.IsRunning() {
			return fmt.Errorf("the lab in %s is still running after %v", c.Directory, stopTimeout)
		}
		return nil
	})
}

// StartInBackground runs command, which must call Serve for the lab, in a new
// session. It copies the lab's output to progress until the lab is up. If ctx
// ends first, so does the lab.
func (c Client) StartInBackground(ctx context.Context, command *exec.Cmd, progress io.Writer) error {
	path := filepath.Join(c.Directory, LogName)
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	defer writer.Close()
	reader, err := os.Open(path)
	if err != nil {
		return err
	}
	defer reader.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = writer, writer, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = command.Process.Signal(syscall.SIGTERM) })() // It may have exited.
	exit := make(chan error, 1)
	go func() { exit <- command.Wait() }()
	for isDone := false; !isDone && err == nil; {
		select {
		case status := <-exit:
			err = errors.Join(errors.New("the lab did not start"), status)
		case <-time.After(pollInterval):
			isDone = ctx.Err() == nil && c.IsRunning()
		}
		_, copyErr := io.Copy(progress, reader)
		err = errors.Join(err, copyErr)
	}
	return err
}
