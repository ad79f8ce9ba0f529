package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
)

// processTimeout limits how long one paused process delays a query to all.
const processTimeout = time.Second

const stateNotAnswering = "not answering"

func newShowCommand() *cobra.Command {
	return newCommandGroup("show", "Inspect a running router",
		newCommandGroup("bgp", "Show BGP sessions", newShowSummaryCommand(), newShowNeighborCommand()),
		newShowISISCommand(),
		newShowRouteCommand(),
		newShowRPKICommand(),
		newShowFIBCommand(),
		newShowBFDCommand(),
		newShowBMPCommand(),
		newShowCardsCommand(),
		newShowDrainCommand(),
		newShowRedundancyCommand(),
		newShowProcessesCommand(),
		newShowCrashesCommand(),
		newShowManagementCommand(),
	)
}

// queryProcesses queries count processes at once and returns the answers in
// order. It warns of each process that does not answer, and fails if none does.
func queryProcesses[Result any](ctx context.Context, call invocation, count int, query func(context.Context, int) (Result, error)) ([]Result, error) {
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	results, failures := make([]Result, count), make([]error, count)
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { results[index], failures[index] = query(ctx, index) })
	}
	group.Wait()
	var answers []Result
	for index, result := range results {
		if failures[index] == nil {
			answers = append(answers, result)
		}
	}
	if len(answers) == 0 {
		return nil, fmt.Errorf("none of the %d processes answers: %w", count, failures[0])
	}
	if err := errors.Join(failures...); err != nil {
		fmt.Fprintln(call.command.ErrOrStderr(), err)
	}
	return answers, nil
}

func newShowProcessesCommand() *cobra.Command {
	command := &cobra.Command{Use: "processes", Short: "Show the pid, version and uptime of each process"}
	var processCount int
	return newQueryCommand(command, func(ctx context.Context, call invocation) ([]api.Process, error) {
		processCount = fabric.ProcessorCount + call.client.CardCount()
		return queryProcesses(ctx, call, processCount, func(ctx context.Context, index int) (api.Process, error) {
			return call.client.GetProcess(ctx, fabric.Member(index))
		})
	}, func(output *textOutput, processes []api.Process) {
		output.printRow("Process", "PID", "Uptime", "Version")
		for index := range processCount {
			name := fabric.Member(index).String()
			if len(processes) == 0 || processes[0].Name != name {
				output.printRow(name, absentValue, stateNotAnswering, absentValue)
				continue
			}
			output.printRow(name, processes[0].PID, formatUptime(processes[0].StartedAt), processes[0].Version)
			processes = processes[1:]
		}
	})
}
