package redundancy

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/platform/statefile"
)

const (
	voteFileName = "vote"
	// voteSlotSize is one file system block, so a torn write damages one slot.
	voteSlotSize  = 4096
	voteSlotCount = 2
)

// voteFile stores a consensus.Record. The write is on the critical path of a
// takeover, so it overwrites the older of two slots in place.
type voteFile struct {
	path string
	// allocated is set while the file has both slots and one of them is intact.
	allocated bool
	nextSlot  int
}

// openVoteFile returns the highest intact record, or the zero record.
func openVoteFile(directory string, logger *slog.Logger) (*voteFile, consensus.Record, error) {
	file := &voteFile{path: filepath.Join(directory, voteFileName)}
	var highest consensus.Record
	content, err := os.ReadFile(file.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, highest, err
	}
	for index, slot := range slices.Collect(slices.Chunk(content, voteSlotSize)) {
		record, err := decodeVoteSlot(slot)
		if _, mismatch := errors.AsType[*statefile.VersionError](err); mismatch {
			return nil, highest, fmt.Errorf("%s: %w", file.path, err)
		}
		if err != nil {
			logger.Warn("ignoring a slot of the vote file", "path", file.path, "slot", index, "error", err)
		} else if merged := highest.Merge(record); merged != highest {
			highest = merged
			file.allocated, file.nextSlot = len(content) == voteSlotCount*voteSlotSize, (index+1)%voteSlotCount
		}
	}
	return file, highest, nil
}

func decodeVoteSlot(slot []byte) (consensus.Record, error) {
	payload, err := statefile.Decode(slot)
	if err != nil {
		return consensus.Record{}, err
	}
	return consensus.Decode[consensus.Record](payload)
}

// write is not safe for concurrent use.
func (f *voteFile) write(record consensus.Record) error {
	slot := make([]byte, voteSlotSize)
	copy(slot, statefile.Encode(statefile.FirstFormatVersion, consensus.Encode(record)))
	if f.allocated && statefile.Overwrite(f.path, int64(f.nextSlot*voteSlotSize), slot) == nil {
		f.nextSlot = (f.nextSlot + 1) % voteSlotCount
		return nil
	}
	err := statefile.Write(f.path, slices.Repeat(slot, voteSlotCount))
	f.allocated = f.allocated || err == nil
	return err
}

// probe checks that the file could be written. It is safe for concurrent use. A
// missing file is no failure, since write creates it.
func (f *voteFile) probe(flushes bool) error {
	if err := statefile.Probe(f.path, flushes); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
