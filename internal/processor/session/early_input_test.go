package session_test

import (
	"os"
	"testing"
	"time"

	"nsfr/internal/processor/session"
	"nsfr/internal/wire/bgp"
)

func TestOnlyACompleteReplayRevealsPaths(t *testing.T) {
	importErrors := map[string]error{
		"complete":         nil,
		"closed":           os.ErrClosed,
		"malformed UPDATE": bgp.NewNotification(bgp.MalformedAttributeList),
		"exceeded limit":   bgp.NewNotification(bgp.MaximumPrefixesReached),
	}
	for name, importError := range importErrors {
		runNamedFixture(t, name, func(f *fixture) {
			f.onHide = func(isHidden bool) { f.record("hide %t", isHidden) }
			f.onImport = func([]byte) error { return importError }
			f.options.Link, f.open.GracefulRestart = session.LinkBFDDown, bgp.GracefulRestart{}
			f.start()
			time.Sleep(10 * time.Second)
			neighbor := f.connectInbound()
			neighbor.send(f.open.Append(nil), keepalive)
			neighbor.send(update)
			f.peer.SetLink(session.LinkUp)
			if importError == nil {
				f.expectCalls("establish", "hide true", "hide false")
			} else {
				f.expectCalls("establish", "hide true", "close", "flush ipv4")
			}
		})
	}
}
