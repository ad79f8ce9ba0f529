package relay

import (
	"io"
	"testing"
	"time"

	"nsfr/internal/chassis/cardlink"
)

func TestConnectionWaitsForALiveSuccessor(t *testing.T) {
	t.Parallel()
	const gracePeriod = 5 * time.Second
	c := newTestCard(t)
	c.relay.SetSuccessorTimeout(gracePeriod)
	neighborEnd, first, inputOffset := c.connectProtected(0)
	c.relay.SetEpoch(firstEpoch, false)
	deadline := time.Now().Add(gracePeriod)
	c.relay.SetCandidate(true)
	time.Sleep(cardlink.ContinuationTimeout * 5 / 4)
	c.relay.SetEpoch(secondEpoch, true)
	c.relay.SetCandidate(false)
	time.Sleep(cardlink.ContinuationTimeout * 5 / 4)
	second := c.adopt(c.requestContinuation(first.Status.ID, inputOffset))
	c.relay.Retain(secondEpoch, nil)
	time.Sleep(time.Until(deadline) + 100*time.Millisecond)
	c.expectRelayed(neighborEnd, second)
}

func TestConnectionEndsIfNoSuccessorContinuesIt(t *testing.T) {
	t.Parallel()
	const gracePeriod, successorLifetime = 4 * time.Second, 1200 * time.Millisecond
	for name, test := range map[string]struct {
		hasGracefulRestart, losesSuccessor bool
		expectedDelay                      time.Duration
		expectedOutput                     string
	}{
		"stuck successor":                         {false, false, gracePeriod, "Cease"},
		"lost successor with graceful restart":    {true, true, gracePeriod, "Cease"},
		"lost successor without graceful restart": {false, true, successorLifetime + cardlink.ContinuationTimeout, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTestCard(t)
			c.relay.SetSuccessorTimeout(gracePeriod)
			neighborEnd, _, _ := c.connectWithParameters(cardlink.SessionParameters{GracefulRestart: test.hasGracefulRestart, ShutdownNotification: []byte("Cease")})
			lossTime := time.Now()
			if c.relay.SetEpoch(secondEpoch, true); test.losesSuccessor {
				time.Sleep(successorLifetime)
				c.relay.SetEpoch(secondEpoch, false)
			}
			output, _ := io.ReadAll(neighborEnd)
			if delay := time.Since(lossTime); string(output) != test.expectedOutput || delay < test.expectedDelay-handoverPollInterval || delay > test.expectedDelay+time.Second {
				t.Errorf("the connection ended with %q after %s, expected %q after %s", output, delay, test.expectedOutput, test.expectedDelay)
			}
		})
	}
}

func TestRetainEndsAConnectionThatItsProcessorHasLostDuringTheHandover(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	c.relay.SetSuccessorTimeout(time.Minute)
	neighborEnd, first, inputOffset := c.connectWithParameters(cardlink.SessionParameters{GracefulRestart: true})
	c.relay.SetEpoch(secondEpoch, true)
	second := c.adopt(c.requestContinuation(first.Status.ID, inputOffset))
	c.expectRelayed(neighborEnd, second)
	time.Sleep(maxRestartDelay)
	c.relay.SetEpoch(secondEpoch, false)
	c.check(second.Close())
	time.Sleep(2 * handoverPollInterval)
	c.relay.SetEpoch(secondEpoch, true)
	c.relay.Retain(secondEpoch, nil)
	c.expectClosed(neighborEnd)
}
