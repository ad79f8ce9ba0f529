package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
)

const (
	// pollInterval applies to holds and adopted processes, which signal no event.
	pollInterval = 50 * time.Millisecond
	// A process that fails within stableUptime is respawned with a growing delay.
	stableUptime        = 2 * time.Second
	minimumRespawnDelay = 100 * time.Millisecond
	maximumRespawnDelay = 2 * time.Second
	// stopTimeout is the time from the first signal to SIGKILL.
	stopTimeout = 3 * time.Second
)

// ShutdownSignal tells a processor that the cards stop too.
const ShutdownSignal = syscall.SIGUSR1

// child is one process of the router, across its restarts.
type child struct {
	options    Options
	provisions Provisions
	member     fabric.Member
	directory  string
	logger     *slog.Logger
}

func newChild(options Options, provisions Provisions, member fabric.Member) *child {
	if !member.IsProcessor() {
		provisions.StartupConfig = nil
	}
	return &child{
		options:    options,
		provisions: provisions,
		member:     member,
		directory:  GetProcessDirectory(options.StateDirectory, member),
		logger:     options.Logger.With("child", member.String()),
	}
}

// supervise respawns the process until ctx ends, and returns once it has exited.
// It terminates the process when processContext ends, which is no earlier than ctx.
func (c *child) supervise(ctx, processContext context.Context) {
	var delay time.Duration
	for ctx.Err() == nil {
		pid, isRunning := FindProcess(c.directory)
		switch {
		case isRunning:
			c.adopt(processContext, pid)
		case isHeld(c.options.StateDirectory, c.member):
			_ = wait.Sleep(ctx, pollInterval)
		case c.runOnce(ctx, processContext):
			delay = 0
		default:
			delay = min(max(2*delay, minimumRespawnDelay), maximumRespawnDelay)
			_ = wait.Sleep(ctx, delay)
		}
	}
}

// runOnce runs the process until it exits, and reports whether it may restart at once.
func (c *child) runOnce(ctx, processContext context.Context) bool {
	command, err := c.start()
	if err != nil {
		c.logger.Error("process cannot start", "error", err)
		return false
	}
	startTime := time.Now()
	c.logger.Info("process started", "pid", command.Process.Pid)
	defer context.AfterFunc(processContext, func() { c.terminate(command.Process) })()
	waitForExit(command.Process.Pid)
	err = command.Wait()
	if ctx.Err() == nil {
		c.logger.Warn("process exited", "status", command.ProcessState.String(), "directory", c.directory)
	}
	exitError, hasFailed := errors.AsType[*exec.ExitError](err)
	wasKilled := hasFailed && exitError.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
	return wasKilled || time.Since(startTime) >= stableUptime
}

// startMutex serializes starts, since each concurrent one would leave a thread behind.
var startMutex sync.Mutex

func (c *child) start() (*exec.Cmd, error) {
	startMutex.Lock()
	defer startMutex.Unlock()
	if err := c.provisions.save(c.directory); err != nil {
		return nil, err
	}
	log := c.options.SharedLog
	if log == nil {
		var err error
		if log, err = openLogFile(c.directory); err != nil {
			return nil, err
		}
		defer log.Close()
	}
	subcommand := "linecard"
	if c.member.IsProcessor() {
		subcommand = "processor"
	}
	command := exec.Command(c.options.Executable, subcommand, "--state-directory", c.directory, "--slot", strconv.Itoa(c.member.Slot()))
	command.Args = append(command.Args, c.options.ExtraArguments...)
	if !c.member.IsProcessor() {
		// Otherwise the runtime allocates for every CPU before the card sets its own limit.
		command.Env = append(command.Environ(), "GOMAXPROCS=1")
	}
	command.Stdout, command.Stderr = log, log
	return command, scheduling.RunWithTimerSlack(scheduling.BulkTimerSlack, command.Start)
}

// waitForExit waits in the network poller, whereas Wait would occupy a thread
// for each child. On any error it returns early, and Wait does the waiting.
func waitForExit(pid int) {
	descriptor, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return
	}
	file := os.NewFile(uintptr(descriptor), "pidfd")
	defer file.Close()
	if raw, err := file.SyscallConn(); err == nil {
		_ = raw.Read(func(uintptr) (isDone bool) {
			count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
			return count > 0 || err != nil
		})
	}
}

// adopt waits for a process that an earlier supervisor started.
func (c *child) adopt(ctx context.Context, pid int) {
	process, _ := os.FindProcess(pid) // It never fails on Linux, and its pidfd is safe against pid reuse.
	c.logger.Info("process adopted", "pid", pid)
	defer context.AfterFunc(ctx, func() { c.terminate(process) })()
	for holder := pid; holder == pid; holder, _ = FindProcess(c.directory) {
		time.Sleep(pollInterval)
	}
}

// terminate ignores errors, which mean that the process has already exited.
func (c *child) terminate(process *os.Process) {
	signal := syscall.SIGTERM
	if c.member.IsProcessor() {
		signal = ShutdownSignal
	}
	_ = process.Signal(signal)
	_ = process.Signal(syscall.SIGCONT)
	time.AfterFunc(stopTimeout, func() { _ = process.Kill() })
}
