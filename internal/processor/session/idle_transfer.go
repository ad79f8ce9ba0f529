package session

import (
	"time"

	"nsfr/internal/processor/recovery"
	"nsfr/internal/wire/route"
)

// Only a local restart retains the routes of a neighbor without graceful restart. That neighbor sends no End-of-RIB,
// so idleTimeout without progress stands in for it. Changes of routes that it has already resent are no progress.
const (
	idleTimeout          = 3 * time.Second
	transferPollInterval = 250 * time.Millisecond
)

// RouteCounts count the routes of a neighbor in all families.
type RouteCounts struct{ Received, Stale int }

// transferProgress follows the table transfer of one connection.
type transferProgress struct {
	id connectionID
	// best holds the lowest count of stale routes, and the received ones at their last advance.
	best       RouteCounts
	sampleTime time.Time
	// idlePollCount counts the polls since the last progress that have found no import running.
	idlePollCount int
}

func (m *machine) awaitsIdleTransfer() bool {
	return m.isEstablished() && !m.selected.negotiated.GracefulRestart && m.isNeighborRestarting()
}

// getTransferPollTime returns when observeTransfer is due, or the zero time.
func (m *machine) getTransferPollTime() time.Time {
	switch {
	case !m.awaitsIdleTransfer():
		return time.Time{}
	case m.transfer.id != m.selected.id:
		return m.now
	default:
		return m.transfer.sampleTime.Add(transferPollInterval)
	}
}

// observeTransfer sweeps the stale routes if the transfer has ended. isImporting is set if counts may lack UPDATEs that have been read.
func (m *machine) observeTransfer(counts RouteCounts, isImporting bool) {
	if !m.awaitsIdleTransfer() {
		return
	}
	progress := &m.transfer
	if progress.id != m.selected.id {
		*progress = transferProgress{id: m.selected.id, best: counts}
	} else if !isImporting {
		progress.idlePollCount++
	}
	if counts.Stale < progress.best.Stale {
		progress.best.Stale, progress.idlePollCount = counts.Stale, 0
	}
	if recovery.HasAdvanced(progress.best.Received, counts.Received) {
		progress.best.Received, progress.idlePollCount = counts.Received, 0
	}
	progress.sampleTime = m.now
	for _, family := range route.Families {
		if progress.idlePollCount >= int(idleTimeout/transferPollInterval) && !m.families[family].StaleDeadline.IsZero() {
			m.sweepFamily(family, "the neighbor lacks graceful restart and its transfer is idle")
		}
	}
}

// pollTransfer returns apply, which may be nil, preceded by observeTransfer if that is due at now.
func (p *Peer) pollTransfer(now time.Time, apply func(*machine)) func(*machine) {
	if due := p.machine.getTransferPollTime(); due.IsZero() || now.Before(due) {
		return apply
	}
	isImporting := p.IsImporting() // The counts then include every import that has finished.
	var counts RouteCounts
	if p.countRoutes != nil {
		counts = p.countRoutes()
	}
	return func(m *machine) {
		m.observeTransfer(counts, isImporting)
		if apply != nil {
			apply(m)
		}
	}
}
