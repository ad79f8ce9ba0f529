package cardlink

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/platform/tcp"
	"nsfr/internal/wire/route"
)

const (
	// ContinuationTimeout is how long a connection waits for the election of a successor.
	// A neighbor's grace period starts this much later than the card's, and P2 allows 2 s.
	ContinuationTimeout = time.Second
	// terminateTimeout bounds the delivery of a RelayTerminate request to the card.
	terminateTimeout = 5 * time.Second
)

// RelayAction is what a RelayRequest asks for.
type RelayAction uint8

const (
	// RelayOpen starts a new connection. A processor sends it to have a card dial
	// the neighbor, and a card sends it for a connection that it accepted.
	RelayOpen RelayAction = iota
	// RelayContinue takes over a connection of an earlier epoch.
	RelayContinue
	// RelayTerminate ends a connection after the message that is being written.
	// It has a fabric connection of its own, so that it overtakes queued output.
	RelayTerminate
	// RelayInspect asks for an Inspection. Its ID may be 0.
	RelayInspect
	// RelayResume replaces the broken fabric connection of an established relay within its epoch.
	RelayResume
	// RelayReadInput asks for the retained input of a connection, which may have ended.
	// That follows the answer, whose Inspection has only a State.
	RelayReadInput
	// RelayReadWithdrawals asks for a withdrawallog.Unread, which follows the answer.
	RelayReadWithdrawals
)

// ConnectionState is the state of the TCP connection between a card and a neighbor.
type ConnectionState uint8

const (
	// ConnectionClosed means that the neighbor or a processor has ended it.
	ConnectionClosed ConnectionState = iota
	// ConnectionOpen means that neither side has closed it.
	ConnectionOpen
	// ConnectionReset means that the card has reset it for lack of a processor, while it was open.
	ConnectionReset
	// ConnectionTimedOut means that the neighbor has accepted no output for the send hold time.
	ConnectionTimedOut
	// ConnectionUnknown means that the card has no record of it or of its end, as after a restart of the card.
	ConnectionUnknown
)

// Inspection holds what a processor cannot tell from a relay and the port reports: who
// has ended a connection, and whether that preceded a BFD failure.
type Inspection struct {
	State ConnectionState `json:",omitempty"`
	// These two describe the neighbor's last established connection at its latest BFD
	// failure. MayRestart is that of SessionParameters.
	WasOpenAtBFDFailure, MayRestart bool `json:",omitempty"`
	// HasNeighborEndedSession is set if the neighbor has ended the last established connection in a way that retains no routes.
	HasNeighborEndedSession bool `json:",omitempty"`
}

// ConnectionID names a BGP connection. A card draws it at random, so it is not
// reused after a restart either.
type ConnectionID uint64

// RelayRequest starts a connection of fabric.ServiceRelay. After the answer, that
// carries the neighbor's bytes to the processor, and whole BGP messages and the
// control messages of relay_control.go to the card.
type RelayRequest struct {
	Epoch    fabric.Epoch
	Neighbor netip.Addr
	Action   RelayAction  `json:",omitempty"`
	ID       ConnectionID `json:",omitempty"`
	// InputOffset is where the input of RelayContinue, RelayResume or RelayReadInput starts.
	InputOffset uint64 `json:",omitempty"`
	// Notification is the last message of RelayTerminate, or empty.
	Notification []byte `json:",omitempty"`
	// BFDFailureCount is that of RelayStatus, for a connection that a card offers.
	BFDFailureCount uint64 `json:",omitempty"`
	// LacksRestartBit is set if an earlier processor has sent the offered connection an OPEN without the R bit.
	LacksRestartBit bool `json:",omitempty"`
}

// RelayAnswer accepts a RelayRequest unless Refusal is set.
type RelayAnswer struct {
	Refusal string `json:",omitempty"`
	RelayStatus
}

