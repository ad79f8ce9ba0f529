// Package monitoring reports the neighbors and their routes to BMP stations (RFC 7854).
//
//	Router.ListSessions --> Peer Up, Peer Down --+
//	                                             +--> one goroutine and one connection for each station
//	rib.Monitor (each view and family) --> UPDATEs
//
// Routing never calls this package. A station's goroutine polls the state of the router and sends what
// differs from what it has sent, so there is no queue: a slow station gets later and fewer messages.
//
// Each connection starts from nothing, with an Initiation, every Peer Up, the tables and their End-of-RIB. A
// takeover is thus an ordinary reconnection, and the standby holds nothing for BMP.
package monitoring

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/processor/rib"
	"nsfr/internal/wire/bmp"
	"nsfr/internal/wire/route"
)

// Router is the state of an active processor. Its methods are called concurrently, and do not block.
type Router interface {
	// GetName returns the sysName of an Initiation.
	GetName() string
	// ListSessions appends every configured neighbor.
	ListSessions(sessions []Session) []Session
	// DescribeConnection returns the content of the Peer Up of session. It reports false if that connection has ended.
	DescribeConnection(session *Session) (bmp.Connection, bool)
	// Settled returns a channel that is closed once the takeover and the new standby no longer need the CPUs.
	Settled() <-chan struct{}
}

// Session is the state of one neighbor.
type Session struct {
	// Peer has the time at which the session came up or went down.
	Peer   bmp.Peer
	Routes *rib.Neighbor
	// ConnectionID identifies the established connection, and is 0 without one.
	ConnectionID uint64
	// Families lists the negotiated ones, and IsComplete those in which the neighbor has sent its table.
	Families, IsComplete route.FamilySet
	// DownReason and Notification describe the end of the previous connection.
	DownReason   bmp.DownReason
	Notification []byte
}

// errRemoved is the cause with which the context of a station ends if the config no longer has it.
var errRemoved = errors.New("the station is no longer configured")

// Reporter runs the stations of one epoch. It is safe for concurrent use.
type Reporter struct {
	ctx    context.Context
	router Router
	logger *slog.Logger

	mutex    sync.Mutex
	stations []*station
	tasks    sync.WaitGroup
}

// NewReporter returns a Reporter without stations, which runs until ctx ends.
func NewReporter(ctx context.Context, router Router, logger *slog.Logger) *Reporter {
	return &Reporter{ctx: ctx, router: router, logger: logger}
}

// Configure starts and ends stations. It leaves the unchanged ones connected, and does not block.
func (r *Reporter) Configure(configured []config.Station) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.stations
	r.stations = nil
	for _, settings := range configured {
		settings.Monitor = settings.ListViews()
		index := slices.IndexFunc(previous, func(s *station) bool { return s.settings.Address == settings.Address })
		if index >= 0 && reflect.DeepEqual(previous[index].settings, settings) {
			r.stations = append(r.stations, previous[index])
		} else {
			r.stations = append(r.stations, r.startStation(settings))
		}
	}
	for _, s := range previous {
		if !slices.ContainsFunc(configured, func(settings config.Station) bool { return settings.Address == s.settings.Address }) {
			s.cancel(errRemoved)
		} else if !slices.Contains(r.stations, s) {
			s.cancel(nil)
		}
	}
}

func (r *Reporter) startStation(settings config.Station) *station {
	ctx, cancel := context.WithCancelCause(r.ctx)
	s := &station{settings: settings, router: r.router, logger: r.logger.With("station", settings.Address), cancel: cancel}
	s.status = api.BMPStation{Address: settings.Address, Monitor: settings.Monitor, State: api.StationWaiting}
	r.tasks.Go(func() { s.run(ctx) })
	return s
}

// Wait returns when no station uses the RIB. The context must have ended, and no Configure may follow.
func (r *Reporter) Wait() { r.tasks.Wait() }

// ListStations returns the state of each configured station.
func (r *Reporter) ListStations() (stations []api.BMPStation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, s := range r.stations {
		s.updateStatus(func(status *api.BMPStation) { stations = append(stations, *status) })
	}
	return stations
}
