package record

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
)

// maxForeignCount bounds the routes outside the workload that a table keeps.
const maxForeignCount = 1 << 16

// DumpBuilder reduces whole tables to a Dump. AddCard and AddNeighbor may be
// called concurrently.
type DumpBuilder struct {
	recorder *Recorder
	router   *topology.Router
	random   *rand.Rand
	// number counts the dumps of the series from 1.
	number     int
	sampleSize uint32

	mutex sync.Mutex
	dump  Dump
	codes map[Entry]EntryCode
	// reductions shares the work among cards whose tables have the same digest.
	reductions map[uint32]func() (CardTable, error)
}

// dumpSeries identifies the dumps of one router that are taken on the same occasions.
type dumpSeries struct {
	router      string
	isConverged bool
}

// BeginDump starts a dump of router. Call it before requesting any table.
// settleTime becomes Dump.SettleTime.
func (r *Recorder) BeginDump(router *topology.Router, settleTime time.Duration) *DumpBuilder {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	series := dumpSeries{router.Name, settleTime > 0}
	r.dumpCounts[series]++
	// The nth converged dumps of all routers have the same sample, so the checker evaluates it once.
	random := rand.New(rand.NewPCG(r.universe.Spec.Seed, r.dumpCounts[series]))
	stride := r.sampling.Stride
	offset := random.Uint32N(stride)
	return &DumpBuilder{
		recorder: r, router: router, random: random, number: int(r.dumpCounts[series]),
		sampleSize: (uint32(r.universe.Len()) + stride - 1 - offset) / stride,
		dump: Dump{
			Router: router.Name, Start: Now(), SettleTime: settleTime, HasBackups: true, Offset: offset, Stride: stride, Entries: []Entry{{}},
		},
		codes:      map[Entry]EntryCode{{}: 0},
		reductions: map[uint32]func() (CardTable, error){},
	}
}

// BeginDeadlineDump is BeginDump for a dump with Dump.AtDeadline.
func (r *Recorder) BeginDeadlineDump(router *topology.Router) *DumpBuilder {
	builder := r.BeginDump(router, 0)
	builder.dump.AtDeadline = true
	return builder
}

// SelectNeighbors returns the emulated neighbors whose tables belong in the
// dump: all of them, or a seeded few in a large fleet.
func (b *DumpBuilder) SelectNeighbors() []*topology.Neighbor {
	if b.dump.Stride == 1 || len(b.router.Neighbors) <= sampledNeighborCount {
		return b.router.Neighbors
	}
	first := b.random.IntN(len(b.router.Neighbors) - sampledNeighborCount + 1)
	return b.router.Neighbors[first : first+sampledNeighborCount]
}

// AddCard adds the table that the card in slot dumped. Omit a card that did not answer.
func (b *DumpBuilder) AddCard(slot int, snapshot fib.Snapshot) error {
	if err := snapshot.DecodeNextHops(); err != nil {
		return fmt.Errorf("next hops of card %d of router %s: %w", slot, b.router.Name, err)
	}
	resolutions := reduceNextHops(&snapshot)
	digest := digestSnapshot(snapshot, resolutions)
	b.mutex.Lock()
	if b.reductions[digest] == nil {
		b.reductions[digest] = sync.OnceValues(func() (CardTable, error) { return b.reduceSnapshot(snapshot) })
	}
	reduce := b.reductions[digest]
	b.mutex.Unlock()

	table, err := reduce()
	if err != nil {
		return fmt.Errorf("table of card %d of router %s: %w", slot, b.router.Name, err)
	}
	table.Slot, table.Position, table.Digest = slot, snapshot.Position, digest
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.router.Config.ISIS.IsEnabled() {
		isEqual := func(other ResolutionTable) bool { return reflect.DeepEqual(other, resolutions) }
		if !slices.ContainsFunc(b.dump.Resolutions, isEqual) {
			b.dump.Resolutions = append(b.dump.Resolutions, resolutions)
		}
		table.ResolutionIndex = slices.IndexFunc(b.dump.Resolutions, isEqual)
	}
	b.dump.Cards = append(b.dump.Cards, table)
	return nil
}

func reduceNextHops(snapshot *fib.Snapshot) ResolutionTable {
	table := ResolutionTable{}
	for _, hop := range snapshot.ListNextHops() {
		if paths := api.DescribeNextHop(hop, snapshot.Directory.Ports).Paths; len(paths) > 0 {
			slices.SortFunc(paths, func(left, right api.ForwardingPath) int { return cmp.Compare(left.Port, right.Port) })
			table[hop.Prefix] = Resolution{hop.Cost, paths}
		}
	}
	return table
}

