package session_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/route"
)

// testConfirmation records its calls in a fixture, and protects the connection once isProtected is closed.
type testConfirmation struct {
	fixture     *fixture
	isProtected chan struct{}
}

func (f *fixture) enableConfirmations() testConfirmation {
	confirmation := testConfirmation{f, make(chan struct{})}
	f.options.Confirm = func(_ session.Negotiated, _ net.Conn, inputOffset uint64) session.Confirmation {
		f.record("confirm %d after OPEN", inputOffset-f.getOpenSize())
		return confirmation
	}
	return confirmation
}

func (f *fixture) getOpenSize() uint64 { return uint64(len(f.open.Append(nil))) }

func (c testConfirmation) Protect(ctx context.Context, _ io.Writer) {
	select {
	case <-c.isProtected:
	case <-ctx.Done():
	}
}

func (c testConfirmation) Establish(inputOffset uint64) {
	c.fixture.record("input from %d after OPEN", inputOffset-c.fixture.getOpenSize())
}

func (c testConfirmation) Close([]byte) func() {
	c.fixture.record("end of input")
	return func() {}
}

func TestKeepaliveWaitsForProtection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		confirmation := f.enableConfirmations()
		f.start()
		neighbor := f.connectInbound()
		neighbor.send(f.open.Append(nil))
		neighbor.expectMessages("OPEN")
		f.expectCalls("confirm 0 after OPEN")
		close(confirmation.isProtected)
		neighbor.expectMessages("KEEPALIVE")
		neighbor.send(keepalive)
		f.expectCalls("input from 0 after OPEN", "establish")
		neighbor.close()
		f.expectCalls("close", "end of input", retained)
	})
}

func TestDelayedHandshakeReportsItsOffset(t *testing.T) {
	runFixture(t, func(f *fixture) {
		close(f.enableConfirmations().isProtected)
		f.options.Config.Passive = false
		f.start()
		synctest.Wait() // The dial stays pending.
		f.connectInbound().send(f.open.Append(nil), keepalive)
		f.expectCalls()
		time.Sleep(time.Second)
		f.expectCalls("confirm 0 after OPEN", "input from 0 after OPEN", "establish")
	})
}

func TestInputBeforeANotificationIsRecorded(t *testing.T) {
	runFixture(t, func(f *fixture) {
		neighbor := f.establish()
		f.onRecord = func(state session.InputState) { f.record("recorded %d", state.UpdateCount) }
		neighbor.send(update, update, []byte("\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x00\x15\x03\x06\x04"))
		f.expectCalls("import 2", "recorded 2", "close", retained)
	})
}

// continueConnection starts the peer with a connection of another processor.
func (f *fixture) continueConnection(continued session.Continuation) *remote {
	neighbor, socket := f.newRemote()
	continued.Socket, continued.Input.Offset = socket, f.getOpenSize()
	continued.Negotiated = session.Negotiated{Open: f.open, Families: onlyIPv4, GracefulRestart: true, GracefulNotification: true}
	continued.Negotiated.HoldTime = f.open.HoldTime
	f.options.Adopted.Continued = &continued
	f.start()
	return neighbor
}

func TestContinuedHandshakeRepeatsOnlyItsKeepalive(t *testing.T) {
	runFixture(t, func(f *fixture) {
		close(f.enableConfirmations().isProtected)
		neighbor := f.continueConnection(session.Continuation{IsHandshake: true})
		neighbor.expectMessages("KEEPALIVE")
		neighbor.send(keepalive, update)
		f.expectCalls("confirm 0 after OPEN", "input from 0 after OPEN", "establish", "import 1")
	})
}

func TestContinuedConnectionKeepsItsHoldTimer(t *testing.T) {
	for _, inputAge := range []time.Duration{0, holdTime / 2, 2 * holdTime} {
		expiryTime := max(holdTime-inputAge, time.Millisecond)
		runFixture(t, func(f *fixture) {
			f.open.HoldTime = holdTime
			f.continueConnection(session.Continuation{InputAge: inputAge})
			f.sleepUntil(expiryTime)
			f.expectCalls("establish")
			f.sleepUntil(expiryTime + time.Second)
			f.expectCalls("close", fmt.Sprintf("retain ipv4 until %gs", (120200*time.Millisecond+expiryTime).Seconds()))
		})
	}
}

func TestContinuedRestartKeepsItsDeadline(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.options.Adopted.StaleDeadlines[route.IPv4] = f.startTime.Add(time.Minute)
		neighbor := f.continueConnection(session.Continuation{NeedsKeepalive: true})
		neighbor.expectMessages("KEEPALIVE")
		f.sleepUntil(time.Minute - time.Millisecond)
		f.expectCalls("establish")
		f.sleepUntil(time.Minute)
		f.expectCalls("sweep ipv4")
	})
}
