package session

import (
	"io"
	"testing"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/testutil/simulation"
	"nsfr/internal/wire/route"
)

// The time limits of P2 and P3.
const (
	expiryTolerance    = 2 * time.Second
	convergenceTimeout = 5 * time.Second
)

// stablePrefixes are never withdrawn by their origin.
const stablePrefixes prefixSet = 0x1111

// simulatedNetwork is a chain of routers with random further links.
type simulatedNetwork struct {
	*simulation.Scheduler
	routers        []*simulatedRouter
	allPorts       []*simulatedPort
	maximumLatency time.Duration
	// Until hitlessUntil, no router may lose a path to a stable prefix.
	hitlessUntil time.Duration
}

func startSimulatedNetwork(s *simulation.Scheduler) *simulatedNetwork {
	n := &simulatedNetwork{Scheduler: s, maximumLatency: s.DrawDuration(time.Millisecond, 200*time.Millisecond)}
	for index := range 2 + s.IntN(simulatedRouterLimit-1) {
		router := &simulatedRouter{simulatedNetwork: n, index: index, originated: getOriginPrefixes(index), card: fib.NewReplica()}
		for _, other := range n.routers {
			if other.index == index-1 || s.DrawChance(0.5) {
				near, far := router.addPort(), other.addPort()
				near.remote, far.remote = far, near
			}
		}
		n.routers = append(n.routers, router)
		s.Schedule(n.drawLatency(), router.takeOver)
	}
	n.checkConvergence(convergenceTimeout)
	return n
}

func (r *simulatedRouter) addPort() *simulatedPort {
	port := &simulatedPort{simulatedRouter: r, source: route.SourceID(1 + len(r.ports))}
	r.ports, r.allPorts = append(r.ports, port), append(r.allPorts, port)
	return port
}

func (n *simulatedNetwork) drawLatency() time.Duration {
	return n.DrawDuration(50*time.Microsecond, n.maximumLatency)
}

func (n *simulatedNetwork) drawPort() *simulatedPort { return n.allPorts[n.IntN(len(n.allPorts))] }

// churn announces and withdraws random prefixes, also on routers without a processor.
func (n *simulatedNetwork) churn() {
	for _, router := range n.routers {
		router.originated = (prefixSet(n.Uint32()) | stablePrefixes) & getOriginPrefixes(router.index)
		router.ports[0].step(nil)
	}
}

func (p *simulatedPort) cutLink(duration time.Duration) {
	p.Trace("link cut", p.index, p.remote.index, duration)
	for _, end := range []*simulatedPort{p, p.remote} {
		end.cutCount++
		p.Schedule(p.DrawDuration(100*time.Millisecond, 150*time.Millisecond), end.reportLink)
		p.Schedule(duration+p.drawLatency(), func() {
			end.cutCount--
			end.reportLink()
		})
	}
}

func (p *simulatedPort) resetConnection() {
	if socket := p.established; socket != nil {
		p.Trace("connection reset", p.index, p.remote.index)
		p.step(func(m *machine) { m.failConnection(socket.id, io.ErrClosedPipe) })
	}
}

// checkRemoval judges P1 and the first half of P2.
func (p *simulatedPort) checkRemoval(removed prefixSet) {
	if removed&stablePrefixes != 0 && p.Now < p.hitlessUntil {
		p.ReportViolation("router %d removed the unchanged routes %04x of router %d", p.index, removed&stablePrefixes, p.remote.index)
	}
}

// startStaleCheck judges P5 and the second half of P2, on the card.
func (p *simulatedPort) startStaleCheck() {
	lossTime := p.Now
	for bit, since := range p.staleSince {
		if since == 0 {
			p.staleSince[bit] = lossTime
		}
	}
	p.Schedule(simulatedGracePeriod+expiryTolerance, func() {
		installed, _ := p.readCard()
		for bit, since := range p.staleSince {
			if since == lossTime && installed&(1<<bit) != 0 {
				p.ReportViolation("router %d has had stale route %d of router %d since %s", p.index, bit, p.remote.index, since)
			}
		}
	})
}

// checkConvergence judges P3 after delay.
func (n *simulatedNetwork) checkConvergence(delay time.Duration) {
	n.RunFor(delay)
	for _, port := range n.allPorts {
		expected := port.remote.originated
		for _, farPort := range port.remote.ports {
			if farPort != port.remote {
				expected |= farPort.remote.originated
			}
		}
		if installed, stale := port.readCard(); installed != expected || stale != 0 || !port.card.GetNextDeadline().IsZero() {
			n.ReportViolation("router %d has the routes %04x of router %d with %+v, expected %04x and no deadline",
				port.index, installed, port.remote.index, port.replicated, expected)
		}
	}
}

// TestSimulatedHitlessRestarts crashes one router or two adjacent ones, up to
// three times in quick succession, while routes change.
func TestSimulatedHitlessRestarts(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		n := startSimulatedNetwork(s)
		n.hitlessUntil = n.Now + 2*simulatedGracePeriod
		link, lastTakeoverTime := n.drawPort(), n.Now
		for range 1 + s.IntN(3) {
			outage := s.DrawDuration(time.Millisecond, simulatedGracePeriod*3/4)
			[]*simulatedPort{link, link.remote}[s.IntN(2)].crash(outage)
			lastTakeoverTime = max(lastTakeoverTime, n.Now+outage)
			n.churn()
			n.RunFor(s.DrawDuration(100*time.Microsecond, 2*time.Second))
		}
		n.checkConvergence(lastTakeoverTime + convergenceTimeout - n.Now)
	}, "crash during recovery")
}

// TestSimulatedOverlappingRestarts mixes crash loops, outages beyond the grace
// period and link faults on all routers.
func TestSimulatedOverlappingRestarts(t *testing.T) {
	simulation.RunSchedules(t, func(s *simulation.Scheduler) {
		n := startSimulatedNetwork(s)
		hasLinkFaults := s.DrawChance(0.5)
		if !hasLinkFaults {
			n.hitlessUntil = n.Now + simulatedGracePeriod
		}
		for range 1 + s.IntN(20) {
			port, duration := n.drawPort(), s.DrawDuration(time.Millisecond, 2*simulatedGracePeriod)
			switch kind := s.IntN(8); {
			case kind == 0:
				port.resetConnection()
			case kind == 1 && hasLinkFaults:
				port.cutLink(duration)
			case kind == 2 && hasLinkFaults:
				port.step(func(m *machine) { m.clear([]ClearMode{ClearGraceful, ClearHard}[s.IntN(2)]) })
			default:
				port.crash(duration)
			}
			n.churn()
			n.RunFor(s.DrawDuration(100*time.Microsecond, simulatedGracePeriod))
		}
		n.checkConvergence(3*simulatedGracePeriod + convergenceTimeout)
	}, "crash during recovery", "expiry on a card without a processor", "session down")
}
