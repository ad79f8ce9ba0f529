package rib

import (
	"runtime"
	"sync"
	"testing"

	"nsfr/internal/bgp"
	"nsfr/internal/rib/column"
	"nsfr/internal/rib/paged"
	"nsfr/internal/rib/prefixindex"
	"nsfr/internal/route"
)

// BenchmarkSplit compares two ways to divide the work of decoding, indexing and
// storing 60 feeds. Attribute processing is the same in both, and is left out.
func BenchmarkSplit(b *testing.B) {
	load := benchmarkLoad{spec: fullTableSpec}
	load.generate(b)
	for name, shardCount := range map[string]int{"by-neighbor": 1, "by-prefix": 8} {
		b.Run(name, func(b *testing.B) {
			start := getCPUTime(b)
			for b.Loop() {
				importSharded(load.runs, shardCount)
			}
			b.ReportMetric((getCPUTime(b)-start).Seconds()/float64(b.N), "core-s/op")
		})
	}
}

type shard struct {
	index   *prefixindex.Index
	columns []column.Column
	queue   chan *shardBatch
}

type shardBatch struct {
	neighbor             int
	keys                 prefixindex.Keys
	cells, ids, previous []uint32
}

var shardBatchPool = sync.Pool{New: func() any { return new(shardBatch) }}

func (s *shard) applyBatch(batch, scratch *shardBatch) {
	scratch.ids, scratch.previous = resize(scratch.ids, len(batch.cells)), resize(scratch.previous, len(batch.cells))
	_ = s.index.Resolve(&batch.keys, scratch.ids)
	s.columns[batch.neighbor].Prefetch(scratch.ids, scratch.previous)
	s.columns[batch.neighbor].Swap(scratch.ids, batch.cells, scratch.previous, s.index.GetIDLimit())
	batch.keys.Reset()
	batch.cells = batch.cells[:0]
	shardBatchPool.Put(batch)
}

// importSharded gives each of several shards its own goroutine. With one shard,
// each neighbor's goroutine does all the work.
func importSharded(feeds [][][]byte, shardCount int) {
	var pool paged.Pool
	defer pool.Close()
	var owners, sessions sync.WaitGroup
	shards, slots := make([]shard, shardCount), make(chan struct{}, runtime.NumCPU())
	for index := range shards {
		s := &shards[index]
		s.index, s.queue = prefixindex.New(&pool, route.IPv4, func(int) {}), make(chan *shardBatch, 256)
		for range feeds {
			s.columns = append(s.columns, column.New(&pool))
		}
		owners.Go(func() {
			var scratch shardBatch
			for batch := range s.queue {
				s.applyBatch(batch, &scratch)
			}
		})
	}
	for neighbor, runs := range feeds {
		sessions.Go(func() {
			for _, run := range runs {
				slots <- struct{}{}
				distributeRun(shards, neighbor, run)
				<-slots
			}
		})
	}
	sessions.Wait()
	for _, s := range shards {
		close(s.queue)
	}
	owners.Wait()
}

func distributeRun(shards []shard, neighbor int, run []byte) {
	batches := make([]*shardBatch, len(shards))
	submit := func(index int) {
		if batch := batches[index]; len(shards) == 1 {
			shards[0].applyBatch(batch, batch)
		} else {
			shards[index].queue <- batch
		}
		batches[index] = nil
	}
	for ; len(run) > 0; run = run[bgp.GetMessageLength(run):] {
		_, _, nlri, _ := bgp.SplitUpdate(run[:bgp.GetMessageLength(run)])
		for len(nlri) > 0 {
			address, length, size := bgp.DecodeIPv4Prefix(nlri)
			nlri = nlri[size:]
			index := int(address>>16) & (len(shards) - 1)
			if batches[index] == nil {
				batches[index] = shardBatchPool.Get().(*shardBatch)
				batches[index].neighbor = neighbor
			}
			batch := batches[index]
			batch.keys.Add(route.Prefix{High: uint64(address) << 32, Length: length})
			if batch.cells = append(batch.cells, uint32(len(run))); len(batch.cells) == importBatchSize {
				submit(index)
			}
		}
	}
	for index, batch := range batches {
		if batch != nil {
			submit(index)
		}
	}
}
