package liveness

import (
	"testing"
	"time"
)

func TestEveryBeatAllowsMoreThanItsInterval(t *testing.T) {
	if beat := encodeBeat(0); beat != 0 || decodeBeat(beat) != 0 {
		t.Errorf("the last beat is %d, and allows %s", beat, decodeBeat(beat))
	}
	for timeout := 10 * time.Millisecond; timeout < time.Second; timeout += 100 * time.Microsecond {
		if allowed := decodeBeat(encodeBeat(timeout)); allowed <= getBeatInterval(timeout) || allowed > getBeatTimeout(timeout) {
			t.Errorf("a beat allows %s with the silence timeout %s", allowed, timeout)
		}
	}
}
