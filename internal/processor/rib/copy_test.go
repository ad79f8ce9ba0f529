package rib

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"nsfr/internal/processor/rib/tablecopy"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// importRouter is a RIB whose streams only import.
type importRouter struct {
	*RIB
	fib       *mapFIB
	neighbors []*Neighbor
	streams   []*Stream
}

func newImportRouter(configs ...NeighborConfig) *importRouter {
	return newImportRouterWith(nonstopSettings, configs)
}

func newImportRouterWith(settings Settings, configs []NeighborConfig) *importRouter {
	r := &importRouter{fib: newMapFIB()}
	r.RIB = New(Options{Settings: settings, FIB: r.fib, BuildID: "test"})
	r.SetPorts(makePorts(len(configs)))
	for _, config := range configs {
		neighbor := r.AddNeighbor(config)
		r.neighbors = append(r.neighbors, neighbor)
		r.streams = append(r.streams, neighbor.Open(SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true}))
	}
	return r
}

func makeNeighborConfigs(count int) (configs []NeighborConfig) {
	for index := range count {
		configs = append(configs, makeNeighborConfig(index))
	}
	return configs
}

func (r *importRouter) importUpdates(t failer, index int, updates []byte) {
	t.Helper()
	if err := r.streams[index].Import(updates); err != nil {
		t.Fatalf("Import of neighbor %d: %v", index, err)
	}
}

// describeRoutes returns the entry and all paths of every prefix.
func (r *importRouter) describeRoutes() map[route.Prefix]string {
	waitUntilIdle()
	routes := map[route.Prefix]string{}
	for _, family := range route.Families {
		for found := range r.Walk(family) {
			description := fmt.Append(nil, found.Entry)
			for _, path := range found.Paths {
				description = append(path.NextHop.AppendTo(append(description, byte(path.Source))), path.Reason...)
				description = hex.AppendEncode(description, path.Attributes)
			}
			routes[found.Prefix] = string(description)
		}
	}
	return routes
}

// interruptedBuffer calls interrupt before each Write and Read.
type interruptedBuffer struct {
	data      bytes.Buffer
	interrupt func()
}

func (b *interruptedBuffer) Write(data []byte) (int, error) {
	b.interrupt()
	return b.data.Write(data)
}

func (b *interruptedBuffer) Read(data []byte) (int, error) {
	b.interrupt()
	return b.data.Read(data)
}

func (r *importRouter) writeCopy(t failer, output io.Writer, neighbors []*Neighbor) {
	copier := r.NewCopier(neighbors)
	defer copier.Close()
	err := copier.WritePrefixes(output)
	for _, neighbor := range neighbors {
		err = errors.Join(err, copier.WritePaths(neighbor, output))
	}
	if err != nil {
		t.Fatalf("write a copy: %v", err)
	}
}

func (r *importRouter) readCopy(input *bufio.Reader, streams []*Stream) error {
	loader := r.NewCopyLoader()
	defer loader.Close()
	err := loader.ReadPrefixes(input)
	for index := 0; index < len(streams) && err == nil; index++ {
		err = loader.ReadPaths(streams[index], input)
	}
	return err
}

// drawChurn returns UPDATEs for up to routeCount routes among prefixCount prefixes from firstIndex on.
func drawChurn(s *simulation, config *NeighborConfig, routeCount int) (updates []byte) {
	for routeCount > 0 {
		prefixes := s.drawPrefixes()
		routeCount -= len(prefixes)
		for chunk := range slices.Chunk(prefixes, 1+s.random.IntN(400)) {
			path := s.drawPath(config)
			path.communities = append(path.communities, make([]uint32, s.random.IntN(600))...)
			if s.random.IntN(4) == 0 {
				updates = bgp.AppendWithdrawals(updates, chunk, bgp.MaxMessageLength)
			} else {
				updates = path.appendUpdates(updates, true, chunk)
			}
		}
	}
	return updates
}

// withdrawRange returns withdrawals of both families.
func withdrawRange(start, count int) (updates []byte) {
	for _, family := range route.Families {
		prefixes := make([]route.Prefix, count)
		for index := range prefixes {
			prefixes[index] = makePrefix(family, start+index)
		}
		updates = bgp.AppendWithdrawals(updates, prefixes, bgp.MaxMessageLength)
	}
	return updates
}

// Both sides import, compact and reclaim between any two steps of the copy, and
// the last neighbor imports in parallel throughout.
func TestCopyAndReplayGiveEqualTables(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) { testCopyAndReplay(t, seed) })
	}
}

