package session_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
	"nsfr/internal/wire/route"
)

func TestSessionOverASharedLimitLosesItsRoutesAndStaysDown(t *testing.T) {
	runFixture(t, func(f *fixture) {
		neighbor := f.establish()
		f.peer.Fail(fmt.Errorf("%w, %w", bgp.NewNotification(bgp.OutOfResources), session.ErrHoldDown))
		neighbor.expectMessages("6/9")
		f.expectCalls("close", "flush ipv4")
		time.Sleep(30 * time.Second)
		f.connectInbound().expectMessages("6/5")
	})
}

func TestStateMachineErrorNamesTheUnexpectedMessage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		neighbor := f.establish()
		neighbor.send(f.open.Append(nil))
		neighbor.expectMessages("5/3")
		f.expectCalls("close", retained)
		if expected := []byte{byte(bgp.TypeOpen)}; !bytes.Equal(neighbor.notificationData, expected) {
			f.t.Errorf("the NOTIFICATION has the data %x, expected %x (RFC 6608)", neighbor.notificationData, expected)
		}
	})
}

func TestFBitIsClearAfterThePortWasDown(t *testing.T) {
	runFixture(t, func(f *fixture) {
		neighbor := f.establish()
		f.peer.SetLink(session.LinkDown)
		neighbor.expectMessages("6/9")
		f.expectCalls("close", "flush ipv4")
		f.peer.SetLink(session.LinkUp)
		f.establish().expectRestartFlags(false, route.FamilySet{})
	})
}
