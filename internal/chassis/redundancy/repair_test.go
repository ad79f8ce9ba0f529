package redundancy_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/testutil"
)

func (r *testRouter) getTextPath(processor fabric.Member, text string) string {
	return filepath.Join(r.directories[processor], redundancy.DirectoryName, fmt.Sprintf("%x.config", sha256.Sum256([]byte(text))))
}

func (r *testRouter) commitTexts(texts ...string) {
	r.Helper()
	for _, text := range texts {
		r.commit(0, configstore.Request{Text: []byte(text)})
	}
}

func (r *testRouter) overwriteFile(path, content string) {
	r.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		r.Fatal(err)
	}
}

func (r *testRouter) waitForContent(path, expected string) {
	r.Helper()
	testutil.WaitUntil(r, path+" is repaired", func() bool {
		content, _ := os.ReadFile(path)
		return string(content) == expected
	})
}

func TestLostObsoleteTextCostsOnlyThatRevision(t *testing.T) {
	router := startRouter(t, 2)
	router.commitTexts("one", "two", "three")
	router.overwriteFile(router.getTextPath(0, "one"), "onf")
	if err := os.Remove(router.getTextPath(1, "one")); err != nil {
		t.Fatal(err)
	}
	router.commitTexts("four")
	router.stopAll()
	router.startAll()
	active := router.waitForTerm().Epoch.Holder()
	router.expectConfig(active, 5, "four")
	if _, err := router.nodes[active].GetRevision(t.Context(), 2); !errors.Is(err, configstore.ErrUnknownRevision) {
		t.Errorf("the lost revision returned %v, expected ErrUnknownRevision", err)
	}
	if config, err := router.nodes[active].GetRevision(t.Context(), 3); err != nil || string(config.Text) != "two" {
		t.Errorf("revision 3 is %q with error %v", config.Text, err)
	}

	router.stops[1-active]()
	router.directories[1-active] = t.TempDir()
	t.Cleanup(router.stopAll) // Before the new directory is removed.
	router.start(1 - active)
	router.waitForStandby(active)
}

func TestDamagedFilesAreRepairedWhileRunning(t *testing.T) {
	router := startRouter(t, 2)
	router.commitTexts("one", "two", "three")
	snapshotPaths, _ := filepath.Glob(filepath.Join(router.directories[1], redundancy.DirectoryName, "4-*.snapshot"))
	snapshot, err := os.ReadFile(snapshotPaths[0])
	if err != nil {
		t.Fatal(err)
	}
	contents := map[string]string{
		router.getTextPath(0, "one"): "one", router.getTextPath(1, "two"): "two", snapshotPaths[0]: string(snapshot),
		router.getTextPath(0, "three"): "three", router.getTextPath(1, "three"): "three",
	}
	for path, content := range contents {
		router.overwriteFile(path, "x"+content[1:])
	}
	for path, content := range contents {
		router.waitForContent(path, content)
	}
}

func TestStartDeletesNothingThatItCannotRead(t *testing.T) {
	router := startRouter(t, 2)
	router.commitTexts("one", "two")
	router.stopAll()
	paths, _ := filepath.Glob(filepath.Join(router.directories[0], redundancy.DirectoryName, "*.*"))
	for _, path := range paths {
		if filepath.Ext(path) == ".snapshot" {
			router.overwriteFile(path, "corrupt")
		}
	}
	router.start(0)
	router.stops[0]()
	for _, path := range paths {
		if _, err := os.Stat(path); err != nil {
			t.Error(err)
		}
	}
}

func TestRemovedDirectoriesAreRebuiltWhileRunning(t *testing.T) {
	router := startHistory(t, 1, "one")
	for _, directory := range router.directories[:fabric.ProcessorCount] {
		if err := os.Rename(directory, filepath.Join(t.TempDir(), "removed")); err != nil {
			t.Fatal(err)
		}
	}
	for processor := range fabric.Member(fabric.ProcessorCount) {
		router.waitForContent(router.getTextPath(processor, "one"), "one")
		testutil.WaitUntil(t, "the vote is rewritten", func() bool {
			vote, _ := redundancy.ReadVote(router.directories[processor])
			return vote.Version.Snapshot.Revision == 2
		})
	}
}

func TestUnreadableVoteFileIsReplaced(t *testing.T) {
	router := startHistory(t, 1, "one")
	router.stops[1]()
	path := filepath.Join(router.directories[1], redundancy.DirectoryName, "vote")
	if err := errors.Join(os.Remove(path), os.Mkdir(path, 0o700)); err != nil {
		t.Fatal(err)
	}
	router.start(1)
	router.waitForStandby(0)
	testutil.WaitUntil(t, "the vote is rewritten", func() bool {
		vote, _ := redundancy.ReadVote(router.directories[1])
		return !vote.IsZero()
	})
}
