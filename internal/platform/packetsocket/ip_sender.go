package packetsocket

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// IPSender leaves the Ethernet header of a packet to the kernel, which queues the packet
// while it resolves the next hop. It is a raw IP socket on one device, and receives nothing.
type IPSender struct {
	descriptor int
}

// OpenIPSender takes unix.AF_INET or unix.AF_INET6.
func OpenIPSender(deviceIndex, addressFamily int) (*IPSender, error) {
	descriptor, err := unix.Socket(addressFamily, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.IPPROTO_RAW)
	if err != nil {
		return nil, fmt.Errorf("open a raw IP socket, which needs CAP_NET_RAW: %w", err)
	}
	if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, deviceIndex); err != nil {
		return nil, fmt.Errorf("bind a raw IP socket to device %d: %w", deviceIndex, errors.Join(err, unix.Close(descriptor)))
	}
	return &IPSender{descriptor}, nil
}

// Send reports whether the kernel has accepted packet, which starts with its IP header. nextHop
// is on the device's subnet. It follows the rules of package fastpath.
func (s *IPSender) Send(packet []byte, nextHop netip.Addr) bool {
	address := unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: nextHop.As16()}
	if nextHop.Is4() {
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&address)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: nextHop.As4()}
	}
	_, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(s.descriptor), uintptr(unsafe.Pointer(&packet[0])), uintptr(len(packet)),
		0, uintptr(unsafe.Pointer(&address)), unix.SizeofSockaddrInet6)
	return errno == 0
}

// Close implements io.Closer.
func (s *IPSender) Close() error { return os.NewSyscallError("close", unix.Close(s.descriptor)) }
