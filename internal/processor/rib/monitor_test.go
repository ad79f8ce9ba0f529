package rib

import (
	"math/rand/v2"
	"slices"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/processor/policy"
	"nsfr/internal/processor/rib/bestpath"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// monitorReader applies the UPDATEs of one Monitor.
type monitorReader struct {
	*receiver
	monitor *Monitor
	buffers MonitorBuffers
}

func newMonitorReader(n *Neighbor, family route.Family, isPostPolicy bool) *monitorReader {
	return &monitorReader{receiver: newReceiver(SessionParameters{FourByteAS: true}), monitor: n.NewMonitor(family, isPostPolicy)}
}

func (r *monitorReader) readBatch(t *testing.T) MonitorProgress {
	updates, progress := r.monitor.AppendUpdates(nil, &r.buffers)
	for len(updates) > 0 {
		length := bgp.GetMessageLength(updates)
		if err := r.applyUpdate(updates[:length]); err != nil {
			t.Fatal(err)
		}
		updates = updates[length:]
	}
	return progress
}

func (r *monitorReader) readAll(t *testing.T) map[route.Prefix]string {
	for r.readBatch(t).PendingCount > 0 {
		continue
	}
	return r.getRoutes()
}

// The readers are far behind, while prefix IDs and attribute sets are freed and reused.
func TestSlowMonitorsEndWithTheCurrentPaths(t *testing.T) {
	rejectListed := compilePolicy(config.Term{Match: matchListed, Action: config.Reject}, config.Term{Set: config.Set{MED: new(uint32(7))}})
	for seed := range uint64(20) {
		runWithRouter(t, func(t *testing.T, r *testRouter) {
			random, family := rand.New(rand.NewPCG(seed, 0)), route.Families[seed%2]
			neighbor, paths, isFiltered := r.neighbors[0], map[route.Prefix]testPath{}, false
			var readers []*monitorReader
			for step := range 60 {
				if step == int(seed) {
					readers = []*monitorReader{newMonitorReader(neighbor, family, false), newMonitorReader(neighbor, family, true)}
				}
				var prefixes []route.Prefix
				for start, offset := random.IntN(4)*1000, random.IntN(1500); offset >= 0; offset-- {
					prefixes = append(prefixes, makePrefix(family, start+offset))
				}
				switch choice := random.IntN(10); {
				case choice < 4:
					path := makePath(0, 1+random.IntN(5))
					path.communities = slices.Repeat([]uint32{uint32(step)}, 1+900*random.IntN(2))
					r.sessions[0].announce(t, path, prefixes...)
					for _, prefix := range prefixes {
						paths[prefix] = path
					}
				case choice < 8:
					r.sessions[0].withdraw(t, prefixes...)
					for _, prefix := range prefixes {
						delete(paths, prefix)
					}
				case choice == 8:
					neighbor.FlushReceived(family)
					clear(paths)
				default:
					isFiltered = !isFiltered
					settings := makeNeighborConfig(0)
					settings.Import = map[bool]*policy.Policy{false: acceptAll.compiled, true: rejectListed}[isFiltered]
					neighbor.Reconfigure(settings)
				}
				waitUntilIdle()
				for _, reader := range readers {
					if random.IntN(3) > 0 {
						reader.readBatch(t)
					}
				}
				if len(readers) > 0 && step%15 == 14 {
					received, accepted := describeMonitoredPaths(paths, isFiltered)
					assertEqualMaps(t, "pre-policy", readers[0].readAll(t), received)
					assertEqualMaps(t, "post-policy", readers[1].readAll(t), accepted)
				}
			}
		})
	}
}

func describeMonitoredPaths(paths map[route.Prefix]testPath, isFiltered bool) (received, accepted map[route.Prefix]string) {
	received, accepted = map[route.Prefix]string{}, map[route.Prefix]string{}
	for prefix, path := range paths {
		nextHop := getLinkAddress(path.port, prefix.Family, 2).AsSlice()
		received[prefix] = formatAttributes(nextHop, path.getAttributes())
		if path.localPreference = bestpath.DefaultLocalPreference; isFiltered {
			path.med = 7
		}
		if !isFiltered || !slices.Contains(listedPrefixes, prefix) {
			accepted[prefix] = formatAttributes(nextHop, path.getAttributes())
		}
	}
	return received, accepted
}

func TestMonitorPassesItsBarrierDuringEndlessChanges(t *testing.T) {
	runWithRouter(t, func(t *testing.T, r *testRouter) {
		const prefixCount = 20 * monitorBatchSize
		reader := newMonitorReader(r.neighbors[0], route.IPv4, false)
		r.announce(0, makePrefixes(0, prefixCount)...)
		reader.monitor.SetBarrier()
		for batchCount := 1; reader.readBatch(t).HasBacklog; batchCount++ {
			r.sessions[0].announce(t, makePath(0, 1+batchCount%5), makePrefixes(0, 2*monitorBatchSize)...)
			if batchCount > 2*prefixCount/monitorBatchSize {
				t.Fatalf("the backlog remains after %d batches", batchCount)
			}
		}
		assertEqual(t, "route count", len(reader.getRoutes()), prefixCount)
	})
}

// BenchmarkMonitor times the first transfer of four full feeds, in the turns of a BMP station.
func BenchmarkMonitor(b *testing.B) {
	load := benchmarkLoad{spec: fullTableSpec, partialFeedCount: 56, isNonstop: true}
	load.generate(b)
	active, neighbors := load.recoverTable(b, discardFIB{}, nil)
	defer active.Close()
	for name, isPostPolicy := range map[string]bool{"pre-policy": false, "post-policy": true} {
		b.Run(name, func(b *testing.B) {
			var buffers MonitorBuffers
			var updates []byte
			var routeCount, size int
			for b.Loop() {
				var monitors []*Monitor
				for _, n := range neighbors {
					monitors = append(monitors, n.NewMonitor(route.IPv4, isPostPolicy))
					routeCount += n.GetCounters().Families[route.IPv4].Received
				}
				for len(monitors) > 0 {
					monitors = slices.DeleteFunc(monitors, func(m *Monitor) bool {
						var progress MonitorProgress
						updates, progress = m.AppendUpdates(updates[:0], &buffers)
						size += len(updates)
						if progress.PendingCount == 0 {
							m.Close()
						}
						return progress.PendingCount == 0
					})
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(routeCount), "ns/route")
			b.ReportMetric(float64(size)/float64(routeCount), "bytes/route")
		})
	}
}
