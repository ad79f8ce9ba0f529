package supervisor

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/crashreport"
	"nsfr/internal/platform/wait"
)

const (
	// effectInterval keeps the queries for the effect of a crash out of the takeover itself.
	effectInterval = 500 * time.Millisecond
	// effectTimeout outlasts a recovery with the default grace period.
	effectTimeout = 3 * time.Minute
	// exitDelay bounds the time from when the router loses a process until the kernel has freed its memory.
	exitDelay = 3 * time.Second
	// stuckExitDelay is exitDelay for a process that a watchdog has ended.
	stuckExitDelay = replyTimeout + 2*stuckTimeout
)

// reportExit saves the report of a process that has crashed, and later adds its effect. It does not wait for the disk.
// status is nil for an adopted process.
func (c *child) reportExit(ctx context.Context, pid int, status *syscall.WaitStatus, output *crashreport.Output) {
	if report, hasCrashed := c.explainExit(pid, status, output); hasCrashed {
		go c.saveReport(ctx, report)
	}
}

func (c *child) explainExit(pid int, status *syscall.WaitStatus, output *crashreport.Output) (_ crashreport.Report, hasCrashed bool) {
	if status == nil {
		status = reapProcess(pid)
	}
	exit := crashreport.Exit{Process: c.member.String(), PID: pid, Time: time.Now(), Status: status, FollowsOOMKill: c.exit.followsOOMKill}
	if c.exit.wasStopped {
		exit.KillReason = "a signal or a debugger had stopped the process, so the supervisor killed it"
	} else if c.exit.wasStuck {
		exit.KillReason = "the process sent no heartbeat, so the supervisor killed it"
	}
	return crashreport.Explain(exit, output)
}

func (c *child) saveReport(ctx context.Context, report crashreport.Report) {
	c.revertUpgrade(&report)
	directory := c.options.StateDirectory
	if err := report.Save(directory); err != nil {
		c.logger.Warn("cannot save the crash report", "cause", report.Cause, "detail", report.Detail, "error", err)
		return
	}
	report.Effect = c.observeEffect(ctx, &report)
	if report.Effect != nil && report.IsSaved(directory) {
		_ = report.Save(directory) // The first version remains.
	}
}

// observeEffect returns nil if ctx ends first, or if later crashes have displaced the report.
func (c *child) observeEffect(ctx context.Context, report *crashreport.Report) *crashreport.Effect {
	client, err := api.NewClient(c.files.Chassis, c.files.Credentials)
	if err != nil {
		return nil
	}
	defer client.Close()
	for wait.Sleep(ctx, effectInterval) == nil && report.IsSaved(c.options.StateDirectory) {
		var effect *crashreport.Effect
		if c.member.IsProcessor() {
			if status, err := client.GetRedundancy(ctx); err == nil {
				effect = explainProcessorLoss(c.member, report, &status)
			}
		} else if summary, err := client.GetBGPSummary(ctx); err == nil {
			effect = explainCardLoss(report, summary.Neighbors)
		}
		if effect != nil {
			return effect
		}
		if time.Since(report.Time) > effectTimeout {
			return &crashreport.Effect{Summary: fmt.Sprintf("no processor finished a recovery within %s", effectTimeout)}
		}
	}
	return nil
}

// getEarliestLossTime returns the time from which the router may have been without the process of report.
func getEarliestLossTime(report *crashreport.Report) time.Time {
	if report.Cause == crashreport.CauseWatchdog {
		return report.Time.Add(-stuckExitDelay)
	}
	return report.Time.Add(-exitDelay)
}

// explainProcessorLoss finds the switchover that ended the last epoch of the dead process. It returns nil during that one's recovery.
func explainProcessorLoss(member fabric.Member, report *crashreport.Report, status *api.Redundancy) *crashreport.Effect {
	for index, own := range slices.Backward(status.Switchovers) {
		if own.Epoch.Holder() != member || own.Time.After(report.Time) {
			continue
		}
		if own.Time.Before(report.StartedAt) || report.StartedAt.IsZero() {
			break
		}
		isLatest := index+2 >= len(status.Switchovers)
		if index+1 == len(status.Switchovers) || isLatest && (status.Recovery == nil || status.Recovery.InProgress) {
			return nil
		}
		next := status.Switchovers[index+1]
		if !next.Failure || next.Time.Before(getEarliestLossTime(report)) {
			break
		}
		return &crashreport.Effect{
			Summary:           describeTakeover(next),
			ContinuedSessions: next.ContinuedSessions, RestartedSessions: next.RestartedSessions, ResetSessions: next.ResetSessions,
		}
	}
	return &crashreport.Effect{Summary: "none: it was not the active processor"}
}

func describeTakeover(switchover api.Switchover) string {
	summary := fmt.Sprintf("%s took over", switchover.Epoch.Holder())
	if switchover.DurationSeconds > 0 {
		summary += fmt.Sprintf(" in %.3fs", switchover.DurationSeconds)
	}
	return fmt.Sprintf("%s; sessions: %d continued, %d restarted gracefully, %d reset",
		summary, len(switchover.ContinuedSessions), len(switchover.RestartedSessions), len(switchover.ResetSessions))
}

// explainCardLoss attributes to the card every session that has gone down since its loss.
func explainCardLoss(report *crashreport.Report, neighbors []api.Neighbor) *crashreport.Effect {
	effect := new(crashreport.Effect)
	for _, neighbor := range neighbors {
		switch {
		case neighbor.State == api.StateRestarting:
			effect.RestartedSessions = append(effect.RestartedSessions, neighbor.Address)
		case neighbor.FlapCount > 0 && neighbor.Since.After(getEarliestLossTime(report)):
			effect.ResetSessions = append(effect.ResetSessions, neighbor.Address)
		case neighbor.IsUp():
			effect.ContinuedSessions = append(effect.ContinuedSessions, neighbor.Address)
		}
	}
	effect.Summary = fmt.Sprintf("its ports went down; sessions: %d continued, %d restarted gracefully, %d reset",
		len(effect.ContinuedSessions), len(effect.RestartedSessions), len(effect.ResetSessions))
	return effect
}
