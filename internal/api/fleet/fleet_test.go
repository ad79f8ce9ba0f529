package fleet

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/testutil"
)

// fakeRouter serves the requests of a Commit. A change whose text names it takes its session down.
type fakeRouter struct {
	name    string
	mutex   sync.Mutex
	history []api.Revision
	isDown  bool
	text    string
}

func (f *fakeRouter) answer(request *http.Request) (any, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var body api.CommitRequest
	_ = json.NewDecoder(request.Body).Decode(&body) // A GET request has none.
	latest := uint64(len(f.history))
	switch path.Base(request.URL.Path) {
	case "role":
		return api.ProcessorRole{Role: api.RoleActive}, nil
	case "health":
		return api.Health{Ready: true, StandbySynchronized: true, Sessions: []api.SessionHealth{{IsUp: !f.isDown}}}, nil
	case "history":
		return slices.Clone(f.history), nil
	case "diff":
		diff := api.DiffResult{Revision: latest}
		if body.Text != f.text {
			diff.Changes = []config.Change{{Path: "name"}}
		}
		return diff, nil
	case "confirm":
		body.Comment = fmt.Sprint("confirm revision ", latest)
	default:
		f.text, f.isDown = body.Text, strings.Contains(body.Text, f.name)
	}
	f.history = append(f.history, api.Revision{Revision: latest + 1, RequestID: body.RequestID, Comment: body.Comment})
	return f.history[latest], nil
}

func startRouters(t *testing.T, count int) (routers []Router, fakes []*fakeRouter) {
	credentials, err := fabric.GenerateCredentials()
	if err != nil {
		t.Fatal(err)
	}
	options, address := api.ServerOptions{Credentials: credentials, Logger: slog.New(slog.DiscardHandler)}, testutil.AllocateAddress()
	for index := range count {
		listener, err := net.Listen("tcp", netip.AddrPortFrom(address, 0).String())
		if err != nil {
			t.Fatal(err)
		}
		fake := &fakeRouter{name: fmt.Sprintf("r%03d", index), history: []api.Revision{{Revision: 1}}}
		go func() { _ = api.ServeGateway(t.Context(), listener, options, nil, api.NewQueryHandler(fake.answer)) }() // A request fails too.
		remote := api.Remote{Host: listener.Addr().String(), Token: credentials.Token}
		remote.Fingerprint = api.GetFingerprint(credentials.CertificatePEM)
		routers, fakes = append(routers, Router{Name: fake.name, Remote: remote}), append(fakes, fake)
	}
	return routers, fakes
}

func TestStatusNamesEachUnreachableRouter(t *testing.T) {
	routers, _ := startRouters(t, 40)
	silent, err := net.Listen("tcp", netip.AddrPortFrom(testutil.AllocateAddress(), 0).String())
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	routers[1].Fingerprint = ""
	statuses := ListStatus(t.Context(), routers)
	routers[0].Host = silent.Addr().String()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	statuses[0] = ListStatus(ctx, routers[:1])[0]
	for index, status := range statuses {
		expected := map[int]string{0: "no answer in time", 1: "not trusted, and has the fingerprint sha256:"}[index]
		if (status.State == StateProtected) != (expected == "") || !strings.Contains(status.Reason, expected) {
			t.Errorf("status = %+v, expected the reason %q", status, expected)
		}
	}
}

func TestRolloutStopsAfterTheBatchOfAWorseRouter(t *testing.T) {
	routers, fakes := startRouters(t, 10)
	const text = "breaks r003"
	fakes[1].text = text
	record := NewRecord(routers, Options{CanaryCount: 2, BatchSize: 3})
	record.Commit = &Commit{ID: "test", Digests: map[string]string{}, ReadText: func(string) (string, error) { return text, nil }}
	var lines []string
	rollout := &Rollout{Record: record, Path: filepath.Join(t.TempDir(), "record"), Routers: routers}
	rollout.Report = func(line string) { lines = append(lines, line) }
	expectPhases := func(expected string) {
		t.Helper()
		saved, err := LoadRecord(rollout.Path)
		if err != nil {
			t.Fatal(err)
		}
		actual := ""
		for _, progress := range saved.Routers {
			actual += string(progress.Phase[:1])
		}
		if actual != expected {
			t.Errorf("the initials of the phases are %s, expected %s\n%s", actual, expected, strings.Join(lines, "\n"))
		}
	}
	if err := rollout.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "r003: it got worse: the session with") {
		t.Errorf("Run = %v, expected that r003 got worse", err)
	}
	expectPhases("cucrccpppp")
	if !strings.Contains(lines[2], "r000: done") || !strings.Contains(lines[4], "r002: done") || fakes[3].isDown {
		t.Errorf("the canaries did not change one at a time, or r003 is still down:\n%s", strings.Join(lines, "\n"))
	}

	record.Commit.ReadText = func(string) (string, error) { return "edited", nil }
	if err := rollout.Run(t.Context()); err == nil || !strings.Contains(err.Error(), "has changed since the rollout began") {
		t.Errorf("Run with an edited file = %v", err)
	}
	record.Commit.ReadText = func(string) (string, error) { return text, nil }
	rollout.Routers, _ = Select(routers, nil, []string{"r003"})
	if err := rollout.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectPhases("cucrcccccc")
	if err := rollout.RollBack(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectPhases("rurrrrrrrr")
	if fakes[9].text != "" || len(fakes[1].history) != 1 {
		t.Errorf("r009 has %q and r001 has %d revisions, expected neither to be changed", fakes[9].text, len(fakes[1].history))
	}
}

