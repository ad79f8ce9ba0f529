// Package supervisor starts the processes of one router and respawns those that exit.
//
// The router's state directory holds its Provisions and one subdirectory for
// each process. Before every start the supervisor copies the provisions into
// that subdirectory, so processes share no files and a wiped disk heals itself.
//
// The router does not depend on the supervisor. Each process holds a lock on its
// pid file, and a new supervisor adopts the processes whose locks are held. One
// goroutine owns each process.
package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
)

// Options describes the router to supervise.
type Options struct {
	// Executable is opened anew for each start, so replacing it upgrades the
	// processes that restart afterwards.
	Executable string
	// ExtraArguments are appended to the command line of each process.
	ExtraArguments []string
	StateDirectory string
	Chassis        config.Chassis
	StartupConfig  []byte
	Logger         *slog.Logger
	// SharedLog, unless nil, replaces the log file of each process.
	SharedLog *os.File
}

// Run supervises the router until ctx ends, and then stops all its processes.
func Run(ctx context.Context, options Options) error {
	if err := os.MkdirAll(options.StateDirectory, directoryMode); err != nil {
		return err
	}
	unlock, err := LockDirectory(options.StateDirectory)
	if err != nil {
		return err
	}
	defer unlock()
	if err := checkEndpoints(options); err != nil {
		return err
	}
	provisions, err := initializeProvisions(options)
	if err != nil {
		return err
	}
	options.Logger.Info("router starting", "state_directory", options.StateDirectory, "api", options.Chassis.API)

	// The cards stop last, because they relay the processors' last messages.
	cardContext, stopCards := context.WithCancel(context.WithoutCancel(ctx))
	var processors, cards sync.WaitGroup
	for member := range fabric.CardMember(options.Chassis.CardCount) {
		child := newChild(options, provisions, member)
		if member.IsProcessor() {
			processors.Go(func() { child.supervise(ctx, ctx) })
		} else {
			cards.Go(func() { child.supervise(ctx, cardContext) })
		}
	}
	processors.Wait()
	stopCards()
	cards.Wait()
	options.Logger.Info("router stopped")
	return nil
}

// checkEndpoints fails at once for an endpoint on which a process could never listen.
func checkEndpoints(options Options) error {
	for member := range fabric.CardMember(options.Chassis.CardCount) {
		if _, isRunning := FindProcess(GetProcessDirectory(options.StateDirectory, member)); isRunning {
			return nil // Nothing may prevent the adoption of a running router.
		}
	}
	for member := range fabric.CardMember(options.Chassis.CardCount) {
		if err := checkEndpoint(fabric.GetListenAddress(options.Chassis, member)); err != nil {
			return fmt.Errorf("chassis.fabric of %s: %w", member, err)
		}
		if err := checkEndpoint(api.GetAddress(options.Chassis, member)); err != nil {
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
