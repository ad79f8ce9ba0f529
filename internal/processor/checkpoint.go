package processor

import (
	"bytes"
	"context"
	"log/slog"
	"net/netip"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/binarycodec"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

const (
	checkpointInterval     = time.Second
	checkpointFetchTimeout = time.Second
)

// checkpoint carries the identity and counters of the sessions to the standby.
// It may be arbitrarily old, so no route is taken from it.
type checkpoint map[netip.Addr]checkpointEntry

// checkpointEntry describes one session, or under routerKey the whole router.
type checkpointEntry struct {
	session.Checkpoint
	PathCounts [route.FamilyCount]int `json:"path_counts,omitzero"`
	TableBytes int                    `json:"table_bytes,omitempty"`
	// PortHistories replaces fib.Directory.Histories if no card has kept a FIB. An outdated
	// one keeps a port down only until its BFD is Up.
	PortHistories map[string]fib.PortHistory `json:"port_histories,omitempty"`
}

// routerKey is the address of no neighbor.
var routerKey netip.Addr

// publishCheckpoints runs until the epoch ends. A checkpoint's sequence is the
// number of UPDATEs received, so the standby's lag is counted in UPDATEs.
func (a *active) publishCheckpoints() {
	ticker := time.NewTicker(checkpointInterval)
	defer ticker.Stop()
	var published []byte
	var previous checkpoint
	var sequence uint64
	for {
		current := checkpoint{routerKey: {TableBytes: a.rib.GetTableBytes(), PortHistories: getPortHistories(a.programmer.GetDirectory())}}
		for address, neighbor := range a.getNeighbors() {
			entry := checkpointEntry{Checkpoint: neighbor.peer.GetStatus().Checkpoint}
			for family, counters := range neighbor.routes.GetCounters().Families {
				entry.PathCounts[family] = counters.Received
			}
			current[address] = entry
			updateCount := current[address].Received.UpdateCount
			sequence += updateCount - min(updateCount, previous[address].Received.UpdateCount)
		}
		previous = current
		if data := binarycodec.Append(make([]byte, 0, len(published)), current); !bytes.Equal(data, published) {
			a.node.PublishCheckpoint(a.epoch, sequence, data)
			published = data
		}
		select {
		case <-ticker.C:
		case <-a.ctx.Done():
			return
		}
	}
}

// getPortHistories omits ReturnTime, whose encoding is relative to a time that a checkpoint lacks.
func getPortHistories(directory fib.Directory) map[string]fib.PortHistory {
	histories := make(map[string]fib.PortHistory, len(directory.Histories))
	for id, history := range directory.Histories {
		for family := range history {
			history[family].ReturnTime = fib.Deadline{}
		}
		histories[directory.Ports[id]] = history
	}
	return histories
}

// findLostHistories returns the checkpoint's PortHistories if no card has kept a directory.
// A processor that has restarted with the cards asks the other one.
func (a *active) findLostHistories(inherited inheritance) map[string]fib.PortHistory {
	if len(inherited.snapshot.Directory.Ports) > 0 {
		return nil
	}
	if inherited.checkpoint == nil && a.epoch.Counter > 1 {
		ctx, cancel := context.WithTimeout(a.ctx, checkpointFetchTimeout)
		defer cancel()
		if err := a.node.FetchCheckpoint(ctx); err != nil {
			a.logger.Debug("cannot fetch the other processor's checkpoint", "error", err)
		}
	}
	return readCheckpoint(a.node, a.logger)[routerKey].PortHistories
}

// readCheckpoint returns the last checkpoint that this processor has, or nil.
func readCheckpoint(node *redundancy.Node, logger *slog.Logger) checkpoint {
	stored, found := node.GetCheckpoint()
	if !found {
		return nil
	}
	sessions, err := binarycodec.Decode[checkpoint](stored.Data)
	if err != nil {
		logger.Warn("cannot decode the session checkpoint, counters restart at zero", "error", err)
		return nil
	}
	return sessions
}
