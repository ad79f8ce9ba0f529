//go:build blackbox

package router

import (
	"testing"

	"nsfr/test/blackbox/wire"
)

// checkOptionalParameters plays a passive neighbor without capabilities. RFC 5492 section 3 asks for a
// retry without the Capabilities parameter after the NOTIFICATION "Unsupported Optional Parameter".
func checkOptionalParameters(t *testing.T, rejectsParameters bool) {
	r := newRouter(t)
	s := r.addSpeaker(64501, speakerOptions{isOffline: true})
	s.neighbor["passive"], s.neighbor["families"] = false, []string{"ipv4"}
	listener := s.openListener()
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			if _, open, err := wire.ReadMessage(connection); err != nil || rejectsParameters && open[9] > 0 {
				connection.Write(wire.EncodeMessage(wire.MessageNotification, []byte{2, 4}))
			} else {
				connection.Write(wire.EncodeMessage(wire.MessageOpen, []byte{4, 64501 >> 8, 64501 & 0xff, 0, 90, 192, 168, 1, 2, 0}))
				for connection.Write(wire.EncodeKeepalive()); err == nil; {
					_, _, err = wire.ReadMessage(connection)
				}
			}
			connection.Close()
		}
	}()
	r.startRouter()
	waitForValue(t, "the session's state", func() string { return r.getNeighbor(s).State }, "Established")
}

func TestRetryWithoutCapabilities(t *testing.T)        { checkOptionalParameters(t, true) }
func TestRetryWithoutCapabilitiesControl(t *testing.T) { checkOptionalParameters(t, false) }

// checkIncorrectMPReach expects the session reset of RFC 7606 sections 5.3 and 7.11.
func checkIncorrectMPReach(t *testing.T, flags byte, nextHopSize int) {
	r := newRouter(t)
	s := r.addSpeaker(64501, speakerOptions{})
	r.startRouter()
	attributes := s.buildAttributes(wire.AFIIPv6)
	attributes[wire.AttributeMPReach] = wire.Attribute{Flags: flags, Value: s.link.peerIPv6.AsSlice()[:nextHopSize]}
	s.sendMessage(wire.EncodeAnnouncement(attributes, generateIPv6Prefixes(0, 1)))
	waitForValue(t, "the number of NOTIFICATIONs", s.countNotifications, 1)
}

func TestWrongMPReachFlags(t *testing.T) {
	checkIncorrectMPReach(t, wire.FlagOptional|wire.FlagTransitive, 16)
}
func TestWrongMPReachFlagsControl(t *testing.T) { checkIncorrectMPReach(t, wire.FlagOptional, 15) }
