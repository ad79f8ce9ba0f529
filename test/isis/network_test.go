package isis

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/linecard/adjacency"
	"nsfr/internal/processor/spf"
	"nsfr/internal/testutil/simulation"
	wire "nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

type endpoint struct {
	node *node
	port route.PortID
}

type link struct {
	ends   [2]endpoint
	metric uint32
	delay  time.Duration
	isCut  bool
}

// network is a set of routers in virtual time.
type network struct {
	*simulation.Scheduler
	nodes []*node
	links []*link
	// faultRate is the probability with which an LSP or SNP is lost, and also that of its duplication, delay or corruption.
	faultRate     float64
	maxStoreDelay time.Duration
	// checksRules enables the comparison of each PDU with the sender's records.
	checksRules bool
}

// node is the Environment of one router.
type node struct {
	*Router
	*network
	ports []*link
	// sentVersions holds the newest version of each own LSP that has been sent since the last loss of power.
	sentVersions map[wire.LSPID]wire.Summary
}

func (n *network) addNode(key string) *node {
	added := &node{network: n, sentVersions: map[wire.LSPID]wire.Summary{}}
	added.Router = NewRouter(added, len(n.nodes)+1, key)
	n.nodes = append(n.nodes, added)
	return added
}

func (n *network) addLink(first, second *node, metric uint32, delay time.Duration) {
	added := &link{metric: metric, delay: delay}
	for side, end := range []*node{first, second} {
		added.ends[side] = endpoint{node: end, port: end.AddPort(metric, 100)}
		end.ports = append(end.ports, added)
	}
	n.links = append(n.links, added)
}

func (n *network) start() {
	for _, current := range n.nodes {
		current.StartProcessor()
	}
	for _, current := range n.links {
		current.setCondition(adjacency.LinkUp)
	}
}

func (l *link) setCondition(condition adjacency.Link) {
	l.isCut = condition <= adjacency.LinkFailed
	for _, end := range l.ends {
		end.node.SetLink(end.port, condition)
	}
}

func (n *node) GetTime() time.Time { return n.GetWallTime() }

func (n *node) DrawStoreDelay() time.Duration {
	return n.DrawDuration(100*time.Microsecond, n.maxStoreDelay)
}

func (n *node) ReportError(err error) { n.ReportViolation("%s: %v", n.Config.Hostname, err) }

func (n *node) Send(port route.PortID, pdu []byte) {
	if n.checksRules {
		n.checkRules(pdu)
	}
	carrier := n.ports[port-1]
	receiver := carrier.ends[0]
	if receiver.node == n {
		receiver = carrier.ends[1]
	}
	deliver := func(delay time.Duration, pdu []byte) {
		n.Schedule(carrier.delay+delay, func() {
			if !carrier.isCut {
				receiver.node.Receive(receiver.port, pdu)
			}
		})
	}
	// Hellos are never lost often enough to expire a hold timer, so that the checks can tell which adjacencies must stay.
	rate := n.faultRate
	if wire.GetType(pdu) == wire.TypeHello {
		rate /= 4
	}
	switch draw := n.Float64(); {
	case draw >= 4*rate:
		deliver(0, pdu)
	case draw < rate:
		n.Trace("loss")
	case draw < 2*rate:
		n.Trace("duplication")
		deliver(0, pdu)
		deliver(n.DrawDuration(time.Millisecond, time.Second), pdu)
	case draw < 3*rate || n.Config.Key == "":
		n.Trace("reordering")
		deliver(n.DrawDuration(time.Millisecond, time.Second), pdu)
	default:
		n.Trace("corruption")
		pdu = slices.Clone(pdu)
		pdu[n.IntN(len(pdu))] ^= 1 << n.IntN(8)
		deliver(0, pdu)
	}
}

