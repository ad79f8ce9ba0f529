package redundancy

import (
	"log/slog"
	"os"
	"testing"

	"nsfr/internal/chassis/fabric"
)

func TestTornSwitchoverHistoryIsReadFromItsCopy(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	history, _ := openSwitchoverHistory(directory, logger)
	history.merge([]Switchover{{Epoch: fabric.Epoch{Counter: 1}}})
	history.save()
	before, _ := os.Stat(history.path)
	history.merge([]Switchover{{Epoch: fabric.Epoch{Counter: 2}}})
	history.save()
	if after, _ := os.Stat(history.path); !os.SameFile(before, after) {
		t.Errorf("the second save has replaced %s", history.path)
	}
	if err := os.Truncate(history.path, before.Size()); err != nil {
		t.Fatal(err)
	}
	reopened, err := openSwitchoverHistory(directory, logger)
	if err != nil || len(reopened.list()) != 2 {
		t.Errorf("the reopened history is %+v with error %v, expected 2 elections", reopened, err)
	}
}
