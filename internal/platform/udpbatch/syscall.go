package udpbatch

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/mmsg"
)

// socketAddress holds a struct sockaddr_in or a struct sockaddr_in6. Their
// family and port fields coincide.
type socketAddress unix.RawSockaddrInet6

const socketAddressSize = unix.SizeofSockaddrInet6

func (a *socketAddress) asIPv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(a))
}

func (a *socketAddress) getPortBytes() []byte {
	return (*[2]byte)(unsafe.Pointer(&a.Port))[:]
}

func (a *socketAddress) encode(endpoint netip.AddrPort) {
	if address := endpoint.Addr(); address.Is4() {
		*a.asIPv4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: address.As4()}
	} else {
		*a = socketAddress{Family: unix.AF_INET6, Addr: address.As16()}
	}
	binary.BigEndian.PutUint16(a.getPortBytes(), endpoint.Port())
}

func (a *socketAddress) decode() netip.AddrPort {
	port := binary.BigEndian.Uint16(a.getPortBytes())
	if a.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4(a.asIPv4().Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(a.Addr).Unmap(), port)
}

// bind binds the socket to the address and stores the port that it got.
func (a *socketAddress) bind(descriptor int) error {
	size := uint32(socketAddressSize)
	_, _, errno := unix.Syscall(unix.SYS_BIND, uintptr(descriptor), uintptr(unsafe.Pointer(a)), uintptr(size))
	if errno == 0 {
		_, _, errno = unix.Syscall(unix.SYS_GETSOCKNAME, uintptr(descriptor), uintptr(unsafe.Pointer(a)), uintptr(unsafe.Pointer(&size)))
	}
	if errno != 0 {
		return errno
	}
	return nil
}

func connect(descriptor int, remote netip.AddrPort) error {
	var address socketAddress
	address.encode(remote)
	if _, _, errno := unix.Syscall(unix.SYS_CONNECT, uintptr(descriptor), uintptr(unsafe.Pointer(&address)), socketAddressSize); errno != 0 {
		return fmt.Errorf("connect to %s: %w", remote, errno)
	}
	return nil
}

// messageVector is the argument of recvmmsg or sendmmsg. Header i points to
// buffer i and address i.
type messageVector struct {
	headers   []mmsg.Header
	buffers   []mmsg.Vector
	addresses []socketAddress
}

func newMessageVector(count int) messageVector {
	vector := messageVector{make([]mmsg.Header, count), make([]mmsg.Vector, count), make([]socketAddress, count)}
	for index := range vector.headers {
		vector.headers[index].Message = mmsg.Message{
			Address: unsafe.Pointer(&vector.addresses[index]), AddressSize: socketAddressSize,
			Buffers: mmsg.NewVector(vector.buffers[index:][:1]),
		}
	}
	return vector
}
