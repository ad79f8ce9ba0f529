package redundancy

import (
	"bufio"
	"context"
	"errors"
	"net"
	"time"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/exitnotify"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

const (
	minimumRedialDelay = 5 * time.Millisecond
	maximumRedialDelay = 200 * time.Millisecond
	linkBufferSize     = 1024
)

// link is the heartbeat connection to one peer.
type link struct {
	connection net.Conn
	close      context.CancelFunc
	sendFrame  func(frame []byte)
	flush      func()
	// notifierID names the exit notifier of the peer, and is 0 if it has none.
	notifierID exitnotify.ID
	// starvedMembers and runningMembers divide the Reachable set of the peer's latest message.
	starvedMembers, runningMembers fabric.MemberSet
}

// send is called under the node's mutex only.
func (l *link) send(message consensus.Message) {
	l.sendFrame(encodeFrame(message, exitnotify.GetID()))
}

// hasRecentInput asks the kernel, because the link's reader may be waiting for a CPU.
func (l *link) hasRecentInput() bool {
	silence, err := fabric.GetReceiveSilence(l.connection)
	return err == nil && silence <= HeartbeatTimers.Interval
}

// startLinks keeps one connection to every other process. The lower member dials.
func (n *Node) startLinks() {
	n.handle(fabric.ServiceRedundancy, n.serveLink)
	for member := n.endpoint.Self() + 1; int(member) < n.endpoint.MemberCount(); member++ {
		n.tasks.Go(func() { n.dialLink(member) })
	}
}

func (n *Node) dialLink(member fabric.Member) {
	var loggedError string
	for delay := time.Duration(0); wait.Sleep(n.ctx, delay) == nil; delay = min(max(2*delay, minimumRedialDelay), maximumRedialDelay) {
		connection, err := n.endpoint.Dial(n.ctx, member, fabric.ServiceRedundancy)
		if err == nil {
			n.serveLink(connection, member)
			delay, loggedError = 0, ""
			continue
		}
		// A peer that is down is routine. One that keeps refusing the hello has
		// another protocol version or other credentials, which needs an operator.
		if _, isDown := errors.AsType[net.Error](err); !isDown && delay == maximumRedialDelay && err.Error() != loggedError {
			loggedError = err.Error()
			n.logger.Error("fabric handshake failed", "peer", member, "error", err)
		}
	}
}

// serveLink reads from connection until it fails, times out or is replaced.
func (n *Node) serveLink(connection net.Conn, member fabric.Member) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	defer closeWithContext(ctx, connection)()
	sendFrame, flush, err := n.startWriter(ctx, connection)
	if err != nil {
		n.logger.Debug("fabric connection closed", "peer", member, "error", err)
		return
	}
	current := &link{connection: connection, close: cancel, sendFrame: sendFrame, flush: flush}
	n.update(func() {
		n.closeLink(member)
		n.links[member] = current
		n.machine.Connect(member)
	})
	if member.IsProcessor() {
		n.tasks.Go(func() { n.watchProcessor(ctx, member) })
	}
	fabric.HandleKeepalives(connection, func() {
		n.update(func() {
			if n.links[member] == current {
				n.machine.NoteInput(member)
			}
		})
	})

	reader, buffer := bufio.NewReaderSize(tcp.WrapRaw(connection), linkBufferSize), make([]byte, frameSize)
	for ctx.Err() == nil {
		message, notifierID, err := readFrame(reader, buffer)
		n.update(func() {
			switch {
			case n.links[member] != current:
			case err != nil:
				n.logger.Debug("fabric connection closed", "peer", member, "error", err)
				n.closeLink(member)
				n.machine.Disconnect(member)
			case message.HasHandedOver:
				n.closeLink(member)
				n.machine.ReportHandover(member)
			default:
				current.notifierID = notifierID
				current.starvedMembers, current.runningMembers = message.Starved, message.Reachable&^message.Starved
				n.starvation[member].recordMessage(message.Stamp.Time, time.Now())
				n.watchExit(member, notifierID)
				n.machine.Receive(member, &message)
			}
		})
	}
}

// closeLink is called under the mutex only.
func (n *Node) closeLink(member fabric.Member) {
	if n.links[member] != nil {
		n.links[member].close()
		n.links[member] = nil
		n.starvation[member].recordClose(time.Now())
	}
}

// watchExit reports the exit of a process before the kernel has freed its memory, released its packet
// sockets and closed its link. It is called under the mutex only.
func (n *Node) watchExit(member fabric.Member, id exitnotify.ID) {
	if id == 0 || id == n.watchedNotifiers[member] {
		return
	}
	n.watchedNotifiers[member] = id
	n.tasks.Go(func() {
		err := exitnotify.Wait(n.ctx, id, func() {
			n.update(func() {
				if n.links[member] == nil || n.links[member].notifierID == id {
					n.closeLink(member)
					n.machine.ReportExit(member)
				}
			})
		})
		n.logger.Debug("exit notifier is no longer watched", "peer", member, "error", err)
	})
}
