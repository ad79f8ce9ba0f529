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

// fatalUpdateHoldDown is how long a session stays down after one of its UPDATEs
// has killed a processor repeatedly. A clear ends it.
const fatalUpdateHoldDown = 10 * time.Minute

var errSuspectUpdate = errors.New("an UPDATE was being applied when a processor died")

// GuardImport implements replication.Tables. Only a session can apply a suspect.
func (t *tables) GuardImport(neighbor netip.Addr, stream *rib.Stream) func(updates []byte) error {
	importer := importguard.Importer{
		Guard: t.processor.guard, Source: t.layout.sources[neighbor], Neighbor: neighbor, Apply: stream.Import,
		RunSuspect: func(func() error) error { return errSuspectUpdate },
	}
	return importer.Import
}

// runSuspect calls apply while the cards hold a deadline that makes the next
// processor keep this neighbor down.
func (n *neighbor) runSuspect(apply func() error) error {
	defer n.publishHoldDown(time.Time{})
	if err := n.active.programmer.WaitInstalled(n.active.ctx, n.publishHoldDown(time.Now().Add(fatalUpdateHoldDown))); err != nil {
		return err
	}
	return apply()
}

// publishHoldDown returns the sequence of the change, or 0 if there is none.
func (n *neighbor) publishHoldDown(deadline time.Time) (sequence uint64) {
	return n.publishEntry(func(entry *fib.Neighbor) { entry.HoldDownDeadline.Time = deadline })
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
