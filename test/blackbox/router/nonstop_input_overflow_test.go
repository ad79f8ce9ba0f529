//go:build blackbox

package router

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkReadyBehindSlowImport lets the standby fall 11 MB behind with one slow UPDATE, and stalls the active processor
// with another, on a fabric at host. If the router is ready then, a crash must not end the session.
func checkReadyBehindSlowImport(t *testing.T, host string) {
	r := newSerialRouter(t)
	if host != "" {
		r.config["chassis"].(fields)["fabric"] = netip.AddrPortFrom(netip.MustParseAddr(host), fabricPort)
	}
	source := r.addSpeaker(64501, speakerOptions{hasExtendedMessage: true, noGracefulRestart: true})
	attributes := r.configureSlowImport(source)
	first := wire.EncodeAnnouncement(attributes, generatePrefixes(0, 1))
	attributes[wire.AttributeASPath].Value[len(attributes[wire.AttributeASPath].Value)-1]++
	second := wire.EncodeAnnouncement(attributes, generatePrefixes(1, 1))
	filler := bytes.Repeat(wire.EncodeUpdate(nil, wire.AppendAttribute(nil, 250, wire.FlagOptional, make([]byte, 60_000)), nil), 500)
	r.startRouter()
	for range 20 { // The kernel enlarges the buffers of a fast connection.
		source.sendMessage(filler)
	}
	time.Sleep(time.Second)
	r.waitUntilReady()
	name := r.getActiveProcessorName()
	go source.sendMessage(slices.Concat(first, filler[:len(filler)/500*190], second, filler))
	waitUntil(t, defaultTimeout, "the first route", func() bool { return r.countPaths() > 0 })
	time.Sleep(150 * time.Millisecond)
	if !r.getRedundancy().isReadyForTakeover() {
		t.Log("the router is not ready")
		return
	}
	r.killProcesses(name)
	time.Sleep(3 * time.Second)
	assertEqual(t, "the number of closed sessions", source.countDisconnects(), 0)
}

func TestReadyCoversBufferedInput(t *testing.T)        { checkReadyBehindSlowImport(t, "192.0.2.200") }
func TestReadyCoversBufferedInputControl(t *testing.T) { checkReadyBehindSlowImport(t, "") }
