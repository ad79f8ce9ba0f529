//go:build blackbox

package router

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const firstProxyPort = 20000

// fabricProxy carries the TCP connections between two processes, in both directions.
type fabricProxy struct {
	stallCount      atomic.Int32 // no byte passes while it is positive
	isCut           atomic.Bool  // no byte passes while it is set
	hasSmallBuffers atomic.Bool  // new connections hold little data in the proxy, as in a network
	mutex           sync.Mutex
	connections     map[net.Conn]bool
	marked          net.Conn // the latest source of a BGP marker
}

func (p *fabricProxy) acceptConnections(listener net.Listener, target netip.AddrPort) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			server, err := net.Dial("tcp4", target.String())
			if err != nil {
				client.Close()
				return
			}
			go p.copyBytes(server, client)
			p.copyBytes(client, server)
		}()
	}
}

func (p *fabricProxy) copyBytes(destination, source net.Conn) {
	p.mutex.Lock()
	p.connections[source] = true
	p.mutex.Unlock()
	if p.hasSmallBuffers.Load() {
		source.(*net.TCPConn).SetReadBuffer(128 << 10)
		destination.(*net.TCPConn).SetWriteBuffer(128 << 10)
	}
	for buffer := make([]byte, 64<<10); ; {
		byteCount, err := source.Read(buffer)
		if bytes.HasPrefix(buffer[:byteCount], bytes.Repeat([]byte{0xff}, 16)) {
			p.mutex.Lock()
			p.marked = source
			p.mutex.Unlock()
		}
		for p.stallCount.Load() > 0 || p.isCut.Load() {
			time.Sleep(2 * time.Millisecond)
		}
		if _, writeErr := destination.Write(buffer[:byteCount]); err != nil || writeErr != nil {
			break
		}
	}
	destination.(*net.TCPConn).CloseWrite()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, source)
	time.AfterFunc(2*time.Second, func() { source.Close(); destination.Close() })
}

func (p *fabricProxy) stallTraffic(duration time.Duration) {
	p.stallCount.Add(1)
	time.Sleep(duration)
	p.stallCount.Add(-1)
}

func (p *fabricProxy) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		connection.Close()
	}
}

// fabricProxies has the proxy of each pair of member indexes.
type fabricProxies map[[2]int]*fabricProxy

// addFabricProxies gives each pair of a processor and another member a proxy of its own.
func (r *router) addFabricProxies() fabricProxies {
	proxies := fabricProxies{}
	for processor := range processorNames {
		for other := processor + 1; other < len(processorNames)+r.cardCount; other++ {
			proxy := r.addFabricProxy(processor, other)
			proxies[[2]int{processor, other}], proxies[[2]int{other, processor}] = proxy, proxy
		}
	}
	return proxies
}

func (proxies fabricProxies) setCut(first, second int, isCut bool) {
	if proxy := proxies[[2]int{first, second}]; proxy != nil {
		proxy.isCut.Store(isCut)
	}
}

// addFabricProxy adds the chassis.fabric_paths that lead the connections between member and each of others through one proxy.
func (r *router) addFabricProxy(member int, others ...int) *fabricProxy {
	chassis := r.config["chassis"].(fields)
	proxy := &fabricProxy{connections: map[net.Conn]bool{}}
	r.t.Cleanup(func() { proxy.isCut.Store(false) })
	for _, other := range others {
		for _, pair := range [][2]int{{member, other}, {other, member}} {
			paths, _ := chassis["fabric_paths"].([]fields)
			via := netip.AddrPortFrom(r.getHost(0, 1), uint16(firstProxyPort+len(paths)))
			listener, err := net.Listen("tcp4", via.String())
			if err != nil {
				r.t.Fatal(err)
			}
			r.t.Cleanup(func() { listener.Close() })
			go proxy.acceptConnections(listener, netip.AddrPortFrom(chassis["fabric"].(netip.AddrPort).Addr(), uint16(fabricPort+pair[1])))
			chassis["fabric_paths"] = append(paths, fields{"from": getMemberName(pair[0]), "to": getMemberName(pair[1]), "via": via})
		}
	}
	return proxy
}
