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

// The other cards lose the processor as the pause begins, and this one reads its backlog before it notices.
func TestLossIntervalCoversThePauseAndTheBacklog(t *testing.T) {
	const pauseDuration, backlogDuration = 14 * time.Second, 20 * time.Millisecond
	start := time.Now()
	var pauses pauseTracker
	pauses.update(start)
	total, _ := pauses.update(start.Add(pauseDuration))
	other, end := lossInterval{End: fib.Deadline{Time: start.Add(time.Millisecond)}}, start.Add(pauseDuration+backlogDuration)
	loss, _ := pauses.getLossInterval(end)
	if delay, expected := loss.getDelayAfter(other), end.Sub(other.End.Time); delay != expected {
		t.Errorf("the delay after the other card's loss is %v, expected %v", delay, expected)
	}
	pauses.confirm(total)
	if loss, _ = pauses.getLossInterval(end); loss.PauseDuration != 0 {
		t.Errorf("PauseDuration is %v after the processor has confirmed the pause, expected 0", loss.PauseDuration)
	}
}
