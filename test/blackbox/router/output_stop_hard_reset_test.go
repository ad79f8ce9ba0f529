//go:build blackbox

package router

import (
	"syscall"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkHardResetAtStop stops the router during a table transfer to a neighbor that reads 40 kB/s.
func checkHardResetAtStop(t *testing.T, holdTime time.Duration, password string) {
	const routeCount = 50_000
	r := newRouter(t)
	source := r.addSpeaker(64501, speakerOptions{})
	for index, prefix := range generatePrefixes(0, routeCount) {
		source.announceRoutes(source.buildAttributes(wire.AFIIPv4, uint32(4200000000+index)), prefix)
	}
	reader := r.addSpeaker(64510, speakerOptions{isOffline: true, readBytesPerSecond: 40_000, holdTime: holdTime, password: password})
	if password != "" {
		reader.neighbor["password"] = password
	}
	r.startRouter()
	waitForValue(t, "the FIB size", r.countFIBEntries, routeCount)
	reader.setOffline(false)
	waitUntil(t, defaultTimeout, "500 routes", func() bool { return reader.countRoutes() >= 500 })
	reader.setOffline(true)
	r.stopSupervisor(syscall.SIGTERM)
	waitUntil(t, time.Minute, "the end of the session", func() bool { return !reader.isEstablished() })
	assertEqual(t, "the number of NOTIFICATIONs", reader.countNotifications(), 1)
	assertEqual(t, "the number of retained routes", reader.countRoutes(), 0)
}

func TestHardResetAtStop(t *testing.T)        { checkHardResetAtStop(t, 9*time.Second, "") }
func TestHardResetAtStopControl(t *testing.T) { checkHardResetAtStop(t, 90*time.Second, "") }
