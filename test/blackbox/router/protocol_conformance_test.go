//go:build blackbox

package router

import (
	"net"
	"net/netip"
	"testing"
)

// checkOptionalParameters plays a passive neighbor without capabilities. RFC 5492 section 3 asks for a
// retry without the Capabilities parameter after the NOTIFICATION "Unsupported Optional Parameter".
func checkOptionalParameters(t *testing.T, rejectsParameters bool) {
	r := newRouter(t)
	s := r.addSpeaker(64501, speakerOptions{isOffline: true})
	s.neighbor["passive"], s.neighbor["families"] = false, []string{"ipv4"}
	listener, err := net.Listen("tcp4", netip.AddrPortFrom(s.link.speakerHost, bgpPort).String())
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			if _, open, err := readMessage(connection); err != nil || rejectsParameters && open[9] > 0 {
				connection.Write(encodeMessage(messageNotification, []byte{2, 4}))
			} else {
				connection.Write(encodeMessage(messageOpen, []byte{4, 64501 >> 8, 64501 & 0xff, 0, 90, 192, 168, 1, 2, 0}))
				for connection.Write(encodeMessage(messageKeepalive, nil)); err == nil; {
					_, _, err = readMessage(connection)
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
	attributes := s.buildAttributes(afiIPv6)
	attributes[attributeMPReach] = attribute{flags, s.link.peerIPv6.AsSlice()[:nextHopSize]}
	s.sendMessage(encodeAnnouncement(attributes, generateIPv6Prefixes(0, 1)))
	waitForValue(t, "the number of NOTIFICATIONs", s.countNotifications, 1)
}

func TestWrongMPReachFlags(t *testing.T)        { checkIncorrectMPReach(t, flagOptional|flagTransitive, 16) }
func TestWrongMPReachFlagsControl(t *testing.T) { checkIncorrectMPReach(t, flagOptional, 15) }
