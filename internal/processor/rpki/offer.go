package rpki

import (
	"context"
	"net"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
)

// A processor that was down during a change can win an election with older records than the other one has on its disk.
// So a standby offers its own records before it replaces them with those of the active processor.

type offer struct{ Generation int64 }

type offerAnswer struct{ IsNeeded bool }

// needsGeneration leaves the records alone once a cache has answered, since the machines' clocks may differ.
func (s *snapshot) needsGeneration(generation int64) bool {
	return !s.isFromCache && generation > s.generation
}

// offerRecords returns once the active processor follows this one's records, or has declined them.
func (s *Service) offerRecords(ctx context.Context, dial DialFunc) error {
	current := s.current.Load()
	if current.generation == 0 {
		return nil
	}
	connection, err := dial(ctx, ServiceOffer)
	if err != nil {
		return err // A build of 00381d8b lacks the service.
	}
	ctx, cancel := context.WithTimeout(ctx, 2*copyTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { tcp.Unwrap(connection).Close() })
	if err := fabric.WriteJSONFrame(connection, frameOffer, offer{current.generation}); err != nil {
		return err
	}
	var answer offerAnswer
	if err := fabric.ReadJSONFrame(connection, frameOfferAnswer, &answer); err != nil || !answer.IsNeeded {
		return err
	}
	data, err := current.encode(time.Now())
	if err != nil {
		return err
	}
	if err := fabric.WriteFrame(connection, frameSnapshot, data); err != nil {
		return err
	}
	return fabric.ReadJSONFrame(connection, frameAcknowledgement, new(struct{}))
}

// ServeOffer is the handler of ServiceOffer. It closes connection.
func (s *Service) ServeOffer(connection net.Conn) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*copyTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { tcp.Unwrap(connection).Close() })
	if err := s.receiveOffer(ctx, connection); err != nil {
		s.logger.Debug("the standby's offer of RPKI records failed", "error", err)
	}
}

func (s *Service) receiveOffer(ctx context.Context, connection net.Conn) error {
	var offered offer
	if err := fabric.ReadJSONFrame(connection, frameOffer, &offered); err != nil {
		return err
	}
	answer := offerAnswer{IsNeeded: s.current.Load().needsGeneration(offered.Generation)}
	if err := fabric.WriteJSONFrame(connection, frameOfferAnswer, answer); err != nil || !answer.IsNeeded {
		return err
	}
	data, err := readSnapshotFrame(connection)
	if err != nil {
		return err
	}
	var epochContext context.Context
	if !s.waitUntil(ctx, func() bool { epochContext = s.epochContext; return epochContext != nil }) {
		return ctx.Err()
	}
	err = s.update(epochContext, func(current *snapshot) (*snapshot, error) {
		if !current.needsGeneration(offered.Generation) {
			return current, nil
		}
		s.logger.Info("the standby has newer RPKI records, which replace those of this processor")
		return decodeSnapshot(data, time.Now(), false, current.table)
	})
	if err != nil {
		return err
	}
	return fabric.WriteJSONFrame(connection, frameAcknowledgement, struct{}{})
}
