package schedule

import (
	"time"

	"nsfr/test/simulator/virtual"
)

// electionAllowance covers the delays of locks in an election. With the silence timeout of one needless
// takeover, it stays below the 750 ms after which a heartbeat timeout could begin one.
const electionAllowance, maxCheckedSilenceTimeout = 550 * time.Millisecond, 120 * time.Millisecond

func init() {
	features = append(features, feature{events: []event{
		{name: "silence-active", weight: 2, themes: themeFabric | themeCommits, needsOverlay: true, run: (*schedule).silenceActive},
		{name: "pause-machine", weight: 1, themes: themeFabric, needsOverlay: true, run: (*schedule).pauseMachine},
	}})
}

// readSilenceTimeout returns 0 unless the router has a short one, and no fault or request is in progress.
func (s *schedule) readSilenceTimeout() time.Duration {
	before := s.readStatus()
	timeout := time.Duration(before.redundancy.SilenceTimeoutSeconds * float64(time.Second))
	if !before.isReady || timeout > maxCheckedSilenceTimeout || s.disturbanceCount > 0 || s.hasInterference() || s.isTakeoverInProgress() {
		return 0
	}
	return timeout
}

func (s *schedule) waitForSilenceTimeout() (timeout time.Duration) {
	s.waitUntil(3*interferenceTime, func() bool {
		timeout = s.readSilenceTimeout()
		return timeout > 0
	})
	return timeout
}

// silenceActive requires a takeover long before the heartbeat timeout. It starts no other event meanwhile.
func (s *schedule) silenceActive() bool {
	timeout := s.waitForSilenceTimeout()
	if timeout == 0 {
		return false
	}
	s.sleep(electionAllowance) // The standby learns the timeout.
	if s.readSilenceTimeout() != timeout {
		return false
	}
	p, epoch := s.getActive(), s.epoch
	s.prepareProcessorFault(p, interferenceTime)
	s.pause(&p.member, timeout+electionAllowance+s.drawOutage(), func() {})
	if !s.waitUntil(timeout+electionAllowance, func() bool { return s.epoch != epoch }) {
		s.report("late-takeover", "%s is still active %s after its silence timeout of %s", p.Host, electionAllowance, timeout)
	}
	return true
}

// pauseMachine stops all processes at once, for about the silence timeout, and permits no takeover.
func (s *schedule) pauseMachine() bool {
	if s.waitForSilenceTimeout() == 0 {
		return false
	}
	var processes []*virtual.Process
	for _, p := range s.processors {
		processes = append(processes, p.Process)
	}
	for _, c := range s.cards {
		processes = append(processes, c.Process)
	}
	epoch, endDisturbance := s.epoch, s.disturb(0)
	for range 1 + s.random.IntN(3) {
		for _, isPaused := range []bool{true, false} {
			for _, process := range processes {
				process.SetPaused(isPaused)
			}
			s.sleep(s.drawDuration(time.Millisecond, maxCheckedSilenceTimeout))
		}
	}
	endDisturbance()
	s.sleep(electionAllowance)
	if s.epoch != epoch {
		s.report("needless-takeover", "epoch %s has replaced epoch %s after a pause of all processes", s.epoch, epoch)
	}
	return true
}
