package redundancy_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/testutil"
)

// startHistory starts a router whose history ID begins with idByte, and commits texts.
// With an idByte of 0 it writes votes in format version 1.
func startHistory(t *testing.T, idByte byte, texts ...string) *testRouter {
	t.Helper()
	router := startAdjustedRouter(t, 2, func(options *redundancy.Options) {
		options.ConfigHistory.ID = redundancy.HistoryID{idByte}
		options.CheckRestore = func(_, backup []byte) error {
			if string(backup) == "renumbered" {
				return errors.New("router_id differs")
			}
			return nil
		}
	})
	router.commitTexts(texts...)
	for _, directory := range router.directories {
		testutil.WaitUntil(t, "the vote is stored", func() bool {
			vote, _ := redundancy.ReadVote(directory)
			return vote.Version.Snapshot.Revision == uint64(1+len(texts))
		})
	}
	return router
}

// restartWithCopy copies the state in source over that of member or, with isReplaced, instead of it.
func (r *testRouter) restartWithCopy(member fabric.Member, source string, isReplaced bool) {
	r.Helper()
	r.stops[member]()
	var err error
	if isReplaced {
		err = os.RemoveAll(filepath.Join(r.directories[member], redundancy.DirectoryName))
	}
	if err = errors.Join(err, exec.Command("cp", "-a", source+"/.", r.directories[member]).Run()); err != nil {
		r.Fatal(err)
	}
	r.start(member)
}

// waitForRestoreStatus returns the active processor.
func (r *testRouter) waitForRestoreStatus(expected string) (active fabric.Member) {
	r.Helper()
	testutil.WaitUntil(r, "the active processor reports "+expected, func() bool {
		active = r.nodes[0].GetView().Epoch.Holder()
		return strings.Contains(r.nodes[0].GetStatus().Restore, expected) && strings.Contains(r.nodes[1].GetStatus().Restore, expected)
	})
	r.waitForStandby(active)
	return active
}

func (r *testRouter) expectArchivedVote(member fabric.Member) {
	r.Helper()
	if paths, _ := filepath.Glob(filepath.Join(r.directories[member], redundancy.DirectoryName+"-*", "vote")); len(paths) != 1 {
		r.Errorf("%s has the archived votes %v, expected one", member, paths)
	}
}

func TestDiskOfAnotherHistoryChangesNothing(t *testing.T) {
	for _, otherIDByte := range []byte{0, 2} {
		other := startHistory(t, otherIDByte, "a", "b", "c")
		other.stopAll()
		router := startHistory(t, 1, "one")
		for _, member := range []fabric.Member{fabric.CardMember(1), 1} {
			router.restartWithCopy(member, other.directories[member], true)
			testutil.WaitUntil(t, "the process has relearned", func() bool {
				status := router.nodes[0].GetStatus()
				return router.nodes[member].GetView().ProcessorLive && status.SwitchoverError == nil
			})
			router.expectArchivedVote(member)
		}
		router.expectConfig(router.waitForRestoreStatus("revision 4, found on processor-1, is not restored: it came with a disk"), 2, "one")
		router.stopAll()
	}
}

func TestBackupIsRestoredOrRefusedWithTheReason(t *testing.T) {
	for name, test := range map[string]struct {
		backupIDByte          byte
		holder                fabric.Member
		lastText, lostPattern string
		currentTexts          []string
		expectedStatus        string
		expectedRevision      uint64
		expectedText          string
	}{
		"on the standby":   {2, 1, "c", "", nil, "is restored", 4, "c"},
		"on the active":    {2, 0, "c", "", nil, "is restored", 4, "c"},
		"format version 1": {0, 1, "c", "", nil, "is restored", 4, "c"},
		"after a commit":   {2, 1, "c", "", []string{"one"}, "would replace the committed revision 2", 2, "one"},
		"another router":   {2, 1, "renumbered", "", nil, "is not restored: router_id differs", 1, startupText},
		"without texts":    {2, 1, "c", "*.config", nil, "is not restored: its snapshot or its text", 1, startupText},
	} {
		t.Run(name, func(t *testing.T) {
			backup := startHistory(t, test.backupIDByte, "a", "b", test.lastText)
			backup.stopAll()
			lostPaths, _ := filepath.Glob(filepath.Join(backup.directories[1], redundancy.DirectoryName, "?"+test.lostPattern))
			for _, path := range lostPaths {
				backup.overwriteFile(path, "corrupt")
			}
			router := startHistory(t, 1, test.currentTexts...)
			router.restartWithCopy(test.holder, backup.directories[1], false)
			active := router.waitForRestoreStatus(test.expectedStatus)
			router.expectConfig(active, test.expectedRevision, test.expectedText)
			router.expectArchivedVote(test.holder)
			for revision := range test.expectedRevision {
				if _, err := router.nodes[active].GetRevision(t.Context(), revision+1); err != nil {
					t.Error(err)
				}
			}
		})
	}
}
