package emulator

import (
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// exportedTable is a router's table in wire form, with the neighbor that each UPDATE came from.
type exportedTable struct {
	messages [][]byte
	sources  []int
}

// splitMessages returns the messages of stream.
func splitMessages(stream []byte) (messages [][]byte) {
	for len(stream) > 0 {
		length := bgp.GetMessageLength(stream)
		messages, stream = append(messages, stream[:length]), stream[length:]
	}
	return messages
}

// newExportedTable assigns a fifth of the UPDATEs to each of four neighbors, 1% to the others together, and the rest to none.
func newExportedTable(feed *workload.Feed, neighborCount int) *exportedTable {
	stream, _ := workload.NewTable(feed, routerNextHops).NewTransfer(route.IPv4, 1).Append(nil, math.MaxInt, math.MaxInt)
	table, random := &exportedTable{messages: splitMessages(stream)}, rand.New(rand.NewPCG(1, uint64(feed.Spec.ID)))
	for range table.messages {
		source := -1
		if percentile := random.IntN(100); percentile < 80 {
			source = percentile / 20
		} else if percentile == 80 {
			source = random.IntN(neighborCount)
		}
		table.sources = append(table.sources, source)
	}
	return table
}

// sendTo opens a session as a restarted router, sends the table, and waits until speaker has processed it.
func (e *exportedTable) sendTo(speaker *Speaker, neighbor int) error {
	config, sessionCount := speaker.GetConfig(), speaker.GetStatus().SessionCount
	socket, err := (&net.Dialer{Control: tcp.SelectForLoopback}).Dial("tcp", config.Local.String())
	if err != nil {
		return err
	}
	defer socket.Close()
	families := route.FamilySet{route.IPv4: true}
	open := bgp.Open{
		AS: routerAS, RouterID: routerNextHops[route.IPv4], Families: families, FourByteAS: true,
		GracefulRestart: bgp.GracefulRestart{Present: true, RestartTime: time.Minute, Families: families, Forwarding: families},
	}
	buffer, nextHop := bgp.AppendKeepalive(open.Append(make([]byte, 0, 2*writeSize))), config.PeerNextHops[route.IPv4].As4()
	for position, message := range e.messages {
		if e.sources[position] == neighbor {
			continue
		}
		buffer = append(buffer, message...)
		*(*[4]byte)(buffer[len(buffer)-len(message)+bgp.GetNextHopOffset(route.IPv4):]) = nextHop
		if len(buffer) >= writeSize {
			if _, err := socket.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	if _, err := socket.Write(bgp.AppendEndOfRIB(buffer, route.IPv4)); err != nil {
		return err
	}
	for status := speaker.GetStatus(); status.SessionCount == sessionCount || status.Established && !status.Synchronized; status = speaker.GetStatus() {
		time.Sleep(20 * time.Millisecond)
	}
	return nil
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkReceiveTables has four restarted routers send their tables to all their neighbors. The times include the senders.
func BenchmarkReceiveTables(b *testing.B) {
	const routerCount, neighborCount = 4, 58
	universe, err := workload.NewUniverse(workload.Spec{IPv4Prefixes: 1_000_000, FeedCount: routerCount})
	if err != nil {
		b.Fatal(err)
	}
	store := NewUpdateStore(universe)
	var senders []func()
	for router := range routerCount {
		table := newExportedTable(universe.NewFeed(workload.FeedSpec{ID: router, AS: routerAS, Style: workload.Packed}), neighborCount)
		cache, nextHop := NewUpdateCache(store), neighborNextHops[route.IPv4]
		for neighbor := range neighborCount {
			nextHop = nextHop.Next()
			speaker := startSpeaker(b, Config{
				Feed: universe.NewFeed(workload.FeedSpec{AS: neighborAS, Empty: true}), PeerAS: routerAS,
				NextHops: neighborNextHops, PeerNextHops: [route.FamilyCount]netip.Addr{nextHop},
				DigestStride: 2048, RouteEventStride: 64, UpdateCache: cache,
			})
			senders = append(senders, func() {
				if err := table.sendTo(speaker, neighbor); err != nil {
					b.Error(err)
				} else if status := speaker.GetStatus(); status.FlapCount > 0 || status.SweptCount > 0 || status.WrongNextHopCount > 0 {
					b.Errorf("neighbor %d has status %+v, expected no flap, sweep or wrong next hop", neighbor, status)
				}
			})
		}
	}
	sendTables := func() {
		var group sync.WaitGroup
		for _, send := range senders {
			group.Go(send)
		}
		group.Wait()
	}
	sendTables()
	b.ReportAllocs()
	start := getCPUTime(b)
	for b.Loop() {
		sendTables()
	}
	b.ReportMetric((getCPUTime(b)-start).Seconds()/float64(b.N), "core-s/op")
}