// RelayStatus is a card's state of one connection.
type RelayStatus struct {
	ID ConnectionID `json:",omitempty"`
	// The card retains the input from InputStart, and has read it up to InputEnd.
	InputStart, InputEnd uint64 `json:",omitempty"`
	// Watermark is the last one whose preceding messages the card has accepted.
	Watermark []byte `json:",omitempty"`
	// WatermarkEpoch is that of the processor that has sent Watermark.
	WatermarkEpoch fabric.Epoch `json:",omitzero"`
	// EndOfRIB lists the families whose marker the card has accepted for the neighbor.
	EndOfRIB route.FamilySet `json:",omitzero"`
	// BFDFailureCount is PortState.CountBFDFailures before a new connection or an Inspection.
	BFDFailureCount uint64 `json:",omitempty"`
	// OutputOffset answers RelayResume. It counts the bytes that the card has accepted in this epoch.
	OutputOffset uint64 `json:",omitempty"`
	// HasUnreadInput answers RelayInspect, with InputEnd. It is set if the card has yet to read bytes that the neighbor has sent.
	HasUnreadInput bool `json:",omitempty"`
	// CloseAge answers RelayInspect. It is the time since the card read the end of the connection, or 0.
	CloseAge time.Duration `json:",omitempty"`
	// InputAge answers RelayContinue. It is the time since the neighbor's last bytes arrived, or 0 if that is unknown.
	InputAge time.Duration `json:",omitempty"`
	// LacksRestartBit is that of the RelayRequest with which a card has offered the connection.
	LacksRestartBit bool `json:"-"`
	// Inspection is set in the answer to RelayInspect.
	Inspection Inspection `json:",omitzero"`
}

// RelayConn is a processor's end of a relayed BGP connection.
type RelayConn struct {
	net.Conn
	// Status is the card's state at the start of the relay.
	Status RelayStatus

	endpoint  *fabric.Endpoint
	card      fabric.Member
	request   RelayRequest
	unread    []byte
	resumable *resumableConn
}

// WrapRelaySocket prepares either end of a relay. The bytes in its buffers count against
// MaxRetainedInput and FullResendSize, so the kernel must not enlarge them.
func WrapRelaySocket(connection net.Conn) net.Conn {
	tcp.LimitBuffers(connection)
	return tcp.WrapRaw(connection)
}

// NewRelayConn returns the relay that request and its answer have started on connection.
func NewRelayConn(connection net.Conn, endpoint *fabric.Endpoint, card fabric.Member, request RelayRequest, status RelayStatus) *RelayConn {
	resumable := &resumableConn{Conn: connection, socket: connection, current: WrapRelaySocket(connection), replaced: make(chan struct{}), resendSize: minResendSize}
	resumable.clock = endpoint.GetStarvationClock(card)
	resumable.inputOffset.Store(request.InputOffset)
	resumable.ctx, resumable.cancel = context.WithCancel(context.Background())
	resumable.resume = func(ctx context.Context, inputOffset uint64) (net.Conn, RelayStatus, error) {
		return SendRelayRequest(ctx, endpoint, card, RelayRequest{Epoch: request.Epoch, Neighbor: request.Neighbor, Action: RelayResume, ID: status.ID, InputOffset: inputOffset})
	}
	key := relayKey{endpoint, status.ID}
	openRelays.Store(key, resumable)
	context.AfterFunc(resumable.ctx, func() { openRelays.CompareAndDelete(key, resumable) })
	return &RelayConn{Conn: resumable, resumable: resumable, Status: status, endpoint: endpoint, card: card, request: request}
}

// Unread puts input, which it keeps, before the bytes that have not been read yet.
func (c *RelayConn) Unread(input []byte) { c.unread = input }

func (c *RelayConn) Read(buffer []byte) (int, error) {
	if len(c.unread) == 0 {
		c.unread = nil
		return c.Conn.Read(buffer)
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// GetInputOffset returns the offset up to which the input has arrived from the card.
func (c *RelayConn) GetInputOffset() uint64 { return c.resumable.inputOffset.Load() }

// GetCard returns the card that owns the connection.
func (c *RelayConn) GetCard() fabric.Member { return c.card }

// Terminate makes the card discard the unsent output, send notification unless
// it is empty, and close the connection. Close alone leaves a protected
// connection to the next processor.
func (c *RelayConn) Terminate(notification []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), terminateTimeout)
	defer cancel()
	request := RelayRequest{Epoch: c.request.Epoch, Neighbor: c.request.Neighbor, Action: RelayTerminate, ID: c.Status.ID, Notification: notification}
	_, err := CallRelay(ctx, c.endpoint, c.card, request)
	return err
}

