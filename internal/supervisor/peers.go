package supervisor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

const (
	// serviceReport answers each connection with one frameReport, a machineReport.
	serviceReport fabric.Service   = "machine-report"
	frameReport   fabric.FrameType = 1
	// reportTimeout outlasts a disk that hangs on the other machine.
	reportTimeout, reportInterval = 2 * inspectionTimeout, 200 * time.Millisecond
	// lateMachineTimeout is how long two booting machines wait at least for the third. They also await the end of the first request.
	lateMachineTimeout = 2 * time.Second
	// waitLogInterval repeats the reason for which a supervisor starts no process.
	waitLogInterval = 10 * time.Second
)

// peers is a supervisor's channel to those on the router's other machines. It is safe for concurrent use.
// A further request is another fabric.Service on endpoint, and a use of call.
type peers struct {
	options  Options
	chassis  config.Chassis
	self     fabric.Machine
	endpoint *fabric.Endpoint
	// own has the HistoryID and IsRunning of this machine's report.
	own atomic.Pointer[machineReport]
}

// openPeers starts to answer the other supervisors, with the history that selectHistory has found on the local disks.
func openPeers(options Options, files StartupFiles, self fabric.Machine, local historySelection) (*peers, error) {
	endpoint, err := fabric.ListenAsSupervisor(files.Chassis, self, files.Credentials)
	if err != nil {
		return nil, fmt.Errorf("chassis.machines.%s: %w", self, err)
	}
	p := &peers{options: options, chassis: files.Chassis, self: self, endpoint: endpoint}
	p.setLocalHistory(local)
	endpoint.Handle(serviceReport, func(connection net.Conn, _ fabric.Member) {
		defer connection.Close()
		_ = fabric.WriteJSONFrame(connection, frameReport, p.readReport()) // The other supervisor asks again.
	})
	return p, nil
}

func (p *peers) setLocalHistory(local historySelection) {
	report := &machineReport{Chassis: p.chassis}
	if !local.isNew {
		report.HistoryID = local.id
	}
	p.own.Store(report)
}

// setRunningHistory precedes the start or the adoption of a process.
func (p *peers) setRunningHistory(id redundancy.HistoryID) {
	p.own.Store(&machineReport{Chassis: p.chassis, HistoryID: id, IsRunning: true})
}

func (p *peers) inspectDirectories() []processDirectory {
	return filterLocalDirectories(p.chassis, p.self, inspectProcessDirectories(p.options.StateDirectory))
}

func (p *peers) readReport() *machineReport {
	report := *p.own.Load()
	if !report.HistoryID.IsZero() {
		p.readVotes(&report)
	}
	return &report
}

// call runs exchange on a new authenticated connection to service on machine, and ends it with ctx.
func (p *peers) call(ctx context.Context, machine fabric.Machine, service fabric.Service, exchange func(net.Conn) error) error {
	connection, err := p.endpoint.Dial(ctx, machine.GetFirstMember(), service)
	if err != nil {
		return fmt.Errorf("machine %s: %w", machine, errors.Unwrap(err)) // The outer error names a process.
	}
	socket := tcp.Unwrap(connection)
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	if err := exchange(connection); err != nil {
		return fmt.Errorf("machine %s: %w", machine, err)
	}
	return nil
}

// fetchReport fails for a machine with other chassis settings, whose processes could not work with the local ones.
func (p *peers) fetchReport(ctx context.Context, machine fabric.Machine) (*machineReport, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	report := new(machineReport)
	err := p.call(ctx, machine, serviceReport, func(connection net.Conn) error {
		return fabric.ReadJSONFrame(connection, frameReport, report)
	})
	if err != nil {
		return nil, err
	}
	report.Chassis.StateDirectory = p.chassis.StateDirectory
	if changes := config.CompareChassis(p.chassis, report.Chassis); len(changes) > 0 {
		return nil, fmt.Errorf("machine %s has %s %q, and this one %q", machine, changes[0].Path, changes[0].After, changes[0].Before)
	}
	return report, nil
}

type reportResult struct {
	machine fabric.Machine
	report  *machineReport
	err     error
}

// pollReports asks each other machine by itself until ctx ends, so that one which is cut off delays no answer of the other.
func (p *peers) pollReports(ctx context.Context) <-chan reportResult {
	results := make(chan reportResult) // Never closed: the senders stop with ctx.
	for _, machine := range p.listOtherMachines() {
		go func() {
			for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; delay = reportInterval {
				report, err := p.fetchReport(ctx, machine)
				select {
				case results <- reportResult{machine, report, err}:
				case <-ctx.Done():
				}
			}
		}()
	}
	return results
}

func (p *peers) listOtherMachines() []fabric.Machine {
	return []fabric.Machine{(p.self + 1) % fabric.MachineCount, (p.self + 2) % fabric.MachineCount}
}

// agreeOnHistory returns the history that the machines' reports determine, or fails when ctx ends. No local process may run.
func (p *peers) agreeOnHistory(ctx context.Context, local historySelection) (historySelection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.setLocalHistory(local)
	var reports machineReports
	var failures [fabric.MachineCount]error
	reports[p.self] = p.readReport()
	startTime := time.Now()
	for results, logTime := p.pollReports(ctx), startTime.Add(time.Second); ; {
		selection, err := reports.chooseHistory(p.self)
		machine, isAwaited := reports.findAwaitedMachine()
		if err == nil && isAwaited && (failures[machine] == nil || time.Since(startTime) < lateMachineTimeout) {
			err = fmt.Errorf("machine %s may still answer", machine)
		}
		if err == nil {
			p.setRunningHistory(selection.id)
			return selection, nil
		}
		err = errors.Join(err, errors.Join(failures[:]...))
		if time.Now().After(logTime) {
			p.options.Logger.Warn("no process starts until the machines agree on the config history", "reason", err)
			logTime = time.Now().Add(waitLogInterval)
		}
		select {
		case result := <-results:
			reports[result.machine], failures[result.machine] = result.report, result.err
		case <-ctx.Done():
			return historySelection{}, fmt.Errorf("%w: %w", ctx.Err(), err)
		}
	}
}

// reselectHistory is agreeOnHistory after the local disks were wiped or replaced. The caller repeats a failed attempt.
func (p *peers) reselectHistory(ctx context.Context, files StartupFiles) (historySelection, error) {
	local, err := selectHistory(p.options, files, p.inspectDirectories(), false)
	if err != nil {
		return local, err
	}
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	return p.agreeOnHistory(ctx, local)
}
