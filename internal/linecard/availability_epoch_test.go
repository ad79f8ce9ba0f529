package linecard

import (
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/monotonic"
)

func TestCardThatWakesInANewEpochStaysInService(t *testing.T) {
	const shortage = 2 * cardlink.CutOffTimeout
	var card availability
	var input availabilityInput
	input.view.Epoch, input.view.ProcessorLiveElsewhere = fabric.Epoch{Counter: 1}, true
	now := monotonic.Time(time.Hour)
	card.update(input, now)

	// The other cards tell it of the successor before it has read that one's heartbeat.
	input.view.Epoch, input.starvedTime, input.ownStarvedTime = fabric.Epoch{Counter: 2, Slot: 1}, shortage, shortage
	card.update(input, now.Add(shortage))
	if !card.isInService() {
		t.Errorf("the card has left service directly after its shortage: %s", card.reason)
	}
	card.update(input, now.Add(shortage+cardlink.CutOffTimeout))
	if card.reason != reasonBehind {
		t.Errorf("the reason is %q after a lasting cut, expected %q", card.reason, reasonBehind)
	}
}
