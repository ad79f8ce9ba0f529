package virtual

import (
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	directionRead = iota
	directionWrite
)

// segment is data, a FIN or a reset on its way to the peer.
type segment struct {
	arrivalTime    time.Time
	data           []byte
	isFIN, isReset bool
}

// Conn is one end of a connection. It implements tcp.VirtualConn. The network's mutex guards it.
type Conn struct {
	network    *Network
	owner      *Process
	link       *Link
	peer       *Conn
	local      netip.AddrPort
	isDialer   bool
	properties Properties
	changed    *sync.Cond

	input     []byte
	inputTime time.Time
	hasInput  bool
	output    []segment
	// outputSize is the number of bytes in output.
	outputSize int
	timer      *time.Timer
	deadlines  [2]time.Time
	// deliveryTimeout is TCP_USER_TIMEOUT, with keepalive probes. blockTime is zero unless the link is blocked.
	deliveryTimeout time.Duration
	blockTime       time.Time

	// err is set by a reset or a timeout.
	err                                                      error
	isClosed, isReadShut, isWriteShut, hasFIN, resetsOnClose bool
}

func (n *Network) newConn(owner *Process, link *Link, local netip.AddrPort) *Conn {
	c := &Conn{network: n, owner: owner, link: link, local: local, changed: sync.NewCond(&n.mutex), inputTime: time.Now()}
	c.properties = n.getProperties(link, owner.getHost())
	n.connections = append(n.connections, c)
	return c
}

func (c *Conn) send(s segment) {
	s.arrivalTime = time.Now().Add(c.properties.Latency)
	c.output, c.outputSize = append(c.output, s), c.outputSize+len(s.data)
	if len(c.output) == 1 {
		c.deliver()
	}
}

// deliver passes the segments that are due to the peer, and arms the timer for the next one.
func (c *Conn) deliver() {
	now := time.Now()
	if c.network.isBlocked(c.link) {
		c.enforceDeliveryTimeout(now)
		return
	}
	c.blockTime = time.Time{}
	for len(c.output) > 0 && !c.output[0].arrivalTime.After(now) {
		s := c.output[0]
		c.output, c.outputSize = c.output[1:], c.outputSize-len(s.data)
		c.peer.receive(s)
	}
	if len(c.output) > 0 {
		c.setTimer(c.output[0].arrivalTime.Sub(now))
	} else if c.isClosed {
		c.network.connections = slices.DeleteFunc(c.network.connections, func(other *Conn) bool { return other == c })
	}
}

func (c *Conn) enforceDeliveryTimeout(now time.Time) {
	if c.blockTime.IsZero() {
		c.blockTime = now
	}
	switch remaining := c.blockTime.Add(c.deliveryTimeout).Sub(now); {
	case c.deliveryTimeout == 0 || c.err != nil:
	case remaining > 0:
		c.setTimer(remaining)
	default:
		c.fail(syscall.ETIMEDOUT)
		c.send(segment{isReset: true})
	}
}

func (c *Conn) setTimer(delay time.Duration) {
	if c.timer != nil {
		c.timer.Reset(delay)
		return
	}
	runWithLabels(nil, func() { // The kernel delivers for a stopped process too.
		c.timer = time.AfterFunc(delay, func() {
			c.network.mutex.Lock()
			defer c.network.mutex.Unlock()
			c.deliver()
		})
	})
}

func (c *Conn) receive(s segment) {
	switch {
	case s.isReset:
		c.fail(syscall.ECONNRESET)
	case s.isFIN:
		c.hasFIN = true
	case c.isClosed:
		c.peer.fail(syscall.ECONNRESET)
	case c.err == nil:
		c.input, c.inputTime, c.hasInput = append(c.input, s.data...), time.Now(), true
	}
	c.changed.Broadcast()
}

// fail discards the output. As on Linux, the input that has arrived can still be read.
func (c *Conn) fail(err error) {
	if c.err == nil {
		c.err = err
	}
	c.output, c.outputSize = nil, 0
	c.changed.Broadcast()
}

