package relay

import (
	"io"
	"net"
	"testing"
	"time"

	"nsfr/internal/testutil"
)

func TestEndOfTheDelayReleasesWaitingInput(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	producer, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer producer.Close()
	source, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()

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
