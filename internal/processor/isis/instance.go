// Package isis is the level 2 update process of IS-IS (ISO 10589 section 7.3): the database, reliable flooding over
// point-to-point circuits, aging, purges and the origination of the router's own LSPs. The line cards own the adjacencies.
//
// An [Instance] has no sockets, goroutines or clock. Its owner calls [Instance.Advance] after any
// other method that changes it and at the deadline that Advance returned, and carries out the [Effects].
//
// Everything that a successor needs leaves the instance as [Record]s, which the owner stores on the
// cards and confirms with [Instance.ConfirmStored]. Two rules make any copy of the confirmed records sufficient:
//
//  1. No SNP names a version of an LSP before it is stored, so a neighbor repeats what a successor would lack.
//     Flooding it onward does not wait.
//  2. An own LSP is not sent before it is stored, so its sequence number never regresses.
//
// [New] is both the cold start and the takeover. Own LSPs are a function of the config, the adjacencies and
// the previous own LSPs, so an instance that starts from records originates nothing until one of them changes.
// Complete CSNPs, at the start and then periodically, recover whatever flooding the predecessor left unfinished.
package isis

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"nsfr/internal/platform/wait"
	"nsfr/internal/processor/spf"
	wire "nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// heldDownMetric is that of an unstable link, which then carries only what has no other path.
const heldDownMetric = wire.MaxLinkMetric - 1

// Config holds the parameters of the router.
type Config struct {
	SystemID wire.SystemID
	// Addressing and Hostname go into fragment 0.
	wire.Addressing
	Hostname string
	// Key signs and verifies LSPs and SNPs, unless it is empty.
	Key string
	// Prefixes are always advertised.
	Prefixes []wire.Prefix
	// Overload sets the overload bit, as for maintenance.
	Overload bool
	// StartupTimeout bounds the overload bit of a start without records.
	StartupTimeout time.Duration
	Circuits       []CircuitConfig
}

// CircuitConfig holds the parameters of one port.
type CircuitConfig struct {
	Port   route.PortID
	Card   int
	Metric uint32
	// Prefixes are advertised while the adjacency is usable.
	Prefixes []wire.Prefix
}

// Transmission is a PDU to send on a port. It may be lost.
type Transmission struct {
	Port route.PortID
	Card int
	PDU  []byte
}

// Effects is the result of [Instance.Advance].
type Effects struct {
	// Records must be stored atomically, and after those of earlier calls. Batch numbers them for ConfirmStored.
	Records []Record
	Batch   uint64
	// Transmissions need not wait for Records.
	Transmissions []Transmission
	// IsSPFDue asks for a computation from GetSPFInput.
	IsSPFDue bool
	// Deadline is the time of the next call.
	Deadline time.Time
}

// Counters describe the work of an instance.
type Counters struct {
	ReceivedLSPs, SentLSPs, RetransmittedLSPs uint64
	// OriginatedLSPs includes refreshes and purges of own fragments.
	OriginatedLSPs uint64
	// SupersededLSPs counts own LSPs that arrived in a newer version. If it keeps growing, another router has this system ID.
	SupersededLSPs uint64
	Drops          wire.DropCounters
}

// Instance is the update process of one router. It is not safe for concurrent use.
type Instance struct {
	config   Config
	database database
	store    store
	// circuits is sorted by port.
	circuits []*circuit
	overload overload
	// superseded holds the sequence numbers of the own LSPs that the network has in a newer version.
	superseded map[wire.LSPID]uint32
	// refreshDeadline is the time at which the oldest own LSP must be refreshed.
	refreshDeadline          time.Time
	origination, computation throttle
	counters                 Counters
}

// New returns an instance that continues from records, or starts cold with the overload bit if there are none.
// A port keeps its recorded adjacency until SetAdjacency replaces it. The instance is usable even
// if an error names records that it could not decode, since the neighbors supply the LSPs again.
func New(config Config, records []Record, now time.Time) (*Instance, error) {
	i := &Instance{config: config, database: database{entries: map[wire.LSPID]*entry{}}, superseded: map[wire.LSPID]uint32{}}
	i.overload.awaited = map[wire.LSPID]uint32{}
	i.Configure(config, now)
	var err error
	for _, record := range records {
		err = errors.Join(err, i.restoreRecord(record, now))
	}
	if i.database.entries[config.SystemID.GetNodeID().GetLSPID(0)] == nil {
		i.setOverloadDeadline(reasonStartup, now.Add(config.StartupTimeout))
	}
	return i, err
}

