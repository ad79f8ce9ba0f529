package runner

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"nsfr/internal/lab/checker"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/report"
)

// ReportName is the HTML report in a lab's directory.
const ReportName = "report.html"

func (l *Lab) startRecording(ctx context.Context) error {
	l.Recorder = record.NewRecorder(l.options.Name, l.Topology, l.Universe, l.options.Machine)
	return l.SampleClock(ctx)
}

// SampleClock is collective. It records the offset from the clock of machine 0.
func (l *Lab) SampleClock(ctx context.Context) error {
	offset, uncertainty, err := l.machines.MeasureClock(ctx)
	if err == nil && uncertainty > 0 {
		l.Recorder.AddClockSample(record.ClockSample{Offset: offset, Uncertainty: uncertainty})
	}
	return err
}

// startObserving starts the part of the record that presumes a converged network.
func (l *Lab) startObserving(ctx context.Context) error {
	for _, router := range l.Routers {
		for _, speaker := range router.Speakers {
			speaker.WatchStableRoutes()
		}
	}
	err := l.forEachRouter(func(router *Router) error {
		router.initialCounters = router.sumNeighborCounters()
		router.recordStatus(ctx)
		router.recordCardStatuses(ctx)
		l.runInBackground(router.monitorProcessors)
		l.runInBackground(router.monitorCards)
		l.runInBackground(router.monitorDeadlines)
		return nil
	})
	return errors.Join(err, l.WaitForMachines(ctx, "start"))
}

func (r *Router) sumNeighborCounters() (sum emulator.ReceiveCounters) {
	for _, speaker := range r.Speakers {
		status := speaker.GetStatus()
		sum.UpdateCount += status.UpdateCount
		sum.WithdrawnCount += status.WithdrawnCount
		sum.DuplicateCount += status.DuplicateCount
		sum.ReceivedBytes += status.ReceivedBytes
	}
	return sum
}

// Abort ends the record, kills the routers, and only then saves the record, which
// could take minutes on a machine that they saturate. The other machines get failure
// from their next collective call. Only Close may follow.
func (l *Lab) Abort(failure error) error {
	l.Recorder.Abort()
	l.Recorder.SetFailure(failure)
	l.cancelBackground(nil)
	l.machines.Close(failure)
	return errors.Join(l.stopRoutersOnce(), l.SaveRecord())
}

// SaveRecord writes this machine's record so far to the lab's directory.
func (l *Lab) SaveRecord() error {
	for _, router := range l.Routers {
		router.recordSpeakerLogs()
		if l.Topology.File.GetMachineCount() > 1 { // Only such records are copied over a network.
			l.Recorder.SetChurnHistory(router.Router, router.GetChurner().GetHistory())
		}
		usage, counters := router.MeasureUsage(), router.sumNeighborCounters()
		for name, count := range map[string]int64{
			"neighbor_update_count":     counters.UpdateCount - router.initialCounters.UpdateCount,
			"neighbor_withdrawal_count": counters.WithdrawnCount - router.initialCounters.WithdrawnCount,
			"neighbor_duplicate_count":  counters.DuplicateCount - router.initialCounters.DuplicateCount,
			"neighbor_byte_count":       counters.ReceivedBytes - router.initialCounters.ReceivedBytes,
		} {
			l.Recorder.AddMeasurement(name, router.Name, float64(count))
		}
		l.Recorder.AddMeasurement("peak_pss_bytes", router.Name, float64(usage.PeakPSSBytes))
		l.Recorder.AddMeasurement("pss_bytes", router.Name, float64(usage.PSSBytes))
		l.Recorder.AddMeasurement("cpu_seconds", router.Name, usage.CPUSeconds)
	}
	return errors.Join(l.probes.Collect(), l.Recorder.Save(l.Directory))
}

// Check saves the record so far, judges it, and writes the HTML report. In a
// lab of several machines, judge the merged records with CheckRecord instead.
func (l *Lab) Check() (*checker.Result, error) {
	if count := l.Topology.File.GetMachineCount(); count > 1 {
		return nil, fmt.Errorf("this lab has %d machines: collect their directories and run \"nsfr lab check\" on all of them", count)
	}
	if err := l.SaveRecord(); err != nil {
		return nil, err
	}
	return CheckRecord(l.Recorder.GetRecord(), filepath.Join(l.Directory, ReportName))
}

// CheckRecord judges saved and writes the HTML report to reportPath.
func CheckRecord(saved *record.Record, reportPath string) (*checker.Result, error) {
	result, err := checker.Check(saved)
	if err != nil {
		return nil, err
	}
	return result, report.Write(reportPath, saved, result)
}

// MeasurementNames lists the measurements that a lab adds to its record.
var MeasurementNames = []string{
	"cold_start_seconds", "checkpoint_lag", "pss_bytes", "peak_pss_bytes", "cpu_seconds",
	"neighbor_update_count", "neighbor_withdrawal_count", "neighbor_duplicate_count", "neighbor_byte_count",
}