func (c *Conn) checkUsable(direction int) error {
	if c.isClosed {
		return net.ErrClosed
	}
	if deadline := c.deadlines[direction]; !deadline.IsZero() && !time.Now().Before(deadline) {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// waitForChange also returns at the deadline of direction.
func (c *Conn) waitForChange(direction int) {
	if deadline := c.deadlines[direction]; !deadline.IsZero() {
		timer := time.AfterFunc(time.Until(deadline), func() { _ = c.update(func() {}) }) // A close has woken the waiter.
		defer timer.Stop()
	}
	c.changed.Wait()
}

func (c *Conn) hasInputEnded() bool { return c.hasFIN || c.isReadShut || c.err != nil }

func (c *Conn) isReadDelayed() bool {
	return c.owner != nil && c.owner.delaysReads != nil && c.owner.delaysReads(c.link)
}

// takeInput returns 0 and no error if a read would block.
func (c *Conn) takeInput(buffer []byte) (int, error) {
	switch {
	case c.isReadDelayed():
		return 0, nil
	case len(c.input) > 0:
		byteCount := copy(buffer, c.input)
		c.input = c.input[:copy(c.input, c.input[byteCount:])]
		c.peer.changed.Broadcast()
		return byteCount, nil
	case c.hasFIN || c.isReadShut:
		return 0, io.EOF
	case c.err != nil:
		return 0, &net.OpError{Op: "read", Net: "tcp", Err: c.err}
	default:
		return 0, nil
	}
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for {
		if err := c.checkUsable(directionRead); err != nil {
			return 0, err
		}
		if len(buffer) == 0 || !c.isReadDelayed() && (len(c.input) > 0 || c.hasInputEnded()) {
			return c.takeInput(buffer)
		}
		c.waitForChange(directionRead)
	}
}

// ReadAvailable implements tcp.VirtualConn.
func (c *Conn) ReadAvailable(buffer []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.isClosed {
		return 0, net.ErrClosed
	}
	return c.takeInput(buffer)
}

func (c *Conn) Write(data []byte) (total int, err error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.isDialer && !c.hasInput {
		c.link.Greeting = append(c.link.Greeting, data...)
		c.properties = c.network.getProperties(c.link, c.link.DialerHost)
		c.peer.properties = c.network.getProperties(c.link, c.link.ListenerHost)
	}
	for {
		if err := c.checkUsable(directionWrite); err != nil {
			return total, err
		}
		if c.err != nil || c.isWriteShut {
			return total, &net.OpError{Op: "write", Net: "tcp", Err: syscall.EPIPE}
		}
		if size := min(len(data)-total, c.properties.Capacity-c.outputSize-len(c.peer.input)); size > 0 {
			c.send(segment{data: slices.Clone(data[total : total+size])})
			total += size
		} else if total < len(data) {
			c.waitForChange(directionWrite)
		}
		if total == len(data) {
			return total, nil
		}
	}
}

// update calls change unless c is closed.
func (c *Conn) update(change func()) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	change()
	c.changed.Broadcast()
	return nil
}

// Close resets the connection if it has unread input, as on Linux.
func (c *Conn) Close() error { return c.update(c.closeLocked) }

func (c *Conn) closeLocked() {
	if c.isClosed {
		return
	}
	if c.resetsOnClose {
		c.output, c.outputSize = nil, 0
	}
	c.isClosed = true
	c.send(segment{isReset: c.resetsOnClose || len(c.input) > 0, isFIN: true})
	c.input = nil
	c.changed.Broadcast()
	c.peer.changed.Broadcast()
}

// CloseWrite implements tcp.Conn.
func (c *Conn) CloseWrite() error {
	return c.update(func() {
		c.isWriteShut = true
		c.send(segment{isFIN: true})
	})
}

// CloseRead implements tcp.Conn.
func (c *Conn) CloseRead() error { return c.update(func() { c.isReadShut = true }) }

// SetLinger implements tcp.Conn.
func (c *Conn) SetLinger(seconds int) error {
	return c.update(func() { c.resetsOnClose = seconds == 0 })
}

// SetReadBuffer has no effect.
func (c *Conn) SetReadBuffer(int) error { return nil }

// SetKeepAliveConfig has no effect.
func (c *Conn) SetKeepAliveConfig(net.KeepAliveConfig) error { return nil }

// SetDeliveryTimeout implements tcp.VirtualConn.
func (c *Conn) SetDeliveryTimeout(timeoutMs int) {
	_ = c.update(func() { c.deliveryTimeout = time.Duration(timeoutMs) * time.Millisecond }) // A closed socket needs none.
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	return c.update(func() { c.deadlines[directionRead] = deadline })
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	return c.update(func() { c.deadlines[directionWrite] = deadline })
}

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	return c.update(func() { c.deadlines = [2]time.Time{deadline, deadline} })
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return net.TCPAddrFromAddrPort(c.local) }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.peer.local) }

// ReadInfo implements tcp.VirtualConn.
func (c *Conn) ReadInfo() (*unix.TCPInfo, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	info := &unix.TCPInfo{State: unix.BPF_TCP_ESTABLISHED, Last_data_recv: uint32(time.Since(c.inputTime).Milliseconds())}
	switch {
	case c.isClosed:
		return nil, net.ErrClosed
	case c.err != nil:
		info.State = unix.BPF_TCP_CLOSE
	case c.hasFIN:
		info.State = unix.BPF_TCP_CLOSE_WAIT
	case c.isWriteShut:
		info.State = unix.BPF_TCP_FIN_WAIT2
	}
	return info, nil
}

// GetQueueSize implements tcp.VirtualConn.
func (c *Conn) GetQueueSize(request uint) int {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if request == unix.SIOCINQ {
		return len(c.input)
	}
	return c.outputSize
}

// IsPeerReading reports whether the other end has yet to close or shut down either direction.
func (c *Conn) IsPeerReading() bool {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	return !c.peer.isClosed && !c.peer.isReadShut && !c.peer.isWriteShut
}

// WaitUntilReadable returns once isPaused reports false or the peer has ended the connection. Wake repeats the call
// of isPaused, which must take no lock.
func (c *Conn) WaitUntilReadable(isPaused func() bool) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for isPaused() && !c.isClosed && !c.hasInputEnded() {
		c.changed.Wait()
	}
}

// Wake follows a change of the condition of WaitUntilReadable.
func (c *Conn) Wake() { _ = c.update(func() {}) } // A close has woken the waiter.

// SyscallConn returns a socket that ignores options.
func (c *Conn) SyscallConn() (syscall.RawConn, error) { return rawConn{c}, nil }

type rawConn struct{ conn *Conn }

func (rawConn) Control(func(uintptr)) error    { return nil }
func (rawConn) Write(func(uintptr) bool) error { return syscall.EINVAL }

// Read waits as under a low-water mark that the input of a simulation never reaches.
func (r rawConn) Read(func(uintptr) bool) error {
	c := r.conn
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for c.checkUsable(directionRead) == nil && !c.hasInputEnded() {
		c.waitForChange(directionRead)
	}
	return c.checkUsable(directionRead)
}
