package redundancy_test

import (
	"context"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/consensus"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/config"
	"nsfr/internal/testutil"
)

func TestSwitchoverToUnsynchronizedStandbyIsRefused(t *testing.T) {
	router := startRouter(t, 2)
	router.commit(0, configstore.Request{Text: []byte("one")})
	router.stops[1]()
	// A directory at the path of each text keeps the standby from storing it again.
	paths, _ := filepath.Glob(filepath.Join(router.directories[1], redundancy.DirectoryName, "*.config"))
	for _, path := range paths {
		if err := errors.Join(os.Remove(path), os.MkdirAll(filepath.Join(path, "entry"), 0o700)); err != nil {
			t.Fatal(err)
		}
	}
	router.start(1)
	testutil.WaitUntil(t, "the refusal names the missing config", func() bool {
		_, err := router.nodes[0].Switchover(t.Context(), false)
		if !errors.Is(err, redundancy.ErrRefused) {
			t.Fatalf("switchover returned %v, expected ErrRefused", err)
		}
		return errors.Is(err, consensus.ErrStandbyBehind)
	})
	router.expectConfig(0, 2, "one")
}

func TestUnprotectedSessionsRefuseSwitchoverUnlessForced(t *testing.T) {
	var protection atomic.Pointer[redundancy.Protection]
	protection.Store(&redundancy.Protection{Enabled: true})
	router := startAdjustedRouter(t, 2, func(options *redundancy.Options) {
		options.GetProtection = func() redundancy.Protection { return *protection.Load() }
	})
	if !router.nodes[0].GetStatus().NonstopRoutingReady {
		t.Error("nonstop routing is not ready although every session is protected")
	}
	protection.Store(&redundancy.Protection{Enabled: true, Unprotected: []redundancy.UnprotectedSession{
		{Neighbor: netip.MustParseAddr("192.0.2.2"), Reason: "copying"}, {Neighbor: netip.MustParseAddr("192.0.2.6"), Reason: "copying"},
	}})
	if router.nodes[0].GetStatus().NonstopRoutingReady {
		t.Error("nonstop routing is ready with unprotected sessions")
	}
	_, err := router.nodes[0].Switchover(t.Context(), false)
	if !errors.Is(err, redundancy.ErrRefused) || !strings.HasSuffix(err.Error(), "192.0.2.2, 192.0.2.6 (copying)") {
		t.Errorf("switchover returned %v, expected a refusal that names both neighbors", err)
	}
	if _, err := router.nodes[0].Switchover(t.Context(), true); err != nil {
		t.Errorf("forced switchover returned %v", err)
	}
}

func TestBothProcessorsRecordSessionsAndResignation(t *testing.T) {
	router := startRouter(t, 2)
	router.nodes[0].Resign(fabric.Epoch{Counter: 1}, errors.New("no card is reachable"))
	term := router.waitForTerm()
	if term.Epoch.Slot != 1 || term.Cause != "resigned" {
		t.Fatalf("term after the resignation is %+v", term)
	}
	router.waitForStandby(1)
	sessions := redundancy.TakeoverSessions{Continued: []netip.Addr{netip.MustParseAddr("192.0.2.2")}}
	router.nodes[1].RecordSessions(term.Epoch, sessions)
	for _, node := range router.nodes[:fabric.ProcessorCount] {
		testutil.WaitUntil(t, "the history has the reason and the sessions", func() bool {
			history := node.GetStatus().Switchovers
			return len(history) == 2 && history[0].ResignationReason == "no card is reachable" && reflect.DeepEqual(history[1].Sessions, sessions)
		})
	}
}

func TestStandbyFollowsConfigAndActiveProcessor(t *testing.T) {
	var revision atomic.Uint64
	var followed atomic.Pointer[fabric.Epoch]
	router := startAdjustedRouter(t, 2, func(options *redundancy.Options) {
		if options.Endpoint.Self() != 1 {
			return
		}
		options.OnConfig = func(config configstore.Config) { revision.Store(config.Revision) }
		options.RunStandby = func(ctx context.Context, epoch fabric.Epoch) error {
			followed.Store(&epoch)
			<-ctx.Done()
			followed.Store(nil)
			return nil
		}
	})
	router.commit(0, configstore.Request{Text: []byte("one")})
	isFollowing := func() bool {
		epoch := followed.Load()
		return revision.Load() == 2 && epoch != nil && *epoch == fabric.Epoch{Counter: 1}
	}
	testutil.WaitUntil(t, "the standby has revision 2 and follows epoch 1.0", isFollowing)
	router.stops[1]()
	revision.Store(0)
	router.start(1)
	testutil.WaitUntil(t, "the restarted standby has revision 2 and follows epoch 1.0", isFollowing)
	router.stops[0]()
	router.waitForTerm()
	if epoch := followed.Load(); epoch != nil {
		t.Errorf("RunStandby for epoch %s overlaps with RunActive", epoch)
	}
}

