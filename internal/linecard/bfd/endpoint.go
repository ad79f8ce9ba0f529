package bfd

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"syscall"

	"nsfr/internal/platform/udpbatch"
)

// StandardPort is the UDP destination port of single-hop BFD (RFC 5881 section 4).
const StandardPort = 3784

const (
	requiredTTL = 255
	// Source ports lie in 49152 to 65535 (RFC 5881 section 4).
	firstSourcePort        = 49152
	sourcePortCount        = 16384
	sourcePortAttemptCount = 100
	socketBufferSize       = 4 << 20
)

// endpoint is a local UDP endpoint that one or more sessions share.
//
// Packets to StandardPort follow RFC 5881: they come from a separate source
// port, are matched by source address alone, and must arrive with TTL 255. Any
// other port is a lab transport, which may cross other hosts' routers: packets
// to it come from the neighbor's own endpoint and are matched by that.
type endpoint struct {
	receiver *udpbatch.Conn
	// standardSender sends to StandardPort. It is nil until a session needs it.
	standardSender *udpbatch.Conn
	sessions       map[netip.AddrPort]*Session
}

func openEndpoint(local netip.AddrPort) (*endpoint, error) {
	options := udpbatch.Options{BufferSize: socketBufferSize, TTL: requiredTTL, Metadata: true, Polled: true}
	receiver, err := udpbatch.Listen(local, options)
	if err != nil {
		return nil, err
	}
	return &endpoint{receiver: receiver, sessions: map[netip.AddrPort]*Session{}}, nil
}

func (e *endpoint) isStandard() bool {
	return e.receiver.LocalAddress().Port() == StandardPort
}

// getSessionKey returns the key in e.sessions of the neighbor at remote.
func (e *endpoint) getSessionKey(remote netip.AddrPort) netip.AddrPort {
	if e.isStandard() {
		return netip.AddrPortFrom(remote.Addr(), 0)
	}
	return remote
}

// findSession returns the session that may receive message, or nil.
func (e *endpoint) findSession(message *udpbatch.Message) *Session {
	if e.isStandard() && message.TTL != requiredTTL {
		return nil
	}
	return e.sessions[e.getSessionKey(message.Source)]
}

// openSender returns the socket from which to send to remote.
func (e *endpoint) openSender(remote netip.AddrPort) (*udpbatch.Conn, error) {
	if remote.Port() != StandardPort {
		return e.receiver, nil
	}
	var err error
	for attempt := 0; e.standardSender == nil && attempt < sourcePortAttemptCount; attempt++ {
		source := netip.AddrPortFrom(e.receiver.LocalAddress().Addr(), uint16(firstSourcePort+rand.N(sourcePortCount)))
		e.standardSender, err = udpbatch.Listen(source, udpbatch.Options{TTL: requiredTTL, Polled: true})
		if !errors.Is(err, syscall.EADDRINUSE) {
			break
		}
	}
	return e.standardSender, err
}

func (e *endpoint) close() {
	// Closing a UDP socket loses no data, so there is no error to act on.
	_ = e.receiver.Close()
	if e.standardSender != nil {
		_ = e.standardSender.Close()
	}
}
