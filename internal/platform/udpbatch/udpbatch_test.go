package udpbatch

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

func listenOnLoopback(t *testing.T, local string, options Options) *Conn {
	t.Helper()
	conn, err := Listen(netip.MustParseAddrPort(local), options)
	if errors.Is(err, syscall.EADDRNOTAVAIL) || errors.Is(err, syscall.EAFNOSUPPORT) {
		t.Skipf("this host has no address %s", local)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func readPayloads(t *testing.T, conn *Conn, count int) (payloads []string, last Message) {
	t.Helper()
	if err := conn.SetReadDeadline(time.Now().Add(5 * time.Second)); err != nil {
		t.Fatal(err)
	}
	reader := NewReader(AllocateBuffers(2, 8))
	for len(payloads) < count {
		messages, err := reader.Read(conn)
		if err != nil {
			t.Fatalf("after %q: %v", payloads, err)
		}
		for _, last = range messages {
			payloads = append(payloads, string(last.Payload))
		}
	}
	return payloads, last
}

func TestRoundTripWithMetadata(t *testing.T) {
	for _, local := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(local, func(t *testing.T) {
			sender, receiver := listenOnLoopback(t, local, Options{TTL: 77}), listenOnLoopback(t, local, Options{Metadata: true})
			writer := NewWriter(3)
			for _, payload := range []string{"a", "bb", "larger than a buffer", "c"} {
				writer.Add(sender, []byte(payload), receiver.LocalAddress())
			}
			writer.Flush()
			payloads, last := readPayloads(t, receiver, 4)
			if !slices.Equal(payloads, []string{"a", "bb", "", "c"}) {
				t.Errorf("received %q", payloads)
			}
			if last.Source != sender.LocalAddress() || last.TTL != 77 || time.Since(last.ReceivedAt).Abs() > time.Minute {
				t.Errorf("last message is %+v", last)
			}
		})
	}
}

func TestFailedDatagramsDoNotAffectOthers(t *testing.T) {
	sender, receiver := listenOnLoopback(t, "127.0.0.1:0", Options{}), listenOnLoopback(t, "127.0.0.1:0", Options{})
	closed := listenOnLoopback(t, "127.0.0.1:0", Options{})
	_ = closed.Close()
	writer := NewWriter(8)
	writer.Add(sender, []byte("first"), receiver.LocalAddress())
	writer.Add(sender, []byte("causes an ICMP error"), closed.LocalAddress())
	writer.Add(closed, []byte("dropped"), receiver.LocalAddress())
	writer.Add(sender, make([]byte, 1<<16), receiver.LocalAddress())
	writer.Add(sender, []byte("last"), receiver.LocalAddress())
	writer.Add(receiver, []byte("reply"), sender.LocalAddress())
	if droppedCount := writer.Flush(); droppedCount != 2 {
		t.Errorf("dropped %d datagrams, expected 2", droppedCount)
	}
	if payloads, _ := readPayloads(t, receiver, 2); !slices.Equal(payloads, []string{"first", "last"}) {
		t.Errorf("receiver read %q", payloads)
	}
	if payloads, _ := readPayloads(t, sender, 1); payloads[0] != "reply" {
		t.Errorf("sender read %q", payloads)
	}
}

func TestReadEndsOnDeadlineAndClose(t *testing.T) {
	conn, reader := listenOnLoopback(t, "127.0.0.1:0", Options{}), NewReader(AllocateBuffers(1, 8))
	_ = conn.SetReadDeadline(time.Now().Add(time.Millisecond))
	if _, err := reader.Read(conn); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error after the deadline is %v", err)
	}
	_ = conn.SetReadDeadline(time.Time{})
	time.AfterFunc(time.Millisecond, func() { _ = conn.Close() })
	if _, err := reader.Read(conn); !errors.Is(err, net.ErrClosed) {
		t.Errorf("error after Close is %v", err)
	}
}

func TestTryReadDoesNotWait(t *testing.T) {
	conn := listenOnLoopback(t, "127.0.0.1:0", Options{Polled: true})
	if messages, err := NewReader(AllocateBuffers(1, 8)).TryRead(conn); len(messages) != 0 || err != nil {
		t.Errorf("empty socket gave %v, %v", messages, err)
	}
}

func TestRoundTripDoesNotAllocate(t *testing.T) {
	conn := listenOnLoopback(t, "127.0.0.1:0", Options{Metadata: true})
	reader, writer, payload := NewReader(AllocateBuffers(4, 8)), NewWriter(4), []byte("a")
	allocationCount := testing.AllocsPerRun(100, func() {
		writer.Add(conn, payload, conn.LocalAddress())
		writer.Flush()
		_, _ = reader.Read(conn)
	})
	if allocationCount != 0 {
		t.Errorf("a round trip allocates %v times", allocationCount)
	}
}

func TestReadWakesUpAgainAfterABacklog(t *testing.T) {
	conn := listenOnLoopback(t, "127.0.0.1:0", Options{})
	_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
	reader := NewReader(AllocateBuffers(backlogCount, 8))
	send := func() { NewWriter(1).Add(conn, []byte("a"), conn.LocalAddress()) }
	expectBatch := func(count int) {
		if messages, err := reader.Read(conn); len(messages) != count {
			t.Fatalf("read %d datagrams, %v, expected %d", len(messages), err, count)
		}
	}
	for range 3 {
		time.AfterFunc(time.Millisecond, send)
		expectBatch(1)
		for range backlogCount {
			send()
		}
		expectBatch(backlogCount)
	}
}

func TestSegmentationKeepsBoundariesAndOrder(t *testing.T) {
	for _, isChecksumDisabled := range []int{0, 1} {
		sender := listenOnLoopback(t, "127.0.0.1:0", Options{})
		// The kernel refuses segmentation on a socket without checksums.
		_ = sender.socket.raw.Control(func(socket uintptr) {
			if err := syscall.SetsockoptInt(int(socket), syscall.SOL_SOCKET, syscall.SO_NO_CHECK, isChecksumDisabled); err != nil {
				t.Error(err)
			}
		})
		receivers := []*Conn{listenOnLoopback(t, "127.0.0.1:0", Options{}), listenOnLoopback(t, "127.0.0.1:0", Options{})}
		random, writer, expected := rand.New(rand.NewPCG(1, 2)), NewWriter(200), map[*Conn][]string{}
		for index := range 250 {
			receiver, payload := receivers[random.IntN(2)], strconv.Itoa(1000+index)
			if index > 150 {
				payload = payload[random.IntN(5):]
			}
			writer.Add(sender, []byte(payload), receiver.LocalAddress())
			expected[receiver] = append(expected[receiver], payload)
		}
		writer.Flush()
		for receiver, payloads := range expected {
			if actual, _ := readPayloads(t, receiver, len(payloads)); !slices.Equal(actual, payloads) {
				t.Errorf("received %q, expected %q", actual, payloads)
			}
		}
	}
}