func TestRegressionsSpareIntendedChanges(t *testing.T) {
	newHealth := func() api.Health {
		return api.Health{Ready: true, PrefixCount: 1000, AdjacencyCount: 2, UnsynchronizedCards: []int{1}, Sessions: []api.SessionHealth{
			{Neighbor: netip.MustParseAddr("192.0.2.2"), IsUp: true, AcceptedCount: 1000, AdvertisedCount: 1000},
			{Neighbor: netip.MustParseAddr("192.0.2.6"), IsUp: true, AcceptedCount: 5, AdvertisedCount: 1000},
			{Neighbor: netip.MustParseAddr("192.0.2.10")},
		}}
	}
	for expected, change := range map[string]func(*api.Health){
		"":                                     func(h *api.Health) { h.PrefixCount, h.Sessions = 900, h.Sessions[1:] },
		"prefixes in the FIB fell from 1000":   func(h *api.Health) { h.PrefixCount = 899 },
		"it accepts no route from 192.0.2.6":   func(h *api.Health) { h.Sessions[1].AcceptedCount = 0 },
		"advertised routes fell from 2000":     func(h *api.Health) { h.Sessions[0].AdvertisedCount = 700 },
		"the session with 192.0.2.2 is down":   func(h *api.Health) { h.Sessions[0].IsUp = false },
		"a processor has failed":               func(h *api.Health) { h.LastFailureTime = time.Now() },
		"it is not ready for a switchover: no": func(h *api.Health) { h.Ready, h.Reason = false, "no standby" },
		"card 0 is not synchronized":           func(h *api.Health) { h.UnsynchronizedCards = []int{0, 1} },
		"IS-IS adjacencies fell from 2 to 1":   func(h *api.Health) { h.AdjacencyCount = 1 },
	} {
		before, after := newHealth(), newHealth()
		change(&after)
		actual := listRegressions(&before, &after, 10)
		if len(actual) != min(1, len(expected)) || !strings.HasPrefix(strings.Join(actual, ""), expected) {
			t.Errorf("regressions = %q, expected %q", actual, expected)
		}
	}
}

func TestInventoryErrorsNameTheLine(t *testing.T) {
	directory := t.TempDir()
	inventoryPath := filepath.Join(directory, "routers.yaml")
	if err := os.WriteFile(filepath.Join(directory, "token"), []byte("\ufeffSECRET\r\n\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for entry, expected := range map[string]string{
		"{Name: b, host: '2001:db8::1'}":      "",
		"{name: a, host: other}":              "routers.yaml:4: routers[1]: another router has the name a",
		"{name: b, host: 'a:17800'}":          "routers.yaml:4: routers[1]: router a has the host a:17800 too",
		"{name: ../b}":                        `name "../b" is not a word`,
		"{name: b, host: 'https://b/'}":       "is not a name or an address",
		"{name: b, fingerprint: abc}":         "64 hexadecimal digits",
		"{name: b, ca_file: token}":           "contains no certificate",
		"{name: b, token_file: routers.yaml}": "does not hold a token",
		"{name: b, address: b}":               `routers.yaml:4: routers[1]: unknown field "address"`,
	} {
		if err := os.WriteFile(inventoryPath, []byte("token_file: token\r\nrouters:\r\n- name: a\r\n- "+entry), 0o600); err != nil {
			t.Fatal(err)
		}
		routers, err := LoadInventory(inventoryPath, "", "")
		if expected == "" && (err != nil || routers[1].Host != "[2001:db8::1]:17800" || routers[1].Token != "SECRET") {
			t.Errorf("LoadInventory = %+v, %v", routers, err)
		} else if expected != "" && (err == nil || !strings.Contains(err.Error(), expected)) {
			t.Errorf("error for %s = %v, expected %s", entry, err, expected)
		}
	}
}
