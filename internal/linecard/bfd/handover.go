package bfd

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"nsfr/internal/platform/monotonic"
)

// EngineState is what the successor of a card needs to continue the sessions of an Engine.
type EngineState struct {
	key discriminatorKey
	// sessions lack their sockets, which package inherit passes.
	sessions []*Session
}

// CheckSettled returns an error while a retired session still signals AdminDown.
func (e *Engine) CheckSettled() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if slices.ContainsFunc(e.sessions, func(s *Session) bool { return s.isRetired }) {
		return errors.New("a removed BFD session still signals AdminDown")
	}
	return nil
}

// Suspend returns a state that no cycle changes until Resume. The cycles only repeat each session's packet, so the
// neighbors notice nothing and their packets wait in the sockets. The caller must not change any session meanwhile.
func (e *Engine) Suspend() *EngineState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSuspended = true
	e.publishSessions()
	return &EngineState{key: e.key, sessions: slices.Clone(e.sessions)}
}

// Resume undoes Suspend, or follows the last Inherit.
func (e *Engine) Resume() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSuspended = false
	e.publishSessions()
}

// repeatPackets is the cycle of a suspended engine. It returns the time of the next.
func repeatPackets(sessions []*Session, now monotonic.Time) (next monotonic.Time) {
	for _, session := range sessions {
		machine := *session.machine
		if session.repeatAt == 0 {
			session.repeatAt = max(session.timer.dueAt, now)
		}
		if interval := machine.GetTransmitInterval(); interval != 0 && !session.applied.isCut {
			if now >= session.repeatAt {
				encoded := machine.BuildPacket().Encode()
				session.sender.Send(encoded[:])
				session.repeatAt = now.Add(applyJitter(interval, machine.parameters.Multiplier, 0))
			}
			next = monotonic.GetEarlierDeadline(next, session.repeatAt)
		}
	}
	return next
}

// Inherit continues the session of state that has discriminator. pathFailed is its SessionConfig.PathFailed.
// No cycle uses it until Resume, which takes time in proportion to all sessions.
// It precedes the first cycle and any AddSession.
func (e *Engine) Inherit(state *EngineState, discriminator uint32, pathFailed *atomic.Bool) (_ *Session, err error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	index := slices.IndexFunc(state.sessions, func(s *Session) bool { return s.published.LocalDiscriminator == discriminator })
	if index < 0 {
		return nil, fmt.Errorf("no inherited BFD session has the discriminator %d", discriminator)
	}
	session := state.sessions[index]
	e.key, session.engine, session.config.PathFailed = state.key, e, pathFailed
	if session.sessionSockets, err = e.openSockets(session.config, discriminator); err != nil {
		return nil, fmt.Errorf("inherit the BFD session from %s to %s: %w", session.config.Local, session.config.Remote, err)
	}
	pathFailed.Store(session.isFlagSet)
	e.sessions = append(e.sessions, session)
	return session, nil
}
