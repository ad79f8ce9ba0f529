package relay

import (
	"errors"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/packet"
)

const (
	// maxTTL is the TTL of every sent segment, so that a neighbor may use TTL
	// security whether or not this router does.
	maxTTL = 255
	// unlimitedPacingRate is the kernel's default of SO_MAX_PACING_RATE.
	unlimitedPacingRate = ^uint64(0)
)

// socket is the descriptor of a TCP socket.
type socket int

func configureSocket(raw syscall.RawConn, configure func(socket) error) error {
	var configureErr error
	if err := raw.Control(func(descriptor uintptr) { configureErr = configure(socket(descriptor)) }); err != nil {
		return err
	}
	return configureErr
}

// newControlFunction returns the Control function of a net.Dialer or net.ListenConfig.
func newControlFunction(configure func(socket) error) func(network, address string, raw syscall.RawConn) error {
	return func(network, address string, raw syscall.RawConn) error {
		return errors.Join(tcp.SelectForLoopback(network, address, raw), configureSocket(raw, configure))
	}
}

func configureConn(conn syscall.Conn, configure func(socket) error) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return configureSocket(raw, configure)
}

// protect applies the session protection of neighbor to a socket that will dial it.
func (s socket) protect(neighbor Neighbor) error {
	local := neighbor.Transport.Local.Addr()
	err := errors.Join(s.markAsNetworkControl(local), s.setTTLSecurity(local, neighbor.TTLSecurity), s.bindToDevice(neighbor.DeviceIndex))
	if err != nil || neighbor.Password == "" {
		return err
	}
	return s.setPassword(neighbor.Transport.Remote.Addr(), neighbor.Password)
}

// markAsNetworkControl sends with DSCP CS6. Accepted connections inherit it.
func (s socket) markAsNetworkControl(local netip.Addr) error {
	if local.Is4() {
		return unix.SetsockoptInt(int(s), unix.IPPROTO_IP, unix.IP_TOS, packet.NetworkControl)
	}
	return unix.SetsockoptInt(int(s), unix.IPPROTO_IPV6, unix.IPV6_TCLASS, packet.NetworkControl)
}

// bindToDevice accepts only the segments that arrive on the device with index, unless that is 0.
// A host on another link could otherwise pass ttl_security with the neighbor's address.
func (s socket) bindToDevice(index int) error {
	if index == 0 {
		return nil
	}
	return unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, index)
}

func (s socket) shareEndpoint(isShared bool) error {
	if !isShared {
		return nil
	}
	return unix.SetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

func (s socket) setTTLSecurity(local netip.Addr, isEnabled bool) error {
	return tcp.SetTTLSecurity(int(s), local, isEnabled)
}

func (s socket) setPassword(remote netip.Addr, password string) error {
	return tcp.SetPassword(int(s), remote, password)
}

// deferPortSelection lets connect choose the source port instead of bind, which
// could not reuse a port for different destinations.
func (s socket) deferPortSelection() error {
	return unix.SetsockoptInt(int(s), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// setPacingRate makes the kernel space the segments of conn. 0 is unlimited. The kernel keeps a departure
// time when the rate changes, so it gets at least one segment a second. The processor enforces a lower rate.
func setPacingRate(conn tcp.Conn, bytesPerSecond int) error {
	rate := unlimitedPacingRate
	if bytesPerSecond > 0 {
		info, err := readTCPInfo(conn)
		if err != nil {
			return err
		}
		rate = max(uint64(bytesPerSecond), uint64(info.Advmss))
	}
	return configureConn(conn, func(s socket) error {
		return unix.SetsockoptUint64(int(s), unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, rate)
	})
}

// isEstablished reports whether neither side has closed conn, without reading from it.
func isEstablished(conn tcp.Conn) bool {
	info, err := readTCPInfo(conn)
	return err == nil && info.State == unix.BPF_TCP_ESTABLISHED
}

func readTCPInfo(conn tcp.Conn) (*unix.TCPInfo, error) { return tcp.ReadInfo(conn) }

func getQueueSize(conn tcp.Conn, request uint) int { return tcp.GetQueueSize(conn, request) }
