package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"nsfr/internal/chassis/fabric"
)

const upgradeKind = "upgrade"

func init() {
	registerFaults(FaultKind{Name: upgradeKind, ValueName: "[BINARY]", Target: RouterTarget, inject: upgradeProcessors,
		Summary: "install BINARY (default: a copy of this one), restart the standby, switch over, restart the other"})
}

// StageFault does the part of a later fault that could disturb the probes. For an upgrade it
// writes the binary, which stalls a virtual machine whose host must first supply the memory.
func (l *Lab) StageFault(fault Fault) error {
	if _, isStaged := l.stagedBinaries.Load(fault.Value); isStaged || !strings.EqualFold(fault.Kind, upgradeKind) {
		return nil
	}
	path := fmt.Sprintf("%s.staged-%d", l.getBinaryPath(), len(l.cleanups))
	l.addCleanup(func() error { return os.RemoveAll(path) })
	l.stagedBinaries.Store(fault.Value, path)
	return copyExecutable(cmp.Or(fault.Value, l.getBinaryPath()), path)
}

// installBinary gives the router another file than it has, with the content of source.
func (r *Router) installBinary(source string) error {
	destination := r.getBinaryPath()
	staged, isStaged := r.lab.stagedBinaries.Load(source)
	if _, wasInstalled := r.installedBinaries.LoadOrStore(source, nil); wasInstalled || !isStaged {
		return copyExecutable(cmp.Or(source, r.lab.getBinaryPath()), destination)
	}
	if err := os.Link(staged.(string), destination+".new"); err != nil {
		return err
	}
	return os.Rename(destination+".new", destination)
}

func upgradeProcessors(ctx context.Context, i *injection) error {
	router := i.router
	if err := router.installBinary(i.Value); err != nil {
		return err
	}
	restartStandby := Fault{Kind: "kill", Target: Target(router.Name + "/" + SelectStandby)}
	for _, step := range []Fault{restartStandby, {Kind: "switchover", Target: Target(router.Name)}, restartStandby} {
		if _, err := i.lab.Inject(ctx, step); err != nil {
			return err
		}
		if err := router.WaitUntilRecovered(ctx); err != nil {
			return err
		}
	}
	return router.checkProcessorBinaries()
}

// checkProcessorBinaries verifies that both processors run the installed binary.
func (r *Router) checkProcessorBinaries() error {
	for _, process := range r.GetMembers()[:fabric.ProcessorCount] {
		pid, _ := r.FindProcess(process)
		installed, installedErr := os.Stat(r.getBinaryPath())
		running, runningErr := os.Stat(fmt.Sprintf("/proc/%d/exe", pid))
		if err := errors.Join(installedErr, runningErr); err != nil {
			return err
		}
		if !os.SameFile(installed, running) {
			return fmt.Errorf("%s (pid %d) still runs the old binary", process, pid)
		}
	}
	return nil
}
