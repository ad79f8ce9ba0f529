package api

import (
	"errors"
	"io"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/wire/mrt"
)

func TestFindActiveIgnoresAPausedProcessor(t *testing.T) {
	router := startActiveProcessor(t, newMemoryBackend(1))
	router.listen(t, fabric.ProcessorMember(0))
	if role, err := router.FindActive(t.Context()); err != nil || role.Slot != 1 {
		t.Errorf("FindActive = %+v, %v", role, err)
	}
}

func TestCardAnswersWithoutProcessors(t *testing.T) {
	router := newTestRouter(t)
	router.serve(t, fabric.CardMember(0), NewCardHandler(memoryCard{}))
	if entry, err := router.LookupFIB(t.Context(), 0, netip.MustParsePrefix("203.0.113.9/32")); err != nil || entry.Prefix != testPrefix {
		t.Errorf("LookupFIB = %+v, %v", entry, err)
	}
	if _, err := router.Commit(t.Context(), CommitRequest{}); !errors.Is(err, ErrNotActive) || !strings.Contains(err.Error(), "processor-1 is not running") {
		t.Errorf("Commit error = %v, expected ErrNotActive", err)
	}
}

func TestLookupRouteDescribesTheLongestMatch(t *testing.T) {
	router := startActiveProcessor(t, newMemoryBackend(0))
	found, err := router.LookupRoute(t.Context(), netip.MustParsePrefix("203.0.113.9/32"))
	expected := Attributes{
		Origin: "igp", ASPath: "64501 4200000000", LocalPreference: 100, MED: new(uint32(5)),
		Communities: []string{"64500:7", "no-export"}, Other: []string{"99:ab"},
	}
	if err != nil || found.Prefix != testPrefix || !found.Paths[0].Best || !reflect.DeepEqual(found.Paths[0].Attributes, expected) {
		t.Errorf("LookupRoute = %+v, %v", found, err)
	}
	if _, err := router.LookupRoute(t.Context(), netip.MustParsePrefix("203.0.112.0/23")); !errors.Is(err, ErrNotFound) {
		t.Errorf("error for a shorter prefix = %v, expected ErrNotFound", err)
	}
}

func TestMRTDumpOmitsRejectedPaths(t *testing.T) {
	dump, err := startActiveProcessor(t, newMemoryBackend(0)).OpenMRTDump(t.Context(), RouteFilter{})
	if err != nil {
		t.Fatal(err)
	}
	defer dump.Close()
	var peers []uint32
	if _, err := mrt.Read(dump, func(entry *mrt.Entry) error { peers = append(peers, entry.Peer.AS); return nil }); err != nil || !reflect.DeepEqual(peers, []uint32{64501}) {
		t.Errorf("peer AS numbers = %v, %v", peers, err)
	}
}

func TestInterruptedDumpIsAnError(t *testing.T) {
	backend := newMemoryBackend(0)
	backend.walk = func(visit func(*Route) error) (err error) {
		for index := 0; index < 1000 && err == nil; index++ {
			err = visit(newTestRoute())
		}
		return ErrNotActive
	}
	err := startActiveProcessor(t, backend).WalkRoutes(t.Context(), RouteFilter{}, func(*Route) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "incomplete") {
		t.Errorf("error = %v, expected an incomplete dump", err)
	}
}

func TestCommitKeepsSecretsAndSkipsUnchangedConfigs(t *testing.T) {
	backend := newMemoryBackend(0)
	router := startActiveProcessor(t, backend)
	shown, err := router.GetConfig(t.Context(), 0)
	if err != nil || strings.Contains(shown.Text, "top-secret") {
		t.Fatalf("GetConfig = %+v, %v", shown, err)
	}
	if result, err := router.Commit(t.Context(), CommitRequest{Text: shown.Text}); err != nil || !result.Unchanged {
		t.Errorf("commit of the shown config = %+v, %v", result, err)
	}
	result, err := router.Commit(t.Context(), CommitRequest{Text: strings.Replace(shown.Text, "64501", "64502", 1)})
	if err != nil || result.Revision.Revision != 2 || len(result.Resets) != 1 {
		t.Errorf("commit of a new AS = %+v, %v", result, err)
	}
	if stored, _ := backend.GetConfig(t.Context(), 0); !strings.Contains(stored.Text, "top-secret") {
		t.Errorf("the stored config lost its password:\n%s", stored.Text)
	}
}

func TestConfigOfAnEarlierReleaseIsShownWithWarningsAndCanBeRestored(t *testing.T) {
	backend := newMemoryBackend(0)
	earlierText := testConfig + "bgp: {grace_period: 0s}\n"
	backend.configs[0].Text = earlierText
	router := startActiveProcessor(t, backend)
	if shown, err := router.GetConfig(t.Context(), 0); err != nil || len(shown.Warnings) != 1 {
		t.Errorf("GetConfig = %+v, %v", shown, err)
	}
	if _, err := router.Commit(t.Context(), CommitRequest{Text: earlierText}); !errors.Is(err, ErrInvalid) {
		t.Errorf("error for the same text = %v, expected ErrInvalid", err)
	}
	for _, request := range []CommitRequest{{Text: testConfig + "name: a"}, {RollbackTo: 1}} {
		if result, err := router.Commit(t.Context(), request); err != nil || result.Unchanged {
			t.Errorf("Commit(%+v) = %+v, %v", request, result, err)
		}
	}
}

