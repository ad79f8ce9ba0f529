package session_test

import (
	"testing"
	"time"

	"nsfr/internal/processor/session"
)

func TestGracePeriodStartsWhenTheCardReadTheClose(t *testing.T) {
	const retention = "retain ipv4 until 140s"
	establishUntilClose := func(f *fixture) *remote {
		f.answerInspections(session.Inspection{CloseAge: 10 * time.Second})
		first := f.establish()
		f.sleepUntil(30 * time.Second)
		return first
	}
	runNamedFixture(t, "late end of input", func(f *fixture) {
		establishUntilClose(f).close()
		f.expectCalls("close", retention)
		f.expectCallsAt(140*time.Second, "flush ipv4")
	})
	runNamedFixture(t, "new connection", func(f *fixture) {
		establishUntilClose(f)
		f.establish("close", retention)
		f.expectCallsAt(140*time.Second, "sweep ipv4")
	})
}
