package replication

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/processor/rib"
)

// round copies the paths of several neighbors, which share one list of prefixes.
type round struct {
	startTime time.Time
	copier    *rib.Copier
	routes    map[LogID]*rib.Neighbor
	// reportProgress postpones the feed's timeout.
	reportProgress func() error
	// finishCopy reports whether the copy of a log is still valid.
	finishCopy func(LogID) bool

	// mutex guards connections, which is nil once the round has ended.
	mutex       sync.Mutex
	connections map[net.Conn]bool
	writers     sync.WaitGroup
}

// advanceRound gives the standby those of candidates that are due. It leaves the round
// open if the standby postpones some of them.
func (f *feed) advanceRound(candidates []*Log) error {
	logs, descriptions := f.beginCopying(candidates)
	if f.round == nil {
		if len(logs) == 0 {
			return nil
		}
		if err := f.startRound(logs, descriptions); err != nil {
			return err
		}
	}
	if isComplete, err := f.copyPaths(logs, descriptions); err != nil || !isComplete {
		return err
	}
	return f.finishRound()
}

// beginCopying starts the backlog of the candidates that are still due, and that an open round includes.
func (f *feed) beginCopying(candidates []*Log) (logs []*Log, descriptions []Description) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, l := range candidates {
		_, isConfigured := f.sentLayout.Sources[l.head.Neighbor]
		if isConfigured && l.isCopyDue() && f.logs[l.head.Log] == l && (f.round == nil || f.round.routes[l.head.Log] != nil) {
			l.start(stateCopying)
			logs, descriptions = append(logs, l), append(descriptions, l.head)
		}
	}
	return logs, descriptions
}

func (f *feed) startRound(logs []*Log, descriptions []Description) error {
	f.OnCopy.report(true)
	started := &round{
		startTime: time.Now(), routes: map[LogID]*rib.Neighbor{},
		reportProgress: f.extendDeadline, finishCopy: f.finishCopy, connections: map[net.Conn]bool{},
	}
	var neighbors []*rib.Neighbor
	for index, l := range logs {
		started.routes[descriptions[index].Log], neighbors = l.routes, append(neighbors, l.routes)
	}
	started.copier = f.rib.NewCopier(neighbors)
	f.setRound(started)
	if err := cmp.Or(f.extendDeadline(), fabric.WriteFrame(f.writer, frameRoundStart, nil)); err != nil {
		return err
	}
	return started.copier.WritePrefixes(f.writer)
}

// copyPaths reports whether the standby has postponed none of logs.
func (f *feed) copyPaths(logs []*Log, descriptions []Description) (isComplete bool, err error) {
	if err := cmp.Or(f.extendDeadline(), fabric.WriteJSONFrame(f.writer, frameCopy, descriptions)); err != nil {
		return false, err
	}
	err = f.waitForAcknowledgement(func(answer acknowledgement) {
		isComplete = len(answer.Postponed) == 0
		for _, l := range logs {
			if l.state == stateCopying && slices.Contains(answer.Postponed, l.head.Log) {
				l.forget()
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
		for _, l := range f.logs {
			if l.state == stateLoaded {
				l.state, sessionCount = stateHeld, sessionCount+1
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

// finishCopy follows the last path of a copy, after which a record no longer invalidates it.
func (s *Sender) finishCopy(id LogID) (isValid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	l := s.logs[id]
	if l == nil || l.state != stateCopying {
		return false
	}
	l.state = stateLoaded
	return true
}

func (s *Sender) setRound(current *round) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.round = current
}

// writePaths serves one neighbor of r, which may be nil.
func (r *round) writePaths(connection net.Conn, id LogID) error {
	if r == nil || r.routes[id] == nil || !r.addWriter(connection) {
		return fmt.Errorf("log %d is not being copied", id)
	}
	defer r.writers.Done()
	writer := bufio.NewWriter(connection)
	if err := r.copier.WritePaths(r.routes[id], writer); err != nil {
		return err
	}
	if !r.finishCopy(id) {
		return fmt.Errorf("log %d has had a record or an overflow during its copy", id)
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
