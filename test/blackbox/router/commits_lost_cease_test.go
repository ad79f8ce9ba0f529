//go:build blackbox

package router

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"
)

// runCrashDuringRemoval removes 30 protected neighbors, and kills the active processor killDelay after the first Cease.
func runCrashDuringRemoval(t *testing.T, killDelay time.Duration) {
	for attempt := range 4 {
		t.Run(fmt.Sprint(attempt), func(t *testing.T) {
			r := newRouter(t)
			r.addSpeaker(64501, speakerOptions{}).announcePrefixes(generatePrefixes(0, 10)...)
			for index := range 30 {
				r.addSpeaker(uint32(64510+index), speakerOptions{})
			}
			removed := r.speakers[1:]
			r.startRouter()
			r.waitUntilReady()
			previous := r.getRedundancy()
			pid := r.signalProcess(processorNames[previous.Slot], syscall.SIGCONT)
			for _, s := range removed {
				s.neighbor = nil
				s.setOffline(true)
			}
			path, commitResult := r.writeConfig(), make(chan error, 1)
			go func() {
				_, err := r.tryCommand("config", "commit", path)
				commitResult <- err
			}()
			hasCease := func(s *speaker) bool { return s.countNotifications() > 0 }
			for deadline := time.Now().Add(defaultTimeout); !slices.ContainsFunc(removed, hasCease) && time.Now().Before(deadline); {
				syscall.Nanosleep(&syscall.Timespec{Nsec: 20_000}, nil)
			}
			time.Sleep(killDelay)
			syscall.Kill(pid, syscall.SIGKILL)
			if err := <-commitResult; err != nil {
				t.Fatal(err)
			}
			r.waitForTakeover(previous)
			time.Sleep(2 * time.Second)
			assertEqual(t, "the number of removed neighbors without a Cease", len(slices.DeleteFunc(slices.Clone(removed), hasCease)), 0)
		})
	}
}

func TestCrashDuringRemovalLosesNoCease(t *testing.T) { runCrashDuringRemoval(t, 0) }

func TestCrashDuringRemovalLosesNoCeaseControl(t *testing.T) { runCrashDuringRemoval(t, time.Second) }