// checkRules verifies the two rules of package isis from outside: no SNP names, and no own LSP has, a version
// newer than the cards' copy. Own sequence numbers must also never name two contents.
func (n *node) checkRules(data []byte) {
	pdu, err := wire.Decode(data, n.Config.Key)
	if err != nil {
		n.ReportError(err)
	}
	switch pdu := pdu.(type) {
	case *wire.SNP:
		for _, summary := range pdu.Entries {
			// A request names no version, and the purge of an unknown LSP is not kept.
			if summary.Sequence != 0 && !summary.IsPurge() {
				n.checkStored(summary)
			}
		}
	case *wire.LSP:
		if len(pdu.Data) > wire.MaxOriginatedSize {
			n.ReportViolation("LSP %s has %d bytes", pdu.ID, len(pdu.Data))
		}
		if pdu.ID.GetSystemID() != n.Config.SystemID || pdu.IsPurge() {
			return
		}
		n.checkStored(pdu.Summary)
		previous := n.sentVersions[pdu.ID]
		if pdu.Sequence < previous.Sequence || pdu.Sequence == previous.Sequence && pdu.Checksum != previous.Checksum {
			n.ReportViolation("%s sent %+v after %+v", n.Config.Hostname, pdu.Summary, previous)
		}
		if pdu.ID.GetFragment() == 0 { // Another fragment starts again at 1 when its purge is gone.
			n.sentVersions[pdu.ID] = pdu.Summary
		}
	}
}

func (n *node) checkStored(summary wire.Summary) {
	stored, err := wire.Decode(n.Records[fmt.Sprintf("lsp/%x", uint64(summary.ID))].Value, "")
	if err != nil || stored.(*wire.LSP).Compare(summary) < 0 {
		n.ReportViolation("%s named %+v before its cards stored it", n.Config.Hostname, summary)
	}
}

// computeExpectedDistances is Floyd and Warshall's algorithm over the links that are not cut.
func (n *network) computeExpectedDistances() [][]uint64 {
	distances := make([][]uint64, len(n.nodes))
	for index := range distances {
		distances[index] = slices.Repeat([]uint64{math.MaxUint32}, len(n.nodes))
		distances[index][index] = 0
	}
	for _, current := range n.links {
		first, second := current.ends[0].node.Config.SystemID-1, current.ends[1].node.Config.SystemID-1
		if !current.isCut {
			distances[first][second] = min(distances[first][second], uint64(current.metric))
			distances[second][first] = distances[first][second]
		}
	}
	for via := range distances {
		for from := range distances {
			for to := range distances {
				distances[from][to] = min(distances[from][to], distances[from][via]+distances[via][to])
			}
		}
	}
	return distances
}

// checkConvergence compares each router's latest routes with the real topology, and its database with those that it reaches.
func (n *network) checkConvergence() {
	distances := n.computeExpectedDistances()
	for from, source := range n.nodes {
		actual := map[netip.Prefix]spf.Route{}
		for _, computed := range spf.Compute(source.SPFInput).Routes {
			actual[computed.Prefix] = computed
		}
		database := source.Instance.GetDatabase(n.GetWallTime())
		for to, target := range n.nodes {
			if from == to || distances[from][to] == math.MaxUint32 {
				continue
			}
			var versions []wire.Summary
			for _, lsp := range database {
				if lsp.ID.GetSystemID() == target.Config.SystemID && !lsp.IsPurge() {
					versions = append(versions, wire.Summary{ID: lsp.ID, Sequence: lsp.Sequence, Checksum: lsp.Checksum})
				}
			}
			if expected := target.GetOwnVersions(); !slices.Equal(versions, expected) {
				n.ReportViolation("%s has %v, expected %v", source.Config.Hostname, versions, expected)
			}
			expected := source.getExpectedNextHops(distances, to)
			for _, prefix := range target.Config.Prefixes {
				computed := actual[prefix.Prefix]
				if uint64(computed.Metric) != distances[from][to] || !slices.Equal(computed.NextHops, expected) {
					n.ReportViolation("%s has %+v for %s, expected metric %d through %v",
						source.Config.Hostname, computed, prefix.Prefix, distances[from][to], expected)
				}
				delete(actual, prefix.Prefix)
			}
		}
		if len(actual) > 0 {
			n.ReportViolation("%s has the extra routes %v", source.Config.Hostname, actual)
		}
	}
}

func (n *node) getExpectedNextHops(distances [][]uint64, to int) (nextHops []route.Path) {
	for index, current := range n.ports {
		for _, end := range current.ends {
			distance := uint64(current.metric) + distances[end.node.Config.SystemID-1][to]
			if end.node != n && !current.isCut && distance == distances[n.Config.SystemID-1][to] && len(nextHops) < spf.MaxNextHopCount {
				nextHops = append(nextHops, route.Path{Port: route.PortID(index + 1)})
			}
		}
	}
	return nextHops
}
