//go:build interop

package backbone

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/linecard/handover"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/supervisor"
	"nsfr/test/testbed"
)

// faultRounds has the steps of each upgrade at which a process is killed. A replaced processor runs the
// selected executable, so that later steps are skipped, and each step that concerns the processors needs a round of its own.
var faultRounds = [][]string{
	{"selected the executable"},
	{"restarting the standby"},
	{"switching over"},
	{"restarting the former active processor"},
	{"handing over card-0", "handing over card-1", "handing over card-2", "handing over card-3", "replacing the supervisor"},
}

// stepsWithoutStandby has, for each victim, the steps at which the other processor is restarting or has just resigned. The
// sessions then survive by graceful restart, on new connections. No packet may be lost and no adjacency may change.
var stepsWithoutStandby = map[string][]string{
	"active":  {"selected the executable", "restarting the standby", "restarting the former active processor"},
	"standby": {"switching over"},
}

// faultRun is a series of upgrades between two executables, in alternating directions.
type faultRun struct {
	*upgradeNetwork
	upgradeCount int
	// activeSlot follows the progress of the command, which takes less time than a query.
	activeSlot int
}

// upgrade calls kill once at each of steps, and returns after the upgrade has succeeded.
func (r *faultRun) upgrade(steps []string, kill func(command *os.Process)) {
	r.t.Helper()
	output := ""
	versions := []fabric.Versions{currentVersions, nextVersions}[r.upgradeCount%2]
	path, remaining := buildExecutable(r.t, versions), slices.Clone(steps)
	r.upgradeCount++
	for hasSwitchedOver, isFinished := false, false; !isFinished; {
		r.activeSlot = r.router.WaitUntilReady().Slot
		lines, err := runUpgrade(r.router, path, func(line string, command *os.Process) {
			if hasSwitchedOver {
				line = strings.Replace(line, "the standby", "the former active processor", 1)
			}
			if index := slices.IndexFunc(remaining, func(step string) bool { return strings.Contains(line, step) }); index >= 0 {
				time.Sleep(time.Duration(len(remaining)%4) * 10 * time.Millisecond) // The step has begun, and got to different points.
				remaining = slices.Delete(remaining, index, index+1)
				kill(command)
			}
			if strings.Contains(line, "switching over") {
				hasSwitchedOver, r.activeSlot = true, int(line[len(line)-1]-'0')
			}
		})
		output += lines
		if isFinished = err == nil; !isFinished && !strings.Contains(err.Error(), "killed") {
			r.t.Fatalf("the upgrade with faults at %q has failed: %v\n%s", steps, err, output)
		}
	}
	if len(remaining) > 0 {
		r.t.Fatalf("the upgrade has not reached the steps %q:\n%s", remaining, output)
	}
	r.t.Logf("upgrade with faults at %q:\n%s", steps, output)
	r.waitForSessions(1)
	r.router.WaitUntilReady()
	r.requireUpgraded(path, versions.Newest)
}

// killProcess waits for a process that is being replaced, and kills its replacement.
func killProcess(t *testing.T, directory string) {
	t.Helper()
	kill := func() bool {
		pid, isRunning := supervisor.FindProcess(directory)
		return isRunning && syscall.Kill(pid, syscall.SIGKILL) == nil
	}
	if !kill() {
		testbed.WaitUntil(t, "the process of "+directory+" is killed", kill)
	}
}

func (r *faultRun) killMember(member fabric.Member) {
	killProcess(r.t, r.router.GetProcessDirectory(member))
}

func (r *faultRun) killActive(*os.Process) {
	r.killMember(fabric.ProcessorMember(r.activeSlot))
	r.activeSlot = 1 - r.activeSlot
}

// restartSupervisor starts the installed executable, as systemd does.
func (r *faultRun) restartSupervisor(*os.Process) {
	killProcess(r.t, r.router.GetPath("state"))
	testbed.WaitUntil(r.t, "the supervisor has exited", func() bool {
		return !strings.Contains(r.router.Run("ss", "--unix", "--listening"), "@nsfr/supervisor/")
	})
	r.router.Start("supervisor.log", testbed.BinaryPath, "router", "--config", r.router.GetPath("router.yaml"))
}

func TestUpgradeSurvivesTheDeathOfEachProcessAtEachStep(t *testing.T) {
	t.Parallel()
	for name, kill := range map[string]func(*faultRun, *os.Process){
		"command":    func(r *faultRun, command *os.Process) { testbed.RequireNoError(r.t, command.Kill()) },
		"supervisor": (*faultRun).restartSupervisor,
		"active":     (*faultRun).killActive,
		"standby":    func(r *faultRun, _ *os.Process) { r.killMember(fabric.ProcessorMember(1 - r.activeSlot)) },
		"card":       func(r *faultRun, _ *os.Process) { r.killMember(fabric.CardMember(burstCard)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := &faultRun{upgradeNetwork: startUpgradeNetwork(t, 100)}
			rounds, observe := faultRounds, r.observeAll
			switch name {
			case "command", "supervisor":
				rounds = [][]string{slices.Concat(faultRounds...), slices.Concat(faultRounds...)}
			case "card": // Its own session ends with it, and its replacement needs no handover.
				observe = r.observeNeighbors
				rounds = [][]string{slices.Concat(faultRounds[:4]...), {"card-0", "card-1", "card-2"}, {"card-3", "the supervisor"}}
			}
			for _, steps := range rounds {
				observe := observe
				if slices.Contains(stepsWithoutStandby[name], steps[0]) {
					observe = r.observeIGP
				}
				before := observe()
				r.upgrade(steps, func(command *os.Process) { kill(r, command) })
				requireEqual(t, before, observe())
				requireNoLoss(r.flows)
			}
			r.finishLoad()
		})
	}
}

// upgradeWithFailpoints takes the slot of the card for each failpoint.
func (r *faultRun) upgradeWithFailpoints(slots map[string]int) {
	r.t.Helper()
	var paths []string
	for name, slot := range slots {
		path := failpoint.GetPath(r.router.GetProcessDirectory(fabric.CardMember(slot)), name)
		testbed.RequireNoError(r.t, os.WriteFile(path, nil, 0o600))
		paths = append(paths, path)
	}
	r.upgrade(nil, nil)
	for _, path := range paths {
		if _, err := os.Stat(path); err == nil {
			r.t.Fatalf("no process has reached %s", path)
		}
	}
	requireNoLoss(r.flows)
}

func TestUpgradeSurvivesADeathAtEachStepOfAHandover(t *testing.T) {
	r := &faultRun{upgradeNetwork: startUpgradeNetwork(t, 100)}
	harmless, fatal := map[string]int{}, []string{}
	for _, name := range handover.Failpoints {
		if strings.HasPrefix(name, "handover-new-") && name != handover.NewCommitted {
			harmless[name] = len(harmless) % burstCard
		} else {
			fatal = append(fatal, name)
		}
	}
	// The first upgrade starts from the release build, so only the successors have failpoints.
	before := r.observeAll()
	r.upgradeWithFailpoints(harmless)
	requireEqual(t, before, r.observeAll())
	// These are crashes of the card, which end its own session.
	before = r.observeNeighbors()
	for _, name := range fatal {
		r.upgradeWithFailpoints(map[string]int{name: burstCard})
		requireEqual(t, before, r.observeNeighbors())
	}
	r.finishLoad()
}
