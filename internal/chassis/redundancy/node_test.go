package redundancy_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/platform/statefile"
	"nsfr/internal/testutil"
)

func TestAcknowledgedCommitSurvivesTakeover(t *testing.T) {
	router := startRouter(t, 8)
	request := configstore.Request{RequestID: "first", Text: []byte("one")}
	router.commit(0, request)
	if _, err := router.nodes[1].Commit(t.Context(), request); !errors.Is(err, redundancy.ErrNotActive) {
		t.Errorf("commit on the standby returned %v, expected ErrNotActive", err)
	}

	router.stops[0]()
	if term := router.waitForTerm(); term.Epoch.Slot != 1 || string(term.Config.Text) != "one" || term.Cause != "connection closed" {
		t.Fatalf("term after the crash is %+v", term)
	}
	_, err := router.nodes[1].Commit(t.Context(), configstore.Request{Text: []byte("two")})
	if !errors.Is(err, redundancy.ErrRefused) || !errors.Is(err, consensus.ErrStandbyUnreachable) {
		t.Errorf("commit without a standby returned %v", err)
	}
	if _, err := router.nodes[1].Commit(t.Context(), request); !errors.Is(err, redundancy.ErrOutcomeUnknown) {
		t.Errorf("retry without a standby returned %v, expected ErrOutcomeUnknown", err)
	}
	if _, err := router.nodes[1].Switchover(t.Context(), false); !errors.Is(err, consensus.ErrStandbyUnreachable) {
		t.Errorf("switchover without a standby returned %v", err)
	}

	router.start(0)
	router.waitForStandby(1)
	if result := router.commit(1, request); !result.Duplicate || result.Revision != 2 {
		t.Errorf("retry returned %+v, expected a duplicate of revision 2", result)
	}
	router.expectConfig(1, 2, "one")
	if old, err := router.nodes[1].GetRevision(t.Context(), 1); err != nil || string(old.Text) != startupText {
		t.Errorf("revision 1 is %q with error %v", old.Text, err)
	}
}

func TestDamagedStandbyResynchronizes(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"empty":     os.Remove,
		"corrupt":   func(path string) error { return os.WriteFile(path, []byte("corrupt"), 0o600) },
		"truncated": func(path string) error { return os.Truncate(path, 2) },
	} {
		t.Run(name, func(t *testing.T) {
			router := startRouter(t, 2)
			router.commit(0, configstore.Request{Text: []byte("one")})
			router.stops[1]()
			paths, _ := filepath.Glob(filepath.Join(router.directories[1], redundancy.DirectoryName, "*"))
			for _, path := range paths {
				if err := damage(path); err != nil {
					t.Fatal(err)
				}
			}
			router.start(1)
			router.waitForStandby(0)
			router.stops[0]()
			router.waitForTerm()
			router.expectConfig(1, 2, "one")
		})
	}
}

func TestOldDiskCannotUndoCommitAfterReboot(t *testing.T) {
	router := startRouter(t, 8)
	router.stops[1]()
	oldDisk := t.TempDir()
	if err := os.CopyFS(oldDisk, os.DirFS(router.directories[1])); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(router.stopAll) // Before oldDisk is removed.
	router.start(1)
	router.waitForStandby(0)
	router.commit(0, configstore.Request{Text: []byte("one")})
	router.stops[1]()
	router.stopAll()

	router.directories[1] = oldDisk
	router.startAll()
	if term := router.waitForTerm(); string(term.Config.Text) != "one" || term.Epoch.Counter < 2 {
		t.Fatalf("term after the reboot is %+v", term)
	}
}

func TestLossOfBothProcessorDisksIsReported(t *testing.T) {
	router := startRouter(t, 8)
	router.commit(0, configstore.Request{Text: []byte("one")})
	router.stops[1]()
	router.stops[0]()
	for member := range fabric.Member(fabric.ProcessorCount) {
		if err := os.RemoveAll(filepath.Join(router.directories[member], redundancy.DirectoryName)); err != nil {
			t.Fatal(err)
		}
		router.start(member)
	}
	testutil.WaitUntil(t, "the status names the missing config", func() bool {
		return strings.HasSuffix(router.nodes[0].GetStatus().StandbyReason, "no reachable processor holds the committed config, revision 2")
	})
}

func TestNewerStateFormatIsAnError(t *testing.T) {
	for _, pattern := range []string{"vote", "switchovers", "*.snapshot"} {
		router := startRouter(t, 1)
		router.stopAll()
		paths, _ := filepath.Glob(filepath.Join(router.directories[0], redundancy.DirectoryName, pattern))
		if err := os.WriteFile(paths[0], statefile.Encode(statefile.FormatVersion+1, []byte("future")), 0o600); err != nil {
			t.Fatal(err)
		}
		_, endpoint, err := router.newNode(0)
		endpoint.Close()
		if _, mismatch := errors.AsType[*statefile.VersionError](err); !mismatch {
			t.Errorf("start with a newer %s returned %v, expected a VersionError", pattern, err)
		}
	}
}

