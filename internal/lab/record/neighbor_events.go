package record

import (
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/topology"
	"nsfr/internal/lab/workload"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// Change is one entry of the churn log: from Time on, the true route of an
// emulated neighbor for a prefix is Variant. The neighbor sends it at once, or
// with its next table if it has no connection.
type Change struct {
	Time        Time
	PrefixIndex uint32
	// Neighbor is a topology.Neighbor.Index.
	Neighbor uint16
	Variant  workload.Variant
}

// SessionEvent is an emulator.Event of one emulated neighbor.
type SessionEvent struct {
	Kind emulator.EventKind `json:"kind"`
	// Neighbor is a topology.Neighbor.Index.
	Neighbor int                 `json:"neighbor"`
	Time     Time                `json:"time"`
	Family   route.Family        `json:"family,omitzero"`
	Reason   emulator.Reason     `json:"reason,omitempty"`
	Count    int                 `json:"count,omitempty"`
	Code     uint8               `json:"code,omitempty"`
	Subcode  uint8               `json:"subcode,omitempty"`
	Open     *emulator.OpenFlags `json:"open,omitempty"`
	// ResetCause and Transfers are nil in the records of release 0.4.0 and earlier.
	ResetCause *bgp.ErrorCode              `json:"reset_cause,omitempty"`
	Transfers  []workload.TransferProgress `json:"transfers,omitempty"`
}

// RouteEvent is an emulator.RouteEvent for a sampled prefix. Of equal events
// within routeEventResolution at the neighbors of one router and export policy,
// a record keeps maxEqualEventCount.
type RouteEvent struct {
	Time        Time
	PrefixIndex uint32
	// Neighbor is a topology.Neighbor.Index.
	Neighbor uint16
	Action   emulator.RouteAction
}

const (
	routeEventResolution = time.Second
	// One would not do, because the source of a new best path rightly gets a withdrawal.
	maxEqualEventCount = 2
)

// routeEventKey is equal for the route events of which a record keeps only some.
type routeEventKey struct {
	RouteEvent
	exportPolicy string
}

// DroppedRouteEventCount names the Measurement of route events that overflowed a speaker's log.
const DroppedRouteEventCount = "dropped_route_event_count"

// BFDEvent reports that the BFD session of an emulated neighbor entered or left Up.
type BFDEvent struct {
	// Neighbor is a topology.Neighbor.Index.
	Neighbor int  `json:"neighbor"`
	Time     Time `json:"time"`
	Up       bool `json:"up,omitempty"`
	// Failed is set for a path failure, and not for AdminDown.
	Failed bool   `json:"failed,omitempty"`
	Reason string `json:"reason,omitempty"`
}

func convertNanoseconds(unixNanoseconds int64) Time { return TimeOf(time.Unix(0, unixNanoseconds)) }

// AddSpeakerLogs records the logs of a router's emulated neighbors. logs[i]
// belongs to router.Neighbors[i].
func (r *Recorder) AddSpeakerLogs(router *topology.Router, logs []emulator.Log) {
	var added Record
	counts := map[routeEventKey]int{}
	droppedCount := 0
	for position, log := range logs {
		neighbor := router.Neighbors[position].Index
		droppedCount += log.DroppedRouteCount
		for _, event := range log.Events {
			if event.Kind == emulator.OpenReceived { // SessionEstablished repeats it.
				continue
			}
			added.SessionEvents = append(added.SessionEvents, SessionEvent{
				Kind: event.Kind, Neighbor: neighbor, Time: convertNanoseconds(event.Time), Family: event.Family,
				Reason: event.Reason, Count: event.Count, Code: event.Code, Subcode: event.Subcode, Open: event.Open, ResetCause: event.ResetCause,
				Transfers: event.Transfers,
			})
		}
		for _, change := range log.Changes {
			added.Changes = append(added.Changes, Change{convertNanoseconds(change.Time), change.Index, uint16(neighbor), change.Variant})
		}
		var key routeEventKey
		if len(log.Routes) > 0 {
			key.exportPolicy = string(router.Config.FindNeighbor(router.Neighbors[position].IPv4.Address).Export)
		}
		for _, event := range log.Routes {
			key.RouteEvent = RouteEvent{Time: Time(event.Time / int64(routeEventResolution)), PrefixIndex: event.Index, Action: event.Action}
			if counts[key] < maxEqualEventCount {
				counts[key]++
				added.RouteEvents = append(added.RouteEvents, RouteEvent{convertNanoseconds(event.Time), event.Index, uint16(neighbor), event.Action})
			}
		}
	}
	if droppedCount > 0 {
		added.Measurements = []Measurement{{Name: DroppedRouteEventCount, Router: router.Name, Time: Now(), Value: float64(droppedCount)}}
	}
	r.Add(&added)
}
