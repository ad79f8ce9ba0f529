package rib

import (
	"sync"
	"testing"
	"time"

	"nsfr/internal/lab/workload"
)

// BenchmarkImport times 60 table transfers into a RIB that selects nothing.
func BenchmarkImport(b *testing.B) {
	for name, load := range map[string]benchmarkLoad{
		"full-feeds":   {spec: fullTableSpec},
		"compact-sets": {spec: fullTableSpec, isNonstop: true},
		"typical-edge": {spec: fullTableSpec, partialFeedCount: 56},
		"unpacked":     {spec: fullTableSpec, style: workload.Unpacked},
	} {
		b.Run(name, func(b *testing.B) {
			load.generate(b)
			var cpuTime time.Duration
			var tableBytes int
			for b.Loop() {
				start := getCPUTime(b)
				r := New(Options{Settings: load.getSettings(), FIB: discardFIB{}, Recovering: true})
				r.SetPorts(makePorts(len(load.configs)))
				var importers sync.WaitGroup
				for index, config := range load.configs {
					stream := r.AddNeighbor(config).Open(SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true})
					importers.Go(func() { importRuns(b, stream, load.runs[index]) })
				}
				r.WaitForPrefixes([...]int{load.spec.IPv4Prefixes, load.spec.IPv6Prefixes})
				importers.Wait()
				b.StopTimer()
				cpuTime, tableBytes = cpuTime+getCPUTime(b)-start, r.GetTableBytes()
				r.Close()
				b.StartTimer()
			}
			b.ReportMetric(cpuTime.Seconds()/float64(b.N), "core-s/op")
			b.ReportMetric(float64(tableBytes>>20), "table-MiB")
		})
	}
}