// blockVoteFile makes every write of member's vote fail, as a read-only disk would.
func (r *testRouter) blockVoteFile(member fabric.Member) {
	r.Helper()
	path := filepath.Join(r.directories[member], redundancy.DirectoryName, "vote")
	testutil.WaitUntil(r, "the vote file is a directory", func() bool {
		return os.Remove(path) == nil && os.MkdirAll(filepath.Join(path, "entry"), 0o700) == nil
	})
}

func TestSwitchoverThatWouldNotBeHitlessIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(*testRouter)
		expected error
	}{
		"standby disk": {func(r *testRouter) { r.blockVoteFile(1) }, consensus.ErrStandbyDiskFailed},
		"card disks": {func(r *testRouter) {
			for slot := range 4 {
				r.blockVoteFile(fabric.CardMember(slot))
			}
		}, consensus.ErrNoQuorum},
		"stopped cards": {func(r *testRouter) {
			for slot := range 4 {
				r.stops[fabric.CardMember(slot)]()
			}
		}, consensus.ErrNoQuorum},
		"standby cut off": {func(r *testRouter) {
			r.stops[1]()
			r.chassis.FabricPaths = []config.FabricPath{{From: "processor-1", To: "card-3", Via: r.chassis.API}} // Nothing listens there.
			r.start(1)
		}, consensus.ErrStandbyLacksCards},
	} {
		t.Run(name, func(t *testing.T) {
			router := startRouter(t, 8)
			test.inject(router)
			testutil.WaitUntil(t, "the fault has settled", func() bool {
				err := router.nodes[0].GetStatus().SwitchoverError
				return errors.Is(err, test.expected) && (!errors.Is(err, consensus.ErrStandbyLacksCards) || strings.HasSuffix(err.Error(), ": [card-3]"))
			})
			if _, err := router.nodes[0].Switchover(t.Context(), false); !errors.Is(err, redundancy.ErrRefused) || !errors.Is(err, test.expected) {
				t.Errorf("switchover returned %v, expected a refusal with %q", err, test.expected)
			}
		})
	}
}

func TestStuckProcessorResigns(t *testing.T) {
	stalls := make(chan error, 1)
	router := startAdjustedRouter(t, 2, func(options *redundancy.Options) { options.OnStall = func(err error) { stalls <- err } })
	router.nodes[0].Watch("selection", time.Millisecond, func() (uint64, bool) { return 0, true })
	if term := router.waitForTerm(); term.Epoch.Slot != 1 || term.Cause != "resigned" {
		t.Errorf("term after the stall is %+v", term)
	}
	if err := <-stalls; !strings.Contains(err.Error(), "selection has made no progress") {
		t.Errorf("the stall is %q", err)
	}
}

func TestStandbyPreparesAConfigBeforeItIsCommitted(t *testing.T) {
	var preparedRevision atomic.Uint64
	router := startAdjustedRouter(t, 2, func(options *redundancy.Options) {
		options.PrepareConfig = func(config configstore.Config) {
			time.Sleep(200 * time.Millisecond)
			preparedRevision.Store(config.Revision)
		}
	})
	if result := router.commit(0, configstore.Request{Text: []byte("one")}); preparedRevision.Load() != result.Revision {
		t.Errorf("the standby has prepared revision %d, expected %d", preparedRevision.Load(), result.Revision)
	}
}

func TestRoutingIsPausedFromTheCheckUntilTheResignation(t *testing.T) {
	var isPaused, isCheckedWhilePaused, hasResignedWhilePaused atomic.Bool
	var router *testRouter
	router = startAdjustedRouter(t, 2, func(options *redundancy.Options) {
		options.CheckSwitchover = func() error {
			isCheckedWhilePaused.Store(isPaused.Load())
			return nil
		}
		options.PauseRouting = func() func() {
			isPaused.Store(true)
			return func() {
				view := router.nodes[0].GetView()
				hasResignedWhilePaused.Store(!view.ProcessorLive || view.Epoch.Counter > 1)
			}
		}
	})
	if _, err := router.nodes[0].Switchover(t.Context(), false); err != nil || !isCheckedWhilePaused.Load() || !hasResignedWhilePaused.Load() {
		t.Errorf("switchover returned %v; in the pause it has checked: %t, and resigned: %t", err, isCheckedWhilePaused.Load(), hasResignedWhilePaused.Load())
	}
}
