package virtual

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"nsfr/internal/platform/tcp"
)

// ListenForHandoffs implements tcp.VirtualNetwork.
func (n *Network) ListenForHandoffs(name string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	l := &listener{network: n, owner: n.findCaller(), handoffName: name, changed: sync.NewCond(&n.mutex)}
	n.listeners = append(n.listeners, l)
	return l, nil
}

// HandOff implements tcp.VirtualNetwork.
func (n *Network) HandOff(connection tcp.Conn, name string) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	index := slices.IndexFunc(n.listeners, func(l *listener) bool { return l.handoffName == name })
	if index < 0 {
		return syscall.ECONNREFUSED
	}
	c, target := connection.(*Conn), n.listeners[index]
	c.owner, c.link.ListenerHost = target.owner, target.owner.getHost()
	target.backlog = append(target.backlog, c)
	target.changed.Broadcast()
	return nil
}

// ShareEndpoint stands for SO_REUSEPORT on the listeners of address. They take turns.
func (n *Network) ShareEndpoint(address netip.AddrPort) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sharedEndpoint = address
}

// GetPeerHost returns the host of the process that owns the other end.
func (c *Conn) GetPeerHost() string {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	return c.peer.owner.getHost()
}
