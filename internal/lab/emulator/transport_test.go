package emulator

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
)

var loopback = netip.MustParseAddr("127.0.0.1")

func TestPasswordsMustMatch(t *testing.T) {
	for password, expected := range map[string]bool{"secret": true, "other": false, "": false} {
		t.Run(password, func(t *testing.T) {
			_, neighbor := startConfiguredPair(t, Config{Password: password, TTLSecurity: true}, Config{Password: "secret", PeerAddress: loopback, TTLSecurity: true})
			if expected {
				waitForSession(t, neighbor, 1)
			} else if time.Sleep(300 * time.Millisecond); neighbor.GetStatus().SessionCount > 0 {
				t.Error("a session was established")
			}
		})
	}
}

func TestTTLSecurityDropsDefaultTTL(t *testing.T) {
	_, neighbor := startConfiguredPair(t, Config{}, Config{TTLSecurity: true})
	waitForSession(t, neighbor, 1)
	if socket, err := net.DialTimeout("tcp", neighbor.GetConfig().Local.String(), 200*time.Millisecond); err == nil {
		socket.Close()
		t.Error("a connection with the default TTL was accepted")
	}
}

func TestSpeakerRefusesInboundConnections(t *testing.T) {
	router, _ := startConfiguredPair(t, Config{RefusesInbound: true}, Config{})
	waitForSession(t, router, 1)
	socket, err := net.Dial("tcp", router.GetConfig().Local.String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if received, err := io.ReadAll(socket); len(received) > 0 || err != nil && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("received %d bytes and error %v, expected a close without an OPEN", len(received), err)
	}
}

func TestReadRateIsLimited(t *testing.T) {
	const bytesPerSecond = 200_000
	_, neighbor := startPair(t, 0, Behavior{}, Behavior{ReadBytesPerSecond: bytesPerSecond})
	status := waitForSession(t, neighbor, 1)
	minimum := time.Duration(status.ReceivedBytes)*time.Second/bytesPerSecond - 2*pacingInterval
	if elapsed := status.EndOfRIBReceivedAt.Sub(status.EstablishedAt); elapsed < minimum || minimum < 100*time.Millisecond {
		t.Errorf("%d bytes were read in %s, expected at least %s", status.ReceivedBytes, elapsed, minimum)
	}
}

// A NOTIFICATION must not end up inside the UPDATE.
func TestSplitUpdatePausesInMidMessage(t *testing.T) {
	speaker := startSpeaker(t, Config{
		Feed: newTestUniverse(t).NewFeed(workload.FeedSpec{AS: neighborAS, Empty: true}), NextHops: neighborNextHops, PeerAS: routerAS,
		Behavior: Behavior{SplitUpdates: time.Hour},
	})
	socket, err := net.Dial("tcp", speaker.GetConfig().Local.String())
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	open := bgp.Open{AS: routerAS, RouterID: loopback, FourByteAS: true}
	open.Families[0] = true
	if _, err := socket.Write(bgp.AppendKeepalive(open.Append(nil))); err != nil {
		t.Fatal(err)
	}
	readAvailable := func(stream []byte, timeout time.Duration) (_ []byte, lastType bgp.MessageType, restSize int) {
		_ = socket.SetReadDeadline(time.Now().Add(timeout))
		received, err := io.ReadAll(socket)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal(err)
		}
		stream = append(stream, received...)
		rest := stream
		for ; len(rest) >= bgp.HeaderLength && bgp.GetMessageLength(rest) <= len(rest); rest = rest[bgp.GetMessageLength(rest):] {
			lastType = bgp.GetMessageType(rest)
		}
		return stream, lastType, len(rest)
	}
	var stream []byte
	for start, restSize := time.Now(), 0; restSize == 0; {
		if stream, _, restSize = readAvailable(stream, 50*time.Millisecond); time.Since(start) > 10*time.Second {
			t.Fatalf("the stream %x ends with a whole message", stream)
		}
	}
	speaker.Reset(false)
	if stream, lastType, restSize := readAvailable(stream, time.Minute); lastType != bgp.TypeNotification || restSize > 0 {
		t.Errorf("the stream %x does not end with a whole NOTIFICATION", stream)
	}
}

func TestSplitUpdatesDeliverTheTable(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{SplitUpdates: time.Millisecond}, Behavior{})
	waitForSession(t, neighbor, 1)
	NewChurner([]*Speaker{router}, 1).WithdrawBestPaths(100)
	waitForTable(t, router, neighbor)
}

func TestUnreadChangesAreUnacknowledged(t *testing.T) {
	router, neighbor := startPair(t, 0, Behavior{}, Behavior{})
	waitForSession(t, neighbor, 1)
	neighbor.SetBehavior(Behavior{StopReading: true})
	router.Apply(make([]workload.Change, 100_000))
	waitForStatus(t, router, "a full socket", func(status Status) bool { return status.UnacknowledgedBytes > 64<<10 })
	neighbor.SetBehavior(Behavior{})
	waitForStatus(t, router, "an empty socket", func(status Status) bool { return status.UnacknowledgedBytes+status.BacklogCount == 0 })
}
