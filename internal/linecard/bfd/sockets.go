package bfd

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/net/bpf"

	"nsfr/internal/platform/socketfilter"
	"nsfr/internal/platform/udpbatch"
	"nsfr/internal/wire/packet"
)

// StandardPort is the UDP destination port of single-hop BFD (RFC 5881 section 4).
const StandardPort = 3784

const requiredTTL = 255

// sessionSockets are the connected sockets of one session. Sessions share no buffer,
// so neither a flood nor packets that await ARP can displace those of another.
//
// Packets to StandardPort follow RFC 5881: they come from a separate source
// port, are matched by source address or by discriminator, and must arrive with TTL 255. Any
// other port is a lab transport, which may cross other hosts' routers: packets
// to it come from the neighbor's own endpoint and are matched by that.
type sessionSockets struct {
	// sender is receiver if the neighbor has a lab transport.
	receiver, sender *udpbatch.Conn
}

// getSource returns the source of the neighbor's packets. Port 0 means any.
func (c SessionConfig) getSource() netip.AddrPort {
	if c.Local.Port() == StandardPort {
		return netip.AddrPortFrom(c.Remote.Addr(), 0)
	}
	return c.Remote
}

// openSockets opens the sockets of a new session. The caller holds mutex.
func (e *Engine) openSockets(config SessionConfig, discriminator uint32) (sockets sessionSockets, err error) {
	if err := e.openUnconnectedSocket(config.Local); err != nil {
		return sockets, err
	}
	listen := func(options udpbatch.Options) (*udpbatch.Conn, error) { return udpbatch.Listen(config.Local, options) }
	if conn := e.unconnected[config.Local]; conn != nil {
		listen = conn.ListenOnSameEndpoint
	}
	for _, other := range e.sessions {
		if other.config.Local != config.Local {
			continue
		}
		if other.config.getSource() == config.getSource() {
			return sockets, fmt.Errorf("its packets cannot be told from those of the session to %s", other.config.Remote)
		}
		listen = other.receiver.ListenOnSameEndpoint
	}
	sending := udpbatch.Options{TTL: requiredTTL, TrafficClass: packet.NetworkControl, Polled: true}
	receiving := sending
	receiving.Remote, receiving.Filter, receiving.Metadata = config.getSource(), buildFilter(config.Local, discriminator), true
	if sockets.receiver, err = listen(receiving); err != nil {
		return sockets, err
	}
	if sockets.sender = sockets.receiver; config.Remote.Port() != StandardPort {
		return sockets, nil
	}
	sending.Remote, sending.Filter = config.Remote, socketfilter.DropAll
	if sockets.sender, err = udpbatch.ListenOnDynamicPort(config.Local.Addr(), sending); err != nil {
		return sockets, errors.Join(err, sockets.receiver.Close())
	}
	return sockets, nil
}

// SetDevice makes the session ignore the packets that arrive on any other device than the one with
// index (RFC 5881 section 3). Otherwise a host on any link could signal Down with the neighbor's address.
func (s *Session) SetDevice(index int) error {
	filter := append(buildFilter(s.config.Local, s.GetStatus().LocalDiscriminator), socketfilter.Rule{socketfilter.MatchOtherDevice(index)})
	return filter.Attach(s.receiver.GetDescriptor())
}

// buildFilter drops what cannot be a packet of the session, in case another host
// uses the neighbor's address.
func buildFilter(local netip.AddrPort, discriminator uint32) socketfilter.Program {
	isMisdirected := socketfilter.Rule{matchYourDiscriminator(bpf.JumpNotEqual, discriminator), matchYourDiscriminator(bpf.JumpNotEqual, 0)}
	return append(buildEndpointFilter(local), isMisdirected)
}

func matchYourDiscriminator(test bpf.JumpTest, value uint32) socketfilter.Condition {
	return socketfilter.MatchUDPPayload(yourDiscriminatorOffset, 4, test, value)
}

// buildEndpointFilter drops what cannot be a packet of any session of local. It alone checks the TTL.
func buildEndpointFilter(local netip.AddrPort) socketfilter.Program {
	filter := socketfilter.Program{
		{socketfilter.MatchUDPPayload(0, 1, bpf.JumpLessThan, version<<5)},
		{socketfilter.MatchUDPPayload(0, 1, bpf.JumpGreaterOrEqual, (version+1)<<5)},
	}
	if local.Port() == StandardPort {
		filter = append(filter, socketfilter.Rule{socketfilter.MatchTTLBelow(local.Addr(), requiredTTL)})
	}
	return filter
}

func (s sessionSockets) close() {
	// Closing a UDP socket loses no data, so there is no error to act on.
	_ = s.receiver.Close()
	if s.sender != s.receiver {
		_ = s.sender.Close()
	}
}
