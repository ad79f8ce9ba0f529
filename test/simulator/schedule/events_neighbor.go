package schedule

import (
	"context"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/wire/bgp"
	"nsfr/test/simulator/model"
)

func init() {
	features = append(features, feature{events: []event{
		{name: "restart-neighbor", weight: 6, themes: themeDeadlines, run: onConnectedNeighbor((*neighbor).restart)},
		{name: "reset-neighbor", weight: 2, themes: themeFabric, run: onConnectedNeighbor((*neighbor).reset)},
		{name: "refresh", weight: 2, run: onConnectedNeighbor((*neighbor).refresh)},
		{name: "slow-reader", weight: 3, themes: themeCommits, run: onConnectedNeighbor((*neighbor).readSlowly)},
		{name: "fail-port", weight: 1, run: onConnectedNeighbor((*neighbor).failPort)},
		{name: "clear-neighbor", weight: 1, run: onConnectedNeighbor((*neighbor).clear)},
	}})
}

func onConnectedNeighbor(run func(*neighbor) bool) func(*schedule) bool {
	return func(s *schedule) bool {
		const reconnectionTimeout = 2 * time.Second
		n := s.focus
		if s.drawChance(0.3) || !s.waitUntil(reconnectionTimeout, func() bool { return n.connection != nil }) {
			n = s.drawConnected()
		}
		return n != nil && run(n)
	}
}

// isHeard reports whether the card, and therefore the router, must learn how the neighbor ends the connection now.
func (n *neighbor) isHeard() bool {
	if n.clearTime >= n.changeTime && !n.isSettled(n.clearTime) {
		return false // The router reads nothing after its own NOTIFICATION, which may be on its way.
	}
	return (n.isConfirmed || n.changeTime <= n.detectedTime) && n.connection.IsPeerReading() && !n.mayBeReset() && !n.mayLoseAnchor()
}

// restart closes the connection without a NOTIFICATION. The neighbor may lose its forwarding state.
func (n *neighbor) restart() bool {
	isHeard, isRebooting := n.isHeard(), n.drawChance(0.4)
	n.trace("neighbor %d: restarts, keeps forwarding %t", n.index, !isRebooting)
	n.hasRestarted, n.hasRebooted = true, isRebooting
	n.disconnect(true)
	n.retainRoutes(n.hasGracefulRestart && !isRebooting, false)
	n.isRestartKnown = isHeard && n.takeoverTime <= n.detectedTime && n.isServing()
	if !n.hasGracefulRestart {
		n.flush(isHeard)
	}
	if n.drawChance(0.5) {
		n.churn()
	}
	return true
}

// reset ends the session with a NOTIFICATION that deletes the routes.
func (n *neighbor) reset() bool {
	isHeard, notification := n.isHeard(), bgp.NewNotification(bgp.AdministrativeReset)
	if n.hasNotificationBit {
		notification = notification.WrapInHardReset()
	}
	n.trace("neighbor %d: sends %v", n.index, notification)
	n.finishMessage()
	n.queue(outputItem{data: notification.Append(nil)})
	n.disconnect(true)
	n.retainRoutes(false, false)
	n.flush(isHeard)
	return true
}

// flush follows an end of the session that deletes the neighbor's paths, if the router has heard it.
func (n *neighbor) flush(isHeard bool) {
	if isHeard {
		n.model.Flush(n.index)
	} else {
		n.model.AllowSweep(n.index, 0)
	}
}

func (n *neighbor) refresh() bool {
	family := n.random.IntN(model.FamilyCount)
	n.trace("neighbor %d: requests a refresh of family %d", n.index, family)
	if n.settings.HasFamily(family) {
		n.requestRefresh(family)
	}
	return n.settings.HasFamily(family)
}

func (n *neighbor) readSlowly() bool {
	if n.mayBeReset() {
		return false
	}
	delay, duration := drawOne(n.schedule, 0, n.drawDuration(time.Millisecond, 200*time.Millisecond)), n.drawOutage()
	n.trace("neighbor %d: reads with a delay of %s for %s", n.index, delay, duration)
	n.pauseReading(delay)
	n.repairAfter(duration, n.resumeReading)
	n.churn()
	return true
}

// failPort takes the carrier from both ends of the link.
func (n *neighbor) failPort() bool {
	duration := n.drawOutage()
	n.trace("neighbor %d: link is down for %s", n.index, duration)
	n.allowFlush()
	n.setLinkDown(true)
	n.disconnect(true)
	n.retainRoutes(false, false)
	if n.isLoopback() {
		n.model.HidePaths(n.index)
	} else {
		n.model.Flush(n.index)
	}
	horizon := n.model.GetSettledTime()
	n.repairAfter(duration, func() {
		n.trace("neighbor %d: link is up", n.index)
		n.allowFlush()
		n.model.Revive(n.index)
		if n.isLoopback() {
			n.model.RestoreHiddenPaths(n.index, horizon)
		}
		n.setLinkDown(false)
	})
	return true
}

func (n *neighbor) setLinkDown(isDown bool) {
	n.isLinkDown = isDown
	if n.isLoopback() {
		n.originateLSPs()
	} else if card := n.cards[getCardSlot(n.index)].card; card != nil {
		card.NotifyLinkChange()
	}
}

func (n *neighbor) clear() bool {
	p, mode := n.getActive(), drawOne(n.schedule, api.ClearSoft, api.ClearGraceful, api.ClearHard)
	if p == nil {
		return false
	}
	n.trace("neighbor %d: clear %s", n.index, mode)
	if mode == api.ClearHard || mode == api.ClearGraceful && !n.hasGracefulRestart {
		n.allowFlush()
	} else if mode == api.ClearGraceful {
		n.clearTime = n.getTime()
		n.allowClose()
		n.resumeReading()
	}
	end := n.disturb(0)
	n.start(func() {
		err := n.call(p, func(ctx context.Context, backend api.Backend) error {
			return backend.ClearNeighbor(ctx, getNeighborAddress(n.index, 0), mode)
		})
		n.trace("clear returns %v", err)
		end()
	})
	return true
}
