// Package backbonedemo runs a small backbone between Linux hosts, injects faults under traffic, and measures their effect.
//
// It builds on package netns, and sends and receives the hosts' traffic through sockets in their namespaces.
package backbonedemo

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"nsfr/internal/lab/netns"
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
	*netns.Network
	routers []*router
	links   []*link
	// hosts[i] is attached to routers[i].
	hosts []netns.Namespace
}

// Start creates the network and starts executable for each router. It calls onExit when one of those exits.
func Start(executable string, onExit context.CancelCauseFunc) (*Network, error) {
	directory, err := os.MkdirTemp("", "nsfr-backbone-")
	if err != nil {
		return nil, err
	}
	n := &Network{}
	if n.Network, err = netns.NewNetwork(directory); err != nil {
		return nil, errors.Join(err, os.Remove(directory))
	}
	n.routers, n.links = newTopology()
	if err := n.build(executable, onExit); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

// Close ends all processes and deletes Directory. The namespaces end with the calling process.
func (n *Network) Close() error {
	n.StopRouters()
	return os.RemoveAll(n.Directory)
}

func (n *Network) build(executable string, onExit func(error)) (err error) {
	for _, r := range n.routers {
		if r.Router, err = n.AddRouter(r.Name); err != nil {
			return err
		}
	}
	for _, r := range n.routers[:edgeCount] {
		if err := n.addHost(r); err != nil {
			return err
		}
	}
	for _, current := range n.links {
		if err := n.Connect(current.ends[0].Namespace, current.ends[1].Namespace, current.getName()); err != nil {
			return err
		}
	}
	for _, r := range n.routers {
		if err := r.Start(executable, r.formatConfig(n.links), onExit); err != nil {
			return err
		}
	}
	return errors.Join(
		os.WriteFile(filepath.Join(n.Directory, EnterScriptName), []byte(enterScript), 0o700),
		os.Symlink(executable, filepath.Join(n.Directory, "nsfr")),
		os.Symlink(fmt.Sprintf("/proc/%d/ns/user", os.Getpid()), filepath.Join(n.Directory, "user")),
	)
}

func (n *Network) addHost(edge *router) error {
	host, err := n.AddNode(fmt.Sprint("host", edge.number))
	if err != nil {
		return err
	}
	n.hosts = append(n.hosts, host)
	if err := n.Connect(host, edge.Namespace, hostDevice); err != nil {
		return err
	}
	gateways := getSubnetAddresses(edge.number, gatewayNumber)
	for family, address := range getSubnetAddresses(edge.number, hostNumber) {
		err = errors.Join(err, host.AddAddress(hostDevice, address), host.AddDefaultRoute(hostDevice, gateways[family].Addr()))
	}
	return err
}
