//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkUnchangedBackupPath crashes the active processor just after the connection of backup has closed. That neighbor
// has changed no route, and its stale paths must replace those that primary withdraws after the takeover.
// With hasReconnected, it has returned earlier instead, but has resent nothing yet.
// While the standby is paused for 200 ms, primary may announce its better paths.
func checkUnchangedBackupPath(t *testing.T, announcesDuringPause, hasReconnected bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	primary, backup, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
	prefixes := generatePrefixes(0, 1000)
	backup.announceRoutes(backup.buildAttributes(wire.AFIIPv4, 1, 2), prefixes...)
	if !announcesDuringPause {
		primary.announcePrefixes(prefixes...)
	}
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, len(prefixes))
	r.waitUntilIdle(observer)
	r.waitUntilReady()

	if hasReconnected {
		backup.setOptions(func(options *speakerOptions) { options.isTableDeferred = true })
		backup.disconnectSession()
		backup.setOffline(false)
		time.Sleep(2 * time.Second)
	}

	previous := r.getRedundancy()
	r.signalProcess(processorNames[1-previous.Slot], syscall.SIGSTOP)
	primary.announcePrefixes(generatePrefixes(len(prefixes), 1)...) // The standby's batch in flight has only this change.
	time.Sleep(50 * time.Millisecond)
	if announcesDuringPause {
		primary.announcePrefixes(prefixes...)
	}
	time.Sleep(100 * time.Millisecond)
	if !hasReconnected {
		backup.disconnectSession()
	}
	time.Sleep(50 * time.Millisecond)
	r.killProcesses(processorNames[previous.Slot])
	time.Sleep(30 * time.Millisecond)
	r.signalProcess(processorNames[1-previous.Slot], syscall.SIGCONT)
	time.Sleep(time.Second)
	primary.requireFirstSession()

	status := r.describeRoute(prefixes[len(prefixes)-1])
	primary.withdrawPrefixes(prefixes...)
	time.Sleep(2 * time.Second)
	if count := observer.countDeletions(); count > 0 {
		t.Errorf("%d of %d prefixes were withdrawn within the grace period of their remaining path, and the FIB has %d\nAfter the takeover:\n%s",
			count, len(prefixes), r.countFIBEntries(), status)
	}
}

func TestUnchangedBackupPathSurvivesCrash(t *testing.T) { checkUnchangedBackupPath(t, true, false) }
func TestUnchangedBackupPathSurvivesCrashControl(t *testing.T) {
	checkUnchangedBackupPath(t, false, false)
}

func TestBackupPathBeforeResendSurvivesCrash(t *testing.T) { checkUnchangedBackupPath(t, true, true) }
func TestBackupPathBeforeResendSurvivesCrashControl(t *testing.T) {
	checkUnchangedBackupPath(t, false, true)
}
