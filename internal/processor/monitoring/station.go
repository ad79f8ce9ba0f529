package monitoring

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/api"
	"nsfr/internal/config"
	"nsfr/internal/platform/buildinfo"
	"nsfr/internal/platform/wait"
	"nsfr/internal/wire/bmp"
)

const (
	// pollInterval is the longest delay of a change for a station that keeps up.
	pollInterval = 100 * time.Millisecond
	// A connection that fails within maxRetryDelay doubles the delay before the next one.
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Second
	// stationTimeout ends a connection whose station acknowledges or reads nothing for that long.
	stationTimeout = time.Minute
	dialTimeout    = 10 * time.Second
	// terminationTimeout bounds how long the end of an epoch waits for a station.
	terminationTimeout = 20 * time.Millisecond

	// writeSize is the amount of messages after which a turn ends, and writes them.
	writeSize = 256 << 10
	// restFactor is the ratio of rest to work, so a station takes at most a third of one CPU, without the writes.
	restFactor = 2
	// minRest spares a timer for each short turn.
	minRest = 2 * time.Millisecond
)

var (
	errStationClosed = errors.New("the station closed the connection")
	errStationSent   = errors.New("the station sent data, which no BMP station does (RFC 7854 section 3.2): check the address and port")
)

// station is one configured station, across its connections.
type station struct {
	settings config.Station
	router   Router
	logger   *slog.Logger
	cancel   context.CancelCauseFunc

	mutex  sync.Mutex
	status api.BMPStation
}

func (s *station) updateStatus(update func(*api.BMPStation)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.status)
}

func (s *station) run(ctx context.Context) {
	select {
	case <-s.router.Settled():
	case <-ctx.Done():
	}
	for delay := minRetryDelay; ctx.Err() == nil; delay = min(2*delay, maxRetryDelay) {
		startTime := time.Now()
		err := s.runConnection(ctx)
		if ctx.Err() != nil {
			return
		}
		s.updateStatus(func(status *api.BMPStation) {
			if status.State != api.StationDown {
				status.State, status.Since = api.StationDown, time.Now()
				s.logger.Warn("BMP station is down", "error", err)
			}
			status.LastError, status.PeerCount, status.PendingCount = err.Error(), 0, 0
		})
		if time.Since(startTime) > maxRetryDelay {
			delay = minRetryDelay
		}
		_ = wait.Sleep(ctx, delay) // The loop ends with ctx.
	}
}

func (s *station) dial(ctx context.Context) (net.Conn, error) {
	// The dialer enables keepalives, which find a dead station while there is nothing to send.
	dialer := net.Dialer{Timeout: dialTimeout, Control: func(_, _ string, raw syscall.RawConn) (err error) {
		controlError := raw.Control(func(socket uintptr) {
			err = unix.SetsockoptInt(int(socket), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(stationTimeout.Milliseconds()))
		})
		return errors.Join(controlError, err)
	}}
	if s.settings.LocalAddress.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(s.settings.LocalAddress, 0))
	}
	return dialer.DialContext(ctx, "tcp", s.settings.Address.String())
}

// runConnection returns the reason for the end of one connection.
func (s *station) runConnection(stationContext context.Context) error {
	socket, err := s.dial(stationContext)
	if err != nil {
		return err
	}
	defer socket.Close()
	ctx, cancel := context.WithCancelCause(stationContext)
	defer cancel(nil)
	go func() { cancel(waitForInput(socket)) }()
	context.AfterFunc(ctx, func() { _ = socket.SetWriteDeadline(time.Now().Add(terminationTimeout)) }) // The socket may be closed.
	s.logger.Info("BMP station connected")
	s.updateStatus(func(status *api.BMPStation) {
		status.State, status.Since = api.StationSynchronizing, time.Now()
		status.ConnectionCount++
	})
	if err := s.sendMessages(ctx, socket); err != nil && ctx.Err() == nil {
		return fmt.Errorf("the station does not read: %w", err)
	} else if err == nil && stationContext.Err() != nil {
		reason := bmp.TerminationAdministrative
		if errors.Is(context.Cause(stationContext), errRemoved) {
			reason = bmp.TerminationPermanent
		}
		_, _ = socket.Write(bmp.AppendTermination(nil, reason)) // The close says the same.
	}
	return context.Cause(ctx)
}

// waitForInput returns the reason to close socket.
func waitForInput(socket net.Conn) error {
	switch _, err := socket.Read(make([]byte, 1)); {
	case err == nil:
		return errStationSent
	case errors.Is(err, io.EOF):
		return errStationClosed
	default:
		return err
	}
}

// sendMessages returns nil, between two messages, when ctx ends.
func (s *station) sendMessages(ctx context.Context, socket net.Conn) error {
	f := newFeed(s.router, s.settings.Monitor)
	defer f.close()
	messages := bmp.AppendInitiation(nil, s.router.GetName(), "nsfr "+buildinfo.GetVersion())
	var rest time.Duration
	for ctx.Err() == nil {
		startTime := time.Now()
		var progress feedProgress
		messages, progress = f.appendTurn(messages, startTime)
		rest += restFactor * min(time.Since(startTime), pollInterval)
		for _, address := range progress.revokedPeers {
			s.logger.Warn("BMP station is too far behind for a full table, and gets the neighbor's routes again", "neighbor", address)
		}
		if len(messages) > 0 {
			if _, err := socket.Write(messages); err != nil {
				return err
			}
		}
		s.updateStatus(func(status *api.BMPStation) {
			status.SentBytes += uint64(len(messages))
			status.PeerCount, status.PendingCount = progress.peerCount, progress.pendingCount
			if progress.pendingCount == 0 {
				status.State = api.StationUp
			}
		})
		messages = messages[:0]
		if progress.pendingCount == 0 {
			rest = max(rest, pollInterval)
		}
		if rest >= minRest {
			_ = wait.Sleep(ctx, rest) // The loop ends with ctx.
			rest = 0
		}
	}
	return nil
}
