package runner

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
)

const (
	savedDisksName        = "saved-disks"
	diskFullFailpoint     = "disk-full"
	diskHungFailpoint     = "disk-hung"
	failpointPollInterval = 2 * time.Millisecond
)

// ErrNoFailpoints means that a fault needs a build with failpoints.
var ErrNoFailpoints = errors.New("this fault needs a binary built with \"go build -tags failpoints\"")

var failpointNamePattern = regexp.MustCompile(`^[a-z0-9-]+$`)

func init() {
	registerFaults(
		FaultKind{Name: "disk", Target: ProcessTarget, inject: damageDisks, validate: validateDiskFault,
			Summary: "restart the process with a bad disk, or with one bad file; a full disk stays full until healed",
			Values:  append([]string{"old", "empty", "corrupt", "full"}, fileDamages...)},
		FaultKind{Name: "damage-file", Target: ProcessTarget, inject: damageFiles, validate: validateDiskFault,
			Summary: "damage one file of the running process", Values: fileDamages},
		FaultKind{Name: "hang-disk", Target: ProcessTarget, inject: hangDisks, validate: requireFailpoints,
			Summary: "block every write of the process to its state until healed"},
		FaultKind{Name: "save-disks", Target: RouterTarget,
			Summary: "save the state that \"disk old\" restores (default: the state when the lab started)",
			inject:  func(ctx context.Context, i *injection) error { return i.router.saveDisks(ctx) }},
		FaultKind{Name: "failpoint", ValueName: "NAME", Target: ProcessTarget, inject: enableFailpoints, validate: validateFailpoint,
			Summary: "enable the failpoint until healed, or until it crashes the process"},
	)
}

func validateDiskFault(fault Fault, router *topology.Router) error {
	if strings.EqualFold(fault.Value, "full") {
		return requireFailpoints(fault, router)
	}
	return errors.Join(validateFile(fault), rejectSupervisor(fault, router))
}

func validateFailpoint(fault Fault, router *topology.Router) error {
	if !failpointNamePattern.MatchString(fault.Value) {
		return fmt.Errorf("value %q is not the name of a failpoint", fault.Value)
	}
	return requireFailpoints(fault, router)
}

func requireFailpoints(fault Fault, router *topology.Router) error {
	if !failpoint.Available {
		return ErrNoFailpoints
	}
	return rejectSupervisor(fault, router)
}

func rejectSupervisor(fault Fault, router *topology.Router) error {
	processes, err := fault.Target.resolveProcesses(router, 0)
	if slices.Contains(processes, Supervisor) {
		return fmt.Errorf("fault %s applies to processors and cards, and target %q includes the supervisor", fault.Kind, fault.Target)
	}
	return err
}

func damageDisks(ctx context.Context, i *injection) error {
	router := i.router
	if i.File != "" {
		return i.restartProcesses(ctx, func(process Process) error { return i.damageFile(ctx, process) })
	}
	if i.Value != "full" {
		damage := map[string]func(Process) error{"old": router.restoreDisk, "empty": router.eraseDisk, "corrupt": router.corruptDisk}
		return i.restartProcesses(ctx, damage[i.Value])
	}
	// The duration belongs to the full disk, and the restart is immediate.
	restart := i.newPart()
	restart.Duration = 0
	return restart.restartProcesses(ctx, func(process Process) error {
		i.start = restart.start
		i.recordProcessLoss(process, record.Fault{Description: "full disk on " + process.String()})
		_, err := i.enableFailpoint(process, diskFullFailpoint)
		return err
	})
}

func hangDisks(ctx context.Context, i *injection) error {
	processes, err := i.Target.SelectProcesses(ctx, i.router)
	for _, process := range processes {
		i.recordImpairment(process, "hung disk")
		if _, err := i.enableFailpoint(process, diskHungFailpoint); err != nil {
			return err
		}
	}
	return err
}

// enableFailpoint creates the failpoint's file, which lasts until the fault heals.
func (i *injection) enableFailpoint(process Process, name string) (path string, err error) {
	path = failpoint.GetPath(i.router.GetProcessDirectory(process), name)
	i.addRepair(func() error { return os.RemoveAll(path) })
	return path, os.WriteFile(path, nil, 0o600)
}

func (r *Router) getDiskPaths(process Process) (current, saved string) {
	return filepath.Join(r.GetProcessDirectory(process), redundancy.DirectoryName), filepath.Join(r.Directory, savedDisksName, process.String())
}

// saveDisks retries each copy, because a running process may rename a file meanwhile.
func (r *Router) saveDisks(ctx context.Context) error {
	for _, process := range r.GetMembers() {
		current, saved := r.getDiskPaths(process)
		if err := wait.Retry(ctx, processTimeout, func(context.Context) error { return replaceDirectory(saved, current) }); err != nil {
			return fmt.Errorf("save the disk of %s/%s: %w", r.Name, process, err)
		}
	}
	return nil
}

func (r *Router) restoreDisk(process Process) error { return replaceDirectory(r.getDiskPaths(process)) }

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}

// eraseDisk keeps only the log, which the process never reads.
func (r *Router) eraseDisk(process Process) error {
	directory := r.GetProcessDirectory(process)
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if entry.Name() != logName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// corruptDisk flips one bit in the middle of every file of the durable state.
func (r *Router) corruptDisk(process Process) error {
	current, _ := r.getDiskPaths(process)
	return filepath.WalkDir(current, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		return flipBit(path)
	})
}

func enableFailpoints(ctx context.Context, i *injection) error {
	processes, err := i.Target.SelectProcesses(ctx, i.router)
	for _, process := range processes {
		i.lab.Logf("%s: failpoint %s on %s", i.router.Name, i.Value, i.router.describeProcess(process))
		enabledAt := record.Now()
		path, err := i.enableFailpoint(process, i.Value)
		if err != nil {
			return err
		}
		if i.Effect == record.Takeover { // The failpoint makes the processor resign instead of crashing it.
			i.effectEnds = append(i.effectEnds, i.watchResignation())
			continue
		}
		stopWatching := i.lab.runInBackground(func(ctx context.Context) error { return i.recordCrash(ctx, process, path, enabledAt) })
		i.addRepair(func() error {
			stopWatching()
			return nil
		})
	}
	return err
}

// recordCrash records the loss of process when it removes the failpoint's
// file, which it does just before it kills itself.
func (i *injection) recordCrash(ctx context.Context, process Process, path string, lastSeen record.Time) error {
	for {
		now := record.Now()
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
			crash := i.newPart()
			description := fmt.Sprintf("%s crashed at %s", i.router.describeProcess(process), i.Value)
			crash.recordProcessLoss(process, record.Fault{Start: lastSeen, Description: description})
			return crash.heal()
		}
		lastSeen = now
		if err := wait.Sleep(ctx, failpointPollInterval); err != nil {
			return err
		}
	}
}
