package rib

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"nsfr/internal/platform/failpoint"
	"nsfr/internal/processor/rib/admission"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

// ErrImportPanic is wrapped by the error of an Import that has recovered from a
// panic. The neighbor's routes are then deleted, and no lock is held.
var ErrImportPanic = errors.New("panic during import")

// streamInput is the import state of one Stream. Only Import uses it, except for failure.
type streamInput struct {
	scheduled admission.Stream
	// isApplying is the flag of a plain Import.
	isApplying atomic.Bool
	// needsConversion is set if attribute blocks cannot be stored as received.
	needsConversion bool
	// updateCount and routeCount count what Import has applied.
	updateCount, routeCount uint64
	// failure is the result of every Import after the RIB has deleted the neighbor's routes.
	failure atomic.Pointer[error]
}

func newStreamInput(parameters SessionParameters) *streamInput {
	return &streamInput{needsConversion: !parameters.FourByteAS, scheduled: admission.NewStream()}
}

// Import applies a run of whole UPDATE messages whose headers are valid. It
// does not retain updates, and ignores End-of-RIB markers and families that were
// not negotiated. It may wait for the scheduler, until the stream is closed.
//
// An error is ErrClosed, or wraps ErrImportPanic or the *bgp.Notification to send.
// The messages before a malformed one are applied, and none after it.
func (s *Stream) Import(updates []byte) error { return s.ImportWithFlag(updates, &s.input.isApplying) }

// ImportWithFlag is Import that sets isApplying while it holds a turn of the scheduler.
func (s *Stream) ImportWithFlag(updates []byte, isApplying *atomic.Bool) (err error) {
	for updates = slices.Clip(updates); len(updates) > 0 && err == nil; {
		if s.scattersIDs() {
			s.rib.importer.grouping.wait(s.closed)
		}
		if updates, err = s.importTurn(updates, isApplying); err == nil {
			s.rib.importer.waitForLimitCheck(s.neighbor, s.closed)
			err = s.getFailure()
		}
	}
	return err
}

// getFailure returns the reason for which the stream must not store paths, if there is one.
func (s *Stream) getFailure() error {
	if failure := s.input.failure.Load(); failure != nil {
		return *failure
	}
	if s.isClosed() {
		return ErrClosed
	}
	return nil
}

// importTurn applies the first messages of updates, as far as the scheduler allows.
func (s *Stream) importTurn(updates []byte, isApplying *atomic.Bool) (remaining []byte, err error) {
	importer := s.rib.importer
	credit := importer.scheduler.StartTurn(&s.input.scheduled, len(updates), s.closed, s.rib.done)
	if credit == 0 {
		return nil, ErrClosed
	}
	batch := importBatchPool.Get().(*importBatch)
	batch.result = admission.TurnResult{}
	s.neighbor.importWork.Begin()
	isApplying.Store(true)
	defer func() {
		s.neighbor.importWork.End()
		isApplying.Store(false)
		if importer.scheduler.FinishTurn(&s.input.scheduled, batch.result) {
			s.rib.selector.wake.Notify()
			s.rib.selector.expedite.Notify()
		}
		if cause := recover(); cause != nil {
			err = s.failAfterPanic(cause)
		} else {
			importBatchPool.Put(batch)
		}
	}()
	for end := len(updates) - credit; ; importer.bulkBatchCount.Add(1) {
		if updates, err = s.importMessages(batch, updates); err != nil || len(updates) <= end || s.scattersIDs() {
			return updates, err
		}
	}
}

// importMessages applies one batch from the start of updates.
func (s *Stream) importMessages(batch *importBatch, updates []byte) (remaining []byte, err error) {
	remaining, err = batch.importMessages(s, updates, maxBatchUpdateCount)
	switch _, isMalformed := errors.AsType[*bgp.Notification](err); {
	case errors.Is(err, errMixedEncoding) && !s.input.needsConversion:
		s.input.needsConversion = true
		return updates, nil
	case isMalformed && !errors.Is(err, ErrLimitExceeded):
		// The batch has stored nothing. Under graceful restart the session's routes
		// outlive the error, so the messages before the faulty one must not be lost.
		for err = nil; err == nil && len(updates) > 0; {
			updates, err = batch.importMessages(s, updates, 1)
			if errors.Is(err, errMixedEncoding) && !s.input.needsConversion {
				s.input.needsConversion, err = true, nil
			}
		}
		return nil, err
	}
	return remaining, err
}

func (s *Stream) failAfterPanic(cause any) error {
	err := fmt.Errorf("%w: %v", ErrImportPanic, cause)
	if logger := s.neighbor.logger; logger != nil {
		logger.Error("import failed", "error", err, "stack", string(debug.Stack()))
	}
	s.deletePaths()
	s.input.failure.Store(&err)
	return err
}

// writeAdjRIBIn calls write with in.writerMutex held, unless the stream has failed.
// The caller is inside runShared.
func (s *Stream) writeAdjRIBIn(in *adjRIBIn, write func() error) error {
	in.writerMutex.Lock()
	defer in.writerMutex.Unlock()
	if err := s.getFailure(); err != nil {
		return err
	}
	defer in.scheduleWork()
	return write()
}

// deletePaths deletes every path of the neighbor, unless the stream has failed.
func (s *Stream) deletePaths() {
	for _, in := range s.neighbor.received {
		in.modify(func() {
			if s.getFailure() == nil {
				in.deleteAllPaths()
			}
		})
	}
}

// fatalPrefix is the NLRI 203.0.113.248/29. An UPDATE that ends with it triggers the failpoints of import.
var fatalPrefix = bgp.AppendPrefix(nil, route.MustParsePrefix("203.0.113.248/29"))

func triggerImportFailpoints(message []byte) {
	if !bytes.HasSuffix(message, fatalPrefix) {
		return
	}
	if failpoint.IsEnabled("panic-on-marked-update") {
		panic("failpoint panic-on-marked-update")
	}
	if failpoint.IsEnabled("die-on-marked-update") {
		failpoint.Crash()
	}
}
