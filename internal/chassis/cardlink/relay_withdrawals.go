package cardlink

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"

	"nsfr/internal/chassis/withdrawallog"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/route"
)

// ReadUnreadWithdrawals asks the card for the withdrawals that the neighbor may have lost with the connections before c.
// One epoch gets each of them once.
func (c *RelayConn) ReadUnreadWithdrawals(ctx context.Context) (unread withdrawallog.Unread, err error) {
	request := RelayRequest{Epoch: c.request.Epoch, Neighbor: c.request.Neighbor, Action: RelayReadWithdrawals, ID: c.Status.ID}
	connection, _, err := SendRelayRequest(ctx, c.endpoint, c.card, request)
	if err != nil {
		return unread, err
	}
	socket := tcp.Unwrap(connection)
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if err := gob.NewDecoder(connection).Decode(&unread); err != nil {
		return withdrawallog.Unread{}, fmt.Errorf("read the unread withdrawals of %s from %s: %w", request.Neighbor, c.card, err)
	}
	return unread, nil
}

// GetWatermarkSequence returns the FIB sequence up to which the changes of family have been written to a connection.
// A watermark has one part of equal size for each family, which starts with that number. It is empty in a handshake.
func GetWatermarkSequence(watermark []byte, family route.Family) (sequence uint64, isPresent bool) {
	partSize := len(watermark) / int(route.FamilyCount)
	if partSize < binary.Size(sequence) {
		return 0, false
	}
	return binary.BigEndian.Uint64(watermark[int(family)*partSize:]), true
}

// AnswerWithUnreadWithdrawals accepts a RelayReadWithdrawals request.
func AnswerWithUnreadWithdrawals(connection io.Writer, unread withdrawallog.Unread) error {
	if err := AnswerRelayRequest(connection, RelayStatus{}, nil); err != nil {
		return err
	}
	return gob.NewEncoder(connection).Encode(unread)
}
