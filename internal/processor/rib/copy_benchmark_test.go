package rib

import (
	"bufio"
	"net"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"nsfr/internal/wire/route"
)

// BenchmarkCopy times a copy over loopback TCP, its loading and its selection,
// with both sides in one process.
func BenchmarkCopy(b *testing.B) {
	for name, partialFeedCount := range map[string]int{"full-feeds": 0, "typical-edge": 56} {
		b.Run(name, func(b *testing.B) {
			load := benchmarkLoad{spec: fullTableSpec, partialFeedCount: partialFeedCount, isNonstop: true}
			load.generate(b)
			active, neighbors := load.recoverTable(b, discardFIB{}, nil)
			defer active.Close()
			active.buildID = "benchmark"
			var cpuTime, loadCPUTime, loadTime time.Duration
			var tableBytes int
			for b.Loop() {
				start, startCPUTime := time.Now(), getCPUTime(b)
				standby := New(Options{Settings: load.getSettings(), Standby: true, BuildID: active.buildID})
				standby.SetPorts(makePorts(len(load.configs)))
				copyOverTCP(b, active, neighbors, standby, load.configs)
				loadTime, loadCPUTime = loadTime+time.Since(start), loadCPUTime+getCPUTime(b)-startCPUTime
				if err := standby.WaitSelected(b.Context()); err != nil {
					b.Fatal(err)
				}
				b.StopTimer()
				if actual, expected := standby.GetCounters(route.IPv4).Installed, active.GetCounters(route.IPv4).Installed; actual != expected {
					b.Fatalf("the standby selected %d prefixes, expected %d", actual, expected)
				}
				cpuTime, tableBytes = cpuTime+getCPUTime(b)-startCPUTime, standby.GetTableBytes()
				standby.Close()
				b.StartTimer()
			}
			b.ReportMetric(float64(measureCopy(b, active, neighbors))/1e6, "copy-MB")
			b.ReportMetric(cpuTime.Seconds()/float64(b.N), "core-s/op")
			b.ReportMetric(loadTime.Seconds()/float64(b.N), "load-s/op")
			b.ReportMetric(loadCPUTime.Seconds()/float64(b.N), "load-core-s/op")
			b.ReportMetric(float64(tableBytes>>20), "table-MiB")
		})
	}
}

// countingWriter discards its input.
type countingWriter int

func (w *countingWriter) Write(data []byte) (int, error) {
	*w += countingWriter(len(data))
	return len(data), nil
}

func measureCopy(b *testing.B, active *RIB, neighbors []*Neighbor) (size countingWriter) {
	(&importRouter{RIB: active}).writeCopy(b, &size, neighbors)
	return size
}

func copyOverTCP(b *testing.B, active *RIB, neighbors []*Neighbor, standby *RIB, configs []NeighborConfig) {
	copier, loader := active.NewCopier(neighbors), standby.NewCopyLoader()
	defer copier.Close()
	defer loader.Close()
	err := transferOverTCP(func(output net.Conn) error { return copier.WritePrefixes(output) }, loader.ReadPrefixes)
	if err != nil {
		b.Fatal(err)
	}
	var group errgroup.Group
	group.SetLimit(standby.coreCount)
	for index, config := range configs {
		stream := standby.AddNeighbor(config).Open(SessionParameters{RouterID: config.Address, Families: bothFamilies, FourByteAS: true})
		group.Go(func() error {
			return transferOverTCP(
				func(output net.Conn) error { return copier.WritePaths(neighbors[index], output) },
				func(input *bufio.Reader) error { return loader.ReadPaths(stream, input) })
		})
	}
	if err := group.Wait(); err != nil {
		b.Fatal(err)
	}
}

func transferOverTCP(write func(net.Conn) error, read func(*bufio.Reader) error) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	output, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		defer output.Close()
		return write(output)
	})
	group.Go(func() error {
		input, err := listener.Accept()
		if err != nil {
			return err
		}
		defer input.Close()
		return read(bufio.NewReaderSize(input, 128<<10))
	})
	return group.Wait()
}
