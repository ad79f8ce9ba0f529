// Package upgrade replaces the processors and the supervisors of a running router, as a client of its API.
//
// The order is the standby, a switchover, the other processor, and the supervisors. Each step follows from the
// state that the router reports, so an interrupted upgrade continues when it is run again. The cards keep their
// executable until they restart, which is why both must speak one fabric protocol.
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/release"
	"nsfr/internal/platform/wait"
)

const (
	pollInterval = 100 * time.Millisecond
	queryTimeout = 5 * time.Second
	// stepTimeout outlasts a recovery with the default grace period, and the replacement of a hung process.
	stepTimeout = 150 * time.Second
)

// agents has one process of each machine, so an upgrade need not know whether the router has one or three.
var agents = []fabric.Member{fabric.ProcessorMember(0), fabric.ProcessorMember(1), fabric.CardMember(0)}

// Executable is a local file that has passed release.CheckFormat.
type Executable struct {
	Path   string `json:"path"`
	Digest string `json:"sha256"`
}

// Open checks the file at path, without running it.
func Open(path string) (executable Executable, err error) {
	if err := release.CheckFormat(path); err != nil {
		return executable, err
	}
	digest, err := release.HashFile(path)
	return Executable{Path: path, Digest: digest}, err
}

// Plan is the result of Check.
type Plan struct {
	// From and To are versions.
	From string `json:"from"`
	To   string `json:"to"`
	// Origin is the digest of the executable that the upgrade replaces.
	Origin string `json:"origin"`
	// IsNeeded is false if the router already runs the executable.
	IsNeeded bool `json:"is_needed"`
}

// Check copies executable to the router, which tries it. It fails unless an upgrade could start now, and changes no process.
func Check(ctx context.Context, client *api.Client, executable Executable) (plan Plan, err error) {
	redundancy, err := client.GetRedundancy(ctx)
	if err != nil {
		return plan, err
	}
	active := redundancy.Epoch.Holder()
	process, err := client.GetProcess(ctx, active)
	if err != nil {
		return plan, err
	}
	plan.From, plan.To = process.Version, process.Version
	statuses, err := listStatuses(ctx, client)
	if err != nil {
		return plan, err
	}
	plan.Origin = statuses[active].Running
	if plan.Origin == executable.Digest { // An earlier attempt has got as far as the switchover.
		plan.Origin = statuses[1-active].Running
	}
	plan.IsNeeded = plan.Origin != executable.Digest || slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool {
		return status.IsOnTrial || status.AwaitsSupervisor
	})
	if !plan.IsNeeded {
		return plan, nil
	} else if !redundancy.Ready {
		return plan, fmt.Errorf("the router is not ready for a switchover: %s", redundancy.Reason)
	}
	for _, agent := range agents {
		if err := upload(ctx, client, agent, executable); err != nil {
			return plan, err
		}
	}
	version, err := client.CheckExecutable(ctx, executable.Digest)
	plan.To = version.Version
	return plan, err
}

