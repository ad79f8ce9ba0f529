package gateway

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
	"nsfr/internal/testutil"
)

// idleCard answers only for its status.
type idleCard struct{ api.CardBackend }

// votedRevision is that of every idleCard.
const votedRevision = 1

func (idleCard) GetCardStatus() api.CardStatus {
	return api.CardStatus{Ready: true, VotedRevision: votedRevision}
}

func (idleCard) LookupFIBBatch([]netip.Prefix) []api.FIBEntry { return nil }

type testGateway struct {
	*gateway
	http *http.Client
}

// startGateway serves a router of which only the cards 0, 2 and 3 run.
func startGateway(t *testing.T) testGateway {
	credentials, err := fabric.GenerateCredentials()
	if err != nil {
		t.Fatal(err)
	}
	chassis := config.Chassis{CardCount: 4, API: netip.AddrPortFrom(testutil.AllocateAddress(), 17800)}
	options := api.ServerOptions{Chassis: chassis, Credentials: credentials}
	options.Logger = slog.New(slog.DiscardHandler)
	client, _ := api.NewClient(chassis, credentials)
	for _, slot := range []int{0, 2, 3} {
		cardOptions := options
		cardOptions.Member = fabric.CardMember(slot)
		go func() { _ = api.Serve(t.Context(), cardOptions, api.NewCardHandler(idleCard{})) }() // The wait below fails too.
		testutil.WaitUntil(t, "the card", func() bool {
			_, err := client.GetCardStatus(context.Background(), slot)
			return err == nil
		})
	}
	options.StateDirectory = t.TempDir()
	tlsConfig, _ := credentials.NewClientTLSConfig()
	return testGateway{newGateway(t.Context(), options, client), &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}}
}

func (g testGateway) getSettings(revision uint64, port uint16) api.ManagementSettings {
	return api.ManagementSettings{Revision: revision, Management: config.Management{
		Listen: netip.AddrPortFrom(g.options.Chassis.API.Addr(), port),
		Tokens: []config.Token{
			{Name: "reader", Role: config.RoleRead, SHA256: config.HashToken("r")},
			{Name: "writer", Role: config.RoleAdmin, SHA256: config.HashToken("w")},
		},
	}}
}

func (g testGateway) send(t *testing.T, token, requestLine string) (status int, body string) {
	method, path, _ := strings.Cut(requestLine, " ")
	request, _ := http.NewRequest(method, "https://"+g.address.String()+path, nil)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := g.http.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func TestRolesLimitRequests(t *testing.T) {
	g := startGateway(t)
	g.applySettings(g.getSettings(1, 17700))
	for _, test := range []struct {
		token, request string
		expected       int
	}{
		{"", "GET /v1/router", 401},
		{config.HashToken("r").String(), "GET /v1/router", 401},
		{g.options.Credentials.Token, "GET /v1/router", 200},
		{"r", "GET /processes/card-0/v1/card", 200},
		{"r", "POST /processes/card-0/v1/fib/lookup", 200},
		{"r", "GET /processes/card-1/v1/card", 502},
		{"r", "GET /processes/card-4/v1/card", 404},
		{"r", "GET /v1/bgp/summary", 503},
		{"r", "POST /v1/config/diff", 403},
		{"r", "POST /processes/processor-0/v1/switchover", 403},
		{"r", "PUT /processes/card-0/v1/executables/0", 403},
		{"r", "GET /processes/card-0/debug/pprof/", 403},
		{"r", "GET /processes/card-0/%64ebug/pprof/", 403},
		{"w", "GET /processes/card-0/debug/pprof/", 200},
		{"w", "GET /processes/processor-0/internal/management", 403},
		{"w", "POST /v1/switchover", 503},
	} {
		if status, body := g.send(t, test.token, test.request); status != test.expected {
			t.Errorf("%s with token %q = %d %s, expected %d", test.request, test.token, status, body, test.expected)
		}
	}
}

func TestMetricsNameEachProcess(t *testing.T) {
	g := startGateway(t)
	g.applySettings(g.getSettings(1, 17700))
	_, metrics := g.send(t, "r", "GET /metrics")
	for _, sample := range []string{
		`nsfr_process_up{process="card-0"} 1`, `nsfr_process_up{process="processor-1"} 0`, `nsfr_card_ready{process="card-0"} 1`,
		`go_gc_duration_seconds_count{process="card-0"}`,
	} {
		if !strings.Contains(metrics, sample) {
			t.Errorf("the metrics lack %s", sample)
		}
	}
}

func TestEndpointSurvivesOutdatedAndUnusableSettings(t *testing.T) {
	g := startGateway(t)
	first := g.getSettings(5, 17700)
	g.applySettings(first)
	if report := g.applySettings(g.getSettings(4, 17701)); report.Revision != 0 || g.address != first.Listen {
		t.Errorf("a standby's earlier revision has moved the endpoint to %s", g.address)
	}
	unusable := g.getSettings(6, 17702)
	blocker, err := net.Listen("tcp", unusable.Listen.String())
	if err != nil {
		t.Fatal(err)
	}
	defer blocker.Close()
	if problem := g.applySettings(unusable).Problem; !strings.Contains(problem, "in use") || g.address != first.Listen {
		t.Errorf("problem = %q and endpoint = %s, expected the previous endpoint", problem, g.address)
	}
	newHistory := g.getSettings(1, 17703)
	newHistory.IsActive = true
	if problem := g.applySettings(newHistory).Problem; problem != "" || g.address != newHistory.Listen {
		t.Errorf("problem = %q and endpoint = %s, expected that of the active processor", problem, g.address)
	}
}
