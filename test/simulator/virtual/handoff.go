package virtual

import (
	"net"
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