// Configure replaces the config. Circuits that remain keep their state.
func (i *Instance) Configure(config Config, now time.Time) {
	previousID := i.config.SystemID
	i.config = config
	if config.SystemID != previousID {
		clear(i.superseded)
		for _, stored := range i.database.getSystemEntries(previousID) {
			if !stored.IsPurge() {
				i.purge(stored.Summary, now)
			}
		}
	}
	var circuits []*circuit
	for _, configured := range config.Circuits {
		current := cmp.Or(i.findCircuit(configured.Port), &circuit{})
		current.CircuitConfig = configured
		circuits = append(circuits, current)
	}
	for _, previous := range i.circuits {
		if !slices.Contains(circuits, previous) {
			i.SetAdjacency(previous.Port, wire.Adjacency{})
		}
	}
	slices.SortFunc(circuits, func(a, b *circuit) int { return cmp.Compare(a.Port, b.Port) })
	i.circuits = circuits
	i.origination.isRequested, i.computation.isRequested = true, true
}

func (i *Instance) findCircuit(port route.PortID) *circuit {
	comparePort := func(c *circuit, port route.PortID) int { return cmp.Compare(c.Port, port) }
	index, isFound := slices.BinarySearchFunc(i.circuits, port, comparePort)
	if !isFound {
		return nil
	}
	return i.circuits[index]
}

// SetAdjacency applies a card's report. The ports of a lost card have the zero value.
func (i *Instance) SetAdjacency(port route.PortID, adjacency wire.Adjacency) {
	if adjacency.State != wire.Up {
		adjacency = wire.Adjacency{}
	}
	current := i.findCircuit(port)
	if current == nil || current.adjacency == adjacency {
		return
	}
	if current.setAdjacency(adjacency) {
		current.awaitsNeighborLSP = current.isUp() && i.offersTransit(current)
	}
	i.store.putAdjacency(port, adjacency)
	i.origination.isRequested, i.computation.isRequested = true, true
}

// Advance applies the deadlines up to now, and returns what has accumulated since the last call.
func (i *Instance) Advance(now time.Time) (effects Effects) {
	i.expireEntries(now)
	i.updateOverload(now)
	if hasExpired(i.refreshDeadline, now) {
		i.origination.isRequested, i.refreshDeadline = true, time.Time{}
	}
	if i.origination.admit(now) {
		i.originate(now)
	}
	effects.IsSPFDue = i.computation.admit(now)
	effects.Records, effects.Batch = i.store.takeBatch()
	deadlines := []time.Time{
		i.database.nextExpiry, i.refreshDeadline, i.origination.getDeadline(), i.computation.getDeadline(),
		i.overload.deadlines[reasonStartup], i.overload.deadlines[reasonDatabaseFull],
	}
	for _, deadline := range deadlines {
		effects.Deadline = wait.GetEarlierDeadline(effects.Deadline, deadline)
	}
	for _, current := range i.circuits {
		if current.isUp() {
			i.transmit(current, &effects, now)
		}
	}
	return effects
}

// GetSPFInput returns a snapshot, which stays valid while the instance changes.
func (i *Instance) GetSPFInput() spf.Input {
	input := spf.Input{Root: i.config.SystemID, LSPs: make([]*wire.LSP, len(i.database.sorted))}
	for index, stored := range i.database.sorted {
		input.LSPs[index] = stored.LSP
	}
	for _, current := range i.circuits {
		if current.isInTopology() {
			input.Adjacencies = append(input.Adjacencies, spf.Adjacency{
				Port: current.Port, Card: current.Card, Metric: current.getMetric(),
				Neighbor: current.adjacency.Neighbor, Families: current.adjacency.Families,
			})
		}
	}
	return input
}

// GetDatabase returns copies of all LSPs and purges, sorted by ID, with the lifetimes that remain at now.
func (i *Instance) GetDatabase(now time.Time) []wire.LSP {
	lsps := make([]wire.LSP, len(i.database.sorted))
	for index, stored := range i.database.sorted {
		lsps[index] = *stored.LSP
		lsps[index].Summary = stored.getSummary(now)
	}
	return lsps
}

// GetCounters returns the totals since New.
func (i *Instance) GetCounters() Counters { return i.counters }

func hasExpired(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }
