package netns

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// NamespaceAdvice follows an error in the creation of a namespace.
const NamespaceAdvice = "This system seems to forbid user namespaces. Check the sysctls user.max_user_namespaces, " +
	"user.max_net_namespaces,\nkernel.unprivileged_userns_clone and kernel.apparmor_restrict_unprivileged_userns, " +
	"and a container's seccomp profile."

const (
	threadDirectory     = "/proc/thread-self"
	threadNamespacePath = threadDirectory + "/ns/net"
	bgpPort             = 179
)

// Namespace is a network namespace. It exists while its file is open, or while a process or socket uses it.
type Namespace struct{ file *os.File }

func openCurrent() (Namespace, error) {
	file, err := os.Open(threadNamespacePath)
	return Namespace{file}, err
}

// create returns a namespace with only a loopback device.
func create() (created Namespace, err error) {
	unshare := func() error {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("create a network namespace: %w\n%s", err, NamespaceAdvice)
		}
		return nil
	}
	err = callAfterSwitch(unshare, func() (err error) {
		created, err = openCurrent()
		return errors.Join(err, os.WriteFile("/proc/sys/net/ipv6/conf/default/accept_dad", []byte("0"), 0))
	})
	if err != nil {
		return created, err
	}
	return created, created.SetDeviceState("lo", true)
}

// callAfterSwitch runs function on a thread that switchNamespace has moved. The thread then returns
// instead of ending, because its end would raise the parent-death signal of the processes that it has started.
func callAfterSwitch(switchNamespace, function func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := openCurrent()
	if err != nil {
		return err
	}
	defer original.file.Close()
	if err := switchNamespace(); err != nil {
		return err
	}
	err = function()
	return errors.Join(err, original.enter())
}

func (n Namespace) enter() error {
	return os.NewSyscallError("setns", unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET))
}

// Call runs function inside n, so the sockets and processes that it creates belong to n.
func (n Namespace) Call(function func() error) error { return callAfterSwitch(n.enter, function) }

// GetPath returns a path by which another process can open n.
func (n Namespace) GetPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// ConfigureDevice calls configure inside n.
func (n Namespace) ConfigureDevice(name string, configure func(netlink.Link) error) error {
	return n.Call(func() error {
		device, err := netlink.LinkByName(name)
		if err == nil {
			err = configure(device)
		}
		if err != nil {
			return fmt.Errorf("configure device %s: %w", name, err)
		}
		return nil
	})
}

// SetDeviceState sets a device up or down. The other end of a veth pair gains or loses its carrier.
func (n Namespace) SetDeviceState(name string, isUp bool) error {
	if isUp {
		return n.ConfigureDevice(name, netlink.LinkSetUp)
	}
	return n.ConfigureDevice(name, netlink.LinkSetDown)
}

// AddAddress takes an address with its prefix length.
func (n Namespace) AddAddress(deviceName string, prefix netip.Prefix) error {
	return n.ConfigureDevice(deviceName, func(device netlink.Link) error {
		address, err := netlink.ParseAddr(prefix.String())
		if err != nil {
			return err
		}
		address.Flags = unix.IFA_F_NODAD
		return netlink.AddrAdd(device, address)
	})
}

// AddDefaultRoute adds a route whose metric is the device's index, so that each device can have one.
func (n Namespace) AddDefaultRoute(deviceName string, gateway netip.Addr) error {
	return n.ConfigureDevice(deviceName, func(device netlink.Link) error {
		index := device.Attrs().Index
		return netlink.RouteAdd(&netlink.Route{LinkIndex: index, Gw: gateway.AsSlice(), Priority: index})
	})
}

// connect joins n and other with a veth pair that is up and has the same name at both ends. index is that of the end in n.
// It must differ from the low one that the kernel gives the other end, or the report of a carrier change takes up to a second.
func (n Namespace) connect(other Namespace, name string, index int) error {
	pair := netlink.NewVeth(netlink.LinkAttrs{Name: name, Index: index, TxQLen: -1})
	pair.PeerName, pair.PeerNamespace = name, netlink.NsFd(other.file.Fd())
	if err := n.Call(func() error { return netlink.LinkAdd(pair) }); err != nil {
		return fmt.Errorf("create veth pair %s: %w", name, err)
	}
	return errors.Join(n.SetDeviceState(name, true), other.SetDeviceState(name, true))
}

// ListBGPConnections identifies the established connections that n has accepted, as the kernel reports them.
func (n Namespace) ListBGPConnections() (connections []string, err error) {
	err = n.Call(func() error {
		files, err := procfs.NewFS(threadDirectory)
		if err != nil {
			return err
		}
		ipv4, ipv4Err := files.NetTCP()  //nolint:staticcheck // Its replacement needs the optional kernel module tcp_diag.
		ipv6, ipv6Err := files.NetTCP6() //nolint:staticcheck // As for IPv4.
		for _, socket := range append(ipv4, ipv6...) {
			if socket.LocalPort == bgpPort && socket.St == netlink.TCP_ESTABLISHED {
				connections = append(connections, fmt.Sprint(socket.RemAddr, socket.RemPort, socket.Inode))
			}
		}
		return errors.Join(ipv4Err, ipv6Err)
	})
	return connections, err
}
