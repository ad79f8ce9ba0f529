//go:build blackbox

package router

import (
	"bytes"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkTrialWithSendHoldTimer fails BFD twice toward a neighbor that runs it only while BGP is established,
// sends fillerCount UPDATEs of 4 KB in each session, and closes one whose output is blocked for 6 s.
func checkTrialWithSendHoldTimer(t *testing.T, fillerCount int) {
	r := newRouter(t)
	source, observer := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	source.announcePrefixes(generatePrefixes(0, 10)...)
	bfd := source.addBFDPeer(100 * time.Millisecond)
	filler := bytes.Repeat(wire.EncodeUpdate(nil, wire.AppendAttribute(nil, 250, wire.FlagOptional, make([]byte, 4000)), nil), fillerCount)
	source.options.onEstablished = func() {
		bfd.setStopped(false)
		sendHoldTimer := time.AfterFunc(6*time.Second, func() { source.disconnectSession(); source.setOffline(false) })
		source.sendMessage(filler)
		sendHoldTimer.Stop()
		source.sendTable()
	}
	source.options.onDisconnect = func() { bfd.setStopped(true) }
	bfd.setStopped(true)
	r.startRouter()
	for range 2 {
		waitUntil(t, defaultTimeout, "BFD Up", bfd.isUp)
		waitForValue(t, "the observer's route count", observer.countRoutes, 10)
		time.Sleep(time.Second)
		bfd.setStopped(true)
		waitUntil(t, 15*time.Second, "BFD Up in a trial connection", bfd.isUp)
	}
	if !pollCondition(45*time.Second, func() bool { return observer.countRoutes() == 10 }) {
		t.Errorf("no route after %d closed sessions\n%s", source.countDisconnects(), r.describeCommand("show", "cards"))
	}
}

func TestTrialWithSendHoldTimerRecovers(t *testing.T)        { checkTrialWithSendHoldTimer(t, 5000) }
func TestTrialWithSendHoldTimerRecoversControl(t *testing.T) { checkTrialWithSendHoldTimer(t, 1) }
