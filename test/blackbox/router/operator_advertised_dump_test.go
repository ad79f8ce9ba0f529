//go:build blackbox

package router

import (
	"bytes"
	"io"
	"testing"
	"time"
)

func runAdvertisedDump(t *testing.T, restartsReceiver bool) {
	const prefixCount = 100000
	r := newRouter(t)
	sender, receiver := r.addSpeaker(64501, speakerOptions{}), r.addSpeaker(64502, speakerOptions{})
	sender.announcePrefixes(generatePrefixes(0, prefixCount)...)
	r.startRouter()
	waitForValue(t, "the receiver's route count", receiver.countRoutes, prefixCount)
	response := r.openAPI(r.getRedundancy().Slot, "/v1/routes?advertised_to="+receiver.link.peerIPv4.String())
	defer response.Body.Close()
	if restartsReceiver {
		receiver.disconnectSession()
	}
	time.Sleep(time.Second)
	if body, err := io.ReadAll(response.Body); err == nil { // A dump may fail.
		assertEqual(t, "the line count of a dump that ended normally", bytes.Count(body, []byte("\n")), prefixCount)
	}
}

func TestAdvertisedDumpDuringRestart(t *testing.T)        { runAdvertisedDump(t, true) }
func TestAdvertisedDumpDuringRestartControl(t *testing.T) { runAdvertisedDump(t, false) }
