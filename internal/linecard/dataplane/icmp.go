package dataplane

import (
	"time"

	"nsfr/internal/platform/monotonic"
	"nsfr/internal/wire/packet"
)

// A card sends each kind of ICMP error at this interval, with a burst of errorBurst (RFC 1812 section 4.3.2.8,
// RFC 4443 section 2.4). The kinds have separate limits, so that a routing loop does not break path MTU discovery.
const (
	errorInterval = time.Millisecond
	errorBurst    = 50
)

// rateLimiter is a token bucket. The zero value is full.
type rateLimiter struct {
	// fullTime is when the bucket will be full again.
	fullTime monotonic.Time
}

// allow takes a token if there is one.
func (l *rateLimiter) allow(now monotonic.Time, interval time.Duration, burst int) bool {
	next := max(l.fullTime, now).Add(interval)
	if next.Sub(now) > interval*time.Duration(burst) {
		return false
	}
	l.fullTime = next
	return true
}

// errorQueue holds the ICMP errors of one call of Forward, which routes them last. The fast path must not recurse.
type errorQueue struct {
	limiters [packet.ErrorKindCount]rateLimiter
	count    int
	sizes    [BatchSize]int
	packets  [BatchSize][packet.MaxErrorSize]byte
}

// add queues an error about cause, from the address of link, unless a rule or a limit forbids it.
func (q *errorQueue) add(kind packet.ErrorKind, cause packet.Packet, link *ethernetLink) {
	source, mtu := link.Addresses[cause.Family()], 0
	if q.count == BatchSize || !source.IsValid() || !cause.MayCauseError() {
		return
	}
	if kind == packet.PacketTooBig {
		mtu = link.MTU
	}
	if q.limiters[kind].allow(monotonic.Now(), errorInterval, errorBurst) {
		q.sizes[q.count] = len(cause.PutError(q.packets[q.count][:], kind, source, mtu))
		q.count++
	}
}
