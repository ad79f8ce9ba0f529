package linecard

import (
	"sync"
	"time"

	"nsfr/internal/linecard/bfd"
	"nsfr/internal/linecard/dataplane"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/wire/route"
)

// Without the neighbor's C bit, a BFD failure may only mean that its control plane restarts, or that it has stopped
// BFD because this router has closed the BGP connection. Echo packets show whether it still forwards (journal/echo.md).
//
// Invariant: such a failure takes a path down by itself exactly if echoes returned until shortly
// before it, and have since stopped. Otherwise the BGP session decides (RFC 5882 section 4.3.2).
const (
	// echoInterval applies during a failure. While BFD is Up it is idleEchoInterval, except for the retries
	// after a loss, which back off from echoInterval. Both are aligned to the clock, so that all ports share a wakeup.
	echoInterval     = 100 * time.Millisecond
	idleEchoInterval = 5 * time.Second
	// maxLostEchoCount consecutive losses, and one more for each echoInterval of the round trip, confirm a failure.
	// They are counted, not timed, so a card that lacks CPU time confirms nothing.
	maxLostEchoCount = 14
	// echoLifetime is how long, beyond BFD's detection time, a returned echo shows that the neighbor forwards them.
	echoLifetime = 2 * idleEchoInterval
)

type echoPhase uint8

const (
	// echoOff sends nothing: the session cannot fail in that way, or the loss of echoes would show nothing.
	echoOff echoPhase = iota
	// echoLearning finds out, while BFD is Up, whether the neighbor forwards echoes.
	echoLearning
	// echoChecking lasts for a failure while echoes return, and echoLost for the rest of it.
	echoChecking
	echoLost
)

// echoEvent is the input of an echoMonitor.
type echoEvent struct {
	status bfd.Status
	// isPathDown is set while the path is out of use anyway.
	isPathDown bool
	// getReturn and countOverflowDrops call the methods of dataplane.Plane, only when an echo may be due.
	getReturn          func() dataplane.EchoReturn
	countOverflowDrops func() uint64
}

// echoMonitor decides when a path sends an echo packet, and whether their loss confirms a BFD failure. It is a pure state machine.
type echoMonitor struct {
	phase    echoPhase
	nextTime monotonic.Time
	// minSendTime is the earliest EchoReturn.SendTime that was recent when BFD was last seen Up.
	minSendTime monotonic.Time
	// returned and overflowDropCount are the values at the latest round. lostCount counts the rounds since returned has changed.
	returned          dataplane.EchoReturn
	overflowDropCount uint64
	lostCount         int
}

// update reports whether an echo packet is due. It must be called again at m.nextTime, unless that is zero.
func (m *echoMonitor) update(event echoEvent, now monotonic.Time) (isDue bool) {
	if phase := m.selectPhase(event); phase != m.phase {
		*m = echoMonitor{phase: phase, returned: event.getReturn()}
	}
	if m.phase == echoLearning {
		m.minSendTime = now.Add(-echoLifetime - event.status.DetectionTime)
	}
	if m.phase == echoOff || m.phase == echoLost || now < m.nextTime {
		return false
	}
	returned, interval := event.getReturn(), echoInterval
	hasReturned := returned.SendTime != m.returned.SendTime
	if hasReturned {
		m.returned, m.lostCount = returned, 0
	}
	switch {
	case m.phase == echoLearning && hasReturned:
		interval = idleEchoInterval
	case m.phase == echoLearning:
		interval = min(echoInterval<<m.lostCount, idleEchoInterval)
		if interval < idleEchoInterval {
			m.lostCount++
		}
	default:
		if count := event.countOverflowDrops(); count != m.overflowDropCount {
			m.overflowDropCount, m.lostCount = count, 0 // This card may have dropped the echoes itself.
		}
		if m.lostCount >= maxLostEchoCount+int(returned.RoundTrip/echoInterval) {
			*m = echoMonitor{phase: echoLost}
			return false
		}
		m.lostCount++
	}
	m.nextTime = now.Add(interval - time.Duration(now)%interval)
	return true
}

func (m *echoMonitor) selectPhase(event echoEvent) echoPhase {
	switch status := event.status; {
	case status.State == bfd.Up && !status.RemoteControlPlaneIndependent:
		return echoLearning
	case status.Failed && m.phase == echoLost:
		return echoLost
	case !status.Failed || status.ExcludesRestart() || event.isPathDown:
		return echoOff
	case m.phase == echoLearning:
		if sendTime := event.getReturn().SendTime; sendTime == 0 || sendTime < m.minSendTime {
			return echoOff
		}
		return echoChecking
	default:
		return m.phase
	}
}

// newEchoUpdater returns a function that follows port.readPaths. It sends the port's echo packets and applies their
// loss to the status of its paths. It returns the time at which it must be called again, or zero.
func (c *card) newEchoUpdater(now monotonic.Time) func(*port) monotonic.Time {
	countOverflowDrops := sync.OnceValue(c.plane.CountOverflowDrops)
	return func(p *port) (next monotonic.Time) {
		for _, family := range route.Families {
			current, local := &p.paths[family], p.GetLinkAddress(family).Address
			if !local.IsGlobalUnicast() { // No router forwards a packet to a link-local address.
				continue
			}
			event := echoEvent{
				status: current.status, isPathDown: current.damper.isDown, countOverflowDrops: countOverflowDrops,
				getReturn: func() dataplane.EchoReturn { return c.plane.GetEchoReturn(p.ID, family) },
			}
			if current.echo.update(event, now) {
				c.plane.SendEcho(p.ID, local)
			}
			if current.echo.phase == echoLost {
				current.status.IsFailureConfirmed = true
			}
			next = monotonic.GetEarlierDeadline(next, current.echo.nextTime)
		}
		return next
	}
}
