package processor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/configstore"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fabric/fabrictest"
	"nsfr/internal/chassis/redundancy"
	"nsfr/internal/testutil"
)

// configBackend is a processor that stores configs and runs no BGP.
type configBackend struct {
	*processor
	// beforeCommit, if set, runs once between the plan of a commit and its replication.
	beforeCommit atomic.Pointer[func()]
}

func (b *configBackend) GetRole() api.ProcessorRole {
	return api.ProcessorRole{Slot: b.slot, Role: api.RoleActive}
}

func (b *configBackend) Commit(ctx context.Context, request api.PlannedCommit) (api.Revision, error) {
	if hook := b.beforeCommit.Swap(nil); hook != nil {
		(*hook)()
	}
	return b.processor.Commit(ctx, request)
}

func formatConfig(name, password string) string {
	return fmt.Sprintf("{as: 64500, router_id: 192.0.2.1, name: %s, peer_groups: {a: {password: %s}}}", name, password)
}

// startConfigAPI runs the nodes of a router with one card, and the API of the active processor.
func startConfigAPI(t *testing.T) (*api.Client, *configBackend) {
	t.Helper()
	chassis, credentials := fabrictest.NewChassis(t, 1)
	logger, directory := slog.New(slog.DiscardHandler), t.TempDir()
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait) // Before directory is removed.
	var nodes []*redundancy.Node
	for member := range fabric.CardMember(1) {
		stateDirectory := filepath.Join(directory, member.String())
		endpoint, err := fabric.Listen(chassis, member, credentials)
		if err = errors.Join(err, os.Mkdir(stateDirectory, 0o700)); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { endpoint.Close() })
		node, err := redundancy.NewNode(redundancy.Options{
			Endpoint: endpoint, StateDirectory: stateDirectory, Logger: logger, StartupConfig: []byte(formatConfig("first", "correct")),
			RunActive: func(ctx context.Context, _ redundancy.Term) error { <-ctx.Done(); return nil },
		})
		if err != nil {
			t.Fatal(err)
		}
		nodes = append(nodes, node)
		tasks.Go(func() { _ = node.Run(t.Context()) }) // A failure shows in the requests.
	}
	var active fabric.Member
	testutil.WaitUntil(t, "a switchover is ready", func() bool {
		active = nodes[0].GetView().Epoch.Holder()
		return nodes[active].GetStatus().Role == "active" && nodes[active].GetStatus().SwitchoverError == nil
	})
	backend := &configBackend{processor: &processor{slot: active.Slot(), node: nodes[active], logger: logger}}
	tasks.Go(func() {
		options := api.ServerOptions{Chassis: chassis, Member: active, Credentials: credentials, Logger: logger}
		_ = api.Serve(t.Context(), options, api.NewProcessorHandler(backend)) // A failure shows in the requests.
	})
	client, err := api.NewClient(chassis, credentials)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.Close)
	testutil.WaitUntil(t, "the API answers", func() bool { _, err := client.GetConfig(t.Context(), 0); return err == nil })
	return client, backend
}

func mustCommit(t *testing.T, client *api.Client, request api.CommitRequest) api.CommitResult {
	t.Helper()
	result, err := client.Commit(t.Context(), request)
	if err != nil {
		t.Fatalf("commit of %+v: %v", request, err)
	}
	return result
}

func TestRequestIDOfAnotherRequestIsAConflict(t *testing.T) {
	client, _ := startConfigAPI(t)
	mustCommit(t, client, api.CommitRequest{RequestID: "commit", Text: formatConfig("second", "x"), ConfirmSeconds: 3600})
	if _, err := client.ConfirmRevision(t.Context(), "commit", 2); !errors.Is(err, api.ErrConflict) {
		t.Errorf("a confirmation with the ID of its commit returned %v, expected ErrConflict", err)
	}
	if _, err := client.ConfirmCommit(t.Context(), "confirm"); err != nil {
		t.Fatal(err)
	}
	mustCommit(t, client, api.CommitRequest{Text: formatConfig("third", "x"), ConfirmSeconds: 3600})
	if _, err := client.ConfirmRevision(t.Context(), "confirm", 4); !errors.Is(err, api.ErrConflict) {
		t.Errorf("a confirmation with the ID of an earlier one returned %v, expected ErrConflict", err)
	}
	for _, revision := range []uint64{0, 2} {
		if retry, err := client.ConfirmRevision(t.Context(), "confirm", revision); err != nil || retry.Revision != 3 {
			t.Errorf("the retry of the confirmation returned %+v, %v, expected revision 3", retry, err)
		}
	}
	for _, requestID := range []string{"commit", "confirm"} {
		if result, err := client.Commit(t.Context(), api.CommitRequest{RequestID: requestID, Text: formatConfig("third", "x")}); !errors.Is(err, api.ErrConflict) {
			t.Errorf("another commit with the ID %q returned %+v, %v, expected ErrConflict", requestID, result, err)
		}
	}
}

func TestCommitIsPlannedAgainAfterARollback(t *testing.T) {
	client, backend := startConfigAPI(t)
	mustCommit(t, client, api.CommitRequest{Text: formatConfig("first", "wrong"), ConfirmSeconds: 3600})
	backend.beforeCommit.Store(new(func() {
		if _, err := backend.node.Commit(t.Context(), configstore.Request{Text: []byte(formatConfig("first", "correct"))}); err != nil {
			t.Error(err)
		}
	}))
	mustCommit(t, client, api.CommitRequest{Text: formatConfig("second", "<redacted>")})
	if stored, err := backend.GetConfig(t.Context(), 4); err != nil || !strings.Contains(stored.Text, "correct") {
		t.Errorf("revision 4 is %q with error %v, expected the password of the rollback", stored.Text, err)
	}
}

func TestRetryDoesNotDependOnLaterRevisions(t *testing.T) {
	client, _ := startConfigAPI(t)
	requests := []api.CommitRequest{{RequestID: "edit", Text: formatConfig("second", "<redacted>")}, {RequestID: "rollback", RollbackTo: 1}}
	for _, request := range requests {
		mustCommit(t, client, request)
	}
	for index := range 50 {
		mustCommit(t, client, api.CommitRequest{Text: []string{formatConfig("third", "rotated"), "{as: 64500, router_id: 192.0.2.1}"}[index%2]})
		for offset, request := range requests {
			if retry := mustCommit(t, client, request); !retry.Duplicate || retry.Revision.Revision != uint64(2+offset) {
				t.Fatalf("the retry of %q returned %+v, expected revision %d", request.RequestID, retry, 2+offset)
			}
		}
	}
}
