package session_test

import (
	"testing"

	"nsfr/internal/wire/route"
)

func TestSweepsOfBothFamiliesAreAnnouncedBeforeTheFirst(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const retainedIPv6 = "retain ipv6 until 120s"
		f.options.Config.Families, f.open.GracefulRestart.Notification = bothFamilies, false
		f.options.AnnounceSweeps = func(families route.FamilySet) { f.record("announce both: %t", families == bothFamilies) }
		f.start()
		f.establish().close()
		f.expectCalls("close", retained, retainedIPv6)
		f.establish().close()
		f.expectCalls("announce both: true", "close", "sweep ipv4", retained, "sweep ipv6", retainedIPv6)
	})
}
