package fib

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Record is state that a processor keeps on the cards for its successor, such as an LSP. A replica
// interprets only the records of next hops, and does not act on Deadline.
type Record struct {
	// Key has at most 255 bytes.
	Key string
	// Value is immutable. An empty one deletes the record.
	Value    []byte
	Deadline time.Time
}

// Records is a sequence of encoded records. Each is the sizes of its key (1 byte) and value (4), the nanoseconds
// that remain until its deadline or 0 (8), the key and the value. Numbers are big-endian.
type Records []byte

const recordHeaderSize = 1 + 4 + 8

// EncodeRecords returns the sequence of records. It should be applied soon, because its deadlines are relative.
func EncodeRecords(records []Record) (encoded Records) {
	now, size := time.Now(), 0
	for _, record := range records {
		size += recordHeaderSize + len(record.Key) + len(record.Value)
	}
	encoded = slices.Grow(encoded, size)
	for _, record := range records {
		encoded = encoded.appendRecord(record, now)
	}
	return encoded
}

func (r Records) appendRecord(record Record, now time.Time) Records {
	var remaining time.Duration
	if !record.Deadline.IsZero() {
		remaining = record.Deadline.Sub(now) | 1
	}
	r = binary.BigEndian.AppendUint32(append(r, byte(len(record.Key))), uint32(len(record.Value)))
	r = binary.BigEndian.AppendUint64(r, uint64(remaining))
	return append(append(r, record.Key...), record.Value...)
}

// decode returns records that do not refer to r.
func (r Records) decode() (records []Record, err error) {
	const typicalSize = 64
	records = make([]Record, 0, len(r)/typicalSize)
	for now := time.Now(); len(r) > 0; {
		if len(r) < recordHeaderSize {
			return nil, fmt.Errorf("record has %d bytes, expected at least %d", len(r), recordHeaderSize)
		}
		keyEnd := recordHeaderSize + int(r[0])
		end := keyEnd + int(binary.BigEndian.Uint32(r[1:]))
		if len(r) < end {
			return nil, fmt.Errorf("record has %d bytes, expected %d", len(r), end)
		}
		record := Record{Key: string(r[recordHeaderSize:keyEnd]), Value: bytes.Clone(r[keyEnd:end])}
		if remaining := time.Duration(binary.BigEndian.Uint64(r[5:])); remaining != 0 {
			record.Deadline = now.Add(remaining)
		}
		records, r = append(records, record), r[end:]
	}
	return records, nil
}

// recordSet holds the records of a replica. Its digest covers keys and values, and is 0 without records.
type recordSet struct {
	byKey  map[string]Record
	digest uint64
}

func hashRecord(record Record) uint64 {
	hash := sha256.Sum256(Records(make([]byte, 0, 256)).appendRecord(Record{Key: record.Key, Value: record.Value}, time.Time{}))
	return binary.BigEndian.Uint64(hash[:])
}

func (s *recordSet) put(record Record) {
	if previous, isPresent := s.byKey[record.Key]; isPresent {
		s.digest -= hashRecord(previous)
		delete(s.byKey, record.Key)
	}
	if len(record.Value) > 0 {
		s.digest += hashRecord(record)
		s.byKey[record.Key] = record
	}
}

// applyRecords requires mutex.
func (r *Replica) applyRecords(encoded Records) error {
	records, err := encoded.decode()
	if err != nil {
		return err
	}
	nextHops, err := r.nextHops.applyRecords(records)
	if err != nil {
		return err
	}
	for _, record := range records {
		r.records.put(record)
	}
	r.publishNextHops(nextHops)
	return nil
}

// adoptRecords replaces the records with those of snapshot, unless they are equal. It does
// not publish the next hops, so that they can go with a new table. The caller holds mutex.
func (r *Replica) adoptRecords(snapshot *Snapshot) error {
	if snapshot.RecordDigest == r.records.digest {
		return nil
	}
	records, err := snapshot.Records.decode()
	if err != nil {
		return err
	}
	nextHops, err := (*nextHopTable)(nil).applyRecords(records)
	if err != nil {
		return err
	}
	if len(records) == 0 && snapshot.RecordDigest != 0 {
		return fmt.Errorf("the snapshot omits the records with digest %x, and this replica has %x", snapshot.RecordDigest, r.records.digest)
	}
	// A takeover waits for this, so it takes the sender's digest instead of computing it again.
	adopted := recordSet{byKey: make(map[string]Record, len(records)), digest: snapshot.RecordDigest}
	for _, record := range records {
		adopted.byKey[record.Key] = record
	}
	r.records = adopted
	r.setNextHops(nextHops)
	return nil
}

// AdoptRecords replaces the records with those of snapshot, which may omit them if this replica has its RecordDigest.
func (r *Replica) AdoptRecords(snapshot Snapshot) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.adoptRecords(&snapshot)
	r.publishNextHops(r.nextHops)
	return err
}

// AddRecords sets the RecordDigest of snapshot, and its Records unless the receiver has them, as receiverDigest shows.
func (r *Replica) AddRecords(snapshot *Snapshot, receiverDigest uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.addRecords(snapshot, receiverDigest)
}

func (r *Replica) addRecords(snapshot *Snapshot, receiverDigest uint64) {
	snapshot.RecordDigest, snapshot.nextHops = r.records.digest, r.nextHops
	if receiverDigest != r.records.digest {
		snapshot.Records = EncodeRecords(slices.AppendSeq(make([]Record, 0, len(r.records.byKey)), maps.Values(r.records.byKey)))
	}
}

// ListRecords returns the records whose keys start with keyPrefix, in no order.
func (r *Replica) ListRecords(keyPrefix string) (records []Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for key, record := range r.records.byKey {
		if strings.HasPrefix(key, keyPrefix) {
			records = append(records, record)
		}
	}
	return records
}
