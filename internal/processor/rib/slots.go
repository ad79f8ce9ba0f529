package rib

import (
	"slices"
	"sync"
)

// importSlots is a semaphore that admits the streams by start-time fair queueing
// on imported routes. Equal turns would favor the feeds with many prefixes in
// each UPDATE, and the others would finish alone while cores are idle.
type importSlots struct {
	mutex     sync.Mutex
	freeCount int
	// While pauseCount is positive, no stream is admitted.
	pauseCount int
	// virtualTime is the highest start time that was admitted.
	virtualTime uint64
	// waiters is in ascending order of start time.
	waiters []*slotUser
}

// slotUser is the state of one stream in importSlots.
type slotUser struct {
	startTime uint64
	// admitted has capacity 1 and is never closed.
	admitted chan struct{}
}

func (s *importSlots) acquire(user *slotUser) {
	s.mutex.Lock()
	user.startTime = max(user.startTime, s.virtualTime)
	position := len(s.waiters)
	for position > 0 && s.waiters[position-1].startTime > user.startTime {
		position--
	}
	s.waiters = slices.Insert(s.waiters, position, user)
	s.admitWaiters()
	s.mutex.Unlock()
	<-user.admitted
}

func (s *importSlots) release(user *slotUser, cost uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	user.startTime += cost
	s.freeCount++
	s.admitWaiters()
}

// pause admits no stream until resume is called. It does not wait for those that have a slot.
func (s *importSlots) pause() (resume func()) {
	s.addToPauseCount(1)
	return func() { s.addToPauseCount(-1) }
}

func (s *importSlots) addToPauseCount(delta int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pauseCount += delta
	s.admitWaiters()
}

func (s *importSlots) admitWaiters() {
	for s.pauseCount == 0 && s.freeCount > 0 && len(s.waiters) > 0 {
		user := s.waiters[0]
		s.waiters = slices.Delete(s.waiters, 0, 1)
		s.freeCount--
		s.virtualTime = max(s.virtualTime, user.startTime)
		user.admitted <- struct{}{}
	}
}
