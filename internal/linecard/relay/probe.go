package relay

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/chassis/cardlink"
	"nsfr/internal/platform/monotonic"
	"nsfr/internal/platform/socketfilter"
)

// A probe is a SYN to the neighbor's BGP endpoint, which passes the same firewall rules as a dial.
// A filter drops and counts the SYN-ACK or RST, so the neighbor's BGP speaker accepts no connection.
const (
	probeAttemptCount = 4
	// decisiveAttemptCount applies if silence shows a dead link. Its SYNs span the second in which a
	// rate limit admits another, since calibration cannot exhaust a burst of every size.
	decisiveAttemptCount = 11
	// probeAttemptTimeout separates the SYNs. The last one gets two round trips more.
	probeAttemptTimeout = 100 * time.Millisecond
	probePollInterval   = 10 * time.Millisecond
	// calibrationTimeout stands in for the round trip until one has been measured.
	calibrationTimeout = time.Second
	// calibrationProbeCount exceeds the burst of 5 that a rate limit of nftables or iptables has by default.
	calibrationProbeCount = 8
)

// probeCalibration is what a probe has shown while BFD was Up.
type probeCalibration struct {
	neighbor Neighbor
	upTime   monotonic.Time
	// roundTrip is 0 unless the host has answered every probe.
	roundTrip time.Duration
}

// CalibrateProbe finds out whether the neighbor's host answers probes, once for each
// upTime at which its BFD session has come Up. It does not wait.
func (r *Relay) CalibrateProbe(address netip.Addr, upTime monotonic.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	neighbor, isConfigured := r.neighbors[address]
	history := r.getHistory(address)
	if previous := history.calibration; !isConfigured || previous != nil && previous.upTime == upTime && previous.neighbor.isCompatible(neighbor) {
		return
	}
	calibration := &probeCalibration{neighbor: neighbor, upTime: upTime}
	history.calibration = calibration
	go func() {
		roundTrip := measureRoundTrip(neighbor)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		calibration.roundTrip = roundTrip
	}()
}

// measureRoundTrip returns 0 unless the host answers calibrationProbeCount consecutive probes without a
// further attempt. The silence of a host that limits the rate of SYNs is no evidence of a dead link.
func measureRoundTrip(neighbor Neighbor) (firstRoundTrip time.Duration) {
	for range calibrationProbeCount {
		roundTrip, _ := probeHost(neighbor, probeAttemptCount, calibrationTimeout) // An error leaves the host uncalibrated.
		if firstRoundTrip = cmp.Or(firstRoundTrip, roundTrip); roundTrip == 0 || roundTrip-firstRoundTrip >= probeAttemptTimeout {
			return 0
		}
	}
	return firstRoundTrip
}

func (r *Relay) serveProbe(processorSide net.Conn, request cardlink.RelayRequest) error {
	var neighbor Neighbor
	var expectedRoundTrip time.Duration
	err := r.runWhenGranted(request, func(isGranted bool) (isConfigured bool, _ error) {
		neighbor, isConfigured = r.neighbors[request.Neighbor]
		if calibration := r.getHistory(request.Neighbor).calibration; calibration != nil && calibration.neighbor.isCompatible(neighbor) {
			expectedRoundTrip = calibration.roundTrip
		}
		return isGranted && isConfigured, nil
	})
	if err != nil {
		return err
	}
	attemptCount := probeAttemptCount
	if expectedRoundTrip > 0 {
		attemptCount = decisiveAttemptCount
	}
	roundTrip, err := probeHost(neighbor, attemptCount, expectedRoundTrip)
	if err != nil {
		return err
	}
	status := cardlink.RelayStatus{IsProbeAnswered: roundTrip > 0, IsLinkDead: roundTrip == 0 && expectedRoundTrip > 0}
	_ = cardlink.AnswerRelayRequest(processorSide, status, nil) // The processor asks again.
	return processorSide.Close()
}

// probeHost returns the time from its first SYN to the first answer, or 0 if there is none.
func probeHost(neighbor Neighbor, attemptCount int, expectedRoundTrip time.Duration) (time.Duration, error) {
	var sockets []socket
	// Counting polls excludes the time in which the card did not run.
	pollsPerAttempt, elapsed := int(probeAttemptTimeout/probePollInterval), time.Duration(0)
	defer func() {
		for _, s := range sockets {
			_ = unix.Close(int(s))
		}
	}()
	for index := 0; elapsed < time.Duration(attemptCount)*probeAttemptTimeout+2*expectedRoundTrip; index++ {
		if index%pollsPerAttempt == 0 && len(sockets) < attemptCount {
			target := neighbor
			if len(sockets)%2 == 1 {
				target.Password = "" // A host without a listener ignores a signed SYN.
			}
			s, err := sendSYN(target)
			if err != nil {
				return 0, err
			}
			sockets = append(sockets, s)
		}
		time.Sleep(probePollInterval)
		elapsed += probePollInterval
		for _, s := range sockets {
			if socketfilter.ReadMemoryInfo(int(s))[unix.SK_MEMINFO_DROPS] > 0 {
				return elapsed, nil
			}
		}
	}
	return 0, nil
}

// sendSYN returns a socket whose handshake never completes.
func sendSYN(neighbor Neighbor) (socket, error) {
	domain := unix.AF_INET6
	if neighbor.Transport.Local.Addr().Is4() {
		domain = unix.AF_INET
	}
	descriptor, err := unix.Socket(domain, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	s := socket(descriptor)
	err = errors.Join(s.deferPortSelection(), s.protect(neighbor), socketfilter.DropAll.Attach(descriptor),
		unix.Bind(descriptor, convertEndpoint(netip.AddrPortFrom(neighbor.Transport.Local.Addr(), 0))))
	if err == nil {
		err = unix.Connect(descriptor, convertEndpoint(neighbor.Transport.Remote))
	}
	if !errors.Is(err, syscall.EINPROGRESS) {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return s, nil
}

func convertEndpoint(endpoint netip.AddrPort) unix.Sockaddr {
	if endpoint.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: endpoint.Addr().As4(), Port: int(endpoint.Port())}
	}
	index, _ := strconv.Atoi(resolveZone(endpoint).Addr().Zone()) // It is 0 without a zone.
	return &unix.SockaddrInet6{Addr: endpoint.Addr().As16(), Port: int(endpoint.Port()), ZoneId: uint32(index)}
}
