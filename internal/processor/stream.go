package processor

import (
	"context"
	"io"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/processor/importguard"
	"nsfr/internal/processor/replication"
	"nsfr/internal/processor/rib"
	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
)

// connectionStream is the session.Stream of one established connection. It joins
// the RIB's stream to the connection's card and to the standby.
type connectionStream struct {
	*rib.Stream
	neighbor   *neighbor
	relay      *cardlink.RelayConn
	negotiated session.Negotiated
	importer   importguard.Importer
	// isContinued is set if the previous processor had established the connection.
	isContinued bool
	// previousID is 0, or the connection of the neighbor's previous stream in this epoch.
	previousID cardlink.ConnectionID
	// closed is closed by Close.
	closed chan struct{}
}

func (s *connectionStream) Import(updates []byte) error {
	if delay := time.Until(s.neighbor.importTime); delay > 0 {
		select {
		case <-time.After(delay):
		case <-s.closed:
			return rib.ErrClosed
		}
	}
	s.neighbor.log.WaitForStandby(len(updates), s.closed, s.neighbor.getBackpressureDeadline)
	err := s.importer.Import(updates)
	if err != nil {
		s.neighbor.log.RecordFailedInput(updates, err)
	}
	return convertImportError(err)
}

func (s *connectionStream) RecordInput(messages []byte, state session.InputState) {
	s.neighbor.log.RecordInput(messages, state)
}

func (s *connectionStream) HidePaths(isHidden bool) {
	s.neighbor.log.SetPathsHidden(isHidden)
	s.Stream.HidePaths(isHidden)
}

func (s *connectionStream) Close() {
	close(s.closed)
	s.Stream.Close()
}

func (s *connectionStream) Export(ctx context.Context, writer io.Writer) error {
	if !s.negotiated.GracefulRestart {
		s.relay.KeepFullOutput()
	}
	if err := s.startExport(ctx, writer); err != nil {
		return err
	}
	if err := s.waitForLateCard(ctx); err != nil {
		return err
	}
	if !s.isContinued && s.HasStaleRoutes() {
		go s.repeatLostWithdrawals(ctx)
	}
	a := s.neighbor.active
	writer = &portPacedWriter{ctx: ctx, writer: writer, getBytesPerSecond: s.neighbor.getBytesPerSecond}
	return s.Stream.Export(ctx, exportWriter{
		writer:          pacedWriter{ctx: ctx, writer: writer, bandwidth: a.bandwidth, isPaced: s.neighbor.hasPacedPort},
		waitForCard:     func() error { return a.programmer.WaitForCard(ctx, s.relay.GetCard()) },
		getMaxWriteSize: s.neighbor.getMaxWriteSize,
	})
}

// startExport writes the session's parameters. For a new connection it adds the watermarks, because a
// successor takes a connection without any for one whose neighbor has been sent no UPDATE.
func (s *connectionStream) startExport(ctx context.Context, writer io.Writer) error {
	if s.isContinued && !s.neighbor.continued.NeedsKeepalive {
		return nil // The card has watermarks, and so the parameters too.
	}
	parameters := cardlink.SessionParameters{
		HoldTime: s.negotiated.HoldTime, GracefulRestart: s.negotiated.GracefulRestart, MayRestart: s.negotiated.MayRestart(),
		ShutdownNotification: encodeHardCease(bgp.AdministrativeShutdown, s.negotiated), SettingsHash: s.negotiated.SettingsHash,
	}
	if s.negotiated.GracefulRestart {
		parameters.RevocationOpen = s.neighbor.open.Load().Append(nil)
	}
	controlMessages := cardlink.AppendSessionParameters(nil, parameters)
	if !s.isContinued {
		if err := s.neighbor.log.WaitForRecords(ctx); err != nil {
			return err
		}
		controlMessages = replication.AppendWatermarks(controlMessages, s.GetInitialWatermarks())
	}
	_, err := writer.Write(controlMessages)
	return err
}

// repeatLostWithdrawals gives the stream the withdrawals that the neighbor may not have read on its earlier connections.
func (s *connectionStream) repeatLostWithdrawals(ctx context.Context) {
	unread, err := s.relay.ReadUnreadWithdrawals(ctx)
	if err != nil && ctx.Err() == nil {
		s.neighbor.active.logger.Warn("cannot repeat the lost withdrawals before End-of-RIB", "neighbor", s.neighbor.address, "error", err)
	}
	if cardlink.ConnectionID(unread.ConnectionID) != s.previousID {
		clear(unread.AcceptedSizes[:])
	}
	s.RepeatWithdrawals(unread)
}

// encodeHardCease returns a NOTIFICATION with code after which the neighbor deletes the routes.
func encodeHardCease(code bgp.ErrorCode, negotiated session.Negotiated) []byte {
	cease := bgp.NewNotification(code)
	if negotiated.GracefulNotification {
		cease = cease.WrapInHardReset()
	}
	return cease.Append(nil)
}

// exportWriter writes nothing before the neighbor's own card holds it, so that
// this card can tell a successor what the neighbor may have been sent.
type exportWriter struct {
	writer          io.Writer
	waitForCard     func() error
	getMaxWriteSize func() int
}

// GetMaxWriteSize implements export.WriteSizeLimiter.
func (w exportWriter) GetMaxWriteSize() int { return w.getMaxWriteSize() }

func (w exportWriter) Write(messages []byte) (int, error) {
	if err := w.waitForCard(); err != nil {
		return 0, err
	}
	return w.writer.Write(messages)
}

// WriteWithWatermarks implements export.WatermarkWriter.
func (w exportWriter) WriteWithWatermarks(messages []byte, watermarks replication.Watermarks) error {
	_, err := w.Write(replication.AppendWatermarks(messages, watermarks))
	return err
}
