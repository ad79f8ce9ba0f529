package redundancy

import (
	"context"
	"net"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
)

// The active processor sends the switchover history, then its latest checkpoint
// whenever the standby has acknowledged the previous one.
const (
	frameHistory fabric.FrameType = iota + 1
	frameCheckpoint
	frameAcknowledgement
)

// PublishCheckpoint replaces the checkpoint of epoch, unless that epoch has
// ended. It does not block, and takes ownership of data.
func (n *Node) PublishCheckpoint(epoch fabric.Epoch, sequence uint64, data []byte) {
	n.update(func() {
		if n.term != nil && n.term.Epoch == epoch {
			n.checkpoint = Checkpoint{Epoch: epoch, Sequence: sequence, Data: data}
			n.term.checkpointCount++
		}
	})
}

// GetCheckpoint returns the latest checkpoint that this process has received or
// published, if any. It may be arbitrarily old. Its data must not be modified.
func (n *Node) GetCheckpoint() (Checkpoint, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.checkpoint, !n.checkpoint.Epoch.IsZero()
}

func (n *Node) replicateCheckpoints(term *activeTerm) {
	for n.waitUntil(term.ctx, func() bool { return n.view.Reachable.Contains(n.getOtherProcessor()) }) == nil {
		err := n.callOtherProcessor(term.ctx, fabric.ServiceCheckpoint, func(ctx context.Context, connection net.Conn) error {
			return n.sendCheckpoints(ctx, term, connection)
		})
		n.logger.Debug("checkpoint connection ended", "error", err)
		n.update(func() { term.acknowledgedSequence = 0 })
		if wait.Sleep(term.ctx, maximumRedialDelay) != nil {
			return
		}
	}
}

func (n *Node) sendCheckpoints(ctx context.Context, term *activeTerm, connection net.Conn) error {
	if err := sendAcknowledged(connection, frameHistory, n.history.list()); err != nil {
		return err
	}
	for sentCount := uint64(0); ; {
		var checkpoint Checkpoint
		var count uint64
		err := n.waitUntil(ctx, func() bool {
			checkpoint, count = n.checkpoint, term.checkpointCount
			return count != sentCount
		})
		if err != nil {
			return err
		}
		for failpoint.IsEnabled("stall-checkpoint") {
			if wait.Sleep(ctx, maximumRedialDelay) != nil {
				return context.Cause(ctx)
			}
		}
		if err := sendAcknowledged(connection, frameCheckpoint, checkpoint); err != nil {
			return err
		}
		sentCount = count
		n.update(func() { term.acknowledgedSequence = checkpoint.Sequence })
	}
}

func (n *Node) receiveCheckpoints(connection net.Conn, from fabric.Member) {
	defer n.closeWithOtherProcessor(n.ctx, connection)()
	var history []Switchover
	err := receiveAcknowledged(connection, frameHistory, &history)
	if err == nil {
		n.history.merge(history)
		n.tasks.Go(n.history.save)
	}
	for err == nil {
		var checkpoint Checkpoint
		err = receiveAcknowledged(connection, frameCheckpoint, &checkpoint)
		n.update(func() {
			if err == nil && checkpoint.Epoch.Compare(n.checkpoint.Epoch) >= 0 {
				n.checkpoint = checkpoint
			}
		})
	}
	n.logger.Debug("checkpoint connection ended", "peer", from, "error", err)
}

func sendAcknowledged(connection net.Conn, frameType fabric.FrameType, value any) error {
	if err := fabric.WriteJSONFrame(connection, frameType, value); err != nil {
		return err
	}
	return fabric.ReadJSONFrame(connection, frameAcknowledgement, &struct{}{})
}

func receiveAcknowledged(connection net.Conn, frameType fabric.FrameType, value any) error {
	if err := fabric.ReadJSONFrame(connection, frameType, value); err != nil {
		return err
	}
	return fabric.WriteJSONFrame(connection, frameAcknowledgement, struct{}{})
}
