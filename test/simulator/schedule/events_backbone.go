package schedule

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/linecard"
	"nsfr/internal/wire/bgp"
	"nsfr/test/simulator/model"
)

// In some seeds the first neighbors are iBGP clients on loopbacks. They have no port, and their paths have recursive
// next hops. Every card has one IS-IS link, so the fault of a card moves their anchors and must cost them no route.

const routerAS = 64500

// anchorMoveTime bounds the time in which an undisturbed processor moves the neighbors of a dead card.
const anchorMoveTime = 6 * time.Second

var routerLoopbacks = [model.FamilyCount]netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8:2::1")}

func init() {
	features = append(features, feature{
		events: []event{
			{name: "change-metric", weight: 2, themes: themeAll, run: onBackbone((*schedule).changeMetric)},
			{name: "cut-igp-link", weight: 2, themes: themeAll, run: onBackbone((*schedule).cutIGPLink)},
			{name: "lose-anchor", weight: 3, themes: themeAll, run: onBackbone((*schedule).loseAnchor)},
		},
		setUp:       (*schedule).setUpBackbone,
		writeConfig: (*schedule).writeBackboneConfig,
		checkTick:   (*schedule).checkBackbone,
		compareWithColdStart: func(s *schedule) (err error) {
			for slot := 0; slot < cardCount && s.loopbackCount > 0; slot++ {
				err = errors.Join(err, s.compareResolutions(slot))
			}
			return err
		},
	})
}

// backbone is the state of the seeds with loopback neighbors.
type backbone struct {
	area
	// anchors are those at anchorPosition, the latest that a card has reached.
	anchors        fib.Anchors
	anchorPosition fib.Position
	// resolutions holds the latest sample of each card.
	resolutions [cardCount][]api.ISISRoute
	// processorLossTimes holds when each card was first seen without a processor, or 0.
	processorLossTimes [cardCount]model.Time
	// deadCardTime is when an undisturbed router was first seen with a dead card, or 0.
	deadCardTime model.Time
}

// onBackbone skips an event in a seed without loopback neighbors.
func onBackbone(run func(*schedule) bool) func(*schedule) bool {
	return func(s *schedule) bool { return s.loopbackCount > 0 && run(s) }
}

func (n *neighbor) isLoopback() bool { return n.index < n.loopbackCount }

func (n *neighbor) getAS() uint32 {
	if n.isLoopback() {
		return routerAS
	}
	return uint32(firstNeighborAS + n.index)
}

// getRouterEndpoint returns the one that the neighbor dials.
func (n *neighbor) getRouterEndpoint() netip.AddrPort {
	if n.isLoopback() {
		return netip.AddrPortFrom(routerLoopbacks[0], bgp.Port)
	}
	return netip.AddrPortFrom(getNeighborAddress(n.index, 0).Prev(), bgp.Port)
}

// findLoopbackIndex returns the neighbor whose loopback a recursive port names, or model.NoSource.
func findLoopbackIndex(port string) int {
	text, isRecursive := strings.CutPrefix(port, api.RecursivePortPrefix)
	if !isRecursive {
		return model.NoSource
	}
	prefix, _ := netip.ParsePrefix(text) // The zero value matches no neighbor.
	for index := range model.MaxNeighborCount {
		for family := range model.FamilyCount {
			if prefix == getLoopbackPrefix(index, family) {
				return index
			}
		}
	}
	return model.NoSource
}

func getLoopbackPrefix(index, family int) netip.Prefix {
	address := getNeighborAddress(index, family)
	return netip.PrefixFrom(address, address.BitLen())
}

func (s *schedule) setUpBackbone() {
	if s.loopbackCount > 0 {
		s.network.ShareEndpoint(s.neighbors[0].getRouterEndpoint())
		s.setUpArea()
	}
}

func (s *schedule) writeBackboneConfig(text *strings.Builder) {
	if s.loopbackCount > 0 {
		fmt.Fprintf(text, "loopback: {ipv4: %s, ipv6: '%s'}\n", routerLoopbacks[0], routerLoopbacks[1])
		fmt.Fprintf(text, "isis: {net: 49.0001.%s.00}\n", routerSystem)
	}
}

// removeDisabledLoopbackNeighbors stands in for the port that those lack.
func (s *schedule) removeDisabledLoopbackNeighbors(config *model.Config) {
	for index := range s.loopbackCount {
		session := &config.Sessions[index]
		session.IsRemoved, session.IsPortDisabled = session.IsRemoved || session.IsPortDisabled, false
	}
}

// getCardSlot returns the card of the neighbor's port, or its anchor.
func (n *neighbor) getCardSlot() int {
	if n.isLoopback() {
		return n.anchors[getNeighborAddress(n.index, 0)]
	}
	return getCardSlot(n.index)
}

// isOnCard reports whether the neighbor's connection is on the card in slot.
func (n *neighbor) isOnCard(slot int) bool {
	return n.socket != nil && n.socket.GetPeerHost() == fabric.CardMember(slot).String()
}

// mayLoseAnchor reports whether the neighbor's connection is on a faulty card, whose input the router drops after a move.
func (n *neighbor) mayLoseAnchor() bool {
	for slot, endTime := range n.cardFaultEnds {
		if n.isLoopback() && n.isOnCard(slot) && n.getTime() < endTime {
			return true
		}
	}
	return false
}

// isRouterLoopback reports whether prefix is one of the router's own. A successor cannot know that it was never originated.
func (s *schedule) isRouterLoopback(prefix netip.Prefix) bool {
	return s.loopbackCount > 0 && prefix.IsSingleIP() && slices.Contains(routerLoopbacks[:], prefix.Addr())
}

