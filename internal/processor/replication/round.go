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

// A round stays open for up to maxRoundExtension for the logs that a record has kept from it. They would otherwise be
// unprotected until the standby has selected its paths, and those of a second round.
const maxRoundExtension = time.Second

// round copies the paths of several neighbors, which share one list of prefixes.
type round struct {
	startTime time.Time
	copier    *rib.Copier
	// completionTime is zero until the standby has first postponed no copy.
	completionTime time.Time
	// reportProgress postpones the feed's timeout.
	reportProgress func() error
	// finishCopy reports whether the copy of a log is still valid.
	finishCopy func(LogID) bool

	// mutex guards routes, and connections, which is nil once the round has ended.
	mutex       sync.Mutex
	routes      map[LogID]*rib.Neighbor
	connections map[net.Conn]bool
	writers     sync.WaitGroup
}

// advanceRound gives the standby those of candidates that are due. It leaves the round
// open if the standby postpones some of them, or another one is about to be due.
func (f *feed) advanceRound(candidates []*Log) error {
	logs, descriptions := f.beginCopying(candidates)
	switch {
	case f.round != nil:
		f.round.addLogs(logs, descriptions)
	case len(logs) == 0:
		return nil
	default:
		if err := f.startRound(logs, descriptions); err != nil {
			return err
		}
	}
	if isComplete, err := f.copyPaths(logs, descriptions); err != nil || !isComplete || f.extendRound() {
		return err
	}
	return f.finishRound()
}

// extendRound reports whether the round waits for another log.
func (f *feed) extendRound() bool {
	if f.round.completionTime.IsZero() {
		f.round.completionTime = time.Now()
	}
	return f.expectsCopy() && time.Since(f.round.completionTime) < maxRoundExtension
}

// expectsCopy reports whether the copy of a log is due, or waits only for one of its records.
func (s *Sender) expectsCopy() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, l := range s.logs {
		isAboutToBeDue := l.applyingCount > 0 || l.installedCount < l.head.RecordCount || l.isCopyDue()
		if isAboutToBeDue && l.state == stateAbsent && l.dropReason == "" && l.routeState != RoutesIncomplete {
			return true
		}
	}
	return false
}

func (r *round) addLogs(logs []*Log, descriptions []Description) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, l := range logs {
		r.routes[descriptions[index].Log] = l.routes
	}
}

// beginCopying starts the backlog of the candidates that are still due. A record
// invalidates a copy that has not finished, so the logs that have had the most come first.
func (f *feed) beginCopying(candidates []*Log) (logs []*Log, descriptions []Description) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	slices.SortStableFunc(candidates, func(a, b *Log) int { return cmp.Compare(b.head.RecordCount, a.head.RecordCount) })
	for _, l := range candidates {
		_, isConfigured := f.sentLayout.Sources[l.head.Neighbor]
		if isConfigured && l.isCopyDue() && f.logs[l.head.Log] == l {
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
	for _, l := range logs {
		neighbors = append(neighbors, l.routes)
	}
	started.addLogs(logs, descriptions)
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
			} else if l.state == stateHeld {
				// A record has ended the copy and the paths, and the log has started again without any.
				delete(answer.Failures, l.head.Log)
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
	s.progressTime = time.Now()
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
	routes := r.addWriter(connection, id)
	if routes == nil {
		return fmt.Errorf("log %d is not being copied", id)
	}
	defer r.writers.Done()
	writer := bufio.NewWriter(connection)
	if err := r.copier.WritePaths(routes, writer); err != nil {
		return err
	}
	if !r.finishCopy(id) {
		return fmt.Errorf("log %d has had a record or an overflow during its copy", id)
	}
	return cmp.Or(fabric.WriteJSONFrame(writer, frameAcknowledgement, acknowledgement{}), writer.Flush(), r.reportProgress())
}

// addWriter returns nil unless the log id is part of r, which may be nil or have ended.
func (r *round) addWriter(connection net.Conn, id LogID) *rib.Neighbor {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connections == nil || r.routes[id] == nil {
		return nil
	}
	r.connections[connection] = true
	r.writers.Add(1)
	return r.routes[id]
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
