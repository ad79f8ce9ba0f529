package kernelnet

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"slices"

	"nsfr/internal/platform/atomicfile"
)

// record holds what a manager has configured, by device name. The kernel does not tell that from an
// operator's own settings. If it is lost, the addresses of an interface that a commit removed during the
// card's absence stay on their device.
type record map[string]recordedDevice

type recordedDevice struct {
	// Index is that of the device which the manager has set up, and MTU the one that it has given it.
	Index     int            `json:"index"`
	MTU       int            `json:"mtu"`
	Addresses []netip.Prefix `json:"addresses"`
}

func loadRecord(path string, logger *slog.Logger) record {
	var loaded record
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &loaded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("cannot read which interfaces the card has configured", "path", path, "error", err)
	}
	if err != nil || loaded == nil {
		return record{}
	}
	return loaded
}

func (r record) clone() record {
	cloned := maps.Clone(r)
	for name, device := range cloned {
		device.Addresses = slices.Clone(device.Addresses)
		cloned[name] = device
	}
	return cloned
}

// write replaces the file at path.
func (r record) write(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text)
}

// saveRecords writes each record from m.unsaved, so that a slow disk delays no carrier change. It ends with that channel.
func (m *Manager) saveRecords() {
	for current := range m.unsaved {
		if err := current.write(m.options.RecordPath); err != nil {
			m.options.Logger.Warn("cannot save which interfaces the card has configured", "path", m.options.RecordPath, "error", err)
		}
	}
}

// queueRecord replaces the record that waits for saveRecords.
func (m *Manager) queueRecord() {
	select {
	case <-m.unsaved:
	default:
	}
	m.unsaved <- m.record.clone()
}
