package locks

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"nsfr/internal/processor/rib/hotloop"
)

// TicketSemaphore is a counting semaphore that serves its waiters in the order of their tickets.
// A goroutine keeps its ticket when it stops waiting to do something else, so it loses no turn.
type TicketSemaphore struct {
	lastTicket atomic.Uint64

	mutex     sync.Mutex
	freeCount int
	// waiters is in ascending order of ticket, and empty unless freeCount is 0.
	waiters []*ticketWaiter
}

type ticketWaiter struct {
	ticket uint64
	// granted is closed once the waiter has a slot.
	granted chan struct{}
}

// SetCapacity sets the number of slots. It precedes every other call.
func (s *TicketSemaphore) SetCapacity(slotCount int) { s.freeCount = slotCount }

// TakeTicket returns a positive ticket that follows all earlier ones.
func (s *TicketSemaphore) TakeTicket() uint64 { return s.lastTicket.Add(1) }

// TryAcquire takes a slot if one is free, and reports whether it has.
func (s *TicketSemaphore) TryAcquire() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFree := s.freeCount > 0
	s.freeCount -= hotloop.CountTrue(isFree)
	return isFree
}

// IsNext reports whether no waiter precedes ticket.
func (s *TicketSemaphore) IsNext(ticket uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.waiters) == 0 || ticket < s.waiters[0].ticket
}

// Acquire reports false, without a slot, if it receives from wake or done first.
func (s *TicketSemaphore) Acquire(ticket uint64, wake, done <-chan struct{}) bool {
	waiter := &ticketWaiter{ticket: ticket, granted: make(chan struct{})}
	s.update(func() {
		index, _ := slices.BinarySearchFunc(s.waiters, ticket, func(other *ticketWaiter, ticket uint64) int {
			return cmp.Compare(other.ticket, ticket)
		})
		s.waiters = slices.Insert(s.waiters, index, waiter)
	})
	select {
	case <-waiter.granted:
		return true
	case <-wake:
	case <-done:
	}
	isGranted := true
	s.update(func() {
		if index := slices.Index(s.waiters, waiter); index >= 0 {
			s.waiters, isGranted = slices.Delete(s.waiters, index, index+1), false
		}
	})
	return isGranted
}

// Release returns a slot.
func (s *TicketSemaphore) Release() { s.update(func() { s.freeCount++ }) }

// update calls change with the mutex held, and gives the free slots to the first waiters.
func (s *TicketSemaphore) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for change(); s.freeCount > 0 && len(s.waiters) > 0; s.freeCount-- {
		close(s.waiters[0].granted)
		s.waiters = slices.Delete(s.waiters, 0, 1)
	}
}
