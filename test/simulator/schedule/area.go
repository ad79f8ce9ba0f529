package schedule

import (
	"fmt"
	"slices"
	"strings"

	"nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
	"nsfr/test/simulator/model"
)

// The IS-IS area has a transit router behind each card. Each of those has a link to every loopback neighbor.
const (
	routerSystem, firstTransitSystem, firstNeighborSystem isis.SystemID = 1, 10, 20

	igpLinkMetric = 10
	// A metric toward a neighbor is a multiple of metricStep, so that paths of equal cost are frequent.
	metricStep, metricCount = 10, 3
	igpPortPrefix           = "igp-"
)

var allFamilies = route.NewFamilySet(route.IPv4, route.IPv6)

// area holds the routers that exist only as LSPs.
type area struct {
	// metrics is indexed by the transit router and the neighbor.
	metrics      [cardCount][model.MaxNeighborCount]int
	isIGPLinkCut [cardCount]bool
	// generations counts the returns of each link.
	generations    [cardCount]uint64
	areaChangeTime model.Time
	lsps           []*isis.LSP
	// acknowledged holds the sequence number that the router has named last for each LSP.
	acknowledged map[isis.LSPID]uint32
	// requested holds the LSPs that the router has asked for on each link, and has not named there since.
	requested [cardCount][]isis.LSPID
}

func getIGPPortName(transit int) string { return fmt.Sprint(igpPortPrefix, transit) }

func (s *schedule) writeIGPPorts(text *strings.Builder) {
	for transit := 0; transit < cardCount && s.loopbackCount > 0; transit++ {
		fmt.Fprintf(text, "- {name: %s, card: %d, bfd: {disabled: true}, isis: {metric: %d}, ",
			getIGPPortName(transit), transit, igpLinkMetric)
		fmt.Fprintf(text, "ipv4: {address: 192.0.%[1]d.1, peer: 192.0.%[1]d.2}, ", 100+transit)
		fmt.Fprintf(text, "ipv6: {address: '2001:db8:f%[1]d::1', peer: '2001:db8:f%[1]d::2'}}\n", transit)
	}
}

func (s *schedule) setUpArea() {
	s.acknowledged = map[isis.LSPID]uint32{}
	for transit := range s.metrics {
		for index := range s.loopbackCount {
			s.metrics[transit][index] = s.drawMetric()
		}
	}
	s.originateLSPs()
}

func (s *schedule) drawMetric() int { return metricStep * (1 + s.random.IntN(metricCount)) }

// originateLSPs follows each change of the area. All its routers flood a new version.
func (s *schedule) originateLSPs() {
	var sequence uint32
	if len(s.lsps) > 0 {
		sequence = s.lsps[0].Sequence
	}
	contents := make([]isis.Content, cardCount+s.loopbackCount)
	getSystem := func(node int) isis.SystemID {
		if node < cardCount {
			return firstTransitSystem + isis.SystemID(node)
		}
		return firstNeighborSystem + isis.SystemID(node-cardCount)
	}
	addNeighbor := func(node int, system isis.SystemID, metric int) {
		contents[node].Neighbors = append(contents[node].Neighbors, isis.Neighbor{ID: system.GetNodeID(), Metric: uint32(metric)})
	}
	for transit := range cardCount {
		addNeighbor(transit, routerSystem, igpLinkMetric)
		for _, n := range s.neighbors[:s.loopbackCount] {
			if !n.isLinkDown {
				addNeighbor(transit, getSystem(cardCount+n.index), s.metrics[transit][n.index])
				// No shortest path leads through a neighbor.
				addNeighbor(cardCount+n.index, getSystem(transit), metricStep*metricCount)
			}
		}
	}
	s.lsps, s.areaChangeTime = nil, s.getTime()
	for node, content := range contents {
		content.Addressing = isis.Addressing{Areas: []isis.Area{{0x49, 0, 1}}, Families: allFamilies}
		for family := 0; node >= cardCount && family < model.FamilyCount; family++ {
			content.Prefixes = append(content.Prefixes, isis.Prefix{Prefix: getLoopbackPrefix(node-cardCount, family)})
		}
		const lifetime = 60000
		summary := isis.Summary{Lifetime: lifetime, ID: getSystem(node).GetNodeID().GetLSPID(0), Sequence: sequence + 1}
		s.lsps = append(s.lsps, isis.NewLSP(summary, content, ""))
	}
	s.floodLSPs()
}

// floodLSPs sends those that the router has not acknowledged, on every link.
func (s *schedule) floodLSPs() {
	for slot, c := range s.cards {
		if c == nil || c.card == nil || !c.isRunning() || s.isIGPLinkCut[slot] {
			continue
		}
		for _, lsp := range s.lsps {
			if s.acknowledged[lsp.ID] != lsp.Sequence || slices.Contains(s.requested[slot], lsp.ID) {
				c.card.ReceivePDU(getIGPPortName(slot), lsp.Data)
			}
		}
	}
}

// receivePDU takes what the router sends to the transit router behind the card in slot.
func (s *schedule) receivePDU(slot int, data []byte) {
	pdu, err := isis.Decode(data, "")
	if err != nil {
		s.report("protocol", "a transit router cannot decode the PDU %x: %v", data, err)
	}
	if snp, isSNP := pdu.(*isis.SNP); isSNP {
		if snp.IsComplete {
			clear(s.acknowledged)
		}
		for _, summary := range snp.Entries {
			s.acknowledged[summary.ID] = summary.Sequence
			s.requested[slot] = slices.DeleteFunc(s.requested[slot], func(id isis.LSPID) bool { return id == summary.ID })
			if summary.Sequence == 0 {
				s.requested[slot] = append(s.requested[slot], summary.ID)
			}
		}
	}
}

// getAdjacency stands for the hellos of the card in slot.
func (s *schedule) getAdjacency(slot int) isis.Adjacency {
	if s.isIGPLinkCut[slot] {
		return isis.Adjacency{}
	}
	neighbor := firstTransitSystem + isis.SystemID(slot)
	return isis.Adjacency{State: isis.Up, Neighbor: neighbor, Generation: s.generations[slot] + 1, Families: allFamilies}
}

func (s *schedule) changeMetric() bool {
	s.metrics[s.random.IntN(cardCount)][s.random.IntN(s.loopbackCount)] = s.drawMetric()
	s.trace("metrics %v", s.metrics)
	s.originateLSPs()
	return true
}

// cutIGPLink leaves two links, of which the fault of a card can take only one.
func (s *schedule) cutIGPLink() bool {
	if slices.Contains(s.isIGPLinkCut[:], true) {
		return false
	}
	slot := s.random.IntN(cardCount)
	setCut := func(isCut bool) {
		s.trace("%s is cut: %t", getIGPPortName(slot), isCut)
		s.isIGPLinkCut[slot], s.areaChangeTime = isCut, s.getTime()
		s.generations[slot]++
		if card := s.cards[slot].card; card != nil {
			card.NotifyLinkChange()
		}
	}
	setCut(true)
	s.repairAfter(s.drawOutage(), func() { setCut(false) })
	return true
}
