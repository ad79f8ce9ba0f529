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
	"net/netip"
	"time"

	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/route"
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

// Behavior is defined in package workload, so that file formats can embed it.
type Behavior = workload.Behavior
