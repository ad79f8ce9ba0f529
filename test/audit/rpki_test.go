//go:build audit

package audit

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"
)

// cacheEndpoint is in the namespace of each edge router.
var cacheEndpoint = netip.MustParseAddrPort("127.0.0.1:3323")

// The PDU types of RFC 8210.
const (
	serialNotify, serialQuery, resetQuery, cacheResponse = 0, 1, 2, 3
	ipv4Record, ipv6Record, endOfData, cacheReset        = 4, 6, 7, 8
)

// foreignAS is the origin of no route.
const foreignAS = 64999

// The records are a function of the prefix index. Every path of a forged prefix is invalid, and every path of a
// revocable one while the serial number is odd. A versioned prefix has a record for foreignAS early in a response and
// its own one late, so a router that applied part of a response would withdraw it. Half of the other prefixes are valid.
func isForged(index int) bool    { return *isBackbone && index%aggregateGap == 3 && !isStable(index) }
func isRevocable(index int) bool { return *isBackbone && index%aggregateGap == 5 && !isStable(index) }

// rpkiCache is an RTR server.
type rpkiCache struct {
	mutex   sync.Mutex
	state   cacheState
	clients map[net.Conn]*cacheClient
}

type cacheState struct {
	session uint16
	serial  uint32
	// While isTruncating is set, each response ends halfway with the connection.
	isTruncating bool
	// omitsForgedRecords is for a control.
	omitsForgedRecords bool
}

type cacheClient struct {
	router int
	// served is the state of the last complete response.
	served cacheState
	// writeMutex keeps a Serial Notify out of a response.
	writeMutex sync.Mutex
}

func (c *rpkiCache) runListener(listener net.Listener, router int) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		client := &cacheClient{router: router}
		c.mutex.Lock()
		c.clients[connection] = client
		c.mutex.Unlock()
		go c.serveClient(connection, client)
	}
}

func (c *rpkiCache) serveClient(connection net.Conn, client *cacheClient) {
	defer func() {
		connection.Close()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.clients, connection)
	}()
	lowerThreadPriority()
	for query := make([]byte, 12); ; {
		if _, err := io.ReadFull(connection, query[:8]); err != nil || query[1] != serialQuery && query[1] != resetQuery {
			return
		}
		if _, err := io.ReadFull(connection, query[8:binary.BigEndian.Uint32(query[4:])]); err != nil {
			return
		}
		client.writeMutex.Lock()
		c.mutex.Lock()
		state := c.state
		c.mutex.Unlock()
		writer := bufio.NewWriterSize(connection, chunkSize)
		isComplete := state.writeResponse(writer, query)
		err := writer.Flush()
		if client.writeMutex.Unlock(); err != nil || state.isTruncating && query[1] == resetQuery {
			return
		}
		if isComplete {
			c.mutex.Lock()
			client.served = state
			c.mutex.Unlock()
		}
	}
}

// writeResponse reports whether the response has End of Data. The writer keeps its first error.
func (s cacheState) writeResponse(writer *bufio.Writer, query []byte) (isComplete bool) {
	isFull, isRevoked := query[1] == resetQuery, s.serial%2 == 1
	if !isFull && binary.BigEndian.Uint16(query[2:]) != s.session {
		_, _ = writer.Write(encodeRTR(cacheReset, 0))
		return false
	}
	_, _ = writer.Write(encodeRTR(cacheResponse, s.session))
	hasChanged := isFull && isRevoked || !isFull && binary.BigEndian.Uint32(query[8:])%2 != s.serial%2
	hasOwnRecord := func(index int) bool { return !isAggregate(index) && (isVersioned(index) || index%2 == 0) }
	for index := range *prefixCount {
		if isRevocable(index) && hasChanged {
			writeRecord(writer, index, foreignAS, isRevoked)
		} else if isFull && (isForged(index) && !s.omitsForgedRecords || isVersioned(index) && hasOwnRecord(index)) {
			writeRecord(writer, index, foreignAS, true)
		}
	}
	if s.isTruncating && isFull {
		return false
	}
	for index := 0; isFull && index < *prefixCount; index++ {
		if hasOwnRecord(index) {
			writeRecord(writer, index, firstOrigin+index/groupSize, true)
		}
	}
	const refreshInterval, retryInterval, expireInterval = 3600, 1, 7200
	_, _ = writer.Write(encodeRTR(endOfData, s.session, s.serial, refreshInterval, retryInterval, expireInterval))
	return true
}

func encodeRTR(pduType byte, session uint16, fields ...uint32) []byte {
	pdu := binary.BigEndian.AppendUint32([]byte{1, pduType, byte(session >> 8), byte(session)}, uint32(8+4*len(fields)))
	for _, field := range fields {
		pdu = binary.BigEndian.AppendUint32(pdu, field)
	}
	return pdu
}

func writeRecord(writer *bufio.Writer, index, origin int, isAnnounced bool) {
	prefix, pduType, flags := getPrefix(index), byte(ipv4Record), byte(0)
	if getFamily(index) == ipv6 {
		pduType = ipv6Record
	}
	if isAnnounced {
		flags = 1
	}
	size, length, address := prefix.Addr().BitLen()/8, byte(prefix.Bits()), prefix.Addr().As16()
	pdu := append(writer.AvailableBuffer(), 1, pduType, 0, 0, 0, 0, 0, byte(16+size), flags, length, length, 0)
	_, _ = writer.Write(binary.BigEndian.AppendUint32(append(pdu, address[16-size:]...), uint32(origin)))
}

// changeRecords revokes or restores the revocable prefixes, and notifies the routers.
func (c *rpkiCache) changeRecords() (isRevoked bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state.serial++
	notification := encodeRTR(serialNotify, c.state.session, c.state.serial)
	for connection, client := range c.clients {
		go func() {
			client.writeMutex.Lock()
			defer client.writeMutex.Unlock()
			_ = connection.SetWriteDeadline(time.Now().Add(waitTimeout)) // An error also ends the client's next read.
			_, _ = connection.Write(notification)
			_ = connection.SetWriteDeadline(time.Time{})
		}()
	}
	return c.state.serial%2 == 1
}

// restart closes all connections, and begins a new session with a changed state.
func (c *rpkiCache) restart(change func(*cacheState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state.session++
	change(&c.state)
	for connection := range c.clients {
		connection.Close()
	}
}

// hasServed reports whether an open connection of router has been sent the current records.
func (c *rpkiCache) hasServed(router int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, client := range c.clients {
		if client.router == router && client.served == c.state {
			return true
		}
	}
	return false
}
