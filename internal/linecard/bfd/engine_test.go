package bfd

import (
	"errors"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/linecard/bfd/bfdtest"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/testutil"
)

// drawEndpoint returns a random loopback address, so that test runs can overlap.
func drawEndpoint(port uint16) netip.AddrPort {
	return netip.AddrPortFrom(testutil.AllocateAddress(), port)
}

func startEngine(t testing.TB) *Engine { return bfdtest.StartEngine(t, NewEngine) }

// newManualEngine returns an engine whose cycles the test runs.
func newManualEngine() *Engine { return NewEngine(func() {}) }

func addSession(t testing.TB, engine *Engine, local, remote netip.AddrPort, onChange func(Status)) *Session {
	t.Helper()
	session, err := engine.AddSession(SessionConfig{Local: local, Remote: remote, Parameters: defaultParameters, OnChange: onChange})
	if err != nil {
		t.Fatal(err)
	}
	return session
}

func waitUntilUp(t *testing.T, sessions ...*Session) {
	t.Helper()
	deadline := time.Now().Add(10 * time.Second)
	for _, session := range sessions {
		for status := session.GetStatus(); status.State != Up || status.DetectionTime != 150*time.Millisecond; status = session.GetStatus() {
			if time.Now().After(deadline) {
				t.Fatalf("session is not Up: %+v", status)
			}
			time.Sleep(time.Millisecond)
		}
	}
}

func TestCutAffectsOneSessionOfASharedEndpoint(t *testing.T) {
	card, neighbors := startEngine(t), startEngine(t)
	local, first, second := drawEndpoint(13784), drawEndpoint(13785), drawEndpoint(13786)
	failures := make(chan Status, 16)
	cut := addSession(t, card, local, first, func(status Status) {
		if status.Failed {
			failures <- status
		}
	})
	intact, cutNeighbor := addSession(t, card, local, second, nil), addSession(t, neighbors, first, local, nil)
	waitUntilUp(t, cut, intact, cutNeighbor, addSession(t, neighbors, second, local, nil))

	cutNeighbor.SetCut(true)
	if status := <-failures; status.Diagnostic != DetectionTimeExpired {
		t.Errorf("status after the cut is %+v", status)
	}
	cutNeighbor.SetCut(false)
	waitUntilUp(t, cut, cutNeighbor)
	if status := intact.GetStatus(); status.FailureCount != 0 {
		t.Errorf("the other session has %+v", status)
	}
	if _, err := card.AddSession(SessionConfig{Local: local, Remote: first, Parameters: defaultParameters}); err == nil {
		t.Error("a duplicate session was accepted")
	}
}

// openManualSession returns a session that is Up, with a detection time of 150 ms.
func openManualSession(t *testing.T) (engine *Engine, session *Session, neighbor *udpbatch.Conn) {
	engine, neighbor = newManualEngine(), listenAsNeighbor(t, drawEndpoint(0), requiredTTL)
	t.Cleanup(engine.Close)
	session = addSession(t, engine, drawEndpoint(13784), neighbor.LocalAddress(), nil)
	testutil.WaitUntil(t, "the session is Up", func() bool {
		sendInit(neighbor, session)
		engine.RunCycle()
		return session.GetStatus().State == Up
	})
	return engine, session, neighbor
}

func TestDelayedCycleReadsBeforeItChecksDeadlines(t *testing.T) {
	engine, session, neighbor := openManualSession(t)
	expectedFailureCount := session.GetStatus().FailureCount
	time.Sleep(200 * time.Millisecond)
	// This packet does not expire, however late the cycle runs.
	packet := newStatePacket(session, Up)
	packet.DesiredTransmitInterval = time.Minute
	sendPacket(neighbor, session, packet)
	engine.nextCycle = 0 // Without a scheduled cycle, no stall is discounted.
	engine.RunCycle()
	if status := session.GetStatus(); status.State != Up || status.FailureCount != expectedFailureCount {
		t.Errorf("status is %+v, expected Up with %d failures", status, expectedFailureCount)
	}
}

func TestDetectionTimeExcludesAStallOfTheEngine(t *testing.T) {
	engine, session, _ := openManualSession(t)
	time.Sleep(300 * time.Millisecond)
	engine.RunCycle()
	if status := session.GetStatus(); status.State != Up {
		t.Fatalf("status after the stall is %+v", status)
	}
	testutil.WaitUntil(t, "the silent neighbor times out", func() bool {
		engine.RunCycle()
		return session.GetStatus().Diagnostic == DetectionTimeExpired
	})
}

func TestStandardPortFollowsRFC5881(t *testing.T) {
	engine, local, remote := newManualEngine(), drawEndpoint(StandardPort), drawEndpoint(StandardPort)
	defer engine.Close()
	receiver := listenAsNeighbor(t, remote, 0)
	session := addSession(t, engine, local, remote, nil)
	first, second, down := remote.Addr(), drawEndpoint(0).Addr(), newStatePacket(session, Down)
	down.YourDiscriminator = 0
	for _, test := range []struct {
		source   netip.Addr
		ttl      int
		packet   Packet
		expected State
	}{
		{first, 254, down, Down},
		{second, 255, down, Down},
		{first, 255, down, Init},
		{first, 254, newStatePacket(session, Init), Init},
		{second, 254, newStatePacket(session, Init), Init},
		{second, 255, newStatePacket(session, Init), Up},
	} {
		sendPacket(listenAsNeighbor(t, netip.AddrPortFrom(test.source, 0), test.ttl), session, test.packet)
		engine.RunCycle()
		if state := session.GetStatus().State; state != test.expected {
			t.Errorf("%+v: state is %s", test, state)
		}
	}
	messages, err := udpbatch.NewReader(udpbatch.AllocateBuffers(1, maxDatagramSize)).Read(receiver)
	if err != nil || messages[0].TTL != 255 || messages[0].TrafficClass != 0xc0 || messages[0].Source.Port() < 49152 {
		t.Errorf("the neighbor received %+v, %v", messages, err)
	}
}

