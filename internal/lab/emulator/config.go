// Package emulator implements the BGP speakers that stand for a router's
// neighbors in a lab. They use real sockets and share no session or table code
// with the router.
//
// A Speaker announces one workload.Feed with the changes that a Churner applies
// to it. It is a graceful-restart helper (RFC 4724, RFC 8538) and can restart
// itself. It holds received routes as bitsets over the workload's prefix
// indexes, with a digest of their attributes, and logs what it sent and
// received for the checker.
//
// A speaker has one goroutine that accepts, optionally one that dials, and a
// reader and a writer for each connection. They hold a buffer only while they
// have data. The Adj-RIB-Out has its own mutex, so that reading does not wait
// for encoding. It may be locked while Speaker.mutex is held, never the reverse.
package emulator

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"net/netip"
	"syscall"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/route"
)

const (
	defaultHoldTime             = 90 * time.Second
	defaultRestartTime          = 120 * time.Second
	defaultConnectRetryInterval = 2 * time.Second
)

// Config describes one speaker.
type Config struct {
	// Feed also gives the speaker's AS and whether the session is internal.
	Feed     *workload.Feed
	RouterID netip.Addr
	// PeerAS is the AS that the router must have.
	PeerAS uint32
	// NextHops are the speaker's link addresses. It offers the families whose
	// address is valid.
	NextHops [route.FamilyCount]netip.Addr
	// PeerNextHops, where valid, are the next hops expected in received routes.
	// Any other counts in Status.WrongNextHopCount.
	PeerNextHops [route.FamilyCount]netip.Addr
	// Local is the endpoint on which the speaker listens.
	Local netip.AddrPort
	// Remote, if valid, is dialed while there is no connection. Without it the
	// speaker is passive.
	Remote netip.AddrPort
	// RefusesInbound makes the speaker close the connections that the router opens. It needs Remote.
	RefusesInbound bool
	// Password is the TCP MD5 key (RFC 2385) for PeerAddress, which defaults to the address of Remote.
	Password    string
	PeerAddress netip.Addr
	// TTLSecurity drops segments with a TTL below 255 (RFC 5082). The speaker always sends with that TTL.
	TTLSecurity bool
	// ReceiveBufferSize, unless 0, replaces the kernel's tuning, which buffers seconds of UPDATEs for a busy speaker.
	ReceiveBufferSize int
	// ConnectRetryInterval defaults to 2 s.
	ConnectRetryInterval time.Duration
	// HoldTime defaults to 90 s.
	HoldTime time.Duration
	// RestartTime is the speaker's own Restart Time and defaults to 120 s.
	// Received routes are retained for the Restart Time of the router's OPEN.
	RestartTime time.Duration
	// DigestStride is a power of two. The speaker stores the attribute digest
	// (2 bytes) of each prefix whose index is DigestOffset modulo it. The default is 1.
	DigestStride int
	// DigestOffset is below DigestStride and a multiple of RouteEventStride.
	DigestOffset int
	// RouteEventStride selects the prefixes whose route events are logged: those whose index is a multiple of it.
	RouteEventStride int
	// UpdateCache, if not nil, is shared with speakers that get the same routes. It needs PeerNextHops.
	UpdateCache *UpdateCache
	Behavior    workload.Behavior
}

// complete fills in the defaults and validates the config.
func (c *Config) complete() error {
	c.HoldTime = cmp.Or(c.HoldTime, defaultHoldTime)
	c.RestartTime = cmp.Or(c.RestartTime, defaultRestartTime)
	c.ConnectRetryInterval = cmp.Or(c.ConnectRetryInterval, defaultConnectRetryInterval)
	c.DigestStride = cmp.Or(c.DigestStride, 1)
	c.PeerAddress = cmp.Or(c.PeerAddress, c.Remote.Addr())
	switch {
	case bits.OnesCount(uint(c.DigestStride)) != 1:
		return fmt.Errorf("digest stride %d is not a power of two", c.DigestStride)
	case c.DigestOffset < 0 || c.DigestOffset >= c.DigestStride || c.DigestOffset%max(c.RouteEventStride, 1) != 0:
		return fmt.Errorf("digest offset %d is no multiple of the route event stride %d below the digest stride %d", c.DigestOffset, c.RouteEventStride, c.DigestStride)
	case c.Password != "" && !c.PeerAddress.IsValid():
		return errors.New("a password needs the router's address")
	case c.RefusesInbound && !c.Remote.IsValid():
		return errors.New("a speaker that refuses inbound connections needs a remote endpoint")
	}
	return nil
}

// configureSocket is the Control function of the listener and the dialer.
func (c *Config) configureSocket(network, address string, raw syscall.RawConn) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) {
		if err = tcp.SetTTLSecurity(int(descriptor), c.Local.Addr(), c.TTLSecurity); err == nil && c.Password != "" {
			err = tcp.SetPassword(int(descriptor), c.PeerAddress, c.Password)
		}
		if err == nil && c.ReceiveBufferSize > 0 {
			err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, c.ReceiveBufferSize)
		}
	})
	return errors.Join(err, controlErr, tcp.SelectForLoopback(network, address, raw))
}

// Behavior is defined in package workload, so that file formats can embed it.
type Behavior = workload.Behavior
