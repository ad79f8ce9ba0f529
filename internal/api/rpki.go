package api

import (
	"context"
	"net/http"
	"net/netip"
	"time"

	"nsfr/internal/wire/route"
)

// RPKIStatus describes the records with which the router validates origins.
type RPKIStatus struct {
	// The counts are those of the distinct records of all caches.
	IPv4RecordCount int         `json:"ipv4_record_count"`
	IPv6RecordCount int         `json:"ipv6_record_count"`
	Caches          []RPKICache `json:"caches"`
}

// RPKIStateSynchronized is the state of a cache that is connected and has sent its records.
const RPKIStateSynchronized = "synchronized"

// RPKICache is the state of one configured cache.
type RPKICache struct {
	Address netip.AddrPort `json:"address"`
	// State is "connecting", "synchronizing" or RPKIStateSynchronized. The records outlast the connection.
	State string `json:"state"`
	// Since is when the cache last became or ceased to be synchronized, in this epoch.
	Since       time.Time `json:"since,omitzero"`
	RecordCount int       `json:"record_count"`
	// This group describes the last End of Data. It is zero while the router holds no data of the cache.
	ProtocolVersion uint8     `json:"protocol_version"`
	SessionID       uint16    `json:"session_id"`
	Serial          uint32    `json:"serial"`
	UpdatedAt       time.Time `json:"updated_at,omitzero"`
	ExpiresAt       time.Time `json:"expires_at,omitzero"`
	// This group covers this epoch.
	UpdateCount uint64 `json:"update_count"`
	ErrorCount  uint64 `json:"error_count"`
	LastError   string `json:"last_error"`
}

// RPKIRecord is a validated ROA payload.
type RPKIRecord struct {
	Prefix    netip.Prefix     `json:"prefix"`
	MaxLength int              `json:"max_length"`
	AS        uint32           `json:"as"`
	Caches    []netip.AddrPort `json:"caches"`
}

func (h *processorHandler) listRPKIRecords(request *http.Request) ([]RPKIRecord, error) {
	destination, err := ParseDestination(request.PathValue("destination"))
	if err != nil {
		return nil, err
	}
	return h.backend.ListRPKIRecords(request.Context(), destination)
}

// GetRPKI returns the state of the caches.
func (c *Client) GetRPKI(ctx context.Context) (RPKIStatus, error) {
	return queryActive[RPKIStatus](ctx, c, "/v1/rpki")
}

// ListRPKIRecords returns the records that cover destination, the longest first.
func (c *Client) ListRPKIRecords(ctx context.Context, destination netip.Prefix) ([]RPKIRecord, error) {
	return queryActive[[]RPKIRecord](ctx, c, "/v1/rpki/records/"+destination.String())
}

func (h *processorHandler) addRPKIMetrics(ctx context.Context, sink metricSink) {
	status, err := h.backend.GetRPKI(ctx)
	if err != nil || len(status.Caches) == 0 {
		return
	}
	const recordsHelp = "Distinct RPKI records of all caches."
	sink.withFamily(route.IPv4).addGauge("rpki_records", recordsHelp, float64(status.IPv4RecordCount))
	sink.withFamily(route.IPv6).addGauge("rpki_records", recordsHelp, float64(status.IPv6RecordCount))
	for _, cache := range status.Caches {
		sink := sink.withLabel("cache", cache.Address.String())
		sink.addFlag("rpki_cache_up", "Whether the cache is connected and has sent its records.", cache.State == RPKIStateSynchronized)
		sink.addGauge("rpki_cache_records", "Records that the router holds of the cache.", float64(cache.RecordCount))
		sink.addGauge("rpki_cache_expiry_seconds", "Time until those records expire, or 0.", max(time.Until(cache.ExpiresAt), 0).Seconds())
		sink.addCounter("rpki_cache_updates_total", "Complete responses of the cache in this epoch.", cache.UpdateCount)
		sink.addCounter("rpki_cache_errors_total", "Failed connections to the cache in this epoch.", cache.ErrorCount)
	}
}
