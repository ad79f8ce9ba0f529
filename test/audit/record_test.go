//go:build audit

package audit

import (
	"math"
	"sync"
	"time"
)

// startTime has no monotonic reading, because kernel timestamps use the wall clock.
var startTime = time.Now().Round(0)

const never = time.Duration(math.MaxInt64 / 2)

// getTime returns the time since startTime, the unit of all recorded times.
func getTime() time.Duration { return time.Since(startTime) }

// recorder is a list that is safe for concurrent use.
type recorder[Item any] struct {
	mutex sync.Mutex
	items []Item
}

func (r *recorder[Item]) add(item Item) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.items = append(r.items, item)
}

func (r *recorder[Item]) takeAll() (items []Item) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	items, r.items = r.items, nil
	return items
}

type eventKind string

const (
	connectionLost    eventKind = "connection lost"
	connectionOpened  eventKind = "connection opened by the router"
	sessionDropped    eventKind = "session dropped"
	endOfRIBReceived  eventKind = "End-of-RIB received"
	endOfRIBRepeated  eventKind = "End-of-RIB repeated"
	staleTimerExpired eventKind = "stale timer expired"
	routeChanged      eventKind = "stable route changed"
	routeRegressed    eventKind = "route returned to an older state"
	sharedRouteLost   eventKind = "route with a fallback path withdrawn"
	bfdFailed         eventKind = "BFD failed"
	// exclusiveRouteLost accompanies routeChanged.
	exclusiveRouteLost  eventKind = "stable route without another path withdrawn"
	forgedRouteReceived eventKind = "route with an invalid origin received"
)

// event is something that a neighbor observed.
type event struct {
	Time     time.Duration
	Kind     eventKind
	Neighbor int
	// Owners are the sources of the routes concerned, or of their fallback paths.
	Owners neighborSet
	Detail string
}

// allowance is what a step declares about one neighbor before it injects a fault.
type allowance struct {
	// ConnectionLossCount is how often the neighbor's TCP connection may be replaced.
	ConnectionLossCount int
	// From ResetTime its session may drop, and from LinkFailureTime its link may fail.
	ResetTime, LinkFailureTime time.Duration
	// From RerouteTime the stable routes that it owns may change, and from
	// ExportChangeTime those that it is sent.
	RerouteTime, ExportChangeTime time.Duration
	// ExpiryTime is the end of the grace period for its routes.
	ExpiryTime time.Duration
	// IsSlow is set if it limits its rate, and IsRefreshing if it has a reason to get routes again.
	IsSlow, IsRefreshing bool
	// IsDrained is set if only a drain lets its routes change.
	IsDrained bool
}

var noAllowance = allowance{ResetTime: never, LinkFailureTime: never, RerouteTime: never, ExportChangeTime: never, ExpiryTime: never}

// keepsConnection reports whether the neighbor's connection must outlast the step.
func (a allowance) keepsConnection() bool { return a.ConnectionLossCount == 0 && a.ResetTime == never }

// reception summarizes the UPDATEs that one neighbor has read.
type reception struct {
	// RepeatedCount counts the announcements of a route that the neighbor held and that never changes.
	UpdateCount, RepeatedCount int
	// Delays has, for each owner, the longest time from a new version to its arrival.
	Delays [64]time.Duration
}

// record is what the clients sent and received during one step.
type record struct {
	StartTime  time.Time
	Allowances []allowance
	// Routers has the index of each neighbor's router.
	Routers []int
	backboneRecord
	// ControlledChecks must fail, because the step is a control that causes their violation.
	ControlledChecks []string
	// IsQuiet is set if the step has neither churn nor config writers.
	IsQuiet bool
	// HasAbsentHelper is set if a neighbor never reconnects. The router's End-of-RIB would
	// sweep its routes, so it cannot precede the stale timers of the other neighbors.
	HasAbsentHelper bool
	// FaultTime is the last loss of an active processor, or zero.
	FaultTime time.Duration
	// StopTime is when the active processor was stopped, or zero. DetectionTime is
	// the documented timeout after which that is noticed.
	StopTime, DetectionTime time.Duration
	StoppedEpoch            epoch
	StoppedRouter           int
	// SettleTime is when the fault was over and the last End-of-RIB was written.
	SettleTime time.Duration
	// StandbyAbsences are the intervals in which a processor was dead.
	StandbyAbsences [][2]time.Duration

	// ForwardingCPUs has the CPU to which each card's fast path is pinned, or noCPU.
	ForwardingCPUs []int
	Stalls         []stall

	Events      []event
	Flows       []flow `json:"-"`
	Receptions  []reception
	BFDGaps     []time.Duration
	CardSamples [][]cardSample
	Operations  []operation
	// PreviousHistory and History are the config histories before and after the step.
	PreviousHistory, History []revision
	// Differences lists the cards and neighbors whose final table is not that of a cold start.
	Differences []string
}

func newRecord(neighborCount int) *record {
	r := &record{StartTime: startTime, Routers: make([]int, neighborCount)}
	for range neighborCount {
		r.Allowances = append(r.Allowances, noAllowance)
	}
	return r
}
