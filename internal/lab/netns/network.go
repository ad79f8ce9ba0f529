// Package netns runs routers in network namespaces that veth pairs join.
//
// The calling process must be root in user and network namespaces of its own. It reaches
// each router's API over a management link. No namespace has a link to the outside.
package netns

import (
	"errors"
	"net/netip"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	apiPort          = 17800
	firstDeviceIndex = 100
)

// Network holds the routers. Its namespaces end with the calling process.
type Network struct {
	// Directory has a subdirectory for each node, in which the link "net" names its namespace.
	Directory string
	// Own is the namespace of the calling process.
	Own       Namespace
	routers   []*Router
	pairCount int
}

// NewNetwork makes the calling process a child subreaper, so that it can wait for all processes of a router.
func NewNetwork(directory string) (*Network, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, os.NewSyscallError("prctl", err)
	}
	own, err := openCurrent()
	return &Network{Directory: directory, Own: own}, err
}

// StopRouters returns once every process of the routers is gone.
func (n *Network) StopRouters() {
	for _, r := range n.routers {
		r.Stop()
	}
}

// AddNode creates the namespace and the directory of a host.
func (n *Network) AddNode(name string) (Namespace, error) {
	created, err := create()
	if err != nil {
		return created, err
	}
	directory := filepath.Join(n.Directory, name)
	return created, errors.Join(os.Mkdir(directory, 0o700), os.Symlink(created.GetPath(), filepath.Join(directory, "net")))
}

// Connect joins first and second with a veth pair that is up and has name at both ends.
func (n *Network) Connect(first, second Namespace, name string) error {
	n.pairCount++
	return first.connect(second, name, firstDeviceIndex+n.pairCount)
}

// AddRouter creates the node and the management link of a router, which it does not start.
func (n *Network) AddRouter(name string) (r *Router, err error) {
	ownAddress := netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 168, byte(len(n.routers) + 1), 1}), 30)
	routerAddress := netip.PrefixFrom(ownAddress.Addr().Next(), ownAddress.Bits())
	r = &Router{Name: name, Directory: filepath.Join(n.Directory, name), API: netip.AddrPortFrom(routerAddress.Addr(), apiPort)}
	n.routers = append(n.routers, r)
	if r.Namespace, err = n.AddNode(name); err != nil {
		return nil, err
	}
	device := "api-" + name
	if err := n.Connect(n.Own, r.Namespace, device); err != nil {
		return nil, err
	}
	return r, errors.Join(n.Own.AddAddress(device, ownAddress), r.Namespace.AddAddress(device, routerAddress))
}
