package redundancy

import (
	"context"
	"net"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/failpoint"
	"nsfr/internal/platform/wait"
)

// The active processor sends an update whenever it has a change and the standby
// has acknowledged the previous update with one of its own.
const frameUpdate fabric.FrameType = 1

// replicaUpdate omits what has not changed. The standby answers a history with its own.
type replicaUpdate struct {
	History    []Switchover `json:"history,omitempty"`
	Checkpoint *Checkpoint  `json:"checkpoint,omitempty"`
	// RequestsCheckpoint asks for the standby's checkpoint in the answer.
	RequestsCheckpoint bool `json:"requests_checkpoint,omitempty"`
}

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

// FetchCheckpoint adopts the other processor's checkpoint, unless this one has a later epoch's.
// It waits for that processor until ctx ends.
func (n *Node) FetchCheckpoint(ctx context.Context) error {
	if err := n.waitUntil(ctx, func() bool { return n.view.Reachable.Contains(n.getOtherProcessor()) }); err != nil {
		return err
	}
	return n.callOtherProcessor(ctx, fabric.ServiceCheckpoint, func(_ context.Context, connection net.Conn) error {
		if err := fabric.WriteJSONFrame(connection, frameUpdate, replicaUpdate{RequestsCheckpoint: true}); err != nil {
			return err
		}
		var reply replicaUpdate
		if err := fabric.ReadJSONFrame(connection, frameUpdate, &reply); err != nil {
			return err
		}
		n.applyReplicaUpdate(reply)
		return nil
	})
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
	historyChangeCount, checkpointCount := n.history.getChangeCount(), uint64(0)
	for update := (replicaUpdate{History: n.history.list()}); ; {
		var reply replicaUpdate
		if err := fabric.WriteJSONFrame(connection, frameUpdate, update); err != nil {
			return err
		}
		if err := fabric.ReadJSONFrame(connection, frameUpdate, &reply); err != nil {
			return err
		}
		if reply.History != nil {
			n.history.merge(reply.History)
		}
		if update.Checkpoint != nil {
			n.update(func() { term.acknowledgedSequence = update.Checkpoint.Sequence })
		}
		update = replicaUpdate{}
		err := n.waitUntil(ctx, func() bool {
			if count := n.history.getChangeCount(); count != historyChangeCount {
				historyChangeCount, update.History = count, n.history.list()
			}
			if term.checkpointCount != checkpointCount {
				checkpointCount, update.Checkpoint = term.checkpointCount, new(n.checkpoint)
			}
			return update.History != nil || update.Checkpoint != nil
		})
		for err == nil && failpoint.IsEnabled("stall-checkpoint") {
			err = wait.Sleep(ctx, maximumRedialDelay)
		}
		if err != nil {
			return err
		}
	}
}

func (n *Node) receiveCheckpoints(connection net.Conn, from fabric.Member) {
	defer n.closeWithOtherProcessor(n.ctx, connection)()
	var err error
	for err == nil {
		var update replicaUpdate
		if err = fabric.ReadJSONFrame(connection, frameUpdate, &update); err == nil {
			err = fabric.WriteJSONFrame(connection, frameUpdate, n.applyReplicaUpdate(update))
		}
	}
	n.logger.Debug("checkpoint connection ended", "peer", from, "error", err)
}

func (n *Node) applyReplicaUpdate(update replicaUpdate) (reply replicaUpdate) {
	if update.History != nil {
		n.history.merge(update.History)
		reply.History = n.history.list()
	}
	n.update(func() {
		if update.Checkpoint != nil && update.Checkpoint.Epoch.Compare(n.checkpoint.Epoch) >= 0 {
			n.checkpoint = *update.Checkpoint
		}
		if update.RequestsCheckpoint && !n.checkpoint.Epoch.IsZero() {
			reply.Checkpoint = new(n.checkpoint)
		}
	})
	return reply
}
