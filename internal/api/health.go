package api

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/crashreport"
)

// healthTimeout is short, so that a router without an active processor says so before a fleet command gives up on it.
const healthTimeout = time.Second

// Health is the summary of a router that the fleet commands compare. It is small, and walks no table.
type Health struct {
	Name                string `json:"name"`
	Version             string `json:"version"`
	Revision            uint64 `json:"revision"`
	StandbySynchronized bool   `json:"standby_synchronized"`
	// Ready is Redundancy.Ready, and Reason says why not.
	Ready  bool   `json:"ready"`
	Reason string `json:"reason"`
	// UnprotectedCount counts the established sessions that a takeover would interrupt, with nonstop routing.
	UnprotectedCount int  `json:"unprotected_count"`
	IsRecovering     bool `json:"is_recovering"`
	// LastFailureTime is that of the last unplanned switchover.
	LastFailureTime time.Time `json:"last_failure_time,omitzero"`
	// LastCrashTime is that of the last crash report of a processor, or the zero time. It is nil if the router cannot say.
	LastCrashTime       *time.Time `json:"last_crash_time,omitempty"`
	UnsynchronizedCards []int      `json:"unsynchronized_cards"`
	PrefixCount         int        `json:"prefix_count"`
	// AdjacencyCount counts the neighbors in the router's own LSPs, which merge parallel links.
	AdjacencyCount int `json:"adjacency_count"`
	// UpCircuitCount is that of ISISDatabase.
	UpCircuitCount *int `json:"up_circuit_count,omitempty"`
	// LacksNonstopRouting is set if the config makes every takeover close the connections.
	LacksNonstopRouting bool `json:"lacks_nonstop_routing,omitempty"`
	// Sessions omits those that the config keeps down.
	Sessions []SessionHealth `json:"sessions"`
}

// SessionHealth sums up one session over its families.
type SessionHealth struct {
	Neighbor        netip.Addr `json:"neighbor"`
	IsUp            bool       `json:"is_up"`
	AcceptedCount   int        `json:"accepted_count"`
	AdvertisedCount int        `json:"advertised_count"`
}

// GetHealth fails with ErrNotActive if the router answers, but no processor is active.
func (c *Client) GetHealth(ctx context.Context) (Health, error) {
	if c.isRemote() {
		return decodeResponse[Health](c.sendToGateway(ctx, "/v1/health", nil))
	}
	searchContext, cancel := context.WithTimeout(ctx, healthTimeout)
	defer cancel()
	redundancy, err := c.GetRedundancy(searchContext)
	if err != nil {
		return Health{}, err
	}
	active := redundancy.Epoch.Holder()
	process, processError := c.GetProcess(ctx, active)
	summary, summaryError := decodeResponse[BGPSummary](c.Open(ctx, active, "/v1/bgp/summary"))
	database, isisError := decodeResponse[ISISDatabase](c.Open(ctx, active, "/v1/isis/database/own"))
	if errors.Is(isisError, ErrNotFound) {
		isisError = nil
	}
	health := summarizeHealth(&redundancy, &summary)
	health.Version, health.UpCircuitCount = process.Version, database.UpCircuitCount
	if redundancy.StandbySynchronized { // Any other standby may not answer.
		health.LastCrashTime = c.findLastProcessorCrash(ctx)
	}
	for _, lsp := range database.LSPs {
		health.AdjacencyCount += len(lsp.Neighbors)
	}
	return health, errors.Join(processError, summaryError, isisError)
}

// findLastProcessorCrash returns Health.LastCrashTime.
func (c *Client) findLastProcessorCrash(ctx context.Context) *time.Time {
	ctx, cancel := context.WithTimeout(ctx, healthTimeout/4)
	defer cancel()
	reports, err := c.collectCrashes(ctx, c.ListMembers()[:fabric.ProcessorCount])
	isUnreachable := func(report crashreport.Report) bool { return report.Cause == crashreport.CauseUnreachable }
	if err != nil || slices.ContainsFunc(reports, isUnreachable) {
		return nil
	}
	for _, report := range reports {
		if member, err := fabric.ParseMember(report.Process); err == nil && member.IsProcessor() {
			return &report.Time
		}
	}
	return new(time.Time)
}

func summarizeHealth(redundancy *Redundancy, summary *BGPSummary) Health {
	health := Health{
		Name: summary.Name, Revision: redundancy.ConfigRevision, Ready: redundancy.Ready, Reason: redundancy.Reason,
		StandbySynchronized: redundancy.StandbySynchronized,
		LacksNonstopRouting: !redundancy.NonstopRouting,
		UnprotectedCount:    len(redundancy.UnprotectedSessions),
		IsRecovering:        redundancy.Recovery == nil || redundancy.Recovery.InProgress,
	}
	for _, switchover := range redundancy.Switchovers {
		if switchover.Failure {
			health.LastFailureTime = switchover.Time
		}
	}
	for _, card := range redundancy.Cards {
		if !card.Synchronized {
			health.UnsynchronizedCards = append(health.UnsynchronizedCards, card.Slot)
		}
	}
	for _, table := range summary.Tables {
		health.PrefixCount += table.PrefixCount
	}
	for _, neighbor := range summary.Neighbors {
		session := SessionHealth{Neighbor: neighbor.Address, IsUp: neighbor.IsUp()}
		for _, family := range neighbor.Families {
			session.AcceptedCount += family.AcceptedCount
			session.AdvertisedCount += family.AdvertisedCount
		}
		if !neighbor.PortDisabled {
			health.Sessions = append(health.Sessions, session)
		}
	}
	return health
}
