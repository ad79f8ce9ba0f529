package isis

import (
	"errors"
	"maps"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	wire "nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

const testKey = "secret"

var (
	ownID     = wire.SystemID(1).GetNodeID().GetLSPID(0)
	foreignID = wire.SystemID(9).GetNodeID().GetLSPID(0)
)

// fixture is system 1, whose ports 2 and 3 lead to the systems of those numbers.
type fixture struct {
	*Instance
	t       *testing.T
	now     time.Time
	records map[string]Record
	// isStoreBlocked keeps batches in pending.
	isStoreBlocked bool
	pending        []Effects
	// The PDUs that each port has sent since the last call of receive or run.
	lsps  map[route.PortID][]*wire.LSP
	psnps map[route.PortID][]wire.Summary
	csnps map[route.PortID][]*wire.SNP
}

func getAdjacency(port route.PortID) wire.Adjacency {
	return wire.Adjacency{State: wire.Up, Neighbor: wire.SystemID(port), Generation: 1, Families: route.FamilySet{true, true}}
}

func newColdFixture(t *testing.T) *fixture {
	f := &fixture{t: t, now: time.Unix(1e9, 0), records: map[string]Record{}}
	f.Instance, _ = New(Config{
		SystemID: 1, Key: testKey, Hostname: "core1", StartupTimeout: 2 * time.Minute,
		Circuits: []CircuitConfig{{Port: 2, Metric: 10}, {Port: 3, Metric: 10}},
	}, nil, f.now)
	f.SetAdjacency(2, getAdjacency(2))
	f.SetAdjacency(3, getAdjacency(3))
	f.run(0)
	return f
}

// newFixture returns a router whose startup is over, and whose neighbors have acknowledged everything.
func newFixture(t *testing.T) *fixture {
	f := newColdFixture(t)
	f.SetBGPConverged(true)
	for range 2 {
		f.receiveCSNP(2, f.getOwnLSP().Summary)
		f.receiveCSNP(3, f.getOwnLSP().Summary)
		f.run(2 * time.Second)
	}
	return f
}

func (f *fixture) run(duration time.Duration) {
	f.lsps, f.psnps, f.csnps = map[route.PortID][]*wire.LSP{}, map[route.PortID][]wire.Summary{}, map[route.PortID][]*wire.SNP{}
	for end := f.now.Add(duration); ; {
		effects := f.Advance(f.now)
		f.collectPDUs(effects.Transmissions)
		if len(effects.Records) > 0 {
			f.pending = append(f.pending, effects)
		}
		switch {
		case len(f.pending) > 0 && !f.isStoreBlocked:
			for _, record := range f.pending[0].Records {
				f.records[record.Key] = record
			}
			maps.DeleteFunc(f.records, func(_ string, record Record) bool { return len(record.Value) == 0 })
			f.ConfirmStored(f.pending[0].Batch)
			f.pending = f.pending[1:]
		case effects.Deadline.After(end):
			f.now = end
			return
		case !effects.Deadline.After(f.now):
			f.t.Fatalf("deadline %s at %s", effects.Deadline, f.now)
		default:
			f.now = effects.Deadline
		}
	}
}

func (f *fixture) collectPDUs(transmissions []Transmission) {
	for _, sent := range transmissions {
		switch pdu, err := wire.Decode(sent.PDU, f.config.Key); pdu := pdu.(type) {
		case *wire.LSP:
			f.lsps[sent.Port] = append(f.lsps[sent.Port], pdu)
		case *wire.SNP:
			if pdu.IsComplete {
				f.csnps[sent.Port] = append(f.csnps[sent.Port], pdu)
			} else {
				f.psnps[sent.Port] = append(f.psnps[sent.Port], pdu.Entries...)
			}
		default:
			f.t.Fatal(err)
		}
	}
}

func (f *fixture) receive(port route.PortID, pdu []byte) {
	f.t.Helper()
	f.expect(f.Receive(port, pdu, f.now) == nil, "an accepted PDU")
	f.run(0)
}

func (f *fixture) receiveCSNP(port route.PortID, entries ...wire.Summary) {
	f.receive(port, (&wire.SNP{Source: wire.SystemID(port), IsComplete: true, Last: wire.MaxLSPID, Entries: entries}).Encode(testKey))
}

func (f *fixture) takeOver() {
	f.t.Helper()
	var err error
	f.Instance, err = New(f.config, slices.Collect(maps.Values(f.records)), f.now)
	f.expect(err == nil, "valid records")
	f.pending, f.isStoreBlocked = nil, false
	f.run(0)
}

func (f *fixture) getOwnLSP() *wire.LSP { return f.database.entries[ownID].LSP }

func (f *fixture) expect(condition bool, expectation string) {
	f.t.Helper()
	if !condition {
		f.t.Fatalf("expected %s; sent LSPs %v, PSNPs %v; database %+v", expectation, f.lsps, f.psnps, f.GetDatabase(f.now))
	}
}

func newLSP(id wire.LSPID, sequence uint32, lifetime uint16) *wire.LSP {
	return wire.NewLSP(wire.Summary{ID: id, Sequence: sequence, Lifetime: lifetime}, wire.Content{}, testKey)
}

func (f *fixture) setPrefixes(indexes ...int) {
	config := f.config
	config.Prefixes = nil
	for _, index := range indexes {
		address := netip.AddrFrom4([4]byte{10, 0, byte(index >> 8), byte(index)})
		config.Prefixes = append(config.Prefixes, wire.Prefix{Prefix: netip.PrefixFrom(address, 32)})
	}
	f.Configure(config, f.now)
	f.run(2 * time.Second)
}

func TestReceivedLSPIsFloodedAtOnceAndNamedOnlyWhenStored(t *testing.T) {
	f := newFixture(t)
	f.isStoreBlocked = true
	f.receive(2, newLSP(foreignID, 1, 1200).Data)
	f.expect(len(f.lsps[3]) == 1 && len(f.lsps[2]) == 0 && len(f.psnps) == 0, "flooding without an acknowledgment")
	f.receive(2, newLSP(foreignID, 1, 1200).Data)
	f.run(csnpInterval)
	f.expect(len(f.psnps) == 0 && len(f.csnps[2][0].Entries) == 1, "no SNP with the LSP")
	f.expect(len(f.lsps[3]) == 2, "a retransmission every 5 s")
	f.isStoreBlocked = false
	f.run(0)
	f.expect(len(f.psnps[2]) == 1 && f.psnps[2][0].Sequence == 1, "the acknowledgment")
}

func TestOwnLSPIsSentOnlyWhenStored(t *testing.T) {
	f := newFixture(t)
	sequence := f.getOwnLSP().Sequence
	f.isStoreBlocked = true
	f.SetAdjacency(3, wire.Adjacency{})
	f.receiveCSNP(2)
	f.expect(len(f.lsps) == 0, "no LSP")
	f.isStoreBlocked = false
	f.run(0)
	f.expect(len(f.lsps[2]) == 1 && f.lsps[2][0].Sequence == sequence+1 && len(f.lsps[2][0].Neighbors) == 1, "the new LSP")
}

func TestTakeoverOriginatesNothingAndKeepsUnreportedAdjacencies(t *testing.T) {
	f := newFixture(t)
	f.receive(2, newLSP(foreignID, 1, 1200).Data)
	f.takeOver()
	f.expect(len(f.csnps[2]) == 1 && len(f.csnps[3][0].Entries) == 2, "CSNPs at once")
	f.expect(len(f.GetSPFInput().Adjacencies) == 2, "both adjacencies")
	f.SetAdjacency(2, getAdjacency(2))
	f.run(time.Minute)
	f.expect(len(f.lsps) == 0 && f.counters.OriginatedLSPs == 0 && f.GetOverloadReason() == "", "no change")
	f.expect(len(f.csnps[3]) == 6, "a CSNP every 10 s, since the neighbor does not acknowledge them")
	f.receive(3, (&wire.SNP{Source: 3, Entries: []wire.Summary{{ID: foreignID, Lifetime: 1}}}).Encode(testKey))
	f.expect(len(f.lsps[3]) == 1 && f.lsps[3][0].Lifetime == 1140, "the LSP whose flooding was unfinished, and has aged")
}

func TestRestartOvertakesOldOwnLSPsAndPurgesUnusedFragments(t *testing.T) {
	f := newFixture(t)
	f.receive(2, newLSP(ownID, 70, 1200).Data)
	f.expect(len(f.lsps[2]) == 1 && f.lsps[3][0].Sequence == 71 && f.lsps[3][0].Hostname == "core1", "the current content at 71")
	for _, id := range []wire.LSPID{ownID + 5, ownID + 256} {
		f.run(time.Second)
		f.receive(2, newLSP(id, 8, 1200).Data)
		f.expect(len(f.lsps[2]) == 1 && f.lsps[3][0].ID == id && f.lsps[3][0].IsPurge() && f.lsps[3][0].Sequence == 8, "a purge")
	}
	f.run(time.Second)
	f.receive(2, newLSP(ownID, 71, 0).Data)
	f.expect(f.lsps[2][0].Sequence == 72 && !f.lsps[2][0].IsPurge(), "a new LSP after a purge by another router")
}

func TestColdStartIsOverloadedFromItsFirstLSPUntilSynchronizedAndConverged(t *testing.T) {
	f := newColdFixture(t)
	f.expect(f.lsps[2][0].Sequence == 1 && f.lsps[2][0].Overload, "overload in the first LSP")
	f.takeOver()
	f.expect(f.counters.OriginatedLSPs == 0 && f.GetOverloadReason() == "startup", "a takeover that keeps the bit")
	f.receiveCSNP(2)
	f.receiveCSNP(3)
	f.run(time.Second)
	f.expect(f.getOwnLSP().Overload, "overload until BGP has converged")
	missing := newLSP(foreignID, 1, 1200)
	f.receiveCSNP(3, missing.Summary)
	f.SetBGPConverged(true)
	f.run(time.Second)
	f.expect(f.getOwnLSP().Overload, "overload while an LSP is missing")
	f.receive(3, missing.Data)
	f.expect(!f.getOwnLSP().Overload, "the end of the overload")
}

func TestStartupOverloadEndsAtItsDeadlineDespiteATakeover(t *testing.T) {
	f := newColdFixture(t)
	f.SetBGPConverged(true)
	f.receive(2, (&wire.SNP{Source: 2, IsComplete: true, First: 5, Last: wire.MaxLSPID}).Encode(testKey))
	f.receiveCSNP(3)
	f.run(time.Minute)
	f.takeOver()
	f.run(time.Minute - time.Millisecond)
	f.expect(f.getOwnLSP().Overload, "overload while a CSNP is missing")
	f.run(time.Millisecond)
	f.expect(!f.getOwnLSP().Overload, "the end of the overload")
}

func TestPurgeIsFloodedAndKeptForZeroAgeLifetimeAcrossATakeover(t *testing.T) {
	f := newFixture(t)
	f.receive(2, newLSP(foreignID, 4, 0).Data)
	f.expect(len(f.psnps[2]) == 1 && len(f.lsps) == 0 && f.database.entries[foreignID] == nil, "only an acknowledgment of an unknown purge")
	f.receive(2, newLSP(foreignID, 4, 1200).Data)
	f.receive(2, newLSP(foreignID, 4, 0).Data)
	f.run(burstInterval)
	f.expect(f.database.entries[foreignID].IsPurge() && f.counters.SentLSPs >= 2, "a stored purge")
	f.run(30 * time.Second)
	f.expect(len(f.lsps[3]) == 6 && f.lsps[3][0].IsPurge(), "the purge until it is acknowledged")
	f.takeOver()
	f.run(29 * time.Second)
	f.receive(3, newLSP(foreignID, 4, 1200).Data)
	f.expect(len(f.lsps[3]) == 1 && f.lsps[3][0].IsPurge(), "the purge in answer to the old LSP")
	f.run(time.Second)
	f.expect(f.database.entries[foreignID] == nil && f.records[formatLSPKey(foreignID)].Key == "", "the deletion")
}

func TestExpiredLSPIsPurgedButNotBeforeMaxAge(t *testing.T) {
	f := newFixture(t)
	f.receive(2, newLSP(foreignID, 4, 1).Data)
	f.run(minReceivedLifetime - time.Millisecond)
	f.expect(!f.database.entries[foreignID].IsPurge(), "an LSP that outlives a corrupted lifetime")
	f.run(time.Second)
	f.expect(len(f.lsps[2]) == 1 && f.lsps[2][0].IsPurge() && f.lsps[2][0].Sequence == 4, "a signed purge")
}

func TestExhaustedSequenceRestartsAfterThePurgeIsGone(t *testing.T) {
	f := newFixture(t)
	f.receive(2, newLSP(ownID, math.MaxUint32, 1200).Data)
	f.run(2*zeroAgeLifetime - time.Second)
	f.takeOver()
	f.expect(f.getOwnLSP().IsPurge() && f.getOwnLSP().Sequence == math.MaxUint32, "a purge")
	f.run(time.Second)
	f.expect(!f.getOwnLSP().IsPurge() && f.getOwnLSP().Sequence == 1, "sequence number 1")
}

func TestItemsStayInTheirFragments(t *testing.T) {
	f := newFixture(t)
	var indexes []int
	for index := range 500 {
		indexes = append(indexes, 2*index+1)
	}
	f.setPrefixes(indexes...)
	before, count := f.getItemFragments(), f.counters.OriginatedLSPs
	f.expect(len(before) == 502 && len(f.database.sorted) == 4, "four fragments")
	for _, stored := range f.database.sorted {
		f.expect(len(stored.Data) <= wire.MaxOriginatedSize, "fragments that fit")
	}
	f.setPrefixes(append(indexes[1:], 0)...)
	for key, fragment := range f.getItemFragments() {
		f.expect(fragment == before[key], "no item in another fragment")
	}
	f.expect(f.counters.OriginatedLSPs == count+1, "one changed fragment")
	f.setPrefixes(indexes[499])
	f.takeOver()
	f.expect(f.counters.OriginatedLSPs == 0 && f.database.entries[ownID+1].IsPurge() && len(f.database.entries[ownID+3].Prefixes) == 1,
		"purges of the empty fragments, and no compaction by a takeover")
}

func TestAdjacencyFlagsDecideTheAdvertisedMetric(t *testing.T) {
	f := newFixture(t)
	heldDown, failed := getAdjacency(2), getAdjacency(3)
	heldDown.IsHeldDown, failed.AwaitsBFD = true, true
	f.SetAdjacency(2, heldDown)
	f.SetAdjacency(3, failed)
	f.run(0)
	f.expect(slices.Equal(f.getOwnLSP().Neighbors, []wire.Neighbor{{ID: 0x200, Metric: heldDownMetric}}), "only the unstable link")
	f.expect(len(f.GetSPFInput().Adjacencies) == 1 && f.GetSPFInput().Adjacencies[0].Metric == heldDownMetric, "the same in SPF")
}

func TestNewSystemIDAndKeyReplaceTheOwnLSPs(t *testing.T) {
	f := newFixture(t)
	config := f.config
	config.Key = "other"
	f.Configure(config, f.now)
	f.run(time.Second)
	f.expect(len(f.lsps[2]) == 1, "an LSP with the new key")
	config.SystemID = foreignID.GetSystemID()
	f.Configure(config, f.now)
	f.run(time.Second)
	f.expect(len(f.lsps[2]) == 2 && f.getOwnLSP().IsPurge() && f.database.entries[foreignID].Hostname == "core1", "a purge and a new LSP")
}

func TestInvalidPDUsAreCountedAndDropped(t *testing.T) {
	f := newFixture(t)
	valid := newLSP(foreignID, 1, 1200)
	err := errors.Join(
		f.Receive(2, valid.Data[:30], f.now),
		f.Receive(2, wire.NewLSP(valid.Summary, wire.Content{}, "other").Data, f.now),
		f.Receive(2, (&wire.Hello{}).Encode(testKey, 0), f.now),
		f.Receive(2, (&wire.SNP{Source: 3}).Encode(testKey), f.now),
		f.Receive(7, valid.Data, f.now),
	)
	expected := wire.DropCounters{Malformed: 1, Authentication: 1, Unsupported: 1, Rejected: 2}
	f.expect(err != nil && f.counters.Drops == expected && len(f.database.sorted) == 1, "five drops")
}

func TestDamagedRecordsAreReportedAndDeleted(t *testing.T) {
	f := newFixture(t)
	var err error
	damaged := []Record{{Key: "lsp/1", Value: []byte{1}}, {Key: "adjacency/x", Value: []byte("{}")}, {Key: "overload/x"}, {Key: "x"}}
	f.Instance, err = New(f.config, damaged, f.now)
	records := f.Advance(f.now).Records
	for index, record := range damaged {
		f.expect(err != nil && records[index].Key == record.Key && records[index].Value == nil, "the deletion of "+record.Key)
	}
	f.expect(f.getOwnLSP().Overload, "a cold start")
}

func TestFullDatabaseDropsLSPsAndSetsOverload(t *testing.T) {
	f := newFixture(t)
	content := wire.Content{Neighbors: make([]wire.Neighbor, 5000)}
	summary := wire.Summary{ID: foreignID, Sequence: 1, Lifetime: 1200}
	for f.Receive(2, wire.NewLSP(summary, content, testKey).Data, f.now) == nil {
		summary.ID++
	}
	f.SetAdjacency(3, wire.Adjacency{})
	f.run(databaseFullTime)
	f.expect(f.database.size <= MaxDatabaseSize && f.database.size > MaxDatabaseSize*9/10, "a database at the limit")
	f.expect(f.getOwnLSP().Overload, "overload")
	f.receive(2, newLSP(foreignID, 1, 0).Data)
	f.run(databaseFullTime)
	f.expect(!f.getOwnLSP().Overload, "the end of the overload")
}

func TestLargeDatabaseIsDescribedWithoutGapsAndSentInBursts(t *testing.T) {
	f := newFixture(t)
	for index := range wire.LSPID(200) {
		f.receive(2, newLSP(foreignID+3*index, 1, 1200).Data)
	}
	f.takeOver()
	next, count := wire.LSPID(0), 0
	for _, csnp := range f.csnps[3] {
		f.expect(csnp.First == next && csnp.Entries[len(csnp.Entries)-1].ID <= csnp.Last, "adjacent ranges")
		next, count = csnp.Last+1, count+len(csnp.Entries)
	}
	f.expect(next == 0 && count == 201, "all IDs and LSPs")
	f.receiveCSNP(3)
	f.expect(len(f.lsps[3]) == burstSize, "one burst")
	f.run(time.Second)
	f.expect(len(f.lsps[3]) == 201-burstSize, "the other LSPs")
}

func TestFlappingAdjacencyIsThrottled(t *testing.T) {
	f := newFixture(t)
	for index := range 10000 {
		f.SetAdjacency(3, []wire.Adjacency{getAdjacency(3), {}}[index%2])
		f.run(time.Millisecond)
	}
	f.run(maxThrottleGap)
	f.expect(f.counters.OriginatedLSPs < 40 && len(f.getOwnLSP().Neighbors) == 1, "few LSPs, of which the last is current")
}
