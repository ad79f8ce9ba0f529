package record

import (
	"reflect"
	"strings"
	"time"

	"nsfr/internal/api"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/lab/topology"
	"nsfr/internal/wire/bgp"
)

// Status is what the active processor of a router reported about itself. It is
// the only evidence about sessions between two routers.
type Status struct {
	Router string `json:"router"`
	// Time and LastTime are the starts of the first and last request that had this answer.
	Time     Time `json:"time"`
	LastTime Time `json:"last_time"`
	// Unreachable is set if no active processor answered.
	Unreachable  bool         `json:"unreachable,omitempty"`
	Epoch        fabric.Epoch `json:"epoch"`
	Recovering   bool         `json:"recovering,omitempty"`
	StandbyReady bool         `json:"standby_ready,omitempty"`
	// NonstopRouting is the setting of that name.
	NonstopRouting bool `json:"nonstop_routing,omitempty"`
	// UnresolvedCount counts the FIB entries that recovery has yet to confirm,
	// and StaleCount the routes that the router retains as a helper.
	UnresolvedCount int `json:"unresolved_count,omitempty"`
	StaleCount      int `json:"stale_count,omitempty"`
	// PendingPorts lists the links to other routers whose session is not
	// Established on a working link, with End-of-RIB received in every family.
	PendingPorts []string `json:"pending_ports,omitempty"`
	// LimitCeases holds, for those of PendingPorts whose neighbor has exceeded a limit, the code of the Cease.
	LimitCeases map[string]bgp.ErrorCode `json:"limit_ceases,omitempty"`
	// FlapCounts and RestartCounts hold the nonzero counts of flaps and of
	// graceful restarts of the links to other routers, by port.
	FlapCounts    map[string]uint64 `json:"flap_counts,omitempty"`
	RestartCounts map[string]uint64 `json:"restart_counts,omitempty"`
	// Refusals holds the reason of each session's last refused graceful restart,
	// by port. That of the router's own restart has the empty key.
	Refusals map[string]string `json:"refusals,omitempty"`
}

// RecoveryStep is one step of a takeover, as the new processor reported it.
type RecoveryStep struct {
	Router string `json:"router"`
	Name   string `json:"name"`
	Time   Time   `json:"time"`
}

// CardStatus is what a card reported about itself between Start and End.
type CardStatus struct {
	Router string `json:"router"`
	Slot   int    `json:"slot"`
	Start  Time   `json:"start"`
	End    Time   `json:"end"`
	// Granted is the highest epoch that the card has granted.
	Granted fabric.Epoch `json:"granted"`
	// Position identifies the last FIB batch that the card applied.
	Position fib.Position `json:"position"`
	// RejectedCount counts the messages rejected for a lower epoch.
	RejectedCount uint64 `json:"rejected_count,omitempty"`
	// BFDDownCounts holds the nonzero BFD failure counts of the links to other routers, by port.
	BFDDownCounts map[string]uint64 `json:"bfd_down_counts,omitempty"`
	// BFDAges holds the time since each of these sessions last changed its state.
	BFDAges map[string]time.Duration `json:"bfd_ages,omitempty"`
}

type cardKey struct {
	router string
	slot   int
}