// CallRelay sends card a request that starts no relay, and returns the answer. It repeats a request
// whose connection ends without one, because the card may have handed over to a successor.
func CallRelay(ctx context.Context, endpoint *fabric.Endpoint, card fabric.Member, request RelayRequest) (RelayStatus, error) {
	connection, status, err := SendRelayRequest(ctx, endpoint, card, request)
	if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		connection, status, err = SendRelayRequest(ctx, endpoint, card, request)
	}
	if err == nil {
		_ = tcp.Unwrap(connection).Close() // The answer is complete.
	}
	return status, err
}

// DialRelay sends a processor's request to card and returns the relay.
func DialRelay(ctx context.Context, endpoint *fabric.Endpoint, card fabric.Member, request RelayRequest) (*RelayConn, error) {
	connection, status, err := SendRelayRequest(ctx, endpoint, card, request)
	if err != nil {
		return nil, err
	}
	return NewRelayConn(connection, endpoint, card, request, status), nil
}

// SendRelayRequest returns the connection once member has accepted request.
// ctx has no effect on the returned connection.
func SendRelayRequest(ctx context.Context, endpoint *fabric.Endpoint, member fabric.Member, request RelayRequest) (net.Conn, RelayStatus, error) {
	connection, err := endpoint.Dial(ctx, member, fabric.ServiceRelay)
	if err != nil {
		return nil, RelayStatus{}, err
	}
	status, err := SendRelayRequestOn(ctx, connection, member, request)
	if err != nil {
		return nil, status, err
	}
	return connection, status, nil
}

// SendRelayRequestOn is SendRelayRequest on an unused connection of
// fabric.ServiceRelay, which it closes after an error.
func SendRelayRequestOn(ctx context.Context, connection net.Conn, member fabric.Member, request RelayRequest) (RelayStatus, error) {
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	status, err := exchangeRelayRequest(connection, request)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		connection.Close()
		return status, fmt.Errorf("relay for %s through %s: %w", request.Neighbor, member, err)
	}
	return status, nil
}

func exchangeRelayRequest(connection net.Conn, request RelayRequest) (RelayStatus, error) {
	var answer RelayAnswer
	err := fabric.WriteMessage(connection, frameRelayRequest, request)
	if err == nil {
		answer, err = fabric.ReadMessage[RelayAnswer](connection, frameRelayAnswer)
	}
	if err == nil && answer.Refusal != "" {
		err = refusalError{parseRefusal(answer.Refusal)}
	}
	return answer.RelayStatus, err
}

// ReadRelayRequest reads the request that starts a connection of
// fabric.ServiceRelay. The caller then calls AnswerRelayRequest.
func ReadRelayRequest(connection io.Reader) (RelayRequest, error) {
	return fabric.ReadMessage[RelayRequest](connection, frameRelayRequest)
}

// AnswerRelayRequest accepts the request if refusal is nil.
func AnswerRelayRequest(connection io.Writer, status RelayStatus, refusal error) error {
	answer := RelayAnswer{RelayStatus: status}
	if refusal != nil {
		answer.Refusal = refusal.Error()
	}
	return fabric.WriteMessage(connection, frameRelayAnswer, answer)
}

// parseRefusal restores the ECONNREFUSED of a dial, which shows that the neighbor's host is reachable.
func parseRefusal(refusal string) error {
	if prefix, isRefused := strings.CutSuffix(refusal, syscall.ECONNREFUSED.Error()); isRefused {
		return fmt.Errorf("%s%w", prefix, syscall.ECONNREFUSED)
	}
	return errors.New(refusal)
}

// refusalError is the answer to a RelayRequest, as opposed to a failure of the fabric connection.
type refusalError struct{ error }

func (e refusalError) Unwrap() error { return e.error }
