package supervisor

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/crashreport"
	"nsfr/internal/platform/scheduling"
	"nsfr/internal/platform/wait"
	"nsfr/internal/platform/watchdog"
)

const (
	// pollInterval applies to holds, which signal no event.
	pollInterval = 50 * time.Millisecond
	// A process that fails within stableUptime is respawned with a growing delay.
	stableUptime        = 2 * time.Second
	minimumRespawnDelay = 100 * time.Millisecond
	maximumRespawnDelay = 2 * time.Second
	// linkTimeout is the time that a running process has to connect to a new supervisor.
	linkTimeout = 3 * redialDelay
	// stopTimeout is the time from the first signal to SIGKILL.
	stopTimeout = 3 * time.Second
	// stuckTimeout runs from the first missed heartbeat until the process is replaced.
	stuckTimeout = 20 * time.Second
)

// ShutdownSignal tells a process that the whole router stops. A card gets SIGTERM after it.
const ShutdownSignal = syscall.SIGUSR1

// child is one process of the router, across its restarts.
type child struct {
	options   Options
	files     StartupFiles
	member    fabric.Member
	directory string
	logger    *slog.Logger
	// getCrashRecord creates the record at its first call. The processors share one.
	getCrashRecord func() (*os.File, error)
	// stuckTimeout is the constant of that name, except in tests.
	stuckTimeout time.Duration
	history      *sharedHistory
	// ownVote, unless nil, belongs to the history even if it does not name it.
	ownVote *redundancy.Vote
	// voteAtExit, unless nil, was on the disk when the previous process exited.
	voteAtExit *redundancy.Vote
	// divergedVote is the last one that a process had to ignore. A read-only disk keeps it.
	divergedVote redundancy.Vote

	// hadUnreadableDisk is set if the supervisor's start could not tell from the disk whether the process runs.
	hadUnreadableDisk bool

	// exit, output and the executables belong to the goroutine of supervise.
	exit   exitCause
	output *crashreport.Output
	// executable is that of the latest process. It is nil before the first, unless the router was already running.
	executable *executable
	// previousExecutable is nil, or the one that a processor had before.
	previousExecutable *executable

	// linkedPID is the process whose link is open, or 0.
	linkedPID      atomic.Int32
	heartbeatCount atomic.Uint64
	// successorPID is 0, or a running successor that has yet to be adopted. adoptedPID is the latest that has been.
	successorPID, adoptedPID atomic.Int32
	// handoverChannel is set in the child that starts a successor.
	handoverChannel *os.File
}

func newChild(options Options, files StartupFiles, member fabric.Member) *child {
	if !member.IsProcessor() {
		files.StartupConfig = nil
	}
	return &child{
		options: options, files: files, member: member, directory: GetProcessDirectory(options.StateDirectory, member),
		logger: options.Logger.With("child", member.String()), stuckTimeout: stuckTimeout, getCrashRecord: sync.OnceValues(createCrashRecord),
		history: new(sharedHistory),
	}
}

// supervise respawns the process until ctx ends, and returns once it has exited.
// It terminates the process when processContext ends, which is no earlier than ctx.
func (c *child) supervise(ctx, processContext context.Context) {
	if c.hadUnreadableDisk && c.waitForLink() {
		c.adopt(ctx, processContext) // A shutdown that has begun must stop the process too.
	}
	var delay time.Duration
	for ctx.Err() == nil {
		switch {
		case c.adopt(ctx, processContext):
		case isHeld(c.options.StateDirectory, c.member):
			_ = wait.Sleep(ctx, pollInterval)
		case c.runOnce(ctx, processContext):
			delay = 0
		default:
			c.restorePreviousExecutable()
			delay = min(max(2*delay, minimumRespawnDelay), maximumRespawnDelay)
			_ = wait.Sleep(ctx, delay)
		}
	}
	if c.findSuccessor() != 0 {
		c.adopt(ctx, processContext)
	}
}

// waitForLink reports whether a process that is already running connects within linkTimeout.
func (c *child) waitForLink() bool {
	for deadline := time.Now().Add(linkTimeout); c.linkedPID.Load() == 0 && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
	return c.linkedPID.Load() != 0
}

// adopt waits for the exit of a process that an earlier supervisor started, and
// reports whether there was one. Its link identifies a process whose directory is gone.
func (c *child) adopt(ctx, processContext context.Context) bool {
	pid, isRunning := int(c.linkedPID.Load()), true
	if successor := c.findSuccessor(); successor != 0 {
		pid = successor
		c.followSuccessor(pid)
	} else if pid == 0 {
		pid, isRunning = FindProcess(c.directory)
	}
	if !isRunning {
		return false
	}
	process, err := openProcess(pid)
	if err != nil {
		return false
	}
	defer process.close()
	if process.waitForExit(0) {
		reapProcess(pid) // It may be a successor.
		return false
	}
	c.logger.Info("process adopted", "pid", pid)
	c.exit = exitCause{}
	c.sampleOOMKills()
	output := crashreport.FindOutput(pid)
	defer output.Close()
	_, _ = c.history.addProcess(nil) // Only a reselection can fail.
	defer c.history.removeProcess()
	c.monitor(processContext, process)
	if ctx.Err() == nil {
		c.sampleOOMKills()
		c.reportExit(ctx, pid, nil, output)
		if vote, err := redundancy.ReadVote(c.directory); err == nil {
			c.ownVote, c.voteAtExit = &vote, &vote
		}
		c.logExit(pid, "unknown for an adopted process")
	}
	return true
}

