package fabric

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"nsfr/internal/config"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

const (
	// handshakeTimeout bounds the TCP, TLS and hello handshakes together.
	handshakeTimeout = 5 * time.Second
	// acceptRetryDelay follows a failed accept, such as at the descriptor limit.
	acceptRetryDelay = 50 * time.Millisecond
)

// Handler serves one accepted connection in its own goroutine. It owns the
// connection: returning does not close it.
type Handler func(connection net.Conn, from Member)

// Endpoint is one process's attachment to the fabric. It is safe for
// concurrent use.
type Endpoint struct {
	self      Member
	token     string
	addresses []netip.AddrPort // Indexed by Member.
	listener  net.Listener
	dial      func(ctx context.Context, address netip.AddrPort) (net.Conn, error)
	versions  Versions
	// negotiatedVersions has the result of the latest handshake with each member, or 0.
	negotiatedVersions [ProcessorCount + MaximumCardCount]atomic.Int32
	// getStarvedTime is nil before SetStarvationClock.
	getStarvedTime atomic.Pointer[func(Member) time.Duration]

	mutex    sync.Mutex
	handlers map[Service]Handler
	spares   map[spareKey]net.Conn
}

// GetListenAddress returns the TCP and UDP endpoint on which member listens.
func GetListenAddress(chassis config.Chassis, member Member) netip.AddrPort {
	return chassis.GetProcessEndpoint(chassis.Fabric, int(member))
}

// Listen opens the listener of self and starts accepting. A connection for a
// service that has no Handler yet is refused.
func Listen(chassis config.Chassis, self Member, credentials Credentials) (*Endpoint, error) {
	return openEndpoint(chassis, self, credentials, chassis.HasMachines() || !chassis.Fabric.Addr().IsLoopback())
}

func openEndpoint(chassis config.Chassis, self Member, credentials Credentials, usesTLS bool) (*Endpoint, error) {
	addresses, err := resolveAddresses(chassis, self)
	if err != nil {
		return nil, err
	}
	return listenAt(addresses, self, credentials, usesTLS)
}

func listenAt(addresses []netip.AddrPort, self Member, credentials Credentials, usesTLS bool) (_ *Endpoint, err error) {
	endpoint := &Endpoint{self: self, token: credentials.Token, addresses: addresses, handlers: map[Service]Handler{}, spares: map[spareKey]net.Conn{}}
	endpoint.versions = GetOwnVersions()
	dialer, listenConfig := &net.Dialer{Control: tcp.SelectForLoopback}, net.ListenConfig{Control: tcp.SelectForLoopback}
	endpoint.dial = func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
		return tcp.Dial(ctx, dialer, netip.AddrPort{}, address)
	}
	if endpoint.listener, err = tcp.Listen(&listenConfig, "tcp", addresses[self]); err != nil {
		return nil, fmt.Errorf("open the fabric endpoint of %s: %w", self, err)
	}
	if usesTLS {
		if err := endpoint.enableTLS(credentials); err != nil {
			return nil, errors.Join(err, endpoint.Close())
		}
	}
	go endpoint.acceptConnections()
	return endpoint, nil
}

func (e *Endpoint) enableTLS(credentials Credentials) error {
	serverConfig, err := credentials.NewServerTLSConfig()
	if err != nil {
		return err
	}
	clientConfig, err := credentials.NewClientTLSConfig()
	if err != nil {
		return err
	}
	dialSocket := e.dial
	e.dial = func(ctx context.Context, address netip.AddrPort) (net.Conn, error) {
		socket, err := dialSocket(ctx, address)
		if err != nil {
			return nil, err
		}
		return encryptedConn{tls.Client(&keepaliveFilter{Conn: socket}, clientConfig)}, nil // The hello starts the handshake.
	}
	e.listener = encryptedListener{e.listener, serverConfig}
	return nil
}

// resolveAddresses returns the endpoint at which self reaches each member.
func resolveAddresses(chassis config.Chassis, self Member) ([]netip.AddrPort, error) {
	addresses := make([]netip.AddrPort, ProcessorCount+chassis.CardCount)
	if int(self) >= len(addresses) {
		return nil, fmt.Errorf("%s does not exist with card_count %d", self, chassis.CardCount)
	}
	for index := range addresses {
		addresses[index] = GetListenAddress(chassis, Member(index))
	}
	for _, path := range chassis.FabricPaths {
		from, fromErr := ParseMember(path.From)
		to, toErr := ParseMember(path.To)
		if err := errors.Join(fromErr, toErr); err != nil {
			return nil, fmt.Errorf("fabric_paths: %w", err)
		}
		if int(to) >= len(addresses) {
			return nil, fmt.Errorf("fabric_paths: %s does not exist with card_count %d", to, chassis.CardCount)
		}
		if from == self && to != self {
			addresses[to] = path.Via
		}
	}
	return addresses, nil
}

// Self returns the member that owns the endpoint.
func (e *Endpoint) Self() Member { return e.self }

// MemberCount returns the number of processes in the router.
func (e *Endpoint) MemberCount() int { return len(e.addresses) }

// GetAddress returns the endpoint to which this process sends TCP and UDP
// traffic for member to. It honors the chassis's FabricPaths.
func (e *Endpoint) GetAddress(to Member) netip.AddrPort { return e.addresses[to] }

// Handle sets the handler of service. A nil handler removes it.
func (e *Endpoint) Handle(service Service, handler Handler) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.handlers[service] = handler
}

// Close stops accepting. Established connections stay open.
func (e *Endpoint) Close() error { return e.listener.Close() }

// Dial connects to service on member to, and returns once that member has
// proved that it holds the token, or fails after 5 s. ctx has no effect on the returned connection.
func (e *Endpoint) Dial(ctx context.Context, to Member, service Service) (net.Conn, error) {
	ctx, cancel := wait.WithRunningTimeout(ctx, handshakeTimeout)
	defer cancel()
	connection, err := e.dial(ctx, e.GetAddress(to))
	if err == nil {
		stop := context.AfterFunc(ctx, func() { connection.Close() })
		err = e.exchangeHello(connection, to, service)
		if !stop() {
			err = context.Cause(ctx)
		}
		if err == nil {
			return connection, nil
		}
		connection.Close()
	}
	return nil, fmt.Errorf("connect to service %s of %s: %w", service, to, err)
}

func (e *Endpoint) acceptConnections() {
	for {
		connection, err := e.listener.Accept()
		switch {
		case err == nil:
			go e.serveConnection(connection)
		case errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

// serveConnection performs the listening side of the handshake. The dialing
// side receives and reports the reason for a refusal.
func (e *Endpoint) serveConnection(connection net.Conn) {
	timeout := wait.AfterRunning(handshakeTimeout, func() { connection.Close() })
	handler, request, err := e.readHello(connection)
	if err == nil {
		err = e.answerHello(connection, request)
	} else {
		err = e.refuseHello(connection, err)
	}
	if !timeout.Stop() || err != nil {
		connection.Close()
		return
	}
	handler(connection, request.From)
}

func (e *Endpoint) readHello(connection io.Reader) (handler Handler, request hello, err error) {
	if err := readBoundedJSONFrame(connection, frameHello, &request, maximumHelloSize); err != nil {
		return nil, request, err
	}
	if err := request.validate(e.self, e.MemberCount()); err != nil {
		return nil, request, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if handler = e.handlers[request.Service]; handler == nil {
		return nil, request, fmt.Errorf("service %q is not available on %s", request.Service, e.self)
	}
	return handler, request, nil
}
