package launcher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"

	"golang.org/x/net/ipv4"

	"nsfr/internal/lab/topology"
	"nsfr/internal/platform/tcp"
)

const (
	bufferBytes       = 64 << 10
	socketBufferBytes = 1 << 20
	// singleHopTTL is the only TTL that BFD accepts (RFC 5881).
	singleHopTTL = 255
)

// Proxy forwards TCP and UDP between two parties in user space, so that
// a lab can impair the path between them, in either direction, without privileges.
type Proxy struct {
	ends [2]topology.ProxyEnd
	// gates[side] passes the traffic that ends[side] sends.
	gates [2]gate
	// listeners[side] and sockets[side] are bound to ends[side].Alias.
	listeners [2]net.Listener
	sockets   [2]*net.UDPConn
	// connections has each established *connection as a key.
	connections sync.Map
}

// StartProxy binds the aliases of spec and forwards until Close.
func StartProxy(spec topology.Proxy) (*Proxy, error) {
	p := &Proxy{ends: spec.Ends}
	listenConfig := net.ListenConfig{Control: tcp.SelectForLoopback}
	for side, end := range spec.Ends {
		var err error
		if spec.TCP {
			p.listeners[side], err = listenConfig.Listen(context.Background(), "tcp4", end.Alias.String())
		}
		if spec.UDP && err == nil {
			p.sockets[side], err = listenUDP(end.Alias)
		}
		if err != nil {
			p.Close()
			return nil, fmt.Errorf("start proxy for %s: %w", end.Name, err)
		}
	}
	for side := range spec.Ends {
		if spec.TCP {
			go p.acceptConnections(side)
		}
		if spec.UDP {
			go p.forwardDatagrams(side)
		}
	}
	return p, nil
}

func listenUDP(endpoint netip.AddrPort) (*net.UDPConn, error) {
	socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(endpoint))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(socket.SetReadBuffer(socketBufferBytes), ipv4.NewConn(socket).SetTTL(singleHopTTL)); err != nil {
		socket.Close()
		return nil, err
	}
	return socket, nil
}

// Impair applies impairment until lifetime ends, if the proxy joins its parties. It
// also returns the number of connections that Impairment.OnlyEstablished selected.
func (p *Proxy) Impair(lifetime context.Context, impairment Impairment) (connectionCount int, found bool) {
	for side, end := range p.ends {
		if end.Name != impairment.From || p.ends[1-side].Name != impairment.To {
			continue
		}
		active := &activeImpairment{Impairment: impairment, lifetime: lifetime}
		for key := range p.connections.Range {
			if current := key.(*connection); impairment.OnlyEstablished && current.hasPreamble(impairment.Preamble) {
				active.connections = append(active.connections, current)
			}
		}
		p.gates[side].add(active)
		return len(active.connections), true
	}
	return 0, false
}

// Close releases the aliases. Established connections last until a party closes them.
func (p *Proxy) Close() {
	for side := range p.ends {
		if p.listeners[side] != nil {
			p.listeners[side].Close()
		}
		if p.sockets[side] != nil {
			p.sockets[side].Close()
		}
	}
}

func (p *Proxy) forwardDatagrams(from int) {
	to := 1 - from
	buffer := make([]byte, bufferBytes)
	for {
		length, _, err := p.sockets[to].ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && !p.gates[from].dropsDatagrams() {
			_, _ = p.sockets[from].WriteToUDPAddrPort(buffer[:length], p.ends[to].Endpoint) // A failure is packet loss.
		}
	}
}

func (p *Proxy) acceptConnections(from int) {
	for {
		connection, err := p.listeners[1-from].Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			go p.forwardConnection(from, connection.(*net.TCPConn))
		}
	}
}

func (p *Proxy) forwardConnection(from int, client *net.TCPConn) {
	defer client.Close()
	to, current := 1-from, &connection{}
	wasForwardCut, wasReverseCut := p.gates[from].waitUntilOpen(current), p.gates[to].waitUntilOpen(current)
	if wasForwardCut || wasReverseCut {
		return
	}
	source := &net.TCPAddr{IP: p.ends[from].Alias.Addr().AsSlice()}
	dialer := net.Dialer{LocalAddr: source, Control: tcp.SelectForLoopback}
	dialed, err := dialer.Dial("tcp4", p.ends[to].Endpoint.String())
	if err != nil {
		return
	}
	server := dialed.(*net.TCPConn)
	defer server.Close()
	p.connections.Store(current, nil)
	defer p.connections.Delete(current)
	var group sync.WaitGroup
	group.Go(func() { copyStream(client, server, &p.gates[to], current) })
	copyStream(server, io.TeeReader(client, current), &p.gates[from], current)
	group.Wait()
}

// copyStream passes the bytes of source through gate, and then its end. If
// destination fails, the opposite direction reports that to source.
func copyStream(destination *net.TCPConn, source io.Reader, gate *gate, current *connection) {
	defer func() { _ = destination.CloseWrite() }() // It fails only if the connection has already ended.
	for buffer := make([]byte, bufferBytes); ; {
		length, err := source.Read(buffer)
		if err != nil {
			gate.waitUntilOpen(current)
			return
		}
		for pending := buffer[:length]; len(pending) > 0; pending = pending[length:] {
			if length, err = destination.Write(pending[:gate.admit(current, len(pending))]); err != nil {
				return
			}
		}
	}
}
