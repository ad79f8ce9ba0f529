package api

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/config"
)

// The gateway (package gateway) serves management.listen. It learns the settings by keeping one request
// open to each processor, which also says which revision it has applied.
const (
	managementWatchPath = internalPath + "management"
	listenCheckPath     = internalPath + "listen-check"
	// managementWatchTimeout ends an idle request before the client's responseTimeout does.
	managementWatchTimeout = 45 * time.Second
	// gatewayTimeout bounds how long a commit waits for the gateway, which may not run.
	gatewayTimeout = 2 * time.Second
)

// ManagementSettings are those of one committed revision. Revision is 0 before a processor has a config.
type ManagementSettings struct {
	Revision uint64 `json:"revision"`
	config.Management
	// IsActive is set if they come from the active processor.
	IsActive bool `json:"is_active,omitempty"`
}

// ManagementStatus describes remote access to a router.
type ManagementStatus struct {
	Listen netip.AddrPort `json:"listen,omitzero"`
	// Problem says why the router does not listen there.
	Problem string `json:"problem"`
	// Fingerprint identifies the router's certificate.
	Fingerprint string      `json:"fingerprint"`
	Tokens      []TokenInfo `json:"tokens"`
}

// TokenInfo is a token without its hash.
type TokenInfo struct {
	Name string           `json:"name"`
	Role config.TokenRole `json:"role"`
}

// GatewayReport says which revision the gateway has applied, or 0.
type GatewayReport struct {
	Revision uint64
	// Problem, unless empty, says why Listen is not the endpoint of that revision.
	Problem string
	Listen  netip.AddrPort
}

// gatewayState is what the gateway has last reported to a processor.
type gatewayState struct {
	mutex  sync.Mutex
	report GatewayReport
	// changed is nil, or is closed at the next report.
	changed chan struct{}
}

func (g *gatewayState) update(report GatewayReport) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.report = report
	if g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// getListen returns the endpoint that the gateway has reported, or else configured.
func (g *gatewayState) getListen(configured netip.AddrPort) netip.AddrPort {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return cmp.Or(g.report.Listen, configured)
}

// waitForRevision returns, within gatewayTimeout, why the gateway does not serve the settings of revision, or "".
func (g *gatewayState) waitForRevision(ctx context.Context, revision uint64) (problem string) {
	ctx, cancel := context.WithTimeout(ctx, gatewayTimeout)
	defer cancel()
	for {
		g.mutex.Lock()
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		isApplied, problem, changed := g.report.Revision >= revision, g.report.Problem, g.changed
		g.mutex.Unlock()
		if isApplied {
			return problem
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return "the supervisor has not applied the settings"
		}
	}
}

func (h *processorHandler) addManagementRoutes(s *server) {
	h.options = s.options
	s.tokens = h
	h.addUpgradeRoutes(s)
	handleQuery(s, "GET "+managementWatchPath, h.watchManagement)
	handleQuery(s, "GET /v1/management", func(request *http.Request) (ManagementStatus, error) {
		if h.backend.GetRole().Role != RoleActive {
			return ManagementStatus{}, ErrNotActive
		}
		settings, _ := h.backend.GetManagement()
		status := ManagementStatus{Listen: settings.Listen, Fingerprint: GetFingerprint(s.options.Credentials.CertificatePEM)}
		if settings.Listen.IsValid() {
			status.Problem = h.gateway.waitForRevision(request.Context(), settings.Revision)
		}
		for _, token := range settings.Tokens {
			status.Tokens = append(status.Tokens, TokenInfo{token.Name, token.Role})
		}
		return status, nil
	})
}

// GetCachedSettings implements TokenSource.
func (h *processorHandler) GetCachedSettings() ManagementSettings {
	settings, _ := h.backend.GetManagement()
	return settings
}

// GetCurrentSettings implements TokenSource. It needs no other process, because no commit is acknowledged without both processors.
func (h *processorHandler) GetCurrentSettings(ctx context.Context) (ManagementSettings, error) {
	for {
		bound := h.backend.GetRevisionBound()
		settings, changed := h.backend.GetManagement()
		if bound != 0 && settings.Revision >= bound {
			return settings, nil
		}
		select {
		case <-changed:
		case <-time.After(discoveryPollInterval):
		case <-ctx.Done():
			return ManagementSettings{}, Errorf(ErrNotActive, "%s does not know the committed config", h.options.Member)
		}
	}
}

