package heartbeat

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/testutil"
)

var testTimers = Timers{Interval: time.Minute, MaxAge: time.Hour}

// openStream returns a stream, which alone keeps its connection open, and the peer.
func openStream(t *testing.T) (*Stream, net.Conn) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	listener, err := nettest.NewLocalListener("tcp")
	check(err)
	defer listener.Close()
	local, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	check(err)
	defer local.Close()
	check(local.SetWriteBuffer(16 << 10))
	peer, err := listener.Accept()
	check(err)
	t.Cleanup(func() { _ = peer.Close() })
	stream, err := NewSender(testTimers, func() {}).Open(local)
	check(err)
	return stream, peer
}

func closeAndRead(t *testing.T, stream *Stream, peer net.Conn) []byte {
	t.Helper()
	closeErr := errors.Join(stream.Close(), peer.SetReadDeadline(time.Time{}))
	received, err := io.ReadAll(peer)
	if err := errors.Join(closeErr, err); err != nil {
		t.Fatal(err)
	}
	if next := stream.sender.RunTimers(); next != 0 {
		t.Errorf("the sender has deadline %d after Close, expected none", next)
	}
	return received
}

func TestRepeatsTheLatestFrameUntilMaxAge(t *testing.T) {
	stream, peer := openStream(t)
	stream.Send([]byte("first "))
	stream.Send([]byte("latest "))
	repeatAt := stream.sender.RunTimers()
	if next := stream.advance(repeatAt - 1); next != repeatAt {
		t.Errorf("deadline moved from %d to %d without a write", repeatAt, next)
	}
	stream.advance(repeatAt)
	stream.advance(repeatAt.Add(testTimers.MaxAge))
	stream.Send([]byte("new"))
	if received, expected := string(closeAndRead(t, stream, peer)), "first latest latest new"; received != expected {
		t.Errorf("received %q, expected %q", received, expected)
	}
}

// startSpinning keeps another thread runnable until the test ends.
func startSpinning(t *testing.T) {
	previousCount := runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 2))
	var isStopped atomic.Bool
	go func() {
		for !isStopped.Load() {
			continue
		}
	}()
	t.Cleanup(func() {
		isStopped.Store(true)
		runtime.GOMAXPROCS(previousCount)
	})
}

func TestRepeatsBeyondMaxAgeOnlyWhileTheProcessIsStarved(t *testing.T) {
	runtime.LockOSThread() // As in a loop, getOtherCPUTime always excludes the same thread.
	defer runtime.UnlockOSThread()
	stream, peer := openStream(t)
	defer closeAndRead(t, stream, peer)
	stream.sender.timers.MaxCPUTime = time.Hour
	// Threads of the runtime wake and sleep at any time, so each result may need several attempts.
	isRepeatedAfter := func(cpuTime time.Duration) bool {
		stream.repeatedAt = 0
		stream.Send([]byte("frame"))
		repeatAt := stream.advance(stream.advance(monotonic.Now()))
		stream.startCPUTime -= cpuTime
		stream.advance(repeatAt.Add(testTimers.MaxAge))
		return stream.current.size > 0
	}
	testutil.WaitUntil(t, "a blocked process falls silent", func() bool { return !isRepeatedAfter(0) })
	startSpinning(t)
	testutil.WaitUntil(t, "a runnable process repeats its frame", func() bool { return isRepeatedAfter(0) })
	if isRepeatedAfter(2 * time.Hour) {
		t.Error("a process that has used MaxCPUTime repeats its frame")
	}
}

func TestFullSocketKeepsFramesWholeAndGetsTheLatest(t *testing.T) {
	const frameSize, frameCount = MaxFrameSize - 5, 100_000
	stream, peer := openStream(t)
	for index := range frameCount {
		stream.Send(bytes.Repeat([]byte{byte(index % 200)}, frameSize))
	}
	last := bytes.Repeat([]byte{255}, frameSize)
	stream.Send(last)
	var received bytes.Buffer
	for deadline := time.Now().Add(time.Minute); !bytes.HasSuffix(received.Bytes(), last); {
		stream.repeatedAt = 0
		stream.advance(monotonic.Now().Add(testTimers.Interval))
		_ = peer.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := received.ReadFrom(peer); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().After(deadline) {
			t.Fatalf("the last frame is missing after %d bytes: %v", received.Len(), err)
		}
	}
	if received.Len() >= frameCount*frameSize {
		t.Fatal("the socket was never full")
	}
	for data := range slices.Chunk(append(received.Bytes(), closeAndRead(t, stream, peer)...), frameSize) {
		if bytes.Count(data, data[:1]) != frameSize {
			t.Fatalf("received the mixed frame %v", data)
		}
	}
}
