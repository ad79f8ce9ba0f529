package record

import (
	"fmt"
	"io"
	"net/netip"

	"nsfr/internal/api"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/mrt"
)

// One dump reads about maxReadPathCount paths of a router, from 1 to maxReadSessionCount sessions.
const (
	maxReadPathCount    = 1_000_000
	maxReadSessionCount = 64
)

// AddAdjRIBsIn adds the path counts of all sessions, and the paths of as many as the
// limits allow. Successive dumps take the sessions in turn. openPaths returns the
// MRT dump of one neighbor.
func (b *DumpBuilder) AddAdjRIBsIn(sessions []api.Neighbor, openPaths func(neighbor netip.Addr) (io.ReadCloser, error)) error {
	tables := make([]AdjRIBIn, len(sessions))
	for index, session := range sessions {
		tables[index].Port = b.router.GetSessionName(session.Port, session.Address)
		for _, family := range session.Families {
			tables[index].PathCounts[family.Family] = family.ReceivedCount
		}
	}
	count := min(max(maxReadPathCount/max(b.recorder.universe.Len(), 1), 1), maxReadSessionCount, len(sessions))
	for turn := b.number * count; turn < (b.number+1)*count; turn++ {
		index := (turn + b.router.Index) % len(sessions)
		reader, err := openPaths(sessions[index].Address)
		if err == nil {
			tables[index].Digests, err = b.readPaths(reader)
		}
		if err != nil {
			return fmt.Errorf("paths of %s/%s: %w", b.router.Name, tables[index].Port, err)
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.dump.AdjRIBsIn = tables
	return nil
}

// readPaths closes reader.
func (b *DumpBuilder) readPaths(reader io.ReadCloser) ([]workload.Digest, error) {
	defer reader.Close()
	digests := make([]workload.Digest, b.sampleSize)
	_, err := mrt.Read(reader, func(entry *mrt.Entry) error {
		if index, found := b.recorder.universe.FindIndex(entry.Prefix); found && index%b.dump.Stride == b.dump.Offset {
			digests[index/b.dump.Stride] = GetPathDigest(workload.DigestReceived(entry.Attributes))
		}
		return nil
	})
	return digests, err
}
