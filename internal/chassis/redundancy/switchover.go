package redundancy

import (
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

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/statefile"
)

const (
	historyFileName = "switchovers"
	historyLength   = 64
)

// Switchover resigns in favor of the standby, and returns the standby's epoch
// once it has won it. It refuses, with the reason, unless the standby is ready.
func (n *Node) Switchover(ctx context.Context) (fabric.Epoch, error) {
	var resigned fabric.Epoch
	err := n.runExclusive(ctx, func(point readPoint) error {
		if point.standbyError != nil {
			return refuse(point.standbyError)
		}
		resigned = point.term.Epoch
		n.update(n.machine.Resign)
		return nil
	})
	if err != nil {
		return fabric.Epoch{}, err
	}
	var next fabric.Epoch
	err = n.waitUntil(ctx, func() bool {
		next = n.view.Epoch
		return n.view.ProcessorLive && next != resigned
	})
	switch {
	case err != nil:
		return fabric.Epoch{}, fmt.Errorf("%w: no processor has succeeded epoch %s yet: %w", ErrOutcomeUnknown, resigned, err)
	case next.Holder() == n.endpoint.Self():
		return next, fmt.Errorf("%w: the standby failed to take over, and this processor won epoch %s", ErrOutcomeUnknown, next)
	}
	return next, nil
}

// switchoverHistory is the list of past elections. It is informational, so it is
// saved and replicated asynchronously. It is safe for concurrent use.
type switchoverHistory struct {
	path      string
	logger    *slog.Logger
	saveMutex sync.Mutex

	mutex   sync.Mutex
	entries []Switchover
}

func openSwitchoverHistory(directory string, logger *slog.Logger) (*switchoverHistory, error) {
	history := &switchoverHistory{path: filepath.Join(directory, historyFileName), logger: logger}
	err := history.load()
	if _, mismatch := errors.AsType[*statefile.VersionError](err); mismatch {
		return nil, fmt.Errorf("%s: %w", history.path, err)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring the switchover history", "path", history.path, "error", err)
	}
	return history, nil
}

func (h *switchoverHistory) load() error {
	content, err := os.ReadFile(h.path)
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

// merge adds the elections whose epochs are not in the history yet.
func (h *switchoverHistory) merge(additions []Switchover) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	entries := slices.Concat(h.entries, additions)
	slices.SortStableFunc(entries, func(a, b Switchover) int { return a.Epoch.Compare(b.Epoch) })
	entries = slices.CompactFunc(entries, func(a, b Switchover) bool { return a.Epoch == b.Epoch })
	h.entries = entries[max(0, len(entries)-historyLength):]
}

func (h *switchoverHistory) save() {
	h.saveMutex.Lock()
	defer h.saveMutex.Unlock()
	payload, err := json.Marshal(h.list())
	if err == nil {
		err = statefile.Write(h.path, statefile.Encode(statefile.FormatVersion, payload))
	}
	if err != nil {
		h.logger.Warn("cannot save the switchover history", "error", err)
	}
}
