package cardlink

import (
	"context"
	"net"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/wire/route"
)

// frameLossInterval, the only frame of fabric.ServiceProcessorLoss, has a lossReport as JSON.
const frameLossInterval fabric.FrameType = 1

// lossReport is what a card knew when it lost its processor.
type lossReport struct {
	lossInterval
	Position  fib.Position
	Neighbors map[route.SourceID]fib.Neighbor `json:",omitempty"`
}

// ServeLossInterval is the fabric.Handler of fabric.ServiceProcessorLoss.
// A card that has a processor answers with the zero value.
func (s *Server) ServeLossInterval(connection net.Conn, _ fabric.Member) {
	defer connection.Close()
	var loss lossReport
	s.mutex.Lock()
	if s.current == nil {
		loss = lossReport{s.loss, s.options.Replica.GetStatus().Position, s.options.Replica.GetDirectory().Neighbors}
	}
	s.mutex.Unlock()
	_ = fabric.WriteJSONFrame(connection, frameLossInterval, loss) // The caller also queries the other cards.
}

// queryOtherCards backdates, in the background, the grace period that starts at s.loss.End to the first
// time in the pause at which another card noticed the loss. The caller holds mutex.
func (s *Server) queryOtherCards(gracePeriod time.Duration) {
	endpoint := s.options.Endpoint
	if endpoint == nil {
		return
	}
	for slot := range endpoint.MemberCount() - fabric.ProcessorCount {
		if card := fabric.CardMember(slot); card != endpoint.Self() {
			go func() {
				if other, err := readLossInterval(endpoint, card); err == nil {
					s.backdateLoss(other, gracePeriod)
				}
			}()
		}
	}
}

func readLossInterval(endpoint *fabric.Endpoint, card fabric.Member) (loss lossReport, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), CutOffTimeout)
	defer cancel()
	connection, err := endpoint.Dial(ctx, card, fabric.ServiceProcessorLoss)
	if err != nil {
		return loss, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	err = fabric.ReadJSONFrame(connection, frameLossInterval, &loss)
	return loss, err
}

// backdateLoss does nothing while a processor is attached, whose deadlines the card adopts.
func (s *Server) backdateLoss(other lossReport, gracePeriod time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delay := s.loss.getDelayAfter(other.lossInterval); delay > 0 && s.current == nil {
		s.options.Replica.AdoptStaleDeadlines(other.Position, other.Neighbors)
		s.options.Replica.BackdateRecoveryDeadlines(s.loss.End.Add(gracePeriod), delay)
		s.loss.End.Time = s.loss.End.Add(-delay)
		s.loss.PauseDuration -= delay
		s.expireRoutes()
	}
}
