//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"
)

// runRestoreAfterAutomaticRollback takes a backup backupDelay after a commit that is rolled back after 2 s, and later
// deletes the whole state directory. That commit originates thirdPrefix and changes the neighbor's hold time. The config file has the
// last confirmed settings, which the restore also ends with, so the neighbor must notice nothing of the restore.
func runRestoreAfterAutomaticRollback(t *testing.T, backupDelay time.Duration) {
	r := newRouter(t)
	s := startRouterWithHistory(r, defaultCardCount, 0)
	r.setOriginatedPrefix(thirdPrefix)
	s.neighbor["hold_time"] = "30s"
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "2s")
	time.Sleep(backupDelay)
	backupPath := r.copyDisk("processor-1")
	waitForValue(t, "the config revision", func() int { return r.getRedundancy().ConfigRevision }, 4)
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell("", "rm -r *")
	r.setOriginatedPrefix(secondPrefix)
	delete(s.neighbor, "hold_time")
	r.startSupervisor()
	r.waitUntilReady()
	waitUntil(t, time.Minute, "a session with only "+secondPrefix.String(), func() bool {
		return s.isEstablished() && s.getRoute(secondPrefix) != nil && s.countRoutes() == 1
	})
	r.waitUntilReady()
	time.Sleep(time.Second)
	disconnectCount, deletionCount := s.countDisconnects(), s.countDeletions()
	r.restoreBackup(backupPath)
	assertRunningConfig(r, s, secondPrefix)
	assertEqual(t, "the config revision", r.getRedundancy().ConfigRevision, 4)
	assertEqual(t, "the number of closed sessions", s.countDisconnects()-disconnectCount, 0)
	assertEqual(t, "the number of routes that the neighbor deleted", s.countDeletions()-deletionCount, 0)
}

func TestRestoreAppliesNoExpiredRevision(t *testing.T) { runRestoreAfterAutomaticRollback(t, 0) }
func TestRestoreAppliesNoExpiredRevisionControl(t *testing.T) {
	runRestoreAfterAutomaticRollback(t, 2500*time.Millisecond)
}

// runLeakAfterAutomaticRollback is the same for a commit that exports a feed to a peer, whose export is otherwise "reject".
func runLeakAfterAutomaticRollback(t *testing.T, backupDelay time.Duration) {
	r := newRouter(t)
	feed, peer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	peer.neighbor["export"] = "reject"
	r.startRouter()
	prefixes := generatePrefixes(0, 2000)
	feed.announcePrefixes(prefixes...)
	peer.neighbor["export"] = "accept"
	r.waitUntilReady()
	r.runCommand("config", "commit", r.writeConfig(), "--confirmed", "2s")
	peer.neighbor["export"] = "reject"
	time.Sleep(backupDelay)
	backupPath := r.copyDisk("processor-1")
	getRevision := func() int { return r.getRedundancy().ConfigRevision }
	waitForValue(t, "the config revision", getRevision, 3)
	r.stopSupervisor(syscall.SIGTERM)
	r.runShell("", "rm -r *")
	announcementCount := peer.countAnnouncements()
	r.startSupervisor()
	r.waitUntilReady()
	waitUntil(t, time.Minute, "both sessions and the feed's routes", func() bool {
		return peer.isEstablished() && feed.isEstablished() && r.countFIBEntries() >= len(prefixes)
	})
	r.waitUntilReady()
	r.restoreBackup(backupPath)
	waitForValue(t, "the config revision", getRevision, 3)
	time.Sleep(2 * time.Second)
	assertEqual(t, "the number of routes that were announced to the peer", peer.countAnnouncements()-announcementCount, 0)
}

func TestRestoreLeaksNoRouteOfExpiredRevision(t *testing.T) { runLeakAfterAutomaticRollback(t, 0) }
func TestRestoreLeaksNoRouteOfExpiredRevisionControl(t *testing.T) {
	runLeakAfterAutomaticRollback(t, 2500*time.Millisecond)
}
