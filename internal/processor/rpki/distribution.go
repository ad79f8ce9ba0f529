package rpki

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/atomicfile"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/platform/wait"
)

// FileName is the file in a processor's state directory that holds its records.
const FileName = "rpki-records"

const (
	// fileTimeout bounds how long a hung disk delays new records.
	fileTimeout = 500 * time.Millisecond
	// copyTimeout bounds the wait of either processor for a copy to the standby. It exceeds the time that
	// maxRecordCount records take, and a pause after which the standby could still take over.
	copyTimeout    = 5 * time.Second
	redialInterval = 50 * time.Millisecond
)

// The fabric services that a standby dials.
const (
	ServiceRecords fabric.Service = "rpki"
	ServiceOffer   fabric.Service = "rpki-offer"
)

// DialFunc connects to a service of the active processor.
type DialFunc func(context.Context, fabric.Service) (net.Conn, error)

// The active processor sends each snapshot whole, and the standby acknowledges it once its own routes follow it.
const (
	frameSnapshot fabric.FrameType = iota + 1
	frameAcknowledgement
	frameOffer
	frameOfferAnswer
)

// sink is the file or a standby. Service.mutex guards it.
type sink struct {
	held      *snapshot
	isStandby bool
	// writeTime is the start of the write in progress, or zero.
	writeTime time.Time
}

// getDeadline counts from the start of the write in progress, so that a sink which hangs delays only one change.
func (k *sink) getDeadline() time.Time {
	timeout := fileTimeout
	if k.isStandby {
		timeout = copyTimeout
	}
	return cmp.Or(k.writeTime, time.Now()).Add(timeout)
}

// distribute returns once every sink holds next or has passed its deadline.
func (s *Service) distribute(ctx context.Context, next *snapshot) {
	var waits []func()
	s.edit(func() {
		s.latest = next
		for fed := range s.sinks {
			deadline := fed.getDeadline()
			waits = append(waits, func() {
				ctx, cancel := context.WithDeadline(ctx, deadline)
				defer cancel()
				s.waitUntil(ctx, func() bool { return fed.held == next || !s.sinks[fed] })
			})
		}
	})
	for _, waitForSink := range waits {
		waitForSink()
	}
}

// CheckStandby returns an error while a takeover could return routes to older records.
func (s *Service) CheckStandby() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.current.Load()
	isCurrent := func(fed *sink) bool { return fed.isStandby && (fed.held == current || fed.held == s.latest) }
	if len(s.caches) == 0 || slices.ContainsFunc(slices.Collect(maps.Keys(s.sinks)), isCurrent) {
		return nil
	}
	return errors.New("the standby does not have the current RPKI records yet")
}

// feedSink passes the latest snapshot to write whenever the sink lacks it, until ctx ends or write fails.
func (s *Service) feedSink(ctx context.Context, fed *sink, write func(data []byte) error) error {
	s.edit(func() { s.sinks[fed] = true })
	defer s.edit(func() { delete(s.sinks, fed) })
	for {
		var latest *snapshot
		isDue := func() bool {
			latest = s.latest
			return latest != fed.held
		}
		if !s.waitUntil(ctx, isDue) {
			return ctx.Err()
		}
		s.edit(func() { fed.writeTime = time.Now() })
		data, err := latest.encode(time.Now())
		if err == nil {
			err = write(data)
		}
		if err != nil {
			return err
		}
		s.edit(func() { fed.held, fed.writeTime = latest, time.Time{} })
	}
}

// StartStorage keeps the file current until ctx ends. It precedes the first role.
func (s *Service) StartStorage(ctx context.Context) {
	file := &sink{held: s.current.Load()}
	go func() {
		_ = s.feedSink(ctx, file, func(data []byte) error { // It fails only when ctx ends.
			if err := atomicfile.Write(s.path, data); err != nil {
				s.logger.Warn("cannot store the RPKI records", "error", err)
			}
			return nil
		})
	}()
}

func (s *Service) loadFile() *snapshot {
	data, err := os.ReadFile(s.path)
	var loaded *snapshot
	if err == nil {
		loaded, err = decodeSnapshot(data, time.Now(), true, new(Table))
	}
	if err == nil {
		return loaded.removeExpired(time.Now())
	}
	if !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot load the stored RPKI records", "path", s.path, "error", err)
	}
	return &snapshot{table: new(Table)}
}

// ServeStandby feeds the other processor while this one is active, and closes connection.
func (s *Service) ServeStandby(connection net.Conn) {
	defer tcp.Unwrap(connection).Close()
	s.mutex.Lock()
	epochContext := s.epochContext
	s.mutex.Unlock()
	if epochContext == nil {
		return
	}
	ctx, cancel := context.WithCancel(epochContext)
	defer cancel()
	context.AfterFunc(ctx, func() { tcp.Unwrap(connection).Close() })
	acknowledged := wait.NewSignal()
	go func() { // It also notices a standby that exits between two snapshots.
		defer cancel()
		for fabric.ReadJSONFrame(connection, frameAcknowledgement, new(struct{})) == nil {
			acknowledged.Notify()
		}
	}()
	err := s.feedSink(ctx, &sink{isStandby: true}, func(data []byte) error {
		if err := fabric.WriteFrame(connection, frameSnapshot, data); err != nil {
			return err
		}
		select {
		case <-acknowledged:
		case <-ctx.Done():
		}
		return ctx.Err()
	})
	s.logger.Debug("the copy of the RPKI records to the standby ended", "reason", err)
}

// StartStandby follows the active processor, to which dial connects, until ctx ends.
// The returned function waits for that processor's records, for at most copyTimeout.
func (s *Service) StartStandby(ctx context.Context, dial DialFunc) (waitForRecords func()) {
	received := make(chan struct{})
	go s.followActive(ctx, dial, sync.OnceFunc(func() { close(received) }))
	return func() {
		select {
		case <-received:
		case <-time.After(copyTimeout):
			s.logger.Warn("the active processor has not sent its RPKI records", "timeout", copyTimeout)
		case <-ctx.Done():
		}
	}
}

func (s *Service) followActive(ctx context.Context, dial DialFunc, onReceived func()) {
	if err := s.offerRecords(ctx, dial); err != nil {
		s.logger.Debug("the offer of the RPKI records to the active processor failed", "error", err)
	}
	for {
		connection, err := dial(ctx, ServiceRecords)
		if err == nil {
			err = s.receiveSnapshots(ctx, connection, onReceived)
		}
		s.logger.Debug("the copy of the RPKI records from the active processor ended", "reason", err)
		if wait.Sleep(ctx, redialInterval) != nil {
			return
		}
	}
}

func (s *Service) receiveSnapshots(ctx context.Context, connection net.Conn, onReceived func()) error {
	defer tcp.Unwrap(connection).Close()
	defer context.AfterFunc(ctx, func() { tcp.Unwrap(connection).Close() })()
	for {
		data, err := readSnapshotFrame(connection)
		if err != nil {
			return err
		}
		decode := func(current *snapshot) (*snapshot, error) {
			return decodeSnapshot(data, time.Now(), false, current.table)
		}
		if err := s.update(ctx, decode); err != nil {
			return err
		}
		onReceived()
		if err := fabric.WriteJSONFrame(connection, frameAcknowledgement, struct{}{}); err != nil {
			return err
		}
	}
}

func readSnapshotFrame(connection net.Conn) ([]byte, error) {
	frameType, data, err := fabric.ReadFrame(connection, nil)
	if err == nil && frameType != frameSnapshot {
		err = fmt.Errorf("frame has type %d, expected %d", frameType, frameSnapshot)
	}
	return data, err
}
