package relay

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nsfr/internal/platform/socketfilter"
	"nsfr/internal/platform/tcp"
)

// acceptRetryInterval keeps a listener from spinning when descriptors run out.
const acceptRetryInterval = 100 * time.Millisecond

// listener is a local BGP endpoint that one or more neighbors share. The
// relay's mutex guards its other fields.
type listener struct {
	tcp.Listener
	neighbors []Neighbor
	// keyed holds the addresses that have an MD5 key on the socket.
	keyed   map[netip.Addr]bool
	filter  socketfilter.Program
	binding binding
}

// binding holds the options of a listener that precede its bind.
type binding struct {
	// isShared lets the other anchors listen on the endpoint too.
	isShared bool
	// deviceIndex is that of all its neighbors, or else 0.
	deviceIndex int
}

func getBinding(neighbors []Neighbor) binding {
	common := binding{isShared: neighbors[0].IsLoopback, deviceIndex: neighbors[0].DeviceIndex}
	if slices.ContainsFunc(neighbors, func(n Neighbor) bool { return n.DeviceIndex != common.deviceIndex }) {
		common.deviceIndex = 0
	}
	return common
}

// updateListeners opens, changes and closes listeners to match neighbors. The
// caller holds mutex.
func (r *Relay) updateListeners(neighbors []Neighbor) (err error) {
	groups := map[netip.AddrPort][]Neighbor{}
	for _, neighbor := range neighbors {
		groups[neighbor.Transport.Local] = append(groups[neighbor.Transport.Local], neighbor)
	}
	isOwn := func(neighbor Neighbor) bool { return !r.isAnchoredElsewhere(neighbor) }
	maps.DeleteFunc(groups, func(_ netip.AddrPort, group []Neighbor) bool { return !slices.ContainsFunc(group, isOwn) })
	for local, existing := range r.listeners {
		if groups[local] == nil || getBinding(groups[local]) != existing.binding {
			err = errors.Join(err, existing.Close())
			existing.neighbors = nil
			delete(r.listeners, local)
		}
	}
	for local, group := range groups {
		if groupErr := r.updateListener(local, group); groupErr != nil {
			err = errors.Join(err, fmt.Errorf("BGP endpoint %s: %w", local, groupErr))
		}
	}
	return err
}

func (r *Relay) updateListener(local netip.AddrPort, neighbors []Neighbor) error {
	if existing := r.listeners[local]; existing != nil {
		return configureConn(existing, func(s socket) error { return existing.setNeighbors(s, neighbors) })
	}
	opened, err := openListener(local, neighbors)
	if opened != nil {
		r.listeners[local] = opened
		go r.acceptConnections(opened, func(neighborSide tcp.Conn) error { return r.acceptOrHandOff(opened, neighborSide) })
	}
	return err
}

// openListener protects the neighbors before the socket accepts anything. If it cannot
// protect some, it returns both an error and a listener for the others.
func openListener(local netip.AddrPort, neighbors []Neighbor) (*listener, error) {
	var neighborErr error
	opened := &listener{keyed: map[netip.Addr]bool{}, binding: getBinding(neighbors)}
	listenConfig := net.ListenConfig{
		KeepAlive: -1,
		Control: newControlFunction(func(s socket) error {
			neighborErr = opened.setNeighbors(s, neighbors)
			return errors.Join(
				s.markAsNetworkControl(local.Addr()), s.bindToDevice(opened.binding.deviceIndex), s.shareEndpoint(opened.binding.isShared),
			)
		}),
	}
	listenConfig.SetMultipathTCP(false) // Multipath TCP has no MD5 option.
	var err error
	opened.Listener, err = tcp.Listen(&listenConfig, getNetwork(local), resolveZone(local))
	if err != nil {
		return nil, err
	}
	return opened, neighborErr
}

func getNetwork(local netip.AddrPort) string {
	if local.Addr().Is4() {
		return "tcp4"
	}
	return "tcp6"
}

