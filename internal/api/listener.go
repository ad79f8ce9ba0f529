package api

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// maximumAnonymousCount limits the connections that have not shown the token.
	maximumAnonymousCount = 512
	// anonymousLifetime is how long such a connection is safe from eviction.
	anonymousLifetime = 250 * time.Millisecond
	admissionInterval = 5 * time.Millisecond
	// maximumConnectionCount limits the connections that have shown the token.
	maximumConnectionCount = 256

	tlsHandshakeRecord = 22
)

// limitedListener bounds the number of connections. At a limit it closes the
// connection that has been idle longest, so idle ones never block a request.
type limitedListener struct {
	net.Listener
	mutex sync.Mutex
	// anonymous and idle are ordered by the time of insertion. An authenticated
	// connection is in idle between its requests.
	anonymous, idle []*limitedConnection
	busyCount       int
}

type limitedConnection struct {
	net.Conn
	listener   *limitedListener
	acceptedAt time.Time
}

func (l *limitedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	connection := &limitedConnection{Conn: accepted, listener: l}
	for !l.admit(connection) {
		time.Sleep(admissionInterval)
	}
	return connection, nil
}

func (l *limitedListener) admit(connection *limitedConnection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.anonymous) == maximumAnonymousCount {
		if time.Since(l.anonymous[0].acceptedAt) < anonymousLifetime {
			return false
		}
		l.evict(l.anonymous[0])
	}
	connection.acceptedAt = time.Now()
	l.anonymous = append(l.anonymous, connection)
	return true
}

// evict and remove need the mutex.
func (l *limitedListener) evict(connection *limitedConnection) {
	l.remove(connection)
	connection.Conn.Close()
}

func (l *limitedListener) remove(connection *limitedConnection) {
	isConnection := func(other *limitedConnection) bool { return other == connection }
	l.anonymous, l.idle = slices.DeleteFunc(l.anonymous, isConnection), slices.DeleteFunc(l.idle, isConnection)
}

func (c *limitedConnection) Close() error {
	c.listener.mutex.Lock()
	c.listener.remove(c)
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

// beginRequest protects an authenticated connection from eviction until
// endRequest. It reports false if every permitted connection is busy.
func (c *limitedConnection) beginRequest() bool {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.busyCount == maximumConnectionCount {
		return false
	}
	l.remove(c)
	if l.busyCount++; l.busyCount+len(l.idle) > maximumConnectionCount {
		l.evict(l.idle[0])
	}
	return true
}

func (c *limitedConnection) endRequest() {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.busyCount, l.idle = l.busyCount-1, append(l.idle, c)
}

// optionalTLSListener serves TLS and plain text on one port. Client always uses
// TLS, because any local user can listen on the port of a stopped process.
type optionalTLSListener struct {
	net.Listener
	config *tls.Config
}

func (l optionalTLSListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &optionalTLSConnection{Conn: accepted, getStream: sync.OnceValues(func() (net.Conn, error) {
		firstByte := make([]byte, 1)
		if _, err := io.ReadFull(accepted, firstByte); err != nil {
			return nil, err
		}
		stream := rewoundConnection{accepted, io.MultiReader(bytes.NewReader(firstByte), accepted)}
		if firstByte[0] == tlsHandshakeRecord {
			return tls.Server(stream, l.config), nil
		}
		return stream, nil
	})}, nil
}

// optionalTLSConnection selects its protocol at the first Read, which does not block Accept.
type optionalTLSConnection struct {
	net.Conn
	getStream func() (net.Conn, error)
}

func (c *optionalTLSConnection) Read(buffer []byte) (int, error) {
	stream, err := c.getStream()
	if err != nil {
		return 0, err
	}
	return stream.Read(buffer)
}

func (c *optionalTLSConnection) Write(data []byte) (int, error) {
	stream, err := c.getStream()
	if err != nil {
		return 0, err
	}
	return stream.Write(data)
}

// NetConn returns the underlying connection, like the method of tls.Conn.
func (c *optionalTLSConnection) NetConn() net.Conn { return c.Conn }

// rewoundConnection reads again the bytes that were taken from Conn.
type rewoundConnection struct {
	net.Conn
	reader io.Reader
}

func (c rewoundConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
