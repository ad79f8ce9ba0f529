package probe

import (
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/lab/record"
	"nsfr/internal/lab/record/recordtest"
	"nsfr/internal/linecard/bfd"
	"nsfr/internal/linecard/bfd/bfdtest"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/packet"
)

// TestMain lets the test binary act as the child.
func TestMain(m *testing.M) {
	if !slices.Contains(os.Args, CommandName) {
		m.Run()
	} else if Serve(os.Stdin, os.Stdout) != nil {
		os.Exit(1)
	}
}

// harness connects a probe process to a relay that forwards from peer-0 to peer-1.
type harness struct {
	*Process
	t        *testing.T
	recorder *record.Recorder
}

func listenOnLoopback(t *testing.T) (*net.UDPConn, netip.AddrPort) {
	conn, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 9)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn, conn.LocalAddr().(*net.UDPAddr).AddrPort()
}

func drawEndpoint() netip.AddrPort {
	return netip.AddrPortFrom(testutil.AllocateAddress(), 29200)
}

// newHarness calls filter before each probe is forwarded.
func newHarness(t *testing.T, filter func(payload) (isForwarded bool)) *harness {
	empty := recordtest.New(t, "routers: [{name: edge, neighbors: [{count: 2}]}]")
	h := &harness{t: t, recorder: recordtest.NewRecorder(empty, 0)}
	relay, relayEndpoint := listenOnLoopback(t)
	engine := bfdtest.StartEngine(t, bfd.NewEngine)
	for _, neighbor := range empty.Topology.Neighbors {
		neighbor.Packets = config.Transport{Local: drawEndpoint(), Remote: relayEndpoint}
		neighbor.BFD = config.Transport{Local: drawEndpoint(), Remote: drawEndpoint()}
		_, err := engine.AddSession(bfd.SessionConfig{
			Local: neighbor.BFD.Remote, Remote: neighbor.BFD.Local, Parameters: bfd.Parameters{Interval: 50 * time.Millisecond, Multiplier: 3},
		})
		h.requireNoError(err)
	}
	go func() {
		buffer := make([]byte, maxDatagramSize)
		for size, err := relay.Read(buffer); err == nil; size, err = relay.Read(buffer) {
			if probe, _, isValid := parseDatagram(buffer[:size]); isValid && filter(probe) {
				packet.Packet(buffer[packet.GREHeaderSize:size]).DecrementTTL()
				_, _ = relay.WriteToUDPAddrPort(buffer[:size], empty.Topology.Neighbors[1].Packets.Local) // A failure shows as a loss.
			}
		}
	}()
	var err error
	command := exec.Command(os.Args[0], CommandName)
	h.Process, err = Start(Options{Command: command, Links: ListLinks(empty.Topology, 0), OnRecord: h.recorder.Add})
	h.requireNoError(err)
	t.Cleanup(func() { h.requireNoError(h.Close()) })
	return h
}

func (h *harness) requireNoError(err error) {
	h.t.Helper()
	if err != nil {
		h.t.Fatal(err)
	}
}

func (h *harness) startFlow(destination string, singlesPerSecond int) {
	targets := []Target{{Destination: netip.MustParseAddr(destination)}}
	h.requireNoError(h.StartProbes(Plan{Flows: targets, Interval: 2 * time.Millisecond, Singles: targets, SinglesPerSecond: singlesPerSecond}))
}

func (h *harness) collect() *record.Record {
	h.requireNoError(h.StopProbes())
	h.requireNoError(h.Collect())
	return h.recorder.GetRecord()
}

// closeAtSequence returns a channel, and a filter that closes it at a sequence number.
func closeAtSequence(sequence uint32, filter func(payload) bool) (<-chan struct{}, func(payload) bool) {
	reached := make(chan struct{})
	return reached, func(probe payload) bool {
		if probe.sequence == sequence {
			close(reached)
		}
		return filter(probe)
	}
}

