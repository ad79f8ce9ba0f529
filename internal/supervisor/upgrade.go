package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"nsfr/internal/platform/crashreport"
	"nsfr/internal/platform/release"
	"nsfr/internal/platform/wait"
)

const (
	selectionInterval = time.Second
	// maximumStartCount allows for one supervisor that is killed from outside during its first selectionInterval.
	maximumStartCount = 2
	// logDelay lets the log queue drain before the process is replaced.
	logDelay = 50 * time.Millisecond
)

func (o *Options) getReleases() release.Store {
	return release.Store{RouterDirectory: o.StateDirectory, InstalledPath: o.Executable}
}

// followUpgrades replaces this process with the executable of a finished upgrade, also after a restart
// of the router. The new supervisor keeps the pid, and adopts the processes.
func followUpgrades(ctx context.Context, options Options) {
	releases, failedDigest := options.getReleases(), ""
	for wait.Sleep(ctx, selectionInterval) == nil {
		selection := releases.GetSelection()
		if selection.Digest == "" || selection.IsOnTrial || selection.Digest == failedDigest && !selection.AwaitsSupervisor {
			continue
		}
		own, err := release.GetOwnDigest()
		if err == nil && own != selection.Digest {
			err = changeExecutable(ctx, options, selection)
		} else if err == nil && (selection.AwaitsSupervisor || selection.SupervisorStartCount > 0) {
			err = releases.Update(func(current *release.Selection) error {
				if current.Digest == own {
					current.AwaitsSupervisor, current.SupervisorStartCount = false, 0
				}
				return nil
			})
		}
		if err != nil && failedDigest != selection.Digest {
			failedDigest = selection.Digest
			options.Logger.Error("the supervisor cannot finish the upgrade", "error", err)
		}
	}
}

// changeExecutable keeps the running executable once the selected one has failed maximumStartCount times.
// Otherwise the service manager would restart this supervisor, and it would change again, without end.
func changeExecutable(ctx context.Context, options Options, selection release.Selection) error {
	releases := options.getReleases()
	if selection.SupervisorStartCount < maximumStartCount {
		options.Logger.Info("the supervisor continues with the selected executable", "sha256", selection.Digest)
		_ = releases.Update(func(current *release.Selection) error { // A full disk must not prevent the change.
			current.SupervisorStartCount++
			return nil
		})
		return replaceProcess(ctx, releases, selection.Digest)
	}
	failure := fmt.Errorf("the supervisor has failed %d times with the executable %.12s", maximumStartCount, selection.Digest)
	return errors.Join(failure, releases.Update(func(current *release.Selection) error {
		if current.Digest == selection.Digest && !current.IsOnTrial {
			current.Failure, current.AwaitsSupervisor = failure.Error(), false
		}
		return nil
	}))
}

// replaceProcess returns only if it fails, or if the router has begun to stop.
func replaceProcess(ctx context.Context, releases release.Store, digest string) error {
	path := releases.GetSelectedPath()
	if actual, err := release.HashFile(path); err != nil || actual != digest {
		return cmp.Or(err, fmt.Errorf("%s is damaged: it has the digest %s", path, actual))
	}
	if err := wait.Sleep(ctx, logDelay); err != nil {
		return err
	}
	forkMutex.Lock()
	defer forkMutex.Unlock()
	crashreport.RecordExit(nil)
	return os.NewSyscallError("execve", syscall.Exec(path, os.Args, os.Environ()))
}

// revertUpgrade ends the trial of an executable after a crash of a process. A SIGKILL from outside says nothing about it.
// A card outlives a successor that fails, and the command decides how often to repeat that handover.
func (c *child) revertUpgrade(report *crashreport.Report) {
	if c.handoverChannel != nil || report.Cause == crashreport.CauseSignal && strings.HasPrefix(report.Detail, "SIGKILL") {
		return
	}
	failure := fmt.Sprintf("%s has crashed during the upgrade: %s (%s)", report.Process, report.Cause, report.Detail)
	if wasOnTrial, err := c.options.getReleases().Revert(failure); err != nil {
		c.logger.Error("cannot return to the previous executable", "error", err)
	} else if wasOnTrial {
		c.logger.Warn("returning to the previous executable", "reason", failure)
	}
}

// reapProcess returns the status of an adopted process that has exited, if this process was its parent before an upgrade.
func reapProcess(pid int) *syscall.WaitStatus {
	status := new(syscall.WaitStatus)
	if reaped, _ := syscall.Wait4(pid, status, syscall.WNOHANG, nil); reaped != pid {
		return nil
	}
	return status
}
