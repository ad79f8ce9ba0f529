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
	"nsfr/internal/wire/isis"
)

// Status is what the active processor of a router reported about itself. It is
// the only evidence about sessions between two routers.
type Status struct {
	Router string `json:"router"`
	// Time and LastTime are the starts of the first and last request that had this answer.
	Time     Time `json:"time"`
	LastTime Time `json:"last_time"`
	// AnsweredAt is the end of the first request. Records before version 4 lack it.
	AnsweredAt Time `json:"answered_at,omitempty"`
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
	// It also lists the result of ListPendingCircuits.
	PendingPorts []string `json:"pending_ports,omitempty"`
	// Anchors holds the slot of the card that owns each session between loopbacks.
	Anchors map[string]int `json:"anchors,omitempty"`
	// LSPSequence is the sum of the sequence numbers of the router's own LSPs.
	LSPSequence uint64 `json:"lsp_sequence,omitempty"`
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
	// Adjacencies holds the IS-IS adjacencies, by port.
	Adjacencies map[string]Adjacency `json:"adjacencies,omitempty"`
	// NextHopChangeCount counts the changes of the card's resolutions.
	NextHopChangeCount uint64 `json:"next_hop_change_count,omitempty"`
	// LastTime is the start of the last request that had this answer. Records before version 4 lack it.
	LastTime Time `json:"last_time,omitempty"`
	// PinnedCPU is the only CPU on which the card forwards, or nil.
	PinnedCPU *int `json:"pinned_cpu,omitempty"`
}

// Adjacency is the IS-IS state of a port.
type Adjacency struct {
	State string `json:"state"`
	// UpCount counts the transitions to "Up" since the card started.
	UpCount uint64 `json:"up_count"`
}

// lastCardStatus holds the fields of Record.CardStatuses[index] whose change is worth recording.
type lastCardStatus struct {
	status CardStatus
	index  int
}

type cardKey struct {
	router string
	slot   int
}

// ListPendingCircuits returns the IS-IS ports of router that its own LSPs in database omit or hold down.
// It returns all of them while the router sets the overload bit although its config does not.
func ListPendingCircuits(router *topology.Router, database api.ISISDatabase) (ports []string) {
	isUsable := map[string]bool{}
	if database.OverloadReason == "" || database.OverloadReason == "configured" {
		for _, lsp := range database.LSPs {
			for _, neighbor := range lsp.Neighbors {
				isUsable[neighbor.Hostname] = neighbor.Metric < isis.MaxLinkMetric-1
			}
		}
	}
	for _, link := range router.Links {
		if near, far := link.GetEnds(router); link.Kind == topology.Circuit && !isUsable[far.Router.Name] {
			ports = append(ports, near.Port)
		}
	}
	return ports
}

// AddStatus records the answers to requests that began at requestStart.
// redundancy and summary are nil if no active processor answered. database has only the router's own LSPs.
func (r *Recorder) AddStatus(
	router *topology.Router, requestStart time.Time, redundancy *api.Redundancy, summary *api.BGPSummary, database api.ISISDatabase,
) {
	status := Status{Router: router.Name, Unreachable: redundancy == nil || summary == nil}
	if !status.Unreachable {
		status.FlapCounts, status.RestartCounts, status.Refusals = map[string]uint64{}, map[string]uint64{}, map[string]string{}
		status.LimitCeases, status.Anchors = map[string]bgp.ErrorCode{}, map[string]int{}
		status.addRedundancy(redundancy)
		for index := range summary.Neighbors {
			neighbor := summary.Neighbors[index]
			neighbor.Port = router.GetSessionName(neighbor.Port, neighbor.Address)
			if neighbor.Port != summary.Neighbors[index].Port {
				status.Anchors[neighbor.Port] = neighbor.Card
			}
			status.addNeighbor(&neighbor, r.isRouterLink(router, neighbor.Port))
		}
		status.PendingPorts = append(status.PendingPorts, ListPendingCircuits(router, database)...)
		for _, lsp := range database.LSPs {
			status.LSPSequence += uint64(lsp.Sequence)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !status.Unreachable && redundancy.Recovery != nil {
		r.addRecoverySteps(router, redundancy.Recovery.Timeline)
	}
	if index, found := r.lastStatuses[router.Name]; found {
		last := &r.record.Statuses[index]
		status.Time, status.LastTime, status.AnsweredAt = last.Time, last.LastTime, last.AnsweredAt
		if reflect.DeepEqual(status, *last) {
			last.LastTime = max(last.LastTime, TimeOf(requestStart))
			return
		}
	}
	status.Time, status.LastTime, status.AnsweredAt = TimeOf(requestStart), TimeOf(requestStart), Now()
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
		Adjacencies: map[string]Adjacency{}, NextHopChangeCount: card.NextHopChangeCount, PinnedCPU: card.PinnedCPU,
	}
	for _, adjacency := range card.ISISAdjacencies {
		status.Adjacencies[adjacency.Port] = Adjacency{adjacency.State, adjacency.UpCount}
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
	if last := r.lastCards[key]; reflect.DeepEqual(status, last.status) {
		recorded := &r.record.CardStatuses[last.index]
		recorded.LastTime = max(recorded.LastTime, TimeOf(requestStart))
		return
	}
	r.lastCards[key] = lastCardStatus{status, len(r.record.CardStatuses)}
	status.LastTime = TimeOf(requestStart)
	status.Start, status.End, status.Position.Sequence, status.BFDAges = TimeOf(requestStart), Now(), card.FIBSequence, ages
	r.record.CardStatuses = append(r.record.CardStatuses, status)
}
