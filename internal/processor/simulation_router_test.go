package processor

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/linecard/relay"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/importguard"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/rpki"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/route"
)

const cardCount = 2

// simulatedCard is a line card without its fast path.
type simulatedCard struct {
	replica *fib.Replica
	server  *cardlink.Server
	relay   *relay.Relay
	// isConfigured is set by the first settings, without which a card has no port and forwards nothing.
	isConfigured atomic.Bool
	// sources has the result of the last sampleFIBs, and cursors what all of them imply.
	sources [prefixCount]route.SourceID
	cursors [prefixCount]historyCursor
}

// simulatedProcessor is a processor whose roles the schedule assigns.
type simulatedProcessor struct {
	*processor
	cancelRole context.CancelFunc
	// roleEnded is closed when the latest role has returned.
	roleEnded chan struct{}
	// revisionMutex keeps the revisions in order.
	revisionMutex sync.Mutex
}

// listenOnFreeAddress opens the fabric, which reserves its address for this schedule.
func (s *schedule) listenOnFreeAddress(credentials fabric.Credentials) (address netip.Addr, err error) {
	for range 20 {
		address, s.endpoints = testutil.AllocateAddress(), nil
		for member := range fabric.CardMember(cardCount) {
			var endpoint *fabric.Endpoint
			if endpoint, err = fabric.Listen(config.Chassis{CardCount: cardCount, Fabric: netip.AddrPortFrom(address, 29000)}, member, credentials); err != nil {
				break
			}
			s.endpoints = append(s.endpoints, endpoint)
		}
		if err == nil {
			break
		}
		s.closeEndpoints()
	}
	return address, err
}

func (s *schedule) closeEndpoints() {
	for _, endpoint := range s.endpoints {
		_ = endpoint.Close()
	}
}

// startRouter returns with processor 0 in epoch 1 and the neighbors connecting.
func (s *schedule) startRouter(ctx context.Context, credentials fabric.Credentials) error {
	address, err := s.listenOnFreeAddress(credentials)
	if err != nil {
		return err
	}
	var cardNeighbors [cardCount][]relay.Neighbor
	for index := range s.neighbors {
		n := &s.neighbors[index]
		n.transport = config.Transport{Local: netip.AddrPortFrom(address, uint16(29200+index)), Remote: netip.AddrPortFrom(address, uint16(29300+index))}
		cardNeighbors[index%cardCount] = append(cardNeighbors[index%cardCount], relay.Neighbor{Address: getNeighborAddress(index, route.IPv4), Transport: n.transport})
		listener, err := net.Listen("tcp", n.transport.Remote.String())
		if err != nil {
			return err
		}
		s.tasks.Go(func() { <-ctx.Done(); listener.Close() })
		s.tasks.Go(func() { n.run(ctx, listener) })
	}
	for slot := range cardCount {
		endpoint := s.endpoints[fabric.CardMember(slot)]
		card := &simulatedCard{replica: fib.NewReplica(), relay: relay.New(endpoint, s.newLogger(endpoint))}
		card.server = cardlink.NewServer(cardlink.ServerOptions{
			Replica: card.replica, Relay: card.relay, Logger: s.newLogger(endpoint), SetSynchronized: func(bool) {},
			// A card has no sessions before it has a FIB.
			Configure: func(settings cardlink.Settings) {
				card.relay.SetSuccessorTimeout(settings.SuccessorTimeout)
				card.isConfigured.Store(true)
				if err := card.relay.SetNeighbors(cardNeighbors[slot]); err != nil {
					s.update(func() { s.reportViolation("card %d: %v", slot, err) })
				}
			},
		})
		s.cards = append(s.cards, card)
		s.fabric.handle(endpoint, fabric.ServiceCardControl, card.server.Serve)
		s.fabric.handle(endpoint, fabric.ServiceRelay, card.relay.Serve)
	}
	s.startProcessor(0)
	s.elect(0)
	s.startProcessor(1)
	s.follow(1)
	return nil
}

func (s *schedule) stopRouter() {
	for slot := range s.processors {
		s.kill(slot)
	}
	for _, card := range s.cards {
		card.server.SetEpoch(fabric.Epoch{}, false)
		_ = card.relay.Close()
	}
	s.tasks.Wait()
	s.closeEndpoints()
}

