package export

import (
	"slices"
	"testing"

	"nsfr/internal/processor/rib/paged"
	"nsfr/internal/testutil"
)

func TestWatermarkAdvancesWhileASetNeverEmpties(t *testing.T) {
	var pool paged.Pool
	defer pool.Close()
	const batchSize, prefixCount = 1000, 3000
	attributeIDs := new(paged.NewArray[uint32](&pool, 0))
	attributeIDs.Grow(prefixCount)
	var dirty dirtySet
	lastSentVersions := make([]uint64, prefixCount)
	const batchCount = 4 * PartCount
	for version := range uint64(batchCount) {
		// Each prefix changes before each batch, and moves to another part.
		dirty.extend(exportPosition{version: version}).AddAllBelow(prefixCount)
		for id := range uint32(prefixCount) {
			*attributeIDs.At(id) = 1 + id*uint32(version+1)%4096
		}
		for _, id := range dirty.appendNextBatch(nil, attributeIDs, exportPosition{version: version + 1}, batchSize) {
			dirty.Remove(id)
			lastSentVersions[id] = version + 1
		}
		if oldest := slices.Min(lastSentVersions); dirty.since.version > oldest {
			t.Fatalf("since is %d, but a prefix was last taken at %d", dirty.since.version, oldest)
		}
	}
	testutil.AssertEqual(t, "since has advanced", dirty.since.version > 0, true)
}