func testCopyAndReplay(t *testing.T, seed uint64) {
	const neighborCount, prefixCount = 6, 9000
	s := &simulation{random: rand.New(rand.NewPCG(seed, 1))}
	s.ports, s.prefixCount = makePorts(neighborCount+1), prefixCount
	configs := makeNeighborConfigs(neighborCount + 1)
	configs[1].AS = localAS
	for index := range configs {
		configs[index].Import = choose(s.random, testPolicies...).compiled
	}
	// The active processor of seed 1 stores plain attribute sets.
	settings := nonstopSettings
	settings.NonstopRouting = seed != 1
	active, standby := newImportRouterWith(settings, configs), newImportRouter(configs...)
	defer active.Close()
	defer standby.Close()
	if seed == 3 {
		standby.buildID = "another build"
	}
	logs := make([][]byte, neighborCount)
	churn := func(routeCount int) {
		s.firstPrefixIndex += 100
		for index := range logs {
			updates := slices.Concat(withdrawRange(s.firstPrefixIndex-100, 100), drawChurn(s, &configs[index], routeCount>>(index/5*6)))
			active.importUpdates(t, index, updates)
			logs[index] = append(logs[index], updates...)
		}
		waitUntilIdle()
	}
	churn(6 * prefixCount)
	churn(0)
	clear(logs)

	parallelUpdates := drawChurn(s, &configs[0], prefixCount)
	var importers sync.WaitGroup
	importers.Go(func() { active.importUpdates(t, neighborCount-1, parallelUpdates) })
	copied := &interruptedBuffer{interrupt: func() {
		importers.Wait()
		logs[neighborCount-1], parallelUpdates = append(logs[neighborCount-1], parallelUpdates...), nil
		churn(300)
	}}
	// One round of many neighbors numbers the prefixes, and a round of one lists them.
	roundSize := [...]int{neighborCount, neighborCount, 1}[seed%3]
	for neighbors := range slices.Chunk(active.neighbors[:neighborCount], roundSize) {
		active.writeCopy(t, copied, neighbors)
	}
	copied.interrupt = func() {
		standby.importUpdates(t, neighborCount, withdrawRange(s.random.IntN(2*prefixCount), 500))
		waitUntilIdle()
	}
	input := bufio.NewReaderSize(copied, 64<<10)
	for streams := range slices.Chunk(standby.streams[:neighborCount], roundSize) {
		if err := standby.readCopy(input, streams); err != nil {
			t.Fatalf("seed %d: read a copy: %v", seed, err)
		}
	}
	assertEqual(t, "unread bytes", input.Buffered()+copied.data.Len(), 0)
	for index, log := range logs {
		standby.importUpdates(t, index, log)
		assertEqual(t, "counters", standby.neighbors[index].GetCounters().Families, active.neighbors[index].GetCounters().Families)
	}
	assertEqualMaps(t, fmt.Sprintf("the standby of seed %d", seed), standby.describeRoutes(), active.describeRoutes())
	assertEqualMaps(t, "the standby's FIB", standby.fib.getEntries(), active.fib.getEntries())
}

// newSmallRouter returns a router with two neighbors that have the same three IPv4 prefixes.
func newSmallRouter(t failer) *importRouter {
	r := newImportRouter(makeNeighborConfigs(2)...)
	for index := range r.streams {
		r.importUpdates(t, index, makePath(index, 2).appendUpdates(nil, true, makePrefixes(0, 2)))
		r.importUpdates(t, index, makePath(index, 1).appendUpdates(nil, true, makePrefixes(2, 1)))
	}
	r.importUpdates(t, 0, makePath(0, 1).appendUpdates(nil, true, []route.Prefix{makePrefix(route.IPv6, 0)}))
	return r
}

// smallCopy is a copy of newSmallRouter in version 1 of the format, without the
// lengths and checksums of its records. It has both forms of paths.
var smallCopy = []string{
	"0100 01000000", "0400 03000000", "0500 18010000 18010001 18010002", "0300",
	"0200 01000000",
	"0600 03000000 01000000 0a000202000000000000000000000000 00", "0700 0400 00020100 0200 0001", "0800 00000000 01010000 00020000",
	"0601 01000000 01000000 fd000000000000020000000000000002 00", "0701 0200 0001", "0901 0f000000 7020010db800000000000000000000 00010000", "0300",
	"0200 01000000",
	"0600 03000000 02000000 00000000000000000000000000000000 00", "0700 0800 040a000302020200 0600 040a00030201",
	"0900 0c000000 18010000 18010001 18010002 01010000 00020000", "0300",
}

