package rib

import (
	"bytes"
	"context"
	"io"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// benchmarkLoad is a set of encoded feeds. The benchmarks use no sockets and no
// cards, so they measure the RIB alone.
type benchmarkLoad struct {
	spec             workload.Spec
	style            workload.Style
	partialFeedCount int
	alwaysCompareMED bool
	isNonstop        bool
	hasOwnExport     bool

	configs []NeighborConfig
	// runs holds, for each neighbor, the arguments of its Import calls.
	runs [][][]byte
}

func (l *benchmarkLoad) generate(b *testing.B) {
	universe, err := workload.NewUniverse(l.spec)
	if err != nil {
		b.Fatal(err)
	}
	importPolicy := compilePolicy(
		config.Term{Match: matchListed, Action: config.Reject},
		config.Term{Match: config.Match{Communities: []config.Community{workload.CommunityBackup}}, Set: config.Set{LocalPreference: new(uint32(80))}},
	)
	l.configs, l.runs = make([]NeighborConfig, l.spec.FeedCount), make([][][]byte, l.spec.FeedCount)
	var group sync.WaitGroup
	for index := range l.configs {
		neighbor, exportedMED := makeNeighborConfig(index), uint32(0)
		if l.hasOwnExport {
			exportedMED = uint32(index)
		}
		neighbor.AS, neighbor.Import = 64600+uint32(index), importPolicy
		neighbor.Export = compilePolicy(config.Term{Match: matchListed, Action: config.Reject}, config.Term{Set: config.Set{MED: &exportedMED}})
		l.configs[index] = neighbor
		feed := workload.FeedSpec{ID: index, AS: neighbor.AS, Style: l.style}
		if index < l.partialFeedCount {
			feed.Fraction = 0.02
		}
		group.Go(func() {
			l.runs[index] = encodeFeed(workload.NewTable(universe.NewFeed(feed), getLinkAddresses(neighbor.Port, 2)))
		})
	}
	group.Wait()
}

func (l *benchmarkLoad) getSettings() Settings {
	return Settings{AS: localAS, RouterID: localRouterID, AlwaysCompareMED: l.alwaysCompareMED, NonstopRouting: l.isNonstop}
}

func encodeFeed(table *workload.Table) (runs [][]byte) {
	const runSize = 256 << 10
	for _, family := range route.Families {
		for transfer := table.NewTransfer(family, 1); !transfer.IsDone(); {
			run, _ := transfer.Append(make([]byte, 0, runSize+bgp.MaxMessageLength), runSize, runSize)
			runs = append(runs, run)
		}
	}
	return runs
}

// discardFIB is a FIB that costs nothing.
type discardFIB struct{}

func (discardFIB) Program([]route.Change) uint64               { return 0 }
func (discardFIB) WaitInstalled(context.Context, uint64) error { return nil }

// markerWriter discards UPDATEs, and fails after the markers of both families.
type markerWriter struct{ markerCount int }

var endOfRIBMarkers = [][]byte{bgp.AppendEndOfRIB(nil, route.IPv4), bgp.AppendEndOfRIB(nil, route.IPv6)}

func (w *markerWriter) Write(data []byte) (int, error) {
	for _, marker := range endOfRIBMarkers {
		if bytes.HasSuffix(data, marker) {
			w.markerCount++
		}
	}
	if w.markerCount == len(endOfRIBMarkers) {
		return 0, io.EOF
	}
	return len(data), nil
}

// recoverTable returns a RIB that has imported every feed and exported its table.
func (l *benchmarkLoad) recoverTable(b *testing.B, fib FIB, installed []route.Change) (*RIB, []*Neighbor) {
	r := New(Options{Settings: l.getSettings(), FIB: fib, Recovering: true})
	r.SetPorts(makePorts(len(l.configs)))
	neighbors, streams := make([]*Neighbor, len(l.configs)), make([]*Stream, len(l.configs))
	var importers, exporters sync.WaitGroup
	for index, config := range l.configs {
		neighbors[index] = r.AddNeighbor(config)
		streams[index] = neighbors[index].Open(SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true})
		exporters.Go(func() { _ = streams[index].Export(b.Context(), &markerWriter{}) })
	}
	for index, stream := range streams {
		importers.Go(func() {
			importRuns(b, stream, l.runs[index])
			for _, family := range route.Families {
				neighbors[index].SweepStale(family)
			}
		})
	}
	if len(installed) > 0 {
		r.WaitForPrefixes([...]int{l.spec.IPv4Prefixes, l.spec.IPv6Prefixes})
	}
	if err := r.LoadInstalled(installed); err != nil {
		b.Fatal(err)
	}
	r.FinishLoading()
	importers.Wait()
	for _, family := range route.Families {
		r.SelectAll(family)
		for _, stream := range streams {
			stream.AllowEndOfRIB(family)
		}
	}
	exporters.Wait()
	return r, neighbors
}

