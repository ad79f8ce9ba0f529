package stallmonitor

import (
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"nsfr/internal/lab/record"
	"nsfr/internal/lab/record/recordtest"
	"nsfr/internal/platform/fastpath"
	"nsfr/internal/testutil"
)

const childArgument = "monitor"

// TestMain lets the test binary act as the child.
func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, childArgument) {
		m.Run()
	} else if Serve(os.Stdin, os.Stdout) != nil {
		os.Exit(1)
	}
}

// To the monitor, SIGSTOP looks like a paused virtual machine.
func TestPauseIsRecordedAsAStall(t *testing.T) {
	if !fastpath.CanDetach {
		t.Skip("this build measures no stalls")
	}
	const pause = 200 * time.Millisecond
	recorder, command := recordtest.NewRecorder(recordtest.New(t, "routers: [{name: edge}]"), 0), exec.Command(os.Args[0], childArgument)
	stop, err := Start(command, Settings{Machine: 3}, recorder)
	if err != nil {
		t.Fatal(err)
	}
	testutil.WaitUntil(t, "a pause is recorded", func() bool {
		err = errors.Join(err, command.Process.Signal(syscall.SIGSTOP))
		time.Sleep(pause)
		err = errors.Join(err, command.Process.Signal(syscall.SIGCONT))
		time.Sleep(pause)
		return slices.ContainsFunc(recorder.GetRecord().MachineDelays, func(delay record.MachineDelay) bool {
			return delay.Machine == 3 && delay.Steal == 0 && delay.End.Sub(delay.Start) > pause/2
		})
	})
	if err := errors.Join(err, stop()); err != nil {
		t.Error(err)
	}
}

func TestLinkStallExcludesPausesOfTheSender(t *testing.T) {
	const millisecond, clockOffset = 1000, 5_000_000
	for next, expected := range map[beacon]time.Duration{
		{1, 20 * millisecond, clockOffset + 90*millisecond}: 70 * time.Millisecond,
		{1, 90 * millisecond, clockOffset + 90*millisecond}: 0,
		{4, 80 * millisecond, clockOffset + 80*millisecond}: 60 * time.Millisecond,
	} {
		if actual := (beacon{receivedAt: clockOffset}).findStall(next); actual != expected {
			t.Errorf("stall before %+v is %s, expected %s", next, actual, expected)
		}
	}
}

func TestEveryMachineMeasuresTheLinkFromEveryOther(t *testing.T) {
	const machineCount, silence = 5, 10 * wakeupInterval
	address, endpoints := testutil.AllocateAddress(), make([]netip.AddrPort, machineCount)
	for machine := range endpoints {
		endpoints[machine] = netip.AddrPortFrom(address, 16000+uint16(machine))
	}
	var watchers []*linkWatcher
	for machine := range endpoints {
		watcher, err := openLinkWatcher(Settings{Machine: machine, Endpoints: endpoints})
		if err != nil {
			t.Fatal(err)
		}
		for sender := range endpoints { // Each link has lost its beacons since this one.
			watcher.latest[sender] = beacon{sequence: 100, receivedAt: record.Now().Add(-silence)}
		}
		watchers = append(watchers, watcher)
	}
	var group errgroup.Group
	t.Cleanup(func() { _ = group.Wait() })
	for _, watcher := range watchers {
		group.Go(func() error { return watcher.run(t.Context()) })
	}
	stalledLinks := map[[2]int]bool{}
	testutil.WaitUntil(t, "every link has a stall", func() bool {
		for machine, watcher := range watchers {
			for _, delay := range watcher.takeDelays() {
				stalledLinks[[2]int{delay.Sender, machine}] = true
			}
		}
		return len(stalledLinks) == machineCount*(machineCount-1)
	})
}

func TestLargestStealIgnoresOtherCPUs(t *testing.T) {
	before := procfs.Stat{CPU: map[int64]procfs.CPUStat{0: {Steal: 5}, 1: {Steal: 1}, 2: {Steal: 1}}}
	after := procfs.Stat{CPU: map[int64]procfs.CPUStat{0: {Steal: 5.01}, 1: {Steal: 1.07}, 2: {Steal: 1.2}}}
	if largest := findLargestSteal([]int{0, 1}, before, after); largest.CPU != 1 || largest.Steal != 70*time.Millisecond {
		t.Errorf("largest steal is %+v, expected 70 ms on CPU 1", largest)
	}
}