// digestSnapshot hashes the routes, the meaning of their IDs and the resolutions.
func digestSnapshot(snapshot fib.Snapshot, resolutions ResolutionTable) uint32 {
	sources := map[route.SourceID]netip.Addr{}
	for source, neighbor := range snapshot.Directory.Neighbors {
		sources[source] = neighbor.Address
	}
	// fmt prints maps in key order.
	directory := fmt.Append(nil, snapshot.Directory.Ports, sources)
	for _, hop := range snapshot.ListNextHops() {
		directory = fmt.Append(directory, hop.ID, hop.Prefix, resolutions[hop.Prefix])
	}
	return crc32.Update(crc32.ChecksumIEEE(directory), crc32.IEEETable, snapshot.Routes)
}

func (b *DumpBuilder) reduceSnapshot(snapshot fib.Snapshot) (CardTable, error) {
	table := CardTable{Foreign: map[netip.Prefix]EntryCode{}}
	sample := make([]EntryCode, b.sampleSize)
	codes := map[route.Entry]EntryCode{}
	getCode := func(entry route.Entry) EntryCode {
		code, found := codes[entry]
		if !found {
			code = b.internEntry(resolveEntry(entry, &snapshot))
			codes[entry] = code
		}
		return code
	}
	err := snapshot.Routes.Walk(func(change route.Change) {
		table.RouteCount++
		if change.Entry.Stale {
			table.StaleCount++
		}
		switch index, found := b.recorder.universe.FindIndex(change.Prefix); {
		case found && index%b.dump.Stride == b.dump.Offset:
			sample[index/b.dump.Stride] = getCode(change.Entry)
		case !found && len(table.Foreign) < maxForeignCount:
			table.Foreign[change.Prefix.NetIP()] = getCode(change.Entry)
		}
	})
	table.Differences = b.findDifferences(sample)
	return table, err
}

func resolveEntry(entry route.Entry, snapshot *fib.Snapshot) Entry {
	directory := snapshot.Directory
	getName := func(port route.PortID) string {
		if port == route.DiscardPort {
			return DiscardPort
		}
		if port.IsRecursive() {
			return GetRecursivePort(snapshot.FindNextHop(port).Prefix)
		}
		return cmp.Or(directory.Ports[port], fmt.Sprintf("(unnamed port %d)", port))
	}
	resolved := Entry{Port: getName(entry.Port), Source: directory.Neighbors[entry.Source].Address, Stale: entry.Stale}
	if entry.Backup != route.NoPort {
		resolved.Backup = getName(entry.Backup)
	}
	return resolved
}

func (b *DumpBuilder) internEntry(entry Entry) EntryCode {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if _, found := b.codes[entry]; !found {
		b.codes[entry] = EntryCode(len(b.dump.Entries))
		b.dump.Entries = append(b.dump.Entries, entry)
	}
	return b.codes[entry]
}

// findDifferences compares sample with Dump.Codes, which the first sample becomes.
func (b *DumpBuilder) findDifferences(sample []EntryCode) map[uint32]EntryCode {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.dump.Codes == nil {
		b.dump.Codes = sample
	}
	differences := map[uint32]EntryCode{}
	for position, code := range sample {
		if code != b.dump.Codes[position] {
			differences[uint32(position)] = code
		}
	}
	return differences
}

// AddNeighbor adds the routes that the speaker of neighbor holds now.
func (b *DumpBuilder) AddNeighbor(neighbor *topology.Neighbor, speaker *emulator.Speaker) {
	snapshot := speaker.GetSnapshot()
	table := NeighborTable{
		Neighbor: neighbor.Index, WrongNextHopCount: speaker.GetStatus().WrongNextHopCount,
		Held:    make([]byte, (b.sampleSize+7)/8),
		Digests: snapshot.Digests, DigestStride: uint32(snapshot.DigestStride), DigestOffset: uint32(snapshot.DigestOffset),
		Foreign: map[netip.Prefix]workload.Digest{},
	}
	for position := range b.sampleSize {
		if snapshot.Held.Has(b.dump.Offset + position*b.dump.Stride) {
			table.Held[position/8] |= 1 << (position % 8)
		}
	}
	for position := range table.Digests {
		if index := uint32(position)*table.DigestStride + table.DigestOffset; int(index) >= b.recorder.universe.Len() || !snapshot.Held.Has(index) {
			table.Digests[position] = 0
		}
	}
	for prefix, digest := range snapshot.Foreign {
		if len(table.Foreign) < maxForeignCount {
			table.Foreign[prefix.NetIP()] = digest
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.dump.Neighbors = append(b.dump.Neighbors, table)
}

// Finish records the dump.
func (b *DumpBuilder) Finish() {
	b.dump.End = Now()
	slices.SortFunc(b.dump.Cards, func(left, right CardTable) int { return left.Slot - right.Slot })
	b.recorder.Add(&Record{Dumps: []Dump{b.dump}})
	if b.dump.SettleTime > 0 {
		b.recorder.mutex.Lock()
		defer b.recorder.mutex.Unlock()
		b.recorder.lastConvergences[b.router.Name] = b.dump.Start.Add(-b.dump.SettleTime)
	}
}
