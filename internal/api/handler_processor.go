package api

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"nsfr/internal/config"
)

type processorHandler struct {
	backend Backend
	logger  *slog.Logger
	// parseMutex serializes config parsing, which takes about 25 times the
	// text's size in memory.
	parseMutex  sync.Mutex
	commitMutex sync.Mutex
	gateway     gatewayState
	options     ServerOptions
}

// NewProcessorHandler returns the endpoints of a route processor.
func NewProcessorHandler(backend Backend) Handler {
	return &processorHandler{backend: backend}
}

func (h *processorHandler) addRoutes(s *server) {
	h.logger, s.confirmEpoch = s.logger, h.backend.ConfirmEpoch
	h.addManagementRoutes(s)
	handleQuery(s, "GET /v1/role", func(*http.Request) (ProcessorRole, error) { return h.backend.GetRole(), nil })
	handleQuery(s, "GET /v1/redundancy", passContext(h.backend.GetRedundancy))
	handleCommand(s, "POST /v1/switchover", h.switchOver)

	handleQuery(s, "GET /v1/bgp/summary", passContext(h.getSummary))
	handleQuery(s, "GET /v1/bgp/neighbors/{address}", h.getNeighbor)
	handleCommand(s, "POST /v1/bgp/neighbors/{address}/clear", h.clearNeighbor)

	handleQuery(s, "GET /v1/bmp", passContext(h.backend.ListBMPStations))

	handleQuery(s, "GET /v1/routes/{destination...}", h.lookupRoute)
	handleDump(s, "GET /v1/routes", contentTypeJSONLines, h.dumpRoutes)
	handleDump(s, "GET /v1/routes.mrt", contentTypeBinary, h.dumpMRT)

	handleQuery(s, "GET /v1/rpki", passContext(h.backend.GetRPKI))
	handleQuery(s, "GET /v1/rpki/records/{destination...}", h.listRPKIRecords)

	handleQuery(s, "GET /v1/isis/database", passContext(h.backend.GetISISDatabase))
	handleQuery(s, "GET /v1/isis/database/own", passContext(h.getOwnLSPs))
	handleQuery(s, "GET /v1/isis/routes", passContext(h.backend.ListISISRoutes))

	handleQuery(s, "GET /v1/config", h.getConfig)
	handleQuery(s, "GET /v1/config/history", passContext(h.backend.GetConfigHistory))
	handleCommand(s, "POST /v1/config/diff", h.diffConfig)
	handleCommand(s, "POST /v1/config/commit", h.commitConfig)
	handleCommand(s, "POST /v1/config/confirm", h.confirmCommit)
}

func passContext[Result any](handle func(context.Context) (Result, error)) func(*http.Request) (Result, error) {
	return func(request *http.Request) (Result, error) { return handle(request.Context()) }
}

type switchoverRequest struct {
	Force bool `json:"force,omitempty"`
}

func (h *processorHandler) switchOver(request *http.Request, body switchoverRequest) (struct{}, error) {
	h.logger.Info("switchover requested", "force", body.Force, "user", GetUser(request.Context()))
	if body.Force {
		return struct{}{}, h.backend.ForceSwitchover(request.Context())
	}
	return struct{}{}, h.backend.Switchover(request.Context())
}

func (h *processorHandler) getSummary(ctx context.Context) (BGPSummary, error) {
	summary, err := h.backend.GetBGPSummary(ctx)
	slices.SortFunc(summary.Neighbors, func(a, b Neighbor) int { return a.Address.Compare(b.Address) })
	for index := range summary.Neighbors {
		summary.Neighbors[index].deriveFields(summary.AS)
	}
	return summary, err
}

func (n *Neighbor) deriveFields(localAS uint32) {
	peering := config.Peering{AS: n.AS, Import: config.PolicyChain(n.ImportPolicy), Export: config.PolicyChain(n.ExportPolicy)}
	n.PolicyWarning = peering.GetPolicyWarning(localAS)
	for index := range n.Families {
		if family := &n.Families[index]; !family.StaleDeadline.IsZero() {
			family.StaleSecondsLeft = max(0, time.Until(family.StaleDeadline)).Round(time.Millisecond).Seconds()
		}
	}
}

func (h *processorHandler) getNeighbor(request *http.Request) (Neighbor, error) {
	address, err := ParseNeighborAddress(request.PathValue("address"))
	if err != nil {
		return Neighbor{}, err
	}
	summary, err := h.getSummary(request.Context())
	if err != nil {
		return Neighbor{}, err
	}
	for _, neighbor := range summary.Neighbors {
		if neighbor.Address == address {
			return neighbor, nil
		}
	}
	return Neighbor{}, Errorf(ErrNotFound, "neighbor %s is not configured", address)
}

type clearRequest struct {
	Mode ClearMode `json:"mode"`
}

func (h *processorHandler) clearNeighbor(request *http.Request, body clearRequest) (struct{}, error) {
	address, err := ParseNeighborAddress(request.PathValue("address"))
	if err != nil {
		return struct{}{}, err
	}
	if !slices.Contains([]ClearMode{ClearSoft, ClearGraceful, ClearHard}, body.Mode) {
		return struct{}{}, Errorf(ErrInvalid, "mode %q is not soft, graceful or hard", body.Mode)
	}
	if err := h.backend.ConfirmEpoch(request.Context()); err != nil {
		return struct{}{}, err
	}
	h.logger.Info("clear requested", "neighbor", address, "mode", body.Mode, "user", GetUser(request.Context()))
	return struct{}{}, h.backend.ClearNeighbor(request.Context(), address, body.Mode)
}
