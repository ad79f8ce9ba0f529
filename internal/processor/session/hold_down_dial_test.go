package session_test

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestHoldDownRejectsADialInProgress(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.Config.Passive = false
		f.start()
		result := <-f.dials
		f.peer.HoldDown(time.Now().Add(time.Minute))
		synctest.Wait()
		r, socket := f.newRemote()
		result <- socket
		r.expectMessages("6/5")
	})
}
