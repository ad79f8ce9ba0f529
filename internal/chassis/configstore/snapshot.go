// Package configstore holds config revisions on a processor's disk and copies
// them between the processors.
//
// A Snapshot is the whole config state after one commit: the history, with the
// request IDs that make retries idempotent, and any pending confirmation.
// Snapshots and config texts are immutable and named by their SHA-256 hash.
// Storing one therefore commits nothing: package consensus decides which
// SnapshotID is current. Config text is opaque here.
package configstore

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"nsfr/internal/platform/statefile"
)

const (
	// MaximumTextSize bounds the text of one config.
	MaximumTextSize = 64 << 20
	// HistoryLength is the number of revisions whose request IDs are remembered.
	HistoryLength = 1000
	// The texts of the latest revisions are retained up to both of these limits.
	retainedTextCount = 50
	retainedTextSize  = 256 << 20
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// String returns the digest in hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash has %d digits, expected %d", len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// SnapshotID names a Snapshot. The zero value names none.
type SnapshotID struct {
	Revision uint64 `json:"revision"`
	Hash     Hash   `json:"hash"`
}

// IsZero reports whether id names no snapshot.
func (id SnapshotID) IsZero() bool { return id.Revision == 0 }

// Entry describes one revision.
type Entry struct {
	Revision  uint64 `json:"revision"`
	RequestID string `json:"request_id,omitempty"`
	Comment   string `json:"comment,omitempty"`
	// Time is zero for revision 1, which both processors derive independently.
	Time     time.Time `json:"time,omitzero"`
	TextHash Hash      `json:"text_hash"`
	TextSize int       `json:"text_size"`
	// RequestHash is Request.Hash. It is zero in a confirmation, and in format version 1.
	RequestHash Hash `json:"request_hash,omitzero"`
}

// Confirmation is the rollback that follows unless the revision is confirmed first.
type Confirmation struct {
	Deadline time.Time `json:"deadline"`
	// Rollback is the last confirmed revision.
	Rollback Entry `json:"rollback"`
}

// Config is a revision with its text, which must not be modified.
type Config struct {
	Entry
	Text []byte
}

// Snapshot is the config state after one commit.
type Snapshot struct {
	// History has consecutive revisions, oldest first. It is never empty.
	History      []Entry       `json:"history"`
	Confirmation *Confirmation `json:"confirmation,omitempty"`
}

// NewInitialSnapshot returns revision 1. It depends only on text.
func NewInitialSnapshot(text []byte) Snapshot {
	return Snapshot{History: []Entry{{Revision: 1, Comment: "startup config", TextHash: sha256.Sum256(text), TextSize: len(text)}}}
}

// GetLatest returns the entry of the snapshot's own revision.
func (s Snapshot) GetLatest() Entry { return s.History[len(s.History)-1] }

// FindRetained returns the entry of revision, if its text is still stored.
func (s Snapshot) FindRetained(revision uint64) (Entry, error) {
	for _, entry := range s.listRetained() {
		if entry.Revision == revision {
			return entry, nil
		}
	}
	return Entry{}, fmt.Errorf("%w: revision %d (the latest is %d, and at most %d texts are retained)",
		ErrUnknownRevision, revision, s.GetLatest().Revision, retainedTextCount)
}

// listRetained returns the entries whose texts are stored with the snapshot.
func (s Snapshot) listRetained() []Entry {
	var retained []Entry
	totalSize := 0
	for _, entry := range slices.Backward(s.History) {
		if totalSize += entry.TextSize; totalSize > retainedTextSize || len(retained) == retainedTextCount {
			break
		}
		retained = append(retained, entry)
	}
	if s.Confirmation != nil {
		retained = append(retained, s.Confirmation.Rollback)
	}
	return retained
}

// appendEntry returns the successor of s, with no pending confirmation.
func (s Snapshot) appendEntry(entry Entry) Snapshot {
	entry.Revision = s.GetLatest().Revision + 1
	return Snapshot{History: slices.Concat(s.History[max(0, len(s.History)+1-HistoryLength):], []Entry{entry})}
}

// Encode returns the serialized snapshot and the ID that names it.
func (s Snapshot) Encode() (SnapshotID, []byte, error) {
	encoded, err := json.Marshal(s)
	if err != nil {
		return SnapshotID{}, nil, fmt.Errorf("encode the snapshot of revision %d: %w", s.GetLatest().Revision, err)
	}
	return SnapshotID{Revision: s.GetLatest().Revision, Hash: sha256.Sum256(encoded)}, encoded, nil
}

// getFormatVersion returns the lowest format version that can represent s.
func (s Snapshot) getFormatVersion() uint32 {
	if slices.ContainsFunc(s.History, func(entry Entry) bool { return entry.RequestHash != Hash{} }) {
		return statefile.FormatVersion
	}
	return statefile.FirstFormatVersion
}

func decodeSnapshot(id SnapshotID, encoded []byte) (Snapshot, error) {
	var snapshot Snapshot
	err := errors.Join(verifyHash(encoded, id.Hash), json.Unmarshal(encoded, &snapshot))
	if err == nil && (len(snapshot.History) == 0 || snapshot.GetLatest().Revision != id.Revision) {
		err = errors.New("its history does not end with that revision")
	}
	if err != nil {
		return Snapshot{}, fmt.Errorf("decode the snapshot of revision %d: %w", id.Revision, err)
	}
	return snapshot, nil
}

func verifyHash(content []byte, expected Hash) error {
	if actual := Hash(sha256.Sum256(content)); actual != expected {
		return fmt.Errorf("content has hash %s, expected %s", actual, expected)
	}
	return nil
}
