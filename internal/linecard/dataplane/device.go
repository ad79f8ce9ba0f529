package dataplane

import (
	"errors"
	"fmt"
	"net"
	"unsafe"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/inherit"
	"nsfr/internal/wire/packet"
)

// deviceMTU leaves room for GRE, UDP and IPv6 headers in a 1500-byte packet.
const deviceMTU = 1500 - packet.GREHeaderSize - 8 - 40

// device is the non-blocking descriptor of a TUN device, which transfers one bare
// IP packet in each system call.
type device int

// openDevice opens the TUN device name. If it does not exist and mayCreate is set, it creates it.
func openDevice(name string, mayCreate bool) (device, error) {
	if descriptor, isInherited := inherit.Take("tun " + name); isInherited {
		inherit.Offer("tun "+name, descriptor)
		return device(descriptor), nil
	}
	if !mayCreate {
		if _, err := net.InterfaceByName(name); err != nil {
			return 0, fmt.Errorf("open TUN device %q, which was deleted: %w", name, err)
		}
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0, fmt.Errorf("open TUN device %q: %w", name, err)
	}
	if err := device(descriptor).configure(name); err != nil {
		return 0, fmt.Errorf("configure TUN device %q: %w", name, errors.Join(err, unix.Close(descriptor)))
	}
	inherit.Offer("tun "+name, descriptor)
	return device(descriptor), nil
}

func (d device) configure(name string) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(int(d), unix.TUNSETIFF, request); err != nil {
		return err
	}
	// A persistent device keeps the offloads of its previous user.
	if err := unix.IoctlSetInt(int(d), unix.TUNSETOFFLOAD, 0); err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request.SetUint32(deviceMTU)
	return errors.Join(unix.IoctlIfreq(socket, unix.SIOCSIFMTU, request), unix.Close(socket))
}

func (d device) isDeleted() bool {
	return errors.Is(unix.IoctlIfreq(int(d), unix.TUNGETIFF, new(unix.Ifreq)), unix.EBADFD)
}

// Close implements io.Closer.
func (d device) Close() error {
	inherit.Withdraw(int(d))
	return unix.Close(int(d))
}

// transfer makes the raw system call trap, which is read or write.
func (d device) transfer(trap uintptr, data []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall(trap, uintptr(d), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return int(size), errno
}

// readDevice forwards a batch from the TUN device of port, and returns its size.
func (f *forwarder) readDevice(table *egressTable, port *localPort) (count int) {
	for ; count < BatchSize; count++ {
		buffer := f.getBuffer(count)
		size, errno := port.device.transfer(unix.SYS_READ, buffer)
		if errno == unix.EBADFD {
			f.plane.options.Loop.Unwatch(int(port.device)) // A deleted device stays readable.
		}
		if errno != 0 {
			break
		}
		inner, err := packet.Parse(buffer[:min(size, len(buffer))])
		port.received.add(1, len(inner))
		f.admit(inner, 0, err)
	}
	f.routeAdmitted(table)
	return count
}