func countLostProbes(results *record.Record) (lostCount int) {
	for _, flow := range results.Flows {
		lostCount += int(flow.SentCount)
		for _, arrival := range results.Arrivals {
			if arrival.Flow == flow.ID && arrival.Egress == "edge/peer-1" && arrival.TTL == record.InitialTTL-1 {
				lostCount -= int(arrival.Count)
			}
		}
	}
	return lostCount
}

func TestLossAndDelayStartNewRuns(t *testing.T) {
	for _, destination := range []string{"192.0.2.1", "2001:db8::1"} {
		t.Run(destination, func(t *testing.T) {
			t.Parallel()
			reached, filter := closeAtSequence(80, func(probe payload) bool {
				if probe.sequence == 40 {
					time.Sleep(4 * delayIncreaseThreshold)
				}
				return probe.sequence < 10 || probe.sequence >= 15
			})
			h := newHarness(t, filter)
			h.startFlow(destination, 100)
			<-reached
			results := h.collect()
			if lostCount := countLostProbes(results); lostCount != 5 {
				t.Errorf("%d probes are lost, expected 5", lostCount)
			}
			if !slices.ContainsFunc(results.Arrivals, func(arrival record.Arrival) bool {
				return arrival.FirstSequence == 40 && arrival.InitialDelayIncrease >= delayIncreaseThreshold
			}) {
				t.Errorf("no run starts at the delayed probe 40: %+v", results.Arrivals)
			}
			if single := results.Flows[0]; !single.Single || single.SentCount != 2 || single.End.Sub(single.Start) < repetitionInterval {
				t.Errorf("first finished flow is %+v, expected a repeated single probe", single)
			}
		})
	}
}

func TestOwnStallLosesNoProbe(t *testing.T) {
	t.Parallel()
	started, filter := closeAtSequence(5, func(payload) bool { return true })
	finished, filter := closeAtSequence(200, filter)
	h := newHarness(t, filter)
	h.startFlow("192.0.2.1", 0)
	<-started
	h.requireNoError(h.options.Command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(200 * time.Millisecond)
	h.requireNoError(h.options.Command.Process.Signal(syscall.SIGCONT))
	<-finished
	results := h.collect()
	hasStall := slices.ContainsFunc(results.Stalls, func(stall record.Stall) bool { return stall.End.Sub(stall.Start) > 100*time.Millisecond })
	if lostCount := countLostProbes(results); lostCount != 0 || !hasStall {
		t.Errorf("%d probes are lost and the stalls are %+v, expected none lost and a stall of 200 ms", lostCount, results.Stalls)
	}
}

func TestSingleProbesAreRecordedWithoutCollect(t *testing.T) {
	t.Parallel()
	h := newHarness(t, func(payload) bool { return true })
	h.startFlow("192.0.2.1", 100)
	testutil.WaitUntil(t, "single probes and their arrivals are recorded", func() bool {
		results := h.recorder.GetRecord()
		return len(results.Flows) > 10 && countLostProbes(results) == 0
	})
}

func TestLinkCutFailsBFD(t *testing.T) {
	t.Parallel()
	h := newHarness(t, nil)
	testutil.WaitUntil(t, "BFD is Up", func() bool { return h.IsBFDUp(1) })
	h.requireNoError(h.SetLinkCut(1, true))
	testutil.WaitUntil(t, "the failure is recorded", func() bool {
		return slices.ContainsFunc(h.recorder.GetRecord().BFDEvents, func(event record.BFDEvent) bool { return event.Neighbor == 1 && event.Failed })
	})
	h.requireNoError(h.SetLinkCut(1, false))
	testutil.WaitUntil(t, "BFD is Up again", func() bool { return h.IsBFDUp(1) })
	if err := h.SetLinkCut(7, true); err == nil || !strings.Contains(err.Error(), "neighbor index 7") {
		t.Errorf("cutting an unknown link returned %v", err)
	}
}
