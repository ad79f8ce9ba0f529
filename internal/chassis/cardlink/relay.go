package cardlink

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"nsfr/internal/chassis/fabric"
)

// RelayRequest opens the relay of one BGP connection. The processor sends it to
// have a card dial the neighbor, and a card sends it for a connection that it
// accepted. After the answer, the fabric connection carries bare BGP.
type RelayRequest struct {
	Epoch    fabric.Epoch
	Neighbor netip.Addr
}

// DialRelay sends request to member and returns the connection once member has
// accepted it. ctx has no effect on the returned connection.
func DialRelay(ctx context.Context, endpoint *fabric.Endpoint, member fabric.Member, request RelayRequest) (net.Conn, error) {
	connection, err := endpoint.Dial(ctx, member, fabric.ServiceRelay)
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	err = exchangeRelayRequest(connection, request)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		connection.Close()
		return nil, fmt.Errorf("relay for %s through %s: %w", request.Neighbor, member, err)
	}
	return connection, nil
}

func exchangeRelayRequest(connection net.Conn, request RelayRequest) error {
	if err := fabric.WriteJSONFrame(connection, frameRelayRequest, request); err != nil {
		return err
	}
	var refusal string
	if err := fabric.ReadJSONFrame(connection, frameRelayAnswer, &refusal); err != nil {
		return err
	}
	if refusal != "" {
		return errors.New(refusal)
	}
	return nil
}

// ReadRelayRequest reads the request that starts a connection of
// fabric.ServiceRelay. The caller then calls AnswerRelayRequest.
func ReadRelayRequest(connection net.Conn) (RelayRequest, error) {
	var request RelayRequest
	err := fabric.ReadJSONFrame(connection, frameRelayRequest, &request)
	return request, err
}

// AnswerRelayRequest accepts the request if refusal is nil.
func AnswerRelayRequest(connection net.Conn, refusal error) error {
	text := ""
	if refusal != nil {
		text = refusal.Error()
	}
	return fabric.WriteJSONFrame(connection, frameRelayAnswer, text)
}
