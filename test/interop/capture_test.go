//go:build interop

package interop

import (
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/wire/packet"
	"nsfr/internal/wire/route"
)

func TestTsharkDecodesAllTraffic(t *testing.T) {
	t.Parallel()
	c := newChain(t, frr, chainSettings{BFDFamily: "ipv4"})
	capturePath := c.router.getPath("capture.pcapng")
	c.router.start("dumpcap.log", "dumpcap", "-q", "-i", c.DaemonLink.Name, "-w", capturePath)
	waitUntil(t, "the capture has started", func() bool {
		_, err := os.Stat(capturePath)
		return err == nil
	})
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

	findFrames := func(filter string) string {
		fromRouter := "(ip.src == " + c.DaemonLink.Local[route.IPv4].String() + " || ipv6.src == " + c.DaemonLink.Local[route.IPv6].String() + ")"
		var frames string
		waitUntil(t, "tshark reads the capture, whose last frame may be incomplete", func() bool {
			var err error
			frames, err = c.router.tryRun("tshark", "-n", "-r", capturePath, "-o", "ip.check_checksum:TRUE", "-Y", fromRouter+" && ("+filter+")")
			return err == nil
		})
		return strings.TrimSpace(frames)
	}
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
		waitUntil(t, "the capture has a frame that matches "+filter, func() bool { return findFrames(filter) != "" })
	}
	if frames := findFrames(`_ws.malformed || _ws.expert.severity == "Error" || _ws.expert.group == "Malformed"`); frames != "" {
		t.Errorf("tshark reports malformed frames:\n%s", frames)
	}
}

// sendDataPacket tunnels a packet from the source to the router, which forwards
// it to the daemon.
func (c *chain) sendDataPacket(family route.Family) {
	socket, err := c.source.dial(c.t.Context(), "udp", netip.AddrPortFrom(c.SourceLink.Local[route.IPv4], packet.GREPort))
	requireNoError(c.t, err)
	defer socket.Close()
	const discardPort = 9
	inner := packet.UDP{
		Source:      netip.AddrPortFrom(c.source.prefixes[family][0].Addr().Next(), discardPort),
		Destination: netip.AddrPortFrom(c.monitor.prefixes[family][0].Addr().Next(), discardPort),
		TTL:         64,
		Payload:     []byte("payload"),
	}
	_, err = socket.Write(inner.AppendEncapsulated(nil))
	requireNoError(c.t, err)
}
