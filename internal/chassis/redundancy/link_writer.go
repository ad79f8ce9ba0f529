package redundancy

import (
	"context"
	"net"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/heartbeat"
	"nsfr/internal/platform/tcp"
)

// HeartbeatTimers configure Options.HeartbeatSender. A repeated message keeps a
// connection open, but is as old as its original in every quorum.
var HeartbeatTimers = heartbeat.Timers{
	Interval: 2*consensus.HeartbeatInterval + 100*time.Millisecond, MaxAge: 5 * time.Second, MaxCPUTime: time.Second,
}

const flushTimeout = 10 * time.Millisecond

// startWriter writes to connection until ctx is done. send never blocks: a frame
// may replace an unsent predecessor. flush waits up to flushTimeout for the last write.
// Both are called under the node's mutex only.
func (n *Node) startWriter(ctx context.Context, connection net.Conn) (send func(frame []byte), flush func(), err error) {
	noteWrite := func() {}
	if socket, isTCP := tcp.Unwrap(connection).(*net.TCPConn); isTCP && n.options.HeartbeatSender != nil {
		stream, err := n.options.HeartbeatSender.Open(socket)
		if err != nil {
			return nil, nil, err
		}
		n.tasks.Go(func() {
			<-ctx.Done()
			n.update(func() { stream.Close() }) // No send is in progress, and none follows.
		})
		if socket == connection {
			return stream.Send, func() {}, nil
		}
		// A TLS record cannot be sent twice.
		noteWrite = func() { stream.SetRepetition([]byte{fabric.KeepaliveByte}) }
		noteWrite()
	}
	mailbox := make(chan []byte, 1)
	n.tasks.Go(func() { writeFrames(ctx, connection, mailbox, noteWrite) })
	flush = func() {
		timeout := time.After(flushTimeout)
		for range 2 { // The second fits once the writer has taken the first.
			select {
			case mailbox <- nil:
			case <-timeout:
				return
			}
		}
	}
	return func(frame []byte) {
		select {
		case <-mailbox:
		default:
		}
		mailbox <- frame
	}, flush, nil
}

// writeFrames leaves the report of a broken connection to the reader.
func writeFrames(ctx context.Context, connection net.Conn, mailbox <-chan []byte, noteWrite func()) {
	for {
		select {
		case frame := <-mailbox:
			if _, err := connection.Write(frame); err != nil {
				return
			}
			noteWrite()
		case <-ctx.Done():
			return
		}
	}
}
