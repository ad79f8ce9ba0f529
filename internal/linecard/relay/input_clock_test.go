package relay

import (
	"io"
	"net"
	"testing"
	"time"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/testutil"
)

func connectLoopback(t *testing.T) (producer net.Conn, source *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	producer, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { producer.Close() })
	source, err = listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { source.Close() })
	return producer, source
}

func TestEndOfTheDelayReleasesWaitingInput(t *testing.T) {
	producer, source := connectLoopback(t)
	clock := &inputClock{isRunning: true} // It never ticks.
	clock.setPeriod(time.Second)
	reader, results := newCoalescer(source, clock), make(chan int, 1)
	reader.smallReadCount = undelayedReadCount
	go func() {
		byteCount, _ := reader.read(make([]byte, coalescingSize)) // An error leaves the count 0.
		results <- byteCount
	}()
	testutil.WaitUntil(t, "the coalescer waits", func() bool {
		clock.mutex.Lock()
		defer clock.mutex.Unlock()
		return len(clock.waiters) > 0
	})
	writtenCount, err := io.WriteString(producer, "UPDATE")
	if err != nil {
		t.Fatal(err)
	}
	clock.setPeriod(0)
	testutil.WaitUntil(t, "the read returns", func() bool { return len(results) > 0 })
	if readCount := <-results; readCount != writtenCount {
		t.Errorf("the read returned %d bytes, expected %d", readCount, writtenCount)
	}
}

func TestCardIsBusyOnlyWhileReadsAreFrequent(t *testing.T) {
	const tickPeriod = 10 * time.Millisecond
	var clock inputClock
	now := time.Unix(1, 0)
	countBusyReads := func(readCount int, gap time.Duration) (busyCount int) {
		for range readCount {
			if now = now.Add(gap); clock.recordRead(now) {
				busyCount++
			}
		}
		return busyCount
	}
	if count := countBusyReads(100, 2*busyWindow/minBusyReadCount); count != 0 {
		t.Errorf("%d infrequent reads found the card busy, expected 0", count)
	}
	if count, expected := countBusyReads(100, tickPeriod), 100-2*int(busyWindow/tickPeriod); count < expected {
		t.Errorf("%d of 100 frequent reads found the card busy, expected at least %d", count, expected)
	}
	if count := countBusyReads(1, time.Minute); count != 0 {
		t.Error("the first read after a pause found the card busy")
	}
}

func TestBusyCardWakesOnlyConnectionsWithInput(t *testing.T) {
	const connectionCount = 8
	clock := &inputClock{isRunning: true} // The test ticks.
	var producers []net.Conn
	for range connectionCount {
		producer, source := connectLoopback(t)
		producers = append(producers, producer)
		clock.addWaiter(inputWaiter{source: source, hasInput: tcp.NewInputCheck(source), skippableTickCount: maxIdleTickCount})
	}
	// AllocsPerRun ticks twice.
	if count := testing.AllocsPerRun(1, func() { clock.endWaits(true) }); count != 0 || len(clock.waiters) != connectionCount {
		t.Fatalf("a tick without input allocates %v times and leaves %d waiters, expected 0 and %d", count, len(clock.waiters),
			connectionCount)
	}
	if _, err := io.WriteString(producers[0], "UPDATE"); err != nil {
		t.Fatal(err)
	}
	testutil.WaitUntil(t, "the input has arrived", clock.waiters[0].hasInput)
	for range maxIdleTickCount - 2 {
		if clock.endWaits(true); len(clock.waiters) != connectionCount-1 {
			t.Fatalf("%d connections wait, expected %d", len(clock.waiters), connectionCount-1)
		}
	}
	if clock.endWaits(true); len(clock.waiters) != 0 {
		t.Errorf("%d connections wait after maxIdleTickCount ticks, expected 0", len(clock.waiters))
	}
}
