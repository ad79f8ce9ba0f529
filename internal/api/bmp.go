package api

import (
	"context"
	"net/netip"
	"time"

	"nsfr/internal/config"
)

// The states of a BMP station.
const (
	// StationWaiting precedes the first connection of an epoch, which follows its recovery.
	StationWaiting = "waiting"
	// StationSynchronizing lasts until a connection has sent the tables.
	StationSynchronizing = "synchronizing"
	StationUp            = "up"
	StationDown          = "down"
)

// BMPStation is the state of one monitoring station. Its counters begin with the epoch.
type BMPStation struct {
	Address netip.AddrPort     `json:"address"`
	Monitor []config.RouteView `json:"monitor"`
	State   string             `json:"state"`
	// Since is when the last connection began or ended.
	Since     time.Time `json:"since,omitzero"`
	LastError string    `json:"last_error"`
	// PeerCount counts the neighbors that the station knows as up.
	PeerCount int `json:"peer_count"`
	// PendingCount bounds the routes whose state the station has yet to be sent.
	PendingCount    int    `json:"pending_count"`
	SentBytes       uint64 `json:"sent_bytes"`
	ConnectionCount uint64 `json:"connection_count"`
}

// ListBMPStations returns the stations in the order of the config.
func (c *Client) ListBMPStations(ctx context.Context) ([]BMPStation, error) {
	return queryActive[[]BMPStation](ctx, c, "/v1/bmp")
}

func addBMPMetrics(sink metricSink, stations []BMPStation) {
	for _, station := range stations {
		sink := sink.withLabel("station", station.Address.String())
		isConnected := station.State == StationUp || station.State == StationSynchronizing
		sink.addFlag("bmp_station_up", "Whether the station is connected.", isConnected)
		sink.addGauge("bmp_station_pending_routes", "Routes that the station has yet to be sent.", float64(station.PendingCount))
		sink.addCounter("bmp_station_sent_bytes_total", "Bytes sent to the station.", station.SentBytes)
	}
}
