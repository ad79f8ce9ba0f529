// Package crashreport explains the deaths of a router's processes.
//
// Each process has an Output, a file in memory that its supervisor holds open. The Go runtime writes the
// trace of a fatal error to it, and the process itself its version and any other reason for its exit. The
// supervisor combines that with the exit status to a Report, and saves it in the router's state directory.
package crashreport

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	directoryName = "crashes"
	reportSuffix  = ".json"
	// retainedCount applies to each process, so that one crash loop displaces no report of another.
	retainedCount = 20
)

// Cause classifies a death.
type Cause string

// The causes.
const (
	CauseSignal      Cause = "signal"
	CausePanic       Cause = "panic"
	CauseOutOfMemory Cause = "out of memory"
	CauseWatchdog    Cause = "watchdog"
	// CauseError is an exit with an error message, such as for a port in use.
	CauseError   Cause = "error"
	CauseUnknown Cause = "unknown"
	// CauseUnreachable is no death. It stands in a list for the reports of a machine that could not be read.
	CauseUnreachable Cause = "unreachable"
)

// Report describes the death of one process.
type Report struct {
	Process   string    `json:"process"`
	PID       int       `json:"pid"`
	Time      time.Time `json:"time"`
	StartedAt time.Time `json:"started_at,omitzero"`
	Version   string    `json:"version"`
	Cause     Cause     `json:"cause"`
	// Detail is the name of the signal, or the message of the panic, watchdog or error.
	Detail string `json:"detail"`
	// Stack is empty after SIGKILL, which a process cannot handle.
	Stack string `json:"stack"`
	// Effect is nil until the supervisor has observed it.
	Effect *Effect `json:"effect"`
}

// Effect is what a death meant for the neighbors.
type Effect struct {
	Summary string `json:"summary"`
	// ContinuedSessions kept their connections, RestartedSessions restarted gracefully, and ResetSessions went down.
	ContinuedSessions []netip.Addr `json:"continued_sessions"`
	RestartedSessions []netip.Addr `json:"restarted_sessions"`
	ResetSessions     []netip.Addr `json:"reset_sessions"`
}

// Compare orders reports from the newest to the oldest. It returns 0 for two copies of one report.
func Compare(a, b Report) int {
	return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Process, b.Process))
}

func (r *Report) getPath(routerDirectory string) string {
	name := fmt.Sprintf("%s_%s%s", r.Process, r.Time.UTC().Format("20060102T150405.000000Z"), reportSuffix)
	return filepath.Join(routerDirectory, directoryName, name)
}

// Save stores or replaces the report, and removes the oldest ones of its process. It does not
// wait for the device, which a takeover may need at the same time.
func (r *Report) Save(routerDirectory string) error {
	path := r.getPath(routerDirectory)
	content, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.Mkdir(filepath.Dir(path), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if err = os.WriteFile(path+".tmp", content, 0o600); err == nil {
		err = os.Rename(path+".tmp", path)
	}
	if err != nil {
		os.Remove(path + ".tmp")
		return err
	}
	paths, err := listPaths(routerDirectory, r.Process)
	for _, obsolete := range paths[:max(0, len(paths)-retainedCount)] {
		os.Remove(obsolete) // The next Save repeats a failed removal.
	}
	return err
}

// IsSaved reports whether the file of the report exists.
func (r *Report) IsSaved(routerDirectory string) bool {
	_, err := os.Stat(r.getPath(routerDirectory))
	return err == nil
}

// listPaths returns the files of process, oldest first, or of every process if that is empty.
func listPaths(routerDirectory, process string) (paths []string, err error) {
	directory := filepath.Join(routerDirectory, directoryName)
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), reportSuffix) && (process == "" || strings.HasPrefix(entry.Name(), process+"_")) {
			paths = append(paths, filepath.Join(directory, entry.Name()))
		}
	}
	return paths, err
}

// Load returns the reports of process, or of every process if that is empty, newest first.
// A damaged file gives a report that says so.
func Load(routerDirectory, process string) ([]Report, error) {
	paths, err := listPaths(routerDirectory, process)
	var reports []Report
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			continue // Save has removed it.
		}
		var report Report
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &report)
		}
		if err != nil {
			name, _, _ := strings.Cut(filepath.Base(path), "_")
			report = Report{Process: name, Time: info.ModTime(), Cause: CauseUnknown, Detail: fmt.Sprintf("%s is damaged: %v", path, err)}
		}
		reports = append(reports, report)
	}
	slices.SortFunc(reports, Compare)
	return reports, err
}
