package processor

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"net/netip"
	"time"

	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

const checkpointInterval = time.Second

// checkpoint carries the identity and counters of the sessions to the standby.
// It may be arbitrarily old, so no routing decision depends on it.
type checkpoint map[netip.Addr]checkpointEntry

// checkpointEntry describes one session, or under routerKey the whole router.
type checkpointEntry struct {
	session.Checkpoint
	PathCounts [route.FamilyCount]int `json:"path_counts,omitzero"`
	TableBytes int                    `json:"table_bytes,omitempty"`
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
		current := checkpoint{routerKey: {TableBytes: a.rib.GetTableBytes()}}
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
		if data, err := json.Marshal(current); err != nil {
			a.logger.Error("cannot encode the session checkpoint", "error", err)
		} else if !bytes.Equal(data, published) {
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

// readCheckpoint returns the last checkpoint that this processor has, or nil.
func readCheckpoint(node *redundancy.Node, logger *slog.Logger) checkpoint {
	stored, found := node.GetCheckpoint()
	if !found {
		return nil
	}
	var sessions checkpoint
	if err := json.Unmarshal(stored.Data, &sessions); err != nil {
		logger.Warn("cannot decode the session checkpoint, counters restart at zero", "error", err)
		return nil
	}
	return sessions
}