func decodeRecords(t failer, texts []string) (records [][]byte) {
	for _, text := range texts {
		record, err := hex.DecodeString(string(bytes.ReplaceAll([]byte(text), []byte(" "), nil)))
		if err != nil {
			t.Fatalf("decode %q: %v", text, err)
		}
		records = append(records, record)
	}
	return records
}

// frameRecords adds the lengths and checksums.
func frameRecords(records [][]byte) (data []byte) {
	const endRecordKind = 3
	var checksum uint32
	for _, record := range records {
		framed := append(binary.LittleEndian.AppendUint32(slices.Clone(record[:2]), uint32(len(record)-2)), record[2:]...)
		checksum = crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), framed)
		data = binary.LittleEndian.AppendUint32(append(data, framed...), checksum)
		if record[0] == endRecordKind {
			checksum = 0
		}
	}
	return data
}

func TestCopyOfVersion1Loads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		active, standby := newSmallRouter(t), newImportRouter(makeNeighborConfigs(2)...)
		defer active.Close()
		defer standby.Close()
		assertEqual(t, "error", standby.readCopy(bufio.NewReader(bytes.NewReader(frameRecords(decodeRecords(t, smallCopy)))), standby.streams), nil)
		assertEqualMaps(t, "the standby", standby.describeRoutes(), active.describeRoutes())
	})
}

// loadDamagedCopy returns the error of the load, after which every path must be
// readable and the failed neighbor must have none.
func loadDamagedCopy(t *testing.T, data []byte) (err error) {
	synctest.Test(t, func(t *testing.T) {
		standby := newImportRouter(makeNeighborConfigs(2)...)
		defer standby.Close()
		err = standby.readCopy(bufio.NewReader(bytes.NewReader(data)), standby.streams)
		standby.describeRoutes()
		assertQueriesAgreeWithFIB(t, standby.RIB, standby.fib)
		if count := standby.neighbors[1].GetCounters().Families[route.IPv4].Received; err != nil && count > 0 {
			t.Errorf("the last neighbor has %d paths after the error %v", count, err)
		}
	})
	return err
}

func TestDamagedCopyIsRefused(t *testing.T) {
	intact := frameRecords(decodeRecords(t, smallCopy))
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1 << (offset % 8)
		if loadDamagedCopy(t, flipped) == nil || loadDamagedCopy(t, intact[:offset]) == nil {
			t.Fatalf("a copy that is damaged or truncated at offset %d was accepted", offset)
		}
	}
	records := decodeRecords(t, smallCopy)
	records[0][2]++
	if err := loadDamagedCopy(t, frameRecords(records)); !errors.Is(err, tablecopy.ErrInvalid) {
		t.Errorf("the error for an unknown version is %v, expected ErrInvalidCopy", err)
	}
}

// FuzzCopyRecord replaces one record, with a valid checksum.
func FuzzCopyRecord(f *testing.F) {
	for index, record := range decodeRecords(f, smallCopy) {
		for offset := range record {
			changed := slices.Clone(record)
			changed[offset] += 1 + byte(offset%2)*127
			f.Add(uint8(index), changed)
			f.Add(uint8(index), record[:offset])
		}
	}
	f.Fuzz(func(t *testing.T, index uint8, record []byte) {
		if records := decodeRecords(t, smallCopy); len(record) >= 2 {
			records[int(index)%len(records)] = record
			_ = loadDamagedCopy(t, frameRecords(records)) // The record may be valid.
		}
	})
}

func TestClosedStreamSkipsItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		active, standby := newSmallRouter(t), newImportRouter(makeNeighborConfigs(2)...)
		defer active.Close()
		defer standby.Close()
		var copied bytes.Buffer
		active.writeCopy(t, &copied, active.neighbors)
		input, loader := bufio.NewReader(&copied), standby.NewCopyLoader()
		standby.streams[0].Close()
		results := [...]error{loader.ReadPrefixes(input), loader.ReadPaths(standby.streams[0], input), loader.ReadPaths(standby.streams[1], input)}
		loader.Close()
		assertEqual(t, "results", results, [...]error{nil, ErrClosed, nil})
		active.neighbors[0].Remove()
		assertEqualMaps(t, "the standby", standby.describeRoutes(), active.describeRoutes())
	})
}
