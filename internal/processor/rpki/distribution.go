package rpki

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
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
	// distributionTimeout bounds how long a stopped standby or a hung disk delays new records.
	distributionTimeout = 500 * time.Millisecond
	// firstCopyTimeout bounds how long a new standby waits for the records before it copies the paths.
	firstCopyTimeout = 5 * time.Second
	redialInterval   = 50 * time.Millisecond
)

// The active processor sends each snapshot whole, and the standby acknowledges it once its own routes follow it.
const (
	frameSnapshot fabric.FrameType = iota + 1
	frameAcknowledgement
)

// sink is the file or a standby. Service.mutex guards it.
type sink struct {
	held *snapshot
}

// distribute returns once every sink holds next, or after distributionTimeout.
func (s *Service) distribute(ctx context.Context, next *snapshot) {
	s.edit(func() { s.latest = next })
	ctx, cancel := context.WithTimeout(ctx, distributionTimeout)
	defer cancel()
	s.waitUntil(ctx, func() bool {
		for registered := range s.sinks {
			if registered.held != next {
				return false
			}
		}
		return true
	})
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
		data, err := latest.encode(time.Now())
		if err == nil {
			err = write(data)
		}
		if err != nil {
			return err
		}
		s.edit(func() { fed.held = latest })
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
	err := s.feedSink(ctx, new(sink), func(data []byte) error {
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

// StartStandby follows the active processor, to which dial connects, until ctx ends. If caches are configured,
// it returns once it has that processor's records, so that no standby is ready without them.
func (s *Service) StartStandby(ctx context.Context, dial func(context.Context) (net.Conn, error)) {
	received := make(chan struct{})
	go s.followActive(ctx, dial, sync.OnceFunc(func() { close(received) }))
	if len(s.getCaches()) == 0 {
		return
	}
	select {
	case <-received:
	case <-time.After(firstCopyTimeout):
		s.logger.Warn("the active processor has not sent its RPKI records", "timeout", firstCopyTimeout)
	case <-ctx.Done():
	}
}

func (s *Service) followActive(ctx context.Context, dial func(context.Context) (net.Conn, error), onReceived func()) {
	if len(s.getCaches()) == 0 {
		s.prune(ctx)
	}
	if !s.waitUntil(ctx, func() bool { return len(s.caches) > 0 }) {
		return
	}
	for {
		connection, err := dial(ctx)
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
		frameType, data, err := fabric.ReadFrame(connection, nil)
		if err != nil {
			return err
		}
		if frameType != frameSnapshot {
			return fmt.Errorf("frame has type %d, expected %d", frameType, frameSnapshot)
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
