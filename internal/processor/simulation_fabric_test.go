package processor

import (
	"bytes"
	"math"
	"net"
	"sync"

	"nsfr/internal/chassis/fabric"
)

// servicePaths stands for the connections of fabric.ServiceReplication that copy a session's paths.
const servicePaths fabric.Service = "paths"

// channel names the fabric connections that a fault affects together.
type channel struct {
	service fabric.Service
	// card is 0 for a connection between the processors.
	card fabric.Member
}

// faultyFabric pauses and breaks fabric connections at their accepting end.
type faultyFabric struct {
	mutex   sync.Mutex
	changed *sync.Cond
	// byteBudgets has the number of bytes that a limited channel may still carry.
	byteBudgets    map[channel]int
	blockedCounts  map[channel]int
	connections    map[*faultyConn]bool
	isDead         map[fabric.Member]bool
	pathsCopyCount int
	// hasAnsweredStandby is cleared when a processor dies, and set when a later replication stream starts.
	hasAnsweredStandby bool
}

func newFaultyFabric() *faultyFabric {
	f := &faultyFabric{
		byteBudgets: map[channel]int{}, blockedCounts: map[channel]int{}, connections: map[*faultyConn]bool{}, isDead: map[fabric.Member]bool{},
	}
	f.changed = sync.NewCond(&f.mutex)
	return f
}

func (f *faultyFabric) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	f.changed.Broadcast()
}

// handle is endpoint.Handle for connections that are subject to faults.
func (f *faultyFabric) handle(endpoint *fabric.Endpoint, service fabric.Service, handler fabric.Handler) {
	endpoint.Handle(service, func(socket net.Conn, from fabric.Member) {
		to := endpoint.Self()
		c := &faultyConn{Conn: socket, fabric: f, from: from, to: to, channel: channel{service: service}}
		if card := max(from, to); !card.IsProcessor() {
			c.channel.card = card
		}
		isAccepted := false
		f.update(func() {
			if isAccepted = !f.isDead[from] && !f.isDead[to]; isAccepted {
				f.connections[c] = true
			}
		})
		if isAccepted {
			handler(c, from)
		} else {
			_ = socket.Close()
		}
	})
}

// pauseAfter lets byteCount more bytes pass, in both directions together.
func (f *faultyFabric) pauseAfter(paused channel, byteCount int) {
	f.update(func() { f.byteBudgets[paused] = byteCount })
}

func (f *faultyFabric) resumeAll() { f.update(func() { clear(f.byteBudgets) }) }

func (f *faultyFabric) isBlocked(paused channel) (isBlocked bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.blockedCounts[paused] > 0
}

func (f *faultyFabric) getPathsCopyCount() int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.pathsCopyCount
}

// breakConnections discards what the matching connections have not delivered.
func (f *faultyFabric) breakConnections(matches func(*faultyConn) bool) {
	f.update(func() {
		for c := range f.connections {
			if matches(c) {
				delete(f.connections, c)
				go c.Conn.Close()
			}
		}
	})
}

// setDead also breaks the connections of a member that dies.
func (f *faultyFabric) setDead(member fabric.Member, isDead bool) {
	f.update(func() { f.isDead[member] = isDead })
	if isDead {
		f.breakConnections(func(c *faultyConn) bool { return c.from == member || c.to == member })
		f.update(func() { f.hasAnsweredStandby = false })
	}
}

type faultyConn struct {
	net.Conn
	fabric   *faultyFabric
	from, to fabric.Member
	// channel is guarded by the fabric's mutex.
	channel channel
	unread  []byte
}

// admit blocks until 1 to size bytes may pass, and returns their number.
func (c *faultyConn) admit(size int) (int, error) {
	f := c.fabric
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for f.connections[c] {
		budget, isLimited := f.byteBudgets[c.channel]
		if !isLimited {
			budget = math.MaxInt
		}
		if size = min(size, max(budget, 1)); budget > 0 {
			if isLimited {
				f.byteBudgets[c.channel] -= size
			}
			return size, nil
		}
		f.blockedCounts[c.channel]++
		f.changed.Wait()
		f.blockedCounts[c.channel]--
	}
	return 0, net.ErrClosed
}

func (c *faultyConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		count, err := c.Conn.Read(buffer)
		if count == 0 {
			return 0, err
		}
		if c.unread = bytes.Clone(buffer[:count]); c.channel.service == fabric.ServiceReplication && bytes.Contains(c.unread, []byte(`"Paths":`)) {
			c.fabric.update(func() { c.channel.service, c.fabric.pathsCopyCount = servicePaths, c.fabric.pathsCopyCount+1 })
		}
	}
	count, err := c.admit(min(len(buffer), len(c.unread)))
	c.unread = c.unread[copy(buffer, c.unread[:count]):]
	return count, err
}

func (c *faultyConn) Write(data []byte) (total int, err error) {
	c.fabric.update(func() {
		c.fabric.hasAnsweredStandby = c.fabric.hasAnsweredStandby || c.channel.service == fabric.ServiceReplication && c.fabric.connections[c]
	})
	for count := 0; total < len(data) && err == nil; total += count {
		if count, err = c.admit(len(data) - total); err == nil {
			count, err = c.Conn.Write(data[total : total+count])
		}
	}
	return total, err
}

func (c *faultyConn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

func (c *faultyConn) Close() error {
	c.fabric.update(func() { delete(c.fabric.connections, c) })
	return c.Conn.Close()
}
