package linecard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/config"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/kernelnet"
	"nsfr/internal/platform/monotonic"
)

// retryInterval separates the attempts to open an endpoint, whose address the
// host may not have yet.
const retryInterval = time.Second

// maxStandbyTimeout bounds how long routing stands still for a processor that lacks
// CPU time, when the other one could only restart the sessions.
const maxStandbyTimeout = 10 * time.Second

// getStandbyTimeout leaves most of the grace period to a restart.
func getStandbyTimeout(settings *cardlink.Settings) time.Duration {
	return min(settings.SuccessorTimeout/4, maxStandbyTimeout)
}

// appliedSettings records the latest attempt to apply settings.
type appliedSettings struct {
	settings *cardlink.Settings
	// links holds the link states of that moment. An endpoint may open after a change.
	links   *map[string]linkState
	devices *kernelnet.Links
	// anchors may be nil.
	anchors *fib.Anchors
	hosts   appliedHosts
	// err names the endpoints that could not be opened. They are due at retryAt.
	err           error
	retryAt       monotonic.Time
	isErrorLogged bool
	// isOutdated is set when a port has learned other endpoints since.
	isOutdated bool
}

func (c *card) runControlLoop(ctx context.Context) {
	if size := c.plane.GetSocketBufferSize(); size < dataplane.SocketBufferSize {
		c.logger.Warn("net.core.rmem_max or net.core.wmem_max caps the socket buffers, so bursts may be dropped",
			"bytes", size, "requested_bytes", dataplane.SocketBufferSize)
	}
	var deadline <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wakeup:
		case <-c.replica.DynamicNextHopsChanged():
		case <-deadline:
		}
		deadline = nil
		if next := c.updateControl(); next != 0 {
			deadline = time.After(next.Sub(monotonic.Now()))
		}
	}
}

// updateControl is one iteration of the control loop. It returns the time of the next, or zero.
func (c *card) updateControl() monotonic.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, settings := monotonic.Now(), c.settings.Load()
	next := c.updateAvailability(settings != nil, now)
	c.applyAttachedHosts(settings)
	next = monotonic.GetEarlierDeadline(next, c.applySettings(settings, now))
	return monotonic.GetEarlierDeadline(next, c.updatePortStates(now))
}

func (c *card) readAvailabilityInput(hasSettings bool) availabilityInput {
	input := availabilityInput{
		view: *c.view.Load(), isReconciled: hasSettings && c.isSynchronized.Load(), isAttached: c.server.IsAttached(), probes: c.plane.GetFabricStatus(),
	}
	input.starvedTime = c.endpoint.GetStarvationClock(input.view.Epoch.Holder())()
	input.ownStarvedTime, input.sequence = c.endpoint.GetStarvationClock(c.endpoint.Self())(), c.server.GetSequence()
	for slot := range c.endpoint.MemberCount() - fabric.ProcessorCount {
		switch member := fabric.CardMember(slot); {
		case slot == c.slot:
		case input.view.Reachable.Contains(member):
			input.liveCards = input.liveCards.With(member)
		default:
			input.silentCards = input.silentCards.With(member)
		}
	}
	return input
}

func (c *card) updateAvailability(hasSettings bool, now monotonic.Time) (next monotonic.Time) {
	input, wasInService := c.readAvailabilityInput(hasSettings), c.availability.isInService()
	c.plane.SetDead(input.silentCards &^ input.view.ReachableByCards)
	c.plane.SetReachable(input.getForwardingCards())
	c.plane.ConfigureProbes(input.getProbeSettings())
	next = c.availability.update(input, now)
	switch isInService := c.availability.isInService(); {
	case isInService && !wasInService:
		c.logger.Info("card is in service")
	case wasInService && !isInService:
		c.logger.Warn("card is out of service and signals BFD Down", "reason", c.availability.reason)
	}
	if cutCards := input.getCutCards(); cutCards != c.cutCards {
		c.cutCards = cutCards
		c.logger.Warn("the set of live cards that do not answer packets has changed", "cards", listSlots(cutCards))
	}
	return next
}

func listSlots(cards fabric.MemberSet) []int {
	slots := []int{}
	for member := range cards.All() {
		slots = append(slots, member.Slot())
	}
	return slots
}

