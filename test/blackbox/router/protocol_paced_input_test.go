//go:build blackbox

package router

import (
	"testing"
	"time"

	"nsfr/test/blackbox/wire"
)

// checkPacedInput lets 60 neighbors with a hold time of 3 s send their tables to one card that reads 1 Mbit/s.
func checkPacedInput(t *testing.T, prefixCountPerUpdate int) {
	r := newRouter(t)
	r.config["bgp"].(fields)["card_input_mbps"] = 1
	for index := range uint32(60) {
		s := r.addSpeaker(64600+index, speakerOptions{hasExtendedMessage: true, holdTime: 3 * time.Second})
		s.port["card"], s.port["bgp_bandwidth_mbps"], s.neighbor["export"] = 0, 10, "reject"
	}
	r.startRouter()
	for _, s := range r.speakers {
		go s.sendGroups(generatePrefixes(0, 24_000), prefixCountPerUpdate, func(int) wire.AttributeSet { return s.buildAttributes(wire.AFIIPv4) })
	}
	time.Sleep(10 * time.Second)
	for _, s := range r.speakers {
		s.requireFirstSession()
	}
}

func TestPacedInputKeepsSessions(t *testing.T)        { checkPacedInput(t, 12_000) }
func TestPacedInputKeepsSessionsControl(t *testing.T) { checkPacedInput(t, 400) }