func (s *schedule) newLogger(endpoint *fabric.Endpoint) *slog.Logger {
	return slog.New(slog.NewTextHandler(&s.log, nil)).With("member", endpoint.Self())
}

// formatConfig returns a config whose export policy sets MED to revision.
func (s *schedule) formatConfig(revision uint64) configstore.Config {
	var ports, neighbors strings.Builder
	holdTime := 90 * time.Second
	if s.shortensHoldTime.Load() {
		holdTime = shortHoldTime
	}
	for index := range s.neighbors {
		ipv4, ipv6, transport := getNeighborAddress(index, route.IPv4), getNeighborAddress(index, route.IPv6), s.neighbors[index].transport
		fmt.Fprintf(&ports, "- {name: port-%d, card: %d, ipv4: {address: %s, peer: %s}, ipv6: {address: '%s', peer: '%s'}}\n",
			index, index%cardCount, ipv4.Prev(), ipv4, ipv6.Prev(), ipv6)
		fmt.Fprintf(&neighbors, "- {address: %s, as: %d, families: [ipv4, ipv6], import: accept, export: mark, hold_time: %s, passive: %t, transport: {local: '%s', remote: '%s'}}\n",
			ipv4, firstNeighborAS+index, holdTime, isDialer(index), transport.Local, transport.Remote)
	}
	text := fmt.Appendf(nil, "as: 64500\nrouter_id: 192.0.2.1\nchassis: {card_count: %d}\nports:\n%sneighbors:\n%spolicies: {mark: [{set: {med: %d}, action: accept}]}\n",
		cardCount, &ports, &neighbors, revision)
	return configstore.Config{Entry: configstore.Entry{Revision: revision}, Text: text}
}

// deliverConfig applies the latest revision, unless p has it.
func (s *schedule) deliverConfig(p *simulatedProcessor) {
	p.revisionMutex.Lock()
	defer p.revisionMutex.Unlock()
	if current, revision := p.compiled.Load(), s.revision.Load(); current == nil || current.revision != revision {
		p.applyRevision(s.formatConfig(revision))
	}
}

// startProcessor starts a new process without a role.
func (s *schedule) startProcessor(slot int) {
	endpoint := s.endpoints[slot]
	p := &simulatedProcessor{cancelRole: func() {}, roleEnded: make(chan struct{}), processor: &processor{
		slot: slot, startTime: time.Now(), logger: s.newLogger(endpoint), endpoint: endpoint, node: s.node,
		viewChanged: wait.NewSignal(), configFailed: wait.NewSignal(),
	}}
	close(p.roleEnded)
	p.rpki = rpki.NewService(rpki.Options{Logger: p.logger})
	p.guard, _ = importguard.Open(nil, 0) // It fails only with a file.
	p.standby = replication.Standby{
		Endpoint: endpoint, Logger: p.logger, GetFatalNeighbor: p.getFatalNeighbor,
		NewTables: func() replication.Tables { return p.newTables(rib.Options{Standby: true}) },
	}
	p.setView(redundancy.View{Reachable: ^fabric.MemberSet(0)})
	if s.deliverConfig(p); p.configError != nil {
		panic(p.configError)
	}
	s.update(func() { s.processors[slot] = p })
	s.fabric.handle(endpoint, fabric.ServiceRelay, p.acceptRelay)
	s.fabric.handle(endpoint, fabric.ServiceReplication, p.serveStandby)
	s.fabric.setDead(endpoint.Self(), false)
}

// setRole cancels the role of p, and starts run once that has returned, as a node does.
func (s *schedule) setRole(p *simulatedProcessor, run func(context.Context) error) {
	p.cancelRole()
	ctx, cancel := context.WithCancel(context.Background())
	previousEnded, ended := p.roleEnded, make(chan struct{})
	p.cancelRole, p.roleEnded = cancel, ended
	s.tasks.Go(func() {
		defer close(ended)
		<-previousEnded
		if err := run(ctx); err != nil {
			s.update(func() { s.reportViolation("processor %d has failed: %v", p.slot, err) })
		}
	})
}