func TestPlannedSwitchoverKeepsCheckpointAndHistory(t *testing.T) {
	router := startRouter(t, 8)
	router.nodes[0].PublishCheckpoint(fabric.Epoch{Counter: 1}, 70, []byte("sessions"))
	testutil.WaitUntil(t, "the checkpoint is replicated", func() bool {
		return router.nodes[1].GetStatus().CheckpointSequence == 70 && router.nodes[0].GetStatus().CheckpointLag == 0
	})
	epoch, err := router.nodes[0].Switchover(t.Context(), false)
	if err != nil || epoch != router.waitForTerm().Epoch || epoch.Slot != 1 {
		t.Fatalf("switchover returned epoch %s with error %v", epoch, err)
	}
	if checkpoint, _ := router.nodes[1].GetCheckpoint(); string(checkpoint.Data) != "sessions" {
		t.Errorf("checkpoint is %+v", checkpoint)
	}
	testutil.WaitUntil(t, "the previous processor has both elections", func() bool {
		var causes []string
		for _, switchover := range router.nodes[0].GetStatus().Switchovers {
			causes = append(causes, switchover.Cause)
		}
		return slices.Equal(causes, []string{"router start", "planned switchover"})
	})

	router.stops[0]()
	router.nodes[1].PublishCheckpoint(epoch, 500, nil)
	if lag := router.nodes[1].GetStatus().CheckpointLag; lag != 500 {
		t.Errorf("lag without a standby is %d, expected 500", lag)
	}
}

func TestRollbackDeadlineSurvivesTakeoverWithoutStandby(t *testing.T) {
	router := startRouter(t, 8)
	router.commit(0, configstore.Request{Text: []byte("confirmed"), ConfirmTimeout: time.Hour})
	router.commit(0, configstore.Request{ConfirmOnly: true})
	result := router.commit(0, configstore.Request{Text: []byte("unconfirmed"), ConfirmTimeout: 500 * time.Millisecond})
	router.stops[0]()
	router.waitForTerm()
	testutil.WaitUntil(t, "the rollback is committed", func() bool { return router.nodes[1].GetStatus().ConfigRevision == 5 })
	if early := time.Until(result.Confirmation.Deadline); early > 0 {
		t.Errorf("the rollback came %s before its deadline", early)
	}
	router.expectConfig(1, 5, "confirmed")
}

func TestLostMajorityNeedsNewEpoch(t *testing.T) {
	router := startRouter(t, 8)
	for slot := range 5 {
		router.stops[fabric.CardMember(slot)]()
	}
	testutil.WaitUntil(t, "the last card has no processor", func() bool { return !router.nodes[9].GetView().ProcessorLive })
	if _, err := router.nodes[0].ReadConfig(t.Context()); !errors.Is(err, redundancy.ErrNotActive) {
		t.Errorf("read without a majority returned %v", err)
	}
	router.start(fabric.CardMember(0))
	if term := router.waitForTerm(); term.Epoch.Counter != 2 || term.Cause != "lease lost" {
		t.Errorf("term after the majority returned is %+v", term)
	}
}

func BenchmarkTakeover(b *testing.B) {
	router := startRouter(b, 8)
	for active := fabric.Member(0); b.Loop(); active = 1 - active {
		router.stops[active]()
		router.waitForTerm()
		b.StopTimer()
		router.start(active)
		router.waitForStandby(1 - active)
		b.StartTimer()
	}
}

func BenchmarkCommit(b *testing.B) {
	router := startRouter(b, 8)
	for index := 0; b.Loop(); index++ {
		router.commit(0, configstore.Request{Text: fmt.Appendf(make([]byte, 16<<10), "%d", index)})
	}
}

func TestRollbackOvertakesACommitWhoseWriteHangs(t *testing.T) {
	router := startRouter(t, 2)
	router.commit(0, configstore.Request{Text: []byte("unconfirmed"), ConfirmTimeout: time.Second})
	// Opening a FIFO for writing blocks until it has a reader.
	fifoPath := router.getTextPath(0, "next") + ".tmp"
	if err := syscall.Mkfifo(fifoPath, 0o600); err != nil {
		t.Fatal(err)
	}
	defer func() {
		if reader, err := os.OpenFile(fifoPath, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil {
			reader.Close()
		}
	}()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	if _, err := router.nodes[0].Commit(ctx, configstore.Request{Text: []byte("next"), ConfirmTimeout: time.Hour, ExpectedRevision: 2}); !errors.Is(err, redundancy.ErrRefused) || ctx.Err() != nil {
		t.Fatalf("the commit returned %v, expected a refusal at the deadline of the rollback", err)
	}
	testutil.WaitUntil(t, "the rollback is committed", func() bool { return router.nodes[0].GetStatus().ConfigRevision == 3 })
	router.expectConfig(0, 3, startupText)
}