func upload(ctx context.Context, client *api.Client, agent fabric.Member, executable Executable) error {
	status, err := client.GetExecutableStatus(ctx, agent)
	if err != nil || slices.Contains(status.Stored, executable.Digest) {
		return err
	}
	file, err := os.Open(executable.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	return client.UploadExecutable(ctx, agent, executable.Digest, file)
}

// listStatuses is indexed like agents. It also returns those of the agents that answer if one does not.
func listStatuses(ctx context.Context, client *api.Client) (statuses []api.ExecutableStatus, err error) {
	for _, agent := range agents {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		status, agentError := client.GetExecutableStatus(ctx, agent)
		cancel()
		statuses, err = append(statuses, status), errors.Join(err, agentError)
	}
	return statuses, err
}

// permanentError is a failure that no repetition corrects, as after a supervisor has ended the trial.
type permanentError string

func (e permanentError) Error() string { return string(e) }

// Run makes the router run the executable with digest, which Check or an earlier Run has left there. report gets each step.
func Run(ctx context.Context, client *api.Client, digest string, report func(step string)) error {
	u := upgrader{client: client, digest: digest, restartedPIDs: map[int]bool{}}
	for step, deadline := "", time.Now().Add(stepTimeout); ; {
		next, err := u.advance(ctx)
		_, isPermanent := errors.AsType[permanentError](err)
		switch {
		case isPermanent:
			return err
		case err == nil && next == "":
			return nil
		case err == nil && next != step:
			step, deadline = next, time.Now().Add(stepTimeout)
			report(step)
		case time.Now().After(deadline):
			return errors.Join(fmt.Errorf("no progress for %s after this step: %s", stepTimeout, step), err)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

type upgrader struct {
	client     *api.Client
	digest     string
	isSelected bool
	// restartedPIDs has the standbys that were told to restart.
	restartedPIDs map[int]bool
}

// advance takes the step that the state of the router calls for, and describes it. It returns "" after the last one.
// Any error but a permanentError may pass, as while a process restarts.
func (u *upgrader) advance(ctx context.Context) (step string, err error) {
	statuses, err := listStatuses(ctx, u.client)
	for _, status := range statuses {
		if u.isSelected && status.Running != "" && status.Digest != u.digest && status.Failure != "" {
			return "", permanentError(status.Failure + " (`nsfr show crashes 1` has the details)")
		} else if u.isSelected && status.Running != "" && status.Digest != u.digest {
			return "", permanentError("another upgrade or an installation has selected a different executable")
		}
	}
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if !u.isSelected {
		if slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool { return !slices.Contains(status.Stored, u.digest) }) {
			return "", permanentError(fmt.Sprintf("the router no longer has the executable %.12s", u.digest))
		}
		err := u.requestAll(ctx, api.ActionSelect)
		if errors.Is(err, api.ErrRefused) {
			return "", permanentError(err.Error())
		}
		u.isSelected = err == nil
		return "selected the executable", err
	}
	redundancy, err := u.client.GetRedundancy(ctx)
	if err != nil {
		return "", err
	}
	active := redundancy.Epoch.Holder()
	standby := fabric.ProcessorMember(1 - active.Slot())
	switch {
	case statuses[standby].Running != u.digest:
		return fmt.Sprintf("restarting the standby, %s", standby), u.restartStandby(ctx, standby)
	case !redundancy.Ready || redundancy.Recovery == nil || redundancy.Recovery.InProgress:
		return "", fmt.Errorf("the router is not ready for a switchover: %s", redundancy.Reason)
	case statuses[active].Running != u.digest:
		return fmt.Sprintf("switching over to %s", standby), u.client.Switchover(ctx)
	case slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool { return status.IsOnTrial }):
		return "replacing the supervisor", u.requestAll(ctx, api.ActionFinish)
	case slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool { return status.AwaitsSupervisor }):
		return "", errors.New("the supervisor does not respond")
	default:
		return "", nil
	}
}

func (u *upgrader) restartStandby(ctx context.Context, standby fabric.Member) error {
	const maximumRestartCount = 4 // Two suffice, unless a processor fails meanwhile.
	process, err := u.client.GetProcess(ctx, standby)
	if err != nil {
		return err
	}
	// The status that asked for this restart may be that of the previous process.
	if status, err := u.client.GetExecutableStatus(ctx, standby); err != nil || status.Running == u.digest {
		return err
	}
	u.restartedPIDs[process.PID] = true
	if len(u.restartedPIDs) > maximumRestartCount {
		return permanentError(fmt.Sprintf("the supervisor does not start %s with the executable: its log says why", standby))
	}
	return u.client.UseExecutable(ctx, standby, u.digest, api.ActionRestart)
}

func (u *upgrader) requestAll(ctx context.Context, action api.ExecutableAction) error {
	for _, agent := range agents {
		if err := u.client.UseExecutable(ctx, agent, u.digest, action); err != nil {
			return err
		}
	}
	return nil
}