// applySettings opens and closes endpoints if the settings or the links have changed,
// or a retry is due. It returns the time of the next retry, or zero.
func (c *card) applySettings(settings *cardlink.Settings, now monotonic.Time) monotonic.Time {
	previous, links, devices := c.applied, c.links.states.Load(), c.devices.Load()
	anchors := c.getValidAnchors()
	isUnchanged := settings == previous.settings && links == previous.links && devices == previous.devices &&
		anchors == previous.anchors && !previous.isOutdated
	if settings == nil || isUnchanged && (previous.err == nil || now < previous.retryAt) {
		return previous.retryAt
	}
	c.applied = appliedSettings{settings: settings, links: links, devices: devices, anchors: anchors, hosts: previous.hosts}
	if devices != previous.devices {
		c.plane.SetLocalAddresses(devices.LocalAddresses)
	}
	if settings != previous.settings {
		c.links.setPorts(settings, c.slot)
		removeLoopbackAddresses(previous.settings, settings)
	}
	histories := c.collectHistories()
	if replaced := c.listPortsOnReplacedInterfaces(); len(replaced) > 0 {
		reduced := *settings
		reduced.Ports = slices.DeleteFunc(slices.Clone(settings.Ports), func(port cardlink.Port) bool { return replaced[port.Name] })
		_ = c.openEndpoints(&reduced, histories) // The next call reports any error again.
	}
	c.applied.err = c.openEndpoints(settings, histories)
	for _, port := range c.ports {
		if link := (*links)[port.Name]; link.deviceIndex != 0 {
			port.device = link
		}
	}
	if c.applied.err != nil {
		c.applied.retryAt = now.Add(retryInterval)
		c.applied.isErrorLogged = previous.isErrorLogged && settings == previous.settings
		if !c.applied.isErrorLogged && !c.lacksAddress() {
			c.applied.isErrorLogged = true
			c.logger.Error("cannot open all endpoints, retrying", "interval", retryInterval, "error", c.applied.err)
		}
	} else if previous.isErrorLogged {
		c.logger.Info("all endpoints are open")
	}
	return c.applied.retryAt
}

// openEndpoints makes the card's sockets and devices match settings. New BFD sessions continue histories.
func (c *card) openEndpoints(settings *cardlink.Settings, histories map[config.Transport]fib.PathHistory) error {
	c.replacePorts(settings, histories)
	c.relay.SetInputMbps(settings.InputMbps)
	c.relay.SetSuccessorTimeout(settings.SuccessorTimeout)
	c.setStandbyTimeout(getStandbyTimeout(settings))
	return errors.Join(
		c.plane.SetPorts(listForwardingPorts(settings, c.ports, c.slot, c.applied.devices)),
		c.configureSessions(),
		c.configureCircuits(settings),
		c.relay.SetNeighbors(c.applied.listRelayNeighbors(settings, c.slot)),
	)
}

// listPortsOnReplacedInterfaces returns the ports whose link-local sockets are bound
// to an interface that has been deleted and created again.
func (c *card) listPortsOnReplacedInterfaces() map[string]bool {
	names := map[string]bool{}
	for _, port := range c.ports {
		if link := (*c.applied.links)[port.Name]; port.TUN == "" && link.deviceIndex != 0 && link.zone == port.device.zone && link.deviceIndex != port.device.deviceIndex {
			names[port.Name] = true
		}
	}
	return names
}

// updatePortStates passes each port's state to BFD, forwarding and the processor. It
// returns the time at which it must be called again, or zero.
func (c *card) updatePortStates(now monotonic.Time) (next monotonic.Time) {
	states, sessions := make([]cardlink.PortState, len(c.ports)), c.newSessionView()
	updateEchoes := c.newEchoUpdater(now)
	for index, port := range c.ports {
		port.fault = cmp.Or(c.findFault(port), port.findBFDFault())
		port.readPaths()
		next = monotonic.GetEarlierDeadline(next, updateEchoes(port))
		states[index] = port.getState()
	}
	if settings := c.applied.settings; settings != nil {
		c.relay.SetBFDFailureCounts(countBFDFailures(settings, states))
	}
	for index, port := range c.ports {
		next = monotonic.GetEarlierDeadline(next, port.updatePaths(c.availability.isInService(), sessions, now))
		states[index] = port.getState()
		states[index].FailedHosts = c.listFailedHosts(port)
		c.plane.SetPortDown(port.ID, port.getDownFamilies())
	}
	next = monotonic.GetEarlierDeadline(next, c.updateCircuits(states))
	if !slices.Equal(states, c.portStates) {
		c.portStates = states
		c.server.ReportPorts(states)
	}
	// Logging comes last, so that a slow disk does not delay rerouting.
	for _, port := range c.ports {
		port.logChanges(c.logger, c.applied.devices.Devices[port.Ethernet.Device])
		c.circuits.logChange(c.logger, port)
	}
	return next
}
