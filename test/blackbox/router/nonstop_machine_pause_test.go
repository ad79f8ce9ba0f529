//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// Pauses of all processes, around the silence timeout and at any point of a beat or a probe, replace no processor.
func TestShortMachinePausesCauseNoTakeover(t *testing.T) {
	r := newRouter(t)
	r.addSpeaker(64501, speakerOptions{noGracefulRestart: true}).announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	r.waitUntilReady()
	before, group := r.getRedundancy(), -r.getSupervisor().command.Process.Pid
	for index := range getIntegerSetting("PAUSE_COUNT", 40) {
		syscall.Kill(group, syscall.SIGSTOP)
		time.Sleep(time.Duration(10+index*7%90) * time.Millisecond)
		syscall.Kill(group, syscall.SIGCONT)
		time.Sleep(time.Duration(1+index*5%23) * time.Millisecond)
	}
	r.waitUntilReady()
	assertEqual(t, "the epoch after the pauses", r.getRedundancy().Epoch, before.Epoch)

	// The same router must not tolerate such a pause of the active processor alone.
	r.signalProcess(processorNames[before.Slot], syscall.SIGSTOP)
	waitUntil(t, defaultTimeout, "the takeover", func() bool { return r.findActive().Epoch.Counter > before.Epoch.Counter })
	history := queryJSON[struct {
		Switchovers []struct {
			VacancySeconds float64 `json:"vacancy_seconds"`
		}
	}](r, "show", "redundancy")[0].Switchovers
	if vacancy := history[len(history)-1].VacancySeconds; vacancy >= 1 {
		t.Errorf("the router had no processor for %.3f s, expected less than the heartbeat timeout", vacancy)
	}
}
