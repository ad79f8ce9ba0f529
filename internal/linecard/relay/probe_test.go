package relay

import (
	"net"
	"net/netip"
	"testing"

	"nsfr/internal/config"
	"nsfr/internal/platform/socketfilter"
)

func listenOnLoopback(t *testing.T, address string) (*net.TCPListener, config.Transport) {
	var listenConfig net.ListenConfig
	listenConfig.SetMultipathTCP(false) // Such a socket accepts no filter.
	listener, err := listenConfig.Listen(t.Context(), "tcp", net.JoinHostPort(address, "0"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	endpoint := netip.MustParseAddrPort(listener.Addr().String())
	return listener.(*net.TCPListener), config.Transport{Local: endpoint, Remote: endpoint}
}

func dropAllSYNs(t *testing.T, listener *net.TCPListener) {
	if err := configureConn(listener, func(s socket) error { return socketfilter.DropAll.Attach(int(s)) }); err != nil {
		t.Fatal(err)
	}
}

func TestPortUnreachableAnswersAProbe(t *testing.T) {
	for _, address := range []string{"127.0.0.1", "::1"} {
		listener, transport := listenOnLoopback(t, address)
		dropAllSYNs(t, listener)
		neighbor, passwords := Neighbor{Transport: transport}, listProbePasswords("", false)
		if roundTrip, err := probeHost(neighbor, passwords, 0, nil); roundTrip != 0 || err != nil {
			t.Errorf("without datagrams, the result for %s is %v and %v, expected no answer", address, roundTrip, err)
		}
		datagrams := datagramProbe{neighbor: neighbor}
		if roundTrip, err := probeHost(neighbor, passwords, 0, &datagrams); roundTrip == 0 || err != nil {
			t.Errorf("the result for %s is %v and %v, expected an answer", address, roundTrip, err)
		}
		datagrams.close()
	}
}
