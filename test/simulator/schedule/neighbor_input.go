package schedule

import (
	"encoding/binary"
	"math"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
	"nsfr/test/simulator/model"
)

// receivedRoute is what a neighbor holds for one prefix.
type receivedRoute struct {
	model.Route
	cursor model.Cursor
	// isStale is set from the end of a connection until the route is resent.
	isStale bool
	// refreshTime is that of a ROUTE-REFRESH that the router has yet to answer for this prefix, or 0.
	refreshTime model.Time
	wasReceived bool
}

// receiver is the side of a neighbor that checks what the router sends.
type receiver struct {
	routes      []receivedRoute
	hasEndOfRIB [model.FamilyCount]bool
	// isHelping is set while the neighbor retains routes because the router has closed the connection.
	isHelping bool
	// retentionEnd is when the neighbor's own timer deletes the stale routes.
	retentionEnd model.Time
	// backlogTime is the settled time at which the neighbor began to read slowly, and backlogEnd when it stopped.
	backlogTime, backlogEnd model.Time
}

// getReadTime returns the time before which the neighbor has read everything.
func (n *neighbor) getReadTime() model.Time {
	if n.isSettled(n.backlogEnd) {
		return n.model.GetSettledTime()
	}
	return n.backlogTime
}

// pauseReading makes the neighbor read one message in each delay, or nothing if that is 0.
func (n *neighbor) pauseReading(delay time.Duration) {
	n.backlogTime, n.backlogEnd = min(n.getReadTime(), n.model.GetAdvertisedTime()), math.MaxInt64
	n.readDelay = delay
	n.isReadPaused.Store(delay == 0)
}

func (n *neighbor) resumeReading() {
	n.backlogEnd, n.readDelay = min(n.backlogEnd, n.getTime()+n.readDelay), 0
	n.isReadPaused.Store(false)
	if n.socket != nil {
		n.socket.Wake()
	}
}

// retainRoutes follows the end of a connection.
func (n *neighbor) retainRoutes(isRetained, isHelping bool) {
	for prefix := range n.routes {
		r := &n.routes[prefix]
		if !isRetained || r.isStale && !n.hasNotificationBit {
			r.Route = model.Route{}
		}
		r.isStale, r.refreshTime = r.Version != 0, 0
	}
	n.isHelping, n.retentionEnd = isHelping, n.getTime()+n.gracePeriod
}

func (n *neighbor) hasRoutes() bool {
	return slices.ContainsFunc(n.routes, func(r receivedRoute) bool { return r.Version != 0 })
}

// receiveOpen deletes the stale routes of a family for which the router has lost its forwarding state.
func (n *neighbor) receiveOpen(open *bgp.Open) {
	n.expireRoutes()
	mustRetain := n.isHelping && !n.mayBeReset() && n.getTime() < n.model.GetEarliestDeadline(n.index) &&
		n.model.GetFlushTime(n.index) < n.retentionEnd-n.gracePeriod
	for prefix := range n.routes {
		r, family := &n.routes[prefix], model.GetFamily(prefix)
		if !r.isStale || n.settings.HasFamily(family) && (!n.isHelping || open.GracefulRestart.Forwarding[family]) {
			continue
		}
		if mustRetain {
			n.report("forwarding-bit", "the OPEN for neighbor %d makes it delete the routes of family %d", n.index, family)
		}
		r.Route, r.isStale = model.Route{}, false
	}
}

func (n *neighbor) expireRoutes() {
	if n.getTime() >= n.retentionEnd {
		n.retainRoutes(false, false)
	}
}

func (n *neighbor) receiveUpdate(message []byte) {
	n.isConfirmed = true
	if family, isMarker := bgp.ParseEndOfRIB(message); isMarker {
		n.receiveEndOfRIB(int(family))
		return
	}
	var update bgp.Update
	if err := (&bgp.Parser{FourByteAS: true}).ParseUpdate(message, &update); err != nil {
		n.report("protocol", "neighbor %d cannot parse the UPDATE %x: %v", n.index, message, err)
		return
	}
	for _, prefix := range n.decodePrefixes(update.Withdrawn, true) {
		n.receiveWithdrawal(prefix)
	}
	announced := model.Route{ExportTag: uint16(update.Attributes.MED)}
	for community := range slices.Chunk(update.Attributes.Communities, 4) {
		switch value := binary.BigEndian.Uint16(community[2:]); binary.BigEndian.Uint16(community) {
		case sourceCommunity:
			announced.Source = int(value)
		case versionCommunity:
			announced.Version = value
		case tagCommunity:
			announced.ImportTag = value
		}
	}
	for _, prefix := range n.decodePrefixes(update.Announced, false) {
		n.trace("  neighbor %d receives %d: %+v", n.index, prefix, announced)
		n.storeRoute(prefix, announced, "unexplained-route")
		n.routes[prefix].wasReceived = true
	}
}

func (n *neighbor) decodePrefixes(sections [2]bgp.Routes, isWithdrawal bool) (indexes []int) {
	for _, section := range sections {
		decoded, err := bgp.DecodePrefixes(nil, section.Family, section.NLRI)
		if err != nil {
			n.report("protocol", "neighbor %d cannot decode the NLRI %x: %v", n.index, section.NLRI, err)
		}
		for _, prefix := range decoded {
			if index := findPrefixIndex(prefix); index >= 0 && n.settings.HasFamily(int(prefix.Family)) {
				indexes = append(indexes, index)
			} else if !isWithdrawal || n.epoch.Counter == 1 || !n.isRouterLoopback(netip.MustParsePrefix(prefix.String())) {
				n.report("foreign-prefix", "neighbor %d is sent an UPDATE for %s, which no revision exports to it", n.index, prefix)
			}
		}
	}
	return indexes
}

