//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkHeldWithdrawalInSecondCrash has prefixes with three paths. During a recovery without tables the best and the backup path go,
// by a commit if usesCommit and otherwise by withdrawals. The third neighbor has yet to resend its unchanged path, so the router holds the
// withdrawals. It must still hold them after a crash of the active processor, which hasCrash adds.
func checkHeldWithdrawalInSecondCrash(t *testing.T, usesCommit, hasCrash bool) {
	const prefixCount = 100
	r := newRouter(t)
	r.setGracePeriod(60 * time.Second)
	best, backup := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	third, observer := r.addSpeaker(64503, speakerOptions{}), r.addSpeaker(64504, speakerOptions{})
	sources, prefixes := []*speaker{best, backup, third}, generatePrefixes(0, prefixCount)
	for _, source := range sources {
		source.announcePrefixes(prefixes...)
	}
	r.startRouter()
	waitForValue(t, "the path count", r.countPaths, len(sources)*prefixCount)
	waitForValue(t, "the observer's route count", observer.countRoutes, prefixCount)
	r.waitUntilReady()

	for _, source := range sources {
		source.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	}
	r.killBothProcessors()
	for _, s := range r.speakers {
		waitUntil(t, defaultTimeout, "a new session", func() bool { return s.countOpens() > 1 && s.isEstablished() })
	}
	waitUntil(t, defaultTimeout, "a standby", func() bool { return r.findActive().StandbySynchronized })
	if usesCommit {
		best.neighbor["import"], backup.neighbor["import"] = "reject", "reject"
		r.commitConfig()
	}
	for _, source := range sources[:2] {
		if !usesCommit {
			source.withdrawPrefixes(prefixes...)
		}
		source.setOptions(func(options *speakerOptions) { options.isTableDeferred = false })
		source.sendTable()
		// The pauses order the two tables, and give a wrong withdrawal time to arrive. Their sum is far below the stall timeout of 10 s.
		time.Sleep(time.Second)
	}
	assertEqual(t, "the observer's deletion count before the second crash", observer.countDeletions(), 0)
	if hasCrash {
		r.killProcesses(r.getActiveProcessorName())
		waitUntil(t, defaultTimeout, "the third neighbor's session", func() bool { return third.countOpens() > 2 && third.isEstablished() })
	}
	time.Sleep(time.Second)
	third.sendTable()
	r.waitUntilReady()
	waitForValue(t, "the observer's route count", observer.countNonStaleRoutes, prefixCount)
	assertEqual(t, "the observer's deletion count", observer.countDeletions(), 0)
}

func TestSecondCrashHoldsRejectedPrefixes(t *testing.T) {
	checkHeldWithdrawalInSecondCrash(t, true, true)
}

func TestSecondCrashHoldsRejectedPrefixesControl(t *testing.T) {
	checkHeldWithdrawalInSecondCrash(t, true, false)
}

func TestSecondCrashHoldsWithdrawnPrefixes(t *testing.T) {
	checkHeldWithdrawalInSecondCrash(t, false, true)
}

func TestSecondCrashHoldsWithdrawnPrefixesControl(t *testing.T) {
	checkHeldWithdrawalInSecondCrash(t, false, false)
}
