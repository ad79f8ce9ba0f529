package bfd

import (
	"math/rand/v2"
	"net/netip"

	"golang.org/x/net/bpf"

	"nsfr/internal/platform/socketfilter"
	"nsfr/internal/platform/udpbatch"
)

// A nonzero Your Discriminator alone selects a session, whatever the packet's source (RFC 5880 section 6.3,
// RFC 5881 section 6). So each local endpoint with StandardPort has one unconnected socket besides those of its
// sessions. It gets the packets from addresses that no session is connected to.

// discriminatorKey lets a socket filter of constant size recognize the discriminators of an
// engine: their product with the key is below keyedLimit, modulo 2^32. It is odd.
type discriminatorKey uint32

// keyedLimit admits one in 4,096 of the values that a host can choose without knowing a discriminator.
const keyedLimit = 1 << 20

func drawDiscriminatorKey() discriminatorKey { return discriminatorKey(rand.Uint32() | 1) }

// drawDiscriminator returns a random nonzero discriminator that the filter of the key admits.
func (k discriminatorKey) drawDiscriminator() uint32 {
	for {
		if discriminator := rand.Uint32(); discriminator != 0 && discriminator*uint32(k) < keyedLimit {
			return discriminator
		}
	}
}

// openUnconnectedSocket does nothing if local needs none or has one. The caller holds mutex.
func (e *Engine) openUnconnectedSocket(local netip.AddrPort) error {
	if local.Port() != StandardPort || e.unconnected[local] != nil {
		return nil
	}
	filter := append(buildEndpointFilter(local),
		socketfilter.Rule{matchYourDiscriminator(bpf.JumpEqual, 0)},
		socketfilter.Rule{matchYourDiscriminator(bpf.JumpGreaterOrEqual, keyedLimit).MultiplyBy(uint32(e.key))})
	conn, err := udpbatch.Listen(local, udpbatch.Options{Polled: true, Metadata: true, Filter: filter})
	if err == nil {
		e.unconnected[local] = conn
	}
	return err
}

// releaseEndpoint closes the unconnected socket of local unless a session has that endpoint. No cycle
// reads it then. The caller holds mutex, and has published the sessions.
func (e *Engine) releaseEndpoint(local netip.AddrPort) {
	for _, session := range e.sessions {
		if session.config.Local == local {
			return
		}
	}
	if conn := e.unconnected[local]; conn != nil {
		delete(e.unconnected, local)
		_ = conn.Close() // Closing a UDP socket loses no data.
	}
}

// endpointSessions are the sessions whose packets may arrive on one socket.
type endpointSessions struct {
	conn     *udpbatch.Conn
	sessions []*Session
}

// listUnconnectedSockets returns each unconnected socket with the sessions of its endpoint. The caller holds mutex.
func (e *Engine) listUnconnectedSockets() (sockets []endpointSessions) {
	sessions := map[*udpbatch.Conn][]*Session{}
	for _, session := range e.sessions {
		if conn := e.unconnected[session.config.Local]; conn != nil {
			sessions[conn] = append(sessions[conn], session)
		}
	}
	for conn, members := range sessions {
		sockets = append(sockets, endpointSessions{conn, members})
	}
	return sockets
}
