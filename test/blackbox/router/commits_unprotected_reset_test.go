//go:build blackbox

package router

import (
	"fmt"
	"testing"
	"time"
)

// runCrashBeforeReset commits the removal of a feed together with another setting of a neighbor whose connection no
// successor continues, and kills the active processor killDelay after the feed's Cease. The neighbor's routes must go.
func runCrashBeforeReset(t *testing.T, killDelay time.Duration) {
	for name, value := range (fields{"password": "new", "hold_time": "30s"}) {
		for _, hasNonstopRouting := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,nonstop=%t", name, hasNonstopRouting), func(t *testing.T) {
				r := newRouter(t)
				r.setGracePeriod(120 * time.Second)
				r.setNonstopRouting(hasNonstopRouting)
				feed, changed, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{}), r.addSpeaker(64503, speakerOptions{})
				feed.announcePrefixes(generatePrefixes(10, 200_000)...)
				prefixes := generatePrefixes(0, 10)
				changed.announcePrefixes(prefixes...)
				r.startRouter()
				waitForValue(t, "the observer's route count", observer.countRoutes, 200_010)
				if changed.setOffline(true); hasNonstopRouting {
					changed.disconnectSession() // It restarts gracefully.
					time.Sleep(500 * time.Millisecond)
				}
				r.waitUntilReady()
				activeName := r.getActiveProcessorName()
				feed.neighbor, changed.neighbor[name] = nil, value
				path, commitResult := r.writeConfig(), make(chan error, 1)
				go func() {
					_, err := r.tryCommand("config", "commit", path)
					commitResult <- err
				}()
				for deadline := time.Now().Add(defaultTimeout); feed.countNotifications() == 0 && time.Now().Before(deadline); {
					time.Sleep(time.Millisecond)
				}
				time.Sleep(killDelay)
				r.killProcesses(activeName)
				if err := <-commitResult; err != nil {
					t.Fatal(err)
				}
				if !pollCondition(15*time.Second, func() bool { return observer.getRoute(prefixes[0]) == nil }) {
					t.Errorf("%v is advertised 15s after the commit and has the FIB port %q, expected a withdrawal", prefixes[0], r.getFIB()[prefixes[0]])
				}
			})
		}
	}
}

func TestCrashDuringCommitResetsUnprotectedSession(t *testing.T) { runCrashBeforeReset(t, 0) }

func TestCrashDuringCommitResetsUnprotectedSessionControl(t *testing.T) {
	runCrashBeforeReset(t, 3*time.Second)
}
