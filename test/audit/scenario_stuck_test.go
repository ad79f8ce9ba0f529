//go:build audit

package audit

import (
	"bytes"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// hangProcess stops every thread of p but the one that sends heartbeats or
// forwards packets, as when its runtime hangs. They run again after resume.
func (s *step) hangProcess(p process) (resume func()) {
	threads := s.listThreads(s.T, p)
	result, resumed := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // The exit of this thread detaches it from the others.
		var err error
		for threadID, attributes := range threads {
			if attributes.Nice >= slowPathNice {
				err = errors.Join(err, unix.PtraceSeize(threadID), unix.PtraceInterrupt(threadID))
			}
		}
		result <- err
		<-resumed
	}()
	requireNoError(s.T, <-result)
	return func() { close(resumed) }
}

func hangActive(s *step) {
	var resume func()
	s.failActive(func(active process) {
		s.recordStop(active, hangTimeout)
		resume = s.hangProcess(active)
	})
	sleepIntoRecovery()
	resume()
}

// hangStandby must not delay the active processor.
func hangStandby(s *step) {
	active, _ := s.waitForStandby(s.T)
	defer s.hangProcess(1 - active)()
	time.Sleep(hangTimeout + 2*time.Second)
	s.requireRefusedSwitchover(active)
}

// hangCard leaves a card that forwards but cannot be programmed, for longer than the hold time.
func hangCard(s *step) {
	resume := s.hangProcess(s.pickCards(1)[0])
	time.Sleep(holdTime + 2*time.Second)
	resume()
	time.Sleep(time.Second)
}

// crashWithBlockedLog crashes the router twice while no process can write a log line.
func crashWithBlockedLog(s *step) {
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	go s.logPipe.Write(bytes.Repeat([]byte{'\n'}, 1<<20)) //nolint:errcheck // It only fills the pipe.
	for range 2 {
		killActive(s)
		s.waitForTransfers()
	}
}
