package virtual

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// synRetryInterval is the time after which a dial into a cut tries again.
const synRetryInterval = time.Second

// Link describes a connection. The host of a socket outside any process is "".
type Link struct {
	DialerHost, ListenerHost string
	// Greeting is what the dialer has written before it was sent anything.
	Greeting []byte
}

// Joins reports whether the link has its ends on the two hosts.
func (l *Link) Joins(first, second string) bool {
	return l.DialerHost == first && l.ListenerHost == second || l.DialerHost == second && l.ListenerHost == first
}

// Touches reports whether the link has an end on host.
func (l *Link) Touches(host string) bool { return l.DialerHost == host || l.ListenerHost == host }

// Properties are those of one direction of a connection.
type Properties struct {
	Latency time.Duration
	// Capacity is the number of unread bytes from which a write blocks.
	Capacity int
}

// Network implements tcp.VirtualNetwork. It is safe for concurrent use.
type Network struct {
	// getProperties is called for both directions at the dial, and again when the greeting grows.
	getProperties func(link *Link, senderHost string) Properties
	// scratchDescriptor takes the socket options of listeners.
	scratchDescriptor int

	mutex     sync.Mutex
	processes []*Process
	listeners []*listener
	// connections holds the sockets that are open, or still deliver their output.
	connections    []*Conn
	blocks         []*block
	lastPort       uint16
	sharedEndpoint netip.AddrPort
}

// block keeps the matching links from delivering anything.
type block struct{ matches func(*Link) bool }

// NewNetwork returns a network without processes.
func NewNetwork(getProperties func(link *Link, senderHost string) Properties) (*Network, error) {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	return &Network{getProperties: getProperties, scratchDescriptor: descriptor}, err
}

// Block delays all data of the matching links, and their establishment, until unblock is called.
func (n *Network) Block(matches func(*Link) bool) (unblock func()) {
	added := &block{matches}
	n.changeBlocks(func() { n.blocks = append(n.blocks, added) })
	return func() {
		n.changeBlocks(func() { n.blocks = slices.DeleteFunc(n.blocks, func(b *block) bool { return b == added }) })
	}
}

func (n *Network) changeBlocks(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	for _, c := range slices.Clone(n.connections) {
		c.deliver()
	}
}

func (n *Network) isBlocked(link *Link) bool {
	return slices.ContainsFunc(n.blocks, func(b *block) bool { return b.matches(link) })
}

// Reset breaks the matching connections, and discards what they have not delivered.
func (n *Network) Reset(matches func(*Link) bool) (connectionCount int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, c := range slices.Clone(n.connections) {
		if c.isDialer && matches(c.link) {
			c.fail(syscall.ECONNRESET)
			c.peer.fail(syscall.ECONNRESET)
			connectionCount++
		}
	}
	return connectionCount
}

// Dial implements tcp.VirtualNetwork.
func (n *Network) Dial(ctx context.Context, local netip.Addr, remote netip.AddrPort) (tcp.Conn, error) {
	for ctx.Err() == nil {
		c, delay, err := n.attemptDial(local, remote)
		sleepErr := wait.Sleep(ctx, delay)
		switch {
		case err != nil:
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: err}
		case c != nil && sleepErr != nil:
			_ = c.Close() // It is open.
		case c != nil:
			return c, nil
		}
	}
	return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
}

// attemptDial returns neither a connection nor an error if the SYN is lost.
func (n *Network) attemptDial(local netip.Addr, remote netip.AddrPort) (c *Conn, delay time.Duration, err error) {
	const minDelay, firstPort, portCount = 20 * time.Microsecond, 32768, 28000
	n.mutex.Lock()
	defer n.mutex.Unlock()
	owner, target := n.findCaller(), n.findListener(remote)
	if target == nil || owner != nil && owner.isKilled {
		return nil, minDelay, syscall.ECONNREFUSED
	}
	link := &Link{DialerHost: owner.getHost(), ListenerHost: target.owner.getHost()}
	if n.isBlocked(link) {
		return nil, synRetryInterval, nil
	}
	if !local.IsValid() {
		local = remote.Addr()
	}
	n.lastPort = (n.lastPort + 1) % portCount
	c = n.newConn(owner, link, netip.AddrPortFrom(local, firstPort+n.lastPort))
	accepted := n.newConn(target.owner, link, remote)
	c.peer, accepted.peer, c.isDialer = accepted, c, true
	target.backlog = append(target.backlog, accepted)
	target.changed.Broadcast()
	return c, max(2*c.properties.Latency, minDelay), nil
}

func (p *Process) getHost() string {
	if p == nil {
		return ""
	}
	return p.Host
}

func (n *Network) findListener(address netip.AddrPort) *listener {
	matches := slices.DeleteFunc(slices.Clone(n.listeners), func(l *listener) bool { return l.address != address })
	if len(matches) == 0 {
		return nil
	}
	return matches[int(n.lastPort)%len(matches)]
}

// Listen implements tcp.VirtualNetwork.
func (n *Network) Listen(local netip.AddrPort) (tcp.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	owner := n.findCaller()
	if n.findListener(local) != nil && local != n.sharedEndpoint || owner != nil && owner.isKilled {
		return nil, syscall.EADDRINUSE
	}
	l := &listener{network: n, owner: owner, address: local, changed: sync.NewCond(&n.mutex)}
	n.listeners = append(n.listeners, l)
	return l, nil
}

type listener struct {
	network *Network
	owner   *Process
	address netip.AddrPort
	// handoffName is set instead of address by ListenForHandoffs.
	handoffName string
	changed     *sync.Cond
	backlog     []*Conn
	isClosed    bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	for !l.isClosed && len(l.backlog) == 0 {
		l.changed.Wait()
	}
	if l.isClosed {
		return nil, net.ErrClosed
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	l.closeLocked()
	return nil
}

func (l *listener) closeLocked() {
	l.network.listeners = slices.DeleteFunc(l.network.listeners, func(other *listener) bool { return other == l })
	for _, c := range l.backlog {
		c.resetsOnClose = true
		c.closeLocked()
	}
	l.isClosed, l.backlog = true, nil
	l.changed.Broadcast()
}

func (l *listener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.address) }

func (l *listener) SyscallConn() (syscall.RawConn, error) {
	return scratchSocket(l.network.scratchDescriptor), nil
}

// scratchSocket is a real socket that never connects.
type scratchSocket int

func (s scratchSocket) Control(action func(uintptr)) error {
	action(uintptr(s))
	return nil
}

func (scratchSocket) Read(func(uintptr) bool) error  { return syscall.EINVAL }
func (scratchSocket) Write(func(uintptr) bool) error { return syscall.EINVAL }