// setNeighbors installs the neighbors' protection on the listening socket. A neighbor
// whose protection does not fit is not accepted at all.
func (l *listener) setNeighbors(s socket, neighbors []Neighbor) (err error) {
	for remote := range l.keyed {
		// A key that stays is never absent in between, so no unsigned connection gets through.
		if !slices.ContainsFunc(neighbors, func(n Neighbor) bool { return n.Password != "" && n.Transport.Remote.Addr() == remote }) {
			err = errors.Join(err, s.setPassword(remote, ""))
			delete(l.keyed, remote)
		}
	}
	var accepted []Neighbor
	var refused []netip.Addr
	var firstErr error
	ttlErr := l.setTTLSecurity(s, neighbors)
	for _, neighbor := range neighbors {
		var neighborErr error
		if remote := neighbor.Transport.Remote.Addr(); neighbor.Password != "" {
			if neighborErr = s.setPassword(remote, neighbor.Password); neighborErr == nil {
				l.keyed[remote] = true
			}
		}
		if neighbor.TTLSecurity {
			neighborErr = cmp.Or(neighborErr, ttlErr)
		}
		if neighborErr == nil {
			accepted = append(accepted, neighbor)
		} else {
			refused, firstErr = append(refused, neighbor.Address), cmp.Or(firstErr, neighborErr)
		}
	}
	l.neighbors = accepted
	if errors.Is(firstErr, unix.ENOMEM) {
		firstErr = fmt.Errorf("%w (raise net.core.optmem_max)", firstErr)
	} else if errors.Is(firstErr, unix.EPERM) {
		firstErr = fmt.Errorf("%w (grant CAP_NET_ADMIN)", firstErr)
	}
	if firstErr != nil {
		return errors.Join(err, fmt.Errorf("%w: no connection is accepted from %v", firstErr, refused))
	}
	return errors.Join(err, ttlErr)
}

// setTTLSecurity makes the kernel check the TTL from the first segment on. A socket has
// only one minimum, so where the neighbors differ, a filter selects them by source.
func (l *listener) setTTLSecurity(s socket, neighbors []Neighbor) error {
	local := neighbors[0].Transport.Local.Addr()
	isShared := !slices.ContainsFunc(neighbors, func(n Neighbor) bool { return !n.TTLSecurity })
	var filter socketfilter.Program
	for _, neighbor := range neighbors {
		if isShared || !neighbor.TTLSecurity {
			continue
		}
		// This is the rule of findNeighbor.
		source := neighbor.Transport.Remote
		if !slices.ContainsFunc(neighbors, func(n Neighbor) bool { return n != neighbor && n.Transport.Remote.Addr() == source.Addr() }) {
			source = netip.AddrPortFrom(source.Addr(), 0)
		}
		filter = append(filter, append(socketfilter.MatchSource(source), socketfilter.MatchTTLBelow(local, maxTTL)))
	}
	var err error
	// A replacement needs room for both filters, which the keys may have taken.
	if !reflect.DeepEqual(filter, l.filter) {
		if err = filter.Attach(int(s)); err == nil {
			l.filter = filter
		}
	}
	return errors.Join(err, s.setTTLSecurity(local, isShared))
}

// findNeighbor returns the neighbor whose endpoint is source, or else the only
// one with source's address.
func (l *listener) findNeighbor(source netip.AddrPort) (match Neighbor, found bool) {
	matchCount := 0
	for _, neighbor := range l.neighbors {
		if neighbor.Transport.Remote == source {
			return neighbor, true
		}
		if neighbor.Transport.Remote.Addr() == source.Addr() {
			match, matchCount = neighbor, matchCount+1
		}
	}
	return match, matchCount == 1
}

// acceptConnections closes those that accept refuses.
func (r *Relay) acceptConnections(source net.Listener, accept func(tcp.Conn) error) {
	for {
		accepted, err := source.Accept()
		neighborSide, _ := accepted.(tcp.Conn)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			r.logger.Warn("cannot accept BGP connection", "error", err)
			time.Sleep(acceptRetryInterval)
		} else if err := accept(neighborSide); err != nil {
			r.logger.Debug("BGP connection refused", "source", neighborSide.RemoteAddr(), "reason", err)
			_ = neighborSide.Close() // Nothing was written to it.
		}
	}
}
