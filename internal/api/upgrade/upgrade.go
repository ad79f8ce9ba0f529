// Package upgrade replaces every process of a running router, as a client of its API.
//
// The order is the standby, a switchover, the other processor, each card, and the supervisors. Going back has the
// same order, so the router has returned to the earlier protocol version before a card hands over its state. Each step
// follows from the state that the router reports, so an interrupted upgrade continues when it is run again.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

const (
	pollInterval = 100 * time.Millisecond
	queryTimeout = 5 * time.Second
	// stepTimeout outlasts a recovery with the default grace period, and the replacement of a hung process.
	stepTimeout = 150 * time.Second
	// A card abandons a handover that takes too long, as on a busy machine. Another attempt costs nothing but time.
	maximumHandoverCount, handoverRetryDelay = 5, time.Second
)

// agents has one process of each machine, so an upgrade need not know whether the router has one or three.
var agents = []fabric.Member{fabric.ProcessorMember(0), fabric.ProcessorMember(1), fabric.CardMember(0)}

// permanentError is a failure that no repetition corrects, as after a supervisor has ended the trial.
type permanentError string

func (e permanentError) Error() string { return string(e) }

// convertRefusal makes a refusal by the router permanent.
func convertRefusal(err error) error {
	if errors.Is(err, api.ErrRefused) {
		return permanentError(err.Error())
	}
	return err
}

// ErrSuperseded ends an upgrade that must not be undone, because the router has a later instruction.
const ErrSuperseded = permanentError("another upgrade or an installation has selected a different executable")

// Run makes the router run the executable with digest, which Check or an earlier Run has left there, if it still can. If a
// process crashes meanwhile, its supervisor selects the executable with the digest origin, unless the two are equal.
// report gets each step.
func Run(ctx context.Context, client *api.Client, digest, origin string, report func(step string)) error {
	u := upgrader{client: client, digest: digest, origin: origin, report: report, restartedPIDs: map[int]bool{}}
	for u.stepTime = time.Now(); ; {
		isFinished, err := u.advance(ctx)
		if _, isPermanent := errors.AsType[permanentError](err); isPermanent || isFinished {
			return err
		} else if time.Since(u.stepTime) > stepTimeout {
			return errors.Join(fmt.Errorf("no progress for %s after this step: %s", stepTimeout, u.step), err)
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

type upgrader struct {
	client         *api.Client
	digest, origin string
	report         func(step string)
	// step has been the current one since stepTime.
	step     string
	stepTime time.Time

	cardCount  int
	isSelected bool
	// restartedPIDs has the standbys that were told to restart.
	restartedPIDs map[int]bool
	// refusalCount counts the failed handovers of the current step.
	refusalCount int
}

func (u *upgrader) beginStep(format string, arguments ...any) {
	if step := fmt.Sprintf(format, arguments...); step != u.step {
		u.step, u.stepTime, u.refusalCount = step, time.Now(), 0
		u.report(step)
	}
}

// advance takes the step that the state of the router calls for. Any error but a permanentError may pass, as while a process restarts.
func (u *upgrader) advance(ctx context.Context) (isFinished bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if u.cardCount == 0 {
		redundancy, err := u.client.GetRedundancy(ctx)
		if u.cardCount = len(redundancy.Cards); err != nil {
			return false, err
		}
	}
	statuses, err := listStatuses(ctx, u.client, u.cardCount)
	if err := cmp.Or(u.checkSelection(statuses), err); err != nil {
		return false, err
	} else if !u.isSelected {
		return false, u.selectExecutable(ctx, statuses)
	}
	redundancy, err := u.client.GetRedundancy(ctx)
	if err != nil {
		return false, err
	}
	active := redundancy.Epoch.Holder()
	standby, outdatedIndex := fabric.ProcessorMember(1-active.Slot()), findOutdated(statuses, u.digest)
	switch {
	case statuses[standby].Running != u.digest:
		u.beginStep("restarting the standby, %s", standby)
		return false, u.restartStandby(ctx, standby)
	case !redundancy.Ready || redundancy.Recovery == nil || redundancy.Recovery.InProgress:
		return false, checkReadiness(redundancy)
	case statuses[active].Running != u.digest:
		u.beginStep("switching over to %s", standby)
		return false, u.client.Switchover(ctx)
	case outdatedIndex >= 0:
		card := fabric.Member(outdatedIndex)
		u.beginStep("handing over %s (%d of %d)", card, card.Slot()+1, u.cardCount)
		return false, u.handOverCard(ctx, card)
	case slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool { return status.IsOnTrial }):
		u.beginStep("replacing the supervisor")
		return false, u.finishTrials(ctx)
	case slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool { return status.AwaitsSupervisor }):
		return false, errors.New("the supervisor does not respond")
	}
	return true, nil
}

// checkSelection fails once a machine has dropped the executable that selectExecutable has selected.
func (u *upgrader) checkSelection(statuses []api.ExecutableStatus) error {
	for _, status := range statuses {
		switch {
		case !u.isSelected || status.Running == "":
		case status.Failure != "":
			return permanentError(status.Failure + " (`nsfr show crashes 1` has the details)")
		case status.Digest != u.digest:
			return ErrSuperseded
		}
	}
	return nil
}

// selectExecutable also asks one process of each running executable, which thereby stores its own for a return.
func (u *upgrader) selectExecutable(ctx context.Context, statuses []api.ExecutableStatus) error {
	if slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool { return !slices.Contains(status.Stored, u.digest) }) {
		return permanentError(fmt.Sprintf("the router no longer has the executable %.12s", u.digest))
	}
	// The router may have changed since Check, and a return has had none. It needs none for what every process runs.
	if findOutdated(statuses, u.digest) >= 0 {
		if _, err := checkStored(ctx, u.client, u.digest, statuses); err != nil {
			return convertRefusal(err)
		}
	}
	for index, status := range statuses {
		member := fabric.Member(index)
		if !slices.Contains(agents, member) && status.Running == statuses[index-1].Running {
			continue
		}
		if err := u.client.SelectExecutable(ctx, member, u.digest, u.origin); err != nil {
			return convertRefusal(err)
		}
	}
	u.isSelected = true
	u.beginStep("selected the executable")
	return nil
}

func (u *upgrader) restartStandby(ctx context.Context, standby fabric.Member) error {
	const maximumRestartCount = 4 // Two suffice, unless a processor fails meanwhile.
	process, err := u.client.GetProcess(ctx, standby)
	if err != nil {
		return err
	}
	if view, err := u.client.GetProcessorRedundancy(ctx, standby.Slot()); err != nil || view.SupervisorLost {
		return cmp.Or(err, fmt.Errorf("no supervisor would replace %s", standby))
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

// handOverCard gets no response from a card that has handed over, since its process has exited.
func (u *upgrader) handOverCard(ctx context.Context, card fabric.Member) error {
	err := u.client.UseExecutable(ctx, card, u.digest, api.ActionRestart)
	if !errors.Is(err, api.ErrRefused) {
		return err
	}
	if u.refusalCount++; u.refusalCount == maximumHandoverCount {
		return permanentError(fmt.Sprintf("%s has failed to hand over %d times: %v", card, u.refusalCount, err))
	}
	u.report(fmt.Sprintf("%s goes on with its old process, and tries again: %v", card, err))
	return errors.Join(err, wait.Sleep(ctx, handoverRetryDelay))
}

func (u *upgrader) finishTrials(ctx context.Context) error {
	for _, agent := range agents {
		if err := u.client.UseExecutable(ctx, agent, u.digest, api.ActionFinish); err != nil {
			return err
		}
	}
	return nil
}
