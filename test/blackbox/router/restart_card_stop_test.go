//go:build blackbox

package router

import (
	"syscall"
	"testing"
)

// checkCeaseAtStop sends SIGTERM to a neighbor's card, or to the whole router.
func checkCeaseAtStop(t *testing.T, stopsOnlyCard bool) {
	r := newRouter(t)
	neighbor := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	if neighbor.setOffline(true); stopsOnlyCard {
		r.signalProcess("card-0", syscall.SIGTERM)
	} else {
		r.stopSupervisor(syscall.SIGTERM)
	}
	waitForValue(t, "the number of closed sessions", neighbor.countDisconnects, 1)
	assertEqual(t, "the number of NOTIFICATIONs", neighbor.countNotifications(), 1)
}

func TestStoppedCardSendsCease(t *testing.T)        { checkCeaseAtStop(t, true) }
func TestStoppedCardSendsCeaseControl(t *testing.T) { checkCeaseAtStop(t, false) }
