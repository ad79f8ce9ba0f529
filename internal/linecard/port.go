package linecard

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/platform/monotonic"
)

// port is one of the card's own ports with its BFD session.
type port struct {
	cardlink.Port
	// session is nil if the port runs no BFD or its endpoint could not be opened.
	session *bfd.Session
	mode    bfd.Mode
	// pathFailed passes a BFD failure to forwarding within the fast path.
	pathFailed atomic.Bool
	// earlierFailureCount counts the failures of the port's earlier sessions.
	earlierFailureCount uint64
	loggedState         bfd.State
	// changedAt is the session's latest change of state that the API has reported.
	// It is converted once, so that every query returns the same time.
	changedAt          monotonic.Time
	changedAtWallClock time.Time
}

func (p *port) needsBFD() bool {
	return !p.Host && !p.BFD.Disabled
}

// replacePorts makes c.ports match settings. A BFD session continues, with its
// discriminators, unless its endpoints change.
func (c *card) replacePorts(settings *cardlink.Settings) {
	previous := make(map[string]*port, len(c.ports))
	for _, existing := range c.ports {
		previous[existing.Name] = existing
	}
	c.ports = nil
	for _, configured := range settings.Ports {
		if configured.Card != c.slot {
			continue
		}
		current := cmp.Or(previous[configured.Name], &port{loggedState: bfd.Down})
		delete(previous, configured.Name)
		hasMoved := current.BFD.Transport != configured.BFD.Transport
		if current.Port = configured; hasMoved || !current.needsBFD() {
			current.stopSession()
		}
		c.ports = append(c.ports, current)
	}
	for _, removed := range previous {
		removed.stopSession()
	}
}

// configureSessions follows replacePorts, which stops the sessions whose endpoints
// a new one may take over.
func (c *card) configureSessions() (err error) {
	for _, current := range c.ports {
		err = errors.Join(err, c.configureSession(current))
	}
	return err
}

// configureSession starts the port's BFD session or updates its timers.
func (c *card) configureSession(p *port) (err error) {
	parameters := bfd.Parameters{Interval: p.BFD.Interval, Multiplier: p.BFD.Multiplier, ControlPlaneIndependent: true}
	if p.session != nil {
		p.session.SetParameters(parameters)
		return nil
	}
	if !p.needsBFD() || p.Disabled {
		return nil
	}
	p.mode = p.selectMode(c.isOperational(p))
	p.session, err = c.engine.AddSession(bfd.SessionConfig{
		Local: p.BFD.Transport.Local, Remote: p.BFD.Transport.Remote, Parameters: parameters, Mode: p.mode,
		OnChange: func(bfd.Status) { c.wakeup.Notify() }, PathFailed: &p.pathFailed,
	})
	if err != nil {
		return fmt.Errorf("port %s: %w", p.Name, err)
	}
	return nil
}

// isOperational reports whether the card can forward on p, BFD aside.
func (c *card) isOperational(p *port) bool {
	_, isOpen := c.plane.GetPortCounters(p.ID)
	return isOpen && c.availability.isInService()
}

// stopSession signals AdminDown first, so that the neighbor sees no failure.
func (p *port) stopSession() {
	if p.session != nil {
		p.session.SetMode(bfd.Disabled)
		p.session.Close()
		p.earlierFailureCount += p.session.GetStatus().FailureCount
		p.session = nil
	}
}

func (p *port) selectMode(isOperational bool) bfd.Mode {
	switch {
	case p.Disabled:
		return bfd.Disabled
	case isOperational:
		return bfd.Enabled
	default:
		return bfd.ForcedDown
	}
}

// updateState lets BFD signal whether the port is operational, and returns the
// port's resulting state.
func (p *port) updateState(isOperational bool) cardlink.PortState {
	var status bfd.Status
	if p.session != nil {
		if mode := p.selectMode(isOperational); mode != p.mode {
			p.mode = mode
			p.session.SetMode(mode)
		}
		status = p.session.GetStatus()
	}
	return cardlink.PortState{
		Name:            p.Name,
		Down:            !isOperational || status.HasPathFailed(),
		BFDFailed:       status.Failed,
		BFDFailureCount: p.earlierFailureCount + status.FailureCount,
		PeerIndependent: status.RemoteControlPlaneIndependent,
	}
}

func (p *port) logBFDChange(logger *slog.Logger) {
	if p.session == nil {
		return
	}
	if status := p.session.GetStatus(); status.State != p.loggedState && status.State != bfd.Init {
		p.loggedState = status.State
		logger.Info("BFD state changed", "port", p.Name, "state", status.State.String(),
			"diagnostic", status.Diagnostic.String(), "failure_count", status.FailureCount)
	}
}
