package runner

import (
	"slices"
	"sync"
	"time"

	"nsfr/internal/lab/record"
)

// recordFault records effect on router. The returned function records its end.
func (l *Lab) recordFault(router *Router, effect record.Fault) (recordEnd func()) {
	effect.Router = router.Name
	l.Logf("%s: %s", router.Name, effect.Description)
	markRepaired := l.Recorder.AddFault(effect)
	router.effects.add(&effect)
	return sync.OnceFunc(func() {
		markRepaired()
		router.effects.remove(&effect)
	})
}

// effectSet holds the recorded faults of a router that have not ended.
type effectSet struct {
	mutex     sync.Mutex
	effects   []*record.Fault
	changedAt time.Time
	// added, unless nil, is closed by the next call of add.
	added chan struct{}
}

func (s *effectSet) add(effect *record.Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.effects = append(s.effects, effect)
	if s.added != nil {
		close(s.added)
		s.added = nil
	}
}

// watchAddition returns a channel that is closed when the next fault is added.
func (s *effectSet) watchAddition() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.added == nil {
		s.added = make(chan struct{})
	}
	return s.added
}

func (s *effectSet) remove(effect *record.Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.effects = slices.DeleteFunc(s.effects, func(other *record.Fault) bool { return other == effect })
	s.changedAt = time.Now()
}

func (s *effectSet) containsFunc(matches func(*record.Fault) bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.effects, matches)
}

// isRecent reports whether a fault is in force or ended less than period ago.
func (s *effectSet) isRecent(period time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.effects) > 0 || time.Since(s.changedAt) < period
}

// hasEffect reports whether a fault of one of kinds is in force on port, or on
// the router as a whole if port is empty.
func (r *Router) hasEffect(port string, kinds ...record.FaultKind) bool {
	return r.effects.containsFunc(func(effect *record.Fault) bool {
		return effect.Port == port && slices.Contains(kinds, effect.Kind)
	})
}

func (r *Router) isCardDisabled(slot int) bool {
	return r.effects.containsFunc(func(effect *record.Fault) bool {
		return effect.Kind == record.CardOutage && effect.Card == slot
	})
}