// runOnce runs the process until it exits, and reports whether it may restart at once.
func (c *child) runOnce(ctx, processContext context.Context) bool {
	if c.voteAtExit != nil {
		if c.waitForSimultaneousExits(ctx); ctx.Err() != nil {
			return false
		}
	}
	history, err := c.joinHistory(ctx)
	var command *exec.Cmd
	if err == nil {
		defer c.history.removeProcess()
		command, err = c.start(history)
		defer c.output.Close()
	}
	if err != nil {
		c.logger.Error("process cannot start", "error", err)
		return false
	}
	startTime := time.Now()
	c.exit = exitCause{}
	c.sampleOOMKills()
	c.logger.Info("process started", "pid", command.Process.Pid)
	if process, err := openProcess(command.Process.Pid); err != nil {
		c.logger.Error("process cannot be supervised", "error", errors.Join(err, command.Process.Kill()))
	} else {
		defer process.close()
		c.monitor(processContext, process)
	}
	err = command.Wait()
	if ctx.Err() == nil {
		c.logExit(command.Process.Pid, command.ProcessState.String())
		c.voteAtExit = nil
		if vote, err := redundancy.ReadVote(c.directory); err == nil {
			c.voteAtExit = &vote
		}
	}
	exitError, hasFailed := errors.AsType[*exec.ExitError](err)
	wasKilled := hasFailed && exitError.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
	mayFollowOOMKill := c.sampleOOMKills()
	c.exit.isExternal = wasKilled && (!c.exit.wasStuck || c.exit.wasStopped) && !mayFollowOOMKill
	if hasFailed && ctx.Err() == nil {
		c.reportExit(ctx, command.Process.Pid, new(exitError.Sys().(syscall.WaitStatus)), c.output)
	}
	return wasKilled || time.Since(startTime) >= stableUptime || c.findSuccessor() != 0
}

func (c *child) logExit(pid int, status string) {
	if successor := c.findSuccessor(); successor != 0 {
		c.logger.Info("process exited, and has a successor", "pid", pid, "status", status, "successor_pid", successor)
	} else {
		c.logger.Warn("process exited", "pid", pid, "status", status, "directory", c.directory)
	}
}

// forkMutex serializes the forks, since each concurrent one would leave a thread behind.
var forkMutex sync.Mutex

func (c *child) start(history redundancy.ConfigHistory) (*exec.Cmd, error) {
	subcommand := "linecard"
	if c.member.IsProcessor() {
		subcommand = "processor"
	}
	path, err := c.selectExecutable()
	if err != nil {
		return nil, err
	}
	command := exec.Command(path, subcommand, "--state-directory", c.directory, "--slot", strconv.Itoa(c.member.Slot()))
	command.Args[0] = c.options.Executable
	if err := c.files.pass(command, c.directory, c.logger); err != nil {
		return nil, err
	}
	redundancy.MarkEmptyDisk(c.directory, history.ID, c.logger)
	log := c.options.SharedLog
	if log == nil {
		file, err := openLogFile(c.directory)
		if log = file; err != nil {
			c.logger.Warn("the process logs to the supervisor's standard error", "error", err)
			log = os.Stderr
		} else {
			defer file.Close()
		}
	}
	command.Args = append(command.Args, c.options.ExtraArguments...)
	if !c.member.IsProcessor() {
		// Otherwise the runtime allocates for every CPU before the card sets its own limit.
		command.Env = append(command.Environ(), "GOMAXPROCS=1")
	} else if err := c.passCrashRecord(command); err != nil {
		return nil, err
	}
	if err := passConfigHistory(command, history); err != nil {
		return nil, err
	}
	if c.output, err = crashreport.AttachOutput(command); err != nil {
		c.logger.Warn("a crash report of the process will have no stack", "error", err)
	}
	if c.handoverChannel != nil {
		passHandoverChannel(command, c.handoverChannel)
	}
	command.Stdout, command.Stderr = log, log
	forkMutex.Lock()
	defer forkMutex.Unlock()
	return command, scheduling.RunWithTimerSlack(scheduling.BulkTimerSlack, command.Start)
}

// monitor returns when process has exited. It terminates the process when ctx ends,
// and kills it if it sends no heartbeat although it is not waiting for a CPU. A process
// of release 0.3.0 never sends one, so until the first, an answer of its API counts instead.
func (c *child) monitor(ctx context.Context, process *process) {
	defer context.AfterFunc(ctx, func() { c.terminate(process, context.Cause(ctx)) })()
	stall, count := watchdog.Stall{PID: process.pid}, c.heartbeatCount.Load()
	initialCount := count
	for interval := watchdog.PollInterval; !process.waitForExit(interval); {
		previousCount := count
		if count, interval = c.heartbeatCount.Load(), watchdog.PollInterval; count != previousCount ||
			count == initialCount && isAPIResponding(api.GetAddress(c.files.Chassis, c.member)) {
			stall.Reset()
			c.sampleOOMKills()
			interval = replyTimeout
		} else if !c.exit.wasStuck && stall.Measure() >= c.stuckTimeout && !isHeld(c.options.StateDirectory, c.member) {
			c.logger.Error("killing a process that is stuck or stopped", "pid", process.pid, "timeout", c.stuckTimeout.String())
			c.exit.wasStuck, c.exit.wasStopped = true, isStopped(process.pid)
			process.signal(syscall.SIGKILL)
		}
	}
}

func (c *child) terminate(process *process, cause error) {
	// The router outlasts the machine of a processor, so its sessions must get no Cease.
	stopsRouter := !c.member.IsProcessor() || !c.files.Chassis.HasMachines() || errors.Is(cause, errRouterStops)
	if stopsRouter {
		process.signal(ShutdownSignal)
	}
	if !stopsRouter || !c.member.IsProcessor() {
		process.signal(syscall.SIGTERM)
	}
	process.signal(syscall.SIGCONT)
	time.AfterFunc(stopTimeout, func() { process.signal(syscall.SIGKILL) })
}