func TestCorrectionOfAWarningCreatesARevision(t *testing.T) {
	backend := newMemoryBackend(0)
	backend.configs[0].Text = testConfig + "bgp: {grace_period: 0s}\n"
	result, err := startActiveProcessor(t, backend).Commit(t.Context(), CommitRequest{Text: testConfig})
	if err != nil || result.Revision.Revision != 2 {
		t.Errorf("Commit = %+v, %v, expected revision 2", result, err)
	}
}

func TestRollbackOfACorrectedWarningCreatesARevision(t *testing.T) {
	backend := newMemoryBackend(0)
	backend.configs[0].Text = testConfig + "bgp: {grace_period: 0s}\n"
	router := startActiveProcessor(t, backend)
	for index, request := range []CommitRequest{{Text: testConfig}, {RollbackTo: 1}} {
		if result, err := router.Commit(t.Context(), request); err != nil || result.Revision.Revision != uint64(index+2) {
			t.Errorf("Commit = %+v, %v, expected revision %d", result, err, index+2)
		}
	}
}

func TestCommitRefusesInvalidRequests(t *testing.T) {
	router := startActiveProcessor(t, newMemoryBackend(0))
	for request, expected := range map[CommitRequest]error{
		{Text: "as: ["}: ErrInvalid,
		{Text: testConfig + "chassis: {card_count: 2}"}:    ErrInvalid,
		{Text: testConfig + "name: a", ConfirmSeconds: -1}: ErrInvalid,
		{Text: testConfig + "name: a", Comment: "\x1b[2J"}: ErrInvalid,
		{Text: testConfig, RollbackTo: 1}:                  ErrInvalid,
		{Text: testConfig, ExpectedRevision: 2}:            ErrConflict,
	} {
		if _, err := router.Commit(t.Context(), request); !errors.Is(err, expected) {
			t.Errorf("error for %+v = %v, expected %v", request, err, expected)
		}
	}
	if history, err := router.GetConfigHistory(t.Context()); err != nil || len(history) != 1 {
		t.Errorf("history = %+v, %v", history, err)
	}
}

func TestLostAcknowledgementIsUnknownUntilRetried(t *testing.T) {
	backend := newMemoryBackend(0)
	backend.afterCommit = func() { panic(http.ErrAbortHandler) }
	router := startActiveProcessor(t, backend)
	request := CommitRequest{RequestID: "first", Text: testConfig + "name: renamed"}
	if _, err := router.Commit(t.Context(), request); !errors.Is(err, ErrOutcomeUnknown) {
		t.Fatalf("error = %v, expected ErrOutcomeUnknown", err)
	}
	if result, err := router.Commit(t.Context(), request); err != nil || result.Revision.Revision != 2 || result.Unchanged {
		t.Errorf("retry = %+v, %v", result, err)
	}
}

func readEndpoint(t *testing.T, router testRouter, member fabric.Member, path string) string {
	t.Helper()
	body, err := router.Open(t.Context(), member, path)
	if err != nil {
		t.Fatal(err)
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func TestEmptyListsAreNotNull(t *testing.T) {
	router := startActiveProcessor(t, newMemoryBackend(0))
	for _, path := range []string{"/v1/redundancy", "/v1/bgp/summary"} {
		if text := readEndpoint(t, router, 0, path); strings.Contains(text, "null") {
			t.Errorf("%s = %s", path, text)
		}
	}
}

func TestAlertRulesFire(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	for _, arguments := range [][]string{{"test", "rules", "alerts_test.yaml"}, {"check", "config", "--syntax-only", "prometheus.yaml"}} {
		command := exec.Command("promtool", arguments...)
		command.Dir = "../../examples/prometheus"
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", arguments, err, output)
		}
	}
}

func TestMetricsMatchTheManualAndTheAlertRules(t *testing.T) {
	router := startActiveProcessor(t, newMemoryBackend(0))
	router.serve(t, fabric.CardMember(0), NewCardHandler(memoryCard{}))
	exported := readEndpoint(t, router, 0, "/metrics") + readEndpoint(t, router, fabric.CardMember(0), "/metrics")
	for _, sample := range []string{
		`nsfr_bgp_peer_prefixes_stale{afi="ipv4",local_as="64500",peer="192.0.2.2",peer_as="64501",safi="unicast"} 7`,
		`nsfr_last_switchover_sessions{cause="planned switchover",outcome="reset"} 1`,
		"nsfr_recent_unplanned_switchovers 1",
	} {
		if !strings.Contains(exported, sample) {
			t.Errorf("the metrics lack %s", sample)
		}
	}
	exported += "# TYPE nsfr_process_up gauge\n" // Package gateway adds and tests it.
	manual, manualError := os.ReadFile("../../docs/api.md")
	rules, rulesError := os.ReadFile("../../examples/prometheus/alerts.yaml")
	if err := errors.Join(manualError, rulesError); err != nil {
		t.Fatal(err)
	}
	metricName := regexp.MustCompile(`nsfr_[a-z_]+`)
	for _, name := range metricName.FindAllString(exported+string(manual)+string(rules), -1) {
		if !strings.Contains(exported, "# TYPE "+name+" ") || !strings.Contains(string(manual), "`"+name+"`") {
			t.Errorf("%s is not both exported and documented", name)
		}
	}
}
