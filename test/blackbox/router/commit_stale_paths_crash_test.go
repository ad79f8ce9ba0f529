//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkImportCommitBeforeCrash commits an import policy that rejects every route of a neighbor, which has reconnected
// after a restart and has resent nothing yet. The active processor is killed delay after the commit.
func checkImportCommitBeforeCrash(t *testing.T, delay time.Duration) {
	r := newSerialRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	r.startRouter()
	prefixes := generatePrefixes(0, 500_000)
	source.sendFullTable(prefixes)
	waitForValue(t, "the route count", observer.countRoutes, len(prefixes))
	source.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
	source.disconnectSession()
	source.setOffline(false)
	time.Sleep(3 * time.Second)

	slot := r.getRedundancy().Slot
	source.neighbor["import"] = "reject"
	if _, err := r.requestAPI(slot, defaultTimeout, "/v1/config/commit", fields{"text": r.getConfigText()}); err != nil {
		t.Fatal(err)
	}
	time.Sleep(delay)
	r.killProcesses(processorNames[slot])
	if !pollCondition(15*time.Second, func() bool { return observer.countRoutes() == 0 }) {
		t.Errorf("%d rejected routes are advertised 15 s after the commit, and the FIB has %d", observer.countRoutes(), r.countFIBEntries())
	}
}

func TestImportCommitReachesStalePathsAfterCrash(t *testing.T) {
	checkImportCommitBeforeCrash(t, 40*time.Millisecond)
}
func TestImportCommitReachesStalePathsAfterCrashControl(t *testing.T) {
	checkImportCommitBeforeCrash(t, 5*time.Second)
}
