package processor

import (
	"context"
	"fmt"
	"net"
	"time"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/wait"
)

const (
	// A card offers the connections that it holds as soon as it grants an epoch,
	// before the processor has counted the votes or read the FIB back. A refusal
	// would close them, and GoBGP then deletes the routes that it retains.
	epochStartTimeout      = 30 * time.Second
	epochStartPollInterval = 5 * time.Millisecond
)

// acceptRelay serves a BGP connection that a card has accepted.
func (p *processor) acceptRelay(connection net.Conn, _ fabric.Member) {
	neighbor, refusal := p.readRelayRequest(connection)
	if cardlink.AnswerRelayRequest(connection, refusal) != nil || refusal != nil {
		connection.Close()
		return
	}
	neighbor.peer.Accept(connection)
}

func (p *processor) readRelayRequest(connection net.Conn) (*neighbor, error) {
	request, err := cardlink.ReadRelayRequest(connection)
	if err != nil {
		return nil, err
	}
	active, err := p.waitForEpoch(request.Epoch)
	if err != nil {
		return nil, err
	}
	return active.findNeighbor(request.Neighbor)
}

func (p *processor) waitForEpoch(epoch fabric.Epoch) (current *active, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), epochStartTimeout)
	defer cancel()
	err = wait.Poll(ctx, epochStartPollInterval, func() error {
		if current = p.active.Load(); current == nil || current.epoch.Compare(epoch) < 0 {
			return fmt.Errorf("epoch %s has not started", epoch)
		}
		return nil
	})
	if err == nil && current.epoch != epoch {
		err = fmt.Errorf("request has epoch %s, expected %s", epoch, current.epoch)
	}
	return current, err
}
