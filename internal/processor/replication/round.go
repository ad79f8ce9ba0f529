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
	"nsfr/internal/wire/route"
)

// round copies the paths of several sessions, which share one list of prefixes.
type round struct {
	startTime time.Time
	copier    *rib.Copier
	routes    map[cardlink.ConnectionID]*rib.Neighbor
	// reportProgress postpones the feed's timeout.
	reportProgress func() error
	isCopying      func(cardlink.ConnectionID) bool

	// mutex guards connections, which is nil once the round has ended.
	mutex       sync.Mutex
	connections map[net.Conn]bool
	writers     sync.WaitGroup
}

// advanceRound gives the standby those of candidates that are due. It leaves the round
// open if the standby postpones some of them.
func (f *feed) advanceRound(candidates []*Session) error {
	candidates = slices.DeleteFunc(candidates, func(session *Session) bool {
		return f.round != nil && f.round.routes[session.ID] == nil
	})
	sessions, descriptions := f.beginCopying(candidates)
	if f.round == nil {
		if len(sessions) == 0 {
			return nil
		}
		if err := f.startRound(sessions); err != nil {
			return err
		}
	}
	if isComplete, err := f.copySessions(sessions, descriptions); err != nil || !isComplete {
		return err
	}
	return f.finishRound()
}

// beginCopying starts to record the input of the candidates that are due and still registered.
func (f *feed) beginCopying(candidates []*Session) (sessions []*Session, descriptions []Description) {
	routeStates, awaited := make([]RouteState, len(candidates)), make([]route.FamilySet, len(candidates))
	for index, session := range candidates {
		routeStates[index], awaited[index] = session.getRouteState()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for index, session := range candidates {
		_, isConfigured := f.sentLayout.Sources[session.Neighbor]
		switch phase, isDue := session.choosePhase(routeStates[index], awaited[index]); {
		case !isDue || !isConfigured || f.sessions[session.ID] != session || slices.Contains(f.dropped, session.ID):
		case session.state != stateAbsent:
			session.release() // The copy follows the batch with this drop.
		default:
			session.state, session.Phase, session.acknowledged = stateCopying, phase, session.Input
			session.HasUnmarkedStalePaths = awaited[index]
			sessions, descriptions = append(sessions, session), append(descriptions, session.Description)
			f.retentionChanged.Notify()
		}
	}
	return sessions, descriptions
}

func (f *feed) startRound(sessions []*Session) error {
	f.OnCopy.report(true)
	started := &round{
		startTime: time.Now(), routes: map[cardlink.ConnectionID]*rib.Neighbor{},
		reportProgress: f.extendDeadline, isCopying: f.isCopying, connections: map[net.Conn]bool{},
	}
	var neighbors []*rib.Neighbor
	for _, session := range sessions {
		started.routes[session.ID], neighbors = session.routes, append(neighbors, session.routes)
	}
	started.copier = f.rib.NewCopier(neighbors)
	f.setRound(started)
	if err := cmp.Or(f.extendDeadline(), fabric.WriteFrame(f.writer, frameRoundStart, nil)); err != nil {
		return err
	}
	return started.copier.WritePrefixes(f.writer)
}

// copySessions reports whether the standby has postponed none of sessions.
func (f *feed) copySessions(sessions []*Session, descriptions []Description) (isComplete bool, err error) {
	if err := cmp.Or(f.extendDeadline(), fabric.WriteJSONFrame(f.writer, frameCopy, descriptions)); err != nil {
		return false, err
	}
	err = f.waitForAcknowledgement(func(answer acknowledgement) {
		isComplete = len(answer.Postponed) == 0
		for _, session := range sessions {
			if session.state == stateCopying && slices.Contains(answer.Postponed, session.ID) {
				session.forget()
				session.dropReason = loadingReason
			} else if session.state == stateCopying {
				session.state, session.earlierOffset = stateLoaded, 0
			}
		}
	})
	return isComplete, err
}

func (f *feed) finishRound() error {
	defer f.closeRound()
	if err := cmp.Or(f.extendDeadline(), fabric.WriteFrame(f.writer, frameRoundEnd, nil)); err != nil {
		return err
	}
	return f.waitForAcknowledgement(func(acknowledgement) {
		sessionCount := 0
		for _, session := range f.sessions {
			if session.state == stateLoaded {
				session.state, sessionCount = stateHeld, sessionCount+1
			}
		}
		f.logger.Info("sessions copied to the standby", "session_count", sessionCount, "seconds", time.Since(f.round.startTime).Seconds())
		f.retentionChanged.Notify()
		f.changed.Notify()
	})
}

func (f *feed) closeRound() {
	if current := f.round; current != nil {
		f.setRound(nil)
		current.close()
	}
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
