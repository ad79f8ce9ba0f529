package linecard

import (
	"context"
	"errors"
	"slices"
	"time"

	"nsfr/internal/chassis/cardlink"
)

// retryInterval separates the attempts to open an endpoint, whose address the
// host may not have yet.
const retryInterval = time.Second

// appliedSettings records the latest attempt to apply settings.
type appliedSettings struct {
	settings *cardlink.Settings
	// err names the endpoints that could not be opened. They are due at retryAt.
	err     error
	retryAt time.Time
}

func (c *card) runControlLoop(ctx context.Context) {
	var deadline, retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wakeup:
		case <-deadline:
		case <-retry:
		}
		c.mutex.Lock()
		now, settings := time.Now(), c.settings.Load()
		c.plane.SetReachable(c.view.Load().Reachable)
		deadline = startTimer(c.updateAvailability(settings != nil, now))
		retry = startTimer(c.applySettings(settings, now))
		c.updatePortStates()
		c.mutex.Unlock()
	}
}

// startTimer returns a channel that receives at deadline, or nil for the zero time.
func startTimer(deadline time.Time) <-chan time.Time {
	if deadline.IsZero() {
		return nil
	}
	return time.After(time.Until(deadline))
}

func (c *card) updateAvailability(hasSettings bool, now time.Time) (deadline time.Time) {
	wasInService := c.availability.isInService()
	deadline = c.availability.update(*c.view.Load(), hasSettings && c.isSynchronized.Load(), now)
	switch isInService := c.availability.isInService(); {
	case isInService && !wasInService:
		c.logger.Info("card is in service")
	case wasInService && !isInService:
		c.logger.Warn("card is out of service and signals BFD Down", "reason", c.availability.reason)
	}
	return deadline
}

// applySettings opens and closes endpoints if settings are new or a retry is
// due. It returns the time of the next retry, or the zero time.
func (c *card) applySettings(settings *cardlink.Settings, now time.Time) time.Time {
	isNew := settings != c.applied.settings
	if !isNew && (c.applied.err == nil || now.Before(c.applied.retryAt)) {
		return c.applied.retryAt
	}
	c.replacePorts(settings)
	c.relay.SetInputMbps(settings.InputMbps)
	c.applied = appliedSettings{settings: settings, err: errors.Join(
		c.plane.SetPorts(listForwardingPorts(settings, c.ports)),
		c.configureSessions(),
		c.relay.SetNeighbors(listRelayNeighbors(settings, c.slot)),
	)}
	if c.applied.err != nil {
		c.applied.retryAt = now.Add(retryInterval)
		if isNew {
			c.logger.Error("cannot open all endpoints, retrying", "interval", retryInterval, "error", c.applied.err)
		}
	} else if !isNew {
		c.logger.Info("all endpoints are open")
	}
	return c.applied.retryAt
}

// updatePortStates passes each port's state to BFD, forwarding and the processor.
func (c *card) updatePortStates() {
	states := make([]cardlink.PortState, len(c.ports))
	for index, port := range c.ports {
		isOperational := c.isOperational(port)
		states[index] = port.updateState(isOperational)
		c.plane.SetPortDown(port.ID, !isOperational)
	}
	if !slices.Equal(states, c.portStates) {
		c.portStates = states
		c.server.ReportPorts(states)
	}
	// Logging comes last, so that a slow disk does not delay rerouting.
	for _, port := range c.ports {
		port.logBFDChange(c.logger)
	}
}
