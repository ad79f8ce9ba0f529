package bfd

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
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

// Suspend calls export while no cycle uses the sessions. Until resume is called, the cycles then only transmit, so the
// neighbors notice nothing and their packets wait in the sockets. The caller must not change any session meanwhile.
func (e *Engine) Suspend(export func(*EngineState)) (resume func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.active.Replace(&sessionSet{})
	export(&EngineState{key: e.key, sessions: e.sessions})
	e.setSuspended(true)
	return func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.setSuspended(false)
	}
}

func (e *Engine) setSuspended(isSuspended bool) {
	e.isSuspended = isSuspended
	e.publishSessions()
}

// Inherit continues the session of state that has discriminator. pathFailed is its SessionConfig.PathFailed.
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
	e.publishSessions()
	return session, nil
}