func (h *processorHandler) watchManagement(request *http.Request) (ManagementSettings, error) {
	query := request.URL.Query()
	if query.Has("current") {
		return h.GetCurrentSettings(request.Context())
	}
	applied, err := strconv.ParseUint(query.Get("applied"), 10, 64)
	if err != nil {
		return ManagementSettings{}, Errorf(ErrInvalid, "parameter applied: %v", err)
	}
	listen, _ := netip.ParseAddrPort(query.Get("listen")) // The gateway may have none.
	h.gateway.update(GatewayReport{Revision: applied, Problem: query.Get("problem"), Listen: listen})
	if settings, changed := h.backend.GetManagement(); settings.Revision == applied {
		select {
		case <-changed:
		case <-time.After(managementWatchTimeout):
		case <-request.Context().Done():
			h.gateway.update(GatewayReport{})
		}
	}
	settings, _ := h.backend.GetManagement()
	settings.IsActive = h.backend.GetRole().Role == RoleActive
	return settings, nil
}

// WatchManagement sends report to the processor in slot. It returns when that processor has another revision, or after a while.
func (c *Client) WatchManagement(ctx context.Context, slot int, report GatewayReport) (ManagementSettings, error) {
	query := url.Values{
		"applied": {strconv.FormatUint(report.Revision, 10)}, "problem": {report.Problem}, "listen": {report.Listen.String()},
	}
	return decodeResponse[ManagementSettings](c.Open(ctx, fabric.ProcessorMember(slot), managementWatchPath+"?"+query.Encode()))
}

// GetCurrentSettings is that method of the TokenSource of the processor in slot.
func (c *Client) GetCurrentSettings(ctx context.Context, slot int) (ManagementSettings, error) {
	return decodeResponse[ManagementSettings](c.Open(ctx, fabric.ProcessorMember(slot), managementWatchPath+"?applied=0&current=true"))
}

// GetManagement describes remote access to the router.
func (c *Client) GetManagement(ctx context.Context) (ManagementStatus, error) {
	return decodeResponse[ManagementStatus](c.sendToActive(ctx, "/v1/management", nil))
}

// listenChange is a move of the gateway's endpoint.
type listenChange struct {
	Before netip.AddrPort `json:"before"`
	After  netip.AddrPort `json:"after"`
}

// checkListen returns an error if the gateway could not make change. If that runs on another machine, a card there tries it.
func (h *processorHandler) checkListen(ctx context.Context, change listenChange) error {
	if change.Before == change.After || !change.After.IsValid() {
		return nil
	} else if change.Before = h.gateway.getListen(change.Before); change.Before == change.After {
		return nil // The gateway has kept it, because the configured one has failed.
	} else if !h.options.Chassis.HasMachines() {
		return change.check()
	}
	client, err := NewClient(h.options.Chassis, h.options.Credentials)
	if err != nil {
		return err
	}
	defer client.Close()
	client.SetReadTimeout(gatewayTimeout)
	for slot := range client.CardCount() {
		_, err = decodeResponse[struct{}](client.send(ctx, fabric.CardMember(slot), listenCheckPath, change))
		if err == nil || errors.Is(err, ErrInvalid) {
			return err
		}
	}
	return Errorf(ErrRefused, "management.listen cannot be checked: %v", err)
}

func (c listenChange) check() error {
	before, after := c.Before, c.After
	trial := after
	if before.Port() == after.Port() && (before.Addr().IsUnspecified() || after.Addr().IsUnspecified()) {
		trial = netip.AddrPortFrom(after.Addr(), 0) // The gateway itself has the port.
	}
	listener, err := net.Listen("tcp", trial.String())
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		return Errorf(ErrInvalid, "management.listen: the router cannot listen on %s: %v", after, failure.Err)
	} else if err != nil {
		return err
	}
	return listener.Close()
}