func TestCycleDetectsAFailureWhileTheExchangeLockIsHeld(t *testing.T) {
	card, neighbors := startEngine(t), startEngine(t)
	local, remote := drawEndpoint(13784), drawEndpoint(13785)
	var pathFailed atomic.Bool
	session, err := card.AddSession(SessionConfig{Local: local, Remote: remote, Parameters: defaultParameters, PathFailed: &pathFailed})
	if err != nil {
		t.Fatal(err)
	}
	neighbor := addSession(t, neighbors, remote, local, nil)
	waitUntilUp(t, session, neighbor)
	time.Sleep(2 * maxCycleInterval) // The engine has then reported the handshake, for which it takes the lock.

	card.exchange.lock()
	defer card.exchange.unlock()
	time.Sleep(300 * time.Millisecond)
	if status := neighbor.GetStatus(); status.FailureCount != 0 || pathFailed.Load() {
		t.Errorf("the neighbor has %+v, and pathFailed is %t", status, pathFailed.Load())
	}
	neighbor.SetCut(true)
	testutil.WaitUntil(t, "PathFailed is set", pathFailed.Load)
}

func TestCloseSendsARequestedAdminDown(t *testing.T) {
	neighbor := listenAsNeighbor(t, drawEndpoint(0), 0)
	session := addSession(t, newManualEngine(), drawEndpoint(13784), neighbor.LocalAddress(), nil)
	session.SetMode(Disabled)
	session.Close()
	messages, err := udpbatch.NewReader(udpbatch.AllocateBuffers(1, maxDatagramSize)).Read(neighbor)
	if err != nil {
		t.Fatal(err)
	}
	if packet, err := ParsePacket(messages[0].Payload); err != nil || packet.State != AdminDown {
		t.Errorf("the neighbor received %+v, %v", packet, err)
	}
}

func TestRetiredSessionRepeatsAdminDownAndReleasesItsEndpoint(t *testing.T) {
	card, local, neighbor := startEngine(t), drawEndpoint(13784), listenAsNeighbor(t, drawEndpoint(0), 0)
	addSession(t, card, local, neighbor.LocalAddress(), nil).Retire()
	session := addSession(t, card, local, neighbor.LocalAddress(), nil) // It replaces the retired one.
	testutil.WaitUntil(t, "the session is Up", func() bool {
		sendInit(neighbor, session)
		return session.GetStatus().State == Up
	})
	session.Retire()
	testutil.WaitUntil(t, "the endpoint is free", func() bool {
		conn, err := udpbatch.Listen(local, udpbatch.Options{})
		return err == nil && conn.Close() == nil
	})
	messages, _ := udpbatch.NewReader(udpbatch.AllocateBuffers(1000, maxDatagramSize)).TryRead(neighbor)
	adminDownCount := 0
	for _, message := range messages {
		if packet, _ := ParsePacket(message.Payload); packet.State == AdminDown && packet.MyDiscriminator == session.GetStatus().LocalDiscriminator {
			adminDownCount++
		}
	}
	if adminDownCount < int(defaultParameters.Multiplier) {
		t.Errorf("the neighbor received %d AdminDown packets, expected at least %d", adminDownCount, defaultParameters.Multiplier)
	}
}

func TestEndpointOfAnotherEngineIsRefused(t *testing.T) {
	card, local := startEngine(t), drawEndpoint(StandardPort)
	addSession(t, card, local, drawEndpoint(StandardPort), nil)
	addSession(t, card, local, drawEndpoint(StandardPort), nil)
	_, err := startEngine(t).AddSession(SessionConfig{Local: local, Remote: drawEndpoint(StandardPort), Parameters: defaultParameters})
	if !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("AddSession returned %v, expected EADDRINUSE", err)
	}
}

func TestLinkLocalSession(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		testutil.RunIP(t, "link add near type veth peer name far", "link set near up", "link set far up",
			"address add fe80::1/64 dev near nodad", "address add fe80::2/64 dev far nodad")
		engine, parse := startEngine(t), netip.MustParseAddrPort
		waitUntilUp(t, addSession(t, engine, parse("[fe80::1%near]:3784"), parse("[fe80::2%near]:3784"), nil),
			addSession(t, engine, parse("[fe80::2%far]:3784"), parse("[fe80::1%far]:3784"), nil))
	})
}

func listenAsNeighbor(t *testing.T, local netip.AddrPort, ttl int) *udpbatch.Conn {
	t.Helper()
	conn, err := udpbatch.Listen(local, udpbatch.Options{TTL: ttl, Metadata: true, ReceivesTrafficClass: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func sendInit(conn *udpbatch.Conn, to *Session) {
	sendPacket(conn, to, newStatePacket(to, Init))
}

func newStatePacket(to *Session, state State) Packet {
	return Packet{
		State: state, Multiplier: 3, MyDiscriminator: 1, YourDiscriminator: to.GetStatus().LocalDiscriminator,
		DesiredTransmitInterval: defaultParameters.Interval, RequiredReceiveInterval: defaultParameters.Interval,
	}
}

func sendPacket(conn *udpbatch.Conn, to *Session, packet Packet) {
	udpbatch.NewWriter(1).Add(conn, new(packet.Encode())[:], to.config.Local)
}
