package processor

import (
	"cmp"
	"net/netip"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/isis"
	"nsfr/internal/processor/nexthop"
	"nsfr/internal/processor/spf"
	wire "nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

const (
	// maxPDUsPerStep bounds the PDUs whose records share a batch, and the time for which a query waits.
	maxPDUsPerStep = 256
	// dropLogInterval separates the log lines about discarded PDUs.
	dropLogInterval = 10 * time.Second
)

// igp runs IS-IS for one epoch.
//
//	cards --PDUs, adjacencies--> run --database--> computeRoutes --next hops--> cards, RIB, loopback sessions
//	                              +--records--> cards --> confirmRecords
//
// The next hops in the FIB stream are the only state that the rest of the processor reads. A takeover
// therefore continues with its predecessor's, and waits for none of these goroutines.
type igp struct {
	active *active
	// These wake the goroutines that run starts.
	recordsSent, computationDue, instanceStarted wait.Signal
	// nextHops is that of the FIB stream.
	nextHops atomic.Pointer[nexthop.Table]
	anchors  anchors

	mutex sync.Mutex
	// instance is nil while the config has no IS-IS.
	instance *isis.Instance
	config   isis.Config
	// sentBatch is the instance's last batch of records, and sentSequence its position in the FIB stream.
	sentBatch, sentSequence uint64
	dropLoggedAt            time.Time
}

// newIGP follows the read-back of the FIB.
func newIGP(a *active) *igp {
	g := &igp{active: a, recordsSent: wait.NewSignal(), computationDue: wait.NewSignal(), instanceStarted: wait.NewSignal()}
	g.nextHops.Store(nexthop.NewTable(a.programmer.ListNextHops()))
	g.anchors.active = a
	return g
}

// run returns at the end of the epoch.
func (g *igp) run() {
	a := g.active
	for !a.topology.Load().config.ISIS.IsEnabled() && a.programmer.GetStatus().RecordDigest == 0 {
		if !a.waitForSignal(g.active.igpInputChanged) {
			return
		}
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(g.confirmRecords)
	tasks.Go(g.computeRoutes)
	tasks.Go(g.reportConvergence)
	var pdus []cardlink.PDU
	for hasNewInput := true; ; {
		deadline := g.step(hasNewInput, pdus)
		hasNewInput, pdus = false, pdus[:0]
		select {
		case <-a.ctx.Done():
			return
		case <-signalAt(deadline):
		case <-g.active.igpInputChanged:
			hasNewInput = true
		case pdu := <-a.programmer.ReceivedPDUs():
			pdus = append(pdus, pdu)
			for len(pdus) < maxPDUsPerStep && len(a.programmer.ReceivedPDUs()) > 0 {
				pdus = append(pdus, <-a.programmer.ReceivedPDUs())
			}
		}
	}
}

// signalAt returns a channel that delivers at deadline, or never if that is zero.
func signalAt(deadline time.Time) <-chan time.Time {
	if deadline.IsZero() {
		return nil
	}
	return time.After(time.Until(deadline))
}

// step returns the time of the next one, or zero.
func (g *igp) step(hasNewInput bool, pdus []cardlink.PDU) (deadline time.Time) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	a, now := g.active, time.Now()
	if hasNewInput {
		g.readInput(now)
	}
	if g.instance == nil {
		return time.Time{}
	}
	for _, pdu := range pdus {
		if err := g.instance.Receive(pdu.Port, pdu.Data, now); err != nil && now.Sub(g.dropLoggedAt) >= dropLogInterval {
			g.dropLoggedAt = now
			a.logger.Warn("IS-IS PDU discarded", "port", a.programmer.GetDirectory().Ports[pdu.Port], "error", err)
		}
	}
	return g.applyEffects(now)
}

// applyEffects requires mutex, as does readInput.
func (g *igp) applyEffects(now time.Time) (deadline time.Time) {
	programmer, effects := g.active.programmer, g.instance.Advance(now)
	if len(effects.Records) > 0 {
		records := make([]fib.Record, len(effects.Records))
		for index, record := range effects.Records {
			record.Key = fib.ISISKeyPrefix + record.Key
			records[index] = fib.Record(record)
		}
		g.sentBatch, g.sentSequence = effects.Batch, programmer.StoreRecords(records)
		g.recordsSent.Notify()
	}
	for _, transmission := range effects.Transmissions {
		programmer.SendPDU(transmission.Card, cardlink.PDU{Port: transmission.Port, Data: transmission.PDU})
	}
	if effects.IsSPFDue {
		g.computationDue.Notify()
	}
	return effects.Deadline
}

// readInput applies the config and the cards' reports.
func (g *igp) readInput(now time.Time) {
	a := g.active
	current, cards := a.topology.Load().layout, a.programmer.GetCards()
	if !current.config.ISIS.IsEnabled() {
		g.disable()
		return
	}
	switch config := current.getISISConfig(cards); {
	case g.instance == nil:
		g.enable(config, now)
	case !reflect.DeepEqual(config, g.config):
		g.config = config
		g.instance.Configure(config, now)
	}
	for _, port := range current.listPorts() {
		if !port.HasAdjacency() {
			continue
		}
		// A port that its card has yet to report keeps its recorded adjacency.
		if state := getLink(cards, port); state.Down {
			g.instance.SetAdjacency(port.ID, wire.Adjacency{})
		} else if state.Name != "" {
			g.instance.SetAdjacency(port.ID, state.Adjacency)
		}
	}
}

func (g *igp) enable(config isis.Config, now time.Time) {
	var records []isis.Record
	for _, record := range g.active.programmer.ListRecords(fib.ISISKeyPrefix) {
		record.Key = strings.TrimPrefix(record.Key, fib.ISISKeyPrefix)
		records = append(records, isis.Record(record))
	}
	if failpoint.IsEnabled("forget-lsps") {
		records = nil
	}
	instance, err := isis.New(config, records, now)
	if err != nil {
		g.active.logger.Warn("cannot use all stored IS-IS records", "error", err)
	}
	g.instance, g.config, g.sentBatch = instance, config, 0
	g.instanceStarted.Notify()
}

func (g *igp) disable() {
	var deletions []fib.Record
	for _, record := range g.active.programmer.ListRecords(fib.ISISKeyPrefix) {
		deletions = append(deletions, fib.Record{Key: record.Key})
	}
	if len(deletions) > 0 {
		g.active.programmer.StoreRecords(deletions)
	}
	g.instance = nil
	g.computationDue.Notify()
}

// getISISConfig advertises the subnets of a passive interface while it is up, and those of another with its adjacency.
func (l *layout) getISISConfig(cards []cardlink.CardState) isis.Config {
	settings := l.config.ISIS
	area, system := settings.GetIdentity()
	result := isis.Config{
		SystemID: system, Hostname: l.config.Name, Key: settings.Password, Overload: settings.Overload,
		StartupTimeout: l.config.BGP.GracePeriod, Addressing: wire.Addressing{Areas: []wire.Area{area}},
	}
	result.Addresses = []netip.Addr{cmp.Or(l.config.Loopback.IPv4, l.config.RouterID)}
	for _, prefix := range l.config.Loopback.ListPrefixes() {
		result.Prefixes = append(result.Prefixes, wire.Prefix{Prefix: prefix})
	}
	for _, port := range l.listPorts() {
		if port.ISIS == nil {
			continue
		}
		circuit := isis.CircuitConfig{Port: port.ID, Card: port.Card, Metric: port.ISIS.Metric}
		for _, family := range route.Families {
			result.Families[family] = result.Families[family] || port.GetFamilies()[family]
			if subnet := port.Ethernet.Prefixes[family]; subnet.IsValid() {
				circuit.Prefixes = append(circuit.Prefixes, wire.Prefix{Prefix: subnet.Masked(), Metric: circuit.Metric})
			}
		}
		// The overload bit would also disconnect the routers that have no other path.
		if l.config.Drain.Router || l.config.Drain.CoversLink(&port.Port) {
			circuit.Metric = wire.AvoidedLinkMetric
		}
		if port.HasAdjacency() {
			result.Circuits = append(result.Circuits, circuit)
		} else if !getLink(cards, port).Down {
			result.Prefixes = append(result.Prefixes, circuit.Prefixes...)
		}
	}
	return result
}

// confirmRecords tells the instance what the cards have stored.
func (g *igp) confirmRecords() {
	for g.active.waitForSignal(g.recordsSent) {
		g.mutex.Lock()
		instance, batch, sequence := g.instance, g.sentBatch, g.sentSequence
		g.mutex.Unlock()
		if instance == nil || g.active.programmer.WaitInstalled(g.active.ctx, sequence) != nil {
			continue
		}
		g.mutex.Lock()
		instance.ConfirmStored(batch)
		g.mutex.Unlock()
		g.active.igpInputChanged.Notify()
	}
}

// computeRoutes turns the database into next hops, and programs those that differ.
func (g *igp) computeRoutes() {
	a := g.active
	var deadline time.Time
	for {
		select {
		case <-a.ctx.Done():
			return
		case <-g.computationDue:
		case <-signalAt(deadline):
		}
		var input spf.Input
		g.mutex.Lock()
		if g.instance != nil {
			input = g.instance.GetSPFInput()
		}
		g.mutex.Unlock()
		result := spf.Compute(input)
		result.AddBackups()
		update := nexthop.Resolve(a.programmer.ListNextHops(), result.Routes, time.Now())
		if update.OmittedCount > 0 {
			a.logger.Error("IS-IS has more prefixes than the FIB has next hops", "omitted_count", update.OmittedCount)
		}
		if len(update.Changes) > 0 {
			g.storeNextHops(update.Changes)
		}
		a.programmer.ConfirmIGPComputed()
		deadline = wait.GetEarlierDeadline(update.Deadline, g.findNextSessionDeadline())
		a.updateLinks()
	}
}

// storeNextHops defines them in the stream before the RIB can program an entry with one.
func (g *igp) storeNextHops(changes []fib.NextHop) {
	records := make([]fib.Record, len(changes))
	for index, hop := range changes {
		records[index] = hop.Encode()
	}
	g.active.programmer.StoreRecords(records)
	g.active.portsChanged.Notify()
	g.nextHops.Store(nexthop.NewTable(g.active.programmer.ListNextHops()))
}
