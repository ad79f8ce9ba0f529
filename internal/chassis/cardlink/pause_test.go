package cardlink

import (
	"testing"
	"time"

	"nsfr/internal/chassis/fib"
)

func TestSourceOrderAfterPause(t *testing.T) {
	now := time.Now()
	newSource := func(age, pauseDuration time.Duration) (card source) {
		card.Loss = lossInterval{fib.Deadline{Time: now.Add(-age)}, pauseDuration}
		card.NextDeadline.Time = now.Add(time.Hour - age)
		return card
	}
	paused := newSource(0, 8*time.Second)
	running := newSource(7*time.Second, 0)
	for name, test := range map[string]struct{ other, expected source }{
		"ran during the pause":         {running, running},
		"was cut off before the pause": {newSource(time.Minute, 0), paused},
		"was paused too":               {newSource(time.Millisecond, 8*time.Second), paused},
	} {
		if best := sortSources([]source{paused, test.other})[0]; best.Loss != test.expected.Loss {
			t.Errorf("beside a card that %s, the best source has the loss %v, expected %v", name, best.Loss, test.expected.Loss)
		}
	}
}
