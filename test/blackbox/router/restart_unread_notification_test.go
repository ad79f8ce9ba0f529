//go:build blackbox

package router

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkUnreadNotifications has the neighbors of a paused card send notification, and keep their sockets open.
// With killsActive, the active processor dies before the card resumes.
func checkUnreadNotifications(t *testing.T, options speakerOptions, notification []byte, killsActive bool) {
	const neighborCount = 40
	for _, isNonstop := range []bool{true, false} {
		t.Run(fmt.Sprint("nonstop=", isNonstop), func(t *testing.T) {
			r := newRouter(t)
			r.setGracePeriod(120 * time.Second)
			r.setNonstopRouting(isNonstop)
			for index := range neighborCount {
				s := r.addSpeaker(uint32(64600+index), options)
				s.port["card"], s.neighbor["export"] = 0, "reject"
				s.announcePrefixes(generatePrefixes(index, 1)...)
			}
			r.startRouter()
			waitForValue(t, "the FIB size", r.countFIBEntries, neighborCount)
			r.waitUntilReady()
			activeName := r.getActiveProcessorName()
			r.signalProcess("card-0", syscall.SIGSTOP)
			for _, s := range r.speakers {
				s.setOffline(true)
				s.sendMessage(wire.EncodeMessage(wire.MessageNotification, notification))
			}
			if killsActive {
				r.killProcesses(activeName)
			}
			time.Sleep(400 * time.Millisecond)
			r.signalProcess("card-0", syscall.SIGCONT)
			waitForValue(t, "the FIB size", r.countFIBEntries, 0)
		})
	}
}

func TestHardResetOnPausedCard(t *testing.T) {
	checkUnreadNotifications(t, speakerOptions{}, []byte{6, 9, 6, 2}, true)
}

func TestHardResetOnPausedCardControl(t *testing.T) {
	checkUnreadNotifications(t, speakerOptions{}, []byte{6, 9, 6, 2}, false)
}

func TestUnreadCeaseWithoutGracefulRestart(t *testing.T) {
	checkUnreadNotifications(t, speakerOptions{noGracefulRestart: true}, []byte{6, 2}, true)
}

func TestUnreadCeaseWithoutGracefulRestartControl(t *testing.T) {
	checkUnreadNotifications(t, speakerOptions{noGracefulRestart: true}, []byte{6, 2}, false)
}
