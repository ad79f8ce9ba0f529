package redundancy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/statefile"
	"nsfr/internal/platform/wait"
)

const (
	historyFileName = "switchovers"
	// historyCopySuffix names the file that is written first, and read if a crash has torn the other.
	historyCopySuffix = ".copy"
	historyLength     = 64
	// historySaveDelay keeps the fsyncs of a save out of the takeover that it records.
	historySaveDelay = 100 * time.Millisecond
)

// switchoverHistory is the list of past elections. It is informational, so it is
// saved and replicated asynchronously. It is safe for concurrent use.
type switchoverHistory struct {
	path    string
	logger  *slog.Logger
	changed wait.Signal

	mutex   sync.Mutex
	entries []Switchover
	// changeCount grows with every change that this processor makes as the winner.
	changeCount uint64
}

func openSwitchoverHistory(directory string, logger *slog.Logger) (*switchoverHistory, error) {
	history := &switchoverHistory{path: filepath.Join(directory, historyFileName), logger: logger, changed: wait.NewSignal()}
	err := history.load(history.path)
	if _, mismatch := errors.AsType[*statefile.VersionError](err); mismatch {
		return nil, fmt.Errorf("%s: %w", history.path, err)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		damagedPath := history.path + ".damaged"
		logger.Warn("ignoring the switchover history", "path", damagedPath, "error", errors.Join(err, os.Rename(history.path, damagedPath)))
		if history.load(history.path+historyCopySuffix) == nil {
			history.changed.Notify()
		}
	}
	return history, nil
}

func (h *switchoverHistory) load(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	payload, err := statefile.Decode(content)
	if err != nil {
		return err
	}
	return json.Unmarshal(payload, &h.entries)
}

func (h *switchoverHistory) list() []Switchover {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.entries)
}

// merge keeps the most recently updated record of each epoch.
func (h *switchoverHistory) merge(additions []Switchover) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	entries := slices.Concat(h.entries, additions)
	slices.SortStableFunc(entries, func(a, b Switchover) int {
		return cmp.Or(a.Epoch.Compare(b.Epoch), cmp.Compare(b.UpdateCount, a.UpdateCount))
	})
	entries = slices.CompactFunc(entries, func(a, b Switchover) bool { return a.Epoch == b.Epoch })
	h.entries = entries[max(0, len(entries)-historyLength):]
	h.changed.Notify()
}

func (h *switchoverHistory) amend(epoch fabric.Epoch, change func(*Switchover)) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.IndexFunc(h.entries, func(entry Switchover) bool { return entry.Epoch == epoch }); index >= 0 {
		change(&h.entries[index])
		h.entries[index].UpdateCount++
		h.changeCount++
		h.changed.Notify()
	}
}

func (h *switchoverHistory) getChangeCount() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.changeCount
}

// saveChanges saves the history after each change, until ctx ends.
func (h *switchoverHistory) saveChanges(ctx context.Context) {
	for {
		select {
		case <-h.changed:
			_ = wait.Sleep(ctx, historySaveDelay) // The end of ctx only shortens the delay.
			h.save()
		case <-ctx.Done():
			if len(h.changed) == 0 {
				return
			}
		}
	}
}

// save renames no file, because an election can occur during any backup.
func (h *switchoverHistory) save() {
	payload, err := json.Marshal(h.list())
	for _, path := range []string{h.path + historyCopySuffix, h.path} {
		if err == nil {
			err = statefile.WriteInPlace(path, statefile.Encode(statefile.FirstFormatVersion, payload))
		}
	}
	if err != nil {
		h.logger.Warn("cannot save the switchover history", "error", err)
	}
}
