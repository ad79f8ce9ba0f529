package record

import (
	"math/bits"

	"nsfr/internal/lab/topology"
)

// Limits on what one dump of all routers adds to a record.
const (
	// maxWholeEntryCount is the number of FIB entries up to which a fleet's tables are kept whole.
	maxWholeEntryCount = 4_000_000
	// sampledEntryCount is the number of FIB entries kept of a larger fleet.
	sampledEntryCount = 500_000
	// sampledDigestCount is the number of attribute digests kept of all neighbors.
	sampledDigestCount = 1_000_000
	maxDigestStride    = 4096
	// sampledNeighborCount is the number of neighbors of each router whose tables a larger fleet keeps.
	sampledNeighborCount = 2
)

// Sampling says which prefixes a record covers. Both strides are powers of two.
type Sampling struct {
	// Stride is the distance between the prefix indexes of a dump, and of route
	// events. It is 1 for a single router and for small fleets.
	Stride uint32
	// DigestStride is the value for emulator.Config.DigestStride.
	DigestStride int
}

// ChooseSampling returns the sampling for a topology whose universe has prefixCount prefixes.
func ChooseSampling(network *topology.Topology, prefixCount int) Sampling {
	stride := 1
	if entryCount := len(network.Routers) * prefixCount; len(network.Routers) > 1 && entryCount > maxWholeEntryCount {
		stride = getStride(entryCount, sampledEntryCount)
	}
	digestStride := min(getStride(len(network.Neighbors)*prefixCount, sampledDigestCount), maxDigestStride)
	return Sampling{Stride: uint32(stride), DigestStride: max(stride, digestStride)}
}

// getStride returns the smallest power of two that reduces count to at most limit.
func getStride(count, limit int) int {
	return 1 << bits.Len(uint(max(count-1, 0)/limit))
}

// GetDigestOffset returns the value for emulator.Config.DigestOffset. Successive
// neighbors take the possible samples in turn, from one that seed selects.
func (s Sampling) GetDigestOffset(neighbor *topology.Neighbor, seed uint64) int {
	return int((seed+uint64(neighbor.Index))%uint64(s.DigestStride/int(s.Stride))) * int(s.Stride)
}
