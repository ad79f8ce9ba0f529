package relay

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/config"
	"nsfr/internal/testutil"
	"nsfr/internal/wire/packet"
)

func (c *testCard) setOption(conn net.Conn, level, name, value int) {
	c.Helper()
	c.check(configureConn(conn.(syscall.Conn), func(s socket) error { return unix.SetsockoptInt(int(s), level, name, value) }))
}

// addLinkLocalNeighbors moves both neighbors to one link-local endpoint.
func (c *testCard) addLinkLocalNeighbors(t *testing.T) {
	testutil.RunIP(t, "link add near type veth peer name far", "link set near up", "link set far up",
		"address add fe80::1/64 dev near nodad", "address add fe80::2/64 dev far nodad", "address add fe80::3/64 dev far nodad")
	for index := range c.neighbors {
		c.neighbors[index].Transport = config.Transport{
			Local: netip.MustParseAddrPort("[fe80::1%near]:179"), Remote: netip.MustParseAddrPort(fmt.Sprintf("[fe80::%d%%near]:179", 2+index)),
		}
	}
}

// moveToFarEnd returns the settings with the zone of the neighbor's interface.
func moveToFarEnd(neighbor Neighbor) Neighbor {
	for _, endpoint := range []*netip.AddrPort{&neighbor.Transport.Local, &neighbor.Transport.Remote} {
		*endpoint = netip.AddrPortFrom(endpoint.Addr().WithZone("far"), endpoint.Port())
	}
	return neighbor
}

// expectTTLSecurityBeforeAccept sends data with TTL 64 to a listener that has not accepted yet.
func (c *testCard) expectTTLSecurityBeforeAccept(level, ttlOption int) {
	c.neighbors[0].TTLSecurity = true
	c.check(c.relay.SetNeighbors(nil))
	opened, err := openListener(c.neighbors[0].Transport.Local, c.neighbors)
	c.check(err)
	defer opened.Close()
	for _, neighbor := range c.neighbors {
		neighborEnd := c.dialFromNeighbor(moveToFarEnd(neighbor))
		c.setOption(neighborEnd, level, ttlOption, 64)
		c.write(neighborEnd, "routed")
		accepted := c.adopt(opened.Accept())
		if !neighbor.TTLSecurity {
			c.expectText(accepted, "routed")
			continue
		}
		c.check(accepted.SetReadDeadline(time.Now().Add(100 * time.Millisecond)))
		if byteCount, _ := accepted.Read(make([]byte, 1)); byteCount > 0 {
			c.Error("data with TTL 64 has arrived from the neighbor with TTL security")
		}
	}
}

// The namespace provides CAP_NET_ADMIN, which recent kernels require for a filter on a TCP socket.
func TestTTLSecurityOnASharedListener(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() { newTestCard(t).expectTTLSecurityBeforeAccept(unix.IPPROTO_IP, unix.IP_TTL) })
}

func TestLinkLocalNeighbors(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		c := newTestCard(t)
		c.addLinkLocalNeighbors(t)
		c.check(c.relay.SetNeighbors(c.neighbors))
		neighbor := c.neighbors[1]
		c.expectRelayed(c.dialFromNeighbor(moveToFarEnd(neighbor)), c.acceptOffer(firstEpoch, neighbor))
		neighborListener := c.listenAsNeighbor(moveToFarEnd(neighbor))
		processorEnd := c.adopt(c.requestDial(firstEpoch, neighbor))
		c.expectRelayed(c.adopt(neighborListener.Accept()), processorEnd)
		c.expectTTLSecurityBeforeAccept(unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS)
	})
}

func TestOnlyTheKeysBeyondTheKernelsLimitFail(t *testing.T) {
	testutil.RunInNetworkNamespace(t, func() {
		if err := os.WriteFile("/proc/sys/net/core/optmem_max", []byte("20480"), 0); err != nil {
			t.Skipf("this kernel has no optmem_max for each namespace: %v", err)
		}
		c := newTestCard(t)
		c.check(c.relay.SetNeighbors(nil))
		for index := range byte(200) {
			signed := c.neighbors[0]
			signed.Address, signed.Password = netip.AddrFrom4([4]byte{127, 1, 1, 1 + index}), "secret"
			signed.Transport.Remote = netip.AddrPortFrom(signed.Address, 179)
			c.neighbors = append(c.neighbors, signed)
		}
		for range 2 { // A retry keeps the keys that fit.
			err := c.relay.SetNeighbors(c.neighbors)
			if err != nil && strings.Contains(err.Error(), syscall.ENOPROTOOPT.Error()) {
				t.Skip("this kernel has no TCP MD5")
			}
			if err == nil || strings.Count(err.Error(), "net.core.optmem_max") != 1 || !strings.Contains(err.Error(), "127.1.1.200") {
				t.Fatalf("SetNeighbors returned %.200v, expected the sysctl once and the last neighbor", err)
			}
			c.connectIncoming(c.neighbors[0])
			c.connectIncoming(c.neighbors[2])
		}
		unsigned := c.neighbors[len(c.neighbors)-1]
		unsigned.Password = ""
		c.expectClosed(c.dialFromNeighbor(unsigned))
	})
}

func TestSegmentsAreNetworkControl(t *testing.T) {
	t.Parallel()
	c := newTestCard(t)
	opened := c.listenAsNeighbor(c.neighbors[0])
	dialed := c.adopt(dialNeighbor(t.Context(), c.neighbors[0]))
	for _, conn := range []net.Conn{dialed, c.adopt(opened.Accept())} {
		c.check(configureConn(conn.(syscall.Conn), func(s socket) error {
			class, err := unix.GetsockoptInt(int(s), unix.IPPROTO_IP, unix.IP_TOS)
			if class != packet.NetworkControl {
				t.Errorf("the socket at %s has the traffic class %#x", conn.LocalAddr(), class)
			}
			return err
		}))
	}
}

// An urgent byte is no part of the stream, as in other BGP implementations.
func TestUrgentByteDoesNotStallTheConnection(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 5 * time.Millisecond} {
		c := newTestCard(t)
		c.relay.SetInputDelay(delay)
		neighborEnd, processorEnd := c.connectIncoming(c.neighbors[0])
		for range 2 * undelayedReadCount {
			c.setOption(neighborEnd, unix.IPPROTO_TCP, unix.TCP_CORK, 1)
			c.write(neighborEnd, "before")
			c.check(configureConn(neighborEnd.(syscall.Conn), func(s socket) error { return unix.Sendto(int(s), []byte("!"), unix.MSG_OOB, nil) }))
			c.write(neighborEnd, "after")
			c.setOption(neighborEnd, unix.IPPROTO_TCP, unix.TCP_CORK, 0)
			c.expectText(processorEnd, "beforeafter")
		}
	}
}
