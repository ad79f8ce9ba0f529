package relay

import (
	"cmp"
	"errors"
	"net"
	"net/netip"
	"slices"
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
	// openSYNCount is for how many further SYNs one with another password awaits an answer. The kernel would repeat
	// it after 1 s, and that copy would take the token of a rate limit from a SYN that the host answers.
	openSYNCount = 6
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
		roundTrip, _ := probeHost(neighbor, listProbePasswords(neighbor.Password, false), calibrationTimeout, nil) // An error leaves the host uncalibrated.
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
	datagrams := datagramProbe{neighbor: neighbor}
	defer datagrams.close()
	roundTrip, err := probeHost(neighbor, listProbePasswords(neighbor.Password, expectedRoundTrip > 0), expectedRoundTrip, &datagrams)
	if err != nil {
		return err
	}
	status := cardlink.RelayStatus{IsProbeAnswered: roundTrip > 0, IsLinkDead: roundTrip == 0 && expectedRoundTrip > 0}
	_ = cardlink.AnswerRelayRequest(processorSide, status, nil) // The processor asks again.
	return processorSide.Close()
}

// listProbePasswords returns the TCP MD5 key of each SYN of a probe. A listener ignores an unsigned SYN, and a host without
// one ignores a signed SYN. An ignored SYN still counts against a rate limit, so a decisive probe has a whole series of each kind.
func listProbePasswords(password string, isDecisive bool) []string {
	switch {
	case !isDecisive:
		return slices.Repeat([]string{password, ""}, probeAttemptCount/2)
	case password == "":
		return make([]string, decisiveAttemptCount)
	default:
		return slices.Concat([]string{password}, make([]string, decisiveAttemptCount), slices.Repeat([]string{password}, decisiveAttemptCount))
	}
}

// probeHost sends a SYN for each of passwords. It returns the time from the first SYN to the first answer, or 0 if there is none.
// Unless datagrams is nil, one of them accompanies each SYN after the first.
func probeHost(neighbor Neighbor, passwords []string, expectedRoundTrip time.Duration, datagrams *datagramProbe) (time.Duration, error) {
	var sockets []socket
	// Counting polls excludes the time in which the card did not run.
	pollsPerAttempt, elapsed := int(probeAttemptTimeout/probePollInterval), time.Duration(0)
	defer func() {
		for _, s := range sockets {
			_ = unix.Close(int(s))
		}
	}()
	for index := 0; elapsed < time.Duration(len(passwords))*probeAttemptTimeout+2*expectedRoundTrip; index++ {
		if index%pollsPerAttempt == 0 && len(sockets) < len(passwords) {
			target := neighbor
			target.Password = passwords[len(sockets)]
			s, err := sendSYN(target)
			if err != nil {
				return 0, err
			}
			if sockets = append(sockets, s); datagrams != nil && len(sockets) > 1 {
				datagrams.send()
			}
			for olderIndex, older := range sockets[:max(len(sockets)-openSYNCount, 0)] {
				if passwords[olderIndex] != target.Password && 2*expectedRoundTrip < openSYNCount*probeAttemptTimeout {
					_ = unix.Shutdown(int(older), unix.SHUT_RDWR) // A failure only allows the repetition.
				}
			}
		}
		time.Sleep(probePollInterval)
		elapsed += probePollInterval
		// A rate limit drops a SYN silently. A firewall that rejects it gives the same answer to a datagram.
		if datagrams != nil && slices.ContainsFunc(sockets, socket.takeRejection) {
			datagrams = nil
		}
		if datagrams != nil && datagrams.isAnswered() {
			return elapsed, nil
		}
		for _, s := range sockets {
			if socketfilter.ReadMemoryInfo(int(s))[unix.SK_MEMINFO_DROPS] > 0 {
				return elapsed, nil
			}
		}
	}
	return 0, nil
}

// takeRejection reports, once, that an ICMP error has answered the SYN of s. A shutdown leaves ECONNRESET.
func (s socket) takeRejection() bool {
	errno, err := unix.GetsockoptInt(int(s), unix.SOL_SOCKET, unix.SO_ERROR)
	return err == nil && errno != 0 && errno != int(unix.ECONNRESET)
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