func (s *schedule) announceEpoch(isLive bool) {
	for _, card := range s.cards {
		card.relay.SetEpoch(s.epoch, isLive)
		card.server.SetEpoch(s.epoch, isLive)
	}
}

// elect fences the previous epoch and gives the next one to the processor in slot.
func (s *schedule) elect(slot int) {
	s.update(func() { s.epoch = fabric.Epoch{Counter: s.epoch.Counter + 1, Slot: uint8(slot)} })
	s.announceEpoch(true)
	p, term := s.processors[slot], redundancy.Term{Switchover: redundancy.Switchover{Epoch: s.epoch}}
	s.setRole(p, func(ctx context.Context) error {
		s.deliverConfig(p)
		return p.runActive(ctx, term)
	})
}

func (s *schedule) follow(slot int) {
	p, epoch := s.processors[slot], s.epoch
	s.setRole(p, func(ctx context.Context) error { return p.runStandby(ctx, epoch) })
}

// kill cuts the processor off before it stops, so that its shutdown has no effect.
func (s *schedule) kill(slot int) {
	if p := s.processors[slot]; p != nil {
		s.fabric.setDead(p.endpoint.Self(), true)
		s.setRole(p, func(context.Context) error { p.standby.Discard(); return nil })
	}
}

// getActive returns nil until the current epoch has started its sessions.
func (s *schedule) getActive() *active {
	if a := s.processors[s.epoch.Slot].active.Load(); a != nil && a.epoch == s.epoch {
		return a
	}
	return nil
}

// sampleFIBs requires that a card loses a prefix only after its source has withdrawn it.
func (s *schedule) sampleFIBs() {
	for slot, card := range s.cards {
		if !card.isConfigured.Load() {
			continue
		}
		for index, prefix := range simulatedPrefixes {
			installed, isInstalled := card.replica.LookupPrefix(prefix.NetIP())
			history, cursor, previous := &s.histories[index], &card.cursors[index], card.sources[index]
			if card.sources[index] = installed.Entry.Source; isInstalled {
				history.advance(cursor, int(installed.Entry.Source-route.FirstNeighborSource), path.exists)
			} else if previous != route.NoSource && !history.advance(cursor, int(previous-route.FirstNeighborSource), path.isWithdrawal) {
				s.reportRouteLoss("card %d has lost prefix %d of source %d, history %v", slot, index, previous, *history)
			}
		}
	}
}

// compareTablesWithColdStart returns the first difference in an Adj-RIB-In or in a card's FIB.
func (s *schedule) compareTablesWithColdStart(a *active) error {
	current := a.topology.Load()
	getPort := func(source int) route.PortID { return current.portIDs[fmt.Sprintf("port-%d", source)] }
	var pathCounts [neighborCount][route.FamilyCount]int
	for index, prefix := range simulatedPrefixes {
		var expected route.Entry
		history := &s.histories[index]
		if best := history.findBest(-1); best >= 0 {
			expected = route.Entry{Source: current.sources[getNeighborAddress(best, route.IPv4)], Port: getPort(best), Backup: getPort(history.findBest(best))}
		}
		for slot, card := range s.cards {
			if installed, _ := card.replica.LookupPrefix(prefix.NetIP()); installed.Entry != expected {
				return fmt.Errorf("card %d has %+v for prefix %d, expected %+v", slot, installed.Entry, index, expected)
			}
		}
		for source := range history {
			if history.getCurrent(source).exists() {
				pathCounts[source][prefix.Family]++
			}
		}
	}
	for source, expected := range pathCounts {
		for family, counters := range current.neighbors[getNeighborAddress(source, route.IPv4)].routes.GetCounters().Families {
			if counters.Received != expected[family] {
				return fmt.Errorf("neighbor %d has %d paths in family %d, expected %d", source, counters.Received, family, expected[family])
			}
		}
	}
	for slot, card := range s.cards {
		if deadline := card.replica.GetNextDeadline(); !deadline.IsZero() {
			return fmt.Errorf("card %d still has a deadline in %+v", slot, card.replica.GetDirectory().Neighbors)
		}
	}
	return nil
}
