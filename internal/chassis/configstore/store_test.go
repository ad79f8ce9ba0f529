package configstore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"nsfr/internal/chassis/fabric"
)

func openStore(t testing.TB, directory string) *Store {
	t.Helper()
	store, err := Open(directory, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// fillStore commits revisions whose text is their number. All but the first
// await confirmation.
func fillStore(t testing.TB, store *Store, revisionCount int) (snapshot Snapshot, id SnapshotID) {
	t.Helper()
	for revision := 1; revision <= revisionCount; revision++ {
		text := []byte(strconv.Itoa(revision))
		if revision == 1 {
			snapshot = NewInitialSnapshot(text)
		} else {
			snapshot, _ = applyRequest(t, snapshot, Request{Text: text, ConfirmTimeout: time.Minute, ExpectedRevision: uint64(revision - 1)})
		}
		var err error
		if id, err = store.Put(snapshot, func(Hash) ([]byte, error) { return text, nil }); err != nil {
			t.Fatal(err)
		}
	}
	return snapshot, id
}

func TestFetchedSnapshotIncludesItsRollback(t *testing.T) {
	source, destination := openStore(t, t.TempDir()), openStore(t, t.TempDir())
	snapshot, id := fillStore(t, source, retainedTextCount+10)
	// Two revisions and three rollbacks; the texts that they retain, and revision 1.
	if files, _ := os.ReadDir(source.directory); len(files) != 5+retainedTextCount+2 {
		t.Errorf("the store has %d files, expected %d", len(files), 5+retainedTextCount+2)
	}

	client, server := net.Pipe()
	served := make(chan error)
	go func() { served <- source.Serve(server) }()
	if err := errors.Join(destination.Fetch(client, id), client.Close(), <-served); err != nil {
		t.Fatal(err)
	}

	reopened := openStore(t, destination.directory)
	rollbackID, _, _ := snapshot.RollBack().Encode()
	rollback, err := reopened.Get(rollbackID)
	if err != nil {
		t.Fatal(err)
	}
	if config, err := reopened.ReadConfig(rollback.GetLatest()); err != nil || string(config.Text) != "1" {
		t.Errorf("the rollback has the text %q with error %v", config.Text, err)
	}
}

func TestRemoveLeavesNoFileOfARefusedCommit(t *testing.T) {
	store := openStore(t, t.TempDir())
	_, id := fillStore(t, store, 2)
	store.Remove(id)
	if files, _ := os.ReadDir(store.directory); len(files) != 2 || len(store.List()) != 1 {
		t.Errorf("the store has the files %v, expected the snapshot and the text of revision 1", files)
	}
}

func TestSnapshotWithCorruptTextIsNotHeld(t *testing.T) {
	store := openStore(t, t.TempDir())
	snapshot, id := fillStore(t, store, 2)
	if err := os.WriteFile(store.getTextPath(snapshot.GetLatest().TextHash), []byte("3"), 0o600); err != nil {
		t.Fatal(err)
	}
	if damaged := store.Verify(); len(damaged) != 1 || slices.Contains(store.List(), id) {
		t.Errorf("the running store holds %v and reports %v, expected one damaged file", store.List(), damaged)
	}
	reopened := openStore(t, store.directory)
	if _, err := reopened.ReadConfig(snapshot.GetLatest()); !errors.Is(err, ErrUnknownRevision) || slices.Contains(reopened.List(), id) {
		t.Errorf("the reopened store holds %v and reads the text with error %v, expected ErrUnknownRevision", reopened.List(), err)
	}
	if _, err := reopened.Put(snapshot, func(Hash) ([]byte, error) { return []byte("4"), nil }); err == nil {
		t.Error("Put accepted a text with the wrong hash")
	}
}

// FuzzServe checks that the serving side sends nothing but stored content.
func FuzzServe(f *testing.F) {
	store := openStore(f, f.TempDir())
	snapshot, id := fillStore(f, store, 1)
	var seed bytes.Buffer
	if err := errors.Join(fabric.WriteJSONFrame(&seed, frameRequest, contentRequest{Snapshot: id}),
		fabric.WriteJSONFrame(&seed, frameRequest, contentRequest{Text: snapshot.GetLatest().TextHash})); err != nil {
		f.Fatal(err)
	}
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, requests []byte) {
		var replies bytes.Buffer
		_ = store.Serve(struct { // Malformed requests fail, which is not at issue.
			io.Reader
			io.Writer
		}{bytes.NewReader(requests), &replies})
		for replies.Len() > 0 {
			frameType, content, err := fabric.ReadFrame(&replies, nil)
			if err != nil || frameType == frameContent && sha256.Sum256(content) != id.Hash && string(content) != "1" {
				t.Fatalf("served %q with error %v", content, err)
			}
		}
	})
}

func FuzzDecodeSnapshot(f *testing.F) {
	_, encoded, _ := NewInitialSnapshot(nil).Encode()
	f.Add(encoded)
	f.Add([]byte(`{"history":[]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		snapshot, err := decodeSnapshot(SnapshotID{Revision: 1, Hash: sha256.Sum256(encoded)}, encoded)
		if err == nil && snapshot.GetLatest().Revision != 1 {
			t.Errorf("accepted revision %d under the ID of revision 1", snapshot.GetLatest().Revision)
		}
	})
}

func TestRestoredSnapshotKeepsTheCommittedOne(t *testing.T) {
	backup, store := openStore(t, t.TempDir()), openStore(t, t.TempDir())
	restored, _ := fillStore(t, backup, 9)
	_, committedID := fillStore(t, store, 3)
	store.SetCommitted(committedID)
	if _, err := store.Put(restored, backup.getText); err != nil || !slices.Contains(store.List(), committedID) {
		t.Errorf("the store holds %v with error %v, expected also %v", store.List(), err, committedID)
	}
}
