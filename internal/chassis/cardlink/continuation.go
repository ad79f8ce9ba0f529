package cardlink

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"nsfr/internal/chassis/fabric"
	"nsfr/internal/chassis/fib"
	"nsfr/internal/platform/stack"
	"nsfr/internal/platform/wait"
)

// ErrCardIsLate means that a card has not answered yet, but still may.
var ErrCardIsLate = errors.New("the card has not answered yet")

// Continuation is a successor's request to continue one BGP connection. It fails after CutOffTimeout in which both processes
// have had CPU time. Until it fails or is released, the card is sent no Retention, and so keeps the connection and its input.
type Continuation struct {
	// The reads and writes of Relay block until the card has answered, and fail if it refuses.
	Relay *RelayConn
	// Release may be called repeatedly. Closing Relay includes it.
	Release func()

	link   *link
	socket *joiningConn
	// answered is closed once the three fields below it are set.
	answered chan struct{}
	status   RelayStatus
	// position is that of the card's FIB when this epoch fenced it.
	position fib.Position
	err      error
}

// ContinueRelay sends request, a RelayContinue, to card. It uses spare first, unless that is nil.
func (p *Programmer) ContinueRelay(card fabric.Member, request RelayRequest, spare net.Conn) *Continuation {
	relay := NewRelayConn(nil, p.endpoint, card, request, RelayStatus{ID: request.ID})
	socket := &joiningConn{resumableConn: relay.resumable, joined: make(chan struct{}), caughtUp: make(chan struct{})}
	socket.markCaughtUp = sync.OnceFunc(func() { close(socket.caughtUp) })
	relay.Conn = socket
	c := &Continuation{Relay: relay, link: p.links[card-fabric.ProcessorCount], socket: socket, answered: make(chan struct{})}
	c.link.update(func() { c.link.continuationCount++ })
	c.Release = sync.OnceFunc(func() { c.link.update(c.link.finishContinuation) })
	context.AfterFunc(socket.ctx, c.Release)
	go func() {
		defer close(c.answered)
		stack.Reserve()
		ctx, cancel := socket.clock.WithRunningTimeout(socket.ctx, CutOffTimeout)
		defer cancel()
		defer context.AfterFunc(p.ctx, cancel)()
		c.err = c.awaitAnswer(ctx, spare)
		socket.join(c.status.InputEnd, c.err)
		if c.err != nil {
			c.Release()
		}
	}()
	return c
}

// awaitAnswer also waits for the card's summary.
func (c *Continuation) awaitAnswer(ctx context.Context, spare net.Conn) error {
	connection, err := c.sendRequest(ctx, spare)
	if err != nil {
		return err
	}
	c.socket.attach(connection)
	p := c.link.programmer
	defer context.AfterFunc(ctx, p.wakeWaiters)()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err = p.waitForLinks(ctx, func(*link) bool { return c.link.fencedPosition == nil }, func(*link) bool { return false })
	if err == nil {
		c.position = *c.link.fencedPosition
	}
	return err
}

// sendRequest repeats the request until the card accepts or refuses it.
func (c *Continuation) sendRequest(ctx context.Context, spare net.Conn) (connection net.Conn, err error) {
	relay := c.Relay
	if spare != nil {
		c.status, err = SendRelayRequestOn(ctx, spare, relay.card, relay.request)
		if err == nil {
			return spare, nil
		}
	}
	for {
		connection, c.status, err = SendRelayRequest(ctx, relay.endpoint, relay.card, relay.request)
		if err == nil || errors.As(err, new(refusalError)) || wait.Sleep(ctx, redialInterval) != nil {
			return connection, err
		}
	}
}

// Wait returns the card's answer, or ErrCardIsLate if ctx ends first.
func (c *Continuation) Wait(ctx context.Context) (RelayStatus, error) {
	select {
	case <-c.answered:
		return c.status, c.err
	case <-ctx.Done():
		return RelayStatus{}, ErrCardIsLate
	}
}

// CanJoinLater reports whether the card is still in service, which outlasts a short cut.
func (c *Continuation) CanJoinLater() (canJoin bool) {
	c.link.update(func() { canJoin = !c.link.Lost })
	return canJoin
}

// CaughtUp is closed once the reader of Relay has asked for more than the input that the
// previous processor may have read, unless EndImport has preceded that.
func (c *Continuation) CaughtUp() <-chan struct{} { return c.socket.caughtUp }

// EndImport states that the reader, which calls it, discards all further input.
func (c *RelayConn) EndImport() {
	if socket, isContinued := c.Conn.(*joiningConn); isContinued {
		socket.markCaughtUp = func() {}
	}
}

// finishContinuation requires the programmer's mutex.
func (l *link) finishContinuation() {
	l.continuationCount--
	l.sendRetention()
}

// sendRetention waits for the continuations, because the card resets the connections that have not
// been continued. It requires the programmer's mutex.
func (l *link) sendRetention() {
	if l.retention != nil && l.continuationCount == 0 {
		l.enqueue(frame{frameRetention, l.retention})
	}
}

// joiningConn is a resumableConn that exists before its first fabric connection.
type joiningConn struct {
	*resumableConn
	caughtUp     chan struct{}
	markCaughtUp func()
	// joined is closed once inputEnd and joinError are set.
	joined    chan struct{}
	inputEnd  uint64
	joinError error
	// earlyDeadlineTime is when readDeadline was set, if that preceded join. resumableConn.mutex guards it.
	earlyDeadlineTime time.Time
}

func (c *joiningConn) attach(connection net.Conn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Conn, c.socket, c.current = connection, connection, WrapRelaySocket(connection)
	if c.ctx.Err() != nil {
		_ = c.current.Close()
	}
}

// join ends the wait of Read and Write. The time of that wait counts toward no read deadline.
func (c *joiningConn) join(inputEnd uint64, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inputEnd, c.joinError = inputEnd, err
	if err == nil && !c.readDeadline.IsZero() {
		c.readDeadline = c.readDeadline.Add(time.Since(c.earlyDeadlineTime))
		_ = c.current.SetReadDeadline(c.readDeadline) // A failure shows in the next Read.
	}
	close(c.joined)
}

func (c *joiningConn) Read(buffer []byte) (int, error) {
	<-c.joined
	if c.joinError != nil {
		return 0, c.joinError
	}
	if c.inputOffset.Load() >= c.inputEnd {
		c.markCaughtUp()
	}
	return c.resumableConn.Read(buffer)
}

func (c *joiningConn) Write(data []byte) (int, error) {
	<-c.joined
	if c.joinError != nil {
		return 0, c.joinError
	}
	return c.resumableConn.Write(data)
}

func (c *joiningConn) SetReadDeadline(deadline time.Time) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.readDeadline, c.earlyDeadlineTime = deadline, time.Now()
	if c.current == nil {
		return nil
	}
	return c.current.SetReadDeadline(deadline)
}

// SetWriteDeadline has no effect before the card has answered.
func (c *joiningConn) SetWriteDeadline(deadline time.Time) error {
	current, _ := c.getCurrent()
	if current == nil {
		return nil
	}
	return current.SetWriteDeadline(deadline)
}

func (c *joiningConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *joiningConn) Close() error {
	c.cancel()
	current, _ := c.getCurrent()
	if current == nil {
		return nil
	}
	return current.Close()
}
