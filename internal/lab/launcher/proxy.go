package launcher

import (
	"context"
	"errors"
	"fmt"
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
// a lab can cut the path between them, in either direction, without privileges.
//
// A cut behaves like a link that loses every packet: datagrams are dropped,
// the bytes and the end of a stream are withheld until the cut is healed, and
// no connection is established in either direction.
type Proxy struct {
	ends [2]topology.ProxyEnd
	// gates[side] passes the traffic that ends[side] sends.
	gates [2]gate
	// listeners[side] and sockets[side] are bound to ends[side].Alias.
	listeners [2]net.Listener
	sockets   [2]*net.UDPConn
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

// SetCut cuts or heals one direction, and reports whether the proxy joins the
// parties named from and to.
func (p *Proxy) SetCut(from, to string, cut bool) bool {
	for side, end := range p.ends {
		if end.Name == from && p.ends[1-side].Name == to {
			p.gates[side].setCut(cut)
			return true
		}
	}
	return false
}

// Close releases the aliases. Established connections last until a party closes them.
func (p *Proxy) Close() {
	for side := range p.ends {
		p.gates[side].setCut(false)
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
		if err == nil && !p.gates[from].isCut() {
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
	to := 1 - from
	if p.gates[from].isCut() || p.gates[to].isCut() {
		p.gates[from].waitUntilHealed()
		p.gates[to].waitUntilHealed()
		return
	}
	source := &net.TCPAddr{IP: p.ends[from].Alias.Addr().AsSlice()}
	dialer := net.Dialer{LocalAddr: source, Control: tcp.SelectForLoopback}
	connection, err := dialer.Dial("tcp4", p.ends[to].Endpoint.String())
	if err != nil {
		return
	}
	server := connection.(*net.TCPConn)
	defer server.Close()
	var group sync.WaitGroup
	group.Go(func() { copyStream(client, server, &p.gates[to]) })
	copyStream(server, client, &p.gates[from])
	group.Wait()
}

// copyStream passes the bytes of source through gate, and then its end. If
// destination fails, the opposite direction reports that to source.
func copyStream(destination, source *net.TCPConn, gate *gate) {
	buffer := make([]byte, bufferBytes)
	for {
		length, readErr := source.Read(buffer)
		gate.waitUntilHealed()
		if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
			_ = destination.CloseWrite() // It fails only if the connection has already ended.
			return
		}
	}
}

// gate is the state of one direction. The zero gate passes traffic.
type gate struct {
	mutex sync.Mutex
	// healed is nil unless the direction is cut. setCut closes it.
	healed chan struct{}
}

func (g *gate) setCut(cut bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if cut && g.healed == nil {
		g.healed = make(chan struct{})
	} else if !cut && g.healed != nil {
		close(g.healed)
		g.healed = nil
	}
}

func (g *gate) getHealed() <-chan struct{} {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.healed
}

func (g *gate) isCut() bool { return g.getHealed() != nil }

func (g *gate) waitUntilHealed() {
	if healed := g.getHealed(); healed != nil {
		<-healed
	}
}
