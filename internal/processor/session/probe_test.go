package session_test

import (
	"context"
	"testing"
	"time"

	"nsfr/internal/processor/session"
)

func TestProbesDecideWhetherALocalRestartOutlastsBFD(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const cutTime = time.Minute
		f.answerInspections(session.Inspection{WasClosedAtBFDFailure: true, WasResetAtBFDFailure: true, MayRestart: true})
		f.options.Probe = func(context.Context) session.ProbeResult {
			isCut := time.Since(f.startTime) >= cutTime
			return session.ProbeResult{IsAnswered: !isCut, IsLinkDead: isCut}
		}
		f.options.Link, f.options.Adopted = session.LinkBFDDownDependent, session.Adoption{Up: onlyIPv4}
		f.start()
		f.expectCallsAt(cutTime, "flush ipv4")
	})
}
