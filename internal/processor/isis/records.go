package isis

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	wire "nsfr/internal/wire/isis"
	"nsfr/internal/wire/route"
)

// The key of a record is its kind, a slash and a name.
const (
	kindLSP       = "lsp"       // The name is the ID, and the value the PDU.
	kindAdjacency = "adjacency" // The name is the port ID, and the value JSON.
	kindOverload  = "overload"  // The name is the reason, which is also the value.
)

// Record is one element of the state that survives the processor. It replaces the record with the same Key.
type Record struct {
	Key string
	// Value is empty to delete the record.
	Value []byte
	// Deadline may be zero. The store keeps it on its own clock, and does not act on it.
	Deadline time.Time
}

// store tracks the records between their creation and their confirmation.
type store struct {
	records []Record
	// batchCount is the number of batches that have left the instance.
	batchCount uint64
	// unconfirmed holds versions in the order of their batches.
	unconfirmed []unconfirmedVersion
}

type unconfirmedVersion struct {
	version
	batch uint64
}

func formatLSPKey(id wire.LSPID) string { return kindLSP + "/" + strconv.FormatUint(uint64(id), 16) }

func (s *store) put(record Record) { s.records = append(s.records, record) }

func (s *store) putVersion(newest version) {
	s.put(Record{Key: formatLSPKey(newest.ID), Value: newest.Data, Deadline: newest.deadline})
	s.unconfirmed = append(s.unconfirmed, unconfirmedVersion{version: newest, batch: s.batchCount + 1})
}

func (s *store) putAdjacency(port route.PortID, adjacency wire.Adjacency) {
	record := Record{Key: kindAdjacency + "/" + strconv.Itoa(int(port))}
	if adjacency.State == wire.Up {
		record.Value, _ = json.Marshal(adjacency) // The type has no value that JSON cannot represent.
	}
	s.put(record)
}

func (s *store) takeBatch() (records []Record, batch uint64) {
	if len(s.records) > 0 {
		s.batchCount++
	}
	records, s.records = s.records, nil
	return records, s.batchCount
}

// ConfirmStored reports that the records of all batches up to batch are stored.
func (i *Instance) ConfirmStored(batch uint64) {
	count := 0
	for ; count < len(i.store.unconfirmed) && i.store.unconfirmed[count].batch <= batch; count++ {
		confirmed := i.store.unconfirmed[count].version
		stored := i.database.entries[confirmed.ID]
		if stored == nil {
			continue
		}
		stored.confirmed = confirmed
		if stored.isLocal && stored.isConfirmed() {
			i.flood(stored.ID)
		}
	}
	i.store.unconfirmed = slices.Delete(i.store.unconfirmed, 0, count)
}

// restoreRecord deletes a record that it cannot use.
func (i *Instance) restoreRecord(record Record, now time.Time) (err error) {
	kind, name, _ := strings.Cut(record.Key, "/")
	switch kind {
	case kindLSP:
		err = i.restoreLSP(record, now)
	case kindAdjacency:
		err = i.restoreAdjacency(name, record.Value)
	case kindOverload:
		err = i.restoreOverload(name, record.Deadline)
	default:
		err = errors.New("unknown kind")
	}
	if err != nil {
		i.store.put(Record{Key: record.Key})
		return fmt.Errorf("IS-IS record %q: %w", record.Key, err)
	}
	return nil
}

func (i *Instance) restoreLSP(record Record, now time.Time) error {
	pdu, err := wire.Decode(record.Value, "") // The predecessor has verified it, perhaps under an earlier key.
	if err != nil {
		return err
	}
	lsp, isLSP := pdu.(*wire.LSP)
	if !isLSP {
		return fmt.Errorf("PDU type %d, expected an LSP", wire.GetType(record.Value))
	}
	if record.Deadline.IsZero() {
		record.Deadline = now
	}
	stored := i.database.put(version{LSP: lsp, deadline: record.Deadline})
	stored.confirmed = stored.version
	return nil
}

func (i *Instance) restoreAdjacency(name string, value []byte) error {
	var adjacency wire.Adjacency
	port, err := strconv.ParseUint(name, 10, 16)
	err = errors.Join(err, json.Unmarshal(value, &adjacency))
	if err != nil {
		return err
	}
	if current := i.findCircuit(route.PortID(port)); current != nil {
		current.setAdjacency(adjacency)
	} else {
		i.store.putAdjacency(route.PortID(port), wire.Adjacency{})
	}
	return nil
}
