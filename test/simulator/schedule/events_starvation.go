package schedule

import (
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/test/simulator/virtual"
)

// preemptionTimeout covers three missed echoes, the standby's probe of 1.5 s and the election.
const preemptionTimeout = 3500 * time.Millisecond

func init() {
	features = append(features, feature{events: []event{
		{name: "starve-active", weight: 2, themes: themeDeadlines | themeFabric, needsOverlay: true, run: (*schedule).starveActive},
	}})
}

// starveActive lets the active processor send its heartbeats and answer probes, but read nothing else. If that
// follows a neighbor's input, the standby must replace it. No other event starts before the replacement.
func (s *schedule) starveActive() bool {
	if s.waitForSilenceTimeout() == 0 {
		return false
	}
	p, epoch, source := s.getActive(), s.epoch, s.drawConnected()
	hasWork := source != nil && s.drawChance(0.8) && source.refresh() && len(source.items) == 0 // A pause may delay it.
	s.sleep(s.drawDuration(time.Millisecond, time.Second))
	if s.getActive() != p || s.readSilenceTimeout() == 0 {
		return false
	}
	before := s.readStatus()
	// A card prefers to wait while a takeover would end the session of a neighbor without graceful restart.
	mayWait := !before.isReady || !s.isNonstop() || slices.ContainsFunc(s.neighbors, func(n *neighbor) bool {
		return !n.hasGracefulRestart && (n.connection == nil || !before.neighbors[n.index].Protected)
	})
	s.prepareProcessorFault(p, interferenceTime)
	duration, endDisturbance := s.drawOutage(), s.disturb(3*time.Second)
	s.trace("%s reads nothing for %s", p.Host, duration)
	p.DelayReads(func(link *virtual.Link) bool {
		return !hasService(link, fabric.ServiceLiveness) && !hasService(link, fabric.ServiceBeats)
	})
	p.isIsolated = true
	s.repairAfter(duration, func() {
		s.trace("%s reads again", p.Host)
		p.DelayReads(nil)
		p.isIsolated = false
		endDisturbance()
	})
	isDue := hasWork && !mayWait && duration >= preemptionTimeout
	if s.waitUntil(duration, func() bool { return s.epoch != epoch || isDue && s.getTime() > s.takeoverTime+preemptionTimeout }) {
		if s.count("preemption"); s.epoch == epoch {
			s.report("late-takeover", "%s is still active after %s of starvation with recent input", p.Host, preemptionTimeout)
		}
	}
	return true
}
