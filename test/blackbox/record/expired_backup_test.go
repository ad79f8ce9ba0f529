//go:build blackbox

package record

import (
	"testing"
	"time"
)

// P5: an expired path does not remain a backup port while a successor without tables awaits another neighbor.
func TestExpiredBackupInRecovery(t *testing.T)        { runExpiredBackup(t, true) }
func TestExpiredBackupInRecoveryControl(t *testing.T) { runExpiredBackup(t, false) }

func runExpiredBackup(t *testing.T, isRecoverySlow bool) {
	if !runInNamespace(t) {
		return
	}
	r := newRouter(t, false, 120*time.Second, 1000)
	best, backup, slow := r.addSpeaker(speakerOptions{card: 0}), r.addSpeaker(speakerOptions{card: 1, restartSeconds: 3}), r.addSpeaker(speakerOptions{card: 2})
	best.addStableRoutes(0, 1000, 1)
	backup.addStableRoutes(0, 1000, 3)
	r.startConverged()
	countBackups := func() (backupCount int) {
		entries, err := getValues[struct{ Backup string }](r, 2, "/v1/fib", 10*time.Second)
		if err != nil {
			t.Fatal(err)
		}
		for _, entry := range entries {
			if entry.Backup != "" {
				backupCount++
			}
		}
		return backupCount
	}
	if backupCount := countBackups(); backupCount != 1000 {
		t.Fatalf("%d entries have a backup port at the start, expected 1000", backupCount)
	}
	backup.goOffline(false)
	deadline := time.Now().Add(3 * time.Second)
	if time.Sleep(500 * time.Millisecond); isRecoverySlow {
		slow.markerPauseCount.Add(1)
	}
	r.forceTakeoverWithoutTables()
	time.Sleep(time.Until(deadline) + time.Second)
	if backupCount := countBackups(); backupCount > 0 {
		t.Errorf("%d entries have the expired backup port 1 s after the deadline, expected 0", backupCount)
	}
}