// AddStatus records the answers to two requests that began at requestStart.
// They are nil if no active processor answered.
func (r *Recorder) AddStatus(router *topology.Router, requestStart time.Time, redundancy *api.Redundancy, summary *api.BGPSummary) {
	status := Status{Router: router.Name, Unreachable: redundancy == nil || summary == nil}
	if !status.Unreachable {
		status.FlapCounts, status.RestartCounts, status.Refusals = map[string]uint64{}, map[string]uint64{}, map[string]string{}
		status.LimitCeases = map[string]bgp.ErrorCode{}
		status.addRedundancy(redundancy)
		for index := range summary.Neighbors {
			neighbor := &summary.Neighbors[index]
			status.addNeighbor(neighbor, r.isRouterLink(router, neighbor.Port))
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !status.Unreachable && redundancy.Recovery != nil {
		r.addRecoverySteps(router, redundancy.Recovery.Timeline)
	}
	if index, found := r.lastStatuses[router.Name]; found {
		last := &r.record.Statuses[index]
		if status.Time, status.LastTime = last.Time, last.LastTime; reflect.DeepEqual(status, *last) {
			last.LastTime = max(last.LastTime, TimeOf(requestStart))
			return
		}
	}
	status.Time, status.LastTime = TimeOf(requestStart), TimeOf(requestStart)
	r.lastStatuses[router.Name] = len(r.record.Statuses)
	r.record.Statuses = append(r.record.Statuses, status)
}

func (r *Recorder) isRouterLink(router *topology.Router, port string) bool {
	return r.record.Topology.GetNeighbor(router.Name+"/"+port) == nil
}

func (r *Recorder) addRecoverySteps(router *topology.Router, timeline []api.TimelineEvent) {
	for _, event := range timeline {
		if step := (RecoveryStep{router.Name, event.Name, TimeOf(event.Time)}); !r.recordedSteps[step] {
			r.recordedSteps[step] = true
			r.record.RecoverySteps = append(r.record.RecoverySteps, step)
		}
	}
}

func (s *Status) addRedundancy(redundancy *api.Redundancy) {
	s.Epoch, s.StandbyReady, s.NonstopRouting = redundancy.Epoch, redundancy.Ready, redundancy.NonstopRouting
	if recovery := redundancy.Recovery; recovery != nil {
		s.Recovering, s.UnresolvedCount = recovery.InProgress, recovery.UnresolvedCount
		if !recovery.Graceful && recovery.Reason != "" {
			s.Refusals[""] = recovery.Reason
		}
	}
}

// limitCeases maps a part of api.Neighbor.LastError to the Cease that the router has sent.
var limitCeases = map[string]bgp.ErrorCode{
	"exceed maximum_prefixes":        bgp.MaximumPrefixesReached,
	"exceed maximum_attribute_bytes": bgp.OutOfResources,
}

func (s *Status) addNeighbor(neighbor *api.Neighbor, isRouter bool) {
	isPending := neighbor.State != api.StateEstablished || neighbor.StateReason != ""
	for _, family := range neighbor.Families {
		s.StaleCount += family.StaleCount
		isPending = isPending || !family.EndOfRIBReceived && !family.NotNegotiated
	}
	if neighbor.RestartRefusal != "" {
		s.Refusals[neighbor.Port] = neighbor.RestartRefusal
	}
	if isRouter && isPending {
		s.PendingPorts = append(s.PendingPorts, neighbor.Port)
		for text, code := range limitCeases {
			if strings.Contains(neighbor.LastError, text) {
				s.LimitCeases[neighbor.Port] = code
			}
		}
	}
	if isRouter && neighbor.FlapCount > 0 {
		s.FlapCounts[neighbor.Port] = neighbor.FlapCount
	}
	if isRouter && neighbor.RestartCount > 0 {
		s.RestartCounts[neighbor.Port] = neighbor.RestartCount
	}
}

// AddCardStatus records the answer to a request that began at requestStart. It
// drops an answer that shows only progress within the granted epoch.
func (r *Recorder) AddCardStatus(router *topology.Router, requestStart time.Time, card api.CardStatus) {
	status := CardStatus{
		Router: router.Name, Slot: card.Slot, Granted: card.Epoch, RejectedCount: card.StaleEpochCount,
		Position: fib.Position{Epoch: card.FIBEpoch}, BFDDownCounts: map[string]uint64{},
	}
	if card.FIBEpoch != card.Epoch {
		status.Position.Sequence = card.FIBSequence
	}
	ages := map[string]time.Duration{}
	for _, session := range card.BFDSessions {
		if session.DownCount > 0 && r.isRouterLink(router, session.Port) {
			status.BFDDownCounts[session.Port], ages[session.Port] = session.DownCount, time.Since(session.Since)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := cardKey{router.Name, card.Slot}
	if reflect.DeepEqual(status, r.lastCards[key]) {
		return
	}
	r.lastCards[key] = status
	status.Start, status.End, status.Position.Sequence, status.BFDAges = TimeOf(requestStart), Now(), card.FIBSequence, ages
	r.record.CardStatuses = append(r.record.CardStatuses, status)
}
