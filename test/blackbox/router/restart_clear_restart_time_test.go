//go:build blackbox

package router

import (
	"testing"
	"time"
)

// checkRestartTimeAfterClear ends the connection of a neighbor with a Restart Time of 3 s, which does not reconnect.
func checkRestartTimeAfterClear(t *testing.T, isCleared bool) {
	r := newRouter(t)
	r.setGracePeriod(120 * time.Second)
	source, observer := r.addSpeaker(64501, speakerOptions{restartTime: 3 * time.Second}), r.addSpeaker(64502, speakerOptions{})
	source.announcePrefixes(generatePrefixes(0, 10)...)
	r.startRouter()
	waitForValue(t, "the observer's route count", observer.countRoutes, 10)
	if source.setOffline(true); isCleared {
		r.runCommand("clear", "bgp", source.link.peerIPv4.String(), "graceful")
	} else {
		source.disconnectSession()
	}
	waitForValue(t, "the observer's route count", observer.countRoutes, 0)
}

func TestRestartTimeAfterGracefulClear(t *testing.T)        { checkRestartTimeAfterClear(t, true) }
func TestRestartTimeAfterGracefulClearControl(t *testing.T) { checkRestartTimeAfterClear(t, false) }
