// Package supervisor starts the processes of one router, and replaces those that
// exit or stay stuck.
//
// The router's state directory holds its StartupFiles and one subdirectory for
// each process. Before every start the supervisor copies those files into that
// subdirectory, so processes share no files and a wiped disk heals itself. It also
// tells each process the router's config history, so that a used disk counts as wiped.
//
// The router does not depend on the supervisor. Each process holds a lock on its
// pid file and sends heartbeats to the supervisor (link.go), and a new supervisor
// adopts the processes that it finds either way. One goroutine owns each process,
// and only that goroutine waits for its disk (disk_probe.go).
//
// A router with config.Machines has three supervisors, each for the processes of its machine (machine.go). They
// exchange reports (peers.go), and start nothing until those determine the config history (agreement.go).
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/api/gateway"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/platform/crashreport"
)

// Options describes the router to supervise.
type Options struct {
	// Executable is opened anew for each start, so replacing it upgrades the
	// processes that restart afterwards, if it can join the router (executable.go).
	Executable string
	// ExtraArguments are appended to the command line of each process.
	ExtraArguments []string
	StateDirectory string
	// MachineName, which may be empty, and CredentialsPath apply to a router with config.Machines (machine.go).
	MachineName, CredentialsPath string
	// Chassis and StartupConfig come from the config file, unless ConfigError is set.
	// A router that has started before needs neither.
	Chassis       config.Chassis
	StartupConfig []byte
	ConfigError   error
	// ReloadConfig reads those three fields of its argument from the config file again.
	ReloadConfig func(*Options)
	Logger       *slog.Logger
	// SharedLog, unless nil, replaces the log file of each process.
	SharedLog *os.File
}

// Run supervises the router until ctx ends, and then stops all its processes.
func Run(ctx context.Context, options Options) error {
	if options.ConfigError != nil && !HasRouter(options.StateDirectory) {
		return options.ConfigError
	}
	if err := os.MkdirAll(options.StateDirectory, directoryMode); err != nil {
		return err
	}
	unlock, err := LockDirectory(options.StateDirectory)
	if err != nil {
		return err
	}
	defer unlock()
	directories := inspectProcessDirectories(options.StateDirectory)
	var machine localMachine
	defer machine.close()
	files, selection, err := machine.selectStartupFiles(ctx, options, directories)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	directories = filterLocalDirectories(files.Chassis, machine.self, directories)
	listener, err := claimEndpoints(files.Chassis, machine.self, directories)
	if err != nil {
		return err
	}
	defer listener.Close()
	// The history comes first, because the startup config ends the request for a new one.
	if err := selection.save(options); err != nil {
		return err
	}
	if err := files.save(options.StateDirectory); err != nil && selection.isNew {
		return err
	} else if err != nil {
		options.Logger.Warn("cannot restore the files of the state directory: the router uses the processes' copies", "error", err)
	}
	if err := options.getReleases().SaveInstalledPath(); err != nil {
		options.Logger.Warn("cannot record the path of the installed executable", "error", err)
	}
	options.Logger.Info("router starting", "state_directory", options.StateDirectory, "api", api.GetAddress(files.Chassis, 0))
	client, err := api.NewClient(files.Chassis, files.Credentials)
	if err != nil {
		return err
	}
	defer client.Close()
	client.SetStateDirectory(options.StateDirectory)
	if err := crashreport.StartSupervisor(options.StateDirectory); err != nil {
		options.Logger.Warn("a crash of the supervisor will leave no report", "error", err)
	}
	var children []*child
	selection.startupConfig = files.StartupConfig
	history := &sharedHistory{selection: selection, peers: machine.peers}
	for member := range fabric.CardMember(files.Chassis.CardCount) {
		children = append(children, newChild(options, files, member))
		children[member].history = history
		var directory processDirectory
		if index := slices.IndexFunc(directories, func(other processDirectory) bool { return other.member == member }); index >= 0 {
			directory = directories[index]
		}
		children[member].hadUnreadableDisk = directory.readError != nil || directory.path != "" && directory.files == nil
		children[member].executable = openRunningExecutable(directory, directories)
		children[member].recordOwnVote(selection, directory)
	}
	children[1].getCrashRecord = children[0].getCrashRecord
	go serveLinks(listener, children)
	go followUpgrades(ctx, options)
	go restoreLostFiles(ctx, options, files, history)
	gatewayOptions := api.ServerOptions{Credentials: files.Credentials, Logger: options.Logger, StateDirectory: options.StateDirectory}
	if machine.self == fabric.CardMachine {
		go gateway.Run(ctx, gatewayOptions, client)
	}
	machine.superviseChildren(ctx, children)
	crashreport.RecordExit(nil)
	options.Logger.Info("router stopped")
	return nil
}

// superviseChildren stops the cards last, because they relay the processors' last messages.
func superviseChildren(ctx context.Context, children []*child) {
	cardContext, stopCards := context.WithCancel(context.WithoutCancel(ctx))
	var processors, cards sync.WaitGroup
	for _, child := range children {
		if child.member.IsProcessor() {
			processors.Go(func() { child.supervise(ctx, ctx) })
		} else {
			cards.Go(func() { child.supervise(ctx, cardContext) })
		}
	}
	<-ctx.Done()
	waitWithTimeout(&processors, 2*stopTimeout)
	stopCards()
	waitWithTimeout(&cards, 2*stopTimeout)
}

// waitWithTimeout abandons the goroutines of group that wait for a disk that hangs.
func waitWithTimeout(group *sync.WaitGroup, timeout time.Duration) {
	done := make(chan struct{})
	go func() {
		group.Wait()
		close(done)
	}()
	select {
	case <-done:
	case <-time.After(timeout):
	}
}

// claimEndpoints returns the listener for links, which excludes every other supervisor
// with the same fabric, also one that runs a copy of the state directory. It fails at
// once for an endpoint on which a process could never listen.
func claimEndpoints(chassis config.Chassis, machine fabric.Machine, directories []processDirectory) (*net.UnixListener, error) {
	listener, err := net.ListenUnix("unix", getLinkAddress(chassis, machine))
	if err != nil {
		return nil, fmt.Errorf("chassis.fabric of processor-0: another router is running on %s: %w", chassis.Fabric, err)
	}
	if slices.ContainsFunc(directories, func(directory processDirectory) bool { return directory.isRunning }) {
		return listener, nil // The endpoints are in use by the processes to adopt.
	}
	if err := checkEndpoints(chassis, machine); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func checkEndpoints(chassis config.Chassis, machine fabric.Machine) error {
	for member := range fabric.CardMember(chassis.CardCount) {
		if !isLocal(chassis, machine, member) {
			continue
		}
		if err := checkEndpoint(fabric.GetListenAddress(chassis, member)); err != nil {
			return fmt.Errorf("chassis.fabric of %s: %w", member, err)
		}
		if err := checkEndpoint(api.GetAddress(chassis, member)); err != nil {
			return fmt.Errorf("chassis.api of %s: %w", member, err)
		}
	}
	return nil
}

func checkEndpoint(endpoint netip.AddrPort) error {
	listener, err := net.Listen("tcp", endpoint.String())
	if err != nil {
		return err
	}
	return listener.Close()
}
