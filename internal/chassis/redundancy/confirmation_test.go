package redundancy_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/testutil"
)

// blockVotes makes every write of a vote in directories fail until unblock, which restores the files.
func (r *testRouter) blockVotes(directories []string) (unblock func()) {
	exchange := func() {
		for _, directory := range directories {
			votePath, otherPath := filepath.Join(directory, redundancy.DirectoryName, "vote"), filepath.Join(directory, "other")
			_ = os.Mkdir(otherPath, 0o700) // It exists at the second call.
			if err := unix.Renameat2(unix.AT_FDCWD, votePath, unix.AT_FDCWD, otherPath, unix.RENAME_EXCHANGE); err != nil {
				r.Fatal(err)
			}
		}
	}
	exchange()
	return exchange
}

func TestRollbackNeedsNoDiskAndSurvivesAReboot(t *testing.T) {
	var appliedCount atomic.Int32
	router := startAdjustedRouter(t, 2, func(options *redundancy.Options) {
		options.OnConfig = func(config configstore.Config) {
			if config.Revision == 3 {
				appliedCount.Add(1)
			}
		}
	})
	router.commit(0, configstore.Request{Text: []byte("unconfirmed"), ConfirmTimeout: time.Second})
	unblock := router.blockVotes(router.directories)
	testutil.WaitUntil(t, "both processors apply the rollback", func() bool { return appliedCount.Load() == 2 })
	router.expectConfig(0, 3, startupText)
	for _, request := range []configstore.Request{{ConfirmOnly: true}, {Text: []byte("next")}} {
		if _, err := router.nodes[0].Commit(t.Context(), request); !errors.Is(err, redundancy.ErrRefused) {
			t.Errorf("request %+v returned %v, expected ErrRefused", request, err)
		}
	}
	router.stopAll()
	unblock()
	router.startAll()
	router.expectConfig(router.waitForTerm().Epoch.Holder(), 3, startupText)
}

func TestRequestThatNoMajorityStoresDelaysNoRollback(t *testing.T) {
	for name, test := range map[string]struct {
		request          configstore.Request
		expectedRevision uint64
	}{
		"manual rollback": {configstore.Request{Text: []byte(startupText)}, 3},
		"further change":  {configstore.Request{Text: []byte("next"), ExpectedRevision: 2, ConfirmTimeout: 3 * time.Second}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			var appliedCount atomic.Int32
			router := startAdjustedRouter(t, 4, func(options *redundancy.Options) {
				options.OnConfig = func(config configstore.Config) {
					if config.Revision > 2 && string(config.Text) == startupText {
						appliedCount.Add(1)
					}
				}
			})
			router.commit(0, configstore.Request{Text: []byte("unconfirmed"), ConfirmTimeout: 2 * time.Second})
			unblock := router.blockVotes(router.directories[2:])
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			defer cancel()
			if _, err := router.nodes[0].Commit(ctx, test.request); errors.Is(err, redundancy.ErrRefused) {
				test.expectedRevision = 3 // The cards' periodic probes came before the request.
			} else if !errors.Is(err, redundancy.ErrOutcomeUnknown) {
				t.Fatalf("the request returned %v, expected ErrOutcomeUnknown", err)
			}
			testutil.WaitUntil(t, "both processors apply the rollback", func() bool { return appliedCount.Load() == 2 })
			router.stopAll()
			unblock()
			router.startAll()
			router.expectConfig(router.waitForTerm().Epoch.Holder(), test.expectedRevision, startupText)
		})
	}
}
