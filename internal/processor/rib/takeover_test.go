package rib

import (
	"iter"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	schedules "nsfr/internal/testutil/simulation"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// takeoverSimulation adds a standby and the cards' state to a simulation. It plays
// the part of the processor and of the neighbors.
type takeoverSimulation struct {
	*simulation
	scheduler *schedules.Scheduler
	standby   *simulatedStandby
	// unsent holds what each restarted neighbor has yet to resend. An element is nil
	// once its End-of-RIB has arrived.
	unsent       [simulatedNeighborCount][]route.Prefix
	isRecovering bool
	// hasRestarted tells which sessions the last takeover did not continue.
	hasRestarted [simulatedNeighborCount]bool
	// mayLose holds, for each neighbor, the prefixes for which the model had no
	// route at some time since the last convergence.
	mayLose [simulatedNeighborCount]map[route.Prefix]bool
	// soleSources holds the source of each entry without another path that a successor has
	// read back since the last convergence. Its prefix may be withdrawn once that path is gone.
	soleSources map[route.Prefix]route.SourceID
	// takeoverSequence is the last one of the previous processor.
	takeoverSequence, refreshCount uint64
	// refreshRequests holds the last request of each connection for IPv4.
	refreshRequests [simulatedNeighborCount]uint64
	// earlierConfigs holds the configs of each revision before the current one.
	earlierConfigs []map[netip.Addr]*NeighborConfig
}

type simulatedStandby struct {
	*RIB
	handles [simulatedNeighborCount]*Neighbor
	// An element of streams is nil while the session has no copy.
	streams [simulatedNeighborCount]*Stream
	// inputs holds the UPDATEs that the standby has not imported.
	inputs [simulatedNeighborCount][][]byte
	// copySequence is that of CopyInstalled, and sequence the last mirrored one.
	copySequence, sequence uint64
}

var takeoverOperations = []struct {
	weight int
	run    func(s *takeoverSimulation, index int)
}{
	{8, (*takeoverSimulation).changePaths},
	{6, (*takeoverSimulation).resendSomePaths},
	{2, (*takeoverSimulation).synchronizeStandby},
	{3, (*takeoverSimulation).advanceStandby},
	{1, (*takeoverSimulation).requestRefresh},
	{1, (*takeoverSimulation).changePolicies},
	{2, (*takeoverSimulation).takeOver},
	{2, func(s *takeoverSimulation, index int) { s.sessions[index].receiver.setBlocked(s.random.IntN(2) == 0) }},
	{1, func(s *takeoverSimulation, index int) {
		s.sessions[index].receiver.watermarkBlocker.setBlocked(s.random.IntN(2) == 0)
	}},
	{2, (*takeoverSimulation).readOneWrite},
	{1, func(s *takeoverSimulation, index int) { s.fib.setBlocked(index%3 == 0) }},
	{6, func(s *takeoverSimulation, _ int) {
		time.Sleep(s.scheduler.DrawDuration(time.Millisecond, time.Second))
	}},
	{1, func(s *takeoverSimulation, _ int) { s.verifyConvergence() }},
}

// scheduleFailer ends the schedule at its first failure.
type scheduleFailer struct{ *schedules.Scheduler }

func (scheduleFailer) Helper() {}

func (f scheduleFailer) Fatalf(format string, arguments ...any) {
	f.ReportViolation(format, arguments...)
}

// The goroutines of the RIB interleave freely, so a seed fixes only the inputs.
// Their outcome decides no later draw.
func TestSimulatedTakeovers(t *testing.T) { simulateTakeovers(t, false) }

func TestSimulatedTakeoversWithReflectedPaths(t *testing.T) { simulateTakeovers(t, true) }

func simulateTakeovers(t *testing.T, hasReflectedPaths bool) {
	var operations []func(*takeoverSimulation, int)
	for _, operation := range takeoverOperations {
		operations = append(operations, slices.Repeat([]func(*takeoverSimulation, int){operation.run}, operation.weight)...)
	}
	schedules.RunSchedules(t, func(scheduler *schedules.Scheduler) {
		synctest.Test(t, func(*testing.T) {
			s := newTakeoverSimulation(scheduler, hasReflectedPaths)
			defer s.stopProcessors()
			for step := 0; step < 80 && scheduler.Violation == nil; step++ {
				// Each step has its own generator, because some draws depend on the RIB's progress.
				s.random = newRandom(scheduler.Uint64())
				choose(s.random, operations...)(s, s.random.IntN(simulatedNeighborCount))
				synctest.Wait()
				s.checkLostRoutes()
			}
			s.verifyConvergence()
		})
	}, "graceful restart", "every session continues", "mixed takeover", "takeover during a recovery",
		"unacknowledged FIB batch is lost", "watermark is behind", "resumed transfer", "demotion")
}

func newTakeoverSimulation(scheduler *schedules.Scheduler, hasReflectedPaths bool) *takeoverSimulation {
	options := simulationOptions{prefixCount: 12, hasRegularPaths: scheduler.DrawChance(0.5), hasNonstopRouting: true, hasSmallLimits: scheduler.DrawChance(0.5)}
	options.hasReflectedPaths = hasReflectedPaths
	s := &takeoverSimulation{simulation: newSimulation(scheduleFailer{scheduler}, scheduler.Uint64(), options), scheduler: scheduler}
	s.isRecovering = true
	s.verifyConvergence()
	if scheduler.DrawChance(0.8) {
		s.synchronizeStandby(0)
	}
	return s
}

func (s *takeoverSimulation) stopProcessors() {
	if s.stopRIB(); s.standby != nil {
		s.standby.Close()
	}
}

// observeModel must follow each change of the model.
func (s *takeoverSimulation) observeModel() {
	s.observePrefixes(s.iteratePrefixes)
}

func (s *takeoverSimulation) observePrefixes(prefixes iter.Seq[route.Prefix]) {
	for prefix := range prefixes {
		_, best := s.selectRoute(prefix)
		// The successor has every path of a session that it has continued.
		isKnownPath := func(path modelPath) bool {
			return path.from.config.Source == s.soleSources[prefix] || !s.hasRestarted[slices.Index(s.neighbors[:], path.from)]
		}
		if s.soleSources[prefix] != route.NoSource && !slices.ContainsFunc(s.getSelectablePaths(prefix, route.NoPort), isKnownPath) {
			best = nil
		}
		for index, neighbor := range s.neighbors {
			if !s.mayLose[index][prefix] && exportPath(prefix, best, neighbor) == "" {
				s.mayLose[index][prefix] = true
			}
		}
	}
}

func (s *takeoverSimulation) checkLostRoutes() {
	for index, session := range s.sessions {
		for _, prefix := range session.receiver.takeLostPrefixes() {
			if !s.mayLose[index][prefix] {
				s.t.Fatalf("neighbor %d lost %s, for which it had a route throughout", index, prefix)
			}
		}
	}
}

// verifyConvergence ends the recovery and every delay, and compares with a cold start.
func (s *takeoverSimulation) verifyConvergence() {
	s.scheduler.Trace("convergence")
	s.fib.setBlocked(false)
	for _, index := range s.random.Perm(simulatedNeighborCount) {
		s.resendPrefixes(index, len(s.unsent[index]))
		s.sessions[index].receiver.setBlocked(false)
		s.sessions[index].receiver.watermarkBlocker.setBlocked(false)
	}
	waitUntilIdle()
	s.verifyFIB()
	for index := range s.neighbors {
		if s.verifyNeighbor(index); s.mayLose[index] == nil {
			s.sessions[index].receiver.takeLostPrefixes()
		}
		s.verifyWatermarks(index)
	}
	s.checkLostRoutes()
	s.soleSources = map[route.Prefix]route.SourceID{}
	for index := range s.mayLose {
		s.mayLose[index] = map[route.Prefix]bool{}
	}
	s.observeModel()
}

func (s *takeoverSimulation) verifyWatermarks(index int) {
	receiver, sequence := s.sessions[index].receiver, s.rib.publisher.getLastSequence()
	for family, watermark := range receiver.watermarks {
		if watermark.Sequence != sequence || watermark.Export == 0 || !watermark.IsEndOfRIBSent {
			s.t.Fatalf("neighbor %d has the watermark %+v in a quiet network at sequence %d", index, watermark, sequence)
		}
		if !slices.IsSortedFunc(receiver.watermarkHistory, func(a, b [route.FamilyCount]Watermark) int { return int(a[family].Sequence - b[family].Sequence) }) {
			s.t.Fatalf("the watermark of neighbor %d decreased: %+v", index, receiver.watermarkHistory)
		}
	}
	if refresh := receiver.watermarks[route.IPv4].Refresh; refresh != s.refreshRequests[index] {
		s.t.Fatalf("neighbor %d has the watermark of refresh %d, expected %d", index, refresh, s.refreshRequests[index])
	}
}

func (s *takeoverSimulation) sendUpdates(index int, updates []byte) {
	s.sessions[index].importUpdates(s.t, updates)
	if s.standby != nil && s.standby.streams[index] != nil {
		s.standby.inputs[index] = append(s.standby.inputs[index], updates)
	}
}

func (s *takeoverSimulation) changePaths(index int) {
	for range 1 + s.random.IntN(4) {
		neighbor, prefixes := s.neighbors[index], s.drawPrefixes()
		path, isWithdrawal := s.drawPath(&neighbor.config), s.random.IntN(3) == 0
		s.scheduler.Trace("change", index, prefixes, isWithdrawal, path)
		updates := path.appendUpdates(nil, s.sessions[index].parameters.FourByteAS, prefixes)
		for _, prefix := range prefixes {
			if neighbor.paths[prefix] = path; isWithdrawal {
				delete(neighbor.paths, prefix)
				updates = bgp.AppendWithdrawals(nil, prefixes, bgp.MaxMessageLength)
			}
		}
		s.observePrefixes(slices.Values(prefixes))
		s.sendUpdates(index, updates)
		synctest.Wait()
	}
}

func (s *takeoverSimulation) encodePaths(index int, prefixes []route.Prefix) (updates []byte) {
	for _, prefix := range prefixes {
		if path, isPresent := s.neighbors[index].paths[prefix]; isPresent {
			updates = path.appendUpdates(updates, s.sessions[index].parameters.FourByteAS, []route.Prefix{prefix})
		}
	}
	return updates
}

func (s *takeoverSimulation) listPrefixes(index int) []route.Prefix {
	return slices.SortedFunc(maps.Keys(s.neighbors[index].paths), route.Prefix.Compare)
}

func (s *takeoverSimulation) resendSomePaths(int) {
	for _, index := range s.random.Perm(simulatedNeighborCount)[:3] {
		s.resendPrefixes(index, s.random.IntN(2*len(s.unsent[index])+1))
	}
}

// resendPrefixes continues a neighbor's transfer. The last End-of-RIB ends the recovery.
func (s *takeoverSimulation) resendPrefixes(index, count int) {
	if unsent := s.unsent[index]; unsent != nil {
		count = min(count, len(unsent))
		s.scheduler.Trace("resend", index, unsent[:count], len(unsent))
		s.sendUpdates(index, s.encodePaths(index, unsent[:count]))
		if s.unsent[index] = unsent[count:]; count == len(unsent) {
			s.unsent[index] = nil
			for _, family := range route.Families {
				s.handles[index].SweepStale(family)
			}
		}
	}
	if !s.isRecovering || slices.ContainsFunc(s.unsent[:], func(unsent []route.Prefix) bool { return unsent != nil }) {
		return
	}
	s.isRecovering = false
	for _, family := range route.Families {
		s.rib.SelectAll(family)
		s.rib.HoldWithdrawals(family, false)
		for _, session := range s.sessions {
			session.AllowEndOfRIB(family)
		}
	}
	synctest.Wait()
}

// readOneWrite lets a neighbor read the pending write, and blocks the next.
func (s *takeoverSimulation) readOneWrite(index int) {
	s.sessions[index].receiver.releaseWaiters()
}

// requestRefresh also discards the neighbor's routes, so that a lost request is noticed.
func (s *takeoverSimulation) requestRefresh(index int) {
	s.scheduler.Trace("refresh", index)
	s.refreshCount++
	s.refreshRequests[index] = s.refreshCount
	s.sessions[index].receiver.discardRoutes(route.IPv4)
	s.sessions[index].RefreshFor(route.IPv4, s.refreshCount)
	if s.standby != nil && s.standby.streams[index] != nil {
		s.standby.streams[index].RefreshFor(route.IPv4, s.refreshCount)
	}
}

// changePolicies changes one of the import and the export policy, so that no
// intermediate state is missing from the model.
func (s *takeoverSimulation) changePolicies(index int) {
	neighbor, policy := s.neighbors[index], choose(s.random, testPolicies...)
	isImport := s.random.IntN(3) == 0
	s.scheduler.Trace("policy change", index, isImport)
	configs := map[netip.Addr]*NeighborConfig{}
	for _, neighbor := range s.neighbors {
		configs[neighbor.config.Address] = new(neighbor.config)
	}
	if isImport {
		neighbor.importPolicy, neighbor.config.Import = policy, policy.compiled
	} else {
		// The new policy may apply to routes that are not yet replaced.
		s.verifyConvergence()
		s.sessions[index].receiver.setBlocked(s.random.IntN(2) == 0)
		neighbor.exportPolicy, neighbor.config.Export = policy, policy.compiled
	}
	s.observeModel()
	s.earlierConfigs = append(s.earlierConfigs, configs)
	s.handles[index].commitRevision(neighbor.config, uint64(len(s.earlierConfigs)))
	if s.standby != nil && s.random.IntN(2) == 0 {
		s.standby.handles[index].Reconfigure(neighbor.config)
	}
}

// synchronizeStandby starts a standby if there is none, and copies most steady sessions to it.
func (s *takeoverSimulation) synchronizeStandby(int) {
	if s.standby == nil {
		s.startStandby()
	}
	copyProbability := choose(s.random, 1, 1, 0.7)
	for index, session := range s.sessions {
		if s.random.Float64() < copyProbability && s.standby.streams[index] == nil && s.unsent[index] == nil {
			s.scheduler.Trace("session copy", index)
			stream := s.standby.handles[index].Open(session.parameters)
			stream.RefreshFor(route.IPv4, s.refreshRequests[index])
			s.standby.streams[index], s.standby.inputs[index] = stream, [][]byte{s.encodePaths(index, s.listPrefixes(index))}
		}
	}
}

func (s *takeoverSimulation) startStandby() {
	s.standby = &simulatedStandby{RIB: s.newRIB(Options{Standby: true})}
	s.copyInstalled()
	s.standby.SetPorts(s.ports)
	for index, neighbor := range s.neighbors {
		s.standby.handles[index] = s.standby.AddNeighbor(neighbor.config)
	}
}

func (s *takeoverSimulation) copyInstalled() {
	sequence, batches := s.rib.CopyInstalled()
	s.scheduler.Trace("standby starts", sequence)
	// After a graceful restart, sequence is 0 until the first change.
	s.standby.copySequence, s.standby.sequence = sequence, max(sequence, s.takeoverSequence)
	for batch := range batches {
		s.mirrorBatch(0, batch)
	}
}

func (s *takeoverSimulation) mirrorBatch(sequence uint64, changes []route.Change) {
	if err := s.standby.MirrorInstalled(sequence, changes); err != nil {
		s.t.Fatalf("MirrorInstalled: %v", err)
	}
}

// advanceStandby lets the standby read one session's input and some FIB batches.
func (s *takeoverSimulation) advanceStandby(index int) {
	if s.standby == nil {
		return
	}
	s.drainInput(index)
	s.advanceMirror(min(s.standby.sequence+s.random.Uint64N(8), uint64(len(s.fib.getBatches()))))
	trimmedSequence := s.standby.sequence
	for _, session := range s.sessions {
		for _, watermark := range session.receiver.getWatermarks() {
			trimmedSequence = min(trimmedSequence, watermark.Sequence)
		}
	}
	s.standby.TrimJournal(trimmedSequence)
}

func (s *takeoverSimulation) drainInput(index int) {
	for _, updates := range s.standby.inputs[index] {
		if err := s.standby.streams[index].Import(updates); err != nil {
			s.t.Fatalf("Import on the standby: %v", err)
		}
	}
	s.standby.inputs[index] = nil
}

func (s *takeoverSimulation) advanceMirror(sequence uint64) {
	for ; s.standby.sequence < sequence; s.standby.sequence++ {
		s.mirrorBatch(s.standby.sequence+1, s.fib.getBatches()[s.standby.sequence])
	}
}

// takeOver crashes the active processor, and sometimes the standby too.
func (s *takeoverSimulation) takeOver(int) {
	if s.isRecovering {
		s.scheduler.Trace("takeover during a recovery")
	}
	var demoted *simulatedStandby
	if s.standby != nil && s.random.IntN(3) == 0 {
		demoted = s.demoteActive()
	} else {
		s.stopRIB()
	}
	synctest.Wait()
	if s.standby != nil && demoted == nil && s.random.IntN(4) == 0 {
		s.standby.Close()
		s.standby = nil
	}
	s.loseUnacknowledgedBatches()
	clear(s.hasRestarted[:])
	if s.isRecovering = true; s.standby != nil {
		s.promoteStandby()
	} else {
		s.restartGracefully()
	}
	s.observeModel()
	if s.resendPrefixes(0, 0); demoted != nil {
		s.resumeStandby(demoted)
	}
}

func (s *takeoverSimulation) demoteActive() *simulatedStandby {
	s.scheduler.Trace("demotion")
	for _, session := range s.sessions {
		session.close()
	}
	s.rib.Demote()
	return &simulatedStandby{RIB: s.rib, handles: s.handles}
}

// resumeStandby keeps the paths of the continued sessions on a demoted processor.
func (s *takeoverSimulation) resumeStandby(demoted *simulatedStandby) {
	s.standby = demoted
	for index, handle := range demoted.handles {
		if !s.hasRestarted[index] {
			demoted.streams[index] = handle.Open(s.sessions[index].parameters)
			demoted.streams[index].RefreshFor(route.IPv4, s.refreshRequests[index])
			continue
		}
		for _, family := range route.Families {
			handle.Flush(family)
		}
	}
	s.copyInstalled()
}

func (s *takeoverSimulation) loseUnacknowledgedBatches() {
	batches, minSequence := s.fib.getBatches(), s.fib.acknowledgedSequence
	if s.standby != nil {
		minSequence = max(minSequence, s.standby.sequence)
	}
	sequence := minSequence + s.random.Uint64N(uint64(len(batches))-minSequence+1)
	if int(sequence) < len(batches) {
		s.scheduler.Trace("unacknowledged FIB batch is lost", sequence, len(batches))
	}
	s.fib, s.takeoverSequence = newMapFIB(), sequence
	for _, batch := range batches[:sequence] {
		s.fib.applyBatch(batch)
	}
}

func (s *takeoverSimulation) restartGracefully() {
	s.scheduler.Trace("graceful restart")
	s.rib = s.newRIB(Options{FIB: s.fib, Recovering: true})
	s.rib.SetRevision(uint64(len(s.earlierConfigs)))
	s.rib.SetPorts(s.ports)
	for _, family := range route.Families {
		s.rib.HoldWithdrawals(family, true)
	}
	for index, neighbor := range s.neighbors {
		s.handles[index] = s.rib.AddNeighbor(neighbor.config)
		s.handles[index].markBothFamiliesStale()
		s.restartSession(index)
	}
	s.recordSoleSources()
	if err := s.rib.LoadInstalled(s.fib.readBack()); err != nil {
		s.t.Fatalf("LoadInstalled: %v", err)
	}
	s.rib.FinishLoading()
}

// recordSoleSources follows the restartSession calls of a takeover.
func (s *takeoverSimulation) recordSoleSources() {
	for prefix, entry := range s.fib.getEntries() {
		index := slices.IndexFunc(s.neighbors, func(neighbor *modelNeighbor) bool { return neighbor.config.Source == entry.Source })
		if entry.Flags&route.HasOtherPath == 0 && (index < 0 || s.hasRestarted[index]) {
			s.soleSources[prefix] = entry.Source
		}
	}
	s.observeModel()
}

// restartSession replaces a connection. Some of the neighbor's paths have vanished meanwhile.
func (s *takeoverSimulation) restartSession(index int) {
	previous := s.sessions[index]
	receiver := newReceiver(previous.parameters)
	receiver.routes, receiver.stale = previous.receiver.routes, map[route.Prefix]bool{}
	for prefix := range receiver.routes {
		receiver.stale[prefix] = true
	}
	s.unsent[index], s.refreshRequests[index], s.hasRestarted[index] = []route.Prefix{}, 0, true
	for _, prefix := range s.listPrefixes(index) {
		if s.random.IntN(8) == 0 {
			delete(s.neighbors[index].paths, prefix)
		} else {
			s.unsent[index] = slices.Insert(s.unsent[index], s.random.IntN(len(s.unsent[index])+1), prefix)
		}
	}
	s.sessions[index] = startSession(s.handles[index].Open(previous.parameters), receiver)
}

func (s *takeoverSimulation) promoteStandby() {
	standby := s.standby
	promotion := Promotion{
		FIB: s.fib, Sequence: uint64(len(s.fib.getBatches())),
		Resumed: map[*Stream][route.FamilyCount]Watermark{}, Awaited: map[*Neighbor]route.FamilySet{},
		FindConfig: func(neighbor netip.Addr, revision uint64) *NeighborConfig {
			return s.earlierConfigs[revision][neighbor]
		},
	}
	standby.SetRevision(uint64(len(s.earlierConfigs)))
	s.advanceMirror(promotion.Sequence)
	for index, handle := range standby.handles {
		handle.Reconfigure(s.neighbors[index].config)
		watermarks := s.sessions[index].receiver.watermarks
		if standby.streams[index] != nil && min(watermarks[route.IPv4].Sequence, watermarks[route.IPv6].Sequence) >= standby.copySequence {
			s.drainInput(index)
			s.traceWatermark(watermarks[route.IPv4], promotion.Sequence)
			promotion.Resumed[standby.streams[index]] = watermarks
			continue
		}
		promotion.Awaited[handle] = bothFamilies
		for _, family := range route.Families {
			handle.Flush(family)
		}
	}
	s.scheduler.Trace(map[bool]string{true: "every session continues", false: "mixed takeover"}[len(promotion.Awaited) == 0], len(promotion.Awaited))
	s.fib.setBlocked(s.random.IntN(4) == 0)
	standby.Promote(promotion)
	s.rib, s.handles, s.standby = standby.RIB, standby.handles, nil
	for index, stream := range standby.streams {
		if _, isResumed := promotion.Resumed[stream]; isResumed {
			s.sessions[index] = startSession(stream, s.sessions[index].receiver)
		} else {
			s.restartSession(index)
		}
	}
	s.recordSoleSources()
}

func (s *takeoverSimulation) traceWatermark(watermark Watermark, sequence uint64) {
	if watermark.Sequence < sequence {
		s.scheduler.Trace("watermark is behind")
	}
	if watermark.Export == 0 {
		s.scheduler.Trace("resumed transfer")
	}
}
