package rib

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"nsfr/internal/wire/route"
)

// sequenceFIB counts the calls of Program, and installs at once.
type sequenceFIB struct {
	discardFIB
	sequence uint64
}

func (f *sequenceFIB) Program([]route.Change) uint64 {
	f.sequence++
	return f.sequence
}

// watermarkWaiter discards UPDATEs, and ends Export at the watermark sequence.
type watermarkWaiter struct{ sequence uint64 }

func (*watermarkWaiter) Write(data []byte) (int, error) { return len(data), nil }

func (w *watermarkWaiter) WriteWithWatermarks(_ []byte, watermarks [route.FamilyCount]Watermark) error {
	if watermarks[route.IPv4].Sequence >= w.sequence && watermarks[route.IPv4].Export != 0 {
		return context.Canceled
	}
	return nil
}

// BenchmarkPromote times a promotion with 60 full feeds until the last write to each stream.
func BenchmarkPromote(b *testing.B) {
	const differenceCount, journaledCount, mirrorSequence = 3000, 1000, 10
	load := benchmarkLoad{spec: fullTableSpec}
	load.generate(b)
	active, _ := load.recoverTable(b, discardFIB{}, nil)
	var installed []route.Change
	start := time.Now()
	_, batches := active.CopyInstalled()
	b.Logf("CopyInstalled returned after %v", time.Since(start))
	for batch := range batches {
		installed = append(installed, batch...)
	}
	active.Close()
	var worstTime time.Duration
	for b.Loop() {
		b.StopTimer()
		r, promotion := load.loadStandby(b, installed), Promotion{Sequence: mirrorSequence, Resumed: map[*Stream][route.FamilyCount]Watermark{}}
		for index, position := range rand.Perm(len(installed))[:differenceCount+journaledCount] {
			change := installed[position]
			if index < differenceCount {
				change.Fingerprint++
			}
			_ = r.MirrorInstalled(mirrorSequence-uint64(index%2), []route.Change{change})
		}
		_ = r.WaitSelected(b.Context())
		for neighbor := range r.topology.Load().iterateNeighbors {
			watermark := Watermark{Sequence: mirrorSequence - 1 - uint64(neighbor.source%2)}
			watermarks := [...]Watermark{watermark, watermark}
			for family, assumed := range neighbor.stream.AssumeLateWatermarks(0, 0) {
				watermarks[family].Export = assumed.Export
			}
			promotion.Resumed[neighbor.stream] = watermarks
		}
		promotion.FIB = &sequenceFIB{sequence: mirrorSequence}
		time.Sleep(time.Second)
		b.StartTimer()
		start := time.Now()
		r.Promote(promotion)
		var exporters sync.WaitGroup
		for stream := range promotion.Resumed {
			exporters.Go(func() { _ = stream.Export(b.Context(), &watermarkWaiter{sequence: mirrorSequence + 1}) })
		}
		exporters.Wait()
		b.StopTimer()
		worstTime = max(worstTime, time.Since(start))
		r.Close()
		b.StartTimer()
	}
	b.ReportMetric(worstTime.Seconds()*1e3, "worst-ms")
}

func (l *benchmarkLoad) loadStandby(b *testing.B, installed []route.Change) *RIB {
	r := New(Options{Settings: nonstopSettings, Standby: true})
	r.SetPorts(makePorts(len(l.configs)))
	for batch := range slices.Chunk(installed, installedBatchSize) {
		if err := r.MirrorInstalled(0, batch); err != nil {
			b.Fatal(err)
		}
	}
	var importers sync.WaitGroup
	for index, config := range l.configs {
		stream := r.AddNeighbor(config).Open(SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true})
		importers.Go(func() { importRuns(b, stream, l.runs[index]) })
	}
	importers.Wait()
	return r
}
