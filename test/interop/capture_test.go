//go:build interop

package interop

import (
	"fmt"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
	"nsfr/test/testbed"
)

// capture is a running packet capture.
type capture struct {
	*testbed.Namespace
	path string
}

// startCapture takes a filter in the syntax of pcap, or "".
func startCapture(n *testbed.Namespace, device, filter string) capture {
	path := n.GetPath("capture.pcapng")
	n.Start("dumpcap.log", "dumpcap", "-q", "-i", device, "-f", filter, "-w", path)
	testbed.WaitUntil(n.T, "the capture has started", func() bool {
		_, err := os.Stat(path)
		return err == nil
	})
	return capture{n, path}
}

// findFrames returns one line for each frame that matches a display filter.
func (c capture) findFrames(filter string) (frames string) {
	c.T.Helper()
	testbed.WaitUntil(c.T, "tshark reads the capture, whose last frame may be incomplete", func() bool {
		var err error
		frames, err = c.TryRun("tshark", "-n", "-r", c.path, "-o", "ip.check_checksum:TRUE", "-Y", filter)
		return err == nil
	})
	return strings.TrimSpace(frames)
}

func (c capture) waitForFrame(filter string) {
	c.T.Helper()
	testbed.WaitUntil(c.T, "the capture has a frame that matches "+filter, func() bool { return c.findFrames(filter) != "" })
}

// formatTimeFilter returns a display filter for the frames since start.
func formatTimeFilter(start time.Time) string {
	return fmt.Sprintf("frame.time_epoch >= %d.%09d", start.Unix(), start.Nanosecond())
}

func TestTsharkDecodesAllTraffic(t *testing.T) {
	t.Parallel()
	c := newChain(t, frr, chainSettings{BFDFamily: "ipv4"})
	capture := startCapture(c.router.Namespace, c.DaemonLink.Name, "")
	c.configureDaemon(c.chainSettings)
	c.startProcesses()
	c.waitUntilConverged()
	c.waitForBFD()
	for _, family := range route.Families {
		c.sendDataPacket(family)
	}
	c.checkSwitchover(syscall.SIGKILL)
	c.clearDaemonSessions("soft", func(before, after api.Neighbor) bool { return after.Sent.UpdateCount > before.Sent.UpdateCount })
	c.clearDaemonSessions("hard", func(_, after api.Neighbor) bool { return after.FlapCount == 1 })

	fromRouter := "(ip.src == " + c.DaemonLink.Local[route.IPv4].String() + " || ipv6.src == " + c.DaemonLink.Local[route.IPv6].String() + ") && "
	for _, filter := range []string{
		"bgp.notify.minor_error_cease == 9",
		"bgp.cap.gr.timers.restart_flag == 1 && bgp.cap.gr.flag.pfs == 1",
		"bgp.nlri_prefix",
		"bgp.mp_reach_nlri_ipv6_prefix",
		"bgp.type == 5",
		"bfd.flags.c == 1 && bfd.sta == 3 && ip.ttl == 255",
		"gre.proto == 0x0800 && udp.dstport == 9",
		"gre.proto == 0x86dd && udp.dstport == 9",
	} {
		capture.waitForFrame(fromRouter + filter)
	}
	if frames := capture.findFrames(fromRouter + `(_ws.malformed || _ws.expert.severity == "Error" || _ws.expert.group == "Malformed")`); frames != "" {
		t.Errorf("tshark reports malformed frames:\n%s", frames)
	}
}

// sendDataPacket tunnels a packet from the source to the router, which forwards
// it to the daemon.
func (c *chain) sendDataPacket(family route.Family) {
	socket, err := c.source.Dial(c.t.Context(), "udp", netip.AddrPortFrom(c.SourceLink.Local[route.IPv4], packet.GREPort))
	testbed.RequireNoError(c.t, err)
	defer socket.Close()
	const discardPort = 9
	inner := packet.UDP{
		Source:      netip.AddrPortFrom(c.source.prefixes[family][0].Addr().Next(), discardPort),
		Destination: netip.AddrPortFrom(c.monitor.prefixes[family][0].Addr().Next(), discardPort),
		TTL:         64,
		Payload:     []byte("payload"),
	}
	_, err = socket.Write(inner.AppendEncapsulated(nil))
	testbed.RequireNoError(c.t, err)
}
