package fabric

import (
	"context"
	"net"

	"nsfr/internal/platform/tcp"
)

type spareKey struct {
	member  Member
	service Service
}

// DialSpares connects to service on each card that responds, and keeps the
// connections for TakeSpare in place of earlier ones.
func (e *Endpoint) DialSpares(ctx context.Context, service Service) {
	for slot := range e.MemberCount() - ProcessorCount {
		key := spareKey{CardMember(slot), service}
		connection, _ := e.Dial(ctx, key.member, service) // The user of a missing spare dials by itself.
		if previous := e.swapSpare(key, connection); previous != nil {
			_ = tcp.Unwrap(previous).Close()
		}
	}
}

// TakeSpare returns nil, or an unused connection that saves the caller a handshake.
// It may have failed since DialSpares.
func (e *Endpoint) TakeSpare(to Member, service Service) net.Conn {
	return e.swapSpare(spareKey{to, service}, nil)
}

func (e *Endpoint) swapSpare(key spareKey, next net.Conn) (previous net.Conn) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	previous, e.spares[key] = e.spares[key], next
	return previous
}
