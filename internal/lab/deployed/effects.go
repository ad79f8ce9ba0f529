package deployed

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"nsfr/internal/lab/emulator"
	"nsfr/internal/lab/record"
)

// MaxOutage is the longest time for which an unchanged destination may lose traffic.
const MaxOutage = 50 * time.Millisecond

// EffectKind says who noticed something.
type EffectKind string

// The kinds of effects.
const (
	ConnectionReset EffectKind = "connection_reset"
	HandshakeReset  EffectKind = "handshake_reset"
	BFDFailure      EffectKind = "bfd_failure"
	AdjacencyReset  EffectKind = "adjacency_reset"
	Withdrawal      EffectKind = "withdrawal"
	TrafficLoss     EffectKind = "traffic_loss"
	WrongTable      EffectKind = "wrong_table"
)

// EffectKinds lists all kinds.
var EffectKinds = []EffectKind{ConnectionReset, HandshakeReset, BFDFailure, AdjacencyReset, Withdrawal, TrafficLoss, WrongTable}

// Effect is something that a neighbor or a packet noticed, and that no disturbance explains.
type Effect struct {
	Time        time.Time  `json:"time"`
	Kind        EffectKind `json:"kind"`
	Description string     `json:"description"`
	// FaultNumber is that of the last fault before Time, from 1. The caller sets it.
	FaultNumber int `json:"fault_number"`
}

func newEffect(at record.Time, kind EffectKind, format string, arguments ...any) Effect {
	return Effect{Time: at.ToTime(), Kind: kind, Description: fmt.Sprintf(format, arguments...)}
}

// String returns one line.
func (e Effect) String() string {
	return fmt.Sprintf("%s, after fault %d: %s", e.Time.Format("15:04:05.000"), e.FaultNumber, e.Description)
}

// sessionHistory is what happened to one emulated neighbor, each list in time order.
type sessionHistory struct {
	name      string
	events    []emulator.Event
	bfdEvents []record.BFDEvent
	// linkCuts holds the times at which a disturbance cut its link.
	linkCuts []record.Time
}

// isExplainedByCut reports whether the link was cut after since and not after until.
func (h *sessionHistory) isExplainedByCut(since, until record.Time) bool {
	return slices.ContainsFunc(h.linkCuts, func(cut record.Time) bool { return since < cut && cut <= until })
}

// findEffects takes a session and BFD that are up before the first event.
func (h *sessionHistory) findEffects() (effects []Effect) {
	var upSince record.Time
	for _, event := range h.bfdEvents {
		if event.Up {
			upSince = event.Time
		} else if !h.isExplainedByCut(upSince, event.Time) {
			effects = append(effects, newEffect(event.Time, BFDFailure, "BFD of %s failed: %s", h.name, event.Reason))
		}
	}
	var establishedAt, openSentAt record.Time
	for _, event := range h.events {
		at := record.TimeOf(time.Unix(0, event.Time))
		switch event.Kind { //nolint:exhaustive // The other events accompany these.
		case emulator.OpenSent:
			if openSentAt != 0 {
				effects = append(effects, newEffect(at, HandshakeReset, "%s repeats its handshake after %s", h.name, at.Sub(openSentAt)))
			}
			openSentAt = at
		case emulator.SessionEstablished:
			establishedAt, openSentAt = at, 0
		case emulator.ConnectionLost:
			isOwn := event.Reason == emulator.ReasonOwnReset || event.Reason == emulator.ReasonOwnRestart
			if !isOwn && !h.isExplainedByCut(establishedAt, at) {
				effects = append(effects, newEffect(at, ConnectionReset, "%s lost its connection: %s", h.name, event.Reason))
			}
		}
	}
	return effects
}

// outage is a period in which a flow's probes were lost, late or sent to another neighbor than the first one.
type outage struct {
	end      record.Time
	duration time.Duration
}

// findOutages returns every outage of flow, however short.
func findOutages(flow record.Flow, arrivals []record.Arrival) (outages []outage) {
	slices.SortFunc(arrivals, func(a, b record.Arrival) int { return cmp.Compare(a.FirstSequence, b.FirstSequence) })
	var nextSequence uint32
	getLostTime := func(sequence uint32) time.Duration {
		return time.Duration(max(sequence, nextSequence)-nextSequence) * flow.Interval
	}
	for _, arrival := range arrivals {
		if arrival.Egress == arrivals[0].Egress {
			duration := max(getLostTime(arrival.FirstSequence)+arrival.InitialDelayIncrease, arrival.MaxDelayIncrease)
			outages = append(outages, outage{arrival.Start, duration})
			nextSequence = max(nextSequence, arrival.FirstSequence+arrival.Count)
		}
	}
	return append(outages, outage{flow.End, getLostTime(flow.SentCount)})
}
