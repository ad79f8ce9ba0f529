package cardlink

import (
	"testing"
	"time"
)

func TestSuccessorSendsOnlySettingsThatTheCardLacks(t *testing.T) {
	c := newChassis(t)
	var routeIndex uint32
	getSettingsAfterTakeover := func(gracePeriod time.Duration) *Settings {
		programmer, _ := c.takeOver(t.Context(), gracePeriod)
		routeIndex++
		installRoute(programmer, routeIndex) // The batch follows any settings.
		c.waitUntilSynchronized(programmer)
		c.cards[0].mutex.Lock()
		defer c.cards[0].mutex.Unlock()
		return c.cards[0].settings
	}
	if first, second := getSettingsAfterTakeover(time.Hour), getSettingsAfterTakeover(time.Hour); first != second {
		t.Error("the card has decoded equal settings twice")
	}
	if changed := getSettingsAfterTakeover(2 * time.Hour); changed.GracePeriod != 2*time.Hour {
		t.Errorf("the grace period is %v, expected 2h", changed.GracePeriod)
	}
}