// allowAnchorLoss permits the router to end the connection on the card in slot. Both ends must retain the routes.
func (n *neighbor) allowAnchorLoss(slot int) {
	if n.connection == nil || n.isOnCard(slot) || !n.isSettled(n.closeTime) || n.mayBeReset() {
		n.allowClose()
		n.model.Revive(n.index)
	}
}

func (s *schedule) loseAnchor() bool {
	slot, isAnchored := s.anchors[getNeighborAddress(s.random.IntN(s.loopbackCount), 0)]
	if !isAnchored || s.hasCardFault() {
		return false
	}
	s.nextFaultyCard = s.cards[slot]
	if s.drawChance(0.5) {
		return s.restartCard()
	}
	return s.cutCard()
}

// checkBackboneSample takes a sample of the card's FIB.
func (c *cardMember) checkBackboneSample(status *linecard.VirtualStatus) {
	if c.loopbackCount == 0 {
		return
	}
	c.resolutions[c.slot] = status.Resolutions
	// quietTime follows a disturbance only at the next tick.
	isQuiet := c.disturbanceCount == 0 && c.isSettled(max(c.areaChangeTime, c.quietTime))
	if err := c.compareResolutions(c.slot); err != nil && isQuiet {
		c.report("wrong-resolution", "%v", err)
	}
	if status.Position.Compare(c.anchorPosition) > 0 {
		c.anchors, c.anchorPosition = status.Anchors, status.Position
		c.replaceMovedConnections()
	}
	lossTime := &c.processorLossTimes[c.slot]
	if c.view.ProcessorLive || *lossTime < c.resumeTime {
		*lossTime = 0
	}
	if !c.view.ProcessorLive && *lossTime == 0 {
		*lossTime = c.getTime()
	}
	for _, n := range c.neighbors[:c.loopbackCount] {
		if *lossTime != 0 && c.getTime() > *lossTime+c.gracePeriod-3*cardTickInterval && n.isOnCard(c.slot) {
			c.model.AllowFlush(n.index) // An anchor that was cut off reaches its deadline before the other cards.
		}
	}
	if *lossTime != 0 && c.getTime() > *lossTime+c.gracePeriod+expiryTolerance && len(status.Resolutions) > 0 {
		c.report("expired-resolution", "%s has had no processor since %s, and still has %v", c.Host, *lossTime, status.Resolutions)
	}
}

// explainBackup lets a recovery keep a recursive backup that the card cannot resolve, since that forwards nothing.
func (c *cardMember) explainBackup(prefix, backup int, expiryHorizon model.Time) bool {
	if backup == model.NoSource || backup >= c.loopbackCount || !c.model.IsRecovering() {
		return c.model.ExplainBackup(prefix, backup, expiryHorizon)
	}
	isResolved := slices.ContainsFunc(c.resolutions[c.slot], func(resolution api.ISISRoute) bool {
		return resolution.Prefix == getLoopbackPrefix(backup, model.GetFamily(prefix))
	})
	return !isResolved || c.model.ExplainRecursiveBackup(prefix, c.loopbackCount, expiryHorizon)
}

// replaceMovedConnections stands for the second connection that the router opens, since a neighbor serves one at a time.
func (s *schedule) replaceMovedConnections() {
	for _, n := range s.neighbors[:s.loopbackCount] {
		slot, isAnchored := s.anchors[getNeighborAddress(n.index, 0)]
		if isAnchored && n.connection != nil && !n.isOnCard(slot) && n.connection.IsPeerReading() {
			s.count("connection left on a former anchor")
			n.loseConnection(nil, errors.New("another anchor"))
			n.outageTime = 0 // The faulty card has kept the connection open, so the neighbor's timer starts only now.
		}
	}
}

func (s *schedule) checkBackbone() {
	if s.loopbackCount == 0 {
		return
	}
	s.floodLSPs()
	dead := slices.IndexFunc(s.cards[:], func(c *cardMember) bool { return c.isDead })
	if dead < 0 || s.isTakeoverInProgress() || s.interferenceCount > 1 || s.deadCardTime == 0 {
		s.deadCardTime = s.getTime()
		return
	}
	for address, slot := range s.anchors {
		if slot == dead && s.getTime() > s.deadCardTime+anchorMoveTime {
			s.report("dead-anchor", "%s is still anchored on card %d, which has been dead since %s", address, slot, s.deadCardTime)
		}
	}
}

// compareResolutions requires the cost and the ports of the shortest paths to each loopback neighbor.
func (s *schedule) compareResolutions(slot int) error {
	for _, n := range s.neighbors[:s.loopbackCount] {
		cost, ports := math.MaxInt, []string(nil)
		for transit := range cardCount {
			if metric := s.metrics[transit][n.index]; s.isIGPLinkCut[transit] || n.isLinkDown || metric > cost {
				continue
			} else if metric < cost {
				cost, ports = metric, nil
			}
			ports = append(ports, getIGPPortName(transit))
		}
		for family := range model.FamilyCount {
			var found api.ISISRoute
			for _, resolution := range s.resolutions[slot] {
				if resolution.Prefix == getLoopbackPrefix(n.index, family) {
					found = resolution
				}
			}
			isExpected := func(path api.ForwardingPath, port string) bool {
				return path.Port == port && int(found.Metric) == igpLinkMetric+cost
			}
			if !slices.EqualFunc(found.Paths, ports, isExpected) {
				return fmt.Errorf("card %d has %+v for neighbor %d, expected %v at %d", slot, found, n.index, ports, igpLinkMetric+cost)
			}
		}
	}
	return nil
}
