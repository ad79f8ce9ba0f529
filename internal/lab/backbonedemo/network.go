// Package backbonedemo runs a small backbone between Linux hosts, injects faults under traffic, and measures their effect.
//
// Each router and host has a network namespace, and veth pairs join them. The calling process must be root in
// user and network namespaces of its own. It reaches each router's API over a management link, and sends
// and receives the hosts' traffic through sockets in their namespaces. No namespace has a link to the outside.
package backbonedemo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// EnterScriptName is the script in Network.Directory that runs a command on a router or host.
const EnterScriptName = "run"

const enterScript = `#!/bin/sh
directory=$(cd "$(dirname "$0")" && pwd)
node=$directory/$1
if [ $# -lt 2 ] || [ ! -e "$node/net" ]; then
	echo "usage: $0 core1|core2|edge1|edge2|edge3|host1|host2|host3 COMMAND..." >&2
	exit 1
fi
shift
export NSFR_STATE_DIRECTORY="$node/state" PATH="$directory:$PATH:/usr/sbin:/sbin"
exec nsenter --preserve-credentials --user="$directory/user" --net="$node/net" "$@"
`

// Network is the demo's routers and hosts.
type Network struct {
	// Directory has a subdirectory for each router and host, until Close.
	Directory string
	routers   []*router
	links     []*link
	// hosts[i] is attached to routers[i].
	hosts []namespace
	// pairCount is the number of veth pairs.
	pairCount int
}

// Start creates the network and starts executable for each router. It calls onExit when one of those exits.
func Start(executable string, onExit context.CancelCauseFunc) (*Network, error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, os.NewSyscallError("prctl", err)
	}
	directory, err := os.MkdirTemp("", "nsfr-backbone-")
	if err != nil {
		return nil, err
	}
	n := &Network{Directory: directory}
	n.routers, n.links = newTopology()
	if err := n.build(executable, onExit); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// Close ends all processes and deletes Directory. The namespaces end with the calling process.
func (n *Network) Close() error {
	for _, r := range n.routers {
		r.stop()
	}
	return os.RemoveAll(n.Directory)
}

func (n *Network) build(executable string, onExit func(error)) error {
	own, err := openCurrentNamespace()
	if err != nil {
		return err
	}
	defer own.file.Close()
	for _, r := range n.routers {
		if err := n.addRouter(r, own); err != nil {
			return err
		}
	}
	for _, r := range n.routers[:edgeCount] {
		if err := n.addHost(r); err != nil {
			return err
		}
	}
	for _, current := range n.links {
		if err := n.connect(current.ends[0].namespace, current.ends[1].namespace, current.getName()); err != nil {
			return err
		}
	}
	for _, r := range n.routers {
		if err := r.start(executable, r.formatConfig(n.links), onExit); err != nil {
			return err
		}
	}
	return errors.Join(
		os.WriteFile(filepath.Join(n.Directory, EnterScriptName), []byte(enterScript), 0o700),
		os.Symlink(executable, filepath.Join(n.Directory, "nsfr")),
		os.Symlink(fmt.Sprintf("/proc/%d/ns/user", os.Getpid()), filepath.Join(n.Directory, "user")),
	)
}

// addNode creates the namespace and the directory of a router or host.
func (n *Network) addNode(name string) (namespace, error) {
	created, err := createNamespace()
	if err != nil {
		return created, err
	}
	directory := filepath.Join(n.Directory, name)
	return created, errors.Join(os.Mkdir(directory, 0o700), os.Symlink(created.getPath(), filepath.Join(directory, "net")))
}

func (n *Network) connect(first, second namespace, name string) error {
	const firstDeviceIndex = 100
	n.pairCount++
	return first.connect(second, name, firstDeviceIndex+n.pairCount)
}

func (n *Network) addRouter(r *router, own namespace) (err error) {
	r.directory = filepath.Join(n.Directory, r.name)
	if r.namespace, err = n.addNode(r.name); err != nil {
		return err
	}
	device := "api-" + r.name
	if err := n.connect(own, r.namespace, device); err != nil {
		return err
	}
	ofDemo, ofRouter := r.getManagementAddresses()
	return errors.Join(own.addAddress(device, ofDemo), r.namespace.addAddress(device, ofRouter))
}

func (n *Network) addHost(edge *router) error {
	host, err := n.addNode(fmt.Sprint("host", edge.number))
	if err != nil {
		return err
	}
	n.hosts = append(n.hosts, host)
	if err := n.connect(host, edge.namespace, hostDevice); err != nil {
		return err
	}
	gateways := getSubnetAddresses(edge.number, gatewayNumber)
	for family, address := range getSubnetAddresses(edge.number, hostNumber) {
		err = errors.Join(err, host.addAddress(hostDevice, address), host.addDefaultRoute(hostDevice, gateways[family].Addr()))
	}
	return err
}
