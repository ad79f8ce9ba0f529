package processor

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"nsfr/internal/chassis/fib"
	"nsfr/internal/processor/importguard"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
)

const (
	// fatalUpdateHoldDown is how long a session stays down after one of its UPDATEs
	// has killed a processor repeatedly. A clear ends it.
	fatalUpdateHoldDown = 10 * time.Minute
	// If a processor dies within suspectTimeout of applying a suspect, its successor
	// imports nothing from that neighbor for the rest of that time, at least half of it.
	// The replacement process meanwhile reports whether the suspect was fatal.
	suspectTimeout = time.Second
	// fatalReportTimeout is how long after its start a process repeats that report.
	fatalReportTimeout = 5 * time.Second
)

var errSuspectUpdate = errors.New("an UPDATE was being applied when two processors died")

// GuardImport implements replication.Tables. Only a session can apply a suspect.
func (t *tables) GuardImport(neighbor netip.Addr, stream *rib.Stream) *importguard.Importer {
	return &importguard.Importer{
		Guard: t.processor.guard, Source: t.layout.sources[neighbor], Neighbor: neighbor, Apply: stream.ImportWithFlag,
		BeforeSuspect: func() error { return errSuspectUpdate },
	}
}

// announceSuspect returns once the cards have a SuspectDeadline for the neighbor.
func (n *neighbor) announceSuspect() error {
	sequence := n.publishEntry(func(entry *fib.Neighbor) {
		if time.Until(entry.SuspectDeadline.Time) < suspectTimeout/2 {
			entry.SuspectDeadline.Time = time.Now().Add(suspectTimeout)
		}
	})
	if sequence == 0 {
		return nil
	}
	return n.active.programmer.WaitInstalled(n.active.ctx, sequence)
}

// getFatalNeighbor returns the neighbor whose UPDATE has just killed the previous process, if any.
func (p *processor) getFatalNeighbor() netip.Addr {
	if time.Since(p.startTime) > fatalReportTimeout {
		return netip.Addr{}
	}
	return p.guard.FatalNeighbor
}

// holdDown ends the session of address, if there is one, for fatalUpdateHoldDown.
func (a *active) holdDown(address netip.Addr) {
	if n := a.getNeighbors()[address]; n != nil {
		deadline := time.Now().Add(fatalUpdateHoldDown)
		n.publishHoldDown(deadline)
		n.peer.HoldDown(deadline)
	}
}

func (n *neighbor) publishHoldDown(deadline time.Time) {
	n.publishEntry(func(entry *fib.Neighbor) { entry.HoldDownDeadline.Time = deadline })
}

// convertImportError holds the session down if the RIB has deleted its routes.
func convertImportError(err error) error {
	switch {
	case errors.Is(err, rib.ErrImportPanic):
		return fmt.Errorf("%w: %w, %w", bgp.NewNotification(bgp.OutOfResources), err, session.ErrHoldDown)
	case errors.Is(err, rib.ErrLimitExceeded):
		return fmt.Errorf("%w, %w", err, session.ErrHoldDown)
	default:
		return err
	}
}