func importRuns(b *testing.B, stream *Stream, runs [][]byte) {
	for _, run := range runs {
		if err := stream.Import(run); err != nil {
			b.Error(err)
		}
	}
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

var fullTableSpec = workload.Spec{Seed: 1, IPv4Prefixes: 1_000_000, FeedCount: 60}

func BenchmarkRecovery(b *testing.B) {
	for _, test := range []struct {
		name        string
		load        benchmarkLoad
		isColdStart bool
	}{
		{name: "full-feeds", load: benchmarkLoad{spec: fullTableSpec}},
		{name: "cold-start", load: benchmarkLoad{spec: fullTableSpec}, isColdStart: true},
		{name: "typical-edge", load: benchmarkLoad{spec: fullTableSpec, partialFeedCount: 56}},
		{name: "unpacked", load: benchmarkLoad{spec: fullTableSpec, style: workload.Unpacked}},
		{name: "always-compare-med", load: benchmarkLoad{spec: fullTableSpec, alwaysCompareMED: true}},
		{name: "own-export-policies", load: benchmarkLoad{spec: fullTableSpec, hasOwnExport: true}},
		{name: "dual-stack", load: benchmarkLoad{spec: workload.Spec{Seed: 1, IPv4Prefixes: 1_080_000, IPv6Prefixes: 263_000, FeedCount: 60}}},
	} {
		b.Run(test.name, func(b *testing.B) {
			load, fib := test.load, newMapFIB()
			load.generate(b)
			if !test.isColdStart {
				r, _ := load.recoverTable(b, fib, nil)
				r.Close()
			}
			installed := fib.readBack()
			var cpuTime time.Duration
			var tableBytes int
			var sentCount uint64
			for b.Loop() {
				start := getCPUTime(b)
				r, neighbors := load.recoverTable(b, discardFIB{}, installed)
				b.StopTimer()
				cpuTime, tableBytes, sentCount = cpuTime+getCPUTime(b)-start, r.GetTableBytes(), neighbors[0].GetCounters().UpdatesSent
				r.Close()
				b.StartTimer()
			}
			b.ReportMetric(cpuTime.Seconds()/float64(b.N), "core-s/op")
			b.ReportMetric(float64(tableBytes>>20), "table-MiB")
			b.ReportMetric(float64(sentCount), "UPDATEs/neighbor")
		})
	}
}

// BenchmarkFullTable times operations on a converged RIB with 60 full feeds.
func BenchmarkFullTable(b *testing.B) {
	load := benchmarkLoad{spec: fullTableSpec}
	load.generate(b)
	r, neighbors := load.recoverTable(b, discardFIB{}, nil)
	defer r.Close()
	neighbor, config := neighbors[0], load.configs[0]
	for _, test := range []struct {
		name      string
		operation func()
	}{
		{"mark-stale", func() { neighbor.MarkStale(route.IPv4) }},
		{"sweep", func() {
			neighbor.MarkStale(route.IPv4)
			neighbor.SweepStale(route.IPv4)
		}},
		{"identical-resend", func() {
			neighbor.MarkStale(route.IPv4)
			importRuns(b, neighbor.stream, load.runs[0])
		}},
		{"import-policy-change", func() { neighbor.Reconfigure(withImport(config, acceptAll)) }},
		{"export-table", func() {
			stream := neighbor.Open(neighbor.stream.parameters)
			for _, family := range route.Families {
				stream.AllowEndOfRIB(family)
			}
			_ = stream.Export(b.Context(), &markerWriter{})
		}},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				test.operation()
				_ = r.Sync(b.Context())
				b.StopTimer()
				neighbor.Reconfigure(config)
				importRuns(b, neighbor.stream, load.runs[0])
				_ = r.Sync(b.Context())
				b.StartTimer()
			}
		})
	}
}

func withImport(config NeighborConfig, importPolicy *testPolicy) NeighborConfig {
	config.Import = importPolicy.compiled
	return config
}
