package redundancy

import (
	"log/slog"
	"path/filepath"
	"testing"

	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/statefile"
)

func TestTornWriteKeepsThePreviousVote(t *testing.T) {
	directory := t.TempDir()
	reopen := func(expectedCounter uint64) *voteFile {
		file, record, err := openVoteFile(directory, ConfigHistory{ID: HistoryID{1}}, slog.New(slog.DiscardHandler))
		if err != nil || record.Epoch.Counter != expectedCounter {
			t.Fatalf("the vote file has epoch %s with error %v, expected counter %d", record.Epoch, err, expectedCounter)
		}
		return file
	}
	for counter := range uint64(4) {
		if err := reopen(counter).write(consensus.Record{Epoch: fabric.Epoch{Counter: counter + 1}}); err != nil {
			t.Fatal(err)
		}
		file := reopen(counter + 1)
		if err := statefile.Overwrite(file.path, int64(file.nextSlot*voteSlotSize+16), []byte("torn")); err != nil {
			t.Fatal(err)
		}
	}
}

func TestStoreTimeChangesOnlyWithTheVersion(t *testing.T) {
	directory, history := t.TempDir(), ConfigHistory{ID: HistoryID{1}}
	writeRecord := func(epoch, versionEpoch uint64) int64 {
		file, _, err := openVoteFile(filepath.Join(directory, DirectoryName), history, slog.New(slog.DiscardHandler))
		if err == nil {
			version := consensus.Version{Epoch: fabric.Epoch{Counter: versionEpoch}}
			err = file.write(consensus.Record{Epoch: fabric.Epoch{Counter: epoch}, Version: version})
		}
		if err != nil {
			t.Fatal(err)
		}
		return ReadStoredVote(directory).StoreTime
	}
	first, sameVersion, nextVersion := writeRecord(1, 1), writeRecord(2, 1), writeRecord(2, 2)
	if first == 0 || sameVersion != first || nextVersion <= first {
		t.Errorf("the store times are %d, %d and %d, expected a change only in the last", first, sameVersion, nextVersion)
	}
}
