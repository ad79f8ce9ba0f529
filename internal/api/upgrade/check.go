package upgrade

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/release"
)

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
	statuses, err := listStatuses(ctx, client, len(redundancy.Cards))
	if err != nil {
		return plan, err
	}
	active := statuses[redundancy.Epoch.Holder()]
	origin := active
	if index := findOutdated(statuses, executable.Digest); active.Running == executable.Digest && index >= 0 {
		origin = statuses[index] // An earlier attempt has got as far as the switchover.
	}
	plan = Plan{From: origin.RunningVersion.Version, To: active.RunningVersion.Version, Origin: origin.Running}
	isInProgress := slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool {
		return status.IsOnTrial || status.AwaitsSupervisor || status.SupervisorStartCount > 0
	})
	selectsAnother := slices.ContainsFunc(statuses, func(status api.ExecutableStatus) bool {
		return status.Digest != "" && status.Digest != executable.Digest
	})
	if plan.IsNeeded = plan.Origin != executable.Digest || isInProgress || selectsAnother; !plan.IsNeeded {
		return plan, nil
	}
	// An interrupted upgrade can itself be why the router is not ready, so it may be continued or undone. Run waits where it must.
	if err := checkReadiness(redundancy); err != nil && !isInProgress && statuses[0].Running == statuses[1].Running {
		return plan, err
	}
	for _, agent := range agents {
		if err := upload(ctx, client, agent, executable); err != nil {
			return plan, err
		}
	}
	version, err := checkStored(ctx, client, executable.Digest, statuses)
	plan.To = version.Version
	return plan, err
}

// checkStored fails unless the router can run its stored executable with digest. It precedes every selection, also that of a
// return. A refusal matches api.ErrRefused.
func checkStored(ctx context.Context, client *api.Client, digest string, statuses []api.ExecutableStatus) (api.ExecutableVersion, error) {
	for _, agent := range agents {
		if err := client.UseExecutable(ctx, agent, digest, api.ActionCheckState); err != nil {
			return api.ExecutableVersion{}, err
		}
	}
	version, err := client.CheckExecutable(ctx, digest)
	for index := 0; index < len(statuses) && err == nil; index++ {
		if err = version.CheckProtocol(fabric.Member(index).String(), statuses[index].RunningVersion.Versions); err != nil {
			err = api.Errorf(api.ErrRefused, "%v", err)
		}
	}
	return version, err
}

func checkReadiness(redundancy api.Redundancy) error {
	if !redundancy.Ready {
		return fmt.Errorf("the router is not ready for a switchover: %s", redundancy.Reason)
	}
	return nil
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

// listStatuses is indexed by fabric.Member. It also returns those of the processes that answer if one does not.
func listStatuses(ctx context.Context, client *api.Client, cardCount int) (statuses []api.ExecutableStatus, err error) {
	for member := range fabric.CardMember(cardCount) {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout)
		status, memberError := client.GetExecutableStatus(ctx, member)
		cancel()
		if errors.Is(memberError, api.ErrNotFound) {
			return nil, fmt.Errorf("%s runs release 0.5.0 or an earlier one, so install the executable and restart the router", member)
		}
		statuses, err = append(statuses, status), errors.Join(err, memberError)
	}
	return statuses, err
}

// findOutdated returns the index of the first process that does not run the executable with digest, or -1.
func findOutdated(statuses []api.ExecutableStatus, digest string) int {
	return slices.IndexFunc(statuses, func(status api.ExecutableStatus) bool { return status.Running != digest })
}
