package schedule

import (
	"time"

	"nsfr/test/simulator/model"
)

func init() {
	features = append(features, feature{events: []event{
		{name: "commit-policies", weight: 6, themes: themeCommits, run: newCommitEvent((*schedule).changePolicies)},
		{name: "commit-session", weight: 4, themes: themeCommits, run: newCommitEvent((*schedule).changeSession)},
		{name: "commit-nonstop-routing", weight: 2, themes: themeCommits, run: newCommitEvent((*schedule).toggleNonstopRouting)},
		{name: "rollback", weight: 2, themes: themeCommits, run: (*schedule).rollBack},
	}})
}

// newCommitEvent returns an event that commits a change. Some commits await a confirmation that never comes.
func newCommitEvent(change func(*schedule, *model.Config)) func(*schedule) bool {
	return func(s *schedule) bool {
		s.waitForStandby()
		next := s.config.Clone()
		change(s, &next)
		var confirmTimeout time.Duration
		if s.drawChance(0.15) {
			confirmTimeout = s.drawDuration(300*time.Millisecond, 4*time.Second)
		}
		return s.commitAndWait(next, confirmTimeout)
	}
}

// waitForStandby usually waits until the router accepts commits.
func (s *schedule) waitForStandby() {
	if s.drawChance(0.8) {
		s.waitUntil(4*time.Second, func() bool { return !s.isCommitting && s.readStatus().redundancy.StandbySynchronized })
	}
}

// commitAndWait often returns only after the commit, so that the next event meets the work that follows it.
func (s *schedule) commitAndWait(next model.Config, confirmTimeout time.Duration) bool {
	isStarted := s.commit(next, confirmTimeout)
	if isStarted && s.drawChance(0.5-s.interruptionRate/2) {
		s.waitUntil(time.Second, func() bool { return !s.isCommitting })
	}
	return isStarted
}

// drawSet returns a set that is usually empty or small.
func (s *schedule) drawSet(size int) (set model.Set) {
	if s.drawChance(0.2) {
		return model.Set(s.random.IntN(1 << size))
	}
	for s.drawChance(0.45) {
		set |= 1 << s.random.IntN(size)
	}
	return set
}

// changePolicies changes filters and LOCAL_PREF. Most changes get a new tag, which shows their revision in each UPDATE.
func (s *schedule) changePolicies(config *model.Config) {
	s.lastTag++
	importRate, exportRate, tagRate := drawOne(s, 0, 0.3, 0.7), drawOne(s, 0, 0.3, 0.7), drawOne(s, 0, 1.0, 1.0)
	for index := range config.Sessions {
		session := &config.Sessions[index]
		if s.drawChance(importRate) {
			session.RejectedImports, session.LocalPreference = s.drawSet(model.ClassCount), drawOne(s, 90, 100, 110)
			session.RejectsInvalid = s.drawChance(0.5)
			if s.drawChance(tagRate) {
				session.ImportTag = s.lastTag
			}
		}
		if s.drawChance(exportRate) {
			session.RejectedExports, session.RejectedSources = s.drawSet(model.ClassCount), s.drawSet(s.neighborCount)
			if s.drawChance(tagRate) {
				session.ExportTag = s.lastTag
			}
		}
	}
}

// changeSession resets, ends or adds a session, often together with a change of policies.
func (s *schedule) changeSession(config *model.Config) {
	session := &config.Sessions[drawOne(s, s.focus.index, s.focus.index, s.random.IntN(s.neighborCount))]
	enabledCount := 0
	for index := range config.Sessions {
		if config.Sessions[index].IsEnabled() {
			enabledCount++
		} else if s.drawChance(0.6) {
			session = &config.Sessions[index]
		}
	}
	switch kind := s.random.IntN(5); {
	case !session.IsEnabled():
		session.IsRemoved, session.IsPortDisabled, session.IsLimited = false, false, false
	case kind == 0 || enabledCount <= 2:
		session.HoldSeconds++
	case kind == 1:
		session.LacksIPv6 = !session.LacksIPv6
	default:
		session.IsRemoved, session.IsPortDisabled, session.IsLimited = kind == 2, kind == 3, kind == 4
	}
	if s.drawChance(0.6) {
		s.changePolicies(config)
	}
}

func (s *schedule) toggleNonstopRouting(config *model.Config) {
	config.NonstopRouting = !config.NonstopRouting
}

func (s *schedule) rollBack() bool {
	s.waitForStandby()
	if len(s.history) == 0 {
		return false
	}
	next := drawOne(s, s.history[len(s.history)-1], drawOne(s, s.history...))
	next.RPKI = s.config.RPKI // The model has no state for a cache whose records are still on their way.
	return s.commitAndWait(next, 0)
}
