//go:build blackbox

package router

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// runDuringBackups calls action while it repeatedly copies each processor's directory with script.
func runDuringBackups(r *router, script string, action func()) {
	done, results := make(chan struct{}), make(chan error, len(processorNames))
	for _, name := range processorNames {
		source, destination := r.getStatePath(name, "redundancy"), filepath.Join(r.t.TempDir(), "backup")
		go func() {
			for {
				if output, err := exec.Command("sh", "-c", script, source, destination).CombinedOutput(); err != nil {
					results <- fmt.Errorf("a backup of %s has failed: %w: %s", name, err, output)
					return
				}
				os.RemoveAll(destination)
				select {
				case <-done:
					results <- nil
					return
				default:
				}
			}
		}()
	}
	defer func() {
		close(done)
		for range processorNames {
			if err := <-results; err != nil {
				r.t.Error(err)
			}
		}
	}()
	action()
}

func TestBackupDuringElections(t *testing.T) {
	r := newRouter(t)
	r.startRouter()
	r.waitUntilReady()
	runDuringBackups(r, `cp -a "$0" "$1"`, func() {
		for range 15 {
			r.runCommand("switchover", "--wait")
			r.waitUntilReady()
			time.Sleep(200 * time.Millisecond) // The record of an election is saved after 100 ms.
		}
	})
}

func runBackupDuringCommits(t *testing.T, commitCount int) {
	r := newRouter(t)
	r.startRouter()
	r.waitUntilReady()
	runDuringBackups(r, `flock "$0" cp -a "$0" "$1"`, func() {
		for _, prefix := range generatePrefixes(0, commitCount) {
			r.commitOriginatedPrefix(prefix)
		}
		time.Sleep(time.Second)
	})
}

func TestBackupDuringCommits(t *testing.T)        { runBackupDuringCommits(t, 40) }
func TestBackupDuringCommitsControl(t *testing.T) { runBackupDuringCommits(t, 0) }

func TestHungBackupDoesNotBlockCommit(t *testing.T) {
	r := newRouter(t)
	s := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	r.waitUntilReady()
	epoch := r.getRedundancy().Epoch.Counter
	for _, name := range processorNames {
		directory, err := os.Open(r.getStatePath(name, "redundancy"))
		if err == nil {
			defer directory.Close()
			err = syscall.Flock(int(directory.Fd()), syscall.LOCK_EX)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	r.commitOriginatedPrefix(firstPrefix)
	waitUntil(t, defaultTimeout, "the committed route", func() bool { return s.getRoute(firstPrefix) != nil })
	assertEqual(t, "the epoch", r.getRedundancy().Epoch.Counter, epoch)
}
