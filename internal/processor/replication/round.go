package replication

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/processor/rib"
)

// round copies the paths of several sessions, which share one list of prefixes.
type round struct {
	copier *rib.Copier
	routes map[cardlink.ConnectionID]*rib.Neighbor
	// reportProgress postpones the feed's timeout.
	reportProgress func() error
	isCopying      func(cardlink.ConnectionID) bool

	// mutex guards connections, which is nil once the round has ended.
	mutex       sync.Mutex
	connections map[net.Conn]bool
	writers     sync.WaitGroup
}

// copySessions gives the standby the steady sessions that it lacks.
func (f *feed) copySessions() error {
	sessions, descriptions := f.beginCopying(f.listCandidates())
	if len(sessions) == 0 {
		return nil
	}
	startTime := time.Now()
	current := &round{routes: map[cardlink.ConnectionID]*rib.Neighbor{}, reportProgress: f.extendDeadline, isCopying: f.isCopying, connections: map[net.Conn]bool{}}
	var neighbors []*rib.Neighbor
	for _, session := range sessions {
		current.routes[session.ID], neighbors = session.routes, append(neighbors, session.routes)
	}
	current.copier = f.rib.NewCopier(neighbors)
	f.setRound(current)
	defer current.close()
	defer f.setRound(nil)

	if err := cmp.Or(f.extendDeadline(), fabric.WriteJSONFrame(f.writer, frameRound, descriptions)); err != nil {
		return err
	}
	if err := current.copier.WritePrefixes(f.writer); err != nil {
		return err
	}
	return f.waitForAcknowledgement(func() {
		for _, session := range sessions {
			if session.state == stateCopying {
				session.state = stateHeld
			}
		}
		f.logger.Info("sessions copied to the standby", "session_count", len(sessions), "seconds", time.Since(startTime).Seconds())
		f.retentionChanged.Notify()
		f.changed.Notify()
	})
}

func (f *feed) listCandidates() (candidates []*Session) {
	f.mutex.Lock()
	for _, session := range f.sessions {
		// Only the first RecordInput tells the offset at which the handshake has ended.
		if session.state == stateAbsent && session.Input.Offset > 0 && !session.isTransferring() && !time.Now().Before(session.retryTime) {
			candidates = append(candidates, session)
		}
	}
	f.mutex.Unlock()
	return slices.DeleteFunc(candidates, func(session *Session) bool { return !session.isSteady() })
}

// beginCopying starts to record the input of the candidates that are still
// established. It returns none while the standby must first get a drop or a layout.
func (f *feed) beginCopying(candidates []*Session) (sessions []*Session, descriptions []Description) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.dropped) > 0 || f.layout != f.sentLayout {
		return nil, nil
	}
	for _, session := range candidates {
		if _, isConfigured := f.layout.Sources[session.Neighbor]; isConfigured && f.sessions[session.ID] == session {
			session.state, session.acknowledged = stateCopying, session.Input
			sessions, descriptions = append(sessions, session), append(descriptions, session.Description)
			f.retentionChanged.Notify()
		}
	}
	return sessions, descriptions
}

func (s *Sender) isCopying(id cardlink.ConnectionID) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions[id] != nil && s.sessions[id].state == stateCopying
}

func (s *Sender) setRound(current *round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.round = current
	s.isIdle.Store(current == nil)
	s.idleChanged.Notify()
}

// WaitForCopyState returns once sessions are being copied to a standby or, for
// isFinished, once they have been. It fails when the epoch ends. Calls must not overlap.
func (s *Sender) WaitForCopyState(isFinished bool) error {
	for s.isIdle.Load() != isFinished && s.ctx.Err() == nil {
		select {
		case <-s.idleChanged:
		case <-s.ctx.Done():
		}
	}
	return s.ctx.Err()
}

// writePaths serves one session of r, which may be nil.
func (r *round) writePaths(connection net.Conn, id cardlink.ConnectionID) error {
	if r == nil || r.routes[id] == nil || !r.addWriter(connection) {
		return fmt.Errorf("connection %d is not being copied", id)
	}
	defer r.writers.Done()
	writer := bufio.NewWriter(connection)
	if err := r.copier.WritePaths(r.routes[id], writer); err != nil {
		return err
	}
	// The routes of a session that has ended may have been flushed during the copy.
	if !r.isCopying(id) {
		return fmt.Errorf("connection %d has ended", id)
	}
	return cmp.Or(fabric.WriteJSONFrame(writer, frameAcknowledgement, acknowledgement{}), writer.Flush(), r.reportProgress())
}

func (r *round) addWriter(connection net.Conn) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connections == nil {
		return false
	}
	r.connections[connection] = true
	r.writers.Add(1)
	return true
}

func (r *round) close() {
	r.mutex.Lock()
	for connection := range r.connections {
		_ = connection.SetDeadline(time.Now()) // It fails for those that have finished.
	}
	r.connections = nil
	r.mutex.Unlock()
	r.writers.Wait()
	r.copier.Close()
}
