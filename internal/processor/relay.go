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
func (p *processor) acceptRelay(connection net.Conn, from fabric.Member) {
	var neighbor *neighbor
	request, refusal := cardlink.ReadRelayRequest(connection)
	if refusal == nil {
		neighbor, refusal = p.findRelayedNeighbor(request, from)
	}
	if cardlink.AnswerRelayRequest(connection, cardlink.RelayStatus{}, refusal) != nil || refusal != nil {
		connection.Close()
		return
	}
	neighbor.waitForBFDFailures(neighbor.active.ctx, request.BFDFailureCount)
	if request.LacksRestartBit {
		neighbor.hasInheritedOpen.Store(true)
	}
	status := cardlink.RelayStatus{ID: request.ID, LacksRestartBit: request.LacksRestartBit}
	relay := cardlink.NewRelayConn(connection, p.endpoint, from, request, status)
	neighbor.closeAfterMove(relay)
	neighbor.waitForAnchor(neighbor.active.ctx)
	neighbor.peer.Accept(relay)
}

func (p *processor) findRelayedNeighbor(request cardlink.RelayRequest, from fabric.Member) (*neighbor, error) {
	active, err := p.waitForEpoch(request.Epoch)
	if err != nil {
		return nil, err
	}
	current := active.topology.Load()
	configured := current.config.FindNeighbor(request.Neighbor)
	var card fabric.Member
	if configured != nil && configured.IsLoopback() {
		card, _ = current.neighbors[request.Neighbor].getCard()
	} else if configured != nil {
		card = fabric.CardMember(current.ports[configured.Port].Card)
	}
	if configured == nil || card != from {
		return nil, fmt.Errorf("%s has no neighbor %s", from, request.Neighbor)
	}
	return current.neighbors[request.Neighbor], nil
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