func (n *neighbor) receiveWithdrawal(prefix int) {
	n.trace("  neighbor %d receives the withdrawal of %d", n.index, prefix)
	r := &n.routes[prefix]
	// Otherwise the router may have lost the announcement with a connection, or its knowledge with a processor.
	isCertain := n.connectionCount == 1 && n.epoch.Counter == 1 || !n.model.IsEverExported(n.index, prefix)
	// Two routers that restart together query and answer each other with withdrawals. One can follow End-of-RIB.
	mayBeQuery := n.isMutualRestart && (!n.hasEndOfRIB[model.GetFamily(prefix)] || n.model.IsRecovering())
	// The card repeats those like any withdrawal that may be unread.
	mayBeQuery = mayBeQuery || n.hadMutualRestart && !n.hasEndOfRIB[model.GetFamily(prefix)]
	if !r.wasReceived && isCertain && !mayBeQuery {
		n.report("needless-withdrawal", "neighbor %d is sent a withdrawal of prefix %d, which it has never had", n.index, prefix)
	}
	if r.Version != 0 {
		n.storeRoute(prefix, model.Route{}, "false-withdrawal")
	}
}

func (n *neighbor) receiveEndOfRIB(family int) {
	n.trace("  neighbor %d receives End-of-RIB %d", n.index, family)
	if n.hasEndOfRIB[family] {
		n.report("second-end-of-rib", "neighbor %d is sent a second End-of-RIB for family %d", n.index, family)
	}
	n.hasEndOfRIB[family] = true
	for prefix := family; prefix < n.prefixCount; prefix += model.FamilyCount {
		if n.routes[prefix].isStale {
			n.storeRoute(prefix, model.Route{}, "early-end-of-rib")
		}
	}
}

// storeRoute reports check unless the model explains the route.
func (n *neighbor) storeRoute(prefix int, received model.Route, check string) {
	r := &n.routes[prefix]
	if !n.model.ExplainRoute(n.index, prefix, received, &r.cursor, n.getReadTime()) {
		n.report(check, "neighbor %d has %+v after %+v\n%s", n.index, received, r.Route, n.model.Describe(prefix, r.cursor))
	}
	r.Route, r.isStale, r.refreshTime = received, false, 0
}

// checkTable reports what the router should have sent by now.
func (n *neighbor) checkTable() {
	if n.connection == nil {
		n.expireRoutes()
	}
	isIdle := n.getTime()-n.advanceTime > idleSweepTime || n.getTime()-n.detectedTime > idleSweepTime
	if n.connection != nil && !n.hasGracefulRestart && isIdle {
		n.model.AllowSweep(n.index, 0)
	}
	n.checkOutage()
	readTime := n.getReadTime()
	if n.connection == nil || n.changeTime > readTime {
		return
	}
	if !n.model.HasRevision(func(config *model.Config) bool {
		return config.Sessions[n.index].IsEnabled() && config.Sessions[n.index].Settings == n.settings
	}) && len(n.items) == 0 && n.isSettled(n.resumeTime) && n.isSettled(n.backlogEnd) {
		n.report("missing-reset", "neighbor %d keeps a connection with %+v that the config ends", n.index, n.settings)
	}
	isRecovering := n.model.IsRecovering() || readTime < n.model.GetRecoveredTime()
	for prefix := range n.routes {
		r, family := &n.routes[prefix], model.GetFamily(prefix)
		switch cursor := r.cursor; {
		case !n.settings.HasFamily(family):
		case r.Version != 0 && !r.isStale && n.model.HasExpired(prefix, r.Route, readTime):
			n.report("expired-route", "neighbor %d still has %+v\n%s", n.index, r.Route, n.model.Describe(prefix, cursor))
		case isRecovering:
		case !n.hasEndOfRIB[family] && n.hasGracefulRestart:
			n.report("missing-end-of-rib", "neighbor %d lacks the End-of-RIB of family %d", n.index, family)
		case r.refreshTime != 0 && r.refreshTime <= readTime:
			n.report("missing-refresh", "neighbor %d has not been sent prefix %d again", n.index, prefix)
		case !n.model.ExplainRoute(n.index, prefix, r.Route, &cursor, readTime):
			n.report("outdated-route", "neighbor %d still has %+v\n%s", n.index, r.Route, n.model.Describe(prefix, cursor))
		}
	}
}

// checkOutage requires that the neighbor loses the routes of a router that has missed its deadline.
func (n *neighbor) checkOutage() {
	deadline := max(n.outageTime+n.gracePeriod, n.returnTime)
	isReachable := !n.isLinkDown && n.isSettled(n.backlogEnd) && n.cardFaultEnds[n.getCardSlot()] < n.outageTime
	if n.outageTime != 0 && n.getTime() > deadline+expiryTolerance && isReachable && n.hasRoutes() &&
		(n.connection != nil || n.isHelping) {
		n.report("retained-routes", "neighbor %d keeps the routes of a router that has had no session since %s", n.index, n.outageTime)
	}
}

func (n *neighbor) requestRefresh(family int) {
	n.queue(outputItem{data: bgp.RouteRefresh{Family: route.Family(family)}.Append(nil), onSent: func() {
		for prefix := family; prefix < n.prefixCount; prefix += model.FamilyCount {
			if r := &n.routes[prefix]; r.Version != 0 && r.refreshTime == 0 {
				r.refreshTime = n.getTime()
			}
		}
	}})
}
