package emulator

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"nsfr/internal/wire/bgp"
)

const (
	readBufferSize = 128 << 10
	// lateReadTimeout gives a descheduled process a last read before hold expiry.
	lateReadTimeout = 50 * time.Millisecond
)

// readWorkspace is the memory that a reader needs while it has data.
type readWorkspace struct {
	// buffer has spare bytes, because IPv4 prefixes are decoded by fixed-size loads.
	buffer  [readBufferSize + 4]byte
	pending pendingUpdates
}

var readWorkspaces = sync.Pool{New: func() any { return new(readWorkspace) }}

// acquireReadWorkspace waits for a decoding slot. A reader that read first and then
// waited would hold a workspace meanwhile, and find its data evicted from the CPU cache.
func acquireReadWorkspace() *readWorkspace {
	decodingSlots.acquire()
	return readWorkspaces.Get().(*readWorkspace)
}

func (w *readWorkspace) release() {
	readWorkspaces.Put(w)
	decodingSlots.release()
}

// readMessages processes an established connection until it fails.
func (s *Speaker) readMessages(session *connection) error {
	raw, err := session.socket.SyscallConn()
	if err != nil {
		return err
	}
	var partial []byte
	for {
		behavior := s.behavior.Load()
		sizeLimit := behavior.getReadSize()
		workspace, size, err := session.read(raw, partial, sizeLimit, session.getHoldTime())
		if err != nil && !s.waitUntilReading(session) {
			return net.ErrClosed
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			if workspace, size, err = session.read(raw, partial, sizeLimit, lateReadTimeout); errors.Is(err, os.ErrDeadlineExceeded) {
				return bgp.NewNotification(bgp.HoldTimerExpired)
			}
		}
		if err != nil {
			return err
		}
		if !s.behavior.Load().allowsReading() {
			decodingSlots.release()
			if !s.waitUntilReading(session) {
				return net.ErrClosed
			}
			decodingSlots.acquire()
		}
		readSize := size - len(partial)
		rest, err := s.processMessages(session, &workspace.pending, workspace.buffer[:size])
		partial = append(partial[:0], rest...)
		workspace.release()
		if err != nil {
			return err
		}
		if rate := behavior.ReadBytesPerSecond; rate > 0 {
			behavior.pause(session.context, time.Duration(readSize)*time.Second/time.Duration(rate))
		}
	}
}

// read returns a workspace that holds partial and up to sizeLimit bytes of the socket.
// It holds none while it waits or after an error. A timeout of 0 is unlimited.
func (c *connection) read(raw syscall.RawConn, partial []byte, sizeLimit int, timeout time.Duration) (*readWorkspace, int, error) {
	if timeout > 0 {
		if err := c.socket.SetReadDeadline(time.Now().Add(timeout)); err != nil {
			return nil, 0, err
		}
	}
	var workspace *readWorkspace
	var size uintptr
	var errno syscall.Errno
	err := raw.Read(func(descriptor uintptr) bool {
		workspace = acquireReadWorkspace()
		// A raw system call, for the reason that package rawconn gives.
		size, _, errno = syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(&workspace.buffer[len(partial)])), uintptr(min(sizeLimit, readBufferSize-len(partial))))
		if errno != 0 || size == 0 {
			workspace.release()
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return nil, 0, err
	case errno != 0:
		return nil, 0, errno
	case size == 0:
		return nil, 0, io.EOF
	}
	return workspace, copy(workspace.buffer[:], partial) + int(size), nil
}

// getReadSize returns the most that one read may take.
func (b *behaviorState) getReadSize() int {
	if b.ReadBytesPerSecond == 0 {
		return readBufferSize
	}
	return 1 + int(float64(b.ReadBytesPerSecond)*pacingInterval.Seconds())
}

func (b *behaviorState) allowsReading() bool {
	return !b.StopReading && !b.LinkCut
}

// waitUntilReading blocks while the behavior forbids reading. It returns false if the session ends.
func (s *Speaker) waitUntilReading(session *connection) bool {
	for behavior := s.behavior.Load(); !behavior.allowsReading(); behavior = s.behavior.Load() {
		select {
		case <-behavior.replaced:
		case <-session.context.Done():
			return false
		}
	}
	return true
}

// processMessages handles the whole messages of data and returns the remaining bytes.
func (s *Speaker) processMessages(session *connection, pending *pendingUpdates, data []byte) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.session != session {
		return nil, net.ErrClosed
	}
	s.received.startRead(time.Now(), len(data))
	defer s.updateWatch()
	defer s.received.applyPending(pending)
	for len(data) >= bgp.HeaderLength {
		messageType, length, err := bgp.ParseHeader(data, bgp.MaxMessageLength)
		if err != nil || length > len(data) {
			return data, err
		}
		if messageType == bgp.TypeUpdate {
			length, err = s.processUpdates(pending, data, length)
		} else {
			err = s.processControlMessage(messageType, data[:length])
		}
		if s.received.counters.ReceivedBytes += int64(length); err != nil {
			return nil, err
		}
		data = data[length:]
	}
	return data, nil
}

// processUpdates is adjRIBIn.processUpdates for an UPDATE that may be an End-of-RIB marker.
func (s *Speaker) processUpdates(pending *pendingUpdates, data []byte, length int) (size int, err error) {
	if family, isMarker := bgp.ParseEndOfRIB(data[:length]); isMarker {
		s.received.applyPending(pending)
		s.handleEndOfRIB(family)
		return length, nil
	}
	return s.received.processUpdates(pending, data, length)
}

func (s *Speaker) processControlMessage(messageType bgp.MessageType, message []byte) error {
	switch messageType {
	case bgp.TypeKeepalive:
		return nil
	case bgp.TypeNotification:
		return parsePeerNotification(message)
	case bgp.TypeRouteRefresh:
		refresh, isSupported, err := bgp.ParseRouteRefresh(message)
		if isSupported && refresh.Subtype == bgp.RefreshRequest && s.session.families[refresh.Family] {
			s.announced.restartTransfer(refresh.Family)
		}
		return err
	default:
		return bgp.NewNotification(bgp.UnexpectedInEstablished)
	}
}
