package emulator

import (
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// This file holds the session transitions and the helper procedures of RFC 4724
// section 4.2. Every function but establish requires Speaker.mutex.

// establish makes current the session and starts its writer.
func (s *Speaker) establish(current *connection) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := current.context.Err(); err != nil {
		return err
	}
	if s.session != nil {
		s.endSession(s.session, ReasonReplaced, true)
	}
	s.session, s.confirming = current, nil
	s.isUp, s.isRestarting = true, false
	s.sessionCount++
	current.establishedAt = time.Now()
	s.logEvent(Event{Kind: SessionEstablished, Open: getOpenFlags(&current.peerOpen)})
	for _, family := range route.Families {
		isPreserved := current.families[family] && current.peerOpen.GracefulRestart.Forwarding[family]
		if s.staleTimers[family] != nil && !isPreserved {
			s.sweep(family, ReasonNoForwarding)
		}
	}
	s.updateWatch()
	s.goroutines.Go(s.newWriter(current).run)
	return nil
}

func (s *Speaker) endByNotification(ended *connection, kind EventKind, notification *bgp.Notification, reason Reason) {
	code := notification.Code
	event := Event{Kind: kind, Code: uint8(code >> 8), Subcode: uint8(code)}
	if code == bgp.HardReset {
		event.ResetCause = new(notification.GetResetCause())
	}
	s.logEvent(event)
	s.endSession(ended, reason, ended.hasNotificationBit() && code != bgp.HardReset)
}

// endSession does nothing unless ended is the established connection.
func (s *Speaker) endSession(ended *connection, reason Reason, isGraceful bool) {
	if s.session != ended {
		return
	}
	s.detachSession(reason)
	restart := ended.peerOpen.GracefulRestart
	if !isGraceful || !ended.localOpen.GracefulRestart.Present || restart.Families == (route.FamilySet{}) {
		s.flush(reason)
		return
	}
	for _, family := range route.Families {
		switch {
		case !ended.families[family]:
		case !restart.Families[family]:
			s.received.markStale(family)
			s.sweep(family, reason)
		default:
			if s.staleTimers[family] != nil && !ended.hasNotificationBit() {
				s.deleteStale(family, ReasonSecondLoss)
			}
			s.retain(family, restart.RestartTime)
		}
	}
}

func (s *Speaker) detachSession(reason Reason) {
	s.session.cancel()
	s.session, s.lostAt = nil, time.Now()
	unfinished := s.announced.detach()
	s.updateWatch()
	s.logEvent(Event{Kind: ConnectionLost, Reason: reason, Transfers: unfinished})
}

// retain marks the routes of family stale. A running deadline is not extended.
func (s *Speaker) retain(family route.Family, restartTime time.Duration) {
	if s.staleTimers[family] == nil {
		started := &staleTimer{deadline: s.lostAt.Add(restartTime)}
		started.timer = time.AfterFunc(restartTime, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if s.staleTimers[family] == started {
				s.expire(family)
			}
		})
		s.staleTimers[family] = started
	}
	s.received.markStale(family)
	deadline := s.staleTimers[family].deadline.UnixNano()
	s.logEvent(Event{Kind: RoutesRetained, Family: family, Deadline: deadline, Count: s.received.countRoutes(family)})
}

type staleTimer struct {
	deadline time.Time
	timer    *time.Timer
}

func (s *Speaker) stopStaleTimer(family route.Family) {
	if running := s.staleTimers[family]; running != nil {
		running.timer.Stop()
		s.staleTimers[family] = nil
	}
}

func (s *Speaker) expire(family route.Family) {
	s.sweep(family, ReasonDeadline)
	if s.session == nil && s.staleTimers == [route.FamilyCount]*staleTimer{} {
		s.declareDown(ReasonDeadline)
	}
}

func (s *Speaker) handleEndOfRIB(family route.Family) {
	session := s.session
	if session.endOfRIBReceived[family] || !session.families[family] {
		return
	}
	if s.received.hasStale[family] {
		s.sweep(family, ReasonEndOfRIB)
	}
	s.received.isComplete[family], session.endOfRIBReceived[family] = true, true
	now := time.Now()
	if session.endOfRIBReceived == session.families {
		session.endOfRIBReceivedAt = now
	}
	s.logEvent(Event{Time: now.UnixNano(), Kind: EndOfRIBReceived, Family: family, Count: s.received.countRoutes(family)})
}

// sweep ends the retention of family.
func (s *Speaker) sweep(family route.Family, reason Reason) {
	s.stopStaleTimer(family)
	s.deleteStale(family, reason)
}

func (s *Speaker) deleteStale(family route.Family, reason Reason) {
	now := time.Now()
	s.logEvent(Event{Time: now.UnixNano(), Kind: RoutesSwept, Family: family, Reason: reason, Count: s.received.sweep(family, now)})
}

// flush deletes all routes and takes the session down.
func (s *Speaker) flush(reason Reason) {
	if !s.isUp {
		return
	}
	for _, family := range route.Families {
		if s.config.NextHops[family].IsValid() {
			s.received.markStale(family)
			s.sweep(family, reason)
		}
	}
	s.declareDown(reason)
}

func (s *Speaker) declareDown(reason Reason) {
	s.isUp = false
	s.flapCount++
	s.logEvent(Event{Kind: SessionDown, Reason: reason})
}
