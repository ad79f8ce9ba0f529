package linecard

import (
	"sync/atomic"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/linecard/relay"
)

// processorProbeTimeout is also the interval of the probes.
const processorProbeTimeout = 200 * time.Millisecond

// processorProbe tells a cut from a processor that lacks the CPU time to reconnect after one.
type processorProbe struct {
	isRunning, isAnswered atomic.Bool
}

// probeProcessor starts the next probe if input needs one. Its end wakes the control loop.
func (c *card) probeProcessor(input availabilityInput) {
	probe := &c.processorProbe
	if !input.isBehindOtherCards() {
		probe.isAnswered.Store(false)
		return
	}
	if probe.isRunning.Swap(true) {
		return
	}
	transport := config.Transport{Local: c.endpoint.GetAddress(c.endpoint.Self()), Remote: c.endpoint.GetAddress(input.view.Epoch.Holder())}
	go func() {
		probe.isAnswered.Store(relay.IsListenerReachable(transport, processorProbeTimeout))
		probe.isRunning.Store(false)
		c.wakeup.Notify()
	}()
}
